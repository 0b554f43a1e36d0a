//! The live page, whose files are part of the binary.

use axum::{
    extract::Path,
    http::{StatusCode, header},
    response::{IntoResponse, Response},
};

/// The page shows text that users and gateways choose. Should any become markup, it could still run and fetch nothing.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; \
                      base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'";

macro_rules! files {
    ($($kind:literal: $($name:literal),+;)+) => {
        &[$($(($name, $kind, include_str!(concat!("../page/", $name))),)+)+]
    };
}

const FILES: &[(&str, &str, &str)] = files! {
    "text/html; charset=utf-8": "index.html";
    "text/css; charset=utf-8": "style.css";
    "image/svg+xml": "logo.svg";
    "text/javascript; charset=utf-8":
        "activity.js", "dom.js", "gateways.js", "history.js", "main.js", "node.js", "overview.js", "plot.js",
        "programs.js", "schedule.js", "trace.js";
};

/// Answers `GET /`.
pub async fn index() -> Response {
    file(Path("index.html".into())).await
}

/// Answers `GET /page/{file}`.
pub async fn file(Path(name): Path<String>) -> Response {
    let Some(&(_, kind, text)) = FILES.iter().find(|file| file.0 == name) else {
        return StatusCode::NOT_FOUND.into_response();
    };
    let headers =
        [(header::CONTENT_TYPE, kind), (header::CONTENT_SECURITY_POLICY, POLICY), (header::CACHE_CONTROL, "no-cache")];
    (headers, text).into_response()
}

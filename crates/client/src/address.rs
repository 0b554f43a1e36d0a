//! A node's URL.

use std::{fmt, io, sync::LazyLock, time::Duration};

use base64::prelude::{BASE64_STANDARD, Engine};
use hyper::{Request, Uri, header::AUTHORIZATION};
use hyper_rustls::{ConfigBuilderExt, HttpsConnector, HttpsConnectorBuilder, MaybeHttpsStream};
use hyper_util::{client::legacy::connect::HttpConnector, rt::TokioIo};
use percent_encoding::percent_decode_str;
use rustls::{ClientConfig, ConfigBuilder, RootCertStore, WantsVerifier, crypto::aws_lc_rs};
use tokio::net::TcpStream;
use tower_service::Service;

const CONNECT_TIME: Duration = Duration::from_secs(2);

pub(crate) type Connector = HttpsConnector<HttpConnector>;
pub(crate) type Socket = TokioIo<MaybeHttpsStream<TokioIo<TcpStream>>>;

/// Reading the system's certificates takes some milliseconds, so it waits for the first `https` URL.
static SYSTEM_TRUST: LazyLock<io::Result<ClientConfig>> =
    LazyLock::new(|| Ok(tls().with_native_roots()?.with_no_client_auth()));

fn tls() -> ConfigBuilder<ClientConfig, WantsVerifier> {
    let builder = ClientConfig::builder_with_provider(aws_lc_rs::default_provider().into());
    builder.with_safe_default_protocol_versions().expect("the default provider has the default versions")
}

/// `http://host:port` or `https://host:port`, with an optional path prefix. It may have credentials for a proxy, as a user
/// and password or as a query, which are sent with every request and never printed.
#[derive(Clone)]
pub(crate) struct Address {
    secure: bool,
    pub authority: String,
    pub prefix: String,
    query: Option<String>,
    pub authorization: Option<String>,
    pub connector: Connector,
}

impl Address {
    pub fn parse(url: &str) -> io::Result<Address> {
        let bad = |why: &str| {
            io::Error::new(io::ErrorKind::InvalidInput, format!("bad node URL {:?}: {why}", without_secrets(url)))
        };
        let uri: Uri = url.parse().map_err(|_| bad("expected http://HOST:PORT"))?;
        let secure = match uri.scheme_str() {
            None | Some("http" | "ws") => false,
            Some("https" | "wss") => true,
            Some(_) => return Err(bad("only http:// and https:// are supported")),
        };
        let host = uri.host().ok_or_else(|| bad("it has no host"))?;
        if uri.port().is_none() && uri.authority().is_some_and(|authority| !authority.as_str().ends_with(host)) {
            return Err(bad("expected http://HOST:PORT"));
        }
        // What stands before it may be a password, which has passed for a host and a path.
        if uri.path().contains('@') || url.split_once('#').is_some_and(|(_, fragment)| fragment.contains('@')) {
            return Err(bad("a `/` or `#` in a password, and an `@` in a path, must be percent-encoded"));
        }
        let authority = format!("{host}:{}", uri.port_u16().unwrap_or(if secure { 443 } else { 80 }));
        let trust = match secure {
            true => SYSTEM_TRUST
                .as_ref()
                .cloned()
                .map_err(|error| io::Error::other(format!("cannot use {}: {error}", without_secrets(url))))?,
            false => tls().with_root_certificates(RootCertStore::empty()).with_no_client_auth(),
        };
        let mut tcp = HttpConnector::new();
        tcp.enforce_http(false);
        tcp.set_nodelay(true);
        tcp.set_connect_timeout(Some(CONNECT_TIME));
        let connector =
            HttpsConnectorBuilder::new().with_tls_config(trust).https_or_http().enable_http1().wrap_connector(tcp);
        let (prefix, query) = (uri.path().trim_end_matches('/').into(), uri.query().map(String::from));
        Ok(Address { secure, authority, prefix, query, authorization: basic_authorization(&uri), connector })
    }

    /// Adds this address's query to a URL or path, which may have one of its own.
    pub fn with_query(&self, target: String) -> String {
        match &self.query {
            Some(query) => format!("{target}{}{query}", if target.contains('?') { '&' } else { '?' }),
            None => target,
        }
    }

    pub fn add_credentials<B>(&self, request: &mut Request<B>) -> io::Result<()> {
        if self.query.is_some() {
            *request.uri_mut() = self.with_query(request.uri().to_string()).parse().map_err(io::Error::other)?;
        }
        if let Some(authorization) = &self.authorization {
            request.headers_mut().insert(AUTHORIZATION, authorization.parse().map_err(io::Error::other)?);
        }
        Ok(())
    }

    pub async fn connect(&self) -> io::Result<Socket> {
        let uri = self.to_string().parse().map_err(io::Error::other)?;
        let socket = self.connector.clone().call(uri).await.map_err(|error| io::Error::other(root_cause(&*error)))?;
        Ok(TokioIo::new(socket))
    }
}

fn basic_authorization(uri: &Uri) -> Option<String> {
    let (user, _) = uri.authority()?.as_str().rsplit_once('@')?;
    let pair: Vec<u8> = percent_decode_str(user).chain((!user.contains(':')).then_some(b':')).collect();
    Some(format!("Basic {}", BASE64_STANDARD.encode(pair)))
}

/// For a URL that may not parse.
fn without_secrets(url: &str) -> &str {
    // An `@` after a `?` may end a password or lie in a query, so nothing is left then.
    url.get(url.rfind('@').map_or(0, |at| at + 1)..url.find('?').unwrap_or(url.len())).unwrap_or_default()
}

/// What it means when a node answers a request for an upgrade as if it were a plain one.
pub(crate) fn dropped_upgrade(kind: &str) -> String {
    format!(
        "a proxy has dropped the {kind} upgrade; it must pass on the headers `Upgrade` and `Connection`, over HTTP/1.1"
    )
}

/// The HTTP library wraps an error in layers that say little.
pub fn root_cause(error: &(dyn std::error::Error + 'static)) -> String {
    std::iter::successors(Some(error), |&error| error.source()).last().unwrap_or(error).to_string()
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}://{}{}", if self.secure { "https" } else { "http" }, self.authority, self.prefix)
    }
}

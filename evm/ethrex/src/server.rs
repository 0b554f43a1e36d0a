//! One port for all of ethrex's calls, behind the Engine API's authentication.
//!
//! Ethrex's own server offers `testing_buildBlockV1` only without authentication, and only up to 2 MB.

use alloy_rpc_types_engine::JwtSecret;
use axum::{
    Json, Router,
    extract::{DefaultBodyLimit, Request, State},
    http::{StatusCode, header::AUTHORIZATION},
    middleware, routing,
};
use ethrex_rpc::{
    RpcApiContext, RpcErr, RpcRequestWrapper, map_http_requests, rpc::map_authrpc_requests, rpc_response,
    utils::RpcRequest,
};
use serde_json::Value;
use tokio::{runtime::Handle, task::spawn_blocking};

use crate::build::build_block;

pub fn router(context: RpcApiContext, secret: JwtSecret) -> Router {
    Router::new()
        .route("/", routing::post(serve))
        .with_state(context)
        .layer(DefaultBodyLimit::disable())
        .layer(middleware::map_request_with_state(secret, authenticate))
}

async fn authenticate(State(secret): State<JwtSecret>, request: Request) -> Result<Request, StatusCode> {
    let token = request.headers().get(AUTHORIZATION).and_then(|value| value.to_str().ok()?.strip_prefix("Bearer "));
    let is_signed = token.is_some_and(|token| secret.validate(token).is_ok());
    if is_signed { Ok(request) } else { Err(StatusCode::UNAUTHORIZED) }
}

/// The handlers execute without yielding, so each request gets a thread, and no `eth_call` holds up a block.
async fn serve(
    State(context): State<RpcApiContext>,
    Json(calls): Json<RpcRequestWrapper>,
) -> Result<Json<Value>, StatusCode> {
    let answer = spawn_blocking(move || Handle::current().block_on(answer_all(calls, context)).ok());
    answer.await.ok().flatten().map(Json).ok_or(StatusCode::INTERNAL_SERVER_ERROR)
}

async fn answer_all(calls: RpcRequestWrapper, context: RpcApiContext) -> Result<Value, RpcErr> {
    match calls {
        RpcRequestWrapper::Single(call) => answer(call, context).await,
        RpcRequestWrapper::Multiple(calls) => {
            let mut answers = Vec::new();
            for call in calls {
                answers.push(answer(call, context.clone()).await?);
            }
            Ok(answers.into())
        }
    }
}

async fn answer(call: RpcRequest, context: RpcApiContext) -> Result<Value, RpcErr> {
    let result = match call.method.as_str() {
        "testing_buildBlockV1" => build_block(call.params, &context),
        method if method.starts_with("engine_") => map_authrpc_requests(&call, context).await,
        _ => map_http_requests(&call, context).await,
    };
    rpc_response(call.id, result)
}

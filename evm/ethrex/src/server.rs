//! One port for all of ethrex's calls, behind the Engine API's authentication.
//!
//! Ethrex's own server offers `testing_buildBlockV1` only without authentication, and only up to 2 MB.

use std::sync::Arc;

use alloy_rpc_types_engine::JwtSecret;
use axum::{
    Json, Router,
    extract::{DefaultBodyLimit, Request, State},
    http::{StatusCode, header::AUTHORIZATION},
    middleware, routing,
};
use ethrex_rpc::{
    RpcApiContext, RpcErr, RpcRequestWrapper, map_http_requests, rpc::map_authrpc_requests, rpc_response,
    types::block_identifier::BlockIdentifier, utils::RpcRequest,
};
use ethrex_storage::Store;
use serde_json::{Value, json};
use tokio::{runtime::Handle, task::spawn_blocking};

use crate::{build::build_block, receipts::Receipts};

struct Server {
    context: RpcApiContext,
    receipts: Receipts,
}

pub fn router(context: RpcApiContext, secret: JwtSecret) -> Router {
    Router::new()
        .route("/", routing::post(serve))
        .with_state(Arc::new(Server { context, receipts: Receipts::default() }))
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
    State(server): State<Arc<Server>>,
    Json(calls): Json<RpcRequestWrapper>,
) -> Result<Json<Value>, StatusCode> {
    let answer = spawn_blocking(move || Handle::current().block_on(answer_all(calls, &server)).ok());
    answer.await.ok().flatten().map(Json).ok_or(StatusCode::INTERNAL_SERVER_ERROR)
}

async fn answer_all(calls: RpcRequestWrapper, server: &Server) -> Result<Value, RpcErr> {
    match calls {
        RpcRequestWrapper::Single(call) => answer(call, server).await,
        RpcRequestWrapper::Multiple(calls) => {
            let mut answers = Vec::new();
            for call in calls {
                answers.push(answer(call, server).await?);
            }
            Ok(answers.into())
        }
    }
}

async fn answer(call: RpcRequest, Server { context, receipts }: &Server) -> Result<Value, RpcErr> {
    let result = match call.method.as_str() {
        "testing_buildBlockV1" => build_block(call.params, context),
        "eth_getAccount" => account(&call, &context.storage).await,
        "eth_getTransactionReceipt" => receipts.get(&call, context.clone()).await,
        method if method.starts_with("engine_") => map_authrpc_requests(&call, context.clone()).await,
        _ => map_http_requests(&call, context.clone()).await,
    };
    rpc_response(call.id, result)
}

/// The nonce and the balance from one walk of the trie.
async fn account(call: &RpcRequest, store: &Store) -> Result<Value, RpcErr> {
    let (address, block) = serde_json::from_value(json!(call.params))?;
    let Some(number) = BlockIdentifier::parse(block, 1)?.resolve_block_number(store).await? else {
        return Ok(Value::Null);
    };
    let state = store.get_account_state(number, address).await?.unwrap_or_default();
    Ok(json!({
        "nonce": format!("{:#x}", state.nonce),
        "balance": state.balance,
        "codeHash": state.code_hash,
        "storageRoot": state.storage_root,
    }))
}

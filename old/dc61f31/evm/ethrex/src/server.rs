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
    RpcApiContext, RpcErr, RpcRequestWrapper, rpc::map_authrpc_requests, rpc_response, utils::RpcRequest,
};
use serde_json::Value;
use tokio::{runtime::Handle, task::spawn_blocking};

use crate::{
    build::build_block,
    filters::Filters,
    notes,
    reads::read,
    receipts::Receipts,
    recovery::{new_payload, written},
    view::View,
};

struct Server {
    context: RpcApiContext,
    view: View,
    receipts: Receipts,
    filters: Filters,
}

pub fn router(context: RpcApiContext, filters: Filters, secret: JwtSecret) -> Router {
    let (view, receipts) = Default::default();
    Router::new()
        .route("/", routing::post(serve))
        .with_state(Arc::new(Server { context, view, receipts, filters }))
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

async fn answer(call: RpcRequest, Server { context, view, receipts, filters }: &Server) -> Result<Value, RpcErr> {
    let store = &context.storage;
    let result = match call.method.as_str() {
        "testing_buildBlockV1" => written(build_block(call.params, context), store),
        "engine_newPayloadV4" => written(new_payload(&call, context).await, store),
        "engine_forkchoiceUpdatedV3" => {
            written(view.change(store, map_authrpc_requests(&call, context.clone())).await, store)
        }
        "tw_keepDeposits" => written(notes::keep_deposits(&call, store), store),
        "tw_keptDeposits" => notes::kept_deposits(store),
        "tw_unnotedThrough" => notes::unnoted_through(store).map(Value::from).map_err(RpcErr::from),
        "tw_noteEarlier" => written(notes::note_earlier(&call, store).await, store),
        "tw_skippedBy" => notes::skipped_by(&call, store),
        "tw_offeredTo" => view.read(|| notes::offered_to(&call, store)).await,
        "eth_newFilter" => filters.install(&call, view, context).await,
        "eth_getFilterChanges" => filters.poll(&call, view, context).await,
        "eth_uninstallFilter" => filters.uninstall(&call).await,
        "eth_getTransactionReceipt" => view.read(|| receipts.get(&call, context.clone())).await,
        _ => view.read(|| read(call.clone(), context)).await,
    };
    rpc_response(call.id, result)
}

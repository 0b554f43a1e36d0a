//! One port for all of ethrex's calls, behind the Engine API's authentication. Only `/metrics` needs none.

use std::sync::Arc;

use alloy_rpc_types_engine::JwtSecret;
use axum::{
    Json, Router,
    extract::{DefaultBodyLimit, Request, State},
    http::{StatusCode, header::AUTHORIZATION},
    middleware, routing,
};
use ethrex_rpc::{RpcApiContext, RpcErr, RpcErrorMetadata, RpcRequestWrapper, rpc_response, utils::RpcRequest};
use serde_json::{Value, json};
use tidewater_evm::engine::Progress;
use tokio::{runtime::Handle, task::spawn_blocking};

use crate::{
    filters::Filters, logs, metrics, notes, open::Open, pending, reads, receipts::Receipts, recovery::written, steps,
    view::View,
};

struct Server {
    context: RpcApiContext,
    view: View,
    open: Open,
    receipts: Receipts,
    filters: Filters,
}

pub fn router(context: RpcApiContext, open: Open, filters: Filters, secret: JwtSecret) -> Router {
    let (view, receipts) = Default::default();
    Router::new()
        .route("/", routing::post(serve))
        .layer(middleware::map_request_with_state(secret, authenticate))
        .route("/metrics", routing::get(scrape))
        .with_state(Arc::new(Server { context, view, open, receipts, filters }))
        .layer(DefaultBodyLimit::disable())
}

async fn authenticate(State(secret): State<JwtSecret>, request: Request) -> Result<Request, StatusCode> {
    let token = request.headers().get(AUTHORIZATION).and_then(|value| value.to_str().ok()?.strip_prefix("Bearer "));
    let is_signed = token.is_some_and(|token| secret.validate(token).is_ok());
    if is_signed { Ok(request) } else { Err(StatusCode::UNAUTHORIZED) }
}

async fn scrape(State(server): State<Arc<Server>>) -> Result<String, (StatusCode, String)> {
    metrics::page(&server.context.storage).await.map_err(|why| (StatusCode::INTERNAL_SERVER_ERROR, why.to_string()))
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

async fn answer(call: RpcRequest, server: &Server) -> Result<Value, RpcErr> {
    let (Server { context, view, open, receipts, filters }, store) = (server, &server.context.storage);
    let result = match call.method.as_str() {
        "tw_openBlock" => open.open(&call, context),
        "tw_extendBlock" => metrics::timed("tw_extendBlock", || open.extend(&call, context)),
        "tw_forceIntoBlock" => metrics::timed("tw_extendBlock", || open.force(&call, context)),
        "tw_closeBlock" => written(metrics::timed("tw_closeBlock", || open.close(&call, receipts, context)), store),
        "tw_dropBlock" => Ok(open.drop_block()),
        "tw_progress" => open.look(view, store).await.map(|(head, shown)| {
            json!(Progress { head: head.number, shown: shown.map_or(0, |shown| shown.ran.len()) })
        }),
        "tw_chooseHead" => {
            let chosen = written(view.choose(&call, context).await, store);
            open.follow_head(store).await.and(chosen)
        }
        "tw_keepDeposits" => written(notes::keep_deposits(&call, store), store),
        "tw_noteDeferred" => written(notes::note_deferred(&call, store), store),
        "tw_deferredBy" => notes::deferred_by(&call, store),
        "tw_deferredTransaction" => view.read(|| notes::deferred_transaction(&call, store)).await,
        "tw_keptDeposits" => notes::kept_deposits(store),
        "tw_unnotedThrough" => notes::unnoted_through(store).map(Value::from).map_err(RpcErr::from),
        "tw_noteEarlier" => written(notes::note_earlier(&call, store).await, store),
        "tw_skippedBy" => notes::skipped_by(&call, store),
        "tw_offeredTo" => view.read(|| notes::offered_to(&call, store)).await,
        "eth_newFilter" | "eth_newBlockFilter" => filters.install(&call, view, context).await,
        "eth_getFilterChanges" => filters.poll(&call, view, context).await,
        "eth_uninstallFilter" => filters.uninstall(&call).await,
        _ => return rpc_response(call.id.clone(), view.read(|| read(&call, server)).await),
    };
    rpc_response(call.id, result)
}

async fn read(call: &RpcRequest, server: &Server) -> Result<Value, RpcErrorMetadata> {
    let Server { context, view, open, receipts, .. } = server;
    let (head, shown) = open.look(view, &context.storage).await?;
    shown.iter().try_for_each(|shown| pending::check_closed(call, shown))?;
    if let ("eth_getBlockReceipts", Some([name])) = (call.method.as_str(), call.params.as_deref()) {
        logs::check_receipts(name, shown.as_deref(), &context.storage).await?;
    }
    if let Some(shown) = &shown
        && let Some(answer) = pending::read(call, shown)?
    {
        return Ok(answer);
    }
    Ok(match call.method.as_str() {
        "eth_getLogs" => logs::get(call, shown.as_deref(), context).await?,
        "eth_getTransactionReceipt" => receipts.get(call, context).await?,
        "tw_nextStep" => steps::next(call, head.hash(), shown.as_deref(), context).await?,
        _ => reads::read(call.clone(), head, shown, context).await?,
    })
}

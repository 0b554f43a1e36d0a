//! `tidewater-evm reports`: what an engine tells `tidewater attest`. It stores nothing.

use std::{convert::Infallible, mem, time::Duration};

use alloy_eips::{BlockNumberOrTag, eip4895};
use alloy_primitives::{B256, U64};
use anyhow::{Context, Result};
use serde::Deserialize;
use serde_json::json;
use tidewater_rules::{Hash, Slot};
use tokio::{
    io::{AsyncWrite, AsyncWriteExt},
    time::sleep,
};
use tracing::warn;

use super::page;
use crate::{block::Block, engine::Engine};

/// It reports the first block of every so many slots. Attesters would dispute each other if they differed in this.
const REPORT_SLOTS: u64 = 5;
const POLL_PAUSE: Duration = Duration::from_secs(1);
/// The first report after a start has all withdrawals, so it is written in pieces of about this size.
const PIECE_BYTES: usize = 64 << 10;

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Body {
    state_root: B256,
    /// Ethereum's word for what comes in from outside.
    #[serde(rename = "withdrawals")]
    credits: Vec<eip4895::Withdrawal>,
}

/// The sums up to the block that was last reported.
#[derive(Default)]
struct Totals {
    block: Block,
    count: u64,
    credited: u64,
    withdrawn: u64,
}

fn slot_of(block: &Block) -> Slot {
    block.origin.cursor().map_or(Slot(0), |cursor| cursor.position().slot)
}

/// An attester objects to a result that its reports have passed over, so after a failure of the engine the same step is tried again.
async fn insist<T, F: Future<Output = Result<T>>>(step: impl Fn() -> F) -> T {
    loop {
        match step().await {
            Ok(done) => return done,
            Err(error) => warn!("cannot report: {error:#}"),
        }
        sleep(POLL_PAUSE).await;
    }
}

/// Ends only if nobody reads.
pub async fn write(engine: &Engine, mut out: impl AsyncWrite + Unpin) -> Result<Infallible> {
    let settled = || insist(|| engine.block(BlockNumberOrTag::Finalized));
    let (mut last, mut totals) = (settled().await, Totals::default());
    loop {
        for number in last.number + 1..=settled().await.number {
            let block = insist(|| engine.block(number.into())).await;
            if slot_of(&block).0 / REPORT_SLOTS > slot_of(&last).0 / REPORT_SLOTS {
                report(engine, &block, &mut totals, &mut out).await.context("nobody reads the reports")?;
            }
            last = block;
        }
        sleep(POLL_PAUSE).await;
    }
}

async fn report(
    engine: &Engine,
    block: &Block,
    totals: &mut Totals,
    out: &mut (impl AsyncWrite + Unpin),
) -> Result<()> {
    let state_root = Hash(insist(|| body(engine, block)).await.state_root.0);
    totals.credited += insist(|| credited(engine, &totals.block, block)).await;
    totals.block = block.clone();
    let (mut piece, first) = (br#"{"withdrawals":["#.to_vec(), totals.count);
    loop {
        let withdrawals = insist(|| page(engine, totals.count, block)).await;
        if withdrawals.is_empty() {
            break;
        }
        for withdrawal in withdrawals {
            piece.extend((totals.count > first).then_some(b','));
            serde_json::to_writer(&mut piece, &withdrawal)?;
            totals.count += 1;
            totals.withdrawn += withdrawal.amount;
        }
        if piece.len() >= PIECE_BYTES {
            out.write_all(&mem::take(&mut piece)).await?;
        }
    }
    // Users hold less than this, since fees are burned.
    let supply = totals.credited.saturating_sub(totals.withdrawn);
    let rest = json!({ "slot": slot_of(block), "state_root": state_root, "supply": supply, "count": totals.count });
    piece.extend(format!("],{}\n", &rest.to_string()[1..]).bytes());
    out.write_all(&piece).await?;
    Ok(out.flush().await?)
}

async fn body(engine: &Engine, block: &Block) -> Result<Body> {
    let body: Option<Body> = engine.call("eth_getBlockByNumber", (U64::from(block.number), false)).await?;
    body.context("the engine is replaying the log")
}

/// All deposits that the blocks after `parent` have credited, up to `last`. It bisects for those that have messages.
async fn credited(engine: &Engine, parent: &Block, last: &Block) -> Result<u64> {
    let (mut sum, mut ranges) = (0, vec![(parent.clone(), last.clone())]);
    while let Some((parent, last)) = ranges.pop() {
        if parent.messages() == last.messages() {
            continue;
        }
        if parent.number + 1 == last.number {
            sum += body(engine, &last).await?.credits.iter().map(|credit| credit.amount).sum::<u64>();
        } else {
            let middle = engine.block(parent.number.midpoint(last.number).into()).await?;
            ranges.extend([(parent, middle.clone()), (middle, last)]);
        }
    }
    Ok(sum)
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

    use alloy_primitives::{Bytes, U256};
    use alloy_rpc_types_engine::JwtSecret;
    use axum::{Json, Router, routing};
    use serde_json::Value;
    use tokio::{
        io::{AsyncReadExt, duplex},
        net::TcpListener,
    };

    use super::*;

    const PAGES: u64 = 20;
    static PAGES_READ: AtomicU64 = AtomicU64::new(0);

    /// An engine whose first block has all withdrawals.
    async fn answer(Json(calls): Json<Value>) -> Json<Value> {
        if calls[0]["method"] != "tw_progress" {
            return Json(json!([{ "id": 0, "result": { "stateRoot": B256::ZERO, "withdrawals": [] } }]));
        }
        let count = if PAGES_READ.fetch_add(1, SeqCst) < PAGES { 1_000 } else { 0 };
        let words = [32, count].into_iter().chain([7, 1, 0].repeat(count));
        let page = Bytes::from_iter(words.flat_map(|word| U256::from(word).to_be_bytes::<32>()));
        Json(json!([{ "id": 0, "result": { "head": 0, "shown": 0 } }, { "id": 1, "result": page }]))
    }

    #[tokio::test]
    async fn a_report_is_read_from_the_engine_no_faster_than_it_is_written() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap()).parse().unwrap();
        tokio::spawn(axum::serve(listener, Router::new().route("/", routing::post(answer))).into_future());
        let (engine, (mut out, mut written)) = (Engine::new(url, JwtSecret::random()).unwrap(), duplex(1 << 10));
        tokio::spawn(async move { report(&engine, &Block::default(), &mut Totals::default(), &mut out).await });
        let mut line = vec![written.read_u8().await.unwrap()];
        assert_eq!(PAGES_READ.load(SeqCst), 1);
        written.read_to_end(&mut line).await.unwrap();
        let report: Value = serde_json::from_slice(&line).unwrap();
        assert_eq!([&report["count"], &report["withdrawals"][19_999]["number"]], [20_000, 19_999]);
    }
}

//! `tidewater-evm reports`: what an engine tells `tidewater attest`. It stores nothing.

use std::{convert::Infallible, time::Duration};

use alloy_eips::{BlockNumberOrTag, eip4895};
use alloy_primitives::{B256, U64};
use anyhow::{Context, Result};
use serde::Deserialize;
use serde_json::{Value, json};
use tidewater_rules::{Hash, Slot};
use tokio::{
    io::{AsyncWrite, AsyncWriteExt},
    time::sleep,
};
use tracing::warn;

use super::listed;
use crate::{block::Block, engine::Engine};

/// It reports the first block of every so many slots. Attesters would dispute each other if they differed in this.
const REPORT_SLOTS: u64 = 5;
const POLL_PAUSE: Duration = Duration::from_secs(1);

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Body {
    state_root: B256,
    /// Ethereum's word for what comes in from outside.
    #[serde(rename = "withdrawals")]
    credits: Vec<eip4895::Withdrawal>,
}

/// The sums up to a block.
#[derive(Clone, Default)]
struct Totals {
    block: Block,
    count: u64,
    credited: u64,
    withdrawn: u64,
}

/// Ends only if nobody reads. An attester objects to a result that its reports have passed over, so after a failure of the
/// engine this goes on from the very same block.
pub async fn write(engine: &Engine, mut out: impl AsyncWrite + Unpin) -> Result<Infallible> {
    let (mut last, mut reported) = (None, Totals::default());
    loop {
        match next_report(engine, &mut last, &mut reported).await {
            Ok(report) => {
                let written = async { out.write_all(format!("{report}\n").as_bytes()).await.and(out.flush().await) };
                written.await.context("nobody reads the reports")?;
            }
            Err(error) => {
                warn!("cannot report: {error:#}");
                sleep(POLL_PAUSE).await;
            }
        }
    }
}

/// `last` is the last block that needs no report, or has had it.
async fn next_report(engine: &Engine, last: &mut Option<Block>, reported: &mut Totals) -> Result<Value> {
    let slot = |block: &Block| block.origin.cursor().map_or(Slot(0), |cursor| cursor.position().slot);
    loop {
        let settled = engine.block(BlockNumberOrTag::Finalized).await?;
        let last = last.get_or_insert_with(|| settled.clone());
        while last.number < settled.number {
            let block = engine.block((last.number + 1).into()).await?;
            let is_due = slot(&block).0 / REPORT_SLOTS > slot(last).0 / REPORT_SLOTS;
            let report = if is_due { Some(report(engine, &block, slot(&block), reported).await?) } else { None };
            *last = block;
            if let Some(report) = report {
                return Ok(report);
            }
        }
        sleep(POLL_PAUSE).await;
    }
}

async fn report(engine: &Engine, block: &Block, slot: Slot, reported: &mut Totals) -> Result<Value> {
    let state_root = Hash(body(engine, block).await?.state_root.0);
    let withdrawals = listed(engine, reported.count, block).await?;
    *reported = Totals {
        block: block.clone(),
        count: reported.count + withdrawals.len() as u64,
        credited: reported.credited + credited(engine, &reported.block, block).await?,
        withdrawn: reported.withdrawn + withdrawals.iter().map(|withdrawal| withdrawal.amount).sum::<u64>(),
    };
    // Users hold less than this, since fees are burned.
    let (supply, count) = (reported.credited.saturating_sub(reported.withdrawn), reported.count);
    Ok(json!({ "slot": slot, "state_root": state_root, "supply": supply, "count": count, "withdrawals": withdrawals }))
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

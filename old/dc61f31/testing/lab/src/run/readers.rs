//! Reading the settled log back from real nodes and a real ledger.

use std::{ops::Range, sync::Arc, time::Duration};

use anyhow::{Context, Result, bail};
use futures_util::{StreamExt, future::try_join_all, stream};
use tidewater_client::{
    Rpc, Verifier,
    wire::{At, PageFragment},
};
use tidewater_ledger_client::{Client, Cursor};
use tidewater_rules::{Level, Position, Promise, Schedule, Slot};
use tokio::{task::spawn_blocking, time::Instant};

use crate::{
    chain::Chain,
    check::{Stretch, View},
    clock::Clock,
    cluster::{Layout, Node},
    site::{CATCH_UP, Word},
};

/// While the traffic runs, one node after another is asked for its last settled entry, this far apart.
pub const GLANCE_US: u64 = 500_000;

/// Splits a range into about as many as there are cores.
fn shares(Range { start, end }: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let step = end.saturating_sub(start).div_ceil(rayon::current_num_threads().min(16) as u64).max(1);
    (start..end).step_by(step as usize).map(move |start| start..end.min(start + step))
}

pub fn read_ledger(chain: &Chain, Range { start, end }: Range<Position>) -> Result<Vec<Stretch>> {
    let schedule = chain.verifier.schedule();
    let positions = |slots: Range<u64>| {
        start.max(Position { slot: Slot(slots.start), sequence: 0 })
            ..end.min(Position { slot: Slot(slots.end), sequence: 0 })
    };
    let read = |range| {
        let task = chain.runtime.spawn(read_range(chain.ledger.clone(), schedule.clone(), range));
        async { task.await? }
    };
    let ranges = shares(start.slot.0..end.slot.0 + 1).map(positions).filter(|range| !range.is_empty());
    Ok(chain.runtime.block_on(try_join_all(ranges.map(read)))?.into_iter().flatten().collect())
}

async fn read_range(ledger: Client, schedule: Arc<Schedule>, range: Range<Position>) -> Result<Vec<Stretch>> {
    let (mut pages, mut checks) = (ledger.pages(Cursor::At(range.start)), Vec::new());
    let mut running = None;
    while let Some(page) = pages.next().await? {
        let (last, mut segment, schedule) = (page.last().position(), page.segment, schedule.clone());
        segment.fragments.retain(|fragment| range.contains(&fragment.id().position));
        segment.certificates.retain(|certificate| range.contains(&certificate.position()));
        if let Some(earlier) = running.replace(spawn_blocking(move || Stretch::new(&segment, &schedule))) {
            checks.push(earlier.await?);
        }
        if last >= range.end {
            break;
        }
    }
    checks.extend(try_join_all(running).await?);
    Ok(checks)
}

/// A node's verified word on the settled entry at `index`.
async fn settled_header(node: &Node, verifier: &Verifier, index: u64, wait: Duration) -> Word {
    let at = At { index, level: Level::Settled, timeout_ms: wait.as_millis() as u64 };
    let promise =
        node.rpc.call_within::<Option<Promise>>("tw_promise", at, wait + Duration::from_secs(2)).await.ok()??;
    let fits = promise.index == index && promise.level() == Level::Settled;
    Some(match verifier.promise(&promise) {
        Ok(()) if fits => Ok(promise.fragment.header),
        verdict => Err(format!("{} gave bad evidence for settled entry {index}: {verdict:?}", node.name)),
    })
}

/// Settled entries as nodes show them during the run, to be held against the log as it ends up.
pub async fn glance(layout: &Layout, verifier: &Verifier, clock: Clock) -> Vec<Result<View, String>> {
    let (nodes, mut views) = (layout.readers().collect::<Vec<_>>(), Vec::new());
    for (node, at_us) in nodes.iter().cycle().zip(layout.scenario.measured().step_by(GLANCE_US as usize)) {
        tokio::time::sleep(clock.until(at_us)).await;
        let look = async {
            let last = node.rpc.lengths(Level::Settled, 0, Duration::ZERO).await.ok()?.settled.checked_sub(1)?;
            settled_header(node, verifier, last, Duration::ZERO).await
        };
        let header = tokio::time::timeout(clock.until(at_us + GLANCE_US), look).await.ok().flatten();
        views.extend(header.map(|header| Ok(View { reader: node.name.clone(), headers: vec![header?] })));
    }
    views
}

pub fn ask_for_settled(nodes: &[&Node], chain: &Chain, index: u64) -> Vec<Word> {
    let deadline = Instant::now() + CATCH_UP;
    let ask = async |node| loop {
        let header = settled_header(node, &chain.verifier, index, Duration::from_secs(1)).await;
        if header.is_some() || Instant::now() > deadline {
            return header;
        }
        tokio::time::sleep(Duration::from_millis(200)).await;
    };
    chain.runtime.block_on(stream::iter(nodes.iter().copied()).map(ask).buffered(64).collect())
}

/// For each verified page of a node's that covers `entries`, what `keep` makes of its fragments.
pub fn read_node<T: Send + 'static>(
    node: &Node,
    chain: &Chain,
    entries: Range<u64>,
    keep: fn(&PageFragment) -> T,
) -> Result<Vec<Vec<T>>> {
    let read = |range| {
        let task = chain.runtime.spawn(read_share(node.rpc.clone(), chain.verifier.clone(), range, keep));
        async { task.await? }
    };
    Ok(chain.runtime.block_on(try_join_all(shares(entries).map(read)))?.into_iter().flatten().collect())
}

async fn read_share<T: Send + 'static>(
    rpc: Rpc,
    verifier: Arc<Verifier>,
    mut range: Range<u64>,
    keep: fn(&PageFragment) -> T,
) -> Result<Vec<Vec<T>>> {
    let mut pages = Vec::new();
    while !range.is_empty() {
        let page = rpc.read(range.start, Level::Settled).await?;
        let Some(page) = page else { bail!("it has no settled entry {}", range.start) };
        page.answers(range.start, Level::Settled)?;
        let (start, verifier) = (std::mem::replace(&mut range.start, page.end_index()), verifier.clone());
        let check = move || verifier.check(&page).map(|()| page.fragments.iter().map(keep).collect());
        pages.push(spawn_blocking(check).await?.with_context(|| format!("the page at {start}"))?);
    }
    Ok(pages)
}

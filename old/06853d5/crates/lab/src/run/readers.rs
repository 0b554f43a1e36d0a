//! Reading the settled log back: all of it from the ledger and from a few nodes, and its end from every node.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result, bail};
use futures_util::{StreamExt, future::try_join_all, stream};
use tidewater_client::{Rpc, Verifier, wire::At};
use tidewater_ledger_client::{Client, Cursor};
use tidewater_node::Role;
use tidewater_rules::{Block, Header, Level, Position, Promise, Schedule};
use tokio::{task::spawn_blocking, time::Instant};

use crate::{
    chain::Chain,
    check::{Kind, Log, Stretch, View, Violations},
    clock::Clock,
    cluster::{Layout, Node},
    faults::History,
};

/// How long nodes get to learn of the last block.
const CATCH_UP: Duration = Duration::from_secs(15);
/// While the traffic runs, one node after another is asked for its last settled entry, this far apart.
const GLANCE_US: u64 = 500_000;

/// Splits `0..end` into about as many ranges as there are cores.
fn shares(end: u64) -> impl Iterator<Item = std::ops::Range<u64>> {
    let step = end.div_ceil(rayon::current_num_threads().min(16) as u64).max(1);
    (0..end).step_by(step as usize).map(move |start| start..end.min(start + step))
}

/// The ledger's log up to `block`. If `thorough`, every signature in it is checked.
pub fn read_ledger(chain: &Chain, block: &Block, thorough: bool, violations: &mut Violations) -> Result<Log> {
    let (schedule, tip) = (chain.schedule(), block.tip.position);
    let read_slots = |slots: std::ops::Range<u64>| {
        let (first, end) = (Position { slot: slots.start, sequence: 0 }, Position { slot: slots.end, sequence: 0 });
        let end = end.min(Position { sequence: tip.sequence + 1, ..tip });
        let task = chain.runtime.spawn(read_range(chain.ledger.clone(), schedule.clone(), first..end, thorough));
        async { task.await? }
    };
    let stretches = chain.runtime.block_on(try_join_all(shares(tip.slot + 1).map(read_slots)))?;
    let log = Log::join(&schedule, stretches.into_iter().flatten().collect(), violations);
    if log.ids.len() as u64 != block.settled || log.headers.last().is_some_and(|last| last.id() != block.tip) {
        let evidence =
            || format!("block {} settles {} entries; the ledger gave {}", block.height, block.settled, log.ids.len());
        violations.add(Kind::ReadersDisagree, evidence);
    }
    Ok(log)
}

async fn read_range(
    ledger: Client,
    schedule: Arc<Schedule>,
    range: std::ops::Range<Position>,
    thorough: bool,
) -> Result<Vec<Stretch>> {
    let (mut pages, mut checks) = (ledger.pages(Cursor::At(range.start)), Vec::new());
    let mut running = None;
    while let Some(page) = pages.next().await? {
        let (last, mut segment, schedule) = (page.last().position(), page.segment, schedule.clone());
        segment.fragments.retain(|fragment| range.contains(&fragment.id().position));
        segment.certificates.retain(|certificate| range.contains(&certificate.position()));
        if let Some(earlier) = running.replace(spawn_blocking(move || Stretch::new(&segment, &schedule, thorough))) {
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
async fn settled_header(
    node: &Node,
    verifier: &Verifier,
    index: u64,
    wait: Duration,
) -> Option<Result<Header, String>> {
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

/// Holds this host's running nodes against `log`. Returns those that have not reached its end.
pub fn compare_nodes(
    layout: &Layout,
    chain: &Chain,
    history: &History,
    log: &Log,
    violations: &mut Violations,
) -> Vec<String> {
    let Some(last) = (log.ids.len() as u64).checked_sub(1) else { return Vec::new() };
    let deadline = Instant::now() + CATCH_UP;
    let ask = async |node| loop {
        let header = settled_header(node, &chain.verifier, last, Duration::from_secs(1)).await;
        if header.is_some() || Instant::now() > deadline {
            return (node, header);
        }
        tokio::time::sleep(Duration::from_millis(200)).await;
    };
    let running = layout.readers().filter(|node| !history.is_silent(&node.name));
    let ends: Vec<_> = chain.runtime.block_on(stream::iter(running).map(ask).buffered(64).collect());
    let (mut behind, mut caught_up) = (Vec::new(), Vec::new());
    for (node, end) in ends {
        match end {
            Some(Ok(header)) => {
                log.compare(&View { reader: node.name.clone(), headers: vec![header] }, violations);
                caught_up.push(node);
            }
            Some(Err(why)) => violations.add(Kind::ReadersDisagree, || why),
            None => behind.push(node.name.clone()),
        }
    }
    // In full: the gateway that faults have hit least, and of each role the node that they have hit most.
    caught_up.sort_by_key(|node| history.on(&node.name).count());
    let most_hit = |role| caught_up.iter().rfind(|node| node.role == role);
    let least_hit = caught_up.iter().find(|node| node.role == Role::Gateway);
    let mut chosen: Vec<_> =
        [least_hit, most_hit(Role::Gateway), most_hit(Role::Follower)].into_iter().flatten().collect();
    chosen.dedup_by_key(|node| &node.name);
    for node in chosen {
        let read = |range| {
            let task = chain.runtime.spawn(read_node(node.rpc.clone(), chain.verifier.clone(), range));
            async { task.await? }
        };
        match chain.runtime.block_on(try_join_all(shares(last + 1).map(read))) {
            Ok(shares) => {
                let pages = shares.into_iter().flatten();
                pages.for_each(|headers| log.compare(&View { reader: node.name.clone(), headers }, violations));
            }
            Err(error) => violations.add(Kind::ReadersDisagree, || format!("cannot read {}: {error:#}", node.name)),
        }
    }
    behind
}

/// The headers of each verified page that covers `range`.
async fn read_node(rpc: Rpc, verifier: Arc<Verifier>, mut range: std::ops::Range<u64>) -> Result<Vec<Vec<Header>>> {
    let mut pages = Vec::new();
    while !range.is_empty() {
        let page = rpc.read(range.start, Level::Settled).await?;
        let Some(page) = page else { bail!("it has no settled entry {}", range.start) };
        page.answers(range.start, Level::Settled)?;
        let (start, verifier) = (std::mem::replace(&mut range.start, page.end_index()), verifier.clone());
        let check = move || verifier.check(&page).map(|()| page.fragments.iter().map(|f| f.fragment.header).collect());
        pages.push(spawn_blocking(check).await?.with_context(|| format!("the page at {start}"))?);
    }
    Ok(pages)
}

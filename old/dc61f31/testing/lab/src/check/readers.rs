//! Holds the ledger's log against its blocks, and the nodes against that log: a few in full, and every one at its end.

use anyhow::{Context, Result};
use tidewater_node::Role;
use tidewater_rules::Block;

use super::{Kind, Log, View, Violations};
use crate::{
    cluster::{Layout, Node},
    faults::History,
    site::{CATCH_UP, Site, Word},
};

/// Extends `log` with the ledger's, up to `block`.
pub fn read_ledger(site: &dyn Site, block: &Block, log: &mut Log, violations: &mut Violations) -> Result<()> {
    let stretches = site.read_ledger(log.tip(&site.schedule()), block)?;
    log.extend(&site.schedule(), stretches, violations);
    if log.entries() != block.settled || log.headers.last().is_some_and(|last| last.id() != block.tip) {
        let evidence =
            || format!("block {} settles {} entries; the ledger gave {}", block.height, block.settled, log.entries());
        violations.add(Kind::ReadersDisagree, evidence);
    }
    Ok(())
}

/// Each of this host's running nodes, with its word on the settled entry at `index`.
fn ask_running<'a>(layout: &'a Layout, site: &dyn Site, history: &History, index: u64) -> Vec<(&'a Node, Word)> {
    let running: Vec<&Node> = layout.readers().filter(|node| !history.is_silent(&node.name)).collect();
    let words = site.ask_for_settled(&running, index);
    running.into_iter().zip(words).collect()
}

/// Notes a running, connected node that has ended without the settled entry `last`. Gateways are only listed.
fn note_behind(node: &Node, last: u64, gateways: &mut Vec<String>, violations: &mut Violations) {
    let seconds = CATCH_UP.as_secs();
    match node.role {
        Role::Follower => violations.add(Kind::FollowerBehind, || {
            format!("{} is running and connected, and lacked entry {last} for {seconds} s after it settled", node.name)
        }),
        _ => gateways.push(node.name.clone()),
    }
}

/// Holds the last settled entry of this host's running nodes against the ledger's. Returns the gateways that lack it.
///
/// For hosts without clients: a thousand of them cannot each read the whole log.
pub fn compare_ends(
    layout: &Layout,
    site: &dyn Site,
    history: &History,
    violations: &mut Violations,
) -> Result<Vec<String>> {
    let Some(last) = site.latest().and_then(|block| block.settled.checked_sub(1)) else { return Ok(Vec::new()) };
    let settled = site.settled_from(last)?(last).context("it lacks its last entry")?;
    let mut behind = Vec::new();
    for (node, end) in ask_running(layout, site, history, last) {
        match end {
            Some(Ok(header)) if header == settled.fragment.header => {}
            Some(Ok(_)) => {
                violations.add(Kind::ReadersDisagree, || format!("{} has another settled entry {last}", node.name))
            }
            Some(Err(why)) => violations.add(Kind::ReadersDisagree, || why),
            None => note_behind(node, last, &mut behind, violations),
        }
    }
    Ok(behind)
}

/// Holds this host's running nodes against `log`. Returns the gateways that have not reached its end.
pub fn compare_nodes(
    layout: &Layout,
    site: &dyn Site,
    history: &History,
    log: &Log,
    violations: &mut Violations,
) -> Vec<String> {
    let Some(last) = log.entries().checked_sub(1) else { return Vec::new() };
    let (mut behind, mut caught_up) = (Vec::new(), Vec::new());
    for (node, end) in ask_running(layout, site, history, last) {
        match end {
            Some(Ok(header)) => {
                log.compare(&View { reader: node.name.clone(), headers: vec![header] }, violations);
                caught_up.push(node);
            }
            Some(Err(why)) => violations.add(Kind::ReadersDisagree, || why),
            None => note_behind(node, last, &mut behind, violations),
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
        match site.read_node(node, log.first..last + 1) {
            Ok(pages) => {
                for headers in pages {
                    log.compare(&View { reader: node.name.clone(), headers }, violations);
                }
            }
            Err(error) => violations.add(Kind::ReadersDisagree, || format!("cannot read {}: {error:#}", node.name)),
        }
    }
    behind
}

//! Whether the log settles, and whether the node learns of that. This command may reach the ledger where nodes do not.

use tidewater_client::wire::Status;
use tidewater_rules::{SLOT_MS, Slot};

use super::{Check, Finding, Ledger, Patient, Process};

/// Beyond the time of two blocks, as in the alert on late settlement.
const LATE_MS: u64 = 36_000;

/// `chain` is the status that tells how far the chain has come.
pub fn examine(patient: &Patient, process: &Process, ledger: &Ledger, chain: Option<&Status>) -> Vec<Finding> {
    let Some((block, _)) = &ledger.registry else {
        return vec![Check::Settling.note("unknown without a block of the ledger")];
    };
    let block_ms = patient.genesis.block_ms;
    let own = process.status().and_then(|status| judge_node(status.ledger_height, block.height, block_ms));
    let all = match chain {
        Some(status) => judge_chain(status.slot, block.tip.position.slot, block_ms),
        None => Check::Settling.note("unknown, since no gateway gives its status"),
    };
    own.into_iter().chain([all]).collect()
}

fn is_late(ms: u64, block_ms: u64) -> bool {
    ms > LATE_MS + 2 * block_ms
}

fn judge_node(seen: Option<u64>, height: u64, block_ms: u64) -> Option<Finding> {
    let Some(seen) = seen else {
        return Some(
            Check::Settling.note("whether the node follows the ledger is unknown, since its release does not say"),
        );
    };
    is_late(height.saturating_sub(seen).saturating_mul(block_ms), block_ms).then(|| {
        Check::Settling.wrong(
            format!("the ledger is at block {height}, and the node has seen none after block {seen}"),
            "If it has just started, wait. Otherwise let the node's own process reach the replicas by UDP, and read its log. \
             Keep it running.",
        )
    })
}

fn judge_chain(running: Slot, settled: Slot, block_ms: u64) -> Finding {
    let behind_ms = running.0.saturating_sub(settled.0).saturating_mul(SLOT_MS);
    let found = format!("the settled log ends in slot {settled}, {} s behind the chain", behind_ms / 1_000);
    if !is_late(behind_ms, block_ms) {
        return Check::Settling.ok(found);
    }
    let step = "If the chain has just resumed, wait. Otherwise see that the gateways reach the replicas, and read their logs. \
                Keep them running.";
    Check::Settling.wrong(found, step)
}

#[cfg(test)]
mod tests {
    use super::{super::Verdict, *};

    #[test]
    fn a_hundred_seconds_without_settling_are_a_fault_unless_blocks_take_that_long() {
        let chain = |running, block_ms| judge_chain(Slot(running), Slot(10), block_ms).verdict;
        assert_eq!(
            [chain(60, 12_000), chain(22, 12_000), chain(60, 90_000)],
            [Verdict::Wrong, Verdict::Ok, Verdict::Ok]
        );
        let node = |seen| judge_node(seen, 10, 12_000).map(|finding| finding.verdict);
        assert_eq!(
            [Some(2), Some(8), Some(11), None].map(node),
            [Some(Verdict::Wrong), None, None, Some(Verdict::Note)]
        );
    }
}

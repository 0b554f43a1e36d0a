//! Splits waits into stages, and names the node that held each up.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use tidewater_rules::Position;

use super::{Moment, Trace};
use crate::{
    measure::{Turn, Turns, Wait},
    record::PATIENCE_US,
};

/// When this many gateways wait in the same stage for one fragment, the cause is what they share: its leader.
const CROWD: usize = 3;
const NODES_NAMED: usize = 10;

/// In the order in which a transaction meets them. docs/reference/lab.md describes each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    Admission,
    Retry,
    Forward,
    Handoff,
    Cut,
    Spread,
    Sync,
    Answer,
    Unanswered,
    Untraced,
}

#[derive(Debug, PartialEq, Serialize)]
pub struct Culprit {
    pub node: String,
    pub stage: Stage,
    /// Of the sample.
    pub percent: f64,
}

#[derive(Debug, Serialize)]
pub struct Breakdown {
    /// How many waits it rests on.
    pub sample: usize,
    /// Each stage's share of their time.
    pub stage_percent: BTreeMap<Stage, f64>,
    /// Each stage's mean length.
    pub stage_ms: BTreeMap<Stage, f64>,
    /// Whose stage was the longest, most often first.
    pub at_fault: Vec<Culprit>,
}

/// A part of one wait.
struct Piece {
    stage: Stage,
    length_us: u64,
    node: Option<String>,
}

/// The marks, by fragment.
#[derive(Default)]
struct Timeline<'a> {
    submitted: BTreeMap<(Position, &'a str), u64>,
    signed: BTreeMap<Position, u64>,
    stored: BTreeMap<(&'a str, Position), u64>,
    synced: BTreeMap<(&'a str, Position), u64>,
}

impl<'a> Timeline<'a> {
    fn new(trace: &'a Trace) -> Timeline<'a> {
        let mut timeline = Timeline::default();
        for (node, mark) in trace.0.iter().flat_map(|(node, marks)| marks.0.iter().map(move |mark| (&**node, mark))) {
            match mark.moment {
                Moment::Submitted => timeline.submitted.entry((mark.fragment, node)).or_insert(mark.at_us),
                Moment::Signed => timeline.signed.entry(mark.fragment).or_insert(mark.at_us),
                Moment::Stored => timeline.stored.entry((node, mark.fragment)).or_insert(mark.at_us),
                Moment::Synced => timeline.synced.entry((node, mark.fragment)).or_insert(mark.at_us),
            };
        }
        timeline
    }

    /// Each witness that vouched for a fragment, in the order of their syncs: when it had synced, and when stored.
    fn receipts(&self, fragment: Position, turn: &'a Turn) -> Vec<(u64, u64, &'a str)> {
        // A receipt covers the earlier fragments of its slot.
        let first = |times: &BTreeMap<(&str, Position), u64>, witness| {
            let covering = times.range((witness, fragment)..).next();
            covering.filter(|((node, later), _)| *node == witness && later.slot == fragment.slot).map(|(_, at)| *at)
        };
        let receipt =
            |witness: &'a String| Some((first(&self.synced, witness)?, first(&self.stored, witness)?, &**witness));
        let mut receipts: Vec<_> = turn.witnesses.iter().filter_map(receipt).collect();
        receipts.sort_unstable();
        receipts
    }

    /// `None` if marks are missing.
    fn split(&self, wait: &Wait, turns: &'a Turns) -> Option<Vec<Piece>> {
        let (saved, home) = (wait.saved?, wait.gateway_name());
        let (fragment, turn) = (saved.fragment, turns.get(&saved.fragment.slot)?);
        let signed_before = |position| self.signed.range(..position).next_back();
        let (signed_us, opening) = (*self.signed.get(&fragment)?, Position { sequence: 0, ..fragment });
        let (last_of_old, old_ended_us) = signed_before(opening).map_or((opening, 0), |(last, at_us)| (*last, *at_us));
        let old_turn = turns.get(&last_of_old.slot).filter(|old| !old.closed);
        let receipts = self.receipts(fragment, turn);
        // There are too few if a witness lied or was killed, or if a takeover adopted the fragment.
        let (synced_us, stored_us, last_needed) = *receipts.get(turn.receipts.min(receipts.len()).checked_sub(1)?)?;
        // If even the first witness was slow to get it, the leader was slow to send it.
        let first_stored_us = receipts.iter().map(|(_, stored_us, _)| *stored_us).min()?;
        let spreader = if first_stored_us > signed_us.midpoint(stored_us) { &turn.leader } else { last_needed };
        let waiting = if wait.retried { Stage::Retry } else { Stage::Forward };
        let submitted_us = self.submitted.get(&(fragment, &home)).filter(|_| !wait.retried);
        let ends = [
            (Stage::Admission, submitted_us.copied().unwrap_or(0), &*home),
            (waiting, old_ended_us, &home),
            (Stage::Handoff, self.signed.get(&opening).copied().unwrap_or(0), &old_turn.unwrap_or(turn).leader),
            (waiting, signed_before(fragment).map_or(0, |(_, at_us)| *at_us), &home),
            (Stage::Cut, signed_us, &turn.leader),
            (Stage::Spread, stored_us, spreader),
            (Stage::Sync, synced_us, last_needed),
            (Stage::Answer, u64::MAX, &home),
        ];
        let mut began_us = wait.due_us;
        let piece = |(stage, end_us, node): (Stage, u64, &str)| {
            let length_us = end_us.clamp(began_us, wait.due_us + saved.wait_us) - began_us;
            began_us += length_us;
            Piece { stage, length_us, node: Some(node.into()) }
        };
        Some(ends.map(piece).into())
    }
}

impl Breakdown {
    pub fn new(waits: &[Wait], trace: &Trace, turns: &Turns) -> Breakdown {
        let timeline = Timeline::new(trace);
        let (mut time_us, mut longest) = (BTreeMap::<Stage, u64>::new(), Vec::new());
        for wait in waits {
            let led = turns.values().rfind(|turn| turn.start_us <= wait.due_us).map(|turn| turn.leader.clone());
            let whole = |stage, length_us| vec![Piece { stage, length_us, node: led.clone() }];
            let pieces = match wait.saved {
                Some(saved) => timeline.split(wait, turns).unwrap_or_else(|| whole(Stage::Untraced, saved.wait_us)),
                None => whole(Stage::Unanswered, PATIENCE_US),
            };
            pieces.iter().for_each(|piece| *time_us.entry(piece.stage).or_default() += piece.length_us);
            longest.extend(pieces.into_iter().max_by_key(|piece| piece.length_us).map(|piece| (wait, piece)));
        }
        time_us.retain(|_, length_us| *length_us > 0);
        let total_us: u64 = time_us.values().sum();
        Breakdown {
            sample: waits.len(),
            stage_percent: time_us.iter().map(|(stage, us)| (*stage, percent(*us, total_us))).collect(),
            stage_ms: time_us.iter().map(|(stage, us)| (*stage, (us / waits.len() as u64) as f64 / 1e3)).collect(),
            at_fault: culprits(&longest, turns),
        }
    }
}

fn percent(part: u64, whole: u64) -> f64 {
    (part as f64 * 1000.0 / whole as f64).round() / 10.0
}

/// From each wait with its longest piece.
fn culprits(longest: &[(&Wait, Piece)], turns: &Turns) -> Vec<Culprit> {
    let shared = |wait: &Wait, piece: &Piece| {
        let is_on_the_way = matches!(piece.stage, Stage::Retry | Stage::Forward | Stage::Answer);
        wait.saved.filter(|_| is_on_the_way).map(|saved| (saved.fragment, piece.stage))
    };
    let mut waiting = BTreeMap::<_, BTreeSet<u16>>::new();
    for (wait, piece) in longest {
        if let Some(place) = shared(wait, piece) {
            waiting.entry(place).or_default().insert(wait.gateway);
        }
    }
    let mut counts = BTreeMap::<_, u64>::new();
    for (wait, piece) in longest {
        let crowded = shared(wait, piece).filter(|place| waiting[place].len() >= CROWD);
        if let Some(node) = crowded.map(|(fragment, _)| &turns[&fragment.slot].leader).or(piece.node.as_ref()) {
            *counts.entry((node, piece.stage)).or_default() += 1;
        }
    }
    let mut counts: Vec<_> = counts.into_iter().collect();
    counts.sort_by_key(|(_, count)| std::cmp::Reverse(*count));
    let culprit = |((node, stage), count): ((&String, Stage), u64)| Culprit {
        node: node.clone(),
        stage,
        percent: percent(count, longest.len() as u64),
    };
    counts.into_iter().take(NODES_NAMED).map(culprit).collect()
}

#[cfg(test)]
mod tests {
    use tidewater_rules::Slot;

    use super::*;
    use crate::{
        measure::{Saved, turns::tests::turn},
        trace::Mark,
    };

    /// Gateways send at 100 ms, and are answered from the third fragment of slot 1. `steps_ms` are the times until the
    /// gateway takes it, the fragment before is signed, its own is, the fifth witness has it, has synced it, and the end.
    fn breakdown(gateways: &[u16], steps_ms: [u64; 6]) -> Breakdown {
        let at_us = |step: usize| 100_000 + steps_ms[..=step].iter().sum::<u64>() * 1000;
        let [first, second, fragment] = [0, 1, 2].map(|sequence| Position { slot: Slot(1), sequence });
        let mut trace = Trace::default();
        let mut mark = |gateway: u16, fragment, moment, at_us| {
            trace.0.entry(format!("gateway-{gateway}")).or_default().0.push(Mark { fragment, moment, at_us });
        };
        gateways.iter().for_each(|gateway| mark(*gateway, fragment, Moment::Submitted, at_us(0)));
        [(first, 0), (second, at_us(1)), (fragment, at_us(2))]
            .into_iter()
            .for_each(|(f, at)| mark(0, f, Moment::Signed, at));
        for witness in 1..=5 {
            let [stored_us, synced_us] = if witness == 5 { [at_us(3), at_us(4)] } else { [at_us(2); 2] };
            mark(witness, fragment, Moment::Stored, stored_us);
            mark(witness, fragment, Moment::Synced, synced_us);
        }
        let saved = Some(Saved { fragment, wait_us: at_us(5) - 100_000 });
        let wait = |gateway: &u16| Wait { due_us: 100_000, gateway: *gateway, retried: false, saved };
        Breakdown::new(&gateways.iter().map(wait).collect::<Vec<_>>(), &trace, &[(Slot(1), turn(0, 0))].into())
    }

    #[test]
    fn the_longest_stage_names_its_node() {
        let stages = [Stage::Admission, Stage::Forward, Stage::Cut, Stage::Spread, Stage::Sync, Stage::Answer];
        for (slow, (stage, gateway)) in stages.into_iter().zip([9, 9, 0, 5, 5, 9]).enumerate() {
            let breakdown = breakdown(&[9], std::array::from_fn(|step| if step == slow { 75 } else { 5 }));
            assert_eq!(breakdown.at_fault, [Culprit { node: format!("gateway-{gateway}"), stage, percent: 100.0 }]);
            assert_eq!((breakdown.stage_percent[&stage], breakdown.stage_percent.len()), (75.0, 6));
            assert_eq!(breakdown.stage_ms[&stage], 75.0);
        }
    }

    #[test]
    fn an_endless_wait_is_laid_to_the_leader_of_its_time() {
        let wait = Wait { due_us: 2_500_000, gateway: 9, retried: true, saved: None };
        let turns = [1, 2, 3].map(|slot| (Slot(slot), turn(slot, (slot - 1) * 2_000_000))).into();
        let at_fault = Breakdown::new(&[wait], &Trace::default(), &turns).at_fault;
        assert_eq!(at_fault, [Culprit { node: "gateway-2".into(), stage: Stage::Unanswered, percent: 100.0 }]);
    }

    #[test]
    fn a_delay_that_many_gateways_share_is_the_leaders() {
        let at_fault = breakdown(&[9, 10, 11], [1, 90, 1, 1, 1, 1]).at_fault;
        assert_eq!(at_fault, [Culprit { node: "gateway-0".into(), stage: Stage::Forward, percent: 100.0 }]);
    }
}

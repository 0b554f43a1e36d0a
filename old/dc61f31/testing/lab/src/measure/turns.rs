//! The leaders' turns: how each ended, by the settled log, and whether a fault explains that.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidewater_rules::{GatewayId, SLOT_MS, Schedule, Slot};

use super::Tally;
use crate::{check::Log, faults::History, scenario::Scenario};

const SLOT_US: u64 = SLOT_MS * 1000;
/// A turn whose successor saved this long before its end, and the clocks' skew, was given up.
const EARLY_US: u64 = 250_000;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Turn {
    pub leader: String,
    pub witnesses: Vec<String>,
    /// How many witnesses a save needs.
    pub receipts: usize,
    /// When the clock has it start, in run time.
    pub start_us: u64,
    /// Whether the log has fragments of it, and whether the last of them is a closing.
    pub ran: bool,
    pub closed: bool,
    /// It was opened on seals.
    pub takeover: bool,
}

pub type Turns = BTreeMap<Slot, Turn>;

/// The turns from the start of measured time, up to the last that the log has.
pub fn turns(log: &Log, schedule: &Schedule, scenario: &Scenario, start_unix_us: u64) -> Turns {
    let genesis = schedule.genesis();
    let first = genesis.slot_at((start_unix_us + scenario.measured().start) / 1000);
    let name = |id: &GatewayId| schedule.member(*id).map(|member| member.name.clone());
    let turn = |slot: Slot| {
        let duty = schedule.duty(slot).ok()?;
        let earlier = &log.headers[..log.headers.partition_point(|header| header.slot <= slot)];
        let last = earlier.last().filter(|header| header.slot == slot);
        let turn = Turn {
            leader: name(&duty.leader)?,
            witnesses: duty.witnesses.iter().filter_map(name).collect(),
            receipts: duty.rule.receipts,
            start_us: (genesis.slot_start_ms(slot) * 1000).saturating_sub(start_unix_us),
            ran: last.is_some(),
            closed: last.is_some_and(|last| last.closing),
            takeover: log.takeovers.contains(&slot),
        };
        Some((slot, turn))
    };
    first.through(log.headers.last().map_or(Slot(0), |last| last.slot)).filter_map(turn).collect()
}

impl Turn {
    fn end_us(&self) -> u64 {
        self.start_us + SLOT_US
    }

    /// No fault had hit its leader, and enough of its witnesses to save had none in it or in the slot before.
    fn is_sound(&self, history: &History) -> bool {
        let during = self.start_us.saturating_sub(SLOT_US)..self.end_us();
        let unhit = self.witnesses.iter().filter(|witness| !history.is_hit(witness, during.clone()));
        !history.is_hit(&self.leader, 0..self.end_us()) && unhit.count() >= self.receipts
    }
}

/// Of the sound turns of measured time, the share that their leaders led to the end.
pub fn kept_percent(turns: &Turns, tally: &Tally, history: &History, scenario: &Scenario) -> Option<f64> {
    let early_us = EARLY_US + (scenario.network.clock_skew_ms * 1e3) as u64;
    let is_kept = |slot: Slot, turn: &Turn| {
        let succeeded_us = tally.by_slot.range(slot + 1..).find_map(|(_, later)| later.first_answer_us);
        turn.closed && succeeded_us.is_none_or(|at_us| at_us + early_us >= turn.end_us())
    };
    // The log's last turn may still have been running when it was read.
    let over = turns.iter().rev().skip(1).filter(|(_, turn)| turn.end_us() <= scenario.measured().end);
    let kept: Vec<bool> =
        over.filter(|(_, turn)| turn.is_sound(history)).map(|(slot, turn)| is_kept(*slot, turn)).collect();
    (!kept.is_empty()).then(|| kept.iter().filter(|kept| **kept).count() as f64 * 100.0 / kept.len() as f64)
}

/// How many takeovers no fault explains.
///
/// A takeover is from the last leader before it. If that one had closed, it is from the turns that were passed over.
pub fn needless_takeovers(turns: &Turns, history: &History) -> usize {
    let is_needless = |slot: Slot| {
        let Some((last, old)) = turns.range(..slot).rfind(|(_, turn)| turn.ran) else { return false };
        let from = if old.closed && *last + 1 < slot { *last + 1..slot } else { *last..*last + 1 };
        turns.range(from).all(|(_, turn)| turn.is_sound(history))
    };
    turns.iter().filter(|(slot, turn)| turn.takeover && is_needless(**slot)).count()
}

#[cfg(test)]
pub mod tests {
    use super::*;
    use crate::{
        faults::tests::fired,
        scenario::{Action, tests::small},
    };

    /// A turn that ended cleanly, with gateways 1 to 7 as its witnesses.
    pub fn turn(leader: u64, start_us: u64) -> Turn {
        let witnesses = (1..=7).map(|n| format!("gateway-{n}")).collect();
        let leader = format!("gateway-{leader}");
        Turn { leader, witnesses, receipts: 5, start_us, ran: true, closed: true, takeover: false }
    }

    /// Slots 2 to 7, of which five are in measured time. Gateway 13 leads slot 3, and so on.
    fn judge(change: impl Fn(&mut Turns, &mut Tally), hit: &[&str]) -> (Option<f64>, usize) {
        let (mut turns, mut tally) = ((2..8).map(|n| (Slot(n), turn(10 + n, n * SLOT_US))).collect(), Tally::default());
        change(&mut turns, &mut tally);
        let history = History(vec![fired(Action::Pause, hit, 7_000_000, Some(7_500_000))]);
        (kept_percent(&turns, &tally, &history, &small("", &[]).unwrap()), needless_takeovers(&turns, &history))
    }

    #[test]
    fn a_takeover_is_needless_unless_a_fault_explains_it() {
        let depose = |turns: &mut Turns, _: &mut Tally| {
            turns.get_mut(&Slot(3)).unwrap().closed = false;
            turns.get_mut(&Slot(4)).unwrap().takeover = true;
        };
        assert_eq!(judge(|_, _| {}, &[]), (Some(100.0), 0));
        assert_eq!(judge(depose, &["gateway-1", "gateway-2"]), (Some(80.0), 1));
        assert_eq!(judge(depose, &["gateway-13"]), (Some(100.0), 0));
        assert_eq!(judge(depose, &["gateway-1", "gateway-2", "gateway-3"]), (Some(100.0), 0));
    }

    #[test]
    fn a_turn_that_is_passed_over_or_closed_early_is_not_kept() {
        let pass_over = |turns: &mut Turns, _: &mut Tally| {
            turns.insert(Slot(4), Turn { ran: false, closed: false, ..turns[&Slot(4)].clone() });
            turns.get_mut(&Slot(5)).unwrap().takeover = true;
        };
        assert_eq!(judge(pass_over, &[]), (Some(80.0), 1));
        assert_eq!(judge(pass_over, &["gateway-14"]), (Some(100.0), 0));
        let close_early = |_: &mut Turns, tally: &mut Tally| {
            tally.by_slot.entry(Slot(3)).or_default().first_answer_us = Some(5_000_000)
        };
        assert_eq!(judge(close_early, &[]), (Some(80.0), 0));
    }
}

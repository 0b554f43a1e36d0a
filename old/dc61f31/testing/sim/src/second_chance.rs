//! A transaction whose promise has lost must be ordered again, if it had the chance before it expired.

use std::{collections::BTreeSet, ops::Range, rc::Rc, sync::Arc};

use tidewater_liars::{Deed, Lie};
use tidewater_protocol::Message;
use tidewater_rules::{Basis, Duty, Fragment, FragmentId, Hash, SLOT_MS, Schedule, Slot};

use crate::{
    Action,
    host::Host,
    letter::Letter,
    oracle::Submission,
    world::{Happening, SECOND, World},
};

/// It has had the chance once the log has grown in so many ticks, in a row or not.
const TURN_TICKS: usize = 5;
const TICK: u64 = SECOND / 10;
/// The longest that a gateway waits before it asks a leader what it lacks. The question, the answer and the repeat follow.
const PROBE_WAIT: u64 = SECOND / 5;
const REPAIR_LEGS: u64 = 3;

/// What has kept transactions from leaders, apart from the hosts' faults.
#[derive(Default)]
pub struct Obstacles {
    /// The slots whose leaders have left transactions out.
    spoilt: BTreeSet<Slot>,
    /// The slots whose leaders signed two branches.
    equivocated: BTreeSet<Slot>,
    /// When a liar was sending nothing, and so did not forward its own users' transactions.
    silences: Vec<(usize, Range<u64>)>,
    /// The pieces that the network has lost on their way to a leader, each with its sender and the time.
    lost: Vec<(usize, u64, Rc<Letter>)>,
}

impl Obstacles {
    /// The network has lost this by chance, on its way to `receiver`.
    pub fn note_loss(&mut self, schedule: &Schedule, time: u64, receiver: &Host, happening: Happening) {
        if let Happening::Message(from, _, letter) = happening
            && let Message::Forward { slot, .. } = &letter.message
            && schedule.duty(*slot).and_then(|duty| schedule.key(duty.leader)) == Ok(receiver.key.public())
        {
            self.lost.push((from, time, letter));
        }
    }
}

/// A transaction at its gateway, and the slots that could have ordered it again.
struct Chance {
    host: usize,
    id: Hash,
    slots: Range<Slot>,
}

impl World<'_> {
    pub fn note_obstacle(&mut self, host: usize, deed: &Deed) {
        match deed.lie {
            // A forker takes its own log to have what its fork lacks.
            Lie::Fork | Lie::Censor | Lie::CensorOneGateway | Lie::Dawdle => {
                self.oracle.obstacles.spoilt.insert(deed.slot);
            }
            Lie::Equivocate | Lie::EquivocateOnce | Lie::EquivocateSaved => {
                self.oracle.obstacles.equivocated.insert(deed.slot);
            }
            Lie::Withhold | Lie::CloseEarly => {
                let action = Action::Lie(deed.lie);
                let is_own = |on: &Range<u64>| self.justice.liars.contains(&(host, action, on.start));
                let own = self.justice.lies.iter().filter(|(lie, on)| *lie == action && is_own(on));
                self.oracle.obstacles.silences.extend(own.map(|(_, on)| (host, self.time..on.end)));
            }
            _ => {}
        }
    }

    /// The first submission that has lost its place, has had a chance, and is not in the log.
    pub fn not_ordered_again(&self, is_open: impl Fn(&Submission) -> bool) -> Option<String> {
        self.claims.lost.iter().find_map(|(ticket, lost_in)| {
            let submission = &self.oracle.submissions[*ticket as usize];
            let (id, expiry) = (submission.transaction.id(), submission.transaction.fields().last_slot());
            let (host, slots) = (submission.connection.0, *lost_in + 1..expiry + 1);
            let holds = |fragment: &Arc<Fragment>| fragment.entries().ids().contains(&id);
            let is_owed = submission.lasting && is_open(submission) && !self.ledger.log.iter().any(holds);
            (is_owed && self.has_predecessor(&submission.transaction) && self.had(&Chance { host, id, slots })).then(|| {
                format!(
                    "submission {ticket} to node {host} lost in slot {lost_in}, and was not ordered again by {expiry}"
                )
            })
        })
    }

    fn had(&self, chance: &Chance) -> bool {
        self.clear_ticks(chance) >= TURN_TICKS || self.had_a_whole_slot(chance)
    }

    fn is_well(&self, host: usize, span: &Range<u64>) -> bool {
        self.hosts[host].troubles_in(span.clone()).next().is_none()
    }

    /// Whether nothing stood between the transaction and the leader of `slot` at any time in `span`.
    fn way_was_clear(&self, Chance { host, id, .. }: &Chance, slot: Slot, span: &Range<u64>) -> bool {
        let Obstacles { spoilt, silences, lost, .. } = &self.oracle.obstacles;
        let meets = |from: &usize, bad: Range<u64>| from == host && bad.start.max(span.start) < bad.end.min(span.end);
        let has_it = |letter: &Letter| matches!(&letter.message, Message::Forward { slot: to, entries, .. } if *to == slot && entries.ids().contains(id));
        let repair = PROBE_WAIT + REPAIR_LEGS * self.plan.leg();
        self.is_well(*host, span)
            && self.ledger.schedule.duty(slot).is_ok_and(|duty| self.is_well(self.host_of(duty.leader), span))
            && !spoilt.contains(&slot)
            && !silences.iter().any(|(from, silence)| meets(from, silence.clone()))
            && !lost.iter().any(|(from, at, letter)| meets(from, *at..at + repair) && has_it(letter))
    }

    /// The ticks in which the way was clear, and a fragment of those slots was saved.
    fn clear_ticks(&self, chance: &Chance) -> usize {
        let tick_of = |id: FragmentId| {
            let tick = self.oracle.receipts.saved_at(&id)? / TICK;
            self.way_was_clear(chance, id.position.slot, &(tick * TICK..(tick + 1) * TICK)).then_some(tick)
        };
        let ids = self.ledger.log.iter().map(|fragment| fragment.id());
        BTreeSet::from_iter(ids.filter(|id| chance.slots.contains(&id.position.slot)).filter_map(tick_of)).len()
    }

    /// Whether its leader equivocated or was convicted, and did not get to close it. Such a slot counts only for as long as it ran.
    fn was_cut_short(&self, slot: Slot) -> bool {
        let next = self.opening_after(slot).and_then(|fragment| fragment.opening());
        let ended_at = self.opening_after(slot).map_or(self.time, |next| self.witnessed_at(&next.id()));
        let is_convicted = |duty: &Duty| self.justice.was_proved_before(duty.leader, ended_at);
        (self.oracle.obstacles.equivocated.contains(&slot) || self.ledger.schedule.duty(slot).is_ok_and(is_convicted))
            && next.is_none_or(|opening| matches!(opening.basis, Basis::Takeover { .. }))
    }

    /// Whether the way was clear, and enough witnesses were under no fault, through one of those slots, however short.
    fn had_a_whole_slot(&self, chance: &Chance) -> bool {
        let stored_at = |opening: &Fragment| self.oracle.fragments.get(&opening.id().hash).map_or(0, |(_, at)| *at);
        let openings = self.ledger.log.iter().filter(|fragment| fragment.opening().is_some());
        openings.filter(|opening| chance.slots.contains(&opening.header().slot)).any(|opening| {
            let slot = opening.header().slot;
            // One that opens only after a long fault is over at once.
            let due_at = stored_at(opening).min(slot.0 * SLOT_MS * 1_000);
            let span = due_at..self.opening_after(slot).map_or(self.time, stored_at);
            let can_save = |duty: &Duty| {
                duty.witnesses.iter().filter(|id| self.is_well(self.host_of(**id), &span)).count() >= duty.rule.receipts
            };
            !self.was_cut_short(slot)
                && self.way_was_clear(chance, slot, &span)
                && self.ledger.schedule.duty(slot).is_ok_and(can_save)
        })
    }
}

/// Each exception is shown beside the nearest run that it must not excuse.
#[cfg(test)]
mod tests {
    use tidewater_rules::{LATEST_RULES, Transaction};

    use super::*;
    use crate::{Action::*, Plan, Target::*};

    fn plan(seed: u64) -> Plan {
        Plan { version: LATEST_RULES, heal_ms: 12_000, ..Plan::calm(seed, 10) }
    }

    fn played(plan: &Plan) -> World<'_> {
        let mut world = World::new(plan, false);
        world.play_faults();
        world
    }

    fn leader(world: &World, slot: u64) -> usize {
        world.host_of(world.ledger.schedule.duty(Slot(slot)).unwrap().leader)
    }

    fn chance(host: usize, slots: Range<u64>) -> Chance {
        Chance { host, id: Hash::ZERO, slots: Slot(slots.start)..Slot(slots.end) }
    }

    #[test]
    fn a_short_fault_in_every_slot_excuses_no_lost_transaction() {
        for (pause_ms, had_a_turn) in [(20, true), (2_000, false)] {
            let pause = |plan: Plan, slot| plan.with(slot * SLOT_MS - 10, Hosts(&[0]), Pause, Some(pause_ms));
            let plan = (1..8).fold(Plan::calm(0, 8), pause);
            assert_eq!(played(&plan).had(&chance(0, 2..6)), had_a_turn);
        }
    }

    #[test]
    fn a_gateway_that_withholds_is_excused_only_while_it_is_silent() {
        for (seed, (lie_ms, had)) in (0..4).flat_map(|seed| [(seed, (4_000, false)), (seed, (1_000, true))]) {
            let plan = plan(seed).with(3_000, Leader, Action::Lie(super::Lie::Withhold), Some(lie_ms));
            let world = played(&plan);
            let (liar, other) = (leader(&world, 1), (leader(&world, 1) + 1) % 10);
            assert_eq!(world.had(&chance(liar, 2..3)), had, "seed {seed}");
            assert!(world.had(&chance(other, 2..3)), "seed {seed}");
        }
    }

    #[test]
    fn a_forkers_slot_is_no_chance_and_the_next_leaders_is() {
        for seed in 0..4 {
            let plan = plan(seed);
            let mut world = played(&plan);
            assert!(world.had(&chance(0, 2..3)));
            world.note_deed(
                leader(&world, 2),
                Deed { lie: super::Lie::Fork, slot: Slot(2), unix_ms: 0, signed: Vec::new() },
            );
            assert!(!world.had(&chance(0, 2..3)) && world.had(&chance(0, 2..4)));
        }
    }

    #[test]
    fn a_lost_piece_excuses_its_own_transactions_for_as_long_as_its_repair_takes() {
        for (paused_ms, had) in [(4_650, false), (5_000, true)] {
            let plan = plan(0);
            let mut world = played(&plan);
            let sent = Transaction::sign(world.ledger.schedule.chain(), &world.users[0], 0, Slot(9), b"").unwrap();
            let (host, leader) = ((leader(&world, 2) + 1) % 10, leader(&world, 2));
            world.hosts[host].troubles.push((Pause, paused_ms * 1_000..u64::MAX));
            let own = Chance { id: sent.id(), ..chance(host, 2..3) };
            let mut lose = |to: usize| {
                let entries = [&sent].into_iter().collect();
                let (stream, from, relies_on, signed, copied) = Default::default();
                let piece = Message::Forward { slot: Slot(2), stream, from, to: 1, entries, relies_on, signed, copied };
                let piece = Happening::Message(host, to, Letter::new(piece));
                world.oracle.obstacles.note_loss(&world.ledger.schedule, 4_150_000, &world.hosts[to], piece);
                [&own, &chance(host, 2..3)].map(|chance| world.had(chance))
            };
            assert_eq!(lose((leader + 2) % 10), [true, true], "a witness's copy is no excuse");
            assert_eq!(lose(leader), [had, true]);
        }
    }

    /// The only slot that opens before the transaction expires is slot 4, whose leader is convicted 51 ms later.
    #[test]
    fn a_slot_that_its_leaders_lie_cuts_short_is_no_whole_slot() {
        let plan = Plan::of(1_100_001_953, crate::Mix::Liars);
        assert_eq!(crate::run(&plan, false).violations, Vec::<String>::new());
    }

    #[test]
    fn a_slot_that_its_leaders_conviction_cuts_short_is_no_whole_slot() {
        for (is_taken_over, proved_at_ms, is_whole) in [(true, 5_500, false), (true, 9_000, true), (false, 5_500, true)]
        {
            let lie = Action::Lie(super::Lie::Equivocate);
            let plan = if is_taken_over { plan(0).with(5_500, Leader, lie, None) } else { plan(0) };
            let mut world = played(&plan);
            // The lie only serves to end the slot with no fault.
            (world.oracle.obstacles.equivocated, world.justice) = Default::default();
            let leader = world.ledger.schedule.duty(Slot(2)).unwrap().leader;
            world.justice.proved(0, leader, 1_000 * proved_at_ms);
            assert_eq!(world.had_a_whole_slot(&chance(0, 2..3)), is_whole, "{is_taken_over} {proved_at_ms}");
            assert!(world.had(&chance(0, 2..3)), "the time in which it ran still counts");
        }
    }

    #[test]
    fn an_equivocators_slot_is_a_chance_if_the_log_has_grown_in_it_for_long_enough() {
        for (plan, is_whole) in
            [(plan(0), true), (plan(0).with(5_500, Leader, Action::Lie(super::Lie::Equivocate), None), false)]
        {
            let mut world = played(&plan);
            let deed = Deed { lie: super::Lie::EquivocateSaved, slot: Slot(2), unix_ms: 0, signed: Vec::new() };
            world.note_obstacle(leader(&world, 2), &deed);
            assert_eq!(world.had_a_whole_slot(&chance(0, 2..3)), is_whole);
            assert!(world.had(&chance(0, 2..3)) && world.had_a_whole_slot(&chance(0, 2..4)));
            world.oracle.obstacles.equivocated.clear();
            assert!(world.had_a_whole_slot(&chance(0, 2..3)), "something else has excused it");
        }
    }

    #[test]
    fn the_pieces_that_the_network_loses_are_noted() {
        let lost = |loss| played(&Plan { loss, bursts_per_s: 50, ..plan(0) }).oracle.obstacles.lost.len();
        assert!(lost(0.0) == 0 && lost(0.1) > 0);
    }
}

use fastrand::Rng;
use rayon::prelude::*;
use tidewater_liars::damage;
use tidewater_protocol::{Input, Machine, Message, Moment, Node, Now, Output, check};
use tidewater_rules::{Entries, Fragment, Header, Position, Recovered, Segment, Slot, encode};
use tidewater_sim::{Action::*, Lie as L, Plan, Tape, Target::*};

use crate::{count, each_seed, short};

/// Each gateway's view of an equivocation, a takeover and a clean handoff.
fn tapes() -> Vec<Tape> {
    let plan = Plan { bursts_per_s: 20, heal_ms: 6_200, ..short(1, 8) };
    let plan = plan.with(3_500, Leader, Lie(L::Equivocate), Some(300));
    (0..8).into_par_iter().map(|host| Tape::record(&plan, host)).collect()
}

#[test]
fn a_gateway_survives_damaged_messages_that_are_correctly_signed() {
    tapes().par_iter().enumerate().for_each(|(host, tape)| {
        assert!(tape.replay(|_, _| {}).slot >= Slot(2));
        let mut decoded = 0;
        for seed in 0..40 {
            let rng = &mut Rng::with_seed(seed * 8 + host as u64);
            let one_in = [3, 30, 300][rng.usize(..3)];
            tape.replay(|_, bytes| {
                if rng.u32(..one_in) == 0 {
                    damage(rng, bytes);
                    let message = borsh::from_slice::<Message>(bytes);
                    decoded += u32::from(message.is_ok());
                    assert!(message.ok().is_none_or(|message| encode(&message) == *bytes));
                }
            });
        }
        assert!(decoded > 1_000);
    });
}

#[test]
fn two_gateways_that_sign_extreme_numbers_break_nothing() {
    let plan = |seed| {
        let plan = short(seed, 10).with(2_100, Witnesses(1), Lie(L::Wild), Some(6_000));
        plan.with(2_100, Successors(1), Lie(L::Wild), Some(6_000)).with(3_000, Leader, PowerLoss, Some(1_000))
    };
    assert!(count(&each_seed(6, plan), "wild") >= 12);
}

/// With few peers to outvote them, the liars once kept the restarted gateways out until the end of the schedule.
#[test]
fn liars_cannot_talk_restarted_gateways_out_of_voting() {
    let plan = |seed| {
        let plan = short(seed, 8).with(2_100, Witnesses(2), Lie(L::Wild), Some(6_000));
        plan.with(3_000, Gateways(5), PowerLoss, Some(500)).with(3_000, Gateways(2), Pause, Some(2_000))
    };
    assert!(count(&each_seed(24, plan), "takeover") >= 24);
}

/// Whether a gateway whose clock is in `clock_slot` keeps the first and the last of 40,000 empty fragments of slot 100.
fn kept_of_a_flood(clock_slot: Slot) -> [bool; 2] {
    let Tape { config, schedule, .. } = Tape::record(&Plan { heal_ms: 0, ..short(1, 8) }, 0);
    let now = Now { at: Moment::START, unix_ms: schedule.genesis().slot_start_ms(clock_slot) };
    let (chain, liar) = (schedule.chain(), schedule.key(1).unwrap());
    let mut node = Node::new(config.clone(), schedule.clone(), Recovered::empty(chain), now);
    let mut is_answered = |message| {
        let checked = check(&schedule, &config.key.public(), vec![(liar, message)]).remove(0).unwrap();
        node.handle(now, Input::Message(checked));
        node.poll(now).iter().any(|output| matches!(output, Output::Send { message: Message::Log(_), .. }))
    };
    let mut hashes = Vec::new();
    for sequence in (0..40_000).map(|n| 3 * n) {
        let parent = Header { slot: Slot(100), sequence, closing: false, ..Header::genesis(chain) };
        let fragment = Fragment::sign(chain, &config.key, &parent, None, Entries::default(), false);
        hashes.push(fragment.id().hash);
        is_answered(Message::Log(Segment { fragments: vec![fragment.into()], certificates: Vec::new() }));
    }
    let fetch = |tip: Option<&_>| Message::Fetch { after: Position::default(), tip: tip.copied() };
    [hashes.first(), hashes.last()].map(|tip| is_answered(fetch(tip)))
}

#[test]
fn a_flood_of_empty_fragments_is_not_kept_for_a_slot_to_come_and_only_in_part_for_one_that_is_due() {
    assert_eq!(kept_of_a_flood(Slot(0)), [false, false]);
    assert_eq!(kept_of_a_flood(Slot(100)), [false, true]);
}

/// The leader misses large pieces, so gateways appeal, and the liar forwards only some of what they hand it.
#[test]
fn a_lying_gateway_cannot_change_the_order_of_another_ones_connection() {
    let outcomes = each_seed(50, |seed| {
        let plan = Plan { payload_bytes: 400, ..short(seed, 10) };
        plan.with(2_100, Gateways(2), Lie(L::Wild), Some(4_000)).with(2_100, Leader, SmallMtu, Some(4_000))
    });
    assert!(count(&outcomes, "wild") >= 100);
}

/// Every transaction names the one before it on its connection, until that is final.
fn ordered(seed: u64) -> Plan {
    Plan { version: tidewater_rules::LATEST_RULES, successors_percent: 100, ..short(seed, 10) }
}

#[test]
fn a_lying_witness_cannot_change_the_order_of_a_connection() {
    for (lie, deed) in [(L::Overtake, "copy passed off as its own"), (L::Misorder, "successor forwarded alone")] {
        let outcomes = each_seed(4, |seed| ordered(seed).with(2_100, Witnesses(1), Lie(lie), Some(4_000)));
        assert!(count(&outcomes, deed) >= 4 && count(&outcomes, "successors settled") >= 100);
    }
}

/// The leader cannot tell the witness's stream from one whose user has sent that transaction alone.
#[test]
fn the_checks_catch_a_lying_witness_that_reorders_transactions_without_predecessors() {
    let plain =
        |seed| Plan { successors_percent: 0, ..ordered(seed) }.with(2_100, Witnesses(1), Lie(L::Overtake), Some(4_000));
    let mut violations = (0..4).flat_map(|seed| tidewater_sim::run(&plain(seed), false).violations);
    assert!(violations.any(|violation| violation.contains("overtook")));
}

#[test]
fn a_lying_leader_cannot_put_a_successor_early() {
    let plan = |seed| Plan { bursts_per_s: 50, ..ordered(seed) }.with(2_100, Leader, Lie(L::Misorder), Some(4_000));
    let outcomes = each_seed(8, plan);
    assert!(count(&outcomes, "successor put early") >= 8 && count(&outcomes, "fragment rejected") >= 8);
}

#[test]
fn successors_that_expire_or_come_first_cost_no_leader_its_turn() {
    let outcomes = each_seed(8, |seed| Plan { successors_percent: 70, bursts_per_s: 100, ..ordered(seed) });
    assert!(count(&outcomes, "runs with nuisances alone") == 8 && count(&outcomes, "successors settled") >= 1_000);
}

/// Expected to fail. The others are no quorum without the liars, who say what gateways say after a leap on wrong clocks.
#[test]
#[should_panic = "ahead of the clock"]
fn ten_liars_cannot_drive_the_chain_far_ahead_of_the_clock() {
    let plan = |seed| {
        let plan = Plan::calm(seed, 24).with(2_100, Gateways(10), Lie(L::Wild), Some(15_000));
        plan.with(3_000, Leader, PowerLoss, Some(500)).with(7_000, Leader, PowerLoss, Some(500))
    };
    // A chain that races takes minutes to play to its end.
    (0..8).for_each(|seed| assert_eq!(tidewater_sim::first_violations(&plan(seed)), [""; 0], "seed {seed}"));
    each_seed(8, plan);
}

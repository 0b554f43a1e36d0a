//! Minutes in which nothing can be saved. The chain must come out of them as it does out of seconds.

use tidewater_sim::{Action::*, Plan, Target, Target::*};

use crate::{count, each_seed};

/// A clean handoff's opening would get through, so the leader pauses too.
fn small_mtu(seed: u64, target: Target, for_ms: u64) -> Plan {
    let plan = Plan { heal_ms: 3_000 + for_ms, bursts_per_s: 1, ..Plan::calm(seed, 8) };
    plan.with(3_000, target, SmallMtu, Some(for_ms)).with(3_000, Leader, Pause, Some(1_000))
}

/// Each opening gets four receipts of five, so each of those witnesses has one more slot to report.
#[test]
fn takeovers_that_open_and_save_nothing_do_not_outgrow_the_seals() {
    let outcomes = each_seed(1, |seed| small_mtu(seed, Witnesses(3), 300_000));
    assert!(count(&outcomes, "takeover") > 30, "{outcomes:?}");
    // The slot that failed first and one takeover may have a full window each, and the others only their openings.
    assert!(outcomes[0].most_reported <= 2 * 64, "{outcomes:?}");
}

/// Each attempt arms one more slot, and no witness gets an opening.
#[test]
fn takeovers_that_reach_no_witness_do_not_outgrow_the_seals() {
    let outcomes = each_seed(1, |seed| small_mtu(seed, All, 300_000));
    assert!((32..=70).contains(&outcomes[0].most_armed), "{outcomes:?}");
}

/// Three of nine are down, so the leader and five witnesses save, but nothing becomes final and no slot can follow.
#[test]
fn a_leader_that_waits_for_a_quorum_signs_no_more_the_longer_it_waits() {
    let for_ms = 700_000;
    let outcomes = each_seed(1, |seed| {
        let plan = Plan { heal_ms: 3_000 + for_ms, bursts_per_s: 1, ..Plan::calm(seed, 9) };
        plan.with(3_000, Bystanders(1), PowerLoss, Some(for_ms)).with(3_000, Witnesses(2), PowerLoss, Some(for_ms))
    });
    // 40 a second for 10 s, and 2.5 a second up to ten minutes. To go on to the end would make 2,150.
    assert!((1_800..2_000).contains(&outcomes[0].most_fragments), "{outcomes:?}");
}

/// A wait of 70 s ends in slot 10, and slot 43 is due. A gateway's backlog is more than its first window.
#[test]
fn a_slot_that_opens_long_after_its_time_lasts_until_the_backlog_is_ordered() {
    each_seed(1, |_| Plan::of(913_000_049, tidewater_sim::Mix::Crashes));
}

/// Every takeover used to be given up before its first fragment could be saved. Handoffs are still slow, which the run reports.
#[test]
fn the_chain_saves_on_links_with_a_delay_of_one_second() {
    for seed in 0..2 {
        let plan = Plan { delay_us: 1_000_000, zones: 8, heal_ms: 40_000, bursts_per_s: 1, ..Plan::calm(seed, 8) };
        let outcomes = [tidewater_sim::run(&Plan { version: tidewater_rules::LATEST_RULES, ..plan }, false)];
        assert!(count(&outcomes, "transactions settled") >= 100, "{outcomes:?}");
    }
}

/// Expected to fail. Handoffs often fail on such links, and each takeover needs several round trips.
#[test]
#[should_panic(expected = "saving has paused")]
fn saving_never_pauses_for_ten_seconds_on_links_with_a_delay_of_one_second() {
    let plan = |seed| Plan { delay_us: 1_000_000, zones: 8, heal_ms: 40_000, bursts_per_s: 1, ..Plan::calm(seed, 8) };
    let play = |seed| tidewater_sim::run(&Plan { version: tidewater_rules::LATEST_RULES, ..plan(seed) }, false);
    let pause_ms = crate::longest_gap(&[0, 1, 2, 3].map(play));
    assert!(pause_ms < 10_000, "saving has paused for {pause_ms} ms");
}

//! Who copies, and whom the leader inlines.

use super::*;
use crate::route::{Route, Way};

const LOG_BYTES_PER_S: u64 = 8_000_000;
const GATEWAYS: GatewayId = 40;

/// Every gateway is nearby, sends 200 kB/s, and says what `more` adds.
fn among_equals(more: impl Fn(GatewayId, Presence) -> Presence) -> Rig {
    let mut rig = Rig::among(GATEWAYS);
    rig.base.ctx.saving.distance.round_trip = MS;
    for id in 0..GATEWAYS {
        let presence = Presence { serial: 1, forwarded_bytes_per_s: 200_000, ..Presence::default() };
        rig.hear(id, Message::Presence(more(id, presence)));
    }
    rig
}

fn planned(rig: &mut Rig, bytes_per_s: usize) -> Route {
    let mut route = Route::default();
    route.note(rig.base.ctx.now, 2 * bytes_per_s);
    rig.base.ctx.saving.uplink.log_bytes_per_s = LOG_BYTES_PER_S;
    route.plan(&mut rig.base.ctx.saving, &rig.peers, Slot(1));
    route
}

/// The highest rate that is inlined, in kB/s and steps of ten.
fn inlined(rig: &mut Rig) -> Option<usize> {
    let is_inlined =
        |rate: &usize| planned(rig, rate * 1_000).choose(&rig.base.ctx.saving, Slot(1), 200) == Way::Inlined;
    (0..300).step_by(10).filter(is_inlined).max()
}

#[test]
fn the_leader_inlines_quiet_gateways_as_far_as_its_line_allows() {
    let mut rig = among_equals(|_, said| said);
    // Of 55% of a gigabit, 12 MB/s are the relay's. The rest is for ten witnesses and forty gateways.
    assert_eq!(inlined(&mut rig), Some(140));
    rig.base.ctx.saving.loss = Loss { datagrams: 0.2, run: 1.25 };
    assert_eq!(inlined(&mut rig), Some(50));
    rig.base.ctx.saving.loss.run = 4.0;
    assert_eq!(inlined(&mut rig), None);
}

#[test]
fn the_leader_of_a_small_set_on_a_lan_inlines_the_whole_log_if_that_fits() {
    let mut rig = Rig::among(8);
    rig.base.ctx.saving.distance.round_trip = MS;
    let way = |rig: &mut Rig| planned(rig, 3_000_000).choose(&rig.base.ctx.saving, Slot(1), 200);
    assert_eq!(way(&mut rig), Way::Inlined);
    rig.base.ctx.saving.loss = Loss { datagrams: 0.2, run: 1.25 };
    assert_eq!(way(&mut rig), Way::Copied);
}

#[test]
fn between_cities_the_leader_inlines_less() {
    let mut rig = among_equals(|_, said| said);
    rig.base.ctx.saving.distance.round_trip = 12 * MS;
    assert_eq!(inlined(&mut rig), Some(40));
}

#[test]
fn a_leader_s_own_word_on_its_line_counts_and_else_that_of_three() {
    let leader = Rig::among(GATEWAYS).leader;
    let others = Vec::from_iter((0..GATEWAYS).filter(|id| *id != leader));
    for (thin, expected) in [(&others[..2], Some(140)), (&others[..3], None), (&[leader][..], None)] {
        let uplink = |id| if thin.contains(&id) { 10_000_000 } else { 0 };
        let mut rig = among_equals(|id, said| Presence { line_bytes_per_s: uplink(id), ..said });
        assert_eq!(inlined(&mut rig), expected, "{thin:?}");
    }
}

#[test]
fn a_surge_is_copied_before_the_rate_shows_it() {
    let mut rig = among_equals(|_, said| said);
    let mut route = planned(&mut rig, 0);
    let mut inlined_of_100 = |bytes| {
        let mut send = || {
            rig.base.ctx.now += 5 * MS;
            route.choose(&rig.base.ctx.saving, Slot(1), bytes) == Way::Inlined
        };
        (0..100).filter(|_| send()).count()
    };
    assert_eq!([500, 10_000, 500].map(&mut inlined_of_100), [100, 15, 100]);
}

#[test]
fn only_the_few_busiest_gateways_are_spared_the_relay_and_only_under_a_heavy_load() {
    for (least_bytes_per_s, spared) in [(200_000, vec![]), (3_000_000, vec![39, 38])] {
        let rig = among_equals(|id, said| Presence { forwarded_bytes_per_s: least_bytes_per_s + id, ..said });
        assert_eq!(crate::busiest(&rig.base.ctx.saving, &rig.peers), spared);
    }
}

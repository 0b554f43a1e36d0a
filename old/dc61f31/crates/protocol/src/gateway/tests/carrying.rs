//! Who copies, and whom the leader carries.

use super::{super::carriage::Carriage, *};
use crate::Loss;

const LOG_BYTES_PER_S: u64 = 8_000_000;
const GATEWAYS: GatewayId = 40;

/// Every gateway is nearby, sends 200 kB/s, and says what `more` adds.
fn among_equals(more: impl Fn(GatewayId, Presence) -> Presence) -> Rig {
    let mut rig = Rig::among(GATEWAYS).into_voting();
    rig.base.ctx.distance.round_trip = MS;
    for id in 0..GATEWAYS {
        let presence = Presence { serial: 1, forwarded_bytes_per_s: 200_000, ..Presence::default() };
        rig.hear(id, Message::Presence(more(id, presence)));
    }
    rig
}

fn planned(rig: &mut Rig, me: GatewayId) -> Carriage {
    let mut carriage = Carriage::default();
    rig.base.ctx.me = Some(me);
    rig.base.ctx.line.log_bytes_per_s = LOG_BYTES_PER_S;
    carriage.plan(&rig.base.ctx, &rig.gateway.roster, Slot(1));
    carriage
}

fn carried(rig: &mut Rig) -> Vec<GatewayId> {
    (0..GATEWAYS).filter(|me| planned(rig, *me).is_carried(rig.base.ctx.now, Slot(1), 1_000)).collect()
}

#[test]
fn the_leader_carries_the_quietest_as_far_as_its_line_allows() {
    let mut rig = among_equals(|id, said| Presence { forwarded_bytes_per_s: 400_000 - 10_000 * id, ..said });
    // Of 55% of a gigabit, 12 MB/s are the relay's, and a tenth of the rest is the sum of 33 rates and a little more.
    assert_eq!(carried(&mut rig), Vec::from_iter(7..GATEWAYS));
    rig.base.ctx.loss = Loss { datagrams: 0.2, run: 1.25 };
    assert_eq!(carried(&mut rig), Vec::from_iter(20..GATEWAYS));
    rig.base.ctx.loss.run = 4.0;
    assert!(carried(&mut rig).is_empty());
}

#[test]
fn between_cities_the_leader_carries_less() {
    let mut rig = among_equals(|_, said| said);
    rig.base.ctx.distance.round_trip = 12 * MS;
    assert_eq!(carried(&mut rig).len(), 9);
}

#[test]
fn a_leader_s_own_word_on_its_line_counts_and_else_that_of_three() {
    let leader = Rig::among(GATEWAYS).leader;
    let others = Vec::from_iter((0..GATEWAYS).filter(|id| *id != leader));
    for (thin, expected) in [(&others[..2], 28), (&others[..3], 0), (&[leader][..], 0)] {
        let line = |id| if thin.contains(&id) { 10_000_000 } else { 0 };
        let mut rig = among_equals(|id, said| Presence { line_bytes_per_s: line(id), ..said });
        assert_eq!(carried(&mut rig).len(), expected, "{thin:?}");
    }
}

#[test]
fn a_surge_is_copied_until_it_is_over() {
    let mut rig = among_equals(|_, said| said);
    let (mut carriage, mut now) = (planned(&mut rig, 0), rig.base.ctx.now);
    let mut carried_of_100 = |bytes| {
        let mut send = || {
            now += 5 * MS;
            carriage.is_carried(now, Slot(1), bytes)
        };
        (0..100).filter(|_| send()).count()
    };
    assert_eq!([1_000, 10_000, 1_000, 1_000].map(&mut carried_of_100), [100, 1, 52, 100]);
}

#[test]
fn only_the_few_busiest_gateways_are_spared_the_relay_and_only_under_a_heavy_load() {
    for (least_bytes_per_s, spared) in [(200_000, vec![]), (3_000_000, vec![39, 38])] {
        let rig = among_equals(|id, said| Presence { forwarded_bytes_per_s: least_bytes_per_s + id, ..said });
        assert_eq!(super::super::carriage::busiest(&rig.base.ctx, &rig.gateway.roster), spared);
    }
}

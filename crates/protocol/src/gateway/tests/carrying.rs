//! Who copies, whom the leader carries, and whether messages are worth saving.

use super::{
    super::{carriage::Carriage, headroom::Verdict},
    *,
};
use crate::{Headroom, Loss};

const LOG_BYTES_PER_S: u64 = 8_000_000;
const GATEWAYS: GatewayId = 40;

/// Every gateway sends 200 kB/s, and says what `more` adds.
fn among_equals(more: impl Fn(GatewayId, Presence) -> Presence) -> Rig {
    let mut rig = Rig::among(GATEWAYS).into_voting();
    for id in 0..GATEWAYS {
        let presence = Presence { serial: 1, forwarded_bytes_per_s: 200_000, ..Presence::default() };
        rig.hear(id, Message::Presence(more(id, presence)));
    }
    rig
}

fn planned(rig: &mut Rig, me: GatewayId) -> Carriage {
    let mut carriage = Carriage::default();
    rig.base.ctx.me = Some(me);
    carriage.plan(&rig.base.ctx, &rig.gateway.roster, Slot(1), 25 * MS, LOG_BYTES_PER_S);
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
    rig.base.ctx.loss = Loss { datagrams: 0.2, run: 1.25, fleeting: Some(0.01) };
    assert_eq!(carried(&mut rig), Vec::from_iter(20..GATEWAYS));
    rig.base.ctx.loss.run = 4.0;
    assert!(carried(&mut rig).is_empty());
    (rig.base.ctx.loss, rig.base.ctx.has_headroom) = (Loss::default(), true);
    assert!(carried(&mut rig).is_empty());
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
fn only_a_turn_as_leader_shows_headroom_and_a_crowded_verdict_stands_for_a_minute() {
    let (mut verdict, at) = (Verdict::default(), Moment::from_ms);
    verdict.note(at(0), 0, None);
    assert_eq!(verdict.get(at(1)), Headroom::Unknown);
    verdict.note(at(1_000), 1, Some(500));
    assert_eq!(verdict.get(at(1_001)), Headroom::Ample { bytes_per_s: 500 });
    verdict.note(at(2_000), 20, None);
    verdict.note(at(3_000), 0, Some(500));
    assert_eq!([61_000, 63_000].map(|ms| verdict.get(at(ms))), [Headroom::Crowded, Headroom::Unknown]);
}

#[test]
fn headroom_takes_more_leaders_that_had_it_at_this_rate_than_crowded_gateways() {
    let (ample, slight) = (Headroom::Ample { bytes_per_s: LOG_BYTES_PER_S }, Headroom::Ample { bytes_per_s: 1_000 });
    let crowded = Headroom::Crowded;
    for (said, expected) in [
        (&[][..], false),
        (&[ample], true),
        (&[slight], false),
        (&[ample, crowded], false),
        (&[ample, ample, crowded], true),
    ] {
        let headroom = |id: GatewayId| said.get(id as usize).copied().unwrap_or_default();
        let rig = among_equals(|id, presence| Presence { headroom: headroom(id), ..presence });
        assert_eq!(headroom::is_ample(&rig.base.ctx, &rig.gateway.roster, LOG_BYTES_PER_S), expected, "{said:?}");
    }
}

#[test]
fn only_the_few_busiest_gateways_are_spared_the_relay_and_only_under_a_heavy_load() {
    for (least_bytes_per_s, spared) in [(200_000, vec![]), (3_000_000, vec![39, 38])] {
        let rig = among_equals(|id, said| Presence { forwarded_bytes_per_s: least_bytes_per_s + id, ..said });
        assert_eq!(super::super::carriage::busiest(&rig.base.ctx, &rig.gateway.roster), spared);
    }
}

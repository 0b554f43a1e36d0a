//! Which gateways the status names.

use super::*;
use crate::Condition;

/// Lets `seconds` pass, in which the log does not grow and only those with a presence are heard.
fn stand_still(rig: &mut Rig, seconds: u64, presence: impl Fn(GatewayId) -> Option<Presence>) -> Status {
    for _ in 0..seconds {
        rig.base.ctx.now += 1_000 * MS;
        for (peer, said) in (0..8).filter_map(|peer| Some((peer, presence(peer)?))) {
            rig.hear(peer, Message::Presence(Presence { serial: rig.base.ctx.now.ms(), ..said }));
        }
    }
    let mut status = Status::default();
    rig.gateway.describe(&rig.base, &mut status);
    status
}

fn missing(status: &Status) -> Vec<(GatewayId, Condition)> {
    status.attendance.peers.iter().filter(|peer| peer.missing).map(|peer| (peer.id, peer.condition)).collect()
}

#[test]
fn a_stopped_chain_names_those_that_are_down_unheard_or_without_their_disks() {
    let mut rig = Rig::voting();
    let others: Vec<GatewayId> = (0..8).filter(|id| *id != rig.me).collect();
    let (down, unheard, blank) = (others[0], others[1], others[2]);
    stand_still(&mut rig, 1, |peer| (peer != unheard).then(Presence::default));
    let status = stand_still(&mut rig, 20, |peer| {
        let covers_from = if peer == blank { Slot(9) } else { Slot(0) };
        (peer != down && peer != unheard).then(|| Presence { covers_from, ..Presence::default() })
    });
    assert_eq!(
        missing(&status),
        [(down, Condition::Down), (unheard, Condition::Unheard), (blank, Condition::LostDisk)]
    );
    assert_eq!(status.attendance.peers[0].silent_for, 20_000 * MS);
}

#[test]
fn gateways_that_start_on_sound_disks_are_not_missing_while_they_wait_for_others() {
    let mut rig = Rig::rejoining();
    let others: Vec<GatewayId> = (0..8).filter(|id| *id != rig.me).collect();
    stand_still(&mut rig, 20, |_| None);
    for (peer, has_log) in others.iter().zip([true, true, true, false]) {
        rig.hear(*peer, Message::Restarted { nonce: 1 });
        rig.hear(*peer, Message::Starting(Start { forgotten: (!has_log).then_some(Slot(9)), ..Start::default() }));
    }
    let named = missing(&stand_still(&mut rig, 0, |_| None));
    assert_eq!(named[0], (others[3], Condition::LostDisk));
    assert_eq!(Vec::from_iter(named.into_iter().map(|(id, _)| id)), others[3..]);
}

#[test]
fn a_gateway_that_is_starting_is_silent_only_since_its_last_question() {
    let mut rig = Rig::rejoining();
    let others: Vec<GatewayId> = (0..8).filter(|id| *id != rig.me).collect();
    stand_still(&mut rig, 1, |peer| (peer == others[0]).then(Presence::default));
    stand_still(&mut rig, 40, |_| None);
    others[..2].iter().for_each(|peer| rig.hear(*peer, Message::Restarted { nonce: 1 }));
    for (seconds, condition, silent_ms) in [(1, Condition::Unfit, 1_000), (4, Condition::Down, 5_000)] {
        for peer in &stand_still(&mut rig, seconds, |_| None).attendance.peers[..2] {
            assert_eq!((peer.condition, peer.silent_for.ms()), (condition, silent_ms));
        }
    }
}

#[test]
fn a_running_chain_shows_who_is_down_and_waits_for_nobody() {
    let mut rig = Rig::voting();
    let down = (0..8).find(|id| *id != rig.me).unwrap();
    stand_still(&mut rig, 1, |_| Some(Presence::default()));
    stand_still(&mut rig, 5, |peer| (peer != down).then(Presence::default));
    rig.base.chain.progress_at = rig.base.ctx.now;
    rig.base.chain.final_at = rig.base.ctx.now;
    let status = stand_still(&mut rig, 0, |_| None);
    let not_up = status.attendance.peers.iter().filter(|peer| peer.condition != Condition::Up);
    assert_eq!(Vec::from_iter(not_up.map(|peer| (peer.id, peer.condition))), [(down, Condition::Down)]);
    assert_eq!(missing(&status), []);
}

#[test]
fn members_of_a_coming_set_do_not_make_up_the_running_sets_quorum() {
    for (members_up, hears_quorum) in [(5, false), (6, true)] {
        let mut rig = Rig::voting();
        let first = Rig::among(12).base.ctx.schedule.epoch(Slot(0)).unwrap().clone();
        let first_slot = rig.base.ctx.schedule.end_slot();
        rig.base.ctx.schedule.insert(tidewater_rules::Epoch {
            number: 1,
            first_slot,
            end_slot: first_slot + 9,
            ..first
        });
        rig.gateway.follow_schedule(&mut rig.base.ctx, &rig.base.chain);
        (0..members_up).chain(8..12).for_each(|id| rig.hear(id, Message::Presence(Presence::default())));
        rig.gateway.poll(&mut rig.base);
        let mut status = Status::default();
        rig.gateway.describe(&rig.base, &mut status);
        assert_eq!((rig.gateway.hears_quorum, status.gateways_alive), (hears_quorum, members_up as usize));
    }
}

#[test]
fn peers_that_can_take_no_duty_are_unfit_unless_the_schedule_has_ended() {
    for (has_ended, condition) in [(false, Condition::Unfit), (true, Condition::Up)] {
        let mut rig = Rig::voting();
        let schedule = &rig.base.ctx.schedule;
        if has_ended {
            rig.base.ctx.unix_ms = schedule.genesis().slot_start_ms(schedule.end_slot());
        }
        let unix_ms = rig.base.ctx.unix_ms;
        let said = Presence { fit_from: Slot::MAX, unix_ms, chain_ms: unix_ms, ..Presence::default() };
        stand_still(&mut rig, 1, |_| Some(said));
        rig.gateway.poll(&mut rig.base);
        let peers = stand_still(&mut rig, 1, |_| Some(said)).attendance.peers;
        assert_eq!(Vec::from_iter(peers.iter().map(|peer| peer.condition)), [condition; 7]);
    }
}

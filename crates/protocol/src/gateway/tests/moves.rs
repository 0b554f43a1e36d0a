//! A folder that was copied while the chain went on, and the peers that can tell it from a backup.

use super::*;
use crate::context::memory::Disk;

const VOTED_IN: Slot = Slot(2);

fn presence(serial: u64, arms_from: u64) -> Message {
    Message::Presence(Presence { serial, arms_from: Slot(arms_from), ..Presence::default() })
}

/// What a peer that has heard these messages tells the start with the number 9.
fn last_run_after(heard: Vec<Message>) -> Option<u64> {
    let mut rig = Rig::voting();
    heard.into_iter().for_each(|message| rig.hear(rig.leader, message));
    rig.hear(rig.leader, Message::Restarted { nonce: 9 });
    rig.sent().find_map(|sent| if let Message::LastRun { nonce: 9, run_from } = sent { Some(run_from.0) } else { None })
}

#[test]
fn a_peer_names_the_last_run_only_if_it_has_heard_that_and_no_other_start() {
    let start = |nonce| Message::Restarted { nonce };
    assert_eq!(last_run_after(vec![start(1), presence(1, 2), start(1), start(9)]), Some(2));
    assert_eq!(last_run_after(vec![presence(1, 2), start(1), presence(2, 5)]), Some(5));
    assert_eq!(last_run_after(vec![]), None);
    assert_eq!(last_run_after(vec![presence(1, 2), start(1)]), None);
    assert_eq!(last_run_after(vec![presence(1, 2), start(1), presence(2, 2)]), None);
}

/// Whether it votes with its record, blank, or not at all, once `answers` peers have answered and some have named its last run.
fn keeps_its_record(is_copy: bool, answers: usize, last_runs: &[u64]) -> Option<bool> {
    let mut rig = Rig::rejoining();
    let mut votes = Some(Votes { wished: VOTED_IN, armed: vec![VOTED_IN], ..Votes::default() });
    let (ctx, me, floor) = (&mut rig.base.ctx, rig.me, rig.base.chain.best.clone());
    ctx.disk = Disk::recall(&mut votes, is_copy, &rig.base.chain, &[]);
    ctx.check_copy(Slot(7));
    rig.gateway.standing = Standing::Rejoining { rejoin: Rejoin::new(ctx, 9), votes, signed_off_below: Slot(0) };
    let peers = (0..8).filter(|id| *id != me);
    for (peer, run_from) in peers.clone().zip(last_runs) {
        rig.hear(peer, Message::LastRun { nonce: 9, run_from: Slot(*run_from) });
    }
    for peer in peers.take(answers).chain([me]) {
        rig.hear(peer, Message::Horizon { nonce: 9, wished: Slot(7), seen: VOTED_IN, floor: floor.clone() });
    }
    for _ in 0..3 {
        rig.gateway.rejoin(&mut rig.base);
        rig.base.ctx.now += Span::from_ms(1_000);
    }
    rig.gateway.voter().map(|voter| voter.votes.covers_from == Slot(0))
}

#[test]
fn a_copy_is_borne_out_only_by_the_rest_of_a_quorum_that_has_heard_no_later_run() {
    assert_eq!(keeps_its_record(true, 5, &[2; 5]), Some(true));
    assert_eq!(keeps_its_record(true, 7, &[2; 4]), Some(false));
    assert_eq!(keeps_its_record(true, 7, &[2, 2, 2, 2, 3, 3, 3]), Some(false));
}

/// Five peers could otherwise bear a backup out though only two liars among them had answered the run after it.
#[test]
fn no_run_begins_unless_five_of_the_other_seven_have_answered() {
    assert_eq!([4, 5].map(|answers| keeps_its_record(false, answers, &[])), [None, Some(true)]);
}

//! Folders that were marked for a move, folders that the ledger refutes, and empty ones.

use tidewater_rules::{Errand, Generation};

use super::*;
use crate::LedgerWord;

const VOTED_IN: Slot = Slot(2);

/// So many of its seven peers vote with their records, and have answered. The log stands still.
fn started(has_ticket: bool, has_votes: bool, answers: usize) -> Rig {
    let mut rig = Rig::rejoining();
    let mut votes = has_votes.then(|| Votes { wished: VOTED_IN, armed: vec![VOTED_IN], ..Votes::default() });
    let (ctx, me, floor) = (&mut rig.base.ctx, rig.me, rig.base.chain.best().clone());
    ctx.recall_disk(&mut votes, has_ticket, &rig.base.chain, &[]);
    rig.gateway.standing = Standing::Rejoining { rejoin: Rejoin::new(ctx, 9), votes, signed_off_below: Slot(0) };
    for peer in (0..8).filter(|id| *id != me).take(answers) {
        rig.hear(
            peer,
            Message::Horizon {
                nonce: 9,
                wished: Slot(7),
                seen: VOTED_IN,
                noted: Slot(0),
                generation: None,
                floor: floor.clone(),
            },
        );
    }
    rig
}

impl Rig {
    /// The number that it announces if it has no record, and no sign-off.
    pub(super) fn next_generation(&self) -> u64 {
        2 * self.base.ctx.schedule.end_slot().0
    }
}

/// Where its record begins if it votes after some seconds, in which the peers say so of their records.
fn record_after(rig: &mut Rig, peers: &[Option<bool>]) -> Option<u64> {
    for serial in 1..6 {
        let me = rig.me;
        for (peer, has_record) in (0..8).filter(|id| *id != me).zip(peers) {
            match has_record {
                Some(true) => rig.hear(peer, Message::Presence(Presence { serial, ..Presence::default() })),
                Some(false) => rig.hear(peer, Message::Starting(Start { unix_ms: 0, forgotten: Some(Slot(99)) })),
                None => {}
            }
        }
        rig.gateway.rejoin(&mut rig.base);
        (0..8).for_each(|id| rig.hear(id, Message::Noted { number: rig.next_generation() }));
        rig.gateway.rejoin(&mut rig.base);
        rig.base.ctx.now += Span::from_ms(1_000);
    }
    rig.gateway.voter().map(|voter| voter.votes().covers_from.0)
}

fn tell(rig: &mut Rig, is_superseded: Option<bool>) {
    rig.base.ctx.hear_ledger(LedgerWord { is_superseded, ..LedgerWord::default() }, rig.base.ctx.now);
}

fn horizon_given(rig: &mut Rig) -> Option<Slot> {
    rig.hear(rig.leader, Message::Restarted { nonce: 1 });
    rig.sent().find_map(|sent| if let Message::Horizon { wished, .. } = sent { Some(wished) } else { None })
}

#[test]
fn a_moved_folder_goes_by_the_ledger_alone_and_any_other_needs_no_ledger() {
    for (has_ticket, is_superseded, record_from) in [
        (true, None, None),
        (true, Some(false), Some(0)),
        (true, Some(true), Some(8)),
        (false, None, Some(0)),
        (false, Some(true), Some(8)),
    ] {
        let mut rig = started(has_ticket, true, 7);
        tell(&mut rig, is_superseded);
        assert_eq!(horizon_given(&mut rig).is_some(), record_from == Some(0), "{has_ticket}, {is_superseded:?}");
        assert_eq!(record_after(&mut rig, &[Some(true); 7]), record_from, "{has_ticket}, {is_superseded:?}");
    }
}

#[test]
fn a_moved_gateway_that_waits_names_the_ledger() {
    let (rig, mut status) = (started(true, true, 7), Status::default());
    rig.gateway.describe(&rig.base, &mut status);
    assert!(status.waiting_for.unwrap().contains("the ledger"));
}

#[test]
fn a_gateway_gives_up_a_record_that_the_ledger_refutes_late_and_says_so_once_that_is_on_disk() {
    let mut rig = started(false, true, 7);
    record_after(&mut rig, &[Some(true); 7]);
    let sync_and_ask = |rig: &mut Rig, syncs: bool| {
        let mut status = Status::default();
        rig.gateway.stirred = true;
        rig.gateway.poll(&mut rig.base);
        rig.base.ctx.synced(if syncs { u64::MAX } else { 0 });
        rig.gateway.describe(&rig.base, &mut status);
        status.record_from
    };
    assert_eq!(sync_and_ask(&mut rig, true), Some(Slot(0)));
    tell(&mut rig, Some(true));
    assert_eq!([false, true].map(|syncs| sync_and_ask(&mut rig, syncs)), [None, Some(Slot(8))]);
}

#[test]
fn an_empty_folder_begins_a_record_only_if_its_votes_can_help() {
    let (with, without) = (Some(true), Some(false));
    for (peers, begins) in [
        ([with, with, with, with, with, with, None], true),
        ([with, with, with, with, with, None, None], false),
        ([with, with, with, with, with, without, None], true),
        ([with, with, with, with, with, without, without], false),
        ([with, with, with, with, None, None, None], false),
    ] {
        let mut rig = started(false, false, 6);
        assert_eq!(record_after(&mut rig, &peers).is_some(), begins, "{peers:?}");
        assert_eq!(horizon_given(&mut rig), Some(Slot(7)));
    }
}

#[test]
fn no_run_begins_unless_five_of_the_other_seven_have_answered() {
    assert_eq!([4, 5].map(|answers| record_after(&mut started(false, true, answers), &[])), [None, Some(0)]);
}

#[test]
fn no_record_begins_unless_six_of_the_other_seven_have_answered() {
    let after = |answers| record_after(&mut started(false, false, answers), &[Some(true); 7]);
    assert_eq!([5, 6].map(after), [None, Some(8)]);
}

#[test]
fn one_peer_refutes_a_folder_and_the_next_record_waits_for_its_own_disk_and_a_quorums() {
    for (notes_itself, others, begins) in [(true, 4, false), (false, 7, false), (true, 5, false), (true, 6, true)] {
        let mut rig = started(false, true, 7);
        let (me, floor) = (rig.me, rig.base.chain.best().clone());
        let generation = Some(Generation::sign(rig.base.ctx.schedule.chain(), &key(me), 4_000));
        let answer = Message::Horizon { nonce: 9, wished: Slot(7), seen: Slot(0), noted: Slot(0), generation, floor };
        rig.hear(rig.leader, answer);
        assert_eq!(record_after(&mut rig, &[Some(true); 7]), None);
        let announces = |rig: &mut Rig| {
            rig.sent().any(|sent| matches!(sent, Message::Generation(Generation { number: 4_001, .. })))
        };
        assert!(!announces(&mut rig), "the journal has yet to say that its record is out of date");
        rig.base.ctx.synced(u64::MAX);
        assert!(announces(&mut rig));
        for id in (0..8).filter(|id| *id != me).take(others).chain(notes_itself.then_some(me)) {
            rig.hear(id, Message::Noted { number: 4_001 });
        }
        assert_eq!(record_after(&mut rig, &[Some(true); 7]), begins.then_some(8));
    }
}

#[test]
fn a_peer_confirms_a_generation_only_once_its_notes_are_on_disk() {
    let mut rig = Rig::voting();
    let generation = Generation::sign(rig.base.ctx.schedule.chain(), &key(rig.leader), 1);
    let confirms = |rig: &mut Rig| rig.sent().any(|sent| matches!(sent, Message::Noted { number: 1 }));
    (0..2).for_each(|_| rig.hear(rig.leader, Message::Generation(generation)));
    let Some(Output::Errand(Errand::Keep(notes))) = rig.base.ctx.outputs().pop() else { panic!("nothing is written") };
    assert!(!confirms(&mut rig));
    rig.gateway.handle(&mut rig.base, Input::Kept(notes.generations));
    assert!(confirms(&mut rig));
    rig.hear(rig.leader, Message::Generation(generation));
    assert!(confirms(&mut rig));
}

/// A gateway without a record says nothing of the slots up to its horizon, and a bare quorum needs it for each of them.
#[test]
fn a_wish_that_was_never_announced_raises_no_horizon() {
    let mut rig = started(false, true, 7);
    record_after(&mut rig, &[Some(true); 7]);
    let (voter, base) = rig.voter();
    voter.wish(&mut base.ctx, Slot(9));
    assert_eq!(horizon_given(&mut rig), Some(Slot(7)));
}

/// Each write would put off the answer, for ever on a disk that is slower than the repeats.
#[test]
fn a_generation_is_written_once_however_often_it_is_repeated() {
    let mut rig = Rig::voting();
    for number in [1, 1, 1, 2, 2, 1] {
        let generation = Generation::sign(rig.base.ctx.schedule.chain(), &key(rig.leader), number);
        rig.hear(rig.leader, Message::Generation(generation));
        rig.base.ctx.now += 250 * MS;
    }
    let writes = rig.base.ctx.outputs().iter().filter(|output| matches!(output, Output::Errand(Errand::Keep(_))));
    assert_eq!(writes.count(), 2);
}

//! Which gateways count as having a disk.

use super::*;
use crate::context::memory::Disk;

/// Of its seven peers, so many have answered and so many more are starting without an answer.
fn on_a_copy(posted_slot: Option<Slot>, answering: usize, starting: usize) -> Rig {
    let mut rig = Rig::rejoining();
    let (ctx, votes) = (&mut rig.base.ctx, Some(Votes::default()));
    ctx.disk = Disk::recall(&mut votes.clone(), true, &rig.base.chain, &[]);
    ctx.ledger.0.posted_slot = posted_slot;
    let (mut rejoin, peers) = (Rejoin::new(ctx, 7), Vec::from_iter((0..8).filter(|id| *id != rig.me)));
    peers[..answering].iter().for_each(|peer| rejoin.answer(*peer, 7, Slot(0), Slot(0)));
    rig.gateway.standing = Standing::Rejoining { rejoin, votes, signed_off_below: Slot(0) };
    peers[..answering].iter().for_each(|peer| rig.hear(*peer, Message::Starting { unix_ms: 1_000, has_log: true }));
    peers[answering..][..starting].iter().for_each(|peer| rig.hear(*peer, Message::Restarted { nonce: 1 }));
    rig
}

/// Six of eight are a quorum, and can have run without the two that answer.
#[test]
fn a_copy_gives_no_horizon_while_a_quorum_can_have_run_with_peers_that_are_not_heard() {
    for (answering, starting, gives) in [(2, 3, false), (2, 4, false), (3, 2, true), (2, 5, true), (0, 7, true)] {
        let mut rig = on_a_copy(Some(Slot(0)), answering, starting);
        assert_eq!(rig.sent().any(|sent| matches!(sent, Message::Horizon { .. })), gives, "{answering}, {starting}");
    }
}

/// Such a status makes a sign-off wait for the settled log.
#[test]
fn a_copy_that_is_not_believed_does_not_count_itself_as_a_disk() {
    for (posted_slot, has_too_few) in [(None, true), (Some(Slot(5)), true), (Some(Slot(0)), false)] {
        let (mut rig, mut status) = (on_a_copy(posted_slot, 2, 5), Status::default());
        rig.base.ctx.check_copy(posted_slot.unwrap_or_default());
        rig.gateway.describe(&rig.base, &mut status);
        assert_eq!(status.hears_too_few_disks, has_too_few, "{posted_slot:?}");
    }
}

/// Three peers vote again after the loss of their disks in slot 5, and it has lost its own since.
#[test]
fn gateways_that_vote_on_empty_disks_count_only_once_they_have_fetched_the_log() {
    for (held, has_too_few) in [(0, true), (5, true), (6, false)] {
        let (mut rig, mut status) = (Rig::rejoining(), Status::default());
        let (me, mut rejoin) = (rig.me, Rejoin::new(&rig.base.ctx, 7));
        let held = tidewater_rules::Position { slot: Slot(held), sequence: 0 };
        for peer in (0..8).filter(|id| *id != me).take(3) {
            rejoin.answer(peer, 7, Slot(6), Slot(0));
            rig.hear(peer, Message::Presence(Presence { covers_from: Slot(6), held, ..Presence::default() }));
        }
        rig.gateway.standing = Standing::Rejoining { rejoin, votes: None, signed_off_below: Slot(0) };
        rig.gateway.describe(&rig.base, &mut status);
        assert_eq!(status.hears_too_few_disks, has_too_few, "{held:?}");
    }
}

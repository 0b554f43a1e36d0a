//! Which gateways count as having a disk.

use tidewater_rules::Position;

use super::*;
use crate::context::memory::Disk;

const SOUND: Start = Start {
    unix_ms: 1_000,
    has_votes: true,
    has_log: true,
    held: Position { slot: Slot(0), sequence: 0 },
    copied_in: None,
    forgotten: None,
};
const COPY: Start = Start { has_log: false, copied_in: Some(Slot(0)), ..SOUND };
const EMPTY: Start = Start { has_votes: false, copied_in: None, ..COPY };

/// Of its seven peers, so many have answered from sound disks and so many more are starting on copies.
fn on_a_copy(posted_slot: Option<Slot>, answering: usize, starting: usize) -> Rig {
    among(posted_slot, answering, &[vec![SOUND; answering], vec![COPY; starting]].concat())
}

/// The first peers have answered. The last one in reach asks for its horizon.
fn among(posted_slot: Option<Slot>, answering: usize, disks: &[Start]) -> Rig {
    copied_with(Votes::default(), posted_slot, answering, disks)
}

fn copied_with(votes: Votes, posted_slot: Option<Slot>, answering: usize, disks: &[Start]) -> Rig {
    let mut rig = Rig::rejoining();
    let (ctx, votes) = (&mut rig.base.ctx, Some(votes));
    ctx.disk = Disk::recall(&mut votes.clone(), true, &rig.base.chain, &[]);
    ctx.ledger.0.posted_slot = posted_slot;
    let (mut rejoin, peers) = (Rejoin::new(ctx, 7), Vec::from_iter((0..8).filter(|id| *id != rig.me)));
    peers[..answering].iter().for_each(|peer| rejoin.answer(*peer, 7, Slot(0), Slot(0)));
    rig.gateway.standing = Standing::Rejoining { rejoin, votes, signed_off_below: Slot(0) };
    peers.iter().zip(disks).for_each(|(peer, disk)| rig.hear(*peer, Message::Starting(*disk)));
    rig.hear(peers[disks.len() - 1], Message::Restarted { nonce: 1 });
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

/// The log ends in slot 3. Only the peers' word says so.
#[test]
fn older_copies_bear_out_no_fewer_newer_ones_than_a_quorum() {
    let held = Position { slot: Slot(3), sequence: 0 };
    let (sound, newer) = (Start { held, ..SOUND }, Start { held, copied_in: Some(held.slot), ..COPY });
    for (voted_in, [own_disks, newer_copies, older_copies], gives) in [
        (3, [2, 3, 2], false),
        (3, [2, 4, 1], false),
        (3, [0, 4, 3], false),
        (0, [2, 2, 3], false),
        (3, [2, 5, 0], true),
        (3, [1, 5, 1], true),
        (3, [0, 5, 2], true),
    ] {
        let disks = [vec![sound; own_disks], vec![newer; newer_copies], vec![COPY; older_copies]].concat();
        let votes = Votes { armed: vec![Slot(voted_in)], ..Votes::default() };
        let mut rig = copied_with(votes, Some(Slot(0)), own_disks, &disks);
        assert_eq!(rig.sent().any(|sent| matches!(sent, Message::Horizon { .. })), gives, "{voted_in}, {disks:?}");
    }
}

#[test]
fn a_copy_that_waits_names_vouch() {
    for (mut rig, is_copy) in [(on_a_copy(Some(Slot(0)), 2, 3), true), (Rig::rejoining(), false)] {
        let mut status = Status::default();
        rig.base.ctx.now += 5_000 * MS;
        rig.gateway.describe(&rig.base, &mut status);
        assert_eq!(status.waiting_for.unwrap().contains("vouch"), is_copy);
    }
}

fn hold_up_to(rig: &mut Rig, slot: Slot) {
    let mut checkpoint = Certificate::genesis(rig.base.ctx.schedule.chain());
    checkpoint.header.header.slot = slot;
    rig.base.chain = Chain::new(Arc::new(checkpoint), rig.base.ctx.now);
}

#[test]
fn peers_on_empty_disks_do_not_bear_a_copy_out() {
    // The second time, two of them have signed off and answer.
    for answering in [2, 4] {
        let mut rig = among(Some(Slot(0)), answering, &[SOUND, SOUND, EMPTY, EMPTY, COPY, COPY, COPY]);
        assert!(!rig.sent().any(|sent| matches!(sent, Message::Horizon { .. })), "{answering}");
    }
}

#[test]
fn a_copy_gives_up_its_votes_if_only_sign_offs_give_it_a_horizon() {
    for (third, keeps_votes) in [(COPY, false), (SOUND, true)] {
        let mut rig = among(Some(Slot(0)), 5, &[SOUND, SOUND, third, COPY, COPY]);
        for _ in 0..3 {
            rig.gateway.rejoin(&mut rig.base);
            rig.base.ctx.now += 1_000 * MS;
        }
        assert_eq!(rig.gateway.voter().map(|voter| voter.votes.covers_from == Slot(0)), Some(keeps_votes));
    }
}

/// It has voted on an empty disk from slot 6 on, and has started again.
#[test]
fn a_disk_that_was_emptied_bears_no_copy_out_until_it_has_the_log() {
    for (held, has_votes) in [(0, false), (6, true)] {
        let mut rig = Rig::rejoining();
        hold_up_to(&mut rig, Slot(held));
        let Base { ctx, chain, .. } = &mut rig.base;
        let (mut rejoin, votes) = (Rejoin::new(ctx, 7), Votes { covers_from: Slot(6), ..Votes::default() });
        ctx.now += 1_000 * MS;
        rejoin.speak(ctx, &rig.gateway.roster, chain, Some(&votes));
        assert!(rig.sent().any(|sent| matches!(sent, Message::Starting(start) if start.has_votes == has_votes)));
    }
}

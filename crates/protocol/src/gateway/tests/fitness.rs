//! What a node gives as the reason why it is not ready.

use tidewater_rules::{Recovered, Segment};

use super::*;
use crate::{Machine, Node, UnreadyReason};

#[test]
fn a_follower_is_ready_in_an_overdue_slot_only_by_the_relay_and_never_on_a_stalled_disk() {
    let rig = Rig::voting();
    let (schedule, now) = (rig.base.ctx.schedule.clone(), Now { at: Moment::from_ms(20_000), unix_ms: 20_000 });
    let config = Config { key: key(60), gateway: false, seed: 0, max_backlog_bytes: 0 };
    let mut node = Node::new(config, schedule.clone(), Recovered::empty(schedule.chain()), now);
    let mut tip = rig.base.chain.held().header.header;
    // From a peer, from the ledger, and from the relay.
    let sources = [Some(61), None, Some(60)];
    for (source, expected) in
        sources.into_iter().zip([Some(UnreadyReason::CatchingUp), Some(UnreadyReason::CatchingUp), None])
    {
        let (fragment, receipts) = rig.saved(&tip, &[]);
        tip = fragment.header().header;
        let segment = Segment { fragments: vec![fragment], certificates: vec![receipts] };
        match source {
            Some(id) => node.receive(key(id).public(), Message::Log(segment)),
            None => node.handle(now, Input::Settled(segment)),
        }
        assert_eq!(node.status(now).hindrance, expected);
    }
    for (stalled, expected) in [(true, Some(UnreadyReason::DiskStuck)), (false, None)] {
        node.handle(now, Input::DiskStalled(stalled));
        assert_eq!(node.status(now).hindrance, expected);
    }
}

#[test]
fn a_gateway_that_refuses_everything_or_sits_out_a_sign_off_sends_users_elsewhere() {
    let mut rig = Rig::stopped();
    (rig.gateway.hears_quorum, rig.gateway.saving.max_backlog_bytes) = (true, 1);
    for (input, expected) in [(Input::Backlog(0), None), (Input::Backlog(2), Some(UnreadyReason::BacklogFull))] {
        rig.gateway.handle(&mut rig.base, input);
        assert_eq!(rig.gateway.why_users_should_leave(&rig.base), expected);
    }
    rig.sign_off(Slot(1));
    assert_eq!(rig.gateway.why_users_should_leave(&rig.base), Some(UnreadyReason::SitsOut));
}

#[test]
fn a_chain_that_waits_for_no_seal_still_says_what_it_waits_for() {
    let mut rig = Rig::stopped();
    rig.wish_after(3_000..9_000, |_| Some(Slot::MAX));
    let mut status = Status::default();
    rig.gateway.describe(&rig.base, &mut status);
    assert!(
        status.waiting_for.as_ref().is_some_and(|why| why.starts_with("a leader and enough witnesses")),
        "{status:?}"
    );
}

#[test]
fn a_chain_with_no_slot_that_can_run_misses_the_unfit_and_the_silent_members_of_a_coming_set() {
    let mut rig = Rig::stopped();
    let first = Rig::among(26).base.ctx.schedule.epoch(Slot(0)).unwrap().clone();
    let first_slot = rig.base.ctx.schedule.end_slot();
    rig.base.ctx.schedule.insert(tidewater_rules::Epoch { number: 1, first_slot, end_slot: first_slot + 9, ..first });
    rig.gateway.follow_schedule(&mut rig.base.ctx, &rig.base.chain);
    let unfit = rig.leader;
    rig.wish_after(3_000..9_000, |id| Some(if id == unfit { Slot::MAX } else { Slot(0) }));
    let mut status = Status::default();
    rig.gateway.describe(&rig.base, &mut status);
    let missing = status.attendance.peers.iter().filter(|peer| peer.missing).map(|peer| peer.id);
    assert_eq!(Vec::from_iter(missing), [unfit, 24, 25]);
}

/// The others answer its start with their presences, and then fall silent.
#[test]
fn a_gateway_whose_last_epoch_is_over_says_so_and_takes_nothing_though_it_has_heard_a_quorum() {
    let mut rig = Rig::voting();
    let mut next = rig.base.ctx.schedule.epoch(Slot(0)).unwrap().clone();
    next.members.retain(|member| member.id != rig.me);
    next.members.push(Member { id: 8, key: key(8).public(), ..next.members[0].clone() });
    (next.number, next.first_slot, next.end_slot) = (1, next.end_slot, next.end_slot + 9);
    rig.base.ctx.schedule.insert(next.clone());
    for (final_slot, expected) in [(next.first_slot - 1, None), (next.first_slot, Some(UnreadyReason::Unscheduled))] {
        rig.gateway.peers.follow_schedule(&rig.base.ctx, final_slot);
        assert_eq!(rig.gateway.why_unfit(&rig.base), expected);
        assert_eq!(rig.gateway.closed(&rig.base).is_some(), expected.is_some());
    }
}

#[test]
fn a_gateway_that_has_forgotten_the_slashings_does_not_vote_until_it_is_told() {
    let mut rig = Rig::rejoining();
    let hindrance_after_all_have_answered = |rig: &mut Rig| {
        for _ in 0..3 {
            rig.base.ctx.now += BEHIND;
            rig.gateway.poll(&mut rig.base);
            let asked = |message| if let Message::Restarted { nonce } = message { Some(nonce) } else { None };
            let Some(nonce) = rig.sent().find_map(asked) else { continue };
            let floor = rig.base.chain.best().clone();
            (0..8).for_each(|id| {
                rig.hear(
                    id,
                    Message::Horizon {
                        nonce,
                        wished: Slot(0),
                        seen: Slot(0),
                        noted: Slot(0),
                        generation: None,
                        floor: floor.clone(),
                    },
                )
            });
        }
        rig.gateway.why_unfit(&rig.base)
    };
    rig.base.ctx.schedule.forget_slashed();
    assert_eq!(hindrance_after_all_have_answered(&mut rig), Some(UnreadyReason::AwaitsSlashings));
    rig.base.ctx.schedule.set_slashed([rig.leader].into());
    hindrance_after_all_have_answered(&mut rig);
    assert!(rig.gateway.voter().is_some());
}

/// A power cut has taken the certificate of its last answers, so the takeover adopts them as an unsaved tail.
#[test]
fn a_restarted_gateway_is_neither_ready_nor_sure_of_a_refusal_until_it_has_all_that_it_may_have_answered() {
    let mut rig = Rig::voting();
    let (first, receipts) = rig.saved(&rig.base.chain.held().header, &[]);
    rig.base.chain.insert(&mut rig.base.ctx, first, false);
    rig.base.chain.certify(&mut rig.base.ctx, receipts);
    let voter = VoteSender::new(&mut rig.base.ctx, rig.me, Some(Votes::default()), Slot(1), Slot(0));
    rig.gateway.standing = Standing::Voting(Box::new(voter));
    let (id, a) = (*rig.base.ctx.schedule.chain(), rig.transactions(1, 0).remove(0));
    let b = Transaction::sign_after(&id, &key(50), 0, Slot(9), Some((&a).into()), b"").unwrap();
    let (tail, _) = rig.saved(&rig.base.chain.held().header, &[a, b.clone()]);
    let stance = |rig: &mut Rig| {
        rig.submit(std::slice::from_ref(&b));
        rig.base.ctx.now += 600 * MS;
        rig.submit(&[]);
        let refusal = |output| if let Output::Refused { refusal, .. } = output { Some(refusal) } else { None };
        let refusals = Vec::from_iter(rig.base.ctx.outputs().drain(..).filter_map(refusal));
        (rig.gateway.why_users_should_leave(&rig.base), refusals)
    };
    assert_eq!(stance(&mut rig), (Some(UnreadyReason::SitsOut), vec![Refusal::Unavailable]));

    let (parent, Base { ctx, chain, .. }) = (tail.header().header, &mut rig.base);
    let opening = Some((Slot(2), Opening::new(Vec::new(), Basis::Closing(parent))));
    let next = Arc::new(Fragment::sign(&id, &key(0), &parent, opening, Default::default(), false));
    let certificate = |kind| Arc::new(Certificate { kind, header: *next.header(), signatures: Vec::new() });
    [tail, next.clone()].into_iter().for_each(|fragment| chain.insert(ctx, fragment, false));
    chain.certify(ctx, certificate(VoteKind::Receipt));
    assert_eq!(stance(&mut rig), (Some(UnreadyReason::CatchingUp), vec![Refusal::Unavailable]));

    rig.base.chain.certify(&mut rig.base.ctx, certificate(VoteKind::Checkpoint));
    assert_eq!(stance(&mut rig), (None, Vec::new()));
}

//! What a node gives as the reason why it is not ready.

use tidewater_rules::{Recovered, Segment};

use super::*;
use crate::{Checked, Hindrance, Machine, Node};

#[test]
fn a_follower_is_ready_in_an_overdue_slot_only_by_the_relay_and_never_on_a_stalled_disk() {
    let rig = Rig::voting();
    let (schedule, now) = (rig.base.ctx.schedule.clone(), Now { at: Moment::from_ms(20_000), unix_ms: 20_000 });
    let config = Config { key: key(60), gateway: false, seed: 0, max_backlog_bytes: 0 };
    let mut node = Node::new(config, schedule.clone(), Recovered::empty(schedule.chain()), now);
    let mut tip = rig.base.chain.held().header.header;
    let from = |id| move |segment| Input::Message(Checked { from: key(id).public(), message: Message::Log(segment) });
    let sources: [&dyn Fn(Segment) -> Input; 3] = [&from(61), &Input::Settled, &from(60)];
    for (source, expected) in sources.into_iter().zip([Some(Hindrance::CatchingUp), Some(Hindrance::CatchingUp), None])
    {
        let (fragment, receipts) = rig.saved(&tip, &[]);
        tip = fragment.header().header;
        node.handle(now, source(Segment { fragments: vec![fragment], certificates: vec![receipts] }));
        assert_eq!(node.status(now).hindrance, expected);
    }
    for (stalled, expected) in [(true, Some(Hindrance::DiskStuck)), (false, None)] {
        node.handle(now, Input::DiskStalled(stalled));
        assert_eq!(node.status(now).hindrance, expected);
    }
}

#[test]
fn a_gateway_that_refuses_everything_or_sits_out_a_sign_off_sends_users_elsewhere() {
    let mut rig = Rig::stopped();
    (rig.gateway.hears_quorum, rig.gateway.max_backlog_bytes) = (true, 1);
    for (input, expected) in [(Input::Backlog(0), None), (Input::Backlog(2), Some(Hindrance::BacklogFull))] {
        rig.gateway.handle(&mut rig.base, input);
        assert_eq!(rig.gateway.why_users_should_leave(&rig.base), expected);
    }
    rig.sign_off(Slot(1));
    assert_eq!(rig.gateway.why_users_should_leave(&rig.base), Some(Hindrance::SitsOut));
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
    for (final_slot, expected) in [(next.first_slot - 1, None), (next.first_slot, Some(Hindrance::Unscheduled))] {
        rig.gateway.roster.follow_schedule(&rig.base.ctx, final_slot);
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
    assert_eq!(hindrance_after_all_have_answered(&mut rig), Some(Hindrance::AwaitsSlashings));
    rig.base.ctx.schedule.set_slashed([rig.leader].into());
    hindrance_after_all_have_answered(&mut rig);
    assert!(rig.gateway.voter().is_some());
}

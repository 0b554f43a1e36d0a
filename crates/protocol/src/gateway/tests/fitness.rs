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
    let mut tip = rig.base.chain.held.header.header;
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
    for (input, expected) in [
        (Input::Backlog(0), None),
        (Input::Backlog(2), Some(Hindrance::BacklogFull)),
        (Input::SignOff(Slot(1)), Some(Hindrance::SitsOut)),
    ] {
        rig.gateway.handle(&mut rig.base, input);
        assert_eq!(rig.gateway.why_users_should_leave(&rig.base), expected);
    }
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

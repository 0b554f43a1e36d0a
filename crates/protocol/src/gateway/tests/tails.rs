//! How the end of a failed leader's log gets to the next slot's gateways.

use super::*;
use crate::Delivery;

/// A witness of slot 1 among 24 that are all up, and the tip that it holds. So many `bytes` are saved beyond the opening.
fn witness(bytes: usize) -> (Rig, FragmentId) {
    let mut rig = Rig::stopped();
    (0..24).for_each(|id| rig.hear(id, Message::Presence(Presence { serial: 1, ..Presence::default() })));
    let (fragment, receipts) = rig.saved(&rig.base.chain.held().header, &rig.transactions(4, bytes / 4));
    let Base { ctx, chain, .. } = &mut rig.base;
    chain.insert(ctx, fragment.clone(), false);
    chain.certify(ctx, receipts);
    (rig, fragment.id())
}

impl Rig {
    fn tells_after(&mut self, wait: Span, tip: FragmentId, is_dead: bool) -> bool {
        self.base.ctx.now += wait;
        self.gateway.tail_prefetch.tell(&mut self.base, &self.gateway.peers, tip, Slot(0), is_dead);
        self.sent().any(|sent| matches!(sent, Message::Tail { .. }))
    }
}

#[test]
fn a_new_leader_is_not_silent_for_the_time_before_its_slot_ran() {
    let mut rig = Rig::among(24).into_voting();
    (0..24).for_each(|id| rig.hear(id, Message::Presence(Presence { serial: 1, ..Presence::default() })));
    let (fragment, receipts) = rig.saved(&rig.base.chain.held().header, &[]);
    let tip = fragment.id();
    rig.hear(rig.leader, Message::Propose { fragment, origins: Vec::new() });
    rig.base.chain.certify(&mut rig.base.ctx, receipts);
    assert_eq!([0, 40, 10].map(|ms| rig.tells_after(ms * MS, tip, false)), [false, false, true]);
}

#[test]
fn a_dead_slots_tail_is_named_though_its_leader_is_heard() {
    let (mut rig, tip) = witness(0);
    rig.gateway.tail_prefetch.hear_leader(&rig.base.ctx);
    assert_eq!([false, true].map(|is_dead| rig.tells_after(MS, tip, is_dead)), [false, true]);
}

#[test]
fn a_tail_is_fetched_only_once_three_witnesses_have_named_it() {
    let (mut rig, (_, tip)) = (Rig::stopped(), witness(0));
    let witnesses = rig.base.ctx.duty(Slot(1)).unwrap().witnesses;
    let fetches = [1, 2, 3].map(|place| {
        rig.hear(witnesses[place], Message::Tail { tip });
        let Standing::Voting(voter) = &rig.gateway.standing else { unreachable!() };
        rig.gateway.tail_prefetch.fetch(&mut rig.base, voter);
        let Base { ctx, chain, repair, .. } = &mut rig.base;
        repair.poll(ctx, chain, |_| Vec::new());
        rig.sent().any(|sent| matches!(sent, Message::Fetch { .. }))
    });
    assert_eq!(fetches, [false, false, true]);
}

#[test]
fn only_the_next_slots_gateways_get_a_saved_tail_urgently() {
    let (mut rig, tip) = witness(300_000);
    assert!(rig.tells_after(MS, tip, true));
    let next = rig.base.ctx.duty(Slot(2)).unwrap();
    let asker = |is_next| (0..24).find(|id| *id != rig.me && next.involves(*id) == is_next).unwrap();
    for (asker, expected) in [(asker(true), Delivery::Urgent), (asker(false), Delivery::Bulk)] {
        let Base { ctx, chain, repair, .. } = &mut rig.base;
        repair.serve(ctx, chain, key(asker).public(), chain.root().position, Some(tip.hash));
        assert!(matches!(ctx.outputs().pop(), Some(Output::Send { delivery, .. }) if delivery == expected));
    }
}

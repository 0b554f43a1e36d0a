//! No user and no single gateway can spoil a slot that is not its own.

use tidewater_rules::{SignedHeader, Verify, Vote};

use super::*;

impl Rig {
    /// An empty fragment that the leader of `slot` signs with nothing below it.
    fn stray(&self, slot: Slot, sequence: u32, closing: bool) -> (GatewayId, Arc<Fragment>) {
        let (leader, parent) = (self.base.ctx.leader(slot).unwrap(), self.base.chain.checkpoint().header.header);
        let (chain, parent) = (self.base.ctx.schedule.chain(), Header { slot, sequence, ..parent });
        (leader, Arc::new(Fragment::sign(chain, &key(leader), &parent, None, Default::default(), closing)))
    }

    fn vote(&mut self, signer: GatewayId, kind: VoteKind, header: &SignedHeader) {
        let vote = Vote { kind, fragment: header.id(), signer, signature: Signature([0; 64]) };
        self.hear(signer, Message::Vote(vote));
    }

    /// Slot 1 runs, with one saved fragment.
    fn running() -> (Rig, Arc<Fragment>) {
        let mut rig = Rig::voting();
        let (first, receipts) = rig.saved(&rig.base.chain.held().header, &[]);
        rig.base.chain.insert(&mut rig.base.ctx, first.clone(), false);
        rig.base.chain.certify(&mut rig.base.ctx, receipts);
        rig.gateway.follow_chain(&mut rig.base);
        (rig, first)
    }
}

#[test]
fn floods_from_the_leaders_of_the_next_slot_and_a_far_one_cost_no_answer_and_no_closing() {
    let (mut rig, first) = Rig::running();
    rig.gateway.rounds.begin(&rig.base.ctx, Slot(2));
    let (fragment, _) = rig.saved(first.header(), &rig.transactions(1, 0));
    let origins = vec![Origin { gateway: rig.leader, first: 0, count: 1, taken: 1, collector: rig.me }];
    rig.hear(rig.leader, Message::Propose { fragment: fragment.clone(), origins: origins.clone() });
    for (slot, sequence) in [2, 100].into_iter().flat_map(|slot| (0..2_100).map(move |sequence| (slot, sequence))) {
        let (leader, fragment) = rig.stray(Slot(slot), sequence, true);
        rig.hear(leader, Message::Propose { fragment: fragment.clone(), origins: origins.clone() });
        assert_eq!(rig.base.chain.link(&fragment.id().hash).is_some(), slot == 2);
    }
    for witness in rig.base.ctx.duty(Slot(1)).unwrap().witnesses {
        rig.vote(witness, VoteKind::Receipt, fragment.header());
    }
    assert!(rig.sent().any(|sent| matches!(sent, Message::Placed { header, .. } if header == *fragment.header())));
    assert!(rig.gateway.rounds.get(Slot(100)).is_none() && rig.gateway.rounds.get(Slot(1)).unwrap().closing.is_none());
}

#[test]
fn a_checkpoint_forms_however_many_headers_and_receipts_come_between_its_votes() {
    let (mut rig, first) = Rig::running();
    rig.hear(rig.leader, Message::Certified { certificate: rig.base.chain.held().clone(), vote: true });
    for voter in 0..6 {
        rig.vote(voter, VoteKind::Checkpoint, first.header());
        for sequence in 0..500 {
            let (leader, fragment) = rig.stray(Slot(1), voter * 500 + sequence + 1, false);
            rig.vote(voter, VoteKind::Receipt, fragment.header());
            rig.hear(leader, Message::Propose { fragment, origins: Vec::new() });
        }
    }
    assert_eq!(rig.base.chain.root(), first.id());
}

#[test]
fn a_coming_slot_gets_a_round_only_on_the_word_of_more_gateways_than_can_lie() {
    let (mut rig, _) = Rig::running();
    for (peer, is_live) in [(0, false), (1, false), (2, true)] {
        rig.hear(peer, Message::Presence(Presence { wish: Slot(9), ..Presence::default() }));
        rig.hear(rig.base.ctx.leader(Slot(9)).unwrap(), Message::Working { slot: Slot(9) });
        assert_eq!(rig.gateway.rounds.get(Slot(9)).is_some(), is_live);
    }
    Slot(10).until(Slot(30)).for_each(|slot| _ = rig.gateway.rounds.begin(&rig.base.ctx, slot));
    assert_eq!(Vec::from_iter(rig.gateway.rounds.iter_mut().map(|(slot, _)| slot)), [1, 26, 27, 28, 29].map(Slot));
}

#[test]
fn a_flood_of_loose_fragments_evicts_only_its_own_slots() {
    let (mut rig, _) = Rig::running();
    let (_, tail) = rig.stray(Slot(1), 5, false);
    rig.base.chain.insert(&mut rig.base.ctx, tail.clone(), false);
    let (_, model) = rig.stray(Slot(2), 1, false);
    let flood: Vec<_> = (2..40_000)
        .map(|sequence| SignedHeader { header: Header { sequence, ..model.header().header }, ..*model.header() })
        .map(|header| Arc::new(Fragment::assemble(header, None, Default::default()).unwrap()))
        .collect();
    flood.iter().for_each(|fragment| rig.base.chain.insert(&mut rig.base.ctx, fragment.clone(), false));
    assert!(rig.base.chain.link(&tail.id().hash).is_some() && rig.base.chain.link(&flood[0].id().hash).is_none());
}

#[test]
fn no_piece_that_a_leader_cannot_take_counts_as_ready() {
    let rig = Rig::voting();
    let piece = |count| rig.transactions(count, 100_000).iter().collect();
    let forward = |entries| Message::Forward {
        slot: Slot(1),
        stream: 0,
        from: 0,
        to: 1,
        entries,
        relies_on: Vec::new(),
        signed: false,
        copied: false,
    };
    assert_eq!([2, 3].map(|count| forward(piece(count)).verify(&rig.base.ctx.schedule).is_ok()), [true, false]);

    let (mut intake, small) = (Intake::default(), rig.transactions(1, 0));
    intake.add(0, 0, (5, 6), Piece { entries: piece(2), relies_on: Vec::new(), copied: false }, false);
    intake.add(0, 0, (0, 1), Piece { entries: small.iter().collect(), relies_on: Vec::new(), copied: false }, false);
    assert!((1..1_000).contains(&intake.ready_bytes()));
}

#[test]
fn only_a_transaction_that_the_running_slot_can_order_counts_against_its_leader() {
    let (mut rig, _) = Rig::running();
    let chain = *rig.base.ctx.schedule.chain();
    let mut starved_after = |expiry: Option<Slot>, running| {
        let (ctx, outbox) = (&mut rig.base.ctx, &mut rig.gateway.outbox);
        outbox.follow_slot(running);
        expiry.iter().for_each(|expiry| {
            outbox.push(ctx, CLIENT, None, Transaction::sign(&chain, &key(50), 0, *expiry, b"").unwrap())
        });
        ctx.now += 300 * MS;
        outbox.starved_for(ctx) / MS
    };
    assert_eq!(
        [starved_after(Some(Slot(4)), Slot(5)), starved_after(Some(Slot(5)), Slot(5)), starved_after(None, Slot(6))],
        [0, 300, 0]
    );
}

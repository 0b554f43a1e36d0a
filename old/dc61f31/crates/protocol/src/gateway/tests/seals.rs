//! Seals stay small, and say all that a takeover needs.

mod benches;

use tidewater_rules::{
    ArmVote, MAX_REPORT_HEADERS, Position, Seal, SignedSeal, Statement, Verify, Vote, encode, walk::walk,
};

use super::*;
use crate::Testimony;

impl Rig {
    /// Its schedule reaches far, and it has armed every slot below `end` and sealed for that one.
    fn having_armed(gateways: GatewayId, end: Slot) -> Rig {
        let mut rig = Rig::among(gateways).into_voting();
        let first = rig.base.ctx.schedule.epoch(Slot(0)).unwrap().clone();
        let later = tidewater_rules::Epoch { number: 1, first_slot: first.end_slot, end_slot: Slot(20_000), ..first };
        rig.base.ctx.schedule.insert(later);
        let (voter, base) = rig.voter();
        for slot in Slot(1).until(end) {
            let agreed = agreed(&base.ctx, slot);
            voter.arm(&mut base.ctx, agreed, None);
        }
        let agreed = agreed(&base.ctx, end);
        voter.seal(&mut base.ctx, agreed);
        rig
    }

    /// The leader of each of these slots signs the longest chain that a witness takes, and this gateway takes it.
    fn witness_in_vain(&mut self, slots: impl Iterator<Item = Slot>) {
        let Base { ctx, chain, .. } = &mut self.base;
        let mut tip = chain.held().header.header;
        for slot in slots {
            let mut opening = Some((slot, Opening::new(Vec::new(), Basis::Closing(tip))));
            for _ in 0..MAX_REPORT_HEADERS {
                let leader = key(ctx.leader(slot).unwrap());
                let fragment =
                    Fragment::sign(ctx.schedule.chain(), &leader, &tip, opening.take(), Default::default(), false);
                tip = fragment.header().header;
                chain.insert(ctx, Arc::new(fragment), true);
            }
            let witness = &mut self.gateway.receipts.witness;
            *witness = Witness::new(witness.receipts().values().copied().chain([tip.id()]).collect());
        }
    }

    fn next_seal(&mut self) -> Arc<SignedSeal> {
        let Rig { base, gateway: Gateway { standing: Standing::Voting(voter), receipts, .. }, .. } = self else {
            panic!("it was voting")
        };
        base.ctx.now += 100 * MS;
        voter.poll(base, &receipts.witness);
        base.ctx.synced(u64::MAX);
        let to_itself: Vec<Message> = base.ctx.loopback.drain(..).collect();
        let seal = |sent| if let Message::Seal(seal) = sent { Some(seal) } else { None };
        self.sent().chain(to_itself).find_map(seal).unwrap()
    }

    /// Whether any of its arming votes or receipts proves the seal false.
    fn is_convicted_by(&self, seal: &Seal) -> bool {
        let signature = Signature([0; 64]);
        let arm =
            |slot| Statement::Arm(ArmVote { slot, previous: slot - 1, signer: self.me, signature, benched: None });
        let receipt = |tip: &FragmentId| {
            Statement::Vote(Vote { kind: VoteKind::Receipt, fragment: *tip, signer: self.me, signature })
        };
        let receipts = self.gateway.receipts.witness.receipts().values().map(receipt);
        Slot(1).until(seal.slot).map(arm).chain(receipts).any(|statement| statement.convicts(seal))
    }
}

#[test]
fn lying_leaders_in_a_row_cannot_make_a_seal_too_large_or_change_its_takeover() {
    let mut rig = Rig::having_armed(8, Slot(13));
    let witnessed = Vec::from_iter(Slot(1).until(Slot(12)).filter(|slot| rig.base.ctx.witnesses(*slot)));
    rig.witness_in_vain(witnessed.iter().copied());
    let seal = rig.next_seal();
    assert!(witnessed.len() > 6 && encode(&*seal).len() <= tidewater_rules::MAX_SEAL_BYTES);
    assert!(!rig.is_convicted_by(&seal));

    // It is the only holder, and the walk needs its seal for a quorum.
    let (schedule, floor) = (&rig.base.ctx.schedule, &seal.floor);
    let other =
        |signer| Seal { armed: Slot(1).until(Slot(13)).collect(), ..Seal::blank(Slot(13), signer, floor.clone()) };
    let others: Vec<Seal> = (0..8).filter(|id| *id != rig.me).take(5).map(other).collect();
    let outcome = walk(schedule, Slot(13), &floor.header, &Vec::from_iter(others.iter().chain([&seal.seal])));
    assert_eq!(outcome.unwrap().parent, *rig.gateway.receipts.witness.receipts().values().next_back().unwrap());
}

#[test]
fn the_largest_honest_seal_is_one_that_a_leader_takes() {
    let mut rig = Rig::having_armed(8, Slot(10_000));
    rig.witness_in_vain(Slot(9_000).until(Slot(9_004)));
    let mut seal = SignedSeal::clone(&rig.next_seal());
    assert_eq!((seal.armed.len(), seal.reports.len()), (tidewater_safety::MAX_ARMED, tidewater_safety::MAX_REPORTS));
    assert!(!rig.is_convicted_by(&seal));
    assert_eq!(seal.verify(&rig.base.ctx.schedule), Ok(()));
    Arc::make_mut(&mut seal.seal.floor).signatures = vec![(0, Signature([0; 64])); tidewater_rules::MAX_GATEWAYS];
    assert!(encode(&seal).len() <= tidewater_rules::MAX_SEAL_BYTES);
}

#[test]
fn an_armed_slot_is_forgotten_only_if_enough_witnesses_have_sealed_it_and_none_has_witnessed_it() {
    let (slot, none) = (Slot(50), Testimony { from: Slot(1), sealed: Slot(100), witnessed: Slot(0) });
    for (last, own_receipt, is_forgotten) in [
        (vec![none], false, true),
        (vec![], false, false),
        (vec![none], true, false),
        (vec![Testimony { from: slot + 1, ..none }], false, false),
        (vec![Testimony { sealed: slot, ..none }], false, false),
        (vec![Testimony { witnessed: slot + 1, ..none }], false, false),
        (vec![none, Testimony { witnessed: slot, ..none }], false, false),
    ] {
        let mut rig = Rig::having_armed(24, Slot(100));
        let duty = rig.base.ctx.duty(slot).unwrap();
        let said = vec![none; duty.rule.seals - 1].into_iter().chain(last.clone());
        let bystanders = (0..24).filter(|id| !duty.witnesses.contains(id)).map(|id| (id, none));
        for (id, testimony) in duty.witnesses.into_iter().zip(said).chain(bystanders) {
            rig.hear(id, Message::Testimony(testimony));
        }
        let receipt = FragmentId { position: Position { slot, sequence: 0 }, hash: tidewater_rules::Hash::ZERO };
        let witness = Witness::new(Vec::from_iter(own_receipt.then_some(receipt)));
        let Standing::Voting(voter) = &mut rig.gateway.standing else { panic!("it was voting") };
        rig.gateway.inquest.poll(&mut rig.base, &[], voter, &witness);
        let seal = rig.next_seal();
        assert_eq!(!seal.armed.contains(&slot), is_forgotten, "{last:?}, {own_receipt}");
        assert!(seal.armed.contains(&Slot(99)) && !rig.is_convicted_by(&seal));
    }
}

/// A seal that left out the oldest of them would not speak for the slot that failed first, and no takeover could pass that.
#[test]
fn two_witnesses_that_claim_receipts_keep_only_the_slots_that_they_name() {
    let end = Slot(3 * tidewater_safety::MAX_ARMED as u64);
    let mut rig = Rig::having_armed(8, end);
    let liars = Vec::from_iter((0..8).filter(|id| *id != rig.me).zip([end - 1, end - 9]));
    for id in 0..8 {
        let witnessed = liars.iter().find(|(liar, _)| *liar == id).map_or(Slot(0), |(_, slot)| *slot);
        rig.hear(id, Message::Testimony(Testimony { from: Slot(1), sealed: end, witnessed }));
    }
    let Standing::Voting(voter) = &mut rig.gateway.standing else { panic!("it was voting") };
    rig.gateway.inquest.poll(&mut rig.base, &[], voter, &Witness::default());
    let seal = rig.next_seal();
    assert!(seal.covers_from == Slot(0) && seal.armed.len() <= 2, "{} from {}", seal.armed.len(), seal.covers_from);
}

#[test]
fn a_seal_that_is_set_aside_is_logged_once_and_named_in_the_status() {
    let mut rig = Rig::voting();
    let slot = Slot(2).onwards().find(|slot| rig.base.ctx.leads(*slot)).unwrap();
    let (floor, signature) = (rig.base.chain.held().clone(), Signature([0; 64]));
    let seal = Seal { armed: vec![Slot(1); tidewater_rules::MAX_SEAL_BYTES / 8], ..Seal::blank(slot, 5, floor) };
    for signer in 0..8 {
        rig.hear(signer, Message::Arm(ArmVote { slot, previous: Slot(1), signer, signature, benched: None }));
        rig.hear(5, Message::Seal(Arc::new(SignedSeal { seal: seal.clone(), signature })));
    }
    rig.gateway.poll(&mut rig.base);
    let is_told = |output: &&Output| matches!(output, Output::Event(Event::SetAside { signer: 5, .. }));
    assert_eq!(rig.base.ctx.outputs().iter().filter(is_told).count(), 1);
    let waiting_for = rig.gateway.candidate.waiting_for.unwrap();
    assert!(waiting_for.starts_with("a seal of gateway 5 that can be used (it is too large), or "), "{waiting_for}");
}

/// A blank record would deny what its key has signed, and without the ids it would order a transaction twice.
#[test]
fn a_gateway_keeps_its_votes_its_receipts_and_the_ids_of_the_log_under_a_new_id() {
    let mut rig = Rig::having_armed(8, Slot(3));
    let transactions = rig.transactions(1, 0);
    rig.gateway.seen.finalize(&[rig.saved(&rig.base.chain.held().header, &transactions).0]);
    rig.witness_in_vain([Slot(2)].into_iter());
    let before = rig.next_seal();

    let mut later = rig.base.ctx.schedule.epochs().next_back().unwrap().clone();
    let again = Member { id: 8, ..later.members.remove(rig.me as usize) };
    later.members.push(again);
    (later.number, later.first_slot, later.end_slot) = (2, later.end_slot, later.end_slot + 9);
    rig.base.ctx.schedule.insert(later);
    rig.gateway.follow_schedule(&mut rig.base.ctx, &rig.base.chain);
    rig.gateway.poll(&mut rig.base);
    let nonce = rig.sent().find_map(|sent| if let Message::Restarted { nonce } = sent { Some(nonce) } else { None });
    let (former, nonce, floor) = (rig.me, nonce.unwrap(), before.floor.clone());
    for peer in (0..8).filter(|id| *id != former) {
        rig.hear(
            peer,
            Message::Horizon {
                nonce,
                wished: Slot(1),
                seen: Slot(0),
                noted: Slot(0),
                generation: None,
                floor: floor.clone(),
            },
        );
    }
    rig.gateway.rejoin(&mut rig.base);

    assert_eq!(rig.next_seal().seal, Seal { signer: 8, restarted_below: Slot(4), ..before.seal.clone() });
    assert_eq!(rig.gateway.seen.index_of(&transactions[0].id(), Slot(9)), Some(0));
}

/// Its seal covers nothing below its reports, so the walk must stop there. No quorum may call such a slot unarmed.
#[test]
fn a_slot_is_listed_again_when_a_witness_that_was_away_has_a_receipt_in_it() {
    let (slot, none) = (Slot(50), Testimony { from: Slot(1), sealed: Slot(100), witnessed: Slot(0) });
    for (last_says, is_listed, is_remembered) in
        [(Testimony { witnessed: slot, ..none }, true, true), (none, false, false)]
    {
        let mut rig = Rig::having_armed(24, Slot(100));
        let witnesses = rig.base.ctx.duty(slot).unwrap().witnesses;
        let mut listed = Vec::new();
        for last_says in [None, Some(last_says)] {
            rig.base.ctx.now += roster::PRESENCE_EVERY;
            for (id, testimony) in witnesses.into_iter().zip([none; 9].into_iter().chain(last_says)) {
                rig.hear(id, Message::Testimony(testimony));
            }
            let Standing::Voting(voter) = &mut rig.gateway.standing else { panic!("it was voting") };
            rig.gateway.inquest.poll(&mut rig.base, &[], voter, &Witness::default());
            listed.push(rig.next_seal().armed.contains(&slot));
        }
        assert_eq!((listed, rig.voter().0.votes().armed.contains(&slot)), (vec![false, is_listed], is_remembered));
    }
}

/// A witness that is cut off from the ledger learns an epoch only shortly before it begins.
#[test]
fn an_opening_has_no_vote_or_seal_of_a_gateway_whose_set_is_still_to_come() {
    let mut rig = Rig::voting();
    let witness_schedule = rig.base.ctx.schedule.clone();
    let mut later = witness_schedule.epochs().next_back().unwrap().clone();
    later.members.push(Member { id: 8, key: key(8).public(), ..later.members[0].clone() });
    (later.number, later.first_slot, later.end_slot) = (1, later.end_slot, later.end_slot + 9);
    rig.base.ctx.schedule.insert(later);
    let slot = Slot(2).onwards().find(|slot| rig.base.ctx.leads(*slot)).unwrap();
    let (chain, floor) = (*witness_schedule.chain(), rig.base.chain.held().clone());
    for id in 0..=8 {
        rig.hear(id, Message::Arm(ArmVote::sign(&chain, &key(id), id, slot, slot - 1)));
        rig.hear(id, Message::Seal(Arc::new(Seal::blank(slot, id, floor.clone()).sign(&chain, &key(id)))));
    }
    for _turn in 0..2 {
        rig.base.ctx.loopback.clear();
        rig.gateway.poll(&mut rig.base);
    }
    let opened = |sent| if let Message::Propose { fragment, .. } = sent { Some(fragment) } else { None };
    let fragment = std::mem::take(&mut rig.base.ctx.loopback).into_iter().find_map(opened).unwrap();
    let (opening, mut batch) = (fragment.opening().unwrap(), tidewater_rules::Batch::default());
    assert_eq!(opening.collect(fragment.header(), &witness_schedule, &mut batch), Ok(()));
    assert_eq!((opening.votes.len(), opening.seals().count()), (8, 8));
}

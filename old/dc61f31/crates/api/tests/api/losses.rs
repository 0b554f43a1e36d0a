//! Saved promises that a takeover dropped while their leader was honest. A claim makes the node find who answers.

use std::{sync::Arc, time::Duration};

use tidewater_api::{Ledger, Limits};
use tidewater_client::wire::Hex;
use tidewater_inbox::{Fate, Request};
use tidewater_rules::*;

use crate::{
    node::{Node, client},
    world::{World, gateway_key, open_store, user},
};

type Lost = (LostPromise, FinalOpening, Transaction);

pub fn lose(world: &World, change: impl Fn(Seal, Option<Report>) -> Option<Seal>) -> Lost {
    lose_in(world, Slot(1), change)
}

/// After a first fragment in slot 1, `slot` saves a transaction. The next slot takes over below that, on seals that `change`
/// has shaped, given what their signers held. Returns the loss, the takeover and the transaction.
pub fn lose_in(world: &World, slot: Slot, change: impl Fn(Seal, Option<Report>) -> Option<Seal>) -> Lost {
    let (saved, takeover, transaction) = pass_over(world, (slot, slot + 1), 1, change);
    (LostPromise { saved, winner: world.log.promise(1, Level::Settled).unwrap() }, takeover, transaction)
}

/// The takeover comes in `next_slot`, and brings this many `others`.
pub fn pass_over(
    world: &World,
    (slot, next_slot): (Slot, Slot),
    others: u64,
    change: impl Fn(Seal, Option<Report>) -> Option<Seal>,
) -> (Promise, FinalOpening, Transaction) {
    let ((first, floor), victim) = (world.save(&world.transactions(1, 0)), world.transactions(1, 0));
    let dropped = world.witnessed(first.header(), slot, &victim);
    let certificate = world.certify(VoteKind::Receipt, dropped.header());
    let seal = |signer| {
        let plain = Seal {
            late_below: next_slot,
            armed: Slot(1).through(slot).collect(),
            ..Seal::blank(next_slot, signer, floor.clone())
        };
        let held_it = certificate.votes().any(|vote| vote.signer == signer);
        let held = held_it.then(|| Report { ancestors: Vec::new(), tip: *dropped.header() });
        Some(Arc::new(change(plain, held)?.sign(&world.chain, &gateway_key(signer))))
    };
    while world.schedule().end_slot() <= next_slot {
        world.settle();
    }
    let schedule = world.schedule();
    let seals = schedule.epoch(Slot(1)).unwrap().members.iter().filter_map(|member| seal(member.id)).collect();
    let arm = |id| ArmVote::sign(&world.chain, &gateway_key(id), id, next_slot, Slot(0));
    let opening = Opening::new((0..8).map(arm).collect(), Basis::Takeover { floor, seals });
    let (leader, others) = (gateway_key(schedule.duty(next_slot).unwrap().leader), world.transactions(others, 0));
    let opens = Some((next_slot, opening.clone()));
    let next = Arc::new(Fragment::sign(&world.chain, &leader, first.header(), opens, others.iter().collect(), false));
    world.store(&next);
    world.settle();
    let backing = world.log.backing(next.header(), Level::Settled).unwrap();
    let takeover = FinalOpening { header: *next.header(), backing, opening };
    let backing = Backing::Certificate { links: Vec::new(), certificate };
    let saved = Promise { id: victim[0].id(), index: 1, fragment: *dropped.header(), path: Vec::new(), backing };
    (saved, takeover, victim[0].clone())
}

pub fn wiped_and_signed_off(seal: Seal, held: Option<Report>) -> Option<Seal> {
    Some(Seal { covers_from: if held.is_some() { Slot(2) } else { Slot(0) }, signed_off_below: Slot(2), ..seal })
}

pub fn on_backups(seal: Seal, held: Option<Report>) -> Option<Seal> {
    Some(Seal { restarted_below: if held.is_some() { Slot(2) } else { Slot(0) }, ..seal })
}

#[tokio::test]
async fn one_claim_is_paid_by_the_witnesses_that_lost_a_saved_promise_and_convicts_those_that_denied_it() {
    let causes = [(wiped_and_signed_off as fn(_, _) -> _, 0), (on_backups, WitnessRule::SMALL.receipts)];
    // With no other transaction the chain is idle, and the promise's index stays vacant.
    for ((change, convicted), others) in causes.into_iter().flat_map(|cause| [(cause, 1), (cause, 0)]) {
        let world = World::new();
        let node = Node::start(&world);
        let ((saved, _, transaction), client) =
            (pass_over(&world, (Slot(1), Slot(2)), others, change), client(&[&node]));
        assert_eq!(client.fate(&saved).await.unwrap(), Fate::Lost);
        let before = client.balance(user().public()).await.unwrap().1;
        let block_after_the_claim = async {
            while world.claims() == 0 {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
            world.settle();
        };
        tokio::join!(client.claim(&saved, &transaction), block_after_the_claim).0.unwrap();
        world.save_in(Slot(5), &[]);
        (0..3).for_each(|_| drop(world.settle()));
        let amount = client.payment(&saved).await.unwrap();
        assert_eq!(amount, world.schedule().genesis().stake / 100);
        assert_eq!(client.balance(user().public()).await.unwrap().1, before + amount);
        let convictions = client.offences().await.unwrap();
        assert_eq!(Vec::from_iter(convictions.iter().map(|c| c.offence.kind())), vec!["denied_receipt"; convicted]);
    }
}

/// The kinds of proof that a claim brings about, once this many restarted gateways have denied that they armed `slot`.
async fn proofs_after_hiding(world: &Arc<World>, slot: u64, denying: GatewayId) -> Vec<&'static str> {
    let node = Node::start(world);
    let (loss, _, transaction) = lose_in(world, Slot(slot), |seal, held| {
        let armed = if seal.signer < denying { Vec::new() } else { seal.armed.clone() };
        Some(Seal { restarted_below: Slot(slot + 1), armed, reports: Vec::from_iter(held), ..seal })
    });
    let claim = serde_json::json!({ "promise": loss.saved, "transaction": Hex(transaction.bytes().clone()) });
    let refusal = node.rpc().call::<bool>("tw_claim", claim).await.unwrap_err().to_string();
    assert!(refusal.contains("has been slashed"), "{refusal}");
    world.settle();
    let convictions = client(&[&node]).offences().await.unwrap();
    convictions.iter().map(|conviction| conviction.offence.kind()).collect()
}

#[tokio::test]
async fn a_claim_convicts_restarted_gateways_whose_seals_made_an_armed_slot_pass_for_empty() {
    // Of eleven gateways, eight are a quorum. Slot 1 has a floor, so it cannot pass for empty.
    for (slot, denying, convicted) in [(2, 8, 4), (2, 7, 0), (1, 8, 0)] {
        assert_eq!(proofs_after_hiding(&World::new(), slot, denying).await, vec!["denied_arm"; convicted]);
    }
}

#[tokio::test]
async fn a_claim_convicts_those_who_hid_a_slot_at_a_witness_that_has_restarted() {
    let world = World::new();
    (*world.arms_are_forgotten.lock().unwrap(), *world.is_witness.lock().unwrap()) = (true, true);
    assert_eq!(proofs_after_hiding(&world, 2, 8).await, ["denied_arm"; 4]);
}

#[tokio::test]
async fn a_sign_off_costs_only_the_unheard_signers_of_a_promise_that_it_lost() {
    let world = World::new();
    let ((loss, takeover, _), schedule) = (lose(&world, wiped_and_signed_off), world.schedule());
    let convicts = |witness, loss: &LostPromise, takeover: &FinalOpening| {
        let (loss, takeover) = (Box::new(loss.clone()), Box::new(takeover.clone()));
        Offence::SignedOff { witness, loss, takeover }.verify(&schedule).is_ok()
    };
    let witnesses = schedule.duty(Slot(1)).unwrap().witnesses;
    assert_eq!(
        Vec::from_iter(witnesses.iter().map(|id| convicts(*id, &loss, &takeover))),
        [true, true, true, true, true, false, false]
    );
    let kept = LostPromise { winner: loss.saved.clone(), ..loss.clone() };
    let only_signed = LostPromise { saved: Promise { backing: Backing::None, ..loss.saved.clone() }, ..loss.clone() };
    assert!([kept, only_signed].iter().all(|loss| !convicts(witnesses[0], loss, &takeover)));
    let mut altered = takeover.clone();
    altered.opening.votes.push(ArmVote::sign(&world.chain, &gateway_key(8), 8, Slot(2), Slot(1)));
    let unsettled = FinalOpening { backing: Backing::None, ..takeover.clone() };
    assert!([altered, unsettled].iter().all(|takeover| !convicts(witnesses[0], &loss, takeover)));

    // Witnesses that a late takeover merely did not hear have done nothing, whoever else has lied.
    let world = World::new();
    let (loss, takeover, _) = lose(&world, |seal, held| held.is_none().then_some(seal));
    assert_eq!(loss.proofs(&world.schedule(), &takeover, &[]), Ok(Vec::new()));
}

#[tokio::test]
async fn a_restarted_seal_convicts_only_if_a_takeover_relied_on_it_and_lost_a_saved_promise() {
    let world = World::new();
    let ((loss, takeover, _), schedule) = (lose(&world, on_backups), world.schedule());
    let witness = schedule.duty(Slot(1)).unwrap().witnesses[0];
    let vote = |fragment| Vote::sign(&world.chain, &gateway_key(witness), witness, VoteKind::Receipt, fragment);
    let convicts = |fragment, loss: &LostPromise, takeover: &FinalOpening| {
        let (loss, takeover) = (Box::new(loss.clone()), Box::new(takeover.clone()));
        Offence::LostBySeal { denied: Statement::Vote(vote(fragment)), loss, takeover }.verify(&schedule).is_ok()
    };
    let lost = loss.saved.fragment.id();
    assert!(convicts(lost, &loss, &takeover));
    assert!(!convicts(FragmentId { hash: Hash::ZERO, ..lost }, &loss, &takeover));
    let receipts = Backing::Certificate {
        links: Vec::new(),
        certificate: world.certify(VoteKind::Receipt, &loss.winner.fragment),
    };
    let no_loss = [
        LostPromise { winner: loss.saved.clone(), ..loss.clone() },
        LostPromise { winner: Promise { backing: receipts, ..loss.winner.clone() }, ..loss.clone() },
        LostPromise { winner: world.log.promise(0, Level::Settled).unwrap(), ..loss.clone() },
        LostPromise { saved: Promise { backing: Backing::None, ..loss.saved.clone() }, ..loss.clone() },
    ];
    assert!(no_loss.iter().all(|loss| !convicts(lost, loss, &takeover)));
    let mut altered = takeover.clone();
    altered.opening.votes.push(ArmVote::sign(&world.chain, &gateway_key(8), 8, Slot(2), Slot(1)));
    let unsettled = FinalOpening { backing: Backing::None, ..takeover.clone() };
    assert!([altered, unsettled].iter().all(|takeover| !convicts(lost, &loss, takeover)));

    // The other holders lie outright. On an old chain, only a late takeover counts the backup's seal.
    for (late_below, backup_convicted) in [(2, true), (0, false)] {
        let world = World::new();
        let (loss, takeover, _) = lose(&world, |seal, _| {
            Some(Seal {
                late_below: Slot(late_below),
                restarted_below: if seal.signer == witness { Slot(2) } else { Slot(0) },
                ..seal
            })
        });
        let proofs = loss.proofs(&schedule, &takeover, &[]).unwrap();
        assert_eq!(proofs.iter().any(|proof| proof.offender(&schedule) == Ok(witness)), backup_convicted);
        assert_eq!(proofs.len(), WitnessRule::SMALL.receipts - 1 + usize::from(backup_convicted));
    }

    // The leader signed a rival, which the other two witnesses report.
    let world = World::new();
    let (loss, takeover, _) = lose(&world, |seal, held| {
        let rival = Report { ancestors: Vec::new(), tip: *world.fragment(&seal.floor.header, Slot(1), &[]).header() };
        on_backups(Seal { reports: Vec::from_iter(held.is_none().then_some(rival)), ..seal }, held)
    });
    assert_eq!(loss.proofs(&schedule, &takeover, &[]), Ok(Vec::new()));
}

#[tokio::test]
async fn a_vacancy_is_shown_only_by_a_signed_block_that_has_left_the_slot_short_of_the_index() {
    for change in [wiped_and_signed_off as fn(_, _) -> _, on_backups] {
        let world = World::new();
        let ((saved, ..), schedule) = (pass_over(&world, (Slot(1), Slot(2)), 0, change), world.schedule());
        let mut scene = Scene::default();
        while let Some(position) = scene.wants(&saved.fragment) {
            let (fragment, backing) = world.settled_from(position).await.unwrap().unwrap();
            scene.add(&fragment, backing);
        }
        let proofs = |block: Arc<SignedBlock>| scene.proofs(&schedule, &saved, None, &block, &[]).unwrap().len();
        let vacant = world.settle();
        assert!(proofs(vacant.clone()) > 0);
        assert_eq!(
            proofs(Arc::new(SignedBlock { signatures: vacant.signatures[..1].to_vec(), ..(*vacant).clone() })),
            0
        );
        world.save(&world.transactions(1, 0));
        assert_eq!(proofs(world.settle()), 0);

        let earlier = World::new();
        earlier.save(&earlier.transactions(1, 0));
        assert_eq!(proofs(earlier.settle()), 0);
    }
}

/// The node's own report reaches the ledger first here, as another node's can.
#[tokio::test]
async fn a_claim_is_not_refused_for_good_when_its_proofs_have_just_opened_a_stake_by_another_way() {
    let world = World::new();
    let node = Node::start(&world);
    let (LostPromise { saved, .. }, _, transaction) = lose(&world, on_backups);
    let leader = world.schedule().duty(Slot(1)).unwrap().leader;
    let arm = |slot| ArmVote::sign(&world.chain, &gateway_key(leader), leader, slot, Slot(0));
    let offence = Arc::new(Offence::ConflictingArms { armed: arm(Slot(1)), denial: arm(Slot(2)) });
    world.apply(Request::Report { offence, reporter: user().public() }).unwrap();
    world.save_in(Slot(5), &[]);
    (0..3).for_each(|_| drop(world.settle()));
    let claim = serde_json::json!({ "promise": saved, "transaction": Hex(transaction.bytes().clone()) });
    assert!(node.rpc().call::<bool>("tw_claim", claim).await.unwrap());
    assert_eq!(world.claims(), 1);
}

#[tokio::test]
async fn a_claim_convicts_old_backups_though_their_takeover_came_many_epochs_later() {
    let world = World::new();
    let node = Node::start(&world);
    let (saved, _, transaction) = pass_over(&world, (Slot(1), Slot(60)), 1, on_backups);
    assert!(world.schedule().epochs().count() > 12);
    let claim = serde_json::json!({ "promise": saved, "transaction": Hex(transaction.bytes().clone()) });
    let refusal = node.rpc().call::<bool>("tw_claim", claim.clone()).await.unwrap_err().to_string();
    assert!(node.rpc().call::<bool>("tw_claim", claim).await.is_ok(), "{refusal}");
}

/// The lie took the place of an empty fragment, so the entry that has its index says nothing against it.
#[tokio::test]
async fn a_claim_convicts_a_lying_leader_at_a_node_that_does_not_hold_its_slot() {
    let world = World::new();
    let (_writer, empty, _folder) = open_store(&world.chain);
    let node = Node::with(&world, empty, Limits::default());
    let (first, victim) = (world.save(&world.transactions(1, 0)).0, world.transactions(1, 0));
    let fragment = *world.fragment(first.header(), Slot(1), &victim).header();
    world.save(&[]);
    world.save_in(Slot(2), &world.transactions(1, 0));
    world.settle();
    let promise = Promise { id: victim[0].id(), index: 1, fragment, path: Vec::new(), backing: Backing::None };
    let claim = serde_json::json!({ "promise": promise, "transaction": Hex(victim[0].bytes().clone()) });
    let refusal = node.rpc().call::<bool>("tw_claim", claim.clone()).await.unwrap_err().to_string();
    assert!(node.rpc().call::<bool>("tw_claim", claim).await.is_ok(), "{refusal}");
}

/// The lie has the position after the slot's last, and another parent.
#[tokio::test]
async fn a_claim_convicts_a_leader_whose_lie_forks_from_where_a_takeover_has_ended_its_slot() {
    for is_adopted in [false, true] {
        let world = World::new();
        let (_writer, empty, _folder) = open_store(&world.chain);
        let node = Node::with(&world, empty, Limits::default());
        let ((first, below), victim) = (world.save(&world.transactions(1, 0)), world.transactions(1, 0));
        let (last, on_last) = world.save(&[]);
        let hidden = Header { parent: Hash::ZERO, ..last.header().header };
        let fragment = *world.fragment(&hidden, Slot(1), &victim).header();
        let (floor, reports) = match is_adopted {
            true => (below, vec![Report { ancestors: vec![first.header().header], tip: *last.header() }]),
            false => (on_last, Vec::new()),
        };
        let seal = Seal { reports, ..Seal::blank(Slot(2), 0, floor.clone()) }.sign(&world.chain, &gateway_key(0));
        let opening = Opening::new(Vec::new(), Basis::Takeover { floor, seals: vec![Arc::new(seal)] });
        let (leader, others) = (gateway_key(world.schedule().duty(Slot(2)).unwrap().leader), world.transactions(1, 0));
        let opens = Some((Slot(2), opening));
        world.store(&Arc::new(Fragment::sign(
            &world.chain,
            &leader,
            last.header(),
            opens,
            others.iter().collect(),
            false,
        )));
        world.settle();
        let promise = Promise { id: victim[0].id(), index: 1, fragment, path: Vec::new(), backing: Backing::None };
        let claim = serde_json::json!({ "promise": promise, "transaction": Hex(victim[0].bytes().clone()) });
        let refusal = node.rpc().call::<bool>("tw_claim", claim.clone()).await.unwrap_err().to_string();
        assert!(node.rpc().call::<bool>("tw_claim", claim).await.is_ok(), "{refusal}");
    }
}

//! Promises whose loss convicts nobody: one in a slot that passed for unarmed, and a final one that a sign-off replaced.

use std::sync::Arc;

use serde_json::json;
use tidewater_api::Ledger;
use tidewater_client::wire::Hex;
use tidewater_inbox::{Fate, Outcome, Page, Query, Rejection, Request};
use tidewater_rules::*;

use crate::{
    losses::{lose_in, pass_over},
    node::Node,
    world::{World, gateway_key, genesis, user},
};

const HIDDEN: Slot = Slot(2);

/// A world whose nodes have no arming votes.
pub fn forgetful(version: u32) -> Arc<World> {
    let world = World::of(Genesis { version, grace_ms: 0, lookahead_slots: 40, ..genesis() });
    *world.arms_are_forgotten.lock().unwrap() = true;
    world
}

/// Every gateway has restarted on a disk from before it armed the slot. Its witnesses still report what they hold.
fn unarmed(seal: Seal, held: Option<Report>) -> Option<Seal> {
    let (restarted_below, late_below) = (HIDDEN + 1, Slot(0));
    Some(Seal { restarted_below, late_below, armed: Vec::new(), reports: Vec::from_iter(held), ..seal })
}

fn signers(promise: &Promise) -> Vec<GatewayId> {
    let Backing::Certificate { certificate, .. } = &promise.backing else { panic!("it is not saved") };
    certificate.votes().map(|vote| vote.signer).collect()
}

fn pass_blocks(world: &World, blocks: u64) {
    world.save_in(world.tip().slot + 4, &[]);
    (0..blocks).for_each(|_| drop(world.settle()));
}

pub async fn overview(world: &World) -> Page {
    let state = world.query(Query::OVERVIEW).await.unwrap();
    let page = state.answer.verify(&Query::OVERVIEW, &state.block.value).unwrap();
    let totals = page.totals.unwrap();
    assert_eq!(totals.balances + totals.stakes + totals.pools + totals.burnt, totals.supply);
    page
}

/// The gateways that have less than their whole stake.
pub async fn poorer(world: &World) -> Vec<GatewayId> {
    let gateways = overview(world).await.gateways.into_iter();
    gateways.filter(|gateway| gateway.stake < genesis().stake).map(|gateway| gateway.member.id).collect()
}

/// Claims at a node, and checks that the client sees each step that the ledger takes.
async fn claim(world: &Arc<World>, promise: &Promise, transaction: &Transaction, meanwhile: impl FnOnce()) {
    let node = Node::start(world);
    let client = tidewater_client::Client::new(world.schedule().genesis().clone(), [&node.url]).unwrap();
    let claim = json!({ "promise": promise, "transaction": Hex(transaction.bytes().clone()) });
    let before = client.balance(user().public()).await.unwrap().1;
    assert_eq!(client.fate(promise).await.unwrap(), Fate::Lost);
    assert!(node.rpc().call::<bool>("tw_claim", claim.clone()).await.is_err(), "the first call only reports");
    world.settle();
    assert!(matches!(client.fate(promise).await.unwrap(), Fate::Claimable { .. }), "no stake answers for the promise");
    assert!(node.rpc().call::<bool>("tw_claim", claim).await.unwrap());
    meanwhile();
    pass_blocks(world, 3);
    let amount = genesis().stake / 100;
    assert!(matches!(client.fate(promise).await.unwrap(), Fate::Paid { amount: paid, .. } if paid == amount));
    assert_eq!(client.balance(user().public()).await.unwrap().1, before + amount);
}

pub fn report(world: &World, offence: Offence) -> Result<Outcome, Rejection> {
    world.apply(Request::Report { offence: Arc::new(offence), reporter: gateway_key(0).public() })
}

fn proof(loss: &LostPromise, next: &FinalOpening) -> HiddenSlot {
    let unkept = Unkept::Displaced(Box::new(loss.winner.clone()));
    HiddenSlot { saved: loss.saved.clone(), unkept, next: next.clone(), benched: Vec::new() }
}

#[tokio::test]
async fn the_signers_pay_for_a_hidden_slot_whose_opening_no_node_has() {
    for (version, others) in [(1, 1), (2, 0), (4, 0), (LATEST_RULES, 1)] {
        let world = forgetful(version);
        let (saved, _, transaction) = pass_over(&world, (HIDDEN, HIDDEN + 1), others, unarmed);
        claim(&world, &saved, &transaction, || ()).await;
        assert_eq!(poorer(&world).await, signers(&saved));
        assert!(overview(&world).await.slashings.is_empty());
    }
}

#[tokio::test]
async fn the_cost_moves_to_those_who_hid_a_slot_whenever_its_opening_is_shown() {
    for (version, is_prompt) in [(2, true), (2, false), (4, true), (4, false)] {
        let world = forgetful(version);
        let (loss, next, transaction) = lose_in(&world, HIDDEN, unarmed);
        let hiders = Vec::from_iter((0..11).filter(|id| !signers(&loss.saved).contains(id)).take(3));
        let show_opening = || {
            let arm = |id: &GatewayId| ArmVote::sign(&world.chain, &gateway_key(*id), *id, HIDDEN, Slot(0));
            let culprits = proof(&loss, &next).culprits(&world.schedule(), &Vec::from_iter(hiders.iter().map(arm)));
            culprits.unwrap().into_iter().for_each(|culprit| drop(report(&world, culprit).unwrap()));
        };
        claim(&world, &loss.saved, &transaction, || is_prompt.then(show_opening).unwrap_or(())).await;
        if !is_prompt {
            show_opening();
            world.settle();
        }
        assert_eq!(poorer(&world).await, hiders);
        let page = overview(&world).await;
        let paid_by_liars: u64 = page.slashings.iter().map(|slashing| slashing.paid).sum();
        assert_eq!((paid_by_liars, page.charges[0].paid), (genesis().stake / 100, 0));
    }
}

#[tokio::test]
async fn a_slot_counts_as_hidden_only_if_a_final_opening_took_it_for_unarmed_and_a_saved_promise_lost() {
    let is_valid = |world: &World, hidden| Offence::HiddenSlot(Box::new(hidden)).verify(&world.schedule()).is_ok();
    let world = forgetful(4);
    let (loss, next, _) = lose_in(&world, HIDDEN, unarmed);
    let true_one = proof(&loss, &next);
    assert!(is_valid(&world, true_one.clone()));
    let false_ones = [
        HiddenSlot { saved: Promise { backing: Backing::None, ..loss.saved.clone() }, ..true_one.clone() },
        HiddenSlot { unkept: Unkept::Vacant(world.settle()), ..true_one.clone() },
        HiddenSlot { next: FinalOpening { backing: Backing::None, ..next }, ..true_one },
    ];
    assert!(!false_ones.into_iter().any(|hidden| is_valid(&world, hidden)));

    let world = forgetful(4);
    let armed = |seal, _| Some(Seal { restarted_below: HIDDEN + 1, late_below: Slot(0), ..seal });
    let (loss, next, _) = lose_in(&world, HIDDEN, armed);
    assert!(!is_valid(&world, proof(&loss, &next)));
}

#[tokio::test]
async fn a_clean_handoff_that_goes_round_a_saved_slot_is_paid_for_and_its_opening_convicts() {
    let world = forgetful(4);
    let (last, victim) = (world.save(&world.transactions(1, 0)).0, world.transactions(1, 0));
    let lost = world.fragment(last.header(), HIDDEN, &victim);
    let backing =
        Backing::Certificate { links: Vec::new(), certificate: world.certify(VoteKind::Receipt, lost.header()) };
    let saved = Promise { id: victim[0].id(), index: 1, fragment: *lost.header(), path: Vec::new(), backing };
    let first = world.save_in(HIDDEN + 1, &world.transactions(1, 0)).0;
    world.settle();
    claim(&world, &saved, &victim[0], || ()).await;
    assert_eq!(poorer(&world).await, signers(&saved));

    let arm = |id, slot| ArmVote::sign(&world.chain, &gateway_key(id), id, slot, Slot(1));
    let opening = Opening::new(vec![arm(3, HIDDEN + 1), arm(4, HIDDEN + 1)], Basis::Closing(last.header().header));
    let next = FinalOpening { header: *first.header(), backing: Backing::None, opening };
    let hidden = HiddenSlot { saved, unkept: Unkept::Vacant(world.settle()), next, benched: Vec::new() };
    let culprits = hidden.culprits(&world.schedule(), &[arm(4, HIDDEN), arm(5, HIDDEN)]).unwrap();
    assert_eq!(culprits, [Offence::ConflictingArms { armed: arm(4, HIDDEN), denial: arm(4, HIDDEN + 1) }]);
}

#[tokio::test]
async fn a_final_promise_that_a_sign_off_replaced_is_paid_by_its_checkpoints_signers_but_not_by_its_leader() {
    for (version, others) in [(1, 1), (4, 0), (4, 1)] {
        let world = forgetful(version);
        let wiped = |seal, _| Some(Seal { covers_from: Slot(2), signed_off_below: Slot(2), ..seal });
        let (saved, _, transaction) = pass_over(&world, (Slot(1), Slot(2)), others, wiped);
        let certificate = world.sign_votes(VoteKind::Checkpoint, &saved.fragment, (0..11).collect());
        let promise = Promise { backing: Backing::Certificate { links: Vec::new(), certificate }, ..saved };
        claim(&world, &promise, &transaction, || ()).await;
        let leader = world.schedule().duty(Slot(1)).unwrap().leader;
        assert_eq!(poorer(&world).await, Vec::from_iter((0..11).filter(|id| *id != leader)));
    }
}

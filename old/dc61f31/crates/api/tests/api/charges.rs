//! A sign-off, as a client sees it.

use std::sync::Arc;

use serde_json::{Value, json};
use tidewater_api::Ledger;
use tidewater_client::{
    Client,
    wire::{Evidence, Hex},
};
use tidewater_inbox::{Claim, Fate, Query, Request};
use tidewater_rules::*;

use crate::{
    losses::{lose, wiped_and_signed_off},
    node::Node,
    vectors::pin,
    world::{World, gateway_key, genesis},
};

/// Its first epoch covers all that happens here.
fn new_chain() -> Genesis {
    Genesis { version: 3, grace_ms: 0, lookahead_slots: 40, ..genesis() }
}

/// A promise that a sign-off has lost, and the verdicts on it so far.
struct Holder {
    world: Arc<World>,
    node: Node,
    client: Client,
    loss: LostPromise,
    takeover: FinalOpening,
    transaction: Transaction,
    fates: Vec<Value>,
}

impl Holder {
    fn new() -> Holder {
        Holder::on(new_chain())
    }

    fn on(genesis: Genesis) -> Holder {
        let world = World::of(genesis.clone());
        let node = Node::start(&world);
        let client = Client::new(genesis, [&node.url]).unwrap();
        let (loss, takeover, transaction) = lose(&world, wiped_and_signed_off);
        Holder { world, node, client, loss, takeover, transaction, fates: Vec::new() }
    }

    fn pass_blocks(&self, blocks: u64) {
        self.world.save_in(self.world.tip().slot + 4, &[]);
        (0..blocks).for_each(|_| drop(self.world.settle()));
    }

    fn slash_leader(&self) {
        let gateway = self.world.schedule().duty(Slot(1)).unwrap().leader;
        let arm = |slot| ArmVote::sign(&self.world.chain, &gateway_key(gateway), gateway, slot, Slot(0));
        let offence = Arc::new(Offence::ConflictingArms { armed: arm(Slot(1)), denial: arm(Slot(2)) });
        self.world.apply(Request::Report { offence, reporter: gateway_key(0).public() }).unwrap();
    }

    async fn own_claim(&self) -> Claim {
        let (promise, transaction) = (self.loss.saved.clone(), self.transaction.bytes().to_vec());
        Claim { winner: self.world.promise(promise.index).await.unwrap(), promise, transaction }
    }

    async fn claim(&self) -> bool {
        let claim = json!({ "promise": self.loss.saved, "transaction": Hex(self.transaction.bytes().clone()) });
        self.node.rpc().call::<bool>("tw_claim", claim).await.is_ok()
    }

    async fn fate(&mut self) -> Fate {
        let promise = &self.loss.saved;
        let result: Value = self.node.rpc().call("tw_fate", json!({ "promise": promise })).await.unwrap();
        self.fates.push(json!({ "promise": promise, "result": result }));
        self.client.fate(promise).await.unwrap()
    }
}

#[tokio::test]
async fn a_sign_off_convicts_nobody_and_is_paid_for_in_either_window() {
    let mut prompt = Holder::new();
    let absent = Vec::from_iter(prompt.world.certify(VoteKind::Receipt, &prompt.loss.saved.fragment).votes());
    let gateway = absent[0].signer;
    assert_eq!(prompt.fate().await, Fate::Lost);
    assert!(!prompt.claim().await, "the first call only reports the sign-off");
    assert!(prompt.claim().await);
    prompt.pass_blocks(1);
    let Fate::Claimed { closes_height, .. } = prompt.fate().await else { panic!("no claim") };
    assert!(!prompt.client.is_late(closes_height).await.unwrap());
    prompt.pass_blocks(2);
    assert_eq!(prompt.fate().await, Fate::Paid { gateway, amount: new_chain().stake / 100 });
    assert!(prompt.client.offences().await.unwrap().is_empty());

    let mut late = Holder::new();
    let (loss, takeover) = (Box::new(late.loss.clone()), Box::new(late.takeover.clone()));
    let proof = Evidence::Offence(Arc::new(Offence::SignedOff { witness: gateway, loss, takeover }));
    assert!(late.node.rpc().report(proof).await.unwrap().is_none());
    late.pass_blocks(3);
    let first_end = late.world.query(Query::PENALTIES).await.unwrap().block.value.height;
    let closes_height = Some(first_end + 86_400);
    assert_eq!(late.fate().await, Fate::Claimable { gateway, closes_height });

    // A signer that is caught lying pays ahead of the charge, until its own first window has closed too.
    let mut beside_a_liar = Holder::new();
    beside_a_liar.claim().await;
    let liar = absent[3].signer;
    let arm = |slot| ArmVote::sign(&late.world.chain, &gateway_key(liar), liar, slot, Slot(0));
    let lie = Evidence::Offence(Arc::new(Offence::ConflictingArms { armed: arm(Slot(1)), denial: arm(Slot(2)) }));
    assert!(beside_a_liar.node.rpc().report(lie).await.unwrap().is_some());
    for blocks in [1, 2] {
        beside_a_liar.pass_blocks(blocks);
        assert!(matches!(beside_a_liar.fate().await, Fate::Claimable { gateway, .. } if gateway == liar));
    }

    assert!(late.claim().await);
    late.pass_blocks(1);
    assert_eq!(late.fate().await, Fate::Claimed { gateway, closes_height });
    assert!(late.client.is_late(closes_height).await.unwrap());
    let (raised, overdue) = (after_a_liars_claim().await, in_a_slashings_late_window().await);
    let fates = [prompt.fates, late.fates, beside_a_liar.fates, raised, overdue].concat();
    pin("charges.json", json!({ "genesis": new_chain(), "fates": fates }));
}

/// The slashed leader claims for the promise with its receipts left out. The holder's client still claims the rest.
async fn after_a_liars_claim() -> Vec<Value> {
    let mut holder = Holder::new();
    let saved = holder.loss.saved.clone();
    holder.slash_leader();
    holder.loss.saved.backing = Backing::None;
    assert!(holder.claim().await);
    for blocks in [1, 2] {
        holder.pass_blocks(blocks);
        holder.loss.saved.backing = Backing::None;
        assert!(matches!(holder.fate().await, Fate::Claimed { .. } | Fate::Paid { .. }));
        holder.loss.saved = saved.clone();
        assert!(matches!(holder.fate().await, Fate::Claimable { .. }));
    }
    assert!(holder.claim().await);
    holder.pass_blocks(1);
    assert!(matches!(holder.fate().await, Fate::Claimed { .. }));
    holder.fates
}

/// The promise is only signed, so no charge can pay for it sooner.
async fn in_a_slashings_late_window() -> Vec<Value> {
    let mut holder = Holder::new();
    holder.slash_leader();
    holder.loss.saved.backing = Backing::None;
    holder.pass_blocks(3);
    assert!(holder.claim().await);
    holder.pass_blocks(1);
    let Fate::Claimed { gateway, closes_height } = holder.fate().await else { panic!("no claim") };
    assert_eq!(gateway, holder.world.schedule().duty(Slot(1)).unwrap().leader);
    assert!(holder.client.is_late(closes_height).await.unwrap());
    holder.fates
}

#[tokio::test]
async fn before_version_5_a_promise_is_called_claimable_though_its_pool_is_full() {
    let mut holder = Holder::on(Genesis { version: 4, ..new_chain() });
    holder.slash_leader();
    holder.loss.saved.backing = Backing::None;
    holder.world.flood(holder.own_claim().await, 250_000);
    holder.world.settle();
    assert!(!holder.claim().await && matches!(holder.fate().await, Fate::Claimable { .. }));
}

/// The slashed leader fills the places for signed promises.
#[tokio::test]
async fn a_promise_is_claimable_only_while_its_pool_has_a_place_for_it() {
    let genesis = Genesis { version: 5, ..new_chain() };
    let mut holder = Holder::on(genesis.clone());
    holder.slash_leader();
    let receipts = std::mem::replace(&mut holder.loss.saved.backing, Backing::None);
    let claim = holder.own_claim().await;
    holder.world.flood(claim.clone(), 249_999);
    holder.world.settle();
    assert!(matches!(holder.fate().await, Fate::Claimable { .. }));
    holder.world.flood(claim, 1);
    holder.world.settle();
    assert_eq!((holder.claim().await, holder.fate().await), (false, Fate::Lost));
    holder.loss.saved.backing = receipts;
    assert!(matches!(holder.fate().await, Fate::Claimable { .. }) && holder.claim().await);
    pin("full-pool.json", json!({ "genesis": genesis, "fates": holder.fates }));
}

#[tokio::test]
async fn a_prompt_claim_is_paid_promptly_beside_an_earlier_slashing() {
    let mut holder = Holder::new();
    holder.slash_leader();
    holder.pass_blocks(3);
    assert!(holder.claim().await);
    holder.pass_blocks(3);
    assert!(matches!(holder.fate().await, Fate::Paid { amount, .. } if amount == new_chain().stake / 100));
}

#[tokio::test]
async fn a_late_claim_is_taken_though_the_search_for_proofs_fails() {
    let mut holder = Holder::new();
    holder.slash_leader();
    holder.pass_blocks(3);
    holder.world.quirks.lock().unwrap().gives_no_stretch = true;
    assert!(holder.claim().await && holder.world.quirks.lock().unwrap().stretches == 1);
    holder.pass_blocks(1);
    assert!(matches!(holder.fate().await, Fate::Claimed { .. }));
}

#[tokio::test]
async fn the_claims_within_one_block_share_a_query() {
    let holder = Holder::new();
    for _ in 0..3 {
        holder.claim().await;
    }
    assert_eq!(holder.world.quirks.lock().unwrap().queries, 1);
}

//! A promise whose leader is slashed just before the ledger stops taking evidence about its slot.

use std::sync::Arc;

use serde_json::{Value, json};
use tidewater_client::{Client, wire::Judgement};
use tidewater_inbox::{Fate, Request};
use tidewater_rules::*;

use crate::{
    node::Node,
    vectors::pin,
    world::{World, gateway_key, genesis},
};

/// The promise is claimable up to the block at `last_height`, and lost from the next.
async fn expires_after(version: u32, last_height: u64, vectors: &str) {
    let genesis = Genesis { version, block_ms: 600_000, epoch_slots: 10_000, lookahead_slots: 700, ..genesis() };
    let world = World::of(genesis.clone());
    let node = Node::start(&world);
    let client = Client::new(genesis.clone(), [&node.url]).unwrap();
    let (kept, _) = world.save(&world.transactions(1, 1));
    world.save(&world.transactions(1, 1));
    let promise = world.log.promise(1, Level::Saved).unwrap();
    world.fork(kept.header(), &world.transactions(1, 1));
    let offence = Arc::new(Offence::ConflictingHeaders(*world.log.fragment_at(1).unwrap().header(), promise.fragment));
    let settle = |height: u64| {
        world.save_in(Slot(300 * height), &[]);
        world.settle();
    };
    (1..last_height).for_each(settle);
    world.apply(Request::Report { offence, reporter: gateway_key(0).public() }).unwrap();

    let mut fates = Vec::new();
    for height in [last_height, last_height + 1] {
        settle(height);
        let fate = client.fate(&promise).await.unwrap();
        assert!(if height == last_height { matches!(fate, Fate::Claimable { .. }) } else { fate == Fate::Lost });
        let result: Value = node.rpc().call("tw_fate", json!({ "promise": promise })).await.unwrap();
        fates.push(json!({ "promise": promise, "result": result }));
    }
    let judgement: Judgement = serde_json::from_value(fates[1]["result"].clone()).unwrap();
    let mut unsigned = SignedBlock::clone(judgement.horizon.as_ref().unwrap());
    unsigned.value.tip.position.slot = Slot(0);
    for horizon in [None, Some(judgement.block.clone()), Some(Arc::new(unsigned))] {
        assert!(Judgement { horizon, ..judgement.clone() }.derive(&promise, &world.schedule()).is_err());
    }
    pin(vectors, json!({ "genesis": genesis, "fates": fates }));
}

#[tokio::test]
async fn a_promise_is_lost_from_the_end_of_the_day_after_its_own() {
    expires_after(3, 2 * 144 - 1, "expiry.json").await;
}

/// The first epoch ends at slot 10,700, and is kept for 7,800 more.
#[tokio::test]
async fn without_late_windows_a_promise_is_lost_once_its_epoch_is_forgotten() {
    expires_after(2, 18_500 / 300, "short-expiry.json").await;
}

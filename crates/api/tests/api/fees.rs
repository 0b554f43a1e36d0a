//! The vectors of fees.

use serde_json::{Value, json};
use tidewater_api::Ledger;
use tidewater_inbox::{BILL_BLOCKS, Covers, Query, Request, Total};

use crate::{
    vectors::pin,
    world::{World, gateway_key, genesis},
};

#[tokio::test]
async fn vectors() {
    let mut genesis = tidewater_rules::Genesis { version: tidewater_rules::MONEY_RULES, ..genesis() };
    genesis.charge_fees(1 << 55);
    let world = World::of(genesis.clone());
    let (fragment, _) = world.save(&world.transactions(3, 100_000));
    world.leave_genesis_epoch();
    world.settle();
    let (slot, bytes) = (fragment.header().slot, fragment.entries().bytes().len() as u64);
    let total = Total { gateway: 3, slot, covers: Covers::Fragment(fragment.id().hash), bytes }
        .sign(&world.chain, &gateway_key(3));
    world.apply(Request::Totals(vec![total])).unwrap();
    (0..=BILL_BLOCKS).for_each(|_| drop(world.settle()));
    let state = json!(world.query(Query::FEES).await.unwrap());

    let document: Value = serde_json::from_str(include_str!("../../openrpc.json")).unwrap();
    let schema = json!({ "allOf": [{ "$ref": "#/components/schemas/Item" }], "components": document["components"] });
    state["answer"]["items"]
        .as_array()
        .unwrap()
        .iter()
        .for_each(|item| jsonschema::draft7::validate(&schema, item).unwrap());
    let chain = world.chain.hash;
    pin(
        "fees.json",
        json!({ "genesis": genesis, "chain": chain, "total": total, "query": Query::FEES, "state": state }),
    );
}

//! The client against gateways that fail, stall and lie.

use std::time::Duration;

use tidewater_client::{Error, Fate, Preconfirmation, Verifier};
use tidewater_rules::{Backing, Level, Promise, Refusal};

use crate::{
    node::{Conduct, Node, client},
    world::{World, genesis, user},
};

const SHORT: Duration = Duration::from_millis(100);

#[tokio::test]
async fn a_client_moves_past_every_kind_of_bad_gateway() {
    let world = World::new();
    world.save(&world.transactions(1, 0));
    world.leave_genesis_epoch();
    let conducts = [Conduct::Honest, Conduct::Ignoring, Conduct::Swapping, Conduct::Refusing(Refusal::BadSignature)];
    let [dead, ignoring, swapping, refusing] = conducts.map(|conduct| Node::start(&world).acting(conduct));
    let honest = Node::start(&world);
    let client = client(&[&dead, &ignoring, &swapping, &refusing, &honest]).with_patience(SHORT);
    drop(dead);
    let (transaction, promise) = client.send(&user(), 1, b"hello", Level::Saved).await.unwrap();
    assert_eq!((promise.id, promise.index, promise.level()), (transaction.id(), 1, Level::Saved));
    assert_eq!(client.submit(&transaction, Level::Saved).await.unwrap(), promise, "a repeat gets the same position");

    let printed = serde_json::to_string(&client.preconfirmation(promise, Some(&transaction)).await.unwrap()).unwrap();
    Preconfirmation::from_json(&printed).unwrap().verify(&Verifier::new(genesis())).unwrap();
}

#[tokio::test]
async fn a_refusal_is_reported_only_if_no_gateway_may_have_taken_it() {
    let world = World::new();
    let [ignoring, refusing] =
        [Conduct::Ignoring, Conduct::Refusing(Refusal::Expired)].map(|c| Node::start(&world).acting(c));
    let transaction = &world.transactions(1, 0)[0];
    let refused = client(&[&refusing]).submit(transaction, Level::Saved).await;
    assert!(matches!(refused, Err(Error::Refused(Refusal::Expired))), "{refused:?}");
    let both = client(&[&ignoring, &refusing]).with_patience(SHORT).with_timeout(4 * SHORT);
    assert!(matches!(both.submit(transaction, Level::Saved).await, Err(Error::Unknown { .. })));

    world.save(std::slice::from_ref(transaction));
    assert_eq!(client(&[&refusing]).submit(transaction, Level::Saved).await.unwrap().index, 0, "expired, but ordered");
}

#[tokio::test]
async fn a_wait_for_settlement_outlives_the_gateway_and_a_lost_position() {
    let world = World::new();
    let (first, _) = world.save(&world.transactions(1, 0));
    let (doomed, other) = (Node::start(&world), Node::start(&world));
    let (client, transaction) = (client(&[&doomed, &other]), &world.transactions(1, 0)[0]);
    let upsets = async {
        world.log.watch().wait_for(|now| now.saved == 2).await.unwrap();
        drop(doomed);
        world.fork(first.header(), &world.transactions(1, 0));
        world.settle();
        world.log.watch().wait_for(|now| now.saved == 3).await.unwrap();
        world.settle();
    };
    let promise = tokio::join!(client.submit(transaction, Level::Settled), upsets).0.unwrap();
    assert_eq!((promise.id, promise.index, promise.level()), (transaction.id(), 2, Level::Settled));
    assert_eq!(client.lookup(transaction.id()).await.unwrap(), Some(promise));
}

#[tokio::test]
async fn a_promise_shown_to_one_client_alone_convicts_and_is_paid() {
    let world = World::new();
    let (node, victim) = (Node::start(&world), world.transactions(1, 0));
    let (first, _) = world.save(&world.transactions(1, 0));
    let hidden = world.fragment(first.header(), 1, &victim);
    let lost =
        Promise { id: victim[0].id(), index: 1, fragment: *hidden.header(), path: Vec::new(), backing: Backing::None };
    let (kept, client) = (world.transactions(1, 0), client(&[&node]));
    let kept_promise = client.submit(&kept[0], Level::Saved).await.unwrap();
    world.settle();
    assert_eq!(client.fate(&lost).await.unwrap(), Fate::Lost);
    assert!(client.report(&kept_promise).await.unwrap().is_none());
    assert_eq!(client.claim(&kept_promise, &kept[0]).await.unwrap(), Fate::Settled);

    let before = client.balance(user().public()).await.unwrap().1;
    let gateway = world.schedule().duty(1).unwrap().leader;
    let block_after_the_claim = async {
        while world.claims() == 0 {
            tokio::time::sleep(SHORT).await;
        }
        world.settle();
    };
    let fate = tokio::join!(client.claim(&lost, &victim[0]), block_after_the_claim).0.unwrap();
    assert_eq!(fate, Fate::Claimed { gateway, closes_height: None });
    world.save_in(5, &[]);
    (0..3).for_each(|_| drop(world.settle()));
    let amount = client.payment(&lost).await.unwrap();
    assert!(amount > 0);
    assert_eq!(client.balance(user().public()).await.unwrap().1, before + amount);
    assert_eq!(client.claim(&lost, &victim[0]).await.unwrap(), Fate::Paid { gateway, amount });
    assert_eq!(client.offences().await.unwrap()[0].offender, gateway);
}

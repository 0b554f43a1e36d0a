//! The ledger's state, given orders with edits that their senders have signed, while the chain runs.
//!
//! Money is conserved, a refusal changes nothing, and a replica that restarts from a snapshot stays in step.
#![no_main]

#[allow(dead_code)]
#[path = "../../../crates/inbox/tests/ledger/world.rs"]
mod world;

use std::sync::LazyLock;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_fuzz::edits;
use tidewater_inbox::{Action, DAY_MS, OwnerAction, OwnerOrder, Request, StallRequest};
use tidewater_rules::{ArmVote, Incarnation, LATEST_RULES, Offence, Post, Slot, Terms, encode};
use tidewater_sim::Credulous;
use world::{REPLICA, REPORTER, STAKE, TREASURY, World, key, public, registration};

const GENESIS_VERSION: u32 = LATEST_RULES;
const FOUNDERS: u32 = 10;
const NODES: u32 = 13;
const OWNER: u32 = 6_000;

/// A chain of each version. Every node has money, and every other founder has an owner.
static WORLDS: LazyLock<Vec<World>> = LazyLock::new(|| {
    Vec::from_iter((1..=LATEST_RULES).map(|version| {
        let mut world = World::of_version(version, FOUNDERS);
        restart(&mut world);
        for node in 0..NODES {
            world.order(TREASURY, Action::Transfer { to: public(node), amount: 2 * STAKE }).unwrap();
        }
        for founder in (0..FOUNDERS).step_by(2) {
            world.order(founder, Action::NameOwner(Some(public(OWNER)))).unwrap();
        }
        world.run(50);
        world
    }))
});

/// The world signs with the key of an id's number, which a gateway that has joined need not have.
fn restart(world: &mut World) {
    world.restart();
    world.state = world.state.clone().with_scheme(&Credulous);
}

/// Unlike [`World::run`], it goes on if the ledger refuses a leader's batch.
fn run(world: &mut World, slots: u8) {
    for _ in 0..slots {
        world.idle(1);
        if world.schedule().duty(world.now).is_ok() {
            world.extend(&[]);
            let tip = world.state.tip().position();
            let unposted = Vec::from_iter(world.log.iter().filter(|fragment| fragment.id().position > tip).cloned());
            _ = world.post(&unposted);
        }
    }
}

/// The value as it was, if the edit leaves nothing that decodes.
fn edited<T: BorshSerialize + BorshDeserialize>(value: T, edit: &[u8]) -> T {
    let mut bytes = encode(&value);
    edits(edit, 1).for_each(|(_, edit)| edit.apply(&mut bytes));
    borsh::from_slice(&bytes).unwrap_or(value)
}

fn request(world: &World, kind: u8, node: u32, other: u32, edit: &[u8]) -> Request {
    let (chain, state, signer) = (&world.chain, &world.state, &key(node));
    let order = |action| {
        let nonce = state.account(&public(node)).map_or(0, |account| account.nonce);
        let id = BorshDeserialize::deserialize(&mut &[nonce as u8; 32][..]).unwrap();
        let (id, nonce, action) = edited((id, nonce, action), edit);
        Request::named_order(chain, signer, id, nonce, action)
    };
    let decision = |action| {
        let gateway = state.gateways().find(|gateway| gateway.member.id == node);
        let name = gateway.map(|gateway| gateway.member.name.clone()).unwrap_or_default();
        let (number, until_ms) = (gateway.map_or(0, |_| state.ownership(node).1.orders), world.time_ms() + DAY_MS);
        let order = edited(OwnerOrder { owner: public(OWNER), gateway: node, name, number, until_ms, action }, edit);
        Request::OwnerOrder { signature: order.sign(chain, &key(OWNER)), order }
    };
    let Action::Register { stake, name, zone, address, api } = registration(node) else { unreachable!() };
    let terms = Terms { rules: LATEST_RULES, ..world.schedule().newest_terms() };
    // For the newest rules, for the terms in force, or for another stake.
    let vote = state.adoption().vote_for(match other % 3 {
        0 => terms.clone(),
        1 => world.schedule().newest_terms(),
        _ => Terms { stake: STAKE + u64::from(other), ..terms.clone() },
    });
    match kind % 24 {
        0 => order(registration(node)),
        1 => order(Action::RegisterOwned { owner: public(OWNER), stake, name, zone, address, api }),
        2 => order(Action::ChangeAddress { address, api }),
        3 => order(Action::Leave),
        4 => order(Action::Rejoin),
        5 => order(Action::Withdraw),
        6 => order(Action::Transfer { to: public(other), amount: STAKE }),
        7 => order(Action::Adopt(terms)),
        8 => order(Action::Enqueue { amount: 5, payload: vec![1] }),
        9 => order(Action::NameOwner((other > 0).then(|| public(OWNER)))),
        10 => decision(OwnerAction::Leave),
        11 => decision(OwnerAction::Rejoin),
        12 => decision(OwnerAction::Withdraw { to: public(other) }),
        13 => decision(OwnerAction::Adopt(terms)),
        14 => decision(OwnerAction::ReplaceKey { key: public(other), address, api }),
        15 => decision(OwnerAction::HandOver { owner: public(other) }),
        16 => {
            let (rules, height) = edited((LATEST_RULES, state.height()), edit);
            Request::readiness(chain, &key(if other == 0 { REPLICA } else { node }), rules, height)
        }
        17 => {
            let folder = Incarnation { number: other.into(), ..Incarnation::default() };
            Request::incarnation(chain, signer, Some(edited(folder, edit)))
        }
        18 => {
            let (slot, round) = edited((world.now, state.board(None).map_or(0, |board| board.round)), edit);
            Request::Stall(StallRequest::sign_off(chain, signer, slot, round))
        }
        19 => Request::Stall(StallRequest::Post(Post::halt(chain, signer, edited(world.now, edit)))),
        20 => order(Action::Vote(vote)),
        21 => decision(OwnerAction::Vote(vote)),
        22 => {
            let awaiting = state.gateways().find(|gateway| gateway.awaits(&public(node)));
            let name = awaiting.map_or(name, |gateway| gateway.member.name.clone());
            let (name, rules, height) = edited((name, LATEST_RULES, state.height()), edit);
            Request::consent(chain, signer, &name, rules, height)
        }
        _ => {
            let arm = |slot| ArmVote::sign(chain, signer, node, slot, Slot(0));
            let offence = Offence::ConflictingArms { armed: arm(world.now), denial: arm(world.now + 1) };
            Request::Report { offence: edited(offence, edit).into(), reporter: public(REPORTER) }
        }
    }
}

/// A step lets time pass, or has one node or all of them send a request.
fn step(world: &mut World, &[flags, kind, nodes, ref edit @ ..]: &[u8; 16]) {
    let (node, other) = (u32::from(nodes) % NODES, u32::from(nodes) / NODES % NODES);
    let senders = match flags % 8 {
        0 => return world.idle((kind % 20).into()),
        1 | 2 => return run(world, kind % 20),
        3 | 4 => 0..NODES,
        _ => node..node + 1,
    };
    for node in senders {
        _ = world.request(request(world, kind, node, other, if flags < 128 { &[] } else { edit }));
    }
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let [version, restart_at, steps @ ..] = input else { return };
    let steps = &steps.as_chunks().0[..(steps.len() / 16).min(12)];
    let (before, after) = steps.split_at(usize::from(*restart_at) % (steps.len() + 1));
    let mut world = WORLDS[usize::from(*version) % WORLDS.len()].clone();
    before.iter().for_each(|bytes| step(&mut world, bytes));
    let mut restarted = world.clone();
    restart(&mut restarted);
    for world in [&mut world, &mut restarted] {
        after.iter().for_each(|bytes| step(world, bytes));
        run(world, 2);
    }
    assert!(encode(&world.state) == encode(&restarted.state));
});

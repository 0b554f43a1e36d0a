//! Seeded mutations of valid input: none may panic, and none may pass for something that was not signed.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tidewater_inbox::{Action, BatchCheck, Command, Posting, Query, Request};

use crate::{
    slashing::Lie,
    world::{STAKE, TREASURY, public},
};

/// The mutations of `value` that still decode.
fn mutants<T: BorshSerialize + BorshDeserialize + PartialEq>(value: &T) -> Vec<T> {
    let (mut rng, bytes) = (StdRng::seed_from_u64(7), borsh::to_vec(value).unwrap());
    let mutate = |_| {
        let (mut bytes, at) = (bytes.clone(), rng.random_range(0..bytes.len()));
        match rng.random_range(0..4) {
            0 => bytes.truncate(at),
            1 => bytes[at..].iter_mut().take(8).for_each(|byte| *byte = 255),
            _ => bytes[at] ^= 1 << rng.random_range(0..8),
        }
        borsh::from_slice(&bytes).ok().filter(|mutant| mutant != value)
    };
    let mutants: Vec<T> = (0..1_500).filter_map(mutate).collect();
    assert!(mutants.len() > 100);
    mutants
}

#[test]
fn mutated_requests_are_refused() {
    let lie = Lie::new(3, 3).exposed();
    let (world, offence) = (&lie.world, Arc::new(lie.proof.clone()));
    let order = world.sign_order(TREASURY, Action::Transfer { to: public(1), amount: STAKE });
    let report = Request::Report { offence: offence.clone(), reporter: public(1) };
    for request in [order, report, Request::Claims(lie.claims(true)[..1].to_vec())] {
        assert_eq!(serde_json::from_str::<Request>(&serde_json::to_string(&request).unwrap()).unwrap(), request);
        for command in mutants(&request).into_iter().filter_map(|mutant| mutant.check(world.schedule()).ok()) {
            match command {
                Command::Slash { offence: accepted, .. } => assert_eq!(accepted, offence),
                Command::Claims(losses) => assert!(losses.iter().all(Result::is_err)),
                other => panic!("accepted {other:?}"),
            }
        }
    }
}

#[test]
fn mutated_postings_queries_and_answers_mislead_nobody() {
    let world = Lie::new(1, 1).exposed().world;
    let posting: Posting = world.posting(&world.log[1]);
    assert!(mutants(&posting).iter().all(|mutant| BatchCheck::new(world.schedule(), mutant).is_err()));

    let (query, block) = (Query::account(public(TREASURY)), world.state.block().unwrap());
    let answer = world.state.answer(&query).unwrap();
    assert!(mutants(&answer).into_iter().all(|mutant| mutant.verify(&query, block).is_err()));
    assert!(mutants(&query).iter().all(|mutant| world.state.answer(mutant).unwrap().verify(mutant, block).is_ok()));
}

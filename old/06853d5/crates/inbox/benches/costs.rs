//! What the ledger's checks and commands cost on one core: `cargo bench -p tidewater-inbox`.

#[allow(dead_code)]
#[path = "../tests/ledger/world.rs"]
mod world;

use std::time::Instant;

use tidewater_inbox::{Command, Loss, Request, check_batch};
use tidewater_rules::{Hash, Offence, Segment, Transaction, Verify, VoteKind, encode};
use world::{REPORTER, World, key};

fn timed<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = work();
    println!("{:>9.2} ms  {what}", start.elapsed().as_secs_f64() * 1e3);
    result
}

fn main() {
    batches();
    claims();
}

/// Twelve seconds at 40,000 transactions a second, in fragments of 100.
fn batches() {
    let mut world = World::new(64);
    let sign = |n| Transaction::sign(&world.chain, &key(100), n, 20, &[0; 82]).unwrap();
    let entries = Vec::from_iter((0..100).map(sign));
    for _ in 0..6 {
        world.idle(1);
        (0..800).for_each(|_| drop(world.extend(&entries)));
    }
    let posting = world.posting(&world.log[world.log.len() - 1]);
    let bytes = encode(&Segment { fragments: world.log.clone(), certificates: Vec::new() });
    let batch: Segment = timed("decode and hash a block of data", || borsh::from_slice(&bytes).unwrap());
    let summary = timed("check it", || check_batch(world.schedule(), &posting, &batch).unwrap());
    println!("{} bytes of data give a summary of {}", bytes.len(), encode(&summary).len());
    let now = world.time_ms();
    timed("apply the summary", || world.state.apply(Command::Batch(summary), now).unwrap());
}

fn claims() {
    let mut world = World::new(64);
    world.idle(1);
    let opening = world.extend(&[]);
    let entries = |sender| Vec::from_iter((0..4_000).map(|n| world.transaction(sender, n)));
    let (won, lost) = (entries(100), entries(101));
    let (winner, loser) = (world.extend(&won), world.fragment(1, opening.header(), &lost));
    world.report(&Offence::ConflictingHeaders(*winner.header(), *loser.header()), REPORTER).unwrap();
    world.run(3);
    let claims = world.claims(&loser, &world.backing(VoteKind::Receipt, &loser), &winner);
    println!("4,000 claims take {} bytes", encode(&claims).len());
    let promises = claims.iter().flat_map(|claim| claim.winner.iter().chain([&claim.promise]));
    timed("verify their promises one by one", || promises.for_each(|p| p.verify(world.schedule()).unwrap()));
    let command = timed("check them as one request", || Request::Claims(claims).check(world.schedule()).unwrap());
    println!("their command takes {} bytes", encode(&command).len());

    let Command::Claims(losses) = command else { unreachable!() };
    let (loss, now) = (losses[0].clone().unwrap(), world.time_ms());
    let many = (0..250_000u32).map(|n| Ok(Loss { id: Hash::of(&n.to_le_bytes()), ..loss.clone() })).collect();
    timed("apply 250,000 claims", || world.state.apply(Command::Claims(many), now).unwrap());
    timed("seal a block over them", || world.state.apply(Command::Seal { entropy: Hash::ZERO }, now + 4_000).unwrap());
}

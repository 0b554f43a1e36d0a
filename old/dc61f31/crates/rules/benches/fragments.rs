//! What a transaction costs a node apart from its signature, in nanoseconds on one core:
//! `cargo bench -p tidewater-rules --bench fragments`.

use std::{hint::black_box, time::Instant};

use tidewater_rules::{Batch, ChainId, Entries, Hash, SecretKey, Slot, Transaction, merkle};

fn best<T>(transactions: usize, run: impl Fn() -> T) -> f64 {
    let time = |_| {
        let start = Instant::now();
        (0..8).for_each(|_| drop(black_box(run())));
        start.elapsed()
    };
    (0..200).map(time).min().unwrap().as_secs_f64() * 1e9 / (8 * transactions) as f64
}

fn main() {
    fastrand::seed(1);
    let (chain, key) = (ChainId::new(Hash::ZERO), SecretKey::from_seed([1; 32]));
    let payload = || {
        vec![
            7;
            match fastrand::u8(..20) {
                0..12 => 48,
                12..19 => 96,
                _ => 400,
            }
        ]
    };
    println!("{:>12}{:>10}{:>10}{:>10}{:>10}", "transactions", "ids", "root", "one path", "collect");
    for size in [1, 4, 8, 16, 40, 80, 512] {
        let sign = |nonce| Transaction::sign(&chain, &key, nonce as u64, Slot(1), &payload()).unwrap();
        let entries = Entries::from_iter(&(0..size).map(sign).collect::<Vec<_>>());
        let tree = merkle::Tree::new(entries.ids());
        let (root, path) = (tree.root(), tree.path(0..1));
        println!(
            "{size:>12}{:>10.0}{:>10.0}{:>10.0}{:>10.0}",
            best(size, || Entries::parse(entries.bytes().clone())),
            best(size, || merkle::root(entries.ids())),
            best(1, || assert!(merkle::includes(&root, size, 0, &entries.ids()[0], &path))),
            best(size, || entries.collect(&chain, &mut Batch::default())),
        );
    }
}

//! What signatures cost on one core, in microseconds: `cargo bench -p tidewater-rules --bench signatures [FILTER]`.
//!
//! The implementations take turns on the same input, and each figure is the mean over 16 batches of the best time.
//! `--alone` times only the first.

use std::{
    hint::black_box,
    time::{Duration, Instant},
};

use tidewater_rules::{Batch, ChainId, Hash, Purpose, SecretKey, ed25519};

/// Batches in each row, so that neither the caches nor the branch predictor learn the input.
const VARIANTS: usize = 16;
const SENDERS: f64 = 3e6;

fn key(number: u64) -> SecretKey {
    SecretKey::from_seed(Hash::of(&number.to_le_bytes()).0)
}

fn batch(chain: &ChainId, purpose: Purpose, signers: impl Iterator<Item = u64>) -> Batch {
    let mut batch = Batch::default();
    for signer in signers.map(key) {
        let bytes = match (purpose, fastrand::u8(..20)) {
            (Purpose::Transaction, 0..12) => 61 + 48,
            (Purpose::Transaction, 12..19) => 61 + 96,
            (Purpose::Transaction, _) => 61 + 400,
            _ => 44,
        };
        let message: Vec<u8> = (0..bytes).map(|_| fastrand::u8(..)).collect();
        let signature = signer.sign(purpose, chain, &message);
        batch.push(purpose, signer.public(), message, signature);
    }
    batch
}

fn is_filtered_out(name: &str) -> bool {
    std::env::args().skip(1).any(|filter| !filter.starts_with("--") && !format!("{name}$").contains(&filter))
}

/// Checks about as many batches as a witness does in one slot at the peak, each once, and prints the median time.
fn stream(chains: &[ChainId], make: impl Fn(usize) -> Batch) {
    const NAME: &str = "users, Zipf, stream of 100";
    if is_filtered_out(NAME) {
        return;
    }
    let batches = Vec::from_iter((0..800).map(|_| make(100)));
    print!("{NAME:<28}");
    for chain in chains {
        let time = |batch: &Batch| {
            let start = Instant::now();
            batch.verify(chain).unwrap();
            start.elapsed()
        };
        let mut times = Vec::from_iter(batches.iter().map(time));
        times.sort();
        print!("{:>12.1}", times[times.len() / 2].as_secs_f64() * 1e6);
    }
    println!();
}

fn row(name: &str, chains: &[ChainId], mut make: impl FnMut() -> Batch, run: impl Fn(&ChainId, &Batch)) {
    if is_filtered_out(name) {
        return;
    }
    let alone = std::env::args().any(|flag| flag == "--alone");
    let (chains, repeats) = if alone { (&chains[..1], 10) } else { (chains, 1) };
    let batches: Vec<Batch> = (0..VARIANTS).map(|_| make()).collect();
    let mut sweep = vec![0_u8; if name.ends_with("cold") { 96 << 20 } else { 0 }];
    let mut best = vec![[Duration::MAX; VARIANTS]; chains.len()];
    for _ in 0..if sweep.is_empty() { repeats * (200 / batches[0].0.len()).clamp(3, 21) } else { 3 } {
        for (chain, best) in chains.iter().zip(&mut best) {
            for (batch, best) in batches.iter().zip(best) {
                sweep.iter_mut().step_by(64).for_each(|byte| *byte += black_box(0));
                let start = Instant::now();
                run(chain, batch);
                *best = start.elapsed().min(*best);
            }
        }
    }
    print!("{name:<28}");
    best.iter()
        .for_each(|best| print!("{:>12.1}", best.iter().sum::<Duration>().as_secs_f64() * 1e6 / VARIANTS as f64));
    println!();
}

fn main() {
    fastrand::seed(1);
    let chain = ChainId::new(Hash::ZERO);
    let (names, chains): (Vec<_>, Vec<_>) =
        ed25519::all().map(|(name, scheme)| (name, chain.with_scheme(scheme))).unzip();
    let passes = |chain: &ChainId, batch: &Batch| batch.verify(chain).unwrap();
    let zipf = |size| batch(&chain, Purpose::Transaction, (0..size).map(|_| SENDERS.powf(fastrand::f64()) as u64));
    let distinct = |size| batch(&chain, Purpose::Transaction, (0..size).map(|_| fastrand::u64(..)));
    println!("{:<28}{}", "", String::from_iter(names.iter().map(|name| format!("{name:>12}"))));
    for size in [1, 2, 4, 6, 16, 40, 64, 128, 256, 512, 2048] {
        row(&format!("users, Zipf, {size}"), &chains, || zipf(size), passes);
    }
    // A row repeats its batches, so the engines come to know all their keys. A stream has as many new ones as real traffic.
    stream(&chains, zipf);
    for size in [64, 512] {
        row(&format!("users, distinct, {size}"), &chains, || distinct(size), passes);
    }
    for size in [1, 2, 6, 16, 34, 64] {
        row(&format!("gateways, {size}"), &chains, || batch(&chain, Purpose::Receipt, 0..size), passes);
    }
    // The caches are emptied before each check, as they are when many nodes share a machine.
    for size in [1, 6, 16] {
        row(&format!("gateways, {size}, cold"), &chains, || batch(&chain, Purpose::Receipt, 0..size), passes);
    }
    for size in [6, 16] {
        row(&format!("users, {size}, cold"), &chains, || distinct(size), passes);
    }
    for (bad, size) in [(1, 16), (1, 64), (1, 512), (64, 64)] {
        let spoilt = || {
            let mut batch = zipf(size);
            batch.0[..bad].iter_mut().for_each(|check| check.signature.0[32] ^= 1);
            fastrand::shuffle(&mut batch.0);
            batch
        };
        let finds = |chain: &ChainId, batch: &Batch| assert_eq!(chain.failures(&batch.0).len(), bad);
        row(&format!("finding {bad} bad of {size}"), &chains, spoilt, finds);
    }
    let signer = key(0);
    let signs =
        |chain: &ChainId, batch: &Batch| _ = black_box(signer.sign(Purpose::Receipt, chain, &batch.0[0].message));
    row("making a key", &chains[..1], || zipf(1), |_, _| _ = black_box(key(0)));
    row("signing, cold", &chains[..1], || zipf(1), signs);
    row("signing", &chains[..1], || batch(&chain, Purpose::Receipt, 0..1), signs);
}

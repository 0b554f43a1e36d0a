//! Who sends what, and when. All of it follows from the scenario's seed, so every host draws the same traffic.

use std::time::{Duration, Instant};

use bytes::Bytes;
use rand::{Rng, RngExt, SeedableRng, distr::weighted::WeightedIndex, rngs::Xoshiro256PlusPlus};
use rand_distr::{Distribution, Exp, Zipf};
use rayon::prelude::*;
use tidewater_rules::{ChainId, Genesis, Hash, MAX_EXPIRY_SLOTS, SecretKey, Slot, Transaction};

use crate::scenario::{Scenario, Step};

/// Under the limit, since the chain's slot and the nodes' clocks may differ from the lab's clock.
const EXPIRY_SLOTS: Slot = MAX_EXPIRY_SLOTS - 2;
/// Arrivals are drawn in pieces of this length, each from its own seed.
const PIECE_US: u64 = 50_000;
/// The keys of this many of the busiest senders are derived once.
const CACHED_KEYS: u32 = 1 << 16;
/// The senders that `censor` leaves out, and that the figures for small senders do.
pub const BUSIEST_SENDERS: u32 = 10;

pub fn seeded(seed: u64, purpose: &str, n: u64) -> Xoshiro256PlusPlus {
    Xoshiro256PlusPlus::from_seed(Hash::tagged(purpose, &(seed, n)).0)
}

/// Sender 0 is the busiest.
pub fn sender_key(seed: u64, sender: u32) -> SecretKey {
    SecretKey::from_seed(Hash::tagged("lab sender", &(seed, sender)).0)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    BadSignature,
    WrongChain,
    Expired,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Offer {
    pub due_us: u64,
    /// Unique in the run.
    pub nonce: u64,
    pub sender: u32,
    pub payload_bytes: u32,
    /// The sender's own gateway.
    pub gateway: u16,
    /// A second gateway that gets it too.
    pub copy_to: Option<u16>,
    pub flaw: Option<Flaw>,
}

/// The offers to some of the gateways, and how many each of all the gateways gets.
pub struct Draw {
    pub offers: Vec<Offer>,
    pub by_gateway: Vec<u64>,
}

/// Draws the whole scenario's traffic, and keeps that of the gateways for which `keep` holds, in order of time.
pub fn draw(scenario: &Scenario, keep: &[bool]) -> Draw {
    let (traffic, gateways) = (&scenario.traffic, scenario.cluster.gateways);
    let senders = Zipf::new(f64::from(traffic.accounts), traffic.sender_zipf).expect("the scenario is valid");
    let homes = Zipf::new(gateways as f64, traffic.gateway_zipf).expect("the scenario is valid");
    let sizes = WeightedIndex::new(traffic.payload_bytes.iter().map(|size| size.1)).expect("the scenario is valid");
    let home_seed = seeded(scenario.seed, "lab homes", 0).next_u64();
    let invalid = traffic.invalid_percent / 100.0;
    let split = |step: Step| {
        let starts = (step.from_us..step.to_us).step_by(PIECE_US as usize);
        starts.map(move |from_us| Step { from_us, to_us: step.to_us.min(from_us + PIECE_US), ..step })
    };
    let pieces: Vec<Step> = scenario.steps().into_iter().filter(|step| step.rate > 0.0).flat_map(split).collect();
    let draw_piece = |piece: &Step| {
        let mut rng = seeded(scenario.seed, "lab arrivals", piece.from_us);
        let gaps = Exp::new(piece.rate * (1.0 + invalid) / 1e6).expect("the rate is above zero");
        let mut drawn = Draw { offers: Vec::new(), by_gateway: vec![0; gateways] };
        let mut time = piece.from_us as f64;
        for nonce in (piece.from_us << 24).. {
            time += gaps.sample(&mut rng);
            if time >= piece.to_us as f64 {
                break;
            }
            let sender = senders.sample(&mut rng) as u32 - 1;
            let home = homes.sample(&mut Xoshiro256PlusPlus::seed_from_u64(home_seed ^ u64::from(sender))) as usize - 1;
            let flaw = (rng.random_bool(invalid / (1.0 + invalid)))
                .then(|| [Flaw::BadSignature, Flaw::WrongChain, Flaw::Expired][rng.random_range(0..3)]);
            let copy_to = (flaw.is_none() && rng.random_bool(traffic.resend_percent / 100.0))
                .then(|| ((home + rng.random_range(1..gateways)) % gateways) as u16);
            let payload_bytes = traffic.payload_bytes[sizes.sample(&mut rng)].0 as u32;
            drawn.by_gateway[home] += 1;
            if keep[home] {
                let (due_us, gateway) = (time as u64, home as u16);
                drawn.offers.push(Offer { due_us, nonce, sender, payload_bytes, gateway, copy_to, flaw });
            }
        }
        drawn
    };
    let drawn: Vec<Draw> = pieces.par_iter().map(draw_piece).collect();
    let by_gateway = (0..gateways).map(|n| drawn.iter().map(|piece| piece.by_gateway[n]).sum()).collect();
    Draw { offers: drawn.into_iter().flat_map(|piece| piece.offers).collect(), by_gateway }
}

/// Signed transactions in a few large buffers.
pub struct Signed {
    pub offers: Vec<Offer>,
    pub ids: Vec<Hash>,
    /// Each has `GROUP` transactions, and the offsets at which they start and the last ends.
    groups: Vec<(Vec<u8>, Vec<u32>)>,
}

const GROUP: usize = 1024;

impl Signed {
    pub fn bytes(&self, n: usize) -> &[u8] {
        let (bytes, offsets) = &self.groups[n / GROUP];
        &bytes[offsets[n % GROUP] as usize..offsets[n % GROUP + 1] as usize]
    }
}

pub struct Signer {
    seed: u64,
    keys: Vec<SecretKey>,
}

impl Signer {
    pub fn new(scenario: &Scenario, offers: usize) -> Signer {
        let cached = CACHED_KEYS.min(scenario.traffic.accounts).min((offers / 16) as u32);
        let keys = (0..cached).into_par_iter().map(|sender| sender_key(scenario.seed, sender)).collect();
        Signer { seed: scenario.seed, keys }
    }

    /// How long [`Signer::sign`] will take, judging by a sample.
    pub fn estimate(&self, offers: &[Offer]) -> Duration {
        let sample = &offers[..offers.len().min(GROUP * rayon::current_num_threads())];
        let (started, chain) = (Instant::now(), ChainId::new(Hash::ZERO));
        sample.par_iter().for_each(|offer| drop(self.sign_one(&chain, offer, 0)));
        started.elapsed().mul_f64(offers.len() as f64 / sample.len().max(1) as f64)
    }

    /// Signs for a run that starts at `start_unix_ms`, or up to 40 s later.
    pub fn sign(&self, genesis: &Genesis, start_unix_ms: u64, offers: Vec<Offer>) -> Signed {
        let (chain, mut ids) = (genesis.chain(), vec![Hash::ZERO; offers.len()]);
        let sign_group = |(offers, ids): (&[Offer], &mut [Hash])| {
            let size = offers.iter().map(|offer| offer.payload_bytes as usize + 128).sum();
            let (mut bytes, mut offsets) = (Vec::with_capacity(size), vec![0]);
            for (offer, id) in offers.iter().zip(ids) {
                let transaction = self.sign_one(&chain, offer, genesis.slot_at(start_unix_ms + offer.due_us / 1000));
                bytes.extend_from_slice(transaction.bytes());
                offsets.push(bytes.len() as u32);
                *id = transaction.id();
            }
            (bytes, offsets)
        };
        let groups = offers.par_chunks(GROUP).zip(ids.par_chunks_mut(GROUP)).map(sign_group).collect();
        Signed { offers, ids, groups }
    }

    fn sign_one(&self, chain: &ChainId, offer: &Offer, slot: Slot) -> Transaction {
        let mut payload = vec![0; offer.payload_bytes as usize];
        Xoshiro256PlusPlus::seed_from_u64(self.seed.rotate_right(8) ^ offer.nonce).fill_bytes(&mut payload);
        let cached = self.keys.get(offer.sender as usize).cloned();
        let key = cached.unwrap_or_else(|| sender_key(self.seed, offer.sender));
        let (chain, expiry) = match offer.flaw {
            Some(Flaw::WrongChain) => (ChainId::new(Hash::of(&chain.hash.0)), slot + EXPIRY_SLOTS),
            // Slot 0 is over before the chain starts, so this is in the past however far the chain trails the clock.
            Some(Flaw::Expired) => (*chain, 0),
            _ => (*chain, slot + EXPIRY_SLOTS),
        };
        let transaction = Transaction::sign(&chain, &key, offer.nonce, expiry, &payload).expect("the size is valid");
        if offer.flaw != Some(Flaw::BadSignature) {
            return transaction;
        }
        // A bit of the scalar: the signature still decodes, so it costs the gateway a whole check.
        let mut bytes = transaction.bytes().to_vec();
        let at = bytes.len() - 32;
        bytes[at] ^= 1;
        Transaction::parse(Bytes::from(bytes)).expect("the layout is unchanged")
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{HashMap, HashSet};

    use tidewater_rules::Refusal;

    use super::*;
    use crate::scenario::tests::small;

    #[test]
    fn traffic_has_the_scenarios_rates_and_shares() {
        let settings = ["rate=[[0, 10000], [5, 30000]]", "traffic.invalid_percent=10", "traffic.resend_percent=5"];
        let offers = draw(&small("", &settings).unwrap(), &[true; 8]).offers;
        let near = |matches: &dyn Fn(&Offer) -> bool, expected: f64| {
            let count = offers.iter().filter(|offer| matches(offer)).count() as f64;
            assert!((count - expected).abs() < 5.0 * expected.sqrt(), "{count} is far from {expected}");
        };
        near(&|offer| offer.flaw.is_none() && offer.due_us < 9_000_000, 90_000.0);
        near(&|offer| offer.flaw.is_none() && offer.due_us >= 9_000_000, 150_000.0);
        near(&|offer| offer.flaw.is_some(), 24_000.0);
        near(&|offer| offer.copy_to.is_some_and(|other| other != offer.gateway), 12_000.0);
        near(&|offer| offer.payload_bytes == 400, 264_000.0 * 0.05);
        near(&|offer| offer.sender == 0, 264_000.0 / 15.49);
        assert!(offers.is_sorted_by_key(|offer| offer.due_us));
        assert_eq!(offers.iter().map(|offer| offer.nonce).collect::<HashSet<_>>().len(), offers.len());
        let mut homes = HashMap::new();
        assert!(offers.iter().all(|offer| *homes.entry(offer.sender).or_insert(offer.gateway) == offer.gateway));
    }

    #[test]
    fn hosts_share_out_the_same_traffic() {
        let scenario = small("", &[]).unwrap();
        let (mut whole, part) =
            (draw(&scenario, &[true; 8]), draw(&scenario, &[0, 1, 2, 3, 4, 5, 6, 7].map(|n| n == 2)));
        whole.offers.retain(|offer| offer.gateway == 2);
        assert_eq!((whole.offers, whole.by_gateway), (part.offers, part.by_gateway));
    }

    #[test]
    fn each_transaction_has_its_flaw_and_no_other() {
        let scenario = small("", &["traffic.invalid_percent=50"]).unwrap();
        let genesis = Genesis::new("test", 0, Vec::new(), Vec::new());
        let signed = Signer::new(&scenario, 100).sign(&genesis, 10_000, draw(&scenario, &[true; 8]).offers);
        for (n, offer) in signed.offers.iter().enumerate() {
            let transaction = Transaction::parse(Bytes::copy_from_slice(signed.bytes(n))).unwrap();
            assert_eq!(transaction.id(), signed.ids[n]);
            let in_time = transaction.fields().is_valid_in(genesis.slot_at(10_000 + offer.due_us / 1000));
            let flaw = match Transaction::check_each(&genesis.chain(), &[transaction])[0] {
                Ok(()) => (!in_time).then_some(Flaw::Expired),
                Err(Refusal::WrongChain) => Some(Flaw::WrongChain),
                Err(_) => Some(Flaw::BadSignature),
            };
            assert_eq!(flaw, offer.flaw);
        }
    }
}

//! One relay at a time, against peers that the tests play. Whole networks run in the lab's simulator.

mod asking;
mod formats;
mod shards;
mod spreading;
mod trees;

use std::net::SocketAddr;

use bytes::Bytes;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use tidewater_protocol::{Moment, Now, Span};
use tidewater_rules::{Genesis, Hash, Member, PublicKey, Purpose, SLOT_MS, Schedule, SecretKey, Slot};

use crate::{
    Config, MAX_BUNDLE_BYTES, MS, Output, Relay,
    bundle::{Bundle, Cut, STRIPES, Stripe, data_shards_for, home_stripe, standby_stripe},
    wire::{Contact, Errand, Message, Part},
};

const SLOT: Slot = Slot(20);
const ADDRESS: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), 9);

/// Keys 0 to 7 are the gateways'.
fn key(n: u32) -> SecretKey {
    SecretKey::from_seed(Hash::of(&n.to_le_bytes()).0)
}

/// Followers that relay `stripe`, or that do not.
fn followers(stripe: Stripe, relays: bool) -> impl Iterator<Item = PublicKey> {
    (1_000..).map(|n| key(n).public()).filter(move |key| (home_stripe(key) == stripe) == relays)
}

fn payload(seed: u64, length: usize) -> Bytes {
    let mut bytes = vec![0; length];
    Xoshiro256PlusPlus::seed_from_u64(seed).fill(&mut bytes[..]);
    bytes.into()
}

fn schedule() -> Schedule {
    schedule_of(8)
}

fn schedule_of(gateways: u32) -> Schedule {
    let member = |id: u32| {
        let (name, key, address) = (id.to_string(), key(id).public(), ADDRESS.to_string());
        Member { id, zone: format!("zone-{}", id % 4), name, key, address, api: String::new() }
    };
    Schedule::new(Genesis::new("test", 0, Vec::new(), (0..gateways).map(member).collect()))
}

fn leader(slot: Slot) -> u32 {
    schedule().duty(slot).unwrap().leader
}

/// A bundle as a leader among `gateways` would cut it, with a quarter more shards spread than are needed.
fn bundle(signer: u32, slot: Slot, bytes: &Bytes, holders: &[u32], gateways: u32) -> Bundle {
    let data_shards = data_shards_for(bytes.len(), gateways as usize);
    let cut = Cut { slot, data_shards, spread_shards: data_shards + data_shards.div_ceil(4), holders };
    Bundle::cut(&key(signer), schedule_of(gateways).chain(), bytes, cut)
}

/// A message for each shard that is spread. Those of a large bundle are the five stripes'.
fn messages(mut bundle: Bundle) -> Vec<Bytes> {
    let indices = 0..bundle.manifest.spread_shards;
    indices.map(|index| Message::shards(&mut bundle, vec![index], Errand::Push).unwrap()).collect()
}

fn cut(signer: u32, slot: Slot, bytes: &Bytes) -> Vec<Bytes> {
    messages(bundle(signer, slot, bytes, &[], 8))
}

fn subscribe(stripe: Stripe) -> Message {
    Message::Subscribe { stripe, part: Part::Leaf }
}

#[derive(Debug, Default, PartialEq)]
struct Seen {
    sent: Vec<(PublicKey, Message)>,
    delivered: Vec<Bytes>,
    dialled: Vec<PublicKey>,
}

impl Seen {
    /// Who was sent which shard.
    fn shards(&self) -> Vec<(PublicKey, u8)> {
        let indices = |message: &Message| {
            if let Message::Shards { indices, .. } = message { indices.clone() } else { Vec::new() }
        };
        self.sent.iter().flat_map(|(to, message)| indices(message).into_iter().map(|index| (*to, index))).collect()
    }

    /// Who was asked to spread a shard, and to whom.
    fn spreaders(&self) -> Vec<(PublicKey, Vec<u32>)> {
        let errand = |(spreader, message): &(PublicKey, Message)| match message {
            Message::Shards { errand: Errand::Spread { to }, .. } => Some((*spreader, to.clone())),
            _ => None,
        };
        self.sent.iter().filter_map(errand).collect()
    }

    /// Who was asked for which shards.
    fn wants(&self) -> Vec<(PublicKey, Vec<u8>)> {
        let want = |(helper, message): &(PublicKey, Message)| match message {
            Message::Want { indices, .. } => Some((*helper, indices.clone())),
            _ => None,
        };
        self.sent.iter().filter_map(want).collect()
    }

    /// Who was asked for what, in which stripe.
    fn subscriptions(&self) -> Vec<(PublicKey, Stripe, Part)> {
        let subscription = |(parent, message): &(PublicKey, Message)| match *message {
            Message::Subscribe { stripe, part } => Some((*parent, stripe, part)),
            _ => None,
        };
        self.sent.iter().filter_map(subscription).collect()
    }
}

struct Bench {
    relay: Relay,
    now: Now,
}

impl Bench {
    fn new(n: u32) -> Bench {
        Bench::within(n, schedule())
    }

    fn within(n: u32, schedule: Schedule) -> Bench {
        let now = Now { at: Moment::from_micros(1), unix_ms: SLOT.0 * SLOT_MS };
        Bench { relay: Relay::new(Config::new(key(n), 7), schedule, now), now }
    }

    /// A gateway that does not lead, with one child in stripe 0.
    fn gateway() -> (Bench, PublicKey) {
        let (mut bench, child) = (Bench::new((leader(SLOT) + 1) % 8), key(100).public());
        bench.tell(child, subscribe(0));
        (bench, child)
    }

    /// A follower that has settled in, and the gateway that it has as parent in each stripe.
    fn follower() -> (Bench, Vec<PublicKey>) {
        let (mut bench, mut parents) = (Bench::new(100), Vec::new());
        bench.wait(0);
        for (gateway, stripe, _) in bench.wait(100).subscriptions() {
            bench.tell(gateway, Message::Accept { stripe, path: Vec::new() });
            parents.push(gateway);
        }
        bench.wait(100);
        assert_eq!(bench.relay.stats().parents, 5);
        (bench, parents)
    }

    fn seen(&mut self) -> Seen {
        let mut seen = Seen::default();
        while let Some(output) = self.relay.poll() {
            match output {
                Output::Send { to, message, .. } => {
                    let message = Message::decode(&message).expect("a relay sends only what it would accept").0;
                    seen.sent.extend(to.into_iter().map(|to| (to, message.clone())));
                }
                Output::Parcel(parcel) => {
                    let message = Message::decode(&parcel.message).expect("a relay sends only what it would accept").0;
                    let mut to = Vec::from_iter(parcel.code().into_iter().map(|datagrams| datagrams.to));
                    to.dedup();
                    seen.sent.extend(to.into_iter().map(|to| (to, message.clone())));
                }
                Output::Deliver(bytes) => seen.delivered.push(bytes),
                Output::Address(key, _) => seen.dialled.push(key),
                Output::Peers(_) | Output::Plain(_) => {}
            }
        }
        seen
    }

    fn give<'a>(&mut self, from: PublicKey, messages: impl IntoIterator<Item = &'a Bytes>) -> Seen {
        messages.into_iter().for_each(|bytes| self.relay.receive(self.now, from, bytes.clone(), || Some(ADDRESS)));
        self.seen()
    }

    fn tell(&mut self, from: PublicKey, message: Message) -> Seen {
        self.give(from, [&message.encode(&[])])
    }

    fn wait(&mut self, ms: u64) -> Seen {
        self.now = Now { at: self.now.at + Span::from_ms(ms), unix_ms: self.now.unix_ms + ms };
        self.relay.tick(self.now);
        self.seen()
    }
}

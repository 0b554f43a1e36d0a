//! One relay at a time, against peers that the tests play. Whole networks run in `tidewater-relay-sim`.

use std::net::SocketAddr;

use bytes::Bytes;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use tidewater_protocol::Now;
use tidewater_rules::{Genesis, Hash, Member, PublicKey, Purpose, SLOT_MS, Schedule, SecretKey, Slot};

use crate::{
    Config, MAX_BUNDLE_BYTES, MS, Output, Relay,
    bundle::{Bundle, STRIPES, Stripe, home_stripe},
    wire::{Contact, Message},
};

const SLOT: Slot = 20;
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
    let member = |id: u32| {
        let (name, key, address) = (id.to_string(), key(id).public(), ADDRESS.to_string());
        Member { id, zone: name.clone(), name, key, address, api: String::new() }
    };
    Schedule::new(Genesis::new("test", 0, Vec::new(), (0..8).map(member).collect()))
}

fn leader(slot: Slot) -> u32 {
    schedule().duty(slot).unwrap().leader
}

fn cut(signer: u32, slot: Slot, bytes: &Bytes) -> Vec<Bytes> {
    let mut bundle = Bundle::cut(&key(signer), schedule().chain(), slot, bytes, &[]);
    (0..STRIPES).filter_map(|index| bundle.message(index)).collect()
}

#[derive(Debug, Default, PartialEq)]
struct Seen {
    sent: Vec<(PublicKey, Message)>,
    delivered: Vec<Bytes>,
    dialled: Vec<PublicKey>,
}

impl Seen {
    fn shards(&self) -> Vec<(PublicKey, Stripe)> {
        let index = |message: &Message| if let Message::Shard { index, .. } = message { Some(*index) } else { None };
        self.sent.iter().filter_map(|(to, message)| Some((*to, index(message)?))).collect()
    }
}

struct Bench {
    relay: Relay,
    now: Now,
}

impl Bench {
    fn new(n: u32) -> Bench {
        let now = Now { micros: 1, unix_ms: SLOT * SLOT_MS };
        Bench { relay: Relay::new(Config::new(key(n), 7), schedule(), now), now }
    }

    /// A gateway that does not lead, with one child in stripe 0.
    fn gateway() -> (Bench, PublicKey) {
        let (mut bench, child) = (Bench::new((leader(SLOT) + 1) % 8), key(100).public());
        bench.tell(child, Message::Subscribe { stripe: 0 });
        (bench, child)
    }

    /// A follower, and the gateway that it has as parent in each stripe.
    fn follower() -> (Bench, Vec<PublicKey>) {
        let (mut bench, mut parents) = (Bench::new(100), Vec::new());
        for (gateway, message) in bench.wait(0).sent {
            if let Message::Subscribe { stripe } = message {
                bench.tell(gateway, Message::Accept { stripe, path: Vec::new() });
                parents.push(gateway);
            }
        }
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
                Output::Deliver(bytes) => seen.delivered.push(bytes),
                Output::Address(key, _) => seen.dialled.push(key),
                Output::Peers(_) => {}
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
        self.now = Now { micros: self.now.micros + ms * MS, unix_ms: self.now.unix_ms + ms };
        self.relay.tick(self.now);
        self.seen()
    }
}

#[test]
fn any_four_shards_give_the_bundle_once_and_the_child_its_shard() {
    let from = key(leader(SLOT)).public();
    for (length, lost) in (3_001..3_006).chain([220_000]).flat_map(|length| (0..5).map(move |lost| (length, lost))) {
        let ((mut bench, child), bytes) = (Bench::gateway(), payload(1, length));
        let mut shards = cut(leader(SLOT), SLOT, &bytes);
        let late = shards.remove(lost);
        let seen = bench.give(from, &shards);
        assert_eq!((seen.shards(), seen.delivered), (vec![(child, 0)], vec![bytes]));
        assert_eq!(bench.give(from, [&late]), Seen::default());
        bench.wait(1_000);
        assert_eq!(bench.give(from, &shards), Seen::default(), "a replay after the shards are dropped");
    }
}

#[test]
fn publishing_costs_nothing_until_a_holder_has_followers() {
    let (mut bench, holders) = (Bench::new(leader(SLOT)), Vec::from_iter(0..8));
    let publish = |bench: &mut Bench, seed| {
        bench.relay.publish(bench.now, SLOT, payload(seed, 12_000), &holders).unwrap();
        bench.seen()
    };
    assert_eq!(publish(&mut bench, 1), Seen::default());
    let feeder = key((leader(SLOT) + 1) % 8).public();
    bench.tell(feeder, Message::Feeding);
    assert_eq!(publish(&mut bench, 2).sent, vec![(feeder, Message::Spread { to: Vec::new() }); 5]);
    bench.wait(3_000);
    assert_eq!(publish(&mut bench, 3), Seen::default());
}

#[test]
fn publishing_is_refused_out_of_turn_and_out_of_bounds() {
    let Bench { mut relay, now } = Bench::new(leader(SLOT));
    for (slot, length) in [(SLOT + 1, 10), (Slot::MAX, 10), (SLOT, 0), (SLOT, MAX_BUNDLE_BYTES + 1)] {
        assert!(relay.publish(now, slot, vec![0; length].into(), &[]).is_err());
    }
    assert_eq!(relay.poll(), None);
}

#[test]
fn forged_old_and_future_shards_go_nowhere() {
    let (bytes, other) = (payload(1, 12_000), (leader(SLOT) + 2) % 8);
    let mut altered = cut(leader(SLOT), SLOT, &bytes)[0].to_vec();
    *altered.last_mut().unwrap() ^= 1;
    let cases = [
        (cut(other, SLOT, &bytes), 1),
        (cut(other, SLOT, &payload(1, 700)), 1),
        (vec![altered.into()], 1),
        (cut(leader(SLOT - 5), SLOT - 5, &bytes), 0),
        (cut(leader(SLOT + 9), SLOT + 9, &bytes), 0),
    ];
    for (shards, junk) in cases {
        let mut bench = Bench::gateway().0;
        assert_eq!(bench.give(key(other).public(), &shards), Seen::default());
        assert_eq!(bench.relay.stats().junk, junk);
    }
}

#[test]
fn a_bad_signature_on_a_known_bundle_is_not_relayed() {
    let (mut bench, shards) = (Bench::gateway().0, cut(leader(SLOT), SLOT, &payload(1, 12_000)));
    bench.give(key(leader(SLOT)).public(), &shards[1..2]);
    let Some((Message::Shard { mut manifest, index }, data)) = Message::decode(&shards[0]) else { panic!() };
    manifest.signature.0[0] ^= 1;
    let forged = Message::Shard { manifest, index }.encode(&data);
    assert_eq!(bench.give(key(200).public(), [&forged]), Seen::default());
}

#[test]
fn wrong_parity_cannot_make_an_honest_node_send_junk() {
    let shards = cut(leader(SLOT), SLOT, &payload(1, 12_000));
    let Some((Message::Shard { mut manifest, .. }, _)) = Message::decode(&shards[0]) else { panic!() };
    manifest.leaves[0] = Hash::ZERO;
    manifest.signature = key(leader(SLOT)).sign(Purpose::Relay, schedule().chain(), &manifest.id().0);
    let signed = |index: Stripe| {
        let data = Message::decode(&shards[usize::from(index)]).unwrap().1;
        Message::Shard { manifest: manifest.clone(), index }.encode(&data)
    };
    let seen = Bench::gateway().0.give(key(leader(SLOT)).public(), &Vec::from_iter((1..5).map(signed)));
    assert_eq!((seen.delivered.len(), seen.sent), (1, Vec::new()));
}

#[test]
fn a_wrong_clock_is_overruled_by_the_running_slot() {
    let (mut bench, bytes) = (Bench::gateway().0, payload(1, 700));
    bench.now.unix_ms += 3_600_000;
    bench.relay.set_slot(SLOT);
    assert_eq!(bench.give(key(leader(SLOT)).public(), &cut(leader(SLOT), SLOT, &bytes)).delivered, [bytes]);
}

#[test]
fn a_leader_gets_conflicting_bundles_delivered_up_to_its_rate() {
    let (mut bench, from) = (Bench::gateway().0, key(leader(SLOT)).public());
    let flood: Vec<Bytes> = (0..300).flat_map(|seed| cut(leader(SLOT), SLOT, &payload(seed, 100))).collect();
    assert_eq!(bench.give(from, &flood).delivered.len(), 200);
    let next = cut(leader(SLOT + 1), SLOT + 1, &payload(0, 100));
    assert_eq!(bench.give(from, &next).delivered.len(), 1, "another slot has its own rate");
}

#[test]
fn a_gateway_serves_a_bounded_number_and_prefers_relays() {
    let mut bench = Bench::new(0);
    for leaf in followers(2, false).take(20) {
        bench.tell(leaf, Message::Subscribe { stripe: 2 });
    }
    assert_eq!(bench.relay.stats().children, 3);
    let relay = followers(2, true).next().unwrap();
    let seen = bench.tell(relay, Message::Subscribe { stripe: 2 });
    let put_out = Message::Refuse { stripe: 2, leads: vec![Contact { key: relay, address: ADDRESS }] };
    let accepted = Message::Accept { stripe: 2, path: Vec::new() };
    assert_eq!(seen.sent, [(followers(2, false).nth(2).unwrap(), put_out), (relay, accepted)]);
    bench.wait(3_500);
    assert_eq!(bench.relay.stats().children, 0, "leases end");
}

#[test]
fn a_follower_asks_for_what_is_missing_and_repairs_within_its_budget() {
    let ((mut bench, parents), bytes) = (Bench::follower(), payload(1, 100_000));
    let shards = cut(leader(SLOT), SLOT, &bytes);
    assert_eq!(bench.give(key(200).public(), &shards), Seen::default(), "a stranger starts no bundle");
    (0..3).for_each(|n| drop(bench.give(parents[n], [&shards[n]])));
    let [(helper, Message::Want { bundle, index })] = bench.wait(50).sent[..] else { panic!("one request") };
    assert!(parents[..3].contains(&helper) && index >= 3);

    let (early, want) = (key(200).public(), Message::Want { bundle, index: 3 });
    assert_eq!(bench.tell(early, want.clone()), Seen::default());
    let seen = bench.give(helper, [&shards[4]]);
    assert_eq!((seen.shards(), seen.delivered), (vec![(early, 3)], vec![bytes]));
    let served: usize = (0..100).map(|_| bench.tell(early, want.clone()).sent.len()).sum();
    assert_eq!(1 + served, 3 * 100_000 / shards[3].len());
}

#[test]
fn a_follower_leaves_a_parent_that_sends_junk_or_closes_a_loop() {
    let (mut bench, parents) = Bench::follower();
    let (me, home) = (key(100).public(), home_stripe(&key(100).public()));
    let (above, other) = (parents[usize::from(home)], (home + 1) % STRIPES);
    let seen = bench.tell(above, Message::Accept { stripe: home, path: vec![me, above] });
    assert_eq!(seen.sent, [(above, Message::Leave { stripe: home })]);
    let seen = bench.give(parents[usize::from(other)], [&Bytes::from_static(b"R\x01\xff")]);
    assert_eq!(seen.sent, [(parents[usize::from(other)], Message::Leave { stripe: other })]);
    let asked = bench.wait(100).sent.into_iter().filter(|(_, message)| matches!(message, Message::Subscribe { .. }));
    assert_eq!(asked.filter(|(to, _)| !parents.contains(to)).count(), 2);
}

#[test]
fn hearsay_moves_no_gateway_and_strangers_cause_no_dialling() {
    let (mut bench, parents) = Bench::follower();
    let at = |key| Contact { key, address: "127.0.0.2:9".parse().unwrap() };
    let gateway = (0..8).map(|n| key(n).public()).find(|key| !parents.contains(key)).unwrap();
    let stripe = home_stripe(&gateway);
    let contacts: Vec<Contact> = followers(stripe, true).take(4).map(at).collect();
    bench.tell(key(200).public(), Message::Peers { contacts: contacts.clone() });
    bench.tell(key(200).public(), Message::Refuse { stripe, leads: contacts });
    bench.tell(parents[usize::from(stripe)], Message::Refuse { stripe, leads: vec![at(gateway)] });
    let seen = bench.wait(0);
    assert_eq!((seen.sent, seen.dialled), (vec![(gateway, Message::Subscribe { stripe })], Vec::new()));
    assert!((0..50).all(|_| bench.wait(100).dialled.is_empty()));
}

#[test]
fn the_wire_format_is_pinned() {
    assert_eq!(Message::Subscribe { stripe: 3 }.encode(&[]), [0x52, 1, 4, 3][..]);
    let shard = &cut(0, 1, &Bytes::from_static(b"tide"))[0];
    let head = [&[0x52, 1, 0][..], &1u64.to_le_bytes(), &[4, 0, 0, 0, 0, 0, 0, 0, 1, 0, 0, 0], &Hash::of(b"tide").0];
    assert_eq!((&shard[..55], &shard[55 + 64..]), (&head.concat()[..], &b"\0tide"[..]));
}

#[test]
fn mangled_messages_are_canonical_or_refused_and_deliver_nothing_false() {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(5);
    let published = [payload(1, 40), payload(2, 3_001)];
    let mut valid: Vec<Bytes> = published.iter().flat_map(|bytes| cut(leader(SLOT), SLOT, bytes)).collect();
    valid.push(Message::Spread { to: vec![1, 2, 3] }.encode(&valid[1]));
    let contacts = vec![Contact { key: key(9).public(), address: ADDRESS }];
    let control = [
        Message::Want { bundle: Hash::ZERO, index: 1 },
        Message::Subscribe { stripe: 4 },
        Message::Accept { stripe: 0, path: vec![key(9).public()] },
        Message::Refuse { stripe: 2, leads: contacts.clone() },
        Message::Hello { introduce: true },
        Message::Peers { contacts },
    ];
    valid.extend(control.map(|message| message.encode(&[])));
    let mut delivered = 0;
    for _ in 0..300 {
        let (mut bench, parents) = Bench::follower();
        for _ in 0..30 {
            let mut bytes = valid[rng.random_range(0..valid.len())].to_vec();
            let at = rng.random_range(0..bytes.len().min(300));
            match rng.random_range(0..8) {
                0 => bytes.truncate(at),
                1 => bytes[at] = rng.random(),
                2 => bytes.insert(at, rng.random()),
                _ => {}
            }
            let bytes = Bytes::from(bytes);
            if let Some((message, tail)) = Message::decode(&bytes) {
                assert_eq!(message.encode(&tail), bytes);
            }
            let seen = bench.give(parents[rng.random_range(0..5)], [&bytes]);
            assert!(seen.delivered.iter().all(|bytes| published.contains(bytes)));
            delivered += seen.delivered.len();
            bench.wait(10);
        }
    }
    assert!(delivered > 0);
}

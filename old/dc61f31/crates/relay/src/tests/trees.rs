//! Finding and keeping places in the trees.

use super::*;

#[test]
fn a_renewal_is_answered_only_if_the_lease_is_unknown() {
    let (mut bench, child) = Bench::gateway();
    for _ in 0..5 {
        bench.wait(1_000);
        assert!(
            bench.tell(child, Message::Renew { stripe: 0, part: Part::Leaf }).sent.iter().all(|(to, _)| *to != child)
        );
    }
    assert_eq!(bench.relay.stats().children, 1);
    let sent = bench.tell(child, Message::Renew { stripe: 1, part: Part::Leaf }).sent;
    assert_eq!(sent, [(child, Message::Accept { stripe: 1, path: Vec::new() })]);
}

#[test]
fn a_gateway_serves_a_bounded_number_and_prefers_relays() {
    let mut bench = Bench::new(0);
    for leaf in followers(2, false).take(20) {
        bench.tell(leaf, subscribe(2));
    }
    assert_eq!(bench.relay.stats().children, 3);
    let relay = followers(2, true).next().unwrap();
    let seen = bench.tell(relay, Message::Subscribe { stripe: 2, part: Part::Reserve });
    let put_out = Message::Refuse { stripe: 2, leads: vec![Contact { key: relay, address: ADDRESS }] };
    let accepted = Message::Accept { stripe: 2, path: Vec::new() };
    assert_eq!(seen.sent, [(followers(2, false).nth(2).unwrap(), put_out), (relay, accepted)]);
    bench.wait(3_500);
    assert_eq!(bench.relay.stats().children, 0, "leases end");
}

#[test]
fn a_follower_with_children_takes_the_place_of_one_without() {
    let (mut bench, relays) = (Bench::new(0), Vec::from_iter(followers(2, true).take(5)));
    let parts = [Part::Feeder, Part::Reserve, Part::Feeder, Part::Feeder, Part::Feeder];
    let refused = relays.iter().zip(parts).flat_map(|(relay, part)| {
        let sent = bench.tell(*relay, Message::Subscribe { stripe: 2, part }).sent.into_iter();
        sent.filter(|(_, message)| matches!(message, Message::Refuse { .. })).map(|(to, _)| to)
    });
    assert!(refused.eq([relays[1], relays[4]]));
}

/// Keys that claim to feed others ask for a gateway's places, from so many `addresses`, before and after each of two followers
/// that have no children yet. Returns how many of those two keep a place.
fn places_beside_idle_keys(addresses: u8) -> usize {
    let (mut bench, relays) = (Bench::new(0), Vec::from_iter(followers(2, true).take(12)));
    let (mut placed, (honest, idle)) = (Vec::new(), relays.split_at(2));
    let mut ask = |key: PublicKey, host: u8, part| {
        let subscription = Message::Subscribe { stripe: 2, part }.encode(&[]);
        bench.relay.receive(bench.now, key, subscription, || Some(([10, 0, 0, host], 9).into()));
        for (to, answer) in bench.seen().sent {
            match answer {
                Message::Accept { .. } => placed.push(to),
                Message::Refuse { .. } => placed.retain(|key| *key != to),
                _ => {}
            }
        }
    };
    for round in 0..3 {
        idle.iter().zip(0..).for_each(|(key, n)| ask(*key, n % addresses, Part::Feeder));
        honest.get(round).into_iter().for_each(|key| ask(*key, 200 + round as u8, Part::Reserve));
    }
    honest.iter().filter(|key| placed.contains(key)).count()
}

#[test]
fn many_keys_at_one_address_keep_only_one_of_a_gateways_places_from_others() {
    assert_eq!(places_beside_idle_keys(1), 2);
}

/// Ten keys that claim to feed others ask for a gateway's places every 200 ms, each time just before two followers that have no
/// children yet. `host` gives the address of each of the twelve. Returns how many of those two have a place at first, and after 20 s.
fn places_beside(host: fn(usize) -> u8, others_forward: bool, others_change_keys: bool) -> [usize; 2] {
    let (mut bench, relays) = (Bench::new((leader(SLOT) + 1) % 8), Vec::from_iter(followers(2, true).take(202)));
    let (mut placed, mut counts) = (Vec::new(), Vec::new());
    for round in 0..100 {
        let first = 2 + if others_change_keys { round / 5 * 10 } else { 0 };
        let mut sent = Vec::new();
        for old in placed.extract_if(.., |key| relays[2..first].contains(key)) {
            bench.tell(old, Message::Leave { stripe: 2, was_late: false });
        }
        for (n, key) in relays[first..first + 10].iter().chain(&relays[..2]).enumerate() {
            let subscription =
                Message::Subscribe { stripe: 2, part: if n < 10 { Part::Feeder } else { Part::Reserve } };
            bench.relay.receive(bench.now, *key, subscription.encode(&[]), || Some(([10, 0, 0, host(n)], 9).into()));
        }
        sent.extend(
            bench.give(key(leader(SLOT)).public(), &cut(leader(SLOT), SLOT, &payload(round as u64, 70_000))).sent,
        );
        bench.relay.set_slot(SLOT);
        sent.extend(bench.wait(200).sent);
        let mut bundle = bundle(leader(SLOT), SLOT, &payload(round as u64, 70_000), &[], 8);
        for (to, message) in sent {
            match message {
                Message::Accept { .. } if !placed.contains(&to) => placed.push(to),
                Message::Refuse { .. } => placed.retain(|key| *key != to),
                Message::Want { indices, .. } if others_forward || relays[..2].contains(&to) => {
                    bench.give(to, &Message::shards(&mut bundle, indices, Errand::Answer));
                }
                _ => {}
            }
        }
        counts.push(relays[..2].iter().filter(|key| placed.contains(key)).count());
    }
    [counts[0], counts[99]]
}

#[test]
fn keys_that_forward_nothing_lose_their_places_whatever_their_addresses() {
    assert_eq!(places_beside(|n| n as u8, false, false), [0, 2]);
    assert_eq!(places_beside(|n| n as u8, false, true), [0, 2]);
    assert_eq!(places_beside(|_| 1, false, false), [0, 2]);
}

/// Also a known issue: the ten feed nobody, but their parent cannot tell them from relays that do.
#[test]
fn keys_that_answer_their_parents_audits_keep_their_places() {
    assert_eq!(places_beside(|n| n as u8, true, false), [0, 0]);
}

/// Expected to fail. Only gateways can be their parents.
#[test]
#[should_panic(expected = "some have no parent")]
fn thirty_followers_that_nobody_can_call_all_get_a_stripe() {
    let mut gateways = Vec::from_iter((0..8).map(Bench::new));
    for follower in followers(2, false).take(30) {
        let accepted = (follower, Message::Accept { stripe: 2, path: Vec::new() });
        let has_place = gateways.iter_mut().any(|it| it.tell(follower, subscribe(2)).sent.contains(&accepted));
        assert!(has_place, "some have no parent");
    }
}

#[test]
fn a_follower_cannot_pass_for_a_gateway_by_naming_nobody_above_it() {
    let mut bench = Bench::new(100);
    bench.wait(0);
    let (gateway, stripe, _) = bench.wait(100).subscriptions()[0];
    let lead = Contact { key: followers(stripe, true).next().unwrap(), address: ADDRESS };
    bench.tell(gateway, Message::Refuse { stripe, leads: vec![lead] });
    bench.wait(0);
    bench.tell(lead.key, Message::Accept { stripe, path: Vec::new() });
    assert_eq!((bench.relay.stats().parents, bench.relay.stats().depth), (1, 1));
}

#[test]
fn a_follower_that_loses_children_for_being_late_takes_fewer_and_gives_up_its_claim() {
    let (mut bench, home) = (Bench::follower().0, home_stripe(&key(100).public()));
    let children = Vec::from_iter(followers(home, false).take(3));
    children[..2].iter().for_each(|child| drop(bench.tell(*child, subscribe(home))));
    bench.tell(children[2], Message::Leave { stripe: home, was_late: true });
    assert!(matches!(bench.wait(100).subscriptions()[..], [(_, _, Part::Feeder)]), "only a child may complain");
    bench.tell(children[0], Message::Leave { stripe: home, was_late: true });
    assert!(matches!(bench.tell(children[2], subscribe(home)).sent[..], [(_, Message::Refuse { .. })]));
    assert!(matches!(bench.wait(100).subscriptions()[..], [(_, _, Part::Leaf)]));
}

#[test]
fn a_new_follower_calls_at_every_zone_and_starts_its_searches_in_the_nearest() {
    let mut bench = Bench::within(100, schedule_of(64));
    assert_eq!(bench.wait(0).subscriptions(), []);
    let called = Vec::from_iter((0..64).filter(|id| bench.relay.awaits_round_trip(&key(*id).public())));
    assert_eq!(called.len(), 4);
    for id in called {
        bench.relay.set_round_trip(&key(id).public(), if id % 4 == 2 { 9 * MS } else { 30 * MS });
    }
    let (asked, near) = (bench.wait(0).subscriptions(), Vec::from_iter((2..64).step_by(4).map(|id| key(id).public())));
    assert!(asked.len() == 5 && asked.iter().all(|(gateway, ..)| near.contains(gateway)));
}

#[test]
fn a_follower_leaves_a_parent_that_sends_junk_or_closes_a_loop() {
    let (mut bench, parents) = Bench::follower();
    let (me, home) = (key(100).public(), home_stripe(&key(100).public()));
    let (above, other) = (parents[usize::from(home)], (home + 1) % STRIPES);
    let seen = bench.tell(above, Message::Accept { stripe: home, path: vec![me, above] });
    assert_eq!(seen.sent, [(above, Message::Leave { stripe: home, was_late: false })]);
    let seen = bench.give(parents[usize::from(other)], [&Bytes::from_static(b"R\x03\x04")]);
    assert_eq!(seen.sent, [(parents[usize::from(other)], Message::Leave { stripe: other, was_late: false })]);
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
    assert!(matches!(seen.sent[..], [(to, Message::Subscribe { .. })] if to == gateway) && seen.dialled.is_empty());
    assert!((0..50).all(|_| bench.wait(100).dialled.is_empty()));
}

#[test]
fn a_search_goes_on_after_it_has_asked_every_gateway_of_its_stripe() {
    for gateways in [8, 20, 27, 34, 64] {
        let mut bench = Bench::within(100, schedule_of(gateways));
        (0..150).for_each(|_| drop(bench.wait(100)));
        for _ in 0..10 {
            for (gateway, stripe, _) in bench.wait(100).subscriptions() {
                bench.tell(gateway, Message::Accept { stripe, path: Vec::new() });
            }
        }
        assert_eq!(bench.relay.stats().parents, 5, "a second after a cut, with {gateways} gateways");
    }
}

#[test]
fn a_follower_without_parents_greets_its_seed_again_though_it_has_other_peers() {
    let (mut bench, seed, neighbour) = (Bench::new(100), key(101).public(), key(102).public());
    bench.relay.set_seeds(&[(seed, ADDRESS)]);
    bench.tell(neighbour, Message::Hello { introduce: true });
    let mut greetings_in_ten_seconds = || {
        let mut greetings = 0;
        for (to, message) in (0..100).flat_map(|_| {
            let sent = bench.wait(100).sent;
            bench.tell(neighbour, Message::Peers { contacts: Vec::new() });
            sent
        }) {
            greetings += usize::from(to == seed && matches!(message, Message::Hello { .. }));
        }
        greetings
    };
    greetings_in_ten_seconds();
    assert!((3..=10).contains(&greetings_in_ten_seconds()));
}

#[test]
fn a_follower_that_nobody_can_call_gives_up_its_claim_to_a_high_place_until_somebody_does() {
    let ((mut bench, parents), home) = (Bench::follower(), home_stripe(&key(100).public()));
    let last_claim_in = |bench: &mut Bench, seconds: u64| {
        let mut claim = None;
        for _ in 0..seconds * 10 {
            for (parent, stripe) in parents.iter().zip(0..) {
                bench.tell(*parent, Message::Accept { stripe, path: Vec::new() });
            }
            for (_, message) in bench.wait(100).sent {
                if let Message::Subscribe { stripe, part } | Message::Renew { stripe, part } = message {
                    claim = Some(part).filter(|_| stripe == home).or(claim);
                }
            }
        }
        claim
    };
    assert_eq!(last_claim_in(&mut bench, 5), Some(Part::Reserve));
    assert_eq!(last_claim_in(&mut bench, 6), Some(Part::Leaf));
    bench.relay.set_callable(true);
    assert_eq!(last_claim_in(&mut bench, 1), Some(Part::Reserve));
}

#[test]
fn a_parent_keeps_its_place_after_a_message_of_an_unknown_kind() {
    let (mut bench, parents) = Bench::follower();
    for unknown in [&b"R\x03\x0b"[..], b"R\x03\xff more", b"R\x04\x00", b"R\x83\x02"] {
        assert_eq!(bench.give(parents[0], [&Bytes::from_static(unknown)]), Seen::default());
    }
    let stats = bench.relay.stats();
    assert_eq!((stats.parents, stats.junk, stats.unknown), (5, 0, 4));
    // The last kind is known, and the next is not.
    let last = Message::Renew { stripe: 0, part: Part::Leaf }.encode(&[]);
    assert!(!Message::is_of_unknown_kind(&last) && last[2] == 0x0a);
}

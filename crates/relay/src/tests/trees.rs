//! Finding and keeping places in the trees.

use super::*;

#[test]
fn a_cursor_renews_a_lease_and_is_answered_only_if_there_is_none() {
    let (mut bench, child) = (Bench::new(0), key(100).public());
    bench.tell(child, join(0, Part::Leaf));
    for _ in 0..5 {
        bench.wait(1_000);
        assert!(bench.relay.renew_lease(child, 0, Part::Leaf) && bench.seen().sent.is_empty());
    }
    assert!(!bench.relay.renew_lease(child, 1, Part::Leaf));
    assert_eq!(bench.seen().sent, [(child, Message::Refuse { stripe: 1, leads: Vec::new() })]);
}

#[test]
fn a_follower_has_more_places_for_those_that_find_none() {
    let (mut bench, home) = (Bench::follower().0, home_stripe(&key(100).public()));
    let children = [None, Some(Position::default())].map(|stalled_at| {
        let join = Message::Join { stripe: home, part: Part::Leaf, stalled_at };
        followers(home, false).take(30).for_each(|child| drop(bench.tell(child, join.clone())));
        bench.relay.stats().children
    });
    assert_eq!(children, [8, 15]);
}

#[test]
fn a_follower_that_reads_late_gives_its_parents_that_much_longer() {
    let mut bench = Bench::follower().0;
    bench.relay.set_read_delay(2_000 * MS);
    let mut asks = |tenths| (0..tenths).flat_map(|_| bench.wait(100).subscriptions()).count();
    assert_eq!(asks(35), 0);
    assert!(asks(19) > 0, "parents that stay silent are still replaced");
}

#[test]
fn a_gateway_serves_a_bounded_number_and_prefers_relays() {
    let mut bench = Bench::new(0);
    for leaf in followers(2, false).take(20) {
        bench.tell(leaf, join(2, Part::Leaf));
    }
    assert_eq!(bench.relay.stats().children, 3);
    let relay = followers(2, true).next().unwrap();
    let seen = bench.tell(relay, join(2, Part::Reserve));
    let put_out = Message::Refuse { stripe: 2, leads: vec![Contact { key: relay, address: ADDRESS }] };
    let accepted = Message::Accept { stripe: 2, path: Vec::new() };
    assert_eq!(seen.sent, [(followers(2, false).nth(2).unwrap(), put_out), (relay, accepted)]);
    bench.wait(6_000);
    assert_eq!(bench.relay.stats().children, 0, "leases end");
}

#[test]
fn a_follower_with_children_takes_the_place_of_one_without() {
    let (mut bench, relays) = (Bench::new(0), Vec::from_iter(followers(2, true).take(5)));
    let parts = [Part::Feeder, Part::Reserve, Part::Feeder, Part::Feeder, Part::Feeder];
    let refused = relays.iter().zip(parts).flat_map(|(relay, part)| {
        let sent = bench.tell(*relay, join(2, part)).sent.into_iter();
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
        let subscription = join(2, part).encode(&[]);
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

/// Expected to fail. Only gateways can be their parents.
#[test]
#[should_panic(expected = "some have no parent")]
fn thirty_followers_that_nobody_can_call_all_get_a_stripe() {
    let mut gateways = Vec::from_iter((0..8).map(Bench::new));
    for follower in followers(2, false).take(30) {
        let accepted = (follower, Message::Accept { stripe: 2, path: Vec::new() });
        let has_place = gateways.iter_mut().any(|it| it.tell(follower, join(2, Part::Leaf)).sent.contains(&accepted));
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
    let seen = bench.give(parents[usize::from(other)], [&Bytes::from_static(b"R\x03\x0c")]);
    assert_eq!(seen.sent, [(parents[usize::from(other)], Message::Leave { stripe: other, was_late: false })]);
    let asked = bench.wait(100).sent.into_iter().filter(|(_, message)| matches!(message, Message::Join { .. }));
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
    assert!(matches!(seen.sent[..], [(to, Message::Join { .. })] if to == gateway) && seen.dialled.is_empty());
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
            bench.wait(100);
            claim = Some(bench.relay.parents.part(&key(100).public(), home));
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
    for unknown in [&b"R\x03\x20"[..], b"R\x03\xff more", b"R\x05\x00", b"R\x83\x02"] {
        assert_eq!(bench.give(parents[0], [&Bytes::from_static(unknown)]), Seen::default());
    }
    let stats = bench.relay.stats();
    assert_eq!((stats.parents, stats.junk, stats.unknown), (5, 0, 4));
    // The last kind is known, and the next is not.
    let last = Message::WantBulletin { above: 0 }.encode(&[]);
    assert!(!Message::is_of_unknown_kind(&last) && Message::is_of_unknown_kind(&[last[0], last[1], last[2] + 1]));
}

#[test]
fn a_follower_that_children_leave_for_being_late_closes_its_free_places_and_opens_them_one_by_one() {
    let ((mut bench, parents), stripe) = (Bench::follower(), home_stripe(&key(100).public()));
    let seekers = Vec::from_iter(followers(stripe, false).take(9));
    let children_after = |bench: &mut Bench, seekers: &[PublicKey]| {
        seekers.iter().for_each(|seeker| drop(bench.tell(*seeker, join(stripe, Part::Leaf))));
        bench.relay.stats().children
    };
    bench.tell(seekers[8], Message::Leave { stripe, was_late: true });
    assert_eq!(children_after(&mut bench, &seekers[..4]), 4, "a stranger's word counts for nothing");
    bench.tell(seekers[0], Message::Leave { stripe, was_late: true });
    assert_eq!(children_after(&mut bench, &seekers), 3);
    bench.tell(parents[usize::from(stripe)], Message::Accept { stripe, path: Vec::new() });
    bench.wait(2_000);
    assert_eq!(children_after(&mut bench, &seekers), 4);
}

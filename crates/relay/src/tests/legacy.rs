//! Beside followers of 0.5.0.

use super::*;

#[test]
fn old_and_new_followers_take_no_places_from_each_other_and_only_the_old_get_shards() {
    let ((mut bench, old), new) = (Bench::gateway(), key(101).public());
    assert_eq!(bench.tell(new, join(0, Part::Leaf)).sent, [(new, Message::Accept { stripe: 0, path: Vec::new() })]);
    let seen = bench.give(key(leader(SLOT)).public(), &cut(leader(SLOT), SLOT, &payload(1, 120_000)));
    assert_eq!(seen.shards(), [(old, 0)]);
    assert!(bench.relay.children.of(0).eq([new]));
}

#[test]
fn a_follower_with_streams_turns_an_old_one_away_at_once() {
    let (old, home) = (key(101).public(), home_stripe(&key(100).public()));
    let sent = Bench::follower().0.tell(old, subscribe(home)).sent;
    assert_eq!(sent, [(old, Message::OldRefuse { stripe: home, leads: Vec::new() })]);
}

#[test]
fn only_a_gateway_with_old_followers_asks_for_the_bundles_that_it_holds() {
    let reminded = |message| {
        let sent = Bench::new(0).tell(key(100).public(), message).sent;
        sent.iter().filter(|(_, message)| *message == Message::Feeding).count()
    };
    assert_eq!([join(0, Part::Leaf), subscribe(0)].map(reminded), [0, 7]);
}

#[test]
fn among_old_gateways_a_follower_relays_shards_until_it_has_all_its_streams() {
    let (mut bench, home, old) = (Bench::new(100), home_stripe(&key(100).public()), key(101).public());
    let mut parents = Vec::new();
    for _ in 0..13 {
        for (to, message) in bench.wait(100).sent {
            if let Message::Subscribe { stripe, .. } = message {
                bench.tell(to, Message::OldAccept { stripe, path: Vec::new() });
                parents.push(to);
            }
        }
    }
    assert_eq!((bench.relay.stats().parents, bench.relay.stats().parents_missing), (5, 0));
    assert!(matches!(bench.tell(old, subscribe(home)).sent[..], [(_, Message::OldAccept { .. })]));
    let bytes = payload(1, 120_000);
    let seen = bench.give(parents[0], &cut(leader(SLOT), SLOT, &bytes));
    assert_eq!((seen.shards(), seen.delivered), (vec![(old, home)], vec![bytes.clone()]));
    let audit = Message::Want { bundle: bundle(leader(SLOT), SLOT, &bytes, &[], 8).id, indices: vec![home] };
    assert_eq!(bench.tell(parents[0], audit).shards(), [(parents[0], home)]);

    let mut sent = Vec::new();
    for _ in 0..40 {
        let seen = bench.wait(100);
        for (gateway, message) in seen.sent.clone() {
            match message {
                Message::Join { stripe, .. } => bench.tell(gateway, Message::Accept { stripe, path: Vec::new() }),
                Message::Subscribe { stripe, .. } => {
                    bench.tell(gateway, Message::OldAccept { stripe, path: Vec::new() })
                }
                _ => continue,
            };
        }
        sent.extend(seen.sent);
    }
    assert_eq!(sent.iter().filter(|(_, message)| matches!(message, Message::OldLeave { .. })).count(), 5);
    assert!(sent.contains(&(old, Message::OldRefuse { stripe: home, leads: Vec::new() })));
}

#[test]
fn under_the_newest_rules_there_are_no_old_trees() {
    let newest = || Schedule::new(Genesis { version: tidewater_rules::LATEST_RULES, ..schedule().genesis().clone() });
    let mut follower = Bench::within(100, newest());
    assert!((0..50).flat_map(|_| follower.wait(100).sent).all(|(_, sent)| !matches!(sent, Message::Subscribe { .. })));
    let sent = Bench::within(0, newest()).tell(key(100).public(), subscribe(0)).sent;
    assert!(matches!(sent[..], [(_, Message::OldRefuse { .. })]));
}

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
fn a_follower_turns_an_old_one_away_at_once() {
    let (old, home) = (key(101).public(), home_stripe(&key(100).public()));
    let sent = Bench::follower().0.tell(old, subscribe(home)).sent;
    assert_eq!(sent, [(old, Message::Refuse { stripe: home, leads: Vec::new() })]);
}

#[test]
fn only_a_gateway_with_old_followers_asks_for_the_bundles_that_it_holds() {
    let reminded = |message| {
        let sent = Bench::new(0).tell(key(100).public(), message).sent;
        sent.iter().filter(|(_, message)| *message == Message::Feeding).count()
    };
    assert_eq!([join(0, Part::Leaf), subscribe(0)].map(reminded), [0, 7]);
}

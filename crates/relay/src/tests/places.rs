//! Complaints, and a gateway's spare place.

use super::*;

const STALLED: Position = Position { slot: SLOT, sequence: 0 };
const END: Position = Position { slot: SLOT, sequence: 9 };

/// One of 64 gateways, with its one place in stripe 0, and followers that relay that stripe.
struct Top {
    bench: Bench,
    relays: Vec<PublicKey>,
    host: fn(usize) -> u8,
}

impl Top {
    /// Follower 0 has the place. `host` gives each follower's address.
    fn new(host: fn(usize) -> u8) -> Top {
        let mut top =
            Top { bench: Bench::within(0, schedule_of(64)), relays: followers(0, true).take(60).collect(), host };
        top.bench.relay.places.log_grew(top.bench.now.at.micros(), END, 100);
        top.ask(0, None);
        top.wait(200);
        top
    }

    /// Returns the followers that a refusal names.
    fn ask(&mut self, n: usize, stalled_at: Option<Position>) -> Option<Vec<usize>> {
        let (join, host) = (Message::Join { stripe: 0, part: Part::Feeder, stalled_at }.encode(&[]), (self.host)(n));
        self.bench.relay.receive(self.bench.now, self.relays[n], join, || Some(([10, 0, 0, host], 9).into()));
        self.bench.seen().sent.into_iter().find_map(|(to, answer)| match answer {
            Message::Refuse { leads, .. } if to == self.relays[n] => {
                Some(leads.iter().map(|it| self.number(it.key)).collect())
            }
            _ => None,
        })
    }

    fn number(&self, key: PublicKey) -> usize {
        self.relays.iter().position(|relay| *relay == key).unwrap()
    }

    fn children(&self) -> Vec<usize> {
        self.bench.relay.children.of(0).map(|key| self.number(key)).collect()
    }

    fn wait(&mut self, ms: u64) {
        self.children().into_iter().for_each(|n| _ = self.bench.relay.renew_lease(self.relays[n], 0, Part::Feeder));
        self.bench.wait(ms);
    }
}

#[test]
fn a_complaint_gets_the_spare_place_at_once_and_the_old_childs_after_a_trial() {
    for host in [|n| n as u8, |_| 1] as [fn(usize) -> u8; 2] {
        let mut top = Top::new(host);
        assert_eq!(top.ask(1, None), Some(vec![0]));
        assert_eq!(top.ask(1, Some(STALLED)), None);
        assert_eq!([top.ask(2, Some(STALLED)), top.ask(3, None)], [Some(vec![1]), Some(vec![1])]);
        top.wait(1_900);
        assert_eq!(top.children(), [0, 1]);
        top.wait(100);
        assert_eq!(top.children(), [1]);
    }
}

#[test]
fn a_liar_that_complains_once_does_not_hold_the_spare_against_the_next_complaint() {
    let mut top = Top::new(|n| n as u8);
    assert_eq!(top.ask(1, Some(STALLED)), None);
    top.wait(70);
    assert_eq!([top.ask(2, Some(STALLED)), top.ask(1, None)], [None, Some(vec![2])]);
}

#[test]
fn a_complaint_moves_nobody_unless_the_gateway_has_had_more_for_a_while() {
    let mut top = Top::new(|n| n as u8);
    assert_eq!(top.ask(1, Some(END)), Some(vec![]));
    top.bench.relay.places.log_grew(top.bench.now.at.micros(), Position { sequence: 10, ..END }, 100);
    top.wait(50);
    assert_eq!(top.ask(1, Some(END)), Some(vec![]));
    top.wait(100);
    assert_eq!(top.ask(1, Some(END)), None);
}

#[test]
fn one_that_complains_all_the_time_ousts_nobody_and_is_named_to_nobody_whatever_its_keys() {
    let [own_address, one_for_all, one_for_liars]: [fn(usize) -> u8; 3] = [|n| n as u8, |_| 1, |n| n.min(1) as u8];
    for (host, keys) in [(own_address, 1), (one_for_all, 1), (one_for_liars, 50)] {
        let mut top = Top::new(host);
        for round in 0..300 {
            top.ask(1 + round % keys, Some(STALLED));
            top.wait(100);
            assert!(top.children().len() <= 2 && top.children()[0] == 0);
            assert!(round < 2 || top.ask(59, None) == Some(vec![0]));
        }
    }
}

#[test]
fn liars_that_complain_all_the_time_keep_neither_the_place_nor_the_spare_from_an_honest_follower() {
    let mut top = Top::new(|n| n as u8);
    for round in 0..60 {
        (0..5).for_each(|liar| drop(top.ask(liar, Some(STALLED))));
        if round == 10 {
            assert_eq!(top.ask(9, Some(STALLED)), None);
        }
        top.wait(100);
        assert!(top.children().len() <= 2 && top.children().contains(&9) == (round >= 10));
    }
    assert_eq!(top.ask(10, None), Some(vec![9]));
}

#[test]
fn any_number_of_followers_get_a_gateways_places_and_one_more_in_each_stripe() {
    for (gateways, bytes_per_s, most) in [(64, 100, 2), (20, 100, 4), (8, 100, 20), (8, 9_000_000, 10)] {
        let (mut bench, mut peak) = (Bench::within(0, schedule_of(gateways)), 0);
        for round in 0..50 {
            bench.relay.places.log_grew(bench.now.at.micros(), END, bytes_per_s / 10);
            bench.wait(100);
            for follower in (1_000 + 20 * round..).take(40).map(|n| key(n).public()).filter(|_| round >= 10) {
                let join =
                    Message::Join { stripe: home_stripe(&follower), part: Part::Feeder, stalled_at: Some(STALLED) };
                let address = ([10, 0, follower.0[5], follower.0[6]], 9).into();
                bench.relay.receive(bench.now, follower, join.encode(&[]), || Some(address));
                peak = peak.max(bench.relay.stats().children);
            }
        }
        assert_eq!(peak, most, "among {gateways}");
    }
}

#[test]
fn only_among_many_is_a_gateway_too_busy_to_lend_while_it_is_on_duty_or_cannot_keep_up() {
    for gateways in [8, 20] {
        let schedule = schedule_of(gateways);
        for id in 0..gateways {
            let Bench { mut relay, .. } = Bench::within(id, schedule.clone());
            let is_on_duty = schedule.duty(SLOT).unwrap().involves(id);
            assert_eq!(relay.gateways.is_busy(&schedule, SLOT), gateways == 20 && is_on_duty);
            relay.set_weak(vec![id]);
            assert_eq!(relay.gateways.is_busy(&schedule, SLOT), gateways == 20);
        }
    }
}

/// A follower whose home stripe stalls below so many `levels`. Returns after how many tenths of a second it complains, and to whom.
fn complaint(levels: u32) -> (usize, PublicKey, Bench) {
    let ((mut bench, parents), home) = (Bench::follower(), home_stripe(&key(100).public()));
    let path = Vec::from_iter((0..levels).map(|n| key(300 + n).public()));
    bench.tell(parents[usize::from(home)], Message::Accept { stripe: home, path });
    for tenths in 0..20 {
        (0..STRIPES).for_each(|stripe| bench.relay.parents.complain(bench.now.at.micros(), stripe));
        for (to, message) in bench.wait(100).sent {
            if matches!(message, Message::Join { stripe, stalled_at: Some(_), .. } if stripe == home) {
                assert_eq!(to == parents[usize::from(home)], levels == 0);
                return (tenths, to, bench);
            }
        }
    }
    panic!("no complaint");
}

#[test]
fn the_top_of_a_tree_complains_first() {
    assert_eq!([0, 1, 2, 4].map(|levels| complaint(levels).0), [3, 0, 3, 11]);
}

#[test]
fn a_follower_whose_complaint_names_no_lead_stays_where_it_is() {
    let ((_, gateway, mut bench), home) = (complaint(1), home_stripe(&key(100).public()));
    let parents = Vec::from_iter(bench.relay.parents());
    bench.tell(gateway, Message::Refuse { stripe: home, leads: Vec::new() });
    assert!(bench.wait(200).subscriptions().iter().all(|(to, ..)| parents.contains(to)));
}

#[test]
fn a_silence_makes_a_follower_below_the_top_complain_but_it_declines_the_place_if_its_parent_delivers_meanwhile() {
    let ((mut bench, parents), home) = (Bench::follower(), home_stripe(&key(100).public()));
    let parent = parents[usize::from(home)];
    bench.tell(parent, Message::Accept { stripe: home, path: vec![key(300).public()] });
    for _ in 0..30 {
        bench.relay.parents.score(bench.now.at.micros(), home, true, false);
        assert_eq!(bench.wait(15).subscriptions(), []);
    }
    let [(gateway, ..)] = bench.wait(60).subscriptions()[..] else { panic!("one complaint") };
    bench.relay.parents.score(bench.now.at.micros(), home, true, false);
    let sent = bench.tell(gateway, Message::Accept { stripe: home, path: Vec::new() }).sent;
    assert_eq!(sent, [(gateway, Message::Leave { stripe: home, was_late: false })]);
}

#[test]
fn a_silence_after_old_chunks_moves_nobody() {
    let ((mut bench, parents), home) = (Bench::follower(), home_stripe(&key(100).public()));
    bench.tell(parents[usize::from(home)], Message::Accept { stripe: home, path: vec![key(300).public()] });
    for pause_ms in [[15; 30].as_slice(), &[60, 100, 100]].concat() {
        if pause_ms == 15 {
            bench.relay.parents.score(bench.now.at.micros(), home, true, true);
        }
        assert_eq!(bench.wait(pause_ms).subscriptions(), []);
    }
}

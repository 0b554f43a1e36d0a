//! The policy against gateways that the tests play, in virtual time.

use std::collections::{BTreeMap, VecDeque};

use super::*;

const MS: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);
const BUSY: Setback = Setback::Busy(Duration::from_millis(100));

/// When a gateway answers an offer that is made at a time, and with which setback if any. `None` is silence.
type Reply = Option<(Duration, Option<Setback>)>;

#[derive(Default)]
struct Played {
    /// By send.
    waits: BTreeMap<usize, Duration>,
    offers: Vec<Offer>,
    steps: usize,
}

impl Played {
    fn longest_wait(&self) -> Duration {
        *self.waits.values().max().unwrap()
    }
}

/// One client sends at these times. Each send tries for a minute.
fn play(
    gateways: usize,
    is_hedged: bool,
    starts: impl Iterator<Item = Duration>,
    mut reply: impl FnMut(usize, Duration) -> Reply,
) -> Played {
    let (mut retries, mut played) = (Retries::new(gateways, 7), Played::default());
    let mut events = BTreeMap::<Duration, VecDeque<(usize, Option<(Offer, Option<Setback>)>)>>::new();
    starts.enumerate().for_each(|(n, at)| events.entry(at).or_default().push_back((n, None)));
    let mut sends = BTreeMap::<usize, (Attempts, Duration)>::new();
    while let Some((now, due)) = events.pop_first() {
        for (n, answer) in due {
            let mut first = None;
            let (attempts, wake) = sends.entry(n).or_insert_with(|| {
                let (attempts, offer) = retries.begin(now, 230, SECOND, is_hedged);
                first = Some(Step::Offer(offer));
                (attempts, now)
            });
            match answer {
                _ if played.waits.contains_key(&n) || now > attempts.began + 60 * SECOND => continue,
                None if *wake != now => continue,
                None => {}
                Some((offer, Some(setback))) => retries.note_setback(now, attempts, offer, setback),
                Some((offer, None)) => {
                    retries.note_promise(now, attempts, offer);
                    played.waits.insert(n, now - attempts.began);
                    continue;
                }
            }
            loop {
                played.steps += 1;
                match first.take().unwrap_or_else(|| retries.next(now, attempts)) {
                    Step::Offer(offer) => {
                        played.offers.push(offer);
                        if let Some((at, setback)) = reply(offer.place, now) {
                            events.entry(at).or_default().push_back((n, Some((offer, setback))));
                        }
                    }
                    Step::WaitUntil(at) => {
                        *wake = at;
                        break events.entry(at).or_default().push_back((n, None));
                    }
                    Step::GiveUp => break,
                }
            }
        }
    }
    played
}

fn evenly(rate: u32, seconds: u32) -> impl Iterator<Item = Duration> {
    (0..rate * seconds).map(move |n| n * SECOND / rate)
}

fn at_once(count: usize) -> impl Iterator<Item = Duration> {
    std::iter::repeat_n(Duration::ZERO, count)
}

fn saves(at: Duration) -> Reply {
    Some((at + 30 * MS, None))
}

#[test]
fn thousands_of_sends_leave_a_silent_gateway_well_within_the_patience_if_it_has_answered_before() {
    for is_hedged in [false, true] {
        let played = play(8, is_hedged, evenly(5_000, 4), |place, at| saves(at).filter(|_| place > 0 || at < SECOND));
        assert_eq!(played.waits.len(), 20_000);
        // Beside the silence of 268 ms, the last answer, the probe and the move each take 30.
        assert!(played.longest_wait() < 380 * MS, "{:?}", played.longest_wait());
    }
    let played = play(8, true, at_once(5_000), |place, at| saves(at).filter(|_| place > 0));
    assert!(played.waits.len() == 5_000 && played.longest_wait() < 1_100 * MS, "{:?}", played.longest_wait());
}

#[test]
fn a_distant_gateway_is_not_taken_for_silent() {
    let played = play(8, false, evenly(1, 20), |_, at| saves(at + 700 * MS));
    assert_eq!((played.waits.len(), played.offers.len()), (20, 20));
}

#[test]
fn sends_that_are_not_hedged_return_to_their_gateway_behind_one_probe() {
    let is_down = |place, at: Duration| place == 0 && (1..10).contains(&at.as_secs());
    let played = play(8, false, evenly(100, 30), |place, at| saves(at).filter(|_| !is_down(place, at)));
    let late = played.waits.range(200..).filter(|(_, wait)| **wait > 30 * MS).count();
    assert_eq!((played.waits.len(), late, played.offers.last().unwrap().place), (3_000, 1, 0));
}

#[test]
fn thousands_of_sends_leave_a_broken_connection_at_once() {
    let broken = |at| Some((at + MS, Some(Setback::Fault(Some(Duration::ZERO)))));
    let played = play(8, true, at_once(5_000), |place, at| if place == 0 { broken(at) } else { saves(at) });
    assert_eq!((played.waits.len(), played.longest_wait()), (5_000, 31 * MS));
}

#[test]
fn a_send_gets_past_several_silent_gateways() {
    for count in [1, 2_000] {
        let played = play(8, true, at_once(count), |place, at| saves(at).filter(|_| place > 1));
        // Only the send that probes the second gateway waits for that one too.
        let late = played.waits.values().filter(|wait| **wait > 1_100 * MS).count();
        assert!(played.waits.len() == count && late == 1 && played.longest_wait() < 2_100 * MS, "{late}");
    }
}

#[test]
fn a_stall_of_the_whole_chain_is_only_probed() {
    for gateways in [1, 8, 64] {
        let stalled = |at: Duration| if (2..10).contains(&at.as_secs()) { 10 * SECOND } else { at };
        let played = play(gateways, true, evenly(500, 14), |_, at| saves(stalled(at)));
        assert!(played.waits.len() == 7_000 && played.offers.len() < 7_700, "{}", played.offers.len());
        assert!(played.steps < 40 * 7_000, "{}", played.steps);
        let connections = played.offers.iter().filter(|offer| offer.needs_new_connection && offer.place == 0).count();
        assert!(connections <= 17, "{connections}");
        assert_eq!(played.offers.last().unwrap().place, 0, "it is back at its preferred gateway");
    }
}

#[test]
fn a_surge_ends_with_its_cause() {
    // The chain saves 1,000 a second in the order of their arrival, repeats too.
    let mut busy_until = Duration::ZERO;
    let surge = evenly(1_500, 5).map(|at| at + 5 * SECOND);
    let played = play(8, true, evenly(500, 40).chain(surge), |_, at| {
        busy_until = busy_until.max(at) + MS;
        saves(busy_until)
    });
    assert!(played.waits.len() == 27_500 && played.offers.len() < 31_000, "{}", played.offers.len());
    assert!(played.waits.range(25 * 500..40 * 500).all(|(_, wait)| *wait < 50 * MS));
}

#[test]
fn the_wait_behind_the_clients_own_offers_does_not_count() {
    // Its line takes 10 ms for each.
    let mut busy_until = Duration::ZERO;
    let played = play(8, false, at_once(2_000), |_, at| {
        busy_until = busy_until.max(at) + 10 * MS;
        saves(busy_until)
    });
    assert_eq!((played.waits.len(), played.offers.len()), (2_000, 2_000));
}

#[test]
fn a_gateway_that_trickles_does_not_keep_the_sends() {
    let mut busy_until = Duration::ZERO;
    let played = play(8, false, at_once(1_000), |place, at| {
        busy_until += u32::from(place == 0) * 400 * MS;
        saves(if place == 0 { busy_until } else { at })
    });
    assert!(played.waits.len() == 1_000 && played.longest_wait() < 2 * SECOND, "{:?}", played.longest_wait());
}

#[test]
fn refused_sends_return_within_the_budget_and_quickly_once_there_is_room() {
    for gateways in [1, 8] {
        let refuses = |at| Some((at + MS, Some(BUSY)));
        let played =
            play(gateways, true, at_once(1_000), |_, at| if at < 10 * SECOND { refuses(at) } else { saves(at) });
        let refused = played.offers.iter().filter(|offer| offer.at < 10 * SECOND).count();
        assert!(refused < 1_130, "{refused}");
        assert!(played.waits.len() == 1_000 && played.longest_wait() < 13 * SECOND, "{:?}", played.longest_wait());
    }
}

#[test]
fn pauses_grow_and_differ() {
    let played = play(1, true, at_once(1), |_, at| Some((at, Some(BUSY))));
    let pauses = Vec::from_iter(played.offers.windows(2).map(|pair| pair[1].at - pair[0].at));
    let least = [100, 200, 400, 800, 1_600, 2_000, 2_000].map(|ms| ms * MS);
    assert!(pauses.iter().zip(least).all(|(pause, least)| (least..least * 3 / 2).contains(pause)), "{pauses:?}");
    assert_ne!(pauses[5], pauses[6]);
}

#[test]
fn a_verdict_costs_a_gateway_nothing_and_ends_the_send_after_one_round() {
    let played = play(3, true, evenly(1, 2), |_, at| Some((at + MS, Some(Setback::Verdict))));
    assert_eq!(Vec::from_iter(played.offers.iter().map(|offer| offer.place)), [0, 1, 2, 0, 1, 2]);
}

#[test]
fn a_gateway_that_alone_is_always_busy_is_left() {
    let played =
        play(4, true, evenly(1_000, 3), |place, at| if place == 0 { Some((at + MS, Some(BUSY))) } else { saves(at) });
    assert!(played.waits.len() == 3_000 && played.offers.len() < 3_200, "{}", played.offers.len());
}

#[test]
fn a_send_soon_notices_that_its_gateways_are_back() {
    for back_at in (3..9).map(|seconds| seconds * SECOND) {
        let down = |at| Some((at + MS, Some(Setback::Unreached(true))));
        let played = play(8, true, at_once(1), |_, at| if at < back_at { down(at) } else { saves(at) });
        assert!(played.longest_wait() < back_at + 1_300 * MS, "{:?}", played.longest_wait());
    }
}

#[test]
fn a_thousand_sends_return_within_a_few_round_trips_of_an_outage() {
    let reply = |_, at| Some((at + 200 * MS, (at < 10 * SECOND).then_some(Setback::Fault(Some(250 * MS)))));
    for gateways in [1, 3] {
        let played = play(gateways, true, at_once(1_000), reply);
        assert!(played.waits.len() == 1_000 && played.longest_wait() < 12_500 * MS, "{:?}", played.longest_wait());
    }
}

#[test]
fn sends_that_expired_in_an_outage_do_not_use_up_the_budget() {
    let mut answered = 0;
    let played = play(1, true, at_once(1_000), |_, at| {
        answered += usize::from(at >= 10 * SECOND);
        let setback = if answered == 0 { Some(BUSY) } else { (answered % 4 != 0).then_some(Setback::Verdict) };
        Some((at + 10 * MS, setback))
    });
    assert!(played.waits.len() == 250 && played.longest_wait() < 15 * SECOND, "{:?}", played.longest_wait());
}

#[test]
fn few_retries_are_refused_by_a_gateway_that_takes_only_so_many() {
    let (mut free_at, mut refused) = (Duration::ZERO, 0);
    // It saves 500 a second, and refuses what would wait for over 100 ms.
    let played = play(1, false, at_once(5_000), |_, at| {
        if free_at > at + 100 * MS {
            refused += 1;
            return Some((at + 30 * MS, Some(BUSY)));
        }
        free_at = free_at.max(at) + 2 * MS;
        saves(free_at)
    });
    assert!(played.waits.len() == 5_000 && refused < 5_000 + 1_750, "{refused}");
    assert!(played.longest_wait() < 14 * SECOND, "{:?}", played.longest_wait());
}

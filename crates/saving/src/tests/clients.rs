//! How clients share a gateway's send window and its room.

use std::collections::VecDeque;

use tidewater_rules::Refusal;

use super::*;
use crate::ingress::fair_queue::{Clients, Usage, Windows};
use tidewater_time::{Moment, Span};

const TRIP: Span = Span::from_ms(25);

fn submission(client: Client, sender: GatewayId, payload_bytes: usize) -> Submission {
    let chain = tidewater_rules::ChainId::new(tidewater_rules::Hash::ZERO);
    let transaction = Transaction::sign(&chain, &key(sender), 0, Slot(9), &vec![0; payload_bytes]).unwrap();
    Submission { ticket: 0, client, connection: 0, vouch: Vouch::None, transaction }
}

fn unfunded(submission: Submission) -> crate::fees::Funded {
    crate::fees::Funded { submission, payer: tidewater_fees::Payer::Nobody }
}

/// Says whether it is sent at once.
fn submit(clients: &mut Clients, submission: &Submission, windows: Windows) -> bool {
    let covered = clients.hold_unless_covered(Moment::START, unfunded(submission.clone()), windows);
    covered.inspect(|sent| clients.sent(sent.client, &sent.transaction)).is_some()
}

/// Submits until there is no room, and says how many were taken.
fn fill(clients: &mut Clients, now: Moment, new: &Submission, windows: Windows) -> usize {
    let mut taken = 0;
    while clients.has_room_for(now, new.client, &new.transaction, &Usage::default()) {
        submit(clients, new, windows);
        taken += 1;
    }
    taken
}

#[test]
fn clients_get_equal_bytes_whatever_their_sizes_and_each_keeps_its_order() {
    let (mut clients, windows) = (Clients::default(), Windows::new(64 << 10, TRIP));
    let kinds = [(0, 100), (1, 5_000), (2, 100_000)].map(|(n, bytes)| submission(Client::Trusted(n), 1, bytes));
    let closed = Windows::new(0, TRIP);
    for ticket in 0..20_000 {
        kinds.iter().for_each(|kind| _ = submit(&mut clients, &Submission { ticket, ..kind.clone() }, closed));
    }
    let mut served = [0; 3];
    while served[0] < 2_000_000 {
        let next = clients.release(windows).unwrap();
        let kind = kinds.iter().position(|kind| kind.client == next.client).unwrap();
        assert_eq!(served[kind], next.ticket as usize * next.transaction.bytes().len());
        served[kind] += next.transaction.bytes().len();
    }
    assert!(served.iter().all(|bytes| bytes.abs_diff(2_000_000) < 110_000), "{served:?}");
}

#[test]
fn an_address_has_a_window_of_its_own_and_nobody_waits_behind_it() {
    let (mut clients, windows) = (Clients::default(), Windows::new(2 << 20, TRIP));
    let hog = submission(Client::Address(0), 1, 100_000);
    assert_eq!([(); 3].map(|()| submit(&mut clients, &hog, windows)), [true, true, false]);
    assert!(clients.release(windows).is_none());
    let proxy = submission(Client::Trusted(0), 1, 100_000);
    assert_eq!([(); 3].map(|()| submit(&mut clients, &proxy, windows)), [true; 3]);
    clients.resolved(hog.client, &hog.transaction);
    assert!(clients.release(windows).is_some_and(|next| next.client == hog.client));
}

#[test]
fn a_light_client_passes_a_full_window_and_full_queues() {
    let (mut clients, windows) = (Clients::default(), Windows::new(64 << 10, TRIP));
    (0..5).for_each(|n| {
        _ = fill(&mut clients, Moment::from_micros(1), &submission(Client::Address(n), 1, 1_000), windows)
    });
    assert!(clients.in_flight_bytes() >= 64 << 10);
    let light = submission(Client::Address(9), 1, 100);
    assert!(clients.has_room_for(Moment::from_micros(1), light.client, &light.transaction, &Usage::default()));
    assert!(submit(&mut clients, &light, windows));
}

#[test]
fn appeals_neither_take_a_narrow_send_window_from_clients_nor_pile_up_in_its_stream() {
    let (mut clients, windows) = (Clients::default(), Windows::new(10_000, TRIP));
    for appeal in (0..63).flat_map(|n| [n; 8]).map(|n| submission(Client::Gateway(n), 1, 900)) {
        if clients.covers(appeal.client, &appeal.transaction, windows) {
            clients.sent(appeal.client, &appeal.transaction);
        }
    }
    let adopted_bytes = clients.in_flight_bytes();
    assert!((10_000..22_000).contains(&adopted_bytes), "{adopted_bytes}");
    (0..40).for_each(|n| _ = submit(&mut clients, &submission(Client::Trusted(n / 10), 2, 900), windows));
    assert!(clients.in_flight_bytes() >= adopted_bytes + 10_000);
}

/// The leader serves streams evenly, so what followed it would wait for the rest of the turn.
#[test]
fn nothing_is_forwarded_behind_a_transaction_that_dwarfs_the_send_window() {
    let (mut clients, windows) = (Clients::default(), Windows::new(10_000, TRIP));
    let large = submission(Client::Trusted(0), 1, 100_000);
    assert!(submit(&mut clients, &large, windows));
    assert!(!submit(&mut clients, &submission(Client::Trusted(1), 2, 100), windows));
    clients.resolved(large.client, &large.transaction);
    assert!(clients.release(windows).is_some());
}

#[test]
fn a_queue_has_room_for_what_it_serves_in_time_and_more_for_small_senders() {
    let (mut clients, new, closed) = (Clients::default(), submission(CLIENT, 1, 1_000), Windows::new(0, TRIP));
    (0..1_001).for_each(|_| _ = submit(&mut clients, &new, closed));
    (0..1_000).for_each(|_| drop(clients.release(Windows::new(2 << 20, TRIP))));
    // It has served 1,000 in a second, and holds one.
    let now = Moment::from_micros(1_000_001);
    assert_eq!(fill(&mut clients, now, &new, closed), 1_249);
    let mut of_small_sender = |n| fill(&mut clients, now, &submission(CLIENT, n, 1_000), closed);
    let small = Vec::from_iter((2..40).map(&mut of_small_sender));
    assert_eq!((small[0], small.iter().sum()), (16, 500));
}

#[test]
fn an_address_has_room_for_half_of_what_its_rate_allows_in_time() {
    let (mut clients, new) = (Clients::default(), submission(Client::Address(0), 1, 1_000));
    let bytes = fill(&mut clients, Moment::START, &new, Windows::new(0, TRIP)) * new.transaction.bytes().len();
    assert!((3_250_000..3_252_000).contains(&bytes), "{bytes}");
}

#[test]
fn a_stall_gives_a_client_half_of_the_memory_whatever_its_keys() {
    let (mut clients, windows) = (Clients::default(), Windows::new(64 << 10, TRIP));
    let taken = [0, 1].map(|n| fill(&mut clients, Moment::START, &submission(Client::Trusted(n), 1, 0), windows));
    assert_eq!(taken, [50_000, 25_000]);
}

/// If it went into the queue, nothing would ever save it again.
#[test]
fn a_held_transaction_that_was_saved_through_another_gateway_is_answered() {
    let mut rig = Rig::voting();
    let all = rig.transactions(3, 100_000);
    let submit = |(ticket, transaction)| Submission {
        ticket,
        client: Client::Address(0),
        connection: 0,
        vouch: Vouch::None,
        transaction,
    };
    rig.admit((0..).zip(all.clone()).map(submit).collect());
    assert!(!rig.saving.outbox.holds(&all[2].id()));
    let (fragment, receipts) = rig.saved(&rig.base.chain.held().header, &all);
    rig.base.chain.insert(&mut rig.base.ctx, fragment, false);
    rig.base.chain.certify(&mut rig.base.ctx, receipts);
    rig.admit(Vec::new());
    assert!(matches!(rig.base.ctx.outputs().pop(), Some(Output::Found { ticket: 2, index: 2 })));
    assert_eq!(rig.saving.outbox.clients.waiting(), 0);
}

#[test]
fn a_stall_leaves_little_for_the_next_leader_to_be_sent_at_once() {
    let mut rig = Rig::voting();
    for (ticket, transaction) in (0..).zip(rig.transactions(2_000, 1_000)) {
        rig.base.ctx.now += MS;
        rig.admit(vec![Submission { ticket, client: CLIENT, connection: 0, vouch: Vouch::None, transaction }]);
    }
    let refused = rig.base.ctx.outputs().iter().filter(|output| matches!(output, Output::Refused { .. })).count();
    assert!(rig.saving.outbox.clients.waiting() + refused == 2_000 && refused < 1_000, "{refused}");
    assert!(rig.saving.outbox.clients.in_flight_bytes() < 128 << 10);
}

/// What became of the submissions of [`offer`], each with the millisecond in which it came.
#[derive(Default)]
struct Fates {
    refused_at_once: Vec<u64>,
    /// These two also have how long each was held.
    refused_later: Vec<(u64, u64)>,
    forwarded: Vec<(u64, u64)>,
}

/// One sender offers 1,000 bytes each millisecond, for `ms` in all. `saves` says how many are saved in each millisecond.
fn offer(ms: u64, saves: impl Fn(u64) -> usize) -> Fates {
    let (mut rig, mut fates) = (Rig::voting(), Fates::default());
    let (all, mut held, mut in_flight) = (rig.transactions(ms as _, 1_000), VecDeque::new(), VecDeque::new());
    for (now, transaction) in (0..).zip(all.iter().cloned()) {
        rig.base.ctx.now += MS;
        // Only the queue is under test, so the window never learns of these.
        for saved in in_flight.drain(..saves(now).min(in_flight.len())) {
            rig.saving.outbox.clients.resolved(CLIENT, saved);
        }
        rig.admit(vec![Submission { ticket: now, client: CLIENT, connection: 0, vouch: Vouch::None, transaction }]);
        held.push_back(now);
        for output in rig.base.ctx.outputs().drain(..) {
            let Output::Refused { ticket, refusal } = output else { continue };
            assert!(refusal == Refusal::Overloaded && !rig.saving.outbox.holds(&all[ticket as usize].id()));
            held.retain(|came| *came != ticket);
            if ticket == now {
                fates.refused_at_once.push(now)
            } else {
                fates.refused_later.push((ticket, now - ticket))
            }
        }
        while let Some(came) = held.pop_front_if(|came| rig.saving.outbox.holds(&all[*came as usize].id())) {
            fates.forwarded.push((came, now - came));
            in_flight.push_back(&all[came as usize]);
        }
    }
    fates
}

#[test]
fn a_takeover_of_a_second_refuses_nothing() {
    let fates = offer(4_000, |ms| if (1_000..2_000).contains(&ms) { 0 } else { 2 });
    assert_eq!((fates.refused_at_once.len(), fates.refused_later.len(), fates.forwarded.len()), (0, 0, 4_000));
    assert!(fates.forwarded.iter().any(|(_, held_ms)| *held_ms > 900));
}

#[test]
fn a_long_stall_holds_nothing_past_the_deadline_and_its_end_ends_the_refusals() {
    let Fates { refused_at_once, refused_later, forwarded } = offer(8_000, |ms| if ms < 7_000 { 0 } else { 2 });
    assert!(refused_later.iter().all(|(_, held_ms)| (2_000..=2_020).contains(held_ms)), "{refused_later:?}");
    assert!(forwarded.iter().all(|(_, held_ms)| *held_ms <= 2_020));
    assert!((1_000..1_010).contains(&refused_later.len()), "only those of the first second wait in vain");
    assert!(refused_at_once[0] > 1_000 && refused_at_once.last() <= Some(&7_100));
    assert_eq!(refused_at_once.len() + refused_later.len() + forwarded.len(), 8_000);
}

/// Short gaps in saving must not pass for takeovers.
#[test]
fn an_overload_with_gaps_is_refused_at_once_and_the_rest_soon_waits_little_over_a_second() {
    let Fates { refused_at_once, refused_later, forwarded } = offer(8_000, |ms| usize::from(ms % 200 < 100));
    assert!(refused_later.len() < 100 && refused_later.iter().all(|(came, _)| *came < 2_500), "{refused_later:?}");
    assert!(refused_at_once[0] > 1_900 && forwarded.len() >= 3_900, "{} and {}", refused_at_once[0], forwarded.len());
    let longest = forwarded.iter().filter(|(came, _)| *came > 3_000).map(|(_, held_ms)| *held_ms).max();
    assert!(longest.is_some_and(|held_ms| held_ms < 1_500), "{longest:?}");
}

#[test]
fn a_refused_transaction_that_comes_again_queues_like_any_other() {
    let mut rig = Rig::voting();
    rig.base.ctx.saving.uplink.limit_bytes_per_s = Some(125_000);
    let all = rig.transactions(100, 1_000);
    let submit = |transaction| Submission { ticket: 0, client: CLIENT, connection: 0, vouch: Vouch::None, transaction };
    let waiting = [0, 2_050].map(|ms| {
        rig.base.ctx.now += ms * MS;
        rig.with(|saving, scope| saving.release_held(scope));
        all[..4].iter().filter(|_| ms > 0).for_each(|sent| rig.saving.outbox.clients.resolved(CLIENT, sent));
        let before = rig.saving.outbox.clients.waiting();
        rig.admit(all.iter().cloned().map(submit).collect());
        rig.saving.outbox.clients.waiting() - before
    });
    assert_eq!(waiting, [100, 96]);
}

/// If it were forwarded later, it would have only the next turn, and could not be refused any more.
#[test]
fn room_that_opens_at_the_deadline_goes_to_nothing_overdue() {
    let forwarded_after = |held_ms: u64| {
        let mut rig = Rig::voting();
        rig.base.ctx.saving.uplink.limit_bytes_per_s = Some(125_000);
        let all = rig.transactions(20, 1_000);
        let submit =
            |transaction| Submission { ticket: 0, client: CLIENT, connection: 0, vouch: Vouch::None, transaction };
        rig.admit(all.iter().cloned().map(submit).collect());
        rig.base.ctx.now += held_ms * MS;
        rig.base.ctx.saving.uplink.limit_bytes_per_s = None;
        rig.admit(Vec::new());
        let forwarded = all.iter().filter(|transaction| rig.saving.outbox.holds(&transaction.id())).count();
        (forwarded, rig.saving.outbox.clients.waiting())
    };
    assert_eq!([1_950, 2_050].map(forwarded_after), [(20, 20), (4, 4)]);
}

#[test]
fn the_screen_spares_only_known_transactions_their_check() {
    let mut rig = Rig::voting();
    // Each has a wrong signature, so only a skipped check can pass it.
    let forged = Vec::from_iter(rig.transactions(3, 0).iter().map(|transaction| {
        let mut bytes = transaction.bytes().to_vec();
        *bytes.last_mut().unwrap() ^= 1;
        Transaction::parse(bytes.into()).unwrap()
    }));
    let (fragment, receipts) = rig.saved(&rig.base.chain.held().header, &forged[..1]);
    rig.base.chain.insert(&mut rig.base.ctx, fragment, false);
    rig.base.chain.certify(&mut rig.base.ctx, receipts);
    let transaction = forged[1].clone();
    rig.admit(vec![Submission { ticket: 0, client: CLIENT, connection: 0, vouch: Vouch::None, transaction }]);
    assert_eq!(rig.with(|saving, scope| saving.screen(scope, CLIENT, &forged)), []);
    let verdicts = Transaction::check_each(rig.base.ctx.schedule.chain(), &forged);
    assert_eq!(verdicts, [Ok(()), Ok(()), Err(Refusal::BadSignature)]);
}

/// What a gateway that takes nothing new answers to `transaction`, from its screen and then from its admission.
fn answers_when_closed(rig: &mut Rig, transaction: &Transaction) -> (Vec<(usize, Refusal)>, Option<Output>) {
    rig.view.is_current = false;
    rig.follow_chain();
    rig.base.ctx.outputs().clear();
    let screened = rig.with(|saving, scope| saving.screen(scope, CLIENT, std::slice::from_ref(transaction)));
    rig.admit(vec![Submission {
        ticket: 7,
        client: CLIENT,
        connection: 0,
        vouch: Vouch::None,
        transaction: transaction.clone(),
    }]);
    (screened, rig.base.ctx.outputs().pop())
}

#[test]
fn a_gateway_that_is_cut_off_answers_a_repeat_from_its_log() {
    let mut rig = Rig::voting();
    let all = rig.transactions(3, 0);
    let (fragment, receipts) = rig.saved(&rig.base.chain.held().header, &all[..2]);
    rig.base.chain.insert(&mut rig.base.ctx, fragment, false);
    rig.base.chain.certify(&mut rig.base.ctx, receipts);
    let (screened, answer) = answers_when_closed(&mut rig, &all[1]);
    assert!(screened.is_empty() && matches!(answer, Some(Output::Found { index: 1, .. })), "{answer:?}");
    assert_eq!(answers_when_closed(&mut rig, &all[2]).0, [(0, Refusal::Unavailable)]);
}

#[test]
fn a_gateway_stands_by_an_answer_that_its_log_lacks() {
    let mut rig = Rig::voting();
    let all = rig.transactions(2, 0);
    rig.admit(vec![Submission {
        ticket: 1,
        client: CLIENT,
        connection: 0,
        vouch: Vouch::None,
        transaction: all[1].clone(),
    }]);
    let (fragment, receipts) = rig.saved(&rig.base.chain.held().header, &all);
    let placed = Message::Placed {
        header: *fragment.header(),
        first: 1,
        ids: vec![all[1].id()],
        path: fragment.tree().path(1..2),
        taken: 1,
        receipts: receipts.signatures.clone(),
        later: Vec::new(),
    };
    rig.saving.outbox.placed(&mut rig.base.ctx.saving, &placed, false);
    assert!(!rig.saving.outbox.holds(&all[1].id()) && rig.base.chain.saved_len() == 0);
    let (screened, answer) = answers_when_closed(&mut rig, &all[1]);
    assert!(screened.is_empty() && matches!(answer, Some(Output::Found { index: 1, .. })), "{answer:?}");
}

#[test]
fn what_a_gateway_has_forwarded_for_an_appeal_is_not_refused() {
    let mut rig = Rig::voting();
    let transaction = rig.transactions(1, 0).remove(0);
    assert!(rig.saving.outbox.adopt(&rig.base.ctx.saving, rig.leader, transaction.clone(), None));
    let (screened, answer) = answers_when_closed(&mut rig, &transaction);
    assert!(screened.is_empty() && answer.is_none(), "{answer:?}");
    assert!(rig.saving.outbox.holds(&transaction.id()));
}

#[test]
fn an_address_gets_its_rate_however_short_the_trip_is() {
    for (trip_ms, payload_bytes) in [(1, 400), (5, 400), (10, 128 << 10)] {
        let (mut clients, windows) = (Clients::default(), Windows::new(2 << 20, Span::from_ms(trip_ms)));
        let hog = submission(Client::Address(0), 1, payload_bytes);
        let bytes = hog.transaction.bytes().len();
        let mut in_flight = (0..16_000_000 / bytes).filter(|_| submit(&mut clients, &hog, windows)).count();
        let mut saved = 0;
        for trip in 1..=2_000 / trip_ms {
            saved += in_flight * bytes;
            (0..in_flight).for_each(|_| clients.resolved(hog.client, &hog.transaction));
            clients.follow_time(Moment::from_ms(trip * trip_ms));
            in_flight = 0;
            while let Some(next) = clients.release(windows) {
                clients.sent(next.client, &next.transaction);
                in_flight += 1;
            }
        }
        assert!((10_000_000..11_200_000).contains(&saved), "{saved} bytes in 2 s at a trip of {trip_ms} ms");
    }
}

#[test]
fn an_urgent_transaction_passes_other_connections_within_a_small_room() {
    let mut rig = Rig::voting();
    let mut all = rig.transactions(3_000, 1_000).into_iter();
    let mut is_sent = |rig: &mut Rig, client, connection, vouch| {
        let transaction = all.next().unwrap();
        rig.base.chain.progress_at = rig.base.ctx.now;
        rig.admit(vec![Submission { ticket: 0, client, connection, vouch, transaction: transaction.clone() }]);
        rig.saving.outbox.holds(&transaction.id())
    };
    let (hog, other) = (Client::Address(0), Client::Address(1));
    (0..1_000).for_each(|_| _ = is_sent(&mut rig, hog, 0, Vouch::Admitted));
    rig.base.ctx.now += 1_100 * MS;
    let is_refused = |output: &Output| matches!(output, Output::Refused { refusal: Refusal::Overloaded, .. });
    assert!(!is_sent(&mut rig, hog, 1, Vouch::Admitted) && rig.base.ctx.outputs().iter().any(is_refused));
    assert!(!is_sent(&mut rig, hog, 0, Vouch::Urgent), "a connection keeps its order");
    let hurried = (0..100).filter(|_| is_sent(&mut rig, hog, 1, Vouch::Urgent)).count();
    assert!((25..32).contains(&hurried), "{hurried}");
    (0..1_000).for_each(|_| _ = is_sent(&mut rig, other, 0, Vouch::Admitted));
    assert!(is_sent(&mut rig, other, 1, Vouch::Urgent), "some of the room is left");
}

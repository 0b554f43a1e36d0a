use tidewater_rules::{Epoch, Fees, FragmentId, Position};

use super::*;
use crate::{Budget, Bytes, Payer};

const BURST_BYTES: u64 = FREE_BYTES_PER_S * Fees::FREE_BURST_MS / 1_000;

/// A gateway's budget, beside a log that stays in one slot.
struct Books {
    schedule: Schedule,
    me: Option<GatewayId>,
    budget: Budget<u8>,
    tip: Header,
}

impl Books {
    fn starting(me: Option<GatewayId>, entries: u64) -> Books {
        let mut schedule = schedule();
        let first = schedule.genesis().first_epoch();
        schedule.insert(Epoch { number: 1, first_slot: first.end_slot, end_slot: first.end_slot + 1_000, ..first });
        let tip = Header { time_ms: NOW.micros() / 1_000, first_index: entries, ..Header::genesis(schedule.chain()) };
        let mut books = Books { schedule, me, budget: Budget::default(), tip };
        books.budget.follow_log(&books.schedule, me, SLOT, &tip, &tip);
        books
    }

    fn take(&mut self, client: u8, bytes: usize, is_vouched: bool) -> Option<Payer> {
        self.budget.take(Moment::from_ms(self.tip.time_ms), client, bytes, is_vouched)
    }

    /// Makes these bytes final, `ms` later and in `slot`.
    fn grow(&mut self, ms: u64, slot: Slot, bytes: Bytes) {
        self.tip = Header { slot, sequence: self.tip.sequence + 1, time_ms: self.tip.time_ms + ms, ..self.tip };
        self.budget.follow_log(&self.schedule, self.me, slot, &self.tip, &self.tip);
        self.budget.saved(self.tip.id(), bytes);
        self.budget.finalize(&self.schedule, [(self.tip.id(), self.tip.time_ms)].into_iter());
    }

    /// What a client gets of 1,000 bytes in each millisecond, for a minute.
    fn flood(&mut self, is_vouched: bool) -> Bytes {
        let mut all = Bytes::default();
        for ms in 1..=60_000 {
            let taken = Bytes::of(self.take(0, 1_000, is_vouched).unwrap_or(Payer::Nobody), 1_000);
            self.grow(1, self.tip.slot + u64::from(ms % SLOT_MS == 0), taken);
            all += taken;
        }
        all
    }
}

#[test]
fn the_balance_goes_only_to_what_is_vouched_for_or_sponsored_and_only_once() {
    let (mut books, allowance) = (Books::starting(Some(1), 0), 36 * FREE_BYTES_PER_S..=72 * FREE_BYTES_PER_S);
    let flood = |books: &mut Books, is_vouched| {
        let taken = books.flood(is_vouched);
        assert!(allowance.contains(&taken.free), "{taken:?}");
        taken.paid
    };
    books.budget.hear_funds(funds(10_000_000 + BURST_BYTES, 1, SLOT));
    assert_eq!(flood(&mut books, false), 0);
    assert!(books.take(1, 10_000, false).is_some(), "a flood leaves some of the allowance to others");
    assert_eq!(flood(&mut books, true), 10_000_000);
    books.budget.hear_funds(funds(10_000_000 + BURST_BYTES, 1, SLOT));
    assert_eq!(flood(&mut books, true), 0, "the ledger has not charged it yet");
    books.budget.hear_funds(funds(100_000_000, 1, books.tip.slot));
    books.budget.sponsored_bytes_per_s = 100_000;
    assert!((3_500_000..6_500_000).contains(&flood(&mut books, false)));
}

#[test]
fn a_newcomer_has_only_what_the_ledger_says_whenever_it_learns_its_id() {
    let purses = vec![Purse { gateway: 8, staker: 8, available: 10 << 20 }];
    let payers = [None, Some(Vec::new()), Some(purses)].map(|purses| {
        let mut books = Books::starting(None, 0);
        purses
            .into_iter()
            .for_each(|purses| books.budget.hear_funds(Funds { price: 1 << 20, open_from: SLOT, purses }.into()));
        books.me = Some(8);
        books.grow(1, SLOT, Bytes::default());
        books.take(0, 1 << 20, true)
    });
    assert_eq!(payers, [None, None, Some(Payer::Balance)]);
}

#[test]
fn the_allowance_grows_with_the_log_and_starts_empty_behind_bytes_that_may_be_its_own() {
    let mut books = Books::starting(Some(1), 1);
    assert_eq!(books.budget.take(NOW + Span::from_ms(60_000), 0, 1, false), None, "the log stands still");
    books.grow(10_000, Slot(5), Bytes::default());
    books.budget.logged(&books.schedule, &books.tip, 100_000);
    books.budget.begin_serving(books.tip.time_ms);
    books.grow(1, Slot(5), Bytes::default());
    books.budget.logged(&books.schedule, &books.tip, 100_000);
    assert_eq!([64_000, 63_000].map(|bytes| books.take(0, bytes, false)), [None, Some(Payer::Allowance)]);
}

#[test]
fn bytes_stay_set_aside_until_they_are_final_or_have_lost() {
    let mut books = Books::starting(Some(1), 0);
    assert!(books.take(0, 130_000, false).is_some());
    let lost = FragmentId { position: Position { slot: Slot(20), sequence: 0 }, hash: Hash::ZERO };
    books.budget.saved(lost, Bytes::of(Payer::Allowance, 130_000));
    books.grow(30_000, Slot(19), Bytes::default());
    assert_eq!(books.take(1, 130_000, false), None);
    books.grow(1, Slot(21), Bytes::default());
    assert!(books.take(1, 130_000, false).is_some() && books.budget.bills().next().is_none());
}

#[test]
fn each_slot_is_billed_by_its_own_terms() {
    let (mut books, mut raised) = (Books::starting(Some(1), 0), schedule().genesis().clone());
    raised.money.as_mut().and_then(|money| money.fees.as_mut()).unwrap().free_bytes_per_s *= 8;
    assert!(books.take(0, 190_000, false).is_some());
    books.grow(0, SLOT, Bytes::of(Payer::Allowance, 190_000));
    books.schedule = Schedule::new(raised);
    books.grow(1_000, SLOT + 1, Bytes::default());
    // A second and a half of the allowance is left.
    assert_eq!([200_000, 170_000].map(|bytes| books.take(1, bytes, false)), [None, Some(Payer::Allowance)]);
}

#[test]
fn an_earlier_process_leaves_to_pay_only_what_the_allowance_does_not_cover() {
    let bytes = 2 * FREE_BYTES_PER_S + 1_000;
    let totals =
        [1, 2, 3].map(|slot| Total { gateway: 1, slot: Slot(slot), covers: Covers::Fragment(Hash::ZERO), bytes });
    assert_eq!(Funds::clone(&funds(100_000, 1, Slot(2))).less(&totals, &schedule()).of(1), 98_000);
}

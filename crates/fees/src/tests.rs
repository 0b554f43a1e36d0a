mod budget;

use std::sync::Arc;

use tidewater_rules::{
    Entries, Fragment, GatewayId, Genesis, Hash, Header, Member, Replica, SLOT_MS, Schedule, SecretKey, Slot,
    Transaction, Verify,
};
use tidewater_time::{Moment, Span};

use crate::{
    Collector, Covers, Funds, LEAVER_RULES, MARGIN_BYTES, Meter, Pledge, Purse, SignedTotal, Total, WaitingTotals,
};

const SLOT: Slot = Slot(0);
const NOW: Moment = Moment::from_ms(60_000);
const FREE_BYTES_PER_S: u64 = 16 << 10;
/// The size of each entry here.
const ENTRY_BYTES: u64 = 1 << 17;

fn key(id: GatewayId) -> SecretKey {
    SecretKey::from_seed([id as u8 + 1; 32])
}

fn schedule() -> Schedule {
    let text = String::new;
    let member = |id| Member { id, name: text(), key: key(id).public(), zone: text(), address: text(), api: text() };
    let ledger = vec![Replica { name: text(), key: key(99).public(), address: text() }];
    let mut genesis = Genesis::new("fees", 0, ledger, (0..8).map(member).collect());
    genesis.charge_fees(0);
    Schedule::new(genesis)
}

/// Gateway 1 can pay for so many bytes, and has the stake of gateway `staker`.
fn funds(bytes: u64, staker: GatewayId, open_from: Slot) -> Arc<Funds> {
    Arc::new(Funds { price: 1 << 20, open_from, purses: vec![Purse { gateway: 1, staker, available: bytes }] })
}

/// A leader that serves only gateway 1.
struct Rig {
    schedule: Schedule,
    collector: Collector,
    tip: Header,
}

impl Rig {
    fn new() -> Rig {
        let (schedule, mut collector) = (schedule(), Collector::default());
        collector.begin(NOW, &schedule, SLOT);
        Rig { tip: Header::genesis(schedule.chain()), schedule, collector }
    }

    fn order(&mut self) -> Fragment {
        self.order_appeal(NOW, None, |_| ())
    }

    /// The entry comes with the pledge of `appellant`, if any, which a liar may have changed.
    fn order_appeal(&mut self, now: Moment, appellant: Option<GatewayId>, change: impl Fn(&mut Pledge)) -> Fragment {
        let nonce = u64::from(self.tip.sequence);
        let sign = |size| Transaction::sign(self.schedule.chain(), &key(50), nonce, SLOT, &vec![0; size]).unwrap();
        let entries = Entries::from_iter([&sign(ENTRY_BYTES as usize - sign(0).bytes().len())]);
        let fragment = Fragment::sign(self.schedule.chain(), &key(0), &self.tip, None, entries, false);
        self.tip = fragment.header().header;
        let sign = |id| Meter::new(key(id)).sign_appeal(&self.schedule, id, self.tip.slot, fragment.entries());
        let mut pledge = appellant.map(|id| Pledge::new(sign(id), fragment.entries()));
        pledge.iter_mut().for_each(change);
        self.collector.ordered(now, &fragment, [(1, 1)].into_iter(), pledge.iter().map(|pledge| (1, pledge)));
        fragment
    }

    fn is_barred(&mut self) -> bool {
        self.collector.barred(NOW).contains(&1)
    }

    /// Saves entries until the gateway is barred, or has `most` of them. It signs for each if `signs`. Gives their bytes.
    fn serve(&mut self, most: u64, signs: bool) -> u64 {
        let mut bytes = 0;
        while bytes < most * ENTRY_BYTES && !self.is_barred() {
            let fragment = self.order();
            self.collector.saved(&fragment);
            bytes += ENTRY_BYTES;
            if signs {
                self.collector.hear(self.total(fragment.id().hash, bytes));
            }
        }
        bytes
    }

    fn total(&self, fragment: Hash, bytes: u64) -> SignedTotal {
        Total { gateway: 1, slot: self.tip.slot, covers: Covers::Fragment(fragment), bytes }
            .sign(self.schedule.chain(), &key(1))
    }

    fn lead_again(&mut self, after: Span) {
        self.tip.slot += 1;
        self.collector.begin(NOW + after, &self.schedule, self.tip.slot);
    }
}

#[test]
fn a_gateway_that_never_signs_gets_one_margin_and_then_its_share_of_its_allowance() {
    assert_eq!(Rig::new().serve(100, true), 100 * ENTRY_BYTES);
    let mut rig = Rig::new();
    assert_eq!(rig.serve(100, false), MARGIN_BYTES);
    rig.lead_again(Span::ZERO);
    assert!(rig.is_barred());
    rig.collector.hear_funds(funds(u64::MAX, 9, SLOT));
    rig.lead_again(Span::ZERO);
    assert!(rig.is_barred() && rig.collector.barred(NOW).len() == 1, "a new key sheds nothing");
    rig.lead_again(Span::from_ms(8 * 2 * ENTRY_BYTES * 1_000 / FREE_BYTES_PER_S));
    assert_eq!(rig.serve(100, false), 2 * ENTRY_BYTES);
}

#[test]
fn a_crash_is_forgiven_by_what_is_signed_later_and_an_unsaved_fragment_at_once() {
    let mut rig = Rig::new();
    rig.serve(4, false);
    (0..20).for_each(|_| drop(rig.order()));
    rig.lead_again(Span::ZERO);
    assert_eq!(rig.serve(128, true), 128 * ENTRY_BYTES);
    assert_eq!(rig.serve(100, false), MARGIN_BYTES);
}

#[test]
fn only_a_total_that_the_ledger_will_take_counts() {
    let mut rig = Rig::new();
    rig.serve(31, false);
    let (saved, unsaved) = (rig.tip.hash(), rig.order());
    let early = rig.total(unsaved.id().hash, MARGIN_BYTES);
    for void in [rig.total(Hash::ZERO, 1), rig.total(saved, MARGIN_BYTES), early] {
        rig.collector.hear(void);
        assert!(rig.is_barred() && rig.collector.take_collected().is_empty());
    }
    rig.collector.saved(&unsaved);
    rig.collector.hear(early);
    assert_eq!((rig.is_barred(), rig.collector.take_collected()), (false, vec![early]));
}

#[test]
fn a_leader_serves_a_signer_only_as_far_as_it_can_pay() {
    let served = [0, 10 * ENTRY_BYTES].map(|bytes| {
        let mut rig = Rig::new();
        rig.collector.hear_funds(funds(bytes, 1, SLOT));
        rig.serve(100, true) / ENTRY_BYTES
    });
    assert_eq!(served, [4, 14]);
}

#[test]
fn totals_are_signed_twice_a_second_or_sooner_for_many_bytes_or_a_stop() {
    let (mut rig, mut meter, ms) = (Rig::new(), Meter::new(key(1)), Span::from_ms);
    let (first, second, schedule) = (rig.order().id(), rig.order().id(), &rig.schedule);
    meter.saved(NOW, second, 10);
    meter.saved(NOW + ms(400), first, 5);
    assert_eq!(meter.sign(NOW + ms(499), schedule, 1, false), []);
    assert_eq!(meter.sign(NOW + ms(500), schedule, 1, false), [rig.total(second.hash, 15)]);
    assert_eq!(meter.sign(NOW + ms(5_000), schedule, 1, true), []);
    meter.saved(NOW, second, 1 << 20);
    let large = meter.sign(NOW, schedule, 1, false);
    meter.saved(NOW, second, 1);
    let last = meter.sign(NOW, schedule, 1, true);
    assert_eq!([large[0].total.bytes, last[0].total.bytes], [15 + (1 << 20), 16 + (1 << 20)]);

    let mut waiting = WaitingTotals::default();
    [last[0], large[0]].into_iter().for_each(|signed| waiting.add(signed));
    waiting.remove(&large);
    assert_eq!((waiting.due(SLOT), waiting.due(SLOT + 1)), (vec![], last));
}

#[test]
fn a_leaver_can_sign_for_as_long_as_what_it_took_is_valid() {
    let slots_after = [LEAVER_RULES - 1, LEAVER_RULES].map(|version| {
        let mut schedule = Schedule::new(Genesis { version, ..schedule().genesis().clone() });
        let mut next = schedule.genesis().first_epoch();
        (next.number, next.first_slot, next.end_slot) = (1, next.end_slot, next.end_slot + 100);
        next.members.remove(1);
        let slots = next.first_slot.until(next.end_slot);
        schedule.insert(next);
        let total = |slot| Total { gateway: 1, slot, covers: Covers::Fragment(Hash::ZERO), bytes: 1 };
        slots.filter(|slot| total(*slot).signer(&schedule).is_ok()).count() as u64
    });
    assert_eq!(slots_after, [0, tidewater_rules::VALIDITY_SLOTS]);
}

/// The forwarder has no balance, and the liars never sign a total.
#[test]
fn unsigned_appeals_get_no_honest_forwarder_barred() {
    let (mut rig, round) = (Rig::new(), Span::from_ms(8 * SLOT_MS));
    rig.collector.hear_funds(funds(0, 1, SLOT));
    for turn in 1..=150 {
        rig.lead_again(round * turn);
        for liar in 2..8 {
            let fragment = rig.order_appeal(NOW + round * turn, Some(liar), |_| ());
            rig.collector.saved(&fragment);
        }
        assert!(!rig.is_barred(), "an honest forwarder is barred after {turn} turns");
        assert_eq!(rig.collector.take_collected().len(), 6);
    }
    assert!(rig.collector.barred(NOW).iter().copied().eq(2..8));
}

#[test]
fn a_pledge_excuses_a_forwarder_only_at_the_pace_of_appeals_and_for_what_it_names() {
    let excused = |after_ms, change: fn(&mut Pledge)| {
        let mut rig = Rig::new();
        let served = (0..).take_while(|_| {
            rig.order_appeal(NOW + Span::from_ms(after_ms), Some(2), change);
            !rig.is_barred()
        });
        let excused = served.count() + 1 - (MARGIN_BYTES / ENTRY_BYTES) as usize;
        assert_eq!(rig.collector.take_collected().len(), excused);
        excused
    };
    assert_eq!([excused(0, |_| ()), excused(6_000, |_| ())], [2, 5]);
    assert_eq!(excused(0, |pledge| pledge.entries[0].1 = 1), 0);
    assert_eq!(excused(0, |pledge| pledge.signed.total.slot += 1), 0);
}

#[test]
fn a_pledge_is_valid_only_for_its_own_entries_and_their_bytes() {
    let mut rig = Rig::new();
    let (entries, chain) = (rig.order().entries().clone(), rig.schedule.chain());
    let total = Total::of_appeal(2, SLOT, &entries);
    let is_valid = |total: Total, signer, entries| {
        Pledge::new(total.sign(chain, &key(signer)), entries).verify(&rig.schedule).is_ok()
    };
    assert!(is_valid(total, 2, &entries) && !is_valid(total, 3, &entries));
    assert!(!is_valid(Total { bytes: total.bytes - 1, ..total }, 2, &entries));
    let none = Entries::default();
    assert!(!is_valid(total, 2, &none));
}

#[test]
fn a_flood_of_appeals_crowds_out_no_other_total() {
    let (rig, mut waiting) = (Rig::new(), WaitingTotals::default());
    let kept = rig.total(Hash::ZERO, 1);
    waiting.add(kept);
    for number in 0..20_000u32 {
        let total = Total { covers: Covers::Appeal(Hash::of(&number.to_le_bytes())), ..kept.total };
        waiting.add(SignedTotal { total, ..kept });
    }
    assert_eq!(waiting.due(SLOT + 1)[0], kept);
}

//! Which transactions a gateway can afford to take.
//!
//! The ledger charges a slot minutes after it has run. So the gateway goes ahead of it: it starts from the ledger's last word on
//! its funds, and takes off what its bytes since will cost, by the ledger's own [`Allowance`] and the log's time.
//!
//! Bytes are *set aside* when they are taken. They come back if no leader orders them from here, and are *billed* once they are
//! final. Until then they count as if all were yet to be ordered in a slot that begins now, which is the worst that can happen.

use std::{
    collections::{BTreeMap, VecDeque},
    hash::Hash,
    ops::{AddAssign, SubAssign},
    sync::Arc,
};

use tidewater_rules::{Fees, FragmentId, GatewayId, Header, Schedule, Slot};
use tidewater_time::{Moment, Span};

use crate::{Allowance, Funds, SharedBucket, bucket::Shares, fees_of};

/// What is sponsored and not used is kept for this long.
const SPONSORED_BURST: Span = Span::from_ms(2_000);
/// The ledger rounds each slot's part of the allowance up to a millisecond, and what is not final may lie in several slots.
const ROUNDING_MS: u64 = 8;

/// What pays for a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Payer {
    /// Nothing is set aside for it.
    Nobody,
    Allowance,
    Balance,
}

/// Some bytes, by their payers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Bytes {
    pub free: u64,
    pub paid: u64,
}

impl Bytes {
    pub fn of(payer: Payer, bytes: usize) -> Bytes {
        let of = |wanted| if payer == wanted { bytes as u64 } else { 0 };
        Bytes { free: of(Payer::Allowance), paid: of(Payer::Balance) }
    }

    pub fn sum(self) -> u64 {
        self.free + self.paid
    }
}

impl AddAssign for Bytes {
    fn add_assign(&mut self, more: Bytes) {
        self.free += more.free;
        self.paid += more.paid;
    }
}

impl SubAssign for Bytes {
    fn sub_assign(&mut self, less: Bytes) {
        self.free -= less.free;
        self.paid -= less.paid;
    }
}

/// The gateway's final bytes in one slot.
#[derive(Clone, Copy, Default)]
struct Bill {
    slot: Slot,
    fees: Option<Fees>,
    /// The times of the slot's first and last final fragments.
    start_ms: u64,
    end_ms: u64,
    bytes: Bytes,
}

impl Bill {
    /// Takes its free bytes out of `allowance`. Those that this does not cover are paid for.
    fn cover(&mut self, allowance: &mut Allowance) {
        let Some(fees) = &self.fees else { return };
        let rest = allowance.cover(self.bytes.free, fees, self.start_ms, self.end_ms);
        self.bytes = Bytes { free: self.bytes.free - rest, paid: self.bytes.paid + rest };
    }
}

/// `C` tells clients apart.
pub struct Budget<C> {
    /// How much it pays for that nobody vouches for.
    pub sponsored_bytes_per_s: u64,
    sponsored: SharedBucket<C>,
    shares: Shares<C>,
    /// The running slot, the gateway's id and the last final slot.
    running: (Slot, Option<GatewayId>, Slot),
    /// Those with the lowest allowance among the slots in which what is not final may be billed.
    fees: Option<Fees>,
    /// The time at the end of the saved log, or 0 before it has seen that.
    log_ms: u64,
    /// An earlier process may have brought any bytes of the log up to this time.
    inherits_until_ms: u64,

    funds: Option<Arc<Funds>>,
    /// A founder starts with a balance, and goes on as if that were enough until the ledger has said.
    is_founder: bool,
    /// The bills that the ledger has yet to charge, but for the newest, and the allowance after those.
    open: VecDeque<Bill>,
    allowance: Allowance,
    newest: Bill,
    /// What its balance buys once all those are paid.
    spendable_bytes: u64,
    /// What it has taken and is not final, and the parts of that which are saved.
    set_aside: Bytes,
    saved: BTreeMap<FragmentId, Bytes>,
}

impl<C> Default for Budget<C> {
    fn default() -> Self {
        Budget {
            sponsored_bytes_per_s: 0,
            sponsored: SharedBucket::default(),
            shares: Shares::default(),
            running: (Slot::MAX, None, Slot::MAX),
            fees: None,
            log_ms: 0,
            inherits_until_ms: u64::MAX,
            funds: None,
            is_founder: false,
            open: VecDeque::new(),
            allowance: Allowance::default(),
            newest: Bill { slot: Slot::MAX, ..Bill::default() },
            spendable_bytes: 0,
            set_aside: Bytes::default(),
            saved: BTreeMap::new(),
        }
    }
}

impl<C: Copy + Eq + Hash> Budget<C> {
    /// The final log ends with `root`, and the saved one with `held`.
    pub fn follow_log(
        &mut self,
        schedule: &Schedule,
        me: Option<GatewayId>,
        running: Slot,
        root: &Header,
        held: &Header,
    ) {
        if self.log_ms == 0 && root.end_index() > 0 {
            // It does not see the log before its start, so it assumes the worst of that.
            self.allowance.free_from_ms = root.time_ms;
        }
        // The log has no time before its first slot, which gets a whole allowance.
        self.log_ms = held.time_ms.max(Fees::FREE_BURST_MS);
        if (running, me, root.slot) != self.running && schedule.epoch(running).is_ok() {
            self.running = (running, me, root.slot);
            let near = [root.slot, running, running + 1].into_iter().filter_map(|slot| fees_of(schedule, slot));
            self.fees = near.min_by_key(|fees| fees.free_bytes_per_s);
            self.is_founder = schedule.genesis().gateways.iter().any(|founder| Some(founder.id) == me);
            self.reckon();
        }
    }

    pub fn hear_funds(&mut self, funds: Arc<Funds>) {
        self.funds = Some(funds);
        self.reckon();
    }

    /// The gateway takes transactions, so its earlier process was gone by `clock_ms`.
    pub fn begin_serving(&mut self, clock_ms: u64) {
        self.inherits_until_ms = self.inherits_until_ms.min(clock_ms);
    }

    /// The log has saved a fragment with so many bytes of anybody's.
    pub fn logged(&mut self, schedule: &Schedule, header: &Header, bytes: usize) {
        if header.time_ms <= self.inherits_until_ms
            && let Some(fees) = fees_of(schedule, header.slot)
        {
            self.allowance.cover(bytes as u64, &fees, header.time_ms, header.time_ms);
        }
    }

    /// Sets a client's bytes aside if it can. Whoever could spend the balance could drain it, so that goes only to what
    /// `is_vouched` for or is sponsored.
    pub fn take(&mut self, now: Moment, client: C, bytes: usize, is_vouched: bool) -> Option<Payer> {
        let (Some(fees), wanted) = (self.fees, bytes as u64) else { return Some(Payer::Nobody) };
        let payer = if self.set_aside.paid + wanted <= self.spendable_bytes
            && (is_vouched || self.sponsored.take(now, client, wanted, self.sponsored_bytes_per_s, SPONSORED_BURST))
        {
            Payer::Balance
        } else if self.shares.take(now, client, wanted, self.free_bytes(&fees), Span::from_ms(Fees::FREE_BURST_MS)) {
            Payer::Allowance
        } else {
            return None;
        };
        self.set_aside += Bytes::of(payer, bytes);
        Some(payer)
    }

    /// Sets bytes aside whether or not it can afford them, since it has given its promise for them. `payer` paid before.
    pub fn take_again(&mut self, payer: Payer, bytes: usize) -> Payer {
        let payer = if payer == Payer::Nobody && self.fees.is_some() { Payer::Allowance } else { payer };
        self.set_aside += Bytes::of(payer, bytes);
        payer
    }

    /// For a client's bytes that no leader has ordered from here, or will.
    pub fn give_back(&mut self, client: C, payer: Payer, bytes: usize) {
        self.set_aside -= Bytes::of(payer, bytes);
        if payer == Payer::Allowance {
            self.shares.give_back(client, bytes as u64);
        }
    }

    /// It will sign for these bytes, which are saved in `fragment`.
    pub fn saved(&mut self, fragment: FragmentId, bytes: Bytes) {
        if bytes.sum() > 0 {
            *self.saved.entry(fragment).or_default() += bytes;
        }
    }

    /// Bills what it has in these final fragments. What it has in those that they pass over has lost, and comes back.
    pub fn finalize(&mut self, schedule: &Schedule, fragments: impl Iterator<Item = (FragmentId, u64)>) {
        for (id, time_ms) in fragments {
            if id.position.slot != self.newest.slot {
                let slot = id.position.slot;
                let next = Bill { slot, fees: fees_of(schedule, slot), start_ms: time_ms, ..Bill::default() };
                let mut whole = std::mem::replace(&mut self.newest, next);
                whole.cover(&mut self.allowance);
                self.open.extend((whole.bytes.sum() > 0).then_some(whole));
            }
            self.newest.end_ms = time_ms;
            while let Some(first) = self.saved.first_entry().filter(|first| first.key().position <= id.position) {
                let (holder, bytes) = first.remove_entry();
                self.set_aside -= bytes;
                self.newest.bytes += if holder == id { bytes } else { Bytes::default() };
            }
        }
        self.reckon();
    }

    /// What its allowance still covers.
    fn free_bytes(&self, fees: &Fees) -> u64 {
        let (mut allowance, mut newest) = (self.allowance, self.newest);
        if newest.bytes.free > 0 {
            newest.cover(&mut allowance);
        }
        allowance.left(fees, self.log_ms, self.log_ms - ROUNDING_MS).saturating_sub(self.set_aside.free)
    }

    fn reckon(&mut self) {
        let Some(funds) = &self.funds else {
            return self.spendable_bytes = if self.is_founder { u64::MAX } else { 0 };
        };
        self.open.retain(|bill| bill.slot >= funds.open_from);
        let bills = self.open.iter().chain([&self.newest]).filter(|bill| bill.slot >= funds.open_from);
        let owed: u64 = bills.map(|bill| Fees::cost(bill.bytes.paid, funds.price)).sum();
        let available = self.running.1.map_or(0, |me| funds.of(me));
        // The ledger lets paid bytes use the allowance too, and may charge as many free ones later in their place.
        let reserve = self.fees.map_or(0, |fees| fees.free_bytes_per_s * Fees::FREE_BURST_MS / 1_000);
        self.spendable_bytes = Fees::bytes_for(available.saturating_sub(owed), funds.price).saturating_sub(reserve);
    }

    /// What it has set aside and not seen saved.
    pub fn unsaved_bytes(&self) -> u64 {
        self.set_aside.sum() - self.saved.values().map(|bytes| bytes.sum()).sum::<u64>()
    }

    /// How many bytes it expects the ledger to bill for each slot that is all final and not charged yet, if any.
    pub fn bills(&self) -> impl Iterator<Item = (Slot, u64)> {
        self.open.iter().map(|bill| (bill.slot, bill.bytes.sum()))
    }
}

//! How a follower asks others for what a parent is late with.
//!
//! One stripe without a source would stop every window, so a stripe always has this second way. But what seems late may
//! only be unread or queued on the line, and a loan then adds to the trouble. So a follower that is behind borrows only
//! when it has nothing else to do.

use std::collections::VecDeque;

use rand::seq::IndexedRandom;
use tidewater_protocol::Delivery;
use tidewater_rules::PublicKey;

use super::{
    Chunk, Family,
    cache::{Cache, END, Gap, Gaps, next},
    sending::MAX_LOAN_BYTES,
    wire::{Message, Range, Stripes},
};
use crate::{
    MS,
    bundle::{STRIPES, Stripe, home_stripe},
    io::Io,
};

/// A stripe is overdue once a later fragment has been here this long.
const WAIT: u64 = 70 * MS;
/// On machines that are nearly full every parent is late, and loans make them later. So the bytes that come twice are summed by
/// stripe, and halve in this time. Beyond a few in most stripes, each KiB adds half a millisecond to every wait and between loans.
const COPIES_HALF_LIFE: u64 = 2_000 * MS;
const FEW_COPIES_BYTES: u64 = 128 << 10;
const MAX_RESTRAINT: u64 = 400 * MS;
/// The stream counts as live for this long after a chunk that was not old.
const LIVE: u64 = 300 * MS;
/// A follower that is behind has nothing to do once its other stripes have brought nothing for this long.
const QUIET: u64 = 40 * MS;
/// Nor has it once a stripe has held others up for this long. If its own line or processor were the limit, they would queue too.
const HOLD_UP: u64 = 300 * MS;
/// After this long without progress every stripe is overdue: on a busy chain, and on an idle one.
const SILENCES: [u64; 2] = [150 * MS, 600 * MS];
/// How long a lender has to answer, and then for each chunk.
const ANSWER: u64 = 100 * MS;
const TRANSFER: u64 = 200 * MS;
/// So many lenders are tried without a pause. It then doubles with every third, up to a limit.
const EAGER_TRIES: u32 = 3;
const PAUSES: (u64, u64) = (25 * MS, 800 * MS);
/// After so many, the parent is complained of.
const VAIN_TRIES: u32 = 1;
/// Nobody is asked while a large chunk still arrives. But a peer may trickle on purpose, so that holds only this long.
const TRICKLE: u64 = 4_000 * MS;
/// Loans begin at this size, and double for as long as they help.
const FIRST_LOAN_BYTES: usize = 256 << 10;
const REMEMBERED_LENDERS: usize = 24;

/// The borrowing of one stripe, or of all.
#[derive(Default)]
struct Need {
    is_of_all: bool,
    /// The last who was asked, and how many chunks it has promised and delivered.
    lender: Option<PublicKey>,
    /// The last who has helped.
    helper: Option<PublicKey>,
    promised: Option<u16>,
    delivered: u16,
    has_helped: bool,
    asked_at: u64,
    ask_at: u64,
    /// The requests since one has helped, and the loans in a row that have.
    tries: u32,
    streak: u32,
    /// When it last got a new fragment, and whether a lender has brought one since the parent sent anything.
    grew_at: u64,
    is_on_loan: bool,
    /// Whether that fragment was not old.
    is_fresh: bool,
    /// Since when two other stripes have been level or full, and this one has not.
    holds_up_since: Option<u64>,
}

impl Need {
    fn is_slow(&self, now: u64) -> bool {
        self.holds_up_since.is_some_and(|since| now >= since + HOLD_UP)
    }

    fn pause(&self) -> u64 {
        // A silence is most often the chain's own, which all followers meet at once.
        let doublings =
            if self.is_of_all { self.tries.checked_sub(1) } else { (self.tries / EAGER_TRIES).checked_sub(1) };
        doublings.map_or(0, |doublings| (PAUSES.0 << doublings.min(8)).min(PAUSES.1))
    }

    /// Sets the time of the next request by how far the loan is.
    fn review(&mut self, now: u64) {
        let is_done = self.promised.is_some_and(|promised| self.delivered >= promised);
        self.ask_at = now + if is_done { self.pause() } else { TRANSFER.max(self.pause()) };
    }
}

pub(super) struct Borrower {
    /// By stripe, and last the need of all stripes when the log stands still.
    needs: [Need; STRIPES as usize + 1],
    lenders: VecDeque<PublicKey>,
    live_until: u64,
    /// When a parent last changed. Its first chunk is then on its way.
    parents: [(Option<PublicKey>, u64); STRIPES as usize],
    /// By stripe, the bytes that have come twice, and when that was set.
    copies: [(f64, u64); STRIPES as usize],
    /// See [`crate::Relay::set_arrival_check`].
    pub is_arriving: Box<dyn Fn(&PublicKey) -> bool + Send>,
}

const ALL: usize = STRIPES as usize;

impl Borrower {
    pub fn new() -> Borrower {
        let (needs, lenders, live_until, parents, copies) = Default::default();
        Borrower { needs, lenders, live_until, parents, copies, is_arriving: Box::new(|_| false) }
    }

    pub fn is_live(&self, now: u64) -> bool {
        now < self.live_until && self.needs.iter().filter(|need| need.is_fresh).count() > ALL / 2
    }

    pub fn has_asked(&self, key: &PublicKey) -> bool {
        self.lenders.contains(key)
    }

    fn copies(&self, now: u64, stripe: usize) -> f64 {
        let (bytes, at) = self.copies[stripe];
        bytes * (-((now - at) as f64) / COPIES_HALF_LIFE as f64).exp2()
    }

    /// One slow parent spoils only one stripe, and is no reason to hold back.
    fn restraint(&self, now: u64) -> u64 {
        let mut copies: [u64; ALL] = std::array::from_fn(|stripe| self.copies(now, stripe) as u64);
        copies.sort_unstable();
        (copies[ALL / 2].saturating_sub(FEW_COPIES_BYTES) / 2).min(MAX_RESTRAINT)
    }

    pub fn promised(&mut self, now: u64, from: PublicKey, stripes: Stripes, chunks: u16) {
        let place = if stripes == Stripes::ALL { Some(ALL) } else { stripes.iter().next().map(usize::from) };
        let need = place.map(|place| &mut self.needs[place]);
        if let Some(need) = need.filter(|need| need.lender == Some(from) && need.promised.is_none()) {
            need.promised = Some(chunks);
            need.review(now);
        }
    }

    /// Notes a chunk that begins in `stripe`, and has brought something in the `new` stripes.
    pub fn received(&mut self, now: u64, chunk: &Chunk, stripe: Stripe, new: Stripes) {
        let Chunk { from, is_old, .. } = *chunk;
        let (at, is_news) = (usize::from(stripe), new != Stripes::default());
        let is_from_parent = self.parents[at].0 == Some(from);
        if is_news && !is_old {
            self.live_until = now + LIVE;
        }
        new.iter().for_each(|stripe| {
            let need = &mut self.needs[usize::from(stripe)];
            (need.grew_at, need.is_fresh) = (now, !is_old);
        });
        if !is_news {
            self.copies[at] = (self.copies(now, at) + chunk.bytes.len() as f64, now);
        }
        if is_from_parent {
            self.needs[at].is_on_loan = false;
        }
        for place in [at, ALL] {
            let need = &mut self.needs[place];
            if need.lender == Some(from) && need.promised.is_none_or(|promised| need.delivered < promised) {
                need.delivered = need.delivered.saturating_add(1);
                if is_news {
                    (need.has_helped, need.tries, need.is_on_loan) = (true, 0, !is_from_parent);
                }
                need.review(now);
            }
        }
    }

    /// Asks for what is overdue. Returns when to call again, and the stripes that nobody has been able to lend.
    pub fn borrow(&mut self, io: &mut Io, cache: &Cache, gaps: Gaps, full: Stripes, family: &Family) -> (u64, Stripes) {
        for (known, parent) in self.parents.iter_mut().zip(family.parents) {
            if known.0 != parent.map(|(key, _)| key) {
                *known = (parent.map(|(key, _)| key), io.now);
            }
        }
        let silence = gaps.iter().all(Option::is_none).then(|| {
            // What is taken may be on a branch that has lost, so every other try begins at the log.
            let end = if self.needs[ALL].tries.is_multiple_of(2) { cache.taken } else { cache.end };
            Gap {
                range: Range { stripes: Stripes::ALL, from: next(end.position()), before: END },
                since: cache.moved_at,
            }
        });
        let waits = |at: usize| full.contains(at as Stripe) || (self.needs[at].is_fresh && gaps[at].is_none());
        let waiting: [bool; ALL] = std::array::from_fn(waits);
        for (need, waits) in self.needs.iter_mut().zip(waiting) {
            let holds_up = !waits && waiting.iter().filter(|waits| **waits).count() >= 2;
            need.holds_up_since = holds_up.then(|| need.holds_up_since.unwrap_or(io.now));
        }
        let (mut due, mut in_vain, restraint) = (u64::MAX, Stripes::default(), self.restraint(io.now));
        for (place, gap) in gaps.into_iter().chain([silence]).enumerate() {
            if gap.is_none_or(|gap| gap.since > self.needs[place].asked_at) {
                self.needs[place].tries = 0;
            }
            let Some(gap) = gap else { continue };
            if self.needs[place].tries > VAIN_TRIES {
                in_vain = gap.range.stripes.iter().fold(in_vain, Stripes::with);
            }
            let overdue_at = self.overdue_at(io.now, cache, place, gap, restraint);
            let ask_at = overdue_at.max(self.needs[place].ask_at) + restraint + io.read_delay;
            if io.now < ask_at {
                due = due.min(ask_at);
                continue;
            }
            if io.now < gap.since.max(self.needs[place].asked_at) + TRICKLE && self.is_line_busy(io.now, place) {
                self.needs[place].ask_at = io.now + WAIT;
            } else {
                self.ask(io, cache, family, place, gap.range);
            }
            due = due.min(self.needs[place].ask_at + io.read_delay);
        }
        (due, in_vain)
    }

    fn overdue_at(&self, now: u64, cache: &Cache, place: usize, gap: Gap, restraint: u64) -> u64 {
        let need = &self.needs[place];
        if place == ALL {
            let adopted_at = self.parents.iter().map(|(_, since)| *since).min().unwrap_or(0);
            let is_fed = (0..ALL)
                .any(|at| self.parents[at].0.is_some() && self.needs[at].grew_at > need.asked_at && !need.is_on_loan);
            let silence = match () {
                () if need.has_helped && !is_fed && !self.is_live(now) => 0,
                () => SILENCES[usize::from(!cache.is_busy())],
            };
            return gap.since.max(adopted_at) + silence;
        }
        let (parent, adopted_at) = self.parents[place];
        if parent.is_none() {
            return gap.since + WAIT / 4;
        }
        let overdue_at = gap.since.max(adopted_at.saturating_sub(WAIT / 2)) + WAIT;
        if self.is_live(now) || need.is_on_loan || need.is_slow(now.saturating_sub(restraint)) {
            return overdue_at;
        }
        let others = self.needs[..ALL].iter().enumerate().filter(|(at, _)| *at != place);
        others.map(|(_, other)| other.grew_at + QUIET).fold(overdue_at, u64::max)
    }

    fn is_line_busy(&self, now: u64, place: usize) -> bool {
        let others = self.parents.iter().enumerate().filter(|(at, _)| *at != place).filter_map(|(_, parent)| parent.0);
        let others = others.filter(|_| !self.needs[place].is_slow(now));
        !self.is_live(now) && others.chain(self.needs[place].lender).any(|key| (self.is_arriving)(&key))
    }

    fn ask(&mut self, io: &mut Io, cache: &Cache, family: &Family, place: usize, range: Range) {
        let need = &mut self.needs[place];
        need.helper = need.lender.filter(|_| need.has_helped).or(need.helper);
        let helper = need.helper.filter(|_| need.tries.is_multiple_of(4));
        let lender = helper.or_else(|| {
            next_lender(
                io,
                family,
                place,
                (need.tries - need.tries / 4).saturating_sub(need.helper.is_some().into()),
                need.lender,
            )
        });
        need.streak = if need.has_helped { need.streak + 1 } else { 0 };
        (need.lender, need.promised, need.delivered, need.has_helped) = (lender, None, 0, false);
        (need.tries, need.asked_at, need.is_of_all) = (need.tries.saturating_add(1), io.now, place == ALL);
        need.ask_at = io.now + ANSWER.max(need.pause());
        let Some(lender) = lender else { return };
        if !self.lenders.contains(&lender) {
            self.lenders.truncate(REMEMBERED_LENDERS - 1);
            self.lenders.push_front(lender);
        }
        let bytes = MAX_LOAN_BYTES.min(FIRST_LOAN_BYTES << need.streak.min(8)) as u32;
        let request = Message::Borrow { range, bytes, checkpoint: cache.checkpoint.position() };
        io.stats.loans_asked += 1;
        io.send(vec![lender], Delivery::Urgent, request.encode());
    }
}

/// The other parents hold the whole log, and their links are up to speed. Then come the sample, the stripe's own parent, whose
/// chunk may have been lost, and last a gateway. In a silence the own parent is that of the stripe which this node relays.
fn next_lender(io: &mut Io, family: &Family, place: usize, tries: u32, last: Option<PublicKey>) -> Option<PublicKey> {
    let (own, others) = (
        family.parents[if place == ALL { home_stripe(&io.me).into() } else { place }],
        family.parents.iter().flatten(),
    );
    let own = Vec::from_iter(own.map(|(key, _)| key));
    let mut others = Vec::from_iter(others.map(|(key, _)| *key));
    others.retain(|key| !own.contains(key) && !family.gateways.contains(key));
    let (sample, gateways) = (&family.sample[..], &family.gateways[..]);
    let rotation = [&others[..], &others, sample, &own, &others, sample, gateways].into_iter().cycle();
    let mut fresh = rotation.skip(tries as usize % 7).take(7).map(|group| {
        let group = Vec::from_iter(group.iter().copied().filter(|key| Some(*key) != last));
        group.choose(&mut io.rng).copied()
    });
    fresh.find_map(|lender| lender).or(last)
}

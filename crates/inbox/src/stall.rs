//! The board: what the ledger does for a chain that waits.
//!
//! A quorum's seals *announce* a takeover, which gateways that are cut off from their peers then join through the board. If
//! that is not enough, a quorum of operators *order* a sign-off. Once a quorum of gateways has *halted*, a grace period has passed
//! and no part of the log is awaited, the ledger *signs off*: it fixes the floor that the chain goes on from, and refuses the checkpoints above that.

mod missing;
mod orders;
mod request;
mod tails;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_rules::{
    Anchor, ArmVote, ArmedSlots, Board, Epoch, Fragment, FragmentId, GatewayId, Hash, Header, MAX_FRAGMENT_BYTES,
    MAX_OPENING_BYTES, Offence, POST_BYTES, Position, Post, PublicKey, Schedule, SignOff, SignedSeal, Slot, VoteKind,
    walk::passes_tails_on,
};

use self::{missing::waits_for_evidence, orders::Order, tails::Tails};
pub use self::{
    request::StallRequest,
    tails::{MAX_CERTIFIED_BYTES, MAX_UNCERTIFIED_BYTES},
};
use crate::{
    Rejection,
    quorums::asks_every_set,
    rejection::{ensure, valid},
};

/// A sign-off hears every node that reaches the ledger within this time of the order.
pub const GRACE_MS: u64 = 4_000;

/// Grace periods are counted in ticks and not by the clock, so they run only while the ledger does.
const TICK_MS: u64 = 1_000;
/// Before a sign-off the leader proposes them only this often. That leaves 2 s for a node that has come at the last moment
/// to read the board and answer. It is no rule, so it serves chains of every version.
const ORDERED_TICK_MS: u64 = 1_500;
/// The first tick may come at once, so it does not count.
const GRACE_TICKS: u64 = GRACE_MS / TICK_MS + 1;
/// Before version 6 of the rules, the grace period while a tail is on its way. Its sender starts that anew by repeating its notice.
const UPLOAD_TICKS: u64 = 60;
/// Nothing shows that such a notice is true. So notices count only while certified fragments come as fast as on the slowest line
/// that replicas serve, give or take one request of the largest size.
const SLOWEST_BYTES_PER_TICK: u64 = 2_000;
const MAX_CREDIT_TICKS: u64 = (MAX_OPENING_BYTES + MAX_FRAGMENT_BYTES) as u64 / SLOWEST_BYTES_PER_TICK + UPLOAD_TICKS;

/// A sign-off, for as long as proofs about its slots are taken.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
struct Record {
    sign_off: SignOff,
    /// The end of the tail that each witness has brought, unless it then failed to seal.
    brought: BTreeMap<GatewayId, Position>,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Stall {
    version: u64,
    round: u64,
    seals: BTreeMap<(GatewayId, Slot), Arc<SignedSeal>>,
    announced: Option<Slot>,
    /// Ticks since the announcement or the sign-off, whichever came last.
    announced_ticks: u64,
    tails: Tails,
    orders: BTreeMap<GatewayId, Order>,
    ordered: Option<Slot>,
    halted: BTreeSet<PublicKey>,
    /// Ticks since the order, or since more of the log came.
    quiet_ticks: u64,
    /// How much longer notices may put the sign-off off. Each tick of that spends one, and certified bytes earn them back.
    credit_ticks: u64,
    /// The most certified bytes since the last batch. Fragments that only displace others are not more of the log.
    most_bytes: u64,
    ticked_ms: u64,
    records: Vec<Record>,
    /// How far each operator has given up what the ordered sign-off lacks, once one has.
    given_up: Option<BTreeMap<GatewayId, Position>>,
    armed: Option<ArmedSlots>,
}

tidewater_rules::marked_layout!(
    Stall {
        version,
        round,
        seals,
        announced,
        announced_ticks,
        tails,
        orders,
        ordered,
        halted,
        quiet_ticks,
        credit_ticks,
        most_bytes,
        ticked_ms,
        records
    } + [given_up, armed]
);

/// The highest of its slots that a quorum of `set` has reached, given how far each gateway has.
fn reached_in(set: &Epoch, reached: &BTreeMap<GatewayId, Slot>) -> Option<Slot> {
    let mut slots = Vec::from_iter(set.members.iter().filter_map(|member| reached.get(&member.id).copied()));
    slots.sort_unstable();
    let slot = slots.into_iter().nth_back(set.quorum() - 1)?;
    (slot >= set.first_slot).then_some(slot.min(set.end_slot - 1))
}

/// The highest slot that a quorum of its own set has reached.
fn reached_by_quorum(schedule: &Schedule, reached: &BTreeMap<GatewayId, Slot>) -> Option<Slot> {
    schedule.epochs().rev().find_map(|set| reached_in(set, reached))
}

impl Stall {
    /// What changes nothing is refused, and so stays out of the replicas' logs.
    pub fn apply(
        &mut self,
        request: StallRequest,
        schedule: &Schedule,
        tip: &Header,
        time_ms: u64,
    ) -> Result<(), Rejection> {
        match request {
            StallRequest::Tick => {
                ensure(self.is_waiting() && time_ms.abs_diff(self.ticked_ms) >= TICK_MS, Rejection::NotDue)?;
                self.tick(schedule, tip, time_ms);
                return Ok(());
            }
            StallRequest::Post(Post::Seal(seal)) => self.take_seal(seal, schedule, tip)?,
            StallRequest::Post(Post::Tail { anchor, fragments }) => {
                self.take_tail(anchor, Some(fragments), schedule, tip)?
            }
            StallRequest::Post(Post::Notice(anchor)) => self.take_tail(anchor, None, schedule, tip)?,
            StallRequest::Post(Post::Halt { slot, signer, .. }) => self.take_halt(signer, slot, schedule)?,
            StallRequest::Post(Post::Armed(votes)) => self.take_votes(&votes, schedule, tip)?,
            StallRequest::SignOff { slot, round, signer, .. } => {
                valid(round == self.round, "the orders of that round have lapsed")?;
                self.take_order(
                    signer,
                    Order { slot, lapses_after: slot.min(schedule.genesis().slot_at(time_ms)) },
                    schedule,
                    tip,
                )?;
            }
            StallRequest::GiveUp { through, round, signer, .. } => {
                valid(round == self.round, "the orders of that round have lapsed")?;
                self.take_give_up(signer, through, schedule, tip)?;
            }
        }
        self.version += 1;
        Ok(())
    }

    fn take_votes(&mut self, votes: &[ArmVote], schedule: &Schedule, tip: &Header) -> Result<(), Rejection> {
        let mut armed = self.armed.clone().unwrap_or_default();
        armed.forget_before(tip.slot);
        ensure(armed.add(votes, schedule), Rejection::NothingNew)?;
        self.armed = Some(armed);
        Ok(())
    }

    fn take_seal(&mut self, seal: Arc<SignedSeal>, schedule: &Schedule, tip: &Header) -> Result<(), Rejection> {
        let SignedSeal { seal: said, .. } = &*seal;
        let (signer, slot) = (said.signer, said.slot);
        let mut sets = schedule.epochs().filter(|epoch| epoch.end_slot > tip.slot);
        ensure(sets.any(|epoch| epoch.member(signer).is_some()), Rejection::NotRegistered)?;
        ensure(slot > tip.slot, Rejection::AlreadySettled)?;
        let progress = |seal: &SignedSeal| (seal.signed_off_below, seal.floor.position());
        let is_new = match self.seals.get(&(signer, slot)) {
            Some(old) => progress(old) < progress(&seal),
            None => {
                Some(slot) == self.announced
                    || Some(&slot) > self.highest_seals().get(&signer).max(self.announced.as_ref())
            }
        };
        ensure(is_new, Rejection::NothingNew)?;

        // Gateways wait for a holder's seal, so it must be one that a leader can use.
        let tail = self.held_by(signer).filter(|_| said.signed_off_below >= self.signed_off_below());
        let reported = said.reports.last().filter(|report| report.tip.slot >= said.covers_from);
        let keeps = |tail| reported.is_some_and(|report| report.tip.id() == tail) && !self.drops(said.floor.position());
        if tail.is_some_and(|tail| !keeps(tail)) {
            self.tails.receipts.remove(&signer);
            if reported.map(|report| report.tip.position()) <= tail.map(|tail| tail.position) {
                self.blame(signer);
            }
        }
        // The seal may be dropped, but what its floor proves must stay known.
        if waits_for_evidence(schedule, slot) && !self.drops(said.floor.position()) {
            self.tails
                .certificates
                .entry((said.floor.header.id(), said.floor.kind))
                .or_insert_with(|| said.floor.clone());
            self.tails.prune(tip);
        }
        self.seals.insert((signer, slot), seal);
        self.announce(schedule);
        Ok(())
    }

    fn highest_seals(&self) -> BTreeMap<GatewayId, Slot> {
        self.seals.keys().copied().collect()
    }

    fn announce(&mut self, schedule: &Schedule) {
        let highest = self.highest_seals();
        let announced = reached_by_quorum(schedule, &highest);
        if announced > self.announced {
            (self.announced, self.announced_ticks) = (announced, 0);
        }
        self.seals.retain(|(signer, slot), _| Some(*slot) == self.announced || highest[signer] == *slot);
    }

    /// Without `fragments`, it takes notice that they will come.
    fn take_tail(
        &mut self,
        anchor: Anchor,
        fragments: Option<Vec<Arc<Fragment>>>,
        schedule: &Schedule,
        tip: &Header,
    ) -> Result<(), Rejection> {
        // Notices count from the first operator's order on, so a node has for them all the time that the quorum takes.
        let asked = self.ordered.or_else(|| self.orders.values().map(|order| order.slot).max());
        let is_evidence = fragments.is_none() && asked.is_some_and(|slot| waits_for_evidence(schedule, slot));
        let is_open = self.announced.is_some() || self.ordered.is_some();
        valid(is_open || is_evidence, "no takeover is announced and no sign-off ordered")?;
        let renews = fragments.is_none() && !is_evidence;
        if renews && anchor.tip().is_some_and(|end| self.tails.awaited(tip).any(|id| id == end)) {
            ensure(self.quiet_ticks > 0 && self.credit_ticks > 0, Rejection::NothingNew)?;
            self.quiet_ticks = 0;
            return Ok(());
        }
        let mut tails = self.tails.clone();
        tails.noticed.extend(anchor.tip().filter(|_| fragments.is_none()));
        match anchor {
            Anchor::Certificate(certificate) => {
                self.admits(certificate.position())?;
                tails.certificates.entry((certificate.header.id(), certificate.kind)).or_insert(certificate);
            }
            Anchor::Receipts(votes) => {
                votes.iter().try_for_each(|vote| self.admits(vote.fragment.position))?;
                tails.add_receipts(votes);
            }
        }
        tails.fragments.extend(fragments.into_iter().flatten().map(|fragment| (fragment.id().hash, fragment)));
        for certificate in tails.add_up_receipts(schedule).into_iter().filter(|saved| !self.drops(saved.position())) {
            tails.certificates.entry((certificate.header.id(), certificate.kind)).or_insert_with(|| certificate.into());
        }
        tails.prune(tip);
        let is_same = tails.receipts == self.tails.receipts
            && tails.noticed == self.tails.noticed
            && tails.certificates.keys().eq(self.tails.certificates.keys())
            && tails.fragments.keys().eq(self.tails.fragments.keys());
        ensure(!is_same, Rejection::NothingNew)?;
        let has_grown = tails.certified_bytes > self.most_bytes || tails.floor(tip) > self.tails.floor(tip);
        if has_grown && !self.ordered.is_some_and(|slot| waits_for_evidence(schedule, slot)) {
            self.quiet_ticks = 0;
        }
        let earned = tails.certified_bytes.saturating_sub(self.most_bytes).div_ceil(SLOWEST_BYTES_PER_TICK);
        self.credit_ticks = MAX_CREDIT_TICKS.min(self.credit_ticks + earned);
        (self.most_bytes, self.tails) = (self.most_bytes.max(tails.certified_bytes), tails);
        Ok(())
    }

    fn take_halt(&mut self, key: PublicKey, slot: Slot, schedule: &Schedule) -> Result<(), Rejection> {
        valid(self.ordered == Some(slot), "no sign-off of that slot is ordered")?;
        ensure(schedule.id_of(&key).is_some(), Rejection::NotRegistered)?;
        ensure(self.halted.insert(key), Rejection::NothingNew)
    }

    /// Whether no set from the floor's to `slot`'s has a quorum left that could run in those slots, or hide a final fragment.
    fn has_halted(&self, slot: Slot, schedule: &Schedule, tip: &Header) -> bool {
        let lowest = self.tails.floor(tip).position.slot;
        let mut sets = schedule.epochs().filter(|set| set.first_slot <= slot && lowest < set.end_slot);
        sets.all(|set| set.members.iter().filter(|member| self.halted.contains(&member.key)).count() >= set.quorum())
    }

    pub fn signed_off_below(&self) -> Slot {
        self.records.last().map_or(Slot(0), |record| record.sign_off.below)
    }

    fn drops(&self, position: Position) -> bool {
        self.records.iter().any(|record| record.sign_off.drops(position))
    }

    /// Refuses a certificate that a sign-off has dropped.
    pub fn admits(&self, position: Position) -> Result<(), Rejection> {
        valid(!self.drops(position), "a sign-off has dropped that part of the log")
    }

    /// The tail that a witness holds above a sign-off's floor.
    fn held_by(&self, witness: GatewayId) -> Option<FragmentId> {
        self.tails.receipts.get(&witness).map(|receipt| receipt.fragment).filter(|tail| self.drops(tail.position))
    }

    fn is_in_use(&self, tip: &Header) -> bool {
        self.announced.is_some() || self.ordered.is_some() || self.signed_off_below() > tip.slot
    }

    fn is_empty(&self, tip: &Header) -> bool {
        self.seals.is_empty() && self.orders.is_empty() && self.ordered.is_none() && self.signed_off_below() <= tip.slot
    }

    /// The inbox's log has grown from `before` to `tip`.
    pub fn follow(&mut self, schedule: &Schedule, before: &Header, tip: &Header) {
        self.version += u64::from(self.armed.take_if(|armed| !armed.reaches(tip.slot)).is_some());
        if self.is_empty(before) {
            return;
        }
        let was_in_use = self.is_in_use(before);
        self.version += 1;
        self.seals.retain(|(_, slot), _| *slot > tip.slot);
        self.announced.take_if(|slot| *slot <= tip.slot);
        self.ordered.take_if(|slot| *slot < tip.slot);
        self.given_up.take_if(|_| self.ordered.is_none());
        let orders = self.orders.len();
        self.orders.retain(|_, order| order.lapses_after >= tip.slot);
        self.round += u64::from(self.orders.len() < orders);
        if asks_every_set(schedule) {
            // The log may have left a set behind whose quorum was lacking.
            self.count_orders(schedule, tip);
        }
        // Evidence can come before the board opens, and a late batch of a chain that is still stuck must not wipe it out.
        if self.is_empty(tip) || (was_in_use && !self.is_in_use(tip)) {
            self.tails = Tails::default();
        }
        self.tails.prune(tip);
        self.most_bytes = self.tails.certified_bytes;
    }

    fn is_waiting(&self) -> bool {
        self.ordered.is_some() || (self.announced.is_some() && self.announced_ticks < GRACE_TICKS)
    }

    /// Whether the leader should propose one.
    pub fn is_tick_due(&self, time_ms: u64) -> bool {
        let is_in_grace = self.ordered.is_some() && self.quiet_ticks < GRACE_TICKS;
        self.is_waiting() && time_ms.abs_diff(self.ticked_ms) >= if is_in_grace { ORDERED_TICK_MS } else { TICK_MS }
    }

    fn tick(&mut self, schedule: &Schedule, tip: &Header, time_ms: u64) {
        // Nodes need time to find the ledger again.
        let after_outage = time_ms.abs_diff(std::mem::replace(&mut self.ticked_ms, time_ms)) > GRACE_MS;
        let waits_for_room = self.tails.certified_bytes > (MAX_CERTIFIED_BYTES / 2) as u64
            && self.tails.highest(VoteKind::Checkpoint, tip.id()) != tip.id();
        let count = |ticks: u64, anew: bool| if anew { 1 } else { ticks + 1 };
        self.quiet_ticks = count(self.quiet_ticks, after_outage || waits_for_room);
        self.announced_ticks = count(self.announced_ticks, after_outage);
        let is_timed = !self.ordered.is_some_and(|slot| waits_for_evidence(schedule, slot));
        let awaits_tail = is_timed && self.credit_ticks > 0 && self.tails.awaited(tip).next().is_some();
        self.credit_ticks -= u64::from(awaits_tail && !waits_for_room && self.quiet_ticks < UPLOAD_TICKS);
        let grace_ticks = if awaits_tail { UPLOAD_TICKS } else { GRACE_TICKS };
        let is_due = |slot: &Slot| {
            self.quiet_ticks >= grace_ticks
                && self.has_halted(*slot, schedule, tip)
                && !self.awaits_missing(*slot, schedule, tip)
        };
        if let Some(slot) = self.ordered.filter(is_due) {
            self.sign_off(slot + 1, schedule, tip);
        } else if let Some(slot) = self.announced.filter(|_| self.announced_ticks >= GRACE_TICKS) {
            self.drop_silent(slot, tip);
        }
    }

    fn sign_off(&mut self, below: Slot, schedule: &Schedule, tip: &Header) {
        let sign_off = SignOff { below, floor: self.tails.floor(tip) };
        let (whole, kept) = (self.tails.above(tip.id()), self.tails.above(sign_off.floor));
        let tails = self.tails.receipts.values().filter(|receipt| whole.contains(&receipt.fragment.hash));
        let brought = tails.map(|receipt| (receipt.signer, receipt.fragment.position)).collect();
        self.tails.certificates.retain(|(id, _), _| !sign_off.drops(id.position));
        self.tails.kept.extend(self.tails.receipts.values().map(|receipt| receipt.fragment));
        self.tails.kept.retain(|tail| sign_off.drops(tail.position) && kept.contains(&tail.hash));
        let needs_seal =
            |tail: FragmentId| kept.contains(&tail.hash) && passes_tails_on(schedule, tail.position.slot) != Ok(true);
        self.tails
            .receipts
            .retain(|_, receipt| !sign_off.drops(receipt.fragment.position) || needs_seal(receipt.fragment));
        self.tails.noticed.clear();
        self.tails.prune(tip);
        let above = self.tails.ids().into_iter().filter(|id| sign_off.drops(id.position) && needs_seal(*id));
        let duties = above.filter_map(|id| schedule.duty(id.position.slot).ok());
        let has_halted = |id: &GatewayId| schedule.key(*id).is_ok_and(|key| self.halted.contains(&key));
        self.tails.reporters = duties.flat_map(|duty| duty.witnesses).filter(has_halted).collect();
        self.records.push(Record { sign_off, brought });
        self.orders.clear();
        (self.ordered, self.given_up) = (None, None);
        (self.round, self.version, self.announced_ticks) = (self.round + 1, self.version + 1, 0);
    }

    /// Nobody waits any longer for those that have not sealed for the announced slot.
    fn drop_silent(&mut self, announced: Slot, tip: &Header) {
        let below = self.signed_off_below();
        let has_sealed = |id| self.seals.get(&(id, announced)).is_some_and(|seal| seal.signed_off_below >= below);
        let holders = self.tails.receipts.keys().copied().filter(|id| self.held_by(*id).is_some());
        let silent = Vec::from_iter(holders.filter(|id| announced >= below && !has_sealed(*id)));
        let before = (self.seals.len(), self.tails.reporters.len());
        self.tails.reporters.retain(|id| announced < below || has_sealed(*id));
        self.seals.retain(|(_, slot), _| *slot >= announced);
        if silent.is_empty() && (self.seals.len(), self.tails.reporters.len()) == before {
            return;
        }
        for id in silent {
            self.tails.receipts.remove(&id);
            self.blame(id);
        }
        self.tails.prune(tip);
        self.version += 1;
    }

    /// Its tail may be lost though it has brought it.
    fn blame(&mut self, witness: GatewayId) {
        if let Some(record) = self.records.last_mut() {
            record.brought.remove(&witness);
        }
    }

    pub fn forget_before(&mut self, slot: Slot) {
        self.records.retain(|record| record.sign_off.below > slot);
    }

    /// Whether a witness that an opening did without had brought its tail, as far as the lost promise or further, to the
    /// sign-off. Its seal may no longer speak of that slot, but the loss is not its doing.
    pub fn excuses(&self, witness: GatewayId, offence: &Offence) -> bool {
        let lost = match offence {
            Offence::SignedOff { loss, .. } => loss.saved.fragment.position(),
            Offence::VacatedBySignOff { saved, .. } => saved.fragment.position(),
            _ => return false,
        };
        let record = self.records.iter().find(|record| record.sign_off.drops(lost));
        record.and_then(|record| record.brought.get(&witness)).is_some_and(|brought| *brought >= lost)
    }

    pub fn version(&self) -> u64 {
        self.version
    }

    pub fn board(&self, schedule: &Schedule, tip: &Header) -> Board {
        let sign_offs = self.records.iter().map(|record| record.sign_off);
        Board {
            version: self.version,
            end_slot: schedule.end_slot(),
            accepted: tip.position(),
            finalized: self.tails.highest(VoteKind::Checkpoint, tip.id()).position,
            announced: self.announced,
            round: self.round,
            orders: self.orders.iter().map(|(id, order)| (*id, order.slot)).collect(),
            ordered: self.ordered,
            halted: self.halted.iter().copied().filter(|_| self.ordered.is_some()).collect(),
            sign_offs: sign_offs.filter(|sign_off| sign_off.below > tip.slot).collect(),
            seals: self.seals.values().cloned().collect(),
            receipts: self.tails.receipts.values().copied().collect(),
            kept: self.tails.kept.clone(),
            reporters: self.tails.reporters.clone(),
            noticed: self.tails.noticed.clone(),
            certificates: self.tails.certificates.values().cloned().collect(),
            fragments: self.tails.ids(),
            missing: self.missing(schedule, tip),
            armed: self.armed.clone(),
        }
    }

    /// About [`POST_BYTES`] of the fragments that are `wanted`.
    pub fn fragments(&self, wanted: &[Hash]) -> Vec<Arc<Fragment>> {
        let mut bytes = 0;
        let fits = |fragment: &&Arc<Fragment>| {
            bytes += fragment.size();
            bytes - fragment.size() < POST_BYTES
        };
        wanted.iter().filter_map(|hash| self.tails.fragments.get(hash)).take_while(fits).cloned().collect()
    }
}

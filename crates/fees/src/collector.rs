//! A leader pays for the bytes that nobody signs for. So it collects totals, and bars the gateways that owe too many.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::Arc,
};

use tidewater_rules::{Fees, Fragment, FragmentId, GatewayId, Hash, MAX_PAYLOAD_BYTES, Schedule, Slot};
use tidewater_time::Moment;

use crate::{Covers, Funds, HEEDED_BYTES_PER_S, Pledge, SignedTotal, Total, fees_of};

/// What one gateway may leave unsigned with one leader, over all its turns. That is twice the largest send window, and a
/// total leaves with the batches that its bytes have made room for. So an honest gateway meets it only with all that it may
/// have in flight, and only until that is saved and its total has come.
pub const MARGIN_BYTES: u64 = 4 << 20;
/// Each byte that a gateway signs for forgives one part in this many of a byte that a crash has left unsigned.
const FORGIVEN_PARTS: u64 = 32;
/// What a gateway may bring in a slot beyond its means, as after a stall, and beyond the pace of another's appeals.
const SLACK_BYTES: u64 = 2 * MAX_PAYLOAD_BYTES as u64;
/// A total can come after its slot has ended.
const KEPT_TURNS: usize = 4;

/// One gateway's bytes in one slot.
#[derive(Default)]
struct Account {
    ordered: u64,
    signed: u64,
    /// A total whose fragment is not known to be saved. One that names a fragment which never is would be void.
    waiting: Option<SignedTotal>,
}

struct Turn {
    fees: Fees,
    began_at: Moment,
    /// What each gateway has in the fragments that are not saved.
    unsaved: BTreeMap<FragmentId, Vec<(GatewayId, u64)>>,
    /// The slot's bytes through each saved fragment with entries, and through the last.
    saved: HashMap<Hash, u64>,
    saved_bytes: u64,
    accounts: BTreeMap<GatewayId, Account>,
    /// The appeals that it has collected, and what each forwarder has brought of each appellant's.
    appeals: BTreeSet<(GatewayId, Hash)>,
    heeded: BTreeMap<(GatewayId, GatewayId), u64>,
}

impl Turn {
    /// Whether the appellant answers for a transaction of this appeal. It does only for as much as an honest forwarder heeds,
    /// or two liars could flood at any rate on the credit of one.
    fn accepts(
        &mut self,
        now: Moment,
        forwarder: GatewayId,
        signed: SignedTotal,
        collected: &mut Vec<SignedTotal>,
    ) -> bool {
        let Total { gateway, covers: Covers::Appeal(hash), bytes, .. } = signed.total else { return false };
        let heeded = self.heeded.entry((forwarder, gateway)).or_default();
        let most = SLACK_BYTES + now.since(self.began_at).ms() * HEEDED_BYTES_PER_S / 1_000;
        if *heeded + bytes <= most && self.appeals.insert((gateway, hash)) {
            *heeded += bytes;
            collected.push(signed);
        }
        self.appeals.contains(&(gateway, hash))
    }
}

#[derive(Default)]
pub struct Collector {
    /// Until the ledger has said, every gateway is taken to be able to pay. Its stake stands behind what it signs.
    funds: Option<Arc<Funds>>,
    turns: BTreeMap<Slot, Turn>,
    /// The unsigned bytes of each stake, so that a new key sheds none.
    owed: BTreeMap<GatewayId, u64>,
    barred: BTreeSet<GatewayId>,
    /// Those that count, for the ledger.
    collected: Vec<SignedTotal>,
}

fn staker(funds: &Option<Arc<Funds>>, gateway: GatewayId) -> GatewayId {
    funds.as_ref().map_or(gateway, |funds| funds.staker(gateway))
}

impl Collector {
    pub fn hear_funds(&mut self, funds: Arc<Funds>) {
        for (gateway, bytes) in std::mem::take(&mut self.owed) {
            *self.owed.entry(funds.staker(gateway)).or_default() += bytes;
        }
        self.funds = Some(funds);
    }

    /// Begins to lead `slot`. Since its last turn, it has forgiven each gateway its own share of that one's allowance.
    pub fn begin(&mut self, now: Moment, schedule: &Schedule, slot: Slot) {
        self.barred.clear();
        let (Some(fees), Ok(epoch)) = (fees_of(schedule, slot), schedule.epoch(slot)) else {
            return self.turns.clear();
        };
        let since_ms = self.turns.last_key_value().map_or(0, |(_, last)| now.since(last.began_at).ms());
        let forgiven = since_ms.saturating_mul(fees.free_bytes_per_s) / (1_000 * epoch.members.len() as u64);
        self.owed.retain(|_, owed| {
            *owed = owed.saturating_sub(forgiven);
            *owed > 0
        });
        // What its earlier turns have not saved by now has cost it nothing.
        let unsaved = self.turns.values_mut().flat_map(|turn| std::mem::take(&mut turn.unsaved).into_values());
        for (gateway, bytes) in Vec::from_iter(unsaved.flatten()) {
            self.forgive(gateway, bytes);
        }
        let (unsaved, saved, accounts, appeals, heeded) = Default::default();
        self.turns
            .insert(slot, Turn { fees, began_at: now, unsaved, saved, saved_bytes: 0, accounts, appeals, heeded });
        if self.turns.len() > KEPT_TURNS {
            self.turns.pop_first();
        }
        self.barred = schedule.epochs().flat_map(|epoch| &epoch.members).map(|member| member.id).collect();
    }

    fn forgive(&mut self, gateway: GatewayId, bytes: u64) {
        if let Some(owed) = self.owed.get_mut(&staker(&self.funds, gateway)) {
            *owed = owed.saturating_sub(bytes);
        }
    }

    /// It has signed a fragment, whose entries are these runs: each a gateway and a number of entries. The checked `pledges`
    /// have come with those gateways' batches.
    pub fn ordered<'a>(
        &mut self,
        now: Moment,
        fragment: &Fragment,
        runs: impl Iterator<Item = (GatewayId, u32)>,
        pledges: impl Iterator<Item = (GatewayId, &'a Pledge)>,
    ) {
        let slot = fragment.header().slot;
        let Some(turn) = self.turns.get_mut(&slot).filter(|_| !fragment.entries().is_empty()) else { return };
        let mut pledged = BTreeMap::new();
        for (forwarder, pledge) in pledges.filter(|(_, pledge)| pledge.signed.total.slot == slot) {
            pledged.extend(pledge.entries.iter().map(|(id, size)| ((forwarder, id, *size), &pledge.signed)));
        }
        let forwarders = runs.flat_map(|(gateway, count)| std::iter::repeat_n(gateway, count as usize));
        let mut shares: Vec<(GatewayId, u64)> = Vec::new();
        for (forwarder, (id, entry)) in forwarders.zip(fragment.entries().iter()) {
            let size = entry.bytes().len() as u32;
            let payer = match pledged.get(&(forwarder, id, size)) {
                Some(signed) if turn.accepts(now, forwarder, **signed, &mut self.collected) => signed.total.gateway,
                _ => forwarder,
            };
            match shares.last_mut() {
                Some((last, bytes)) if *last == payer => *bytes += u64::from(size),
                _ => shares.push((payer, u64::from(size))),
            }
        }
        for &(gateway, bytes) in &shares {
            turn.accounts.entry(gateway).or_default().ordered += bytes;
            *self.owed.entry(staker(&self.funds, gateway)).or_default() += bytes;
            self.barred.insert(gateway);
        }
        turn.unsaved.insert(fragment.id(), shares);
    }

    /// The log has taken this fragment, which may be anybody's.
    pub fn saved(&mut self, fragment: &Fragment) {
        let (id, bytes) = (fragment.id(), fragment.entries().bytes().len() as u64);
        let Some(turn) = self.turns.get_mut(&id.position.slot) else { return };
        if turn.unsaved.remove(&id).is_some() {
            turn.saved_bytes += bytes;
            turn.saved.insert(id.hash, turn.saved_bytes);
            let names_it = |waiting: &mut SignedTotal| waiting.total.covers == Covers::Fragment(id.hash);
            let ready = turn.accounts.values_mut().filter_map(|account| account.waiting.take_if(names_it));
            Vec::from_iter(ready).into_iter().for_each(|signed| self.hear(signed));
        }
    }

    /// Takes a total whose signature has been checked, if the ledger will.
    pub fn hear(&mut self, signed: SignedTotal) {
        let total = signed.total;
        let (Some(turn), Covers::Fragment(fragment)) = (self.turns.get_mut(&total.slot), total.covers) else { return };
        let account = turn.accounts.entry(total.gateway).or_default();
        match turn.saved.get(&fragment) {
            None => account.waiting = Some(signed),
            Some(most) if (account.signed + 1..=*most).contains(&total.bytes) => {
                let more = total.bytes - std::mem::replace(&mut account.signed, total.bytes);
                self.forgive(total.gateway, more + more / FORGIVEN_PARTS);
                self.collected.push(signed);
            }
            Some(_) => {}
        }
    }

    pub fn take_collected(&mut self) -> Vec<SignedTotal> {
        std::mem::take(&mut self.collected)
    }

    /// The gateways that its latest turn must not serve now. Only those that were barred or have been served are looked at.
    pub fn barred(&mut self, now: Moment) -> &BTreeSet<GatewayId> {
        if let Some((_, turn)) = self.turns.last_key_value() {
            let free_ms = Fees::FREE_BURST_MS + now.since(turn.began_at).ms();
            let free_bytes = SLACK_BYTES + free_ms.saturating_mul(turn.fees.free_bytes_per_s) / 1_000;
            self.barred.retain(|&gateway| {
                let ordered = turn.accounts.get(&gateway).map_or(0, |account| account.ordered);
                let cannot_pay = |funds: &Arc<Funds>| {
                    ordered.saturating_sub(free_bytes) > Fees::bytes_for(funds.of(gateway), funds.price)
                };
                self.owed.get(&staker(&self.funds, gateway)).is_some_and(|owed| *owed >= MARGIN_BYTES)
                    || self.funds.as_ref().is_some_and(cannot_pay)
            });
        }
        &self.barred
    }
}

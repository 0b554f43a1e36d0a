//! How a witness fills the leader's compact fragments.
//!
//! A user's gateway sends each batch to the leader and to the witnesses, on links that mend their own losses. A witness that
//! still cannot fill a compact fragment asks the leader, so a missing or false copy only costs time.

use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    ops::Range,
    sync::Arc,
};

use tidewater_rules::{Duty, Entries, GatewayId, MAX_REPORT_HEADERS};
use tidewater_safety::Chain;

use super::{batches::Batches, waiting::Waiting};
use crate::Context;
use tidewater_messages::{CompactFragment, Delivery, Message};
use tidewater_time::{Moment, Span};

/// How long a copy may trail its compact fragment before the leader is asked, whose line is the busiest. The next batch may mend it,
/// so the wait lasts until that is due too.
const PATIENCE: Span = Span::from_ms(8);
/// A batch is tried on this many missing shares, however many a lying leader's compact fragments leave. The leader supplies the rest.
const MAX_SEARCHED_SHARES: usize = 1_024;

#[derive(Default)]
pub(crate) struct Copies {
    /// Each sender has its own, so a hub can spoil no batch that has come another way.
    by_sender: BTreeMap<GatewayId, Batches>,
    /// The senders that have brought other gateways' batches.
    hubs: BTreeSet<GatewayId>,
    /// By sequence number.
    waiting: BTreeMap<u32, Waiting>,
}

impl Copies {
    /// Takes the batch at these offsets of a gateway's stream, from a `sender` that is that gateway or a hub.
    pub fn add(&mut self, sender: GatewayId, gateway: GatewayId, offsets: Range<u64>, batch: Entries) {
        if !offsets.is_empty() {
            self.hubs.extend((sender != gateway).then_some(sender));
            let batches = self.by_sender.entry(sender).or_default();
            batches.add(gateway, &offsets, batch);
            if let Some(waiting) = needing(&mut self.waiting, gateway, &offsets) {
                waiting.gather_copies(gateway, &offsets, batches);
            }
            batches.trim();
        }
    }

    pub fn expect(&mut self, ctx: &Context, compact: Arc<CompactFragment>) {
        let header = compact.header.header;
        let Entry::Vacant(vacant) = self.waiting.entry(header.sequence) else { return };
        let waiting = vacant.insert(Waiting::new(compact, ctx.now + PATIENCE.max(ctx.distance.batch_period() * 4 / 3) * tidewater_time::trial::get("ask", 4) / 4));
        waiting.gather(|_, share| {
            let own = self.by_sender.get_mut(&share.gateway).and_then(|own| own.take(&header, share));
            own.or_else(|| self.hubs.iter().find_map(|hub| self.by_sender.get_mut(hub)?.take(&header, share)))
        });
        // The leader has gone on without this witness, which fetches what it lacks below the newest.
        if self.waiting.len() > MAX_REPORT_HEADERS {
            self.waiting.pop_first();
        }
    }

    /// The leader's answer: the entries of the shares at these places, end to end.
    pub fn supply(&mut self, sequence: u32, places: &[u8], entries: &Entries) {
        let Some(waiting) = self.waiting.get_mut(&sequence) else { return };
        let mut entries = entries.clone();
        let mut own = |place: usize| {
            let count = waiting.compact.shares.get(place)?.count as usize;
            Some((place, entries.split_to(count)))
        };
        let supplied = places.iter().filter_map(|place| own((*place).into())).collect();
        waiting.supply(supplied);
    }

    pub fn deadline(&self) -> Moment {
        self.waiting.values().filter_map(|waiting| waiting.ask_at).min().unwrap_or(Moment::NEVER)
    }

    /// The proposals that are complete now, each with its leader.
    pub fn poll(&mut self, ctx: &mut Context, chain: &Chain, duty: &Duty) -> Vec<(GatewayId, Message)> {
        let mut complete = Vec::new();
        self.waiting.retain(|_, waiting| {
            let compact = waiting.compact.clone();
            let position = compact.header.position();
            let is_due = waiting.ask_at.is_some_and(|at| ctx.now >= at);
            if !waiting.lacking.is_empty() && !is_due && position > chain.held().position() {
                return true;
            }
            let known = chain.link(&compact.header.hash()).map(|link| link.fragment.clone());
            let filled = || waiting.lacking.is_empty().then(|| compact.fill(&waiting.found))?.map(Arc::new);
            if let Some(fragment) = known.or_else(filled) {
                complete.push((duty.leader, Message::Propose { fragment, origins: compact.origins() }));
                return false;
            }
            if position <= chain.held().position() || (waiting.lacking.is_empty() && waiting.has_failed) {
                return false;
            }
            if waiting.lacking.is_empty() {
                waiting.fail(ctx.now);
            }
            waiting.ask_at = None;
            let shares = waiting.lacking.iter().map(|place| *place as u8).collect();
            ctx.send([duty.leader], Delivery::Urgent, Message::Lacking { position, shares });
            true
        });
        complete
    }
}

/// The oldest compact fragment that a copy of this batch would help.
fn needing<'a>(
    waiting: &'a mut BTreeMap<u32, Waiting>,
    gateway: GatewayId,
    offsets: &Range<u64>,
) -> Option<&'a mut Waiting> {
    let mut searched = 0;
    let is_in_reach = |waiting: &&mut Waiting| {
        searched += if waiting.has_failed { 0 } else { waiting.lacking.len() };
        searched <= MAX_SEARCHED_SHARES
    };
    waiting.values_mut().take_while(is_in_reach).find(|waiting| waiting.needs(gateway, offsets))
}

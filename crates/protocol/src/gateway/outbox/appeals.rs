//! What a gateway does about a leader that leaves out a transaction.
//!
//! A sound leader orders each stream in order, so it never passes over a transaction that it can order. A gateway that
//! sees one ignored appeals: it hands it to the others, who forward it too. Each gives up on the leader only if it is passed
//! over in its own stream. So an appeal asks for no trust, and against a sound leader it only gets a transaction ordered.

use std::collections::BTreeMap;

use tidewater_rules::{GatewayId, Position, Transaction};

use super::{Outbox, Stream};
use crate::{
    Client, Delivery, Message,
    chain::Chain,
    context::{Context, MS},
};

/// Answers can overtake each other by two trips and this.
const MARGIN: u64 = 30 * MS;
/// How much longer a stream may get nothing at all saved while the log grows, before its gateway appeals.
const SHUT_OUT: u64 = 200 * MS;
/// Every gateway forwards what is appealed, so each one's appeals are this far apart, and more for each byte.
const SPACING: u64 = 250 * MS;
const SPACING_PER_BYTE: u64 = 16;

fn spacing(transaction: &Transaction) -> u64 {
    SPACING + SPACING_PER_BYTE * transaction.bytes().len() as u64
}

/// The oldest transaction is waiting, though the leader has taken the stream past it and a later one is saved.
#[derive(Clone, Copy)]
struct Suspicion {
    offset: u64,
    since: u64,
    /// If only its answer was lost, the log has it by this position.
    due_by: Position,
}

#[derive(Default)]
pub(super) struct Appeals {
    suspicion: Option<Suspicion>,
    /// When this gateway may next appeal, and when it next heeds each of the others.
    next_at: u64,
    heeds_at: BTreeMap<GatewayId, u64>,
}

impl Outbox {
    /// Appeals if it is time, and says whether the running leader has passed over a transaction.
    /// The log has been growing for `growing_for`.
    pub fn watch_leader(&mut self, ctx: &mut Context, chain: &Chain, audience: &[GatewayId], growing_for: u64) -> bool {
        let (slot, offset) = (self.running, self.first_waiting);
        let taken = self.streams.get(&slot).map_or(0, Stream::taken);
        let is_passed = !self.is_idle() && offset < taken.min(self.newest_saved);
        let known = self.appeals.suspicion.filter(|known| known.offset == offset && known.due_by.slot == slot);
        let new = Suspicion { offset, since: ctx.now, due_by: chain.best.position() };
        self.appeals.suspicion = is_passed.then(|| known.unwrap_or(new));

        let patience = 2 * self.credit.trip() + MARGIN;
        let overdue = self.appeals.suspicion.filter(|suspicion| ctx.since(suspicion.since).min(growing_for) > patience);
        let is_shut_out = self.starved_for(ctx).min(growing_for) > patience + SHUT_OUT;
        // Without the slot's opening, it cannot tell whether an earlier transaction has lost and must go first.
        if (overdue.is_some() || is_shut_out) && chain.held.header.slot == slot && ctx.now >= self.appeals.next_at {
            let oldest = self.item(offset);
            if !oldest.is_adopted() {
                let transaction = oldest.transaction.clone();
                self.appeals.next_at = ctx.now + spacing(&transaction);
                let message = Message::Appeal { slot, entry: [&transaction].into_iter().collect() };
                ctx.send_keys(ctx.keys(audience.iter().copied()), Delivery::Urgent, message);
            }
        }
        overdue.is_some_and(|suspicion| chain.held.position() >= suspicion.due_by)
    }

    /// Forwards what `from` has appealed, if the credit covers it. The running slot must be able to order it.
    pub fn adopt(&mut self, ctx: &Context, from: GatewayId, transaction: Transaction) {
        let (client, windows) = (Client::Gateway(from), self.open_credit(ctx));
        let heeds_at = self.appeals.heeds_at.entry(from).or_default();
        if ctx.now >= *heeds_at {
            // Half, since the network may bring two appeals closer together.
            *heeds_at = ctx.now + spacing(&transaction) / 2;
            if !self.holds(&transaction.id()) && self.clients.covers(client, &transaction, windows) {
                self.push(ctx, client, None, transaction);
            }
        }
    }
}

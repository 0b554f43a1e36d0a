//! Passes the ledger's signed epochs from node to node, so that one which cannot reach the ledger can still check the log.

use std::{collections::BTreeMap, sync::Arc};

use tidewater_rules::{GatewayId, MAX_EARLY_SLOTS, PublicKey, SignedEpoch, Slot};
use tidewater_safety::Chain;

use crate::{
    Delivery, Message, Output, Span,
    context::{Context, Every},
};

/// A node asks once its schedule ends within this many slots, which is well before a slot beyond it can start early.
const SHORT_SLOTS: u64 = 2 * MAX_EARLY_SLOTS;
/// A follower hears no wishes. Once its log has stood still for this long, the chain may have leapt past its schedule.
const STILL_FOR: Span = Span::from_ms(3_000);
const ASK_EVERY: Span = Span::from_ms(1_000);
/// It asks more often this close to the end, since a proof about the next slot must not find it unable to check.
const PRESSING_SLOTS: u64 = 2;
const PRESS_EVERY: Span = Span::from_ms(150);
/// Each gateway gets an epoch this often at most, and so do all other nodes together.
const SERVE_EVERY: Span = Span::from_ms(50);

#[derive(Default)]
pub(crate) struct Epochs {
    ask: Every,
    /// The end of its schedule when it last asked, and how often it has asked.
    asked_for: Slot,
    asks: usize,
    served: BTreeMap<Option<GatewayId>, Every>,
}

impl Epochs {
    /// Asks the next of `peers` for the epoch that follows its schedule, if that may be too short. A gateway knows whether the others
    /// are `beyond` it.
    pub fn poll(
        &mut self,
        ctx: &mut Context,
        chain: &Chain,
        beyond: Option<bool>,
        peers: impl FnOnce(&Context) -> Vec<PublicKey>,
    ) {
        let slot = ctx.schedule.end_slot();
        let left = slot.since(chain.running().max(ctx.schedule.genesis().slot_at(ctx.unix_ms)));
        let period = match left {
            ..=PRESSING_SLOTS if slot != self.asked_for => Span::ZERO,
            ..=PRESSING_SLOTS => PRESS_EVERY,
            _ => ASK_EVERY,
        };
        let may_have_leapt = beyond.unwrap_or(ctx.since(chain.progress_at) >= STILL_FOR);
        if (left <= SHORT_SLOTS || may_have_leapt) && self.ask.due(ctx.now, period) {
            let peers = peers(ctx);
            // Nodes begin at different peers, and one that has just answered is asked again.
            self.asks += usize::from(std::mem::replace(&mut self.asked_for, slot) == slot);
            let place = (self.asks + usize::from(ctx.public_key().0[0])).checked_rem(peers.len());
            ctx.send_keys(Vec::from_iter(place.map(|at| peers[at])), Delivery::Gossip, Message::WantEpoch { slot });
        }
    }

    pub fn serve(&mut self, ctx: &mut Context, to: PublicKey, slot: Slot) {
        self.served.retain(|_, last| last.next(SERVE_EVERY) > ctx.now);
        // The node keeps far older epochs than its schedule does.
        if slot < ctx.schedule.end_slot()
            && self.served.entry(ctx.schedule.id_of(&to)).or_default().due(ctx.now, SERVE_EVERY)
        {
            ctx.outputs().push(Output::ServeEpoch { to, slot });
        }
    }

    /// Takes only the very next epoch, so that no peer can leave a hole in the schedule.
    pub fn hear(ctx: &mut Context, epoch: &Arc<SignedEpoch>) {
        if epoch.value.first_slot == ctx.schedule.end_slot() {
            ctx.outputs().push(Output::Epoch(epoch.clone()));
        }
    }
}

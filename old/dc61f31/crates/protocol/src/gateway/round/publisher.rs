//! What a leader hands to the relay, and when.

use std::{collections::VecDeque, sync::Arc};

use tidewater_rules::{Duty, Fragment, Header, Position, Slot};
use tidewater_safety::Chain;

use crate::{
    Moment, Output, Span,
    context::{Context, Every},
    node::Base,
    repair::segment,
};

/// Each bundle wakes every node several times, so the relay waits for this long or for this many bytes.
const PUBLISH_EVERY: Span = Span::from_ms(100);
const PUBLISH_BYTES: usize = 128 << 10;
/// Gateways see an entry before anyone else, so in a thin stream it waits for only so many round trips, or this long.
const THIN_ROUND_TRIPS: u64 = 4;
const THIN_EVERY: Span = Span::from_ms(18);
/// Of what a failed leader relayed last, this much may have reached only some nodes.
const REPEATED_BYTES: usize = 256 << 10;
/// An adopted tail is relayed by this much at a time, beyond what is new. That is three times the peak's stream in all.
const CATCH_UP_BYTES: usize = 448 << 10;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Haste {
    /// Only a thin stream's entries may leave.
    BetweenBeats,
    None,
    /// Some gateways need the log now.
    Pressing,
    /// The leader will publish no more.
    Last,
}

pub(super) struct Publisher {
    slot: Slot,
    duty: Duty,
    /// Oldest first. They are kept here since a checkpoint takes them out of the chain, maybe before their turn.
    unpublished: VecDeque<Arc<Fragment>>,
    /// The last fragment that has been put there.
    queued: Position,
    published_checkpoint: Position,
    /// What was left over when it last published.
    backlog_bytes: usize,
    every: Every,
    /// When a thin stream's entries are to leave.
    due_at: Moment,
}

impl Publisher {
    /// For a slot that builds on `parent`. After a takeover all nodes would otherwise fetch the same stretch, so the
    /// relay gets all that it has not carried yet.
    pub fn new(base: &Base, slot: Slot, duty: Duty, parent: &Header, is_takeover: bool) -> Publisher {
        let Base { ctx, chain, repair, .. } = base;
        // The relay passes a witness by, which can only go by what was saved.
        let (held, was_witness) = (chain.held().position(), ctx.witnesses(parent.slot));
        let relayed = if was_witness { held } else { held.min(repair.relayed_until) };
        let (mut unpublished, mut backlog_bytes, mut repeated_bytes) = (VecDeque::new(), 0, 0);
        for link in chain.ancestry(&parent.hash()).take_while(|_| is_takeover) {
            let (header, bytes) = (link.fragment.header(), link.fragment.size());
            repeated_bytes += if header.position() <= relayed { bytes } else { 0 };
            if repeated_bytes > REPEATED_BYTES {
                break;
            }
            backlog_bytes += bytes;
            unpublished.push_front(link.fragment.clone());
        }
        let (published_checkpoint, every) = Default::default();
        Publisher {
            slot,
            duty,
            unpublished,
            queued: parent.position(),
            published_checkpoint,
            backlog_bytes,
            every,
            due_at: Moment::NEVER,
        }
    }

    pub fn deadline(&self) -> Moment {
        self.due_at
    }

    /// Relays the saved log, if it is time.
    pub fn publish(&mut self, ctx: &mut Context, chain: &Chain, haste: Haste) {
        let slot = self.slot;
        self.due_at = Moment::NEVER;
        // Until the opening is saved, the log may still end on a branch that the takeover has left.
        if chain.held().header.slot < slot {
            return;
        }
        for fragment in chain.log_after(self.queued).take_while(|fragment| fragment.header().slot <= slot) {
            self.queued = fragment.id().position;
            self.unpublished.push_back(fragment.clone());
        }
        let mut unpublished_bytes: usize = self.unpublished.iter().map(|fragment| fragment.size()).sum();
        let is_thin = unpublished_bytes < PUBLISH_BYTES;
        let has_entries = || self.unpublished.iter().any(|fragment| fragment.header().count > 0);
        let is_prompt = is_thin && has_entries() && !ctx.line.is_narrow();
        let period = match haste {
            Haste::Pressing | Haste::Last => Span::ZERO,
            _ if is_prompt => (THIN_ROUND_TRIPS * ctx.distance.round_trip).clamp(THIN_EVERY, PUBLISH_EVERY),
            Haste::BetweenBeats => return,
            Haste::None if is_thin => PUBLISH_EVERY,
            Haste::None => Span::ZERO,
        };
        if !self.every.due(ctx.now, period) {
            self.due_at = if is_prompt { self.every.next(period) } else { Moment::NEVER };
            return;
        }
        let kept_bytes = if haste == Haste::Last { 0 } else { self.backlog_bytes.saturating_sub(CATCH_UP_BYTES) };
        while unpublished_bytes > kept_bytes {
            let mut previous = None;
            let due = self.unpublished.iter().take_while(|fragment| {
                // A segment is consecutive, and a later slot may have moved the log to another branch.
                let follows = previous.replace(fragment.id().hash).is_none_or(|hash| hash == fragment.header().parent);
                let is_due = follows && unpublished_bytes > kept_bytes;
                unpublished_bytes -= if is_due { fragment.size() } else { 0 };
                is_due
            });
            let mut segment = segment(chain, due);
            let Some(last_slot) = segment.fragments.last().map(|last| last.header().slot) else { break };
            self.unpublished.drain(..segment.fragments.len());
            // After a takeover the slot is ahead of the clock, and nodes take its fragments only with proof that it runs.
            if segment.certificates.last().is_none_or(|certificate| certificate.header.slot < last_slot) {
                segment.certificates.push(chain.held().clone());
            }
            if chain.checkpoint().position() > self.published_checkpoint {
                self.published_checkpoint = chain.checkpoint().position();
                segment.certificates.insert(0, chain.checkpoint().clone());
            }
            let holders = self.duty.witnesses.into_iter().chain([self.duty.leader]).collect();
            ctx.outputs().push(Output::Publish { slot, segment, holders });
        }
        self.backlog_bytes = unpublished_bytes;
    }
}

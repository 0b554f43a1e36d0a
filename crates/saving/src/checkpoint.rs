//! When a gateway votes for a checkpoint that its leader has asked for.

use std::collections::VecDeque;

use tidewater_rules::FragmentId;
use tidewater_safety::Permit;
use tidewater_time::{Moment, Span};

use crate::Scope;

/// Checkpoint votes are spread over this time, so that all gateways do not sync and write to the leader at once.
const CHECKPOINT_SPREAD: Span = Span::from_ms(300);
/// A checkpoint this early in a slot follows a takeover, and users of the adopted tail wait for it.
const EARLY_SEQUENCES: u32 = 8;

/// The fragments of one slot on which its leader has asked for a checkpoint, newest first.
#[derive(Default)]
pub(crate) struct CheckpointRequests {
    asked: VecDeque<FragmentId>,
    vote_at: Option<Moment>,
}

impl CheckpointRequests {
    pub fn add(&mut self, fragment: FragmentId) {
        if !self.asked.contains(&fragment) {
            self.asked.truncate(3);
            self.asked.push_front(fragment);
        }
    }

    /// Votes for the newest one that it holds.
    pub fn vote(&mut self, Scope { ctx, chain, .. }: &mut Scope, permit: Permit) {
        let Some(place) = self.asked.iter().position(|id| chain.is_saved_in_log(id)) else {
            return;
        };
        let fragment = self.asked[place];
        let due =
            *self.vote_at.get_or_insert_with(|| ctx.now + Span::from_micros(ctx.random() % CHECKPOINT_SPREAD.micros()));
        if ctx.now < due && fragment.position.sequence >= EARLY_SEQUENCES {
            return;
        }
        self.vote_at = None;
        self.asked.truncate(place);
        if let Some(vote) = ctx.signer.checkpoint_vote(chain, permit, fragment) {
            ctx.tell_leader(fragment.position.slot, vote);
        }
    }
}

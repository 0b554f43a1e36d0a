//! Whom a follower asks for the log.

use std::collections::VecDeque;

use tidewater_rules::{GatewayId, Position, PublicKey, Slot};

use crate::context::Context;

/// Among this many gateways, a leader or witness leaves followers to the others.
const ENOUGH_GATEWAYS: usize = 16;
/// How many of the peers that did not help are passed over.
const PASSED_OVER: usize = 8;

pub(super) fn is_on_duty(ctx: &Context, slot: Slot, gateway: GatewayId) -> bool {
    ctx.duty(slot).is_some_and(|duty| duty.involves(gateway))
}

/// Whether a gateway serves no follower during `slot`.
pub(super) fn is_excused(ctx: &Context, slot: Slot, gateway: GatewayId) -> bool {
    is_on_duty(ctx, slot, gateway) && ctx.schedule.epoch(slot).is_ok_and(|epoch| epoch.members.len() >= ENOUGH_GATEWAYS)
}

/// Leaves the gateways out of a sample, unless it holds nothing else.
pub(super) fn spare_gateways(ctx: &Context, sample: &mut Vec<PublicKey>) {
    let is_follower = |key: &PublicKey| ctx.schedule.id_of(key).is_none();
    if sample.iter().any(is_follower) {
        sample.retain(is_follower);
    }
}

#[derive(Default)]
pub(super) struct Sources {
    /// The follower that sent the last page. It has the next one too, and the link to it is up to speed.
    helper: Option<PublicKey>,
    /// The peer that has shown another branch, and how far it has led the search for the fork.
    guide: Option<(PublicKey, Position)>,
    /// The peers last asked that have sent nothing new, oldest first. After a mass restart, many are just as far behind.
    unhelpful: VecDeque<PublicKey>,
}

impl Sources {
    /// Gateways have little to spare, so they get every fourth of the `tries`, and one when no follower has helped.
    pub fn choose(&mut self, ctx: &mut Context, running: Slot, sample: &[PublicKey], tries: u32) -> Option<PublicKey> {
        let (mut gateways, followers): (Vec<_>, Vec<_>) =
            sample.iter().partition(|key| ctx.schedule.id_of(key).is_some());
        let slot = running.max(ctx.schedule.genesis().slot_at(ctx.unix_ms));
        let members = ctx.schedule.epochs().next_back().into_iter().flat_map(|epoch| &epoch.members);
        let mut free = ctx.keys(members.map(|member| member.id).filter(|id| !is_excused(ctx, slot, *id)));
        if gateways.is_empty() && !followers.is_empty() {
            // The gateways may be out of reach.
            free.clear();
        }
        gateways.retain(|key| free.contains(key) && !self.unhelpful.contains(key));
        let mut fresh = followers.clone();
        fresh.retain(|key| !self.unhelpful.contains(key));
        if fresh.is_empty() {
            self.unhelpful.retain(|key| !followers.contains(key));
        } else if tries.is_multiple_of(4) && !free.is_empty() {
            fresh.clear();
        }
        let untried = Vec::from_iter(free.iter().copied().filter(|key| !self.unhelpful.contains(key)));
        let choices = [Vec::from_iter(self.helper.take()), fresh, gateways, untried, free, followers];
        let source = ctx.pick(choices.iter().find(|choice| !choice.is_empty())?)?;
        self.unhelpful.drain(..self.unhelpful.len().saturating_sub(PASSED_OVER - 1));
        self.unhelpful.push_back(source);
        Some(source)
    }

    /// Notes an answer in the search for a fork, and its end if it fits. Whoever has the other branch is asked again for as
    /// long as it leads on, since other followers may be on the branch that has lost.
    pub fn seek_fork(&mut self, from: PublicKey, end: Option<Position>) {
        let led_to = self.guide.take().filter(|(guide, _)| *guide == from).map(|(_, position)| position);
        self.guide = match (led_to, end) {
            (None, None) => Some((from, Position::default())),
            (Some(led_to), Some(end)) if end > led_to => Some((from, end)),
            _ => None,
        };
        self.helper = self.guide.map(|(guide, _)| guide).or(self.helper);
    }

    /// Notes an answer with something new in it, which may be a page of `more`.
    pub fn helped(&mut self, ctx: &Context, from: PublicKey, more: bool) {
        self.unhelpful.retain(|key| *key != from);
        self.helper = (more && ctx.schedule.id_of(&from).is_none()).then_some(from);
    }
}

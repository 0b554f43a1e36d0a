//! What a gateway knows of the others from their presence messages.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_rules::{Bench, Epoch, GatewayId, MAX_EARLY_SLOTS, MAX_LIARS, SLOT_MS, Slot, walk::Unresolved};
use tidewater_safety::ranked;

use super::clock::{Clock, Reading};
use crate::{Moment, Presence, Span, context::Context};
use tidewater_messages::Start;
use tidewater_time::MS;

/// The round of wishes before each handoff counts as one, so this makes two in a slot.
pub(crate) const PRESENCE_EVERY: Span = Span::from_ms(1_050);
/// A gateway counts as down after two presence messages in a row are missed.
pub(crate) const ALIVE_FOR: Span = Span::from_ms(2_400);
/// No gateway is waited for longer than this on account of its distance, unless most links are as long.
const MAX_LAG_MS: u64 = 300;

struct Peer {
    presence: Presence,
    heard_at: Moment,
    clocks: Reading,
    /// How far its clock seemed behind on arrival. It keeps time by what it hears, so that is about a round trip.
    lag: Span,
    highest_wish: Slot,
    /// It has started again since that presence.
    restarted: bool,
}

impl Peer {
    fn heard_since(&self, since: Moment) -> bool {
        self.heard_at >= since && !self.restarted
    }
}

/// How long a presence that seems `age_ms` old has lain unread through a pause. It shows nothing of its sender since.
fn waited_ms(ctx: &Context, age_ms: u64) -> u64 {
    let may_have_waited = !ctx.pause.is_empty() && ctx.since(ctx.pause.end) <= ALIVE_FOR && age_ms > MAX_LAG_MS;
    if may_have_waited { age_ms.min(ctx.since(ctx.pause.start) / MS) } else { 0 }
}

/// Before the genesis time the schedule's last slots are kept back. After the loss of a quorum's disks, only those are known
/// not to have run.
fn usable_end(ctx: &Context, unix_ms: u64, end: Slot) -> Slot {
    let genesis = ctx.schedule.genesis();
    if unix_ms < genesis.time_ms { end - (genesis.lookahead_slots / 8).min(2 + MAX_EARLY_SLOTS) } else { end }
}

/// Whether a takeover could pass `slot` with the seals of `speakers`, if a quorum has left out those on the `bench`.
pub(crate) fn has_witnesses(ctx: &Context, slot: Slot, speakers: &BTreeSet<GatewayId>, bench: Option<Bench>) -> bool {
    let Some(duty) = ctx.duty(slot) else { return false };
    let benched = Bench::witnesses(bench, &duty).filter(|id| !speakers.contains(id));
    let speaking = duty.witnesses.iter().filter(|id| speakers.contains(id));
    speaking.count() + benched.count().min(duty.rule.spare()) >= duty.rule.seals
}

#[derive(Default)]
pub(crate) struct PeerTable {
    /// The members of every epoch that is not over, in order.
    pub audience: Vec<GatewayId>,
    peers: BTreeMap<GatewayId, Peer>,
    /// Those that have asked for their horizon and not spoken since, and when they last did.
    starting: BTreeMap<GatewayId, Moment>,
    /// What each of those has last said of itself, and when.
    starts: BTreeMap<GatewayId, (Start, Moment)>,
    /// When it last heard a gateway that had been away, or that is starting.
    pub arrival_at: Moment,
    clock: Clock,
    /// No peer has wished for a later slot. It spares most turns a look at them all.
    highest_wish: Slot,
}

impl PeerTable {
    pub fn follow_schedule(&mut self, ctx: &Context, final_slot: Slot) {
        let epochs = ctx.schedule.epochs().filter(|epoch| epoch.end_slot > final_slot);
        // A key that has registered again speaks only under its latest id.
        self.audience =
            epochs.flat_map(|epoch| &epoch.members).filter_map(|member| ctx.schedule.id_of(&member.key)).collect();
        self.audience.sort_unstable();
        self.audience.dedup();
        self.peers.retain(|id, _| self.audience.binary_search(id).is_ok());
        self.starting.retain(|id, _| self.audience.binary_search(id).is_ok());
        self.starts.retain(|id, _| self.audience.binary_search(id).is_ok());
    }

    /// Notes a presence, and says whether it bears on the next handoff.
    pub fn hear(&mut self, ctx: &Context, from: GatewayId, presence: Presence) -> bool {
        let old = self.peers.get(&from);
        // A lower serial is an overtaken message, unless the peer has been away and starts to count anew.
        let overtaken = old
            .is_some_and(|old| presence.serial <= old.presence.serial && ctx.since(old.heard_at) < PRESENCE_EVERY / 2);
        if overtaken || self.audience.binary_search(&from).is_err() {
            return false;
        }
        self.starting.remove(&from);
        self.starts.remove(&from);
        if old.is_none_or(|old| old.restarted) {
            self.arrival_at = ctx.now;
        }
        let news = old.is_none_or(|old| old.restarted || old.presence.stance() != presence.stance());
        let highest_wish = old.map_or(Slot(0), |old| old.highest_wish).max(presence.wish);
        self.highest_wish = self.highest_wish.max(presence.wish);
        let own_ms = self.clock_ms(ctx);
        let age_ms = own_ms.saturating_sub(presence.chain_ms);
        let waited_ms = waited_ms(ctx, age_ms);
        // The wait is a guess from its own time, so it must not raise that time.
        let as_of_now = |said_ms: u64| said_ms + waited_ms.min(own_ms.saturating_sub(said_ms));
        let [unix_ms, chain_ms] = [presence.unix_ms, presence.chain_ms].map(as_of_now);
        let (clocks, lag) =
            (Reading::new(ctx, unix_ms, chain_ms), age_ms.min(MAX_LAG_MS) * MS + 2 * ctx.saving.distance.excess());
        let heard_at = ctx.now.saturating_sub(waited_ms * MS);
        self.peers.insert(from, Peer { presence, heard_at, clocks, lag, highest_wish, restarted: false });
        news
    }

    /// A gateway that asks for its horizon is down until its next presence, however recent the last was.
    pub fn hear_restart(&mut self, ctx: &Context, gateway: GatewayId) {
        self.peers.entry(gateway).and_modify(|peer| peer.restarted = true);
        self.starting.insert(gateway, ctx.now);
        self.arrival_at = ctx.now;
    }

    pub fn hear_start(&mut self, ctx: &Context, gateway: GatewayId, start: Start) {
        if self.audience.binary_search(&gateway).is_ok() && Some(gateway) != ctx.me {
            self.starts.insert(gateway, (start, ctx.now));
        }
    }

    /// Whether a gateway says that it has a record of `slot`, if it is in reach. It may be voting or starting.
    pub fn has_record(&self, ctx: &Context, gateway: GatewayId, slot: Slot) -> Option<bool> {
        let since = ctx.now.saturating_sub(ALIVE_FOR);
        let voting = self.peers.get(&gateway).filter(|peer| peer.heard_since(since));
        let starting = || self.starts.get(&gateway).filter(|(_, at)| *at >= since);
        voting.map(|peer| peer.presence.covers_from <= slot).or_else(|| Some(starting()?.0.forgotten.is_none()))
    }

    /// The times of the gateways in reach, latest first. Each has one, whether it votes or is starting.
    pub fn times_ms(&self, ctx: &Context) -> Vec<u64> {
        let voting = self.peers.iter().filter(|(_, peer)| !peer.restarted);
        let voting = voting.map(|(id, peer)| (id, (peer.presence.chain_ms, peer.heard_at)));
        let said = self.starts.iter().map(|(id, (start, at))| (id, (start.unix_ms, *at))).chain(voting);
        let fresh = said.filter(|(_, (_, at))| ctx.since(*at) <= ALIVE_FOR);
        let mut times = BTreeMap::from_iter(fresh.map(|(id, (ms, at))| (*id, ms.saturating_add(ctx.since(at) / MS))));
        times.extend(ctx.me.map(|me| (me, self.clock_ms(ctx))));
        let mut times = Vec::from_iter(times.into_values());
        times.sort_unstable_by(|a, b| b.cmp(a));
        times
    }

    /// Whether a gateway is in reach, and still asks for its horizon.
    pub fn is_starting(&self, ctx: &Context, gateway: GatewayId) -> bool {
        self.last_asked(gateway).is_some_and(|at| ctx.since(at) <= ALIVE_FOR)
    }

    /// When a gateway last asked for its horizon, if it has sent no presence since.
    pub fn last_asked(&self, gateway: GatewayId) -> Option<Moment> {
        self.starting.get(&gateway).copied()
    }

    /// The highest slot that those who are starting without a record say that they may have wished for.
    pub fn forgotten(&self) -> Option<Slot> {
        self.starts.values().filter_map(|(start, _)| start.forgotten).max()
    }

    /// It wishes for no slot from this one on.
    pub fn end_slot(&self, ctx: &Context) -> Slot {
        usable_end(ctx, self.clock_ms(ctx), ctx.schedule.end_slot())
    }

    /// The same as of `then`, for a schedule that ended at `end`. Clocks may be slow, so slots count as kept back only if
    /// the ledger's time and its blocks agree.
    pub fn end_as_of(&self, ctx: &Context, then: Moment, end: Slot) -> Slot {
        let (word, heard_at) = ctx.ledger;
        let Some(ledger_ms) =
            word.unix_ms.filter(|_| !word.has_begun).map(|ms| ms.saturating_add(ctx.since(heard_at) / MS))
        else {
            return end;
        };
        usable_end(ctx, self.clock_ms(ctx).max(ledger_ms).saturating_sub(ctx.since(then) / MS), end)
    }

    pub fn highest_wish(&self, gateway: GatewayId) -> Slot {
        self.peers.get(&gateway).map_or(Slot(0), |peer| peer.highest_wish)
    }

    /// The last slot in which a gateway may have signed. A restart can tell it of wishes that were never announced.
    pub fn reach(&self, gateway: GatewayId) -> Slot {
        self.peers
            .get(&gateway)
            .map_or(Slot(0), |peer| peer.highest_wish.max(peer.presence.covers_from.saturating_sub(1)))
    }

    /// A gateway's last presence, and when it came.
    pub fn last_heard(&self, gateway: GatewayId) -> Option<(Moment, &Presence)> {
        self.peers.get(&gateway).map(|peer| (peer.heard_at, &peer.presence))
    }

    pub fn heard_since(&self, since: Moment) -> impl Iterator<Item = (GatewayId, &Presence)> + Clone {
        self.peers.iter().filter(move |(_, peer)| peer.heard_since(since)).map(|(id, peer)| (*id, &peer.presence))
    }

    pub fn alive(&self, now: Moment) -> impl Iterator<Item = (GatewayId, &Presence)> + Clone {
        self.heard_since(now.saturating_sub(ALIVE_FOR))
    }

    pub fn members_alive(&self, now: Moment, epoch: &Epoch) -> usize {
        self.alive(now).filter(|(id, _)| epoch.member(*id).is_some()).count()
    }

    /// The live members' values of a field, highest first.
    pub fn ranked<T: Ord>(&self, ctx: &Context, epoch: &Epoch, field: impl Fn(&Presence) -> T) -> Vec<T> {
        ranked(epoch, self.alive(ctx.now).map(|(id, presence)| (id, field(presence))))
    }

    /// Whether more live gateways than can lie want `slot` to run next, or are bound to it.
    pub fn is_wanted(&self, ctx: &Context, slot: Slot) -> bool {
        self.alive(ctx.now).filter(|(_, said)| said.wish == slot || said.bound == slot).count() > MAX_LIARS
    }

    /// Whether the next slot to be chosen may lie beyond its schedule, so that it could check nothing there.
    pub fn is_past_schedule(&self, ctx: &Context, running: Slot) -> bool {
        let end = self.end_slot(ctx);
        running + 1 >= end
            || self.left_ms(ctx, end - 1) < SLOT_MS / 2
            || (self.highest_wish >= end
                && self.alive(ctx.now).filter(|(_, said)| said.wish >= end).count() > MAX_LIARS)
    }

    /// Whether the gateway has said that it stutters or that its line is thin.
    pub fn declines(&self, gateway: GatewayId) -> bool {
        self.peers.get(&gateway).is_some_and(|peer| peer.presence.declines)
    }

    pub fn leader_declines(&self, ctx: &Context, slot: Slot) -> bool {
        ctx.leader(slot).is_some_and(|leader| self.declines(leader))
    }

    /// How late the timers of the median live gateway fire.
    pub fn usual_lateness(&self, now: Moment) -> Span {
        let mut all: Vec<u16> = self.alive(now).map(|(_, presence)| presence.lateness_us).collect();
        all.sort_unstable();
        all.get(all.len() / 2).copied().map_or(Span::ZERO, |micros| Span::from_micros(micros.into()))
    }

    /// How much later than others' the word of a slot's leader and of enough of its witnesses comes.
    pub fn lag_of_duty(&self, ctx: &Context, slot: Slot) -> Span {
        let lag = |id: &GatewayId| self.lag(*id);
        ctx.duty(slot).map_or(Span::ZERO, |duty| {
            let mut witnesses: Vec<Span> = duty.witnesses.iter().map(lag).collect();
            witnesses.sort_unstable();
            lag(&duty.leader).max(witnesses[duty.rule.receipts - 1])
        })
    }

    /// The same for the nearest quorum of a set.
    pub fn lag_of_quorum(&self, set: &Epoch) -> Span {
        let mut lags = Vec::from_iter(set.members.iter().map(|member| self.lag(member.id)));
        *lags.select_nth_unstable(set.quorum() - 1).1
    }

    fn lag(&self, gateway: GatewayId) -> Span {
        self.peers.get(&gateway).map_or(Span::ZERO, |peer| peer.lag)
    }

    pub fn is_fit(&self, gateway: GatewayId, slot: Slot, since: Moment) -> bool {
        self.peers.get(&gateway).is_some_and(|peer| peer.heard_since(since) && peer.presence.fit_from <= slot)
    }

    /// Whether the slot's leader and enough of its witnesses are fit for it, and have been heard from since `since`.
    pub fn can_run(&self, ctx: &Context, slot: Slot, since: Moment) -> bool {
        // One that is bound to a later slot may have sealed this one.
        let free =
            |id: &GatewayId| self.peers.get(id).filter(|peer| peer.heard_since(since) && peer.presence.bound <= slot);
        let fit = |peer: &Peer| peer.presence.fit_from <= slot;
        let Some(duty) = ctx.duty(slot) else { return false };
        let witnesses = || duty.witnesses.iter().filter_map(free);
        free(&duty.leader).is_some_and(fit) && witnesses().filter(|peer| fit(peer)).count() >= duty.rule.receipts
    }

    /// How long it has listened in vain for a gateway, voting or starting. One that it has never heard may have died at any time.
    pub fn silence(&self, ctx: &Context, gateway: GatewayId) -> Span {
        let last_word = self.last_heard(gateway).map(|(at, _)| at).max(self.last_asked(gateway));
        last_word.map_or(Span::MAX, |at| ctx.pause.start.since(at) + ctx.since(at.max(ctx.pause.end)))
    }

    /// Whether each set from `running`'s to `slot`'s has a quorum that has not passed `slot`, and does not sit it out after
    /// a restart.
    pub fn can_arm(&self, ctx: &Context, running: Slot, slot: Slot) -> bool {
        let has_quorum = |epoch: &Epoch| {
            let lowest = self.ranked(ctx, epoch, |said| said.arms_from.max(said.bound));
            lowest.into_iter().filter(|lowest| *lowest <= slot).count() >= epoch.quorum()
        };
        ctx.schedule.epochs_over(running, slot).is_ok_and(|epochs| epochs.into_iter().all(has_quorum))
    }

    /// The first slot that a quorum of `running`'s set does not sit out after a restart.
    pub fn first_armable(&self, ctx: &Context, running: Slot) -> Option<Slot> {
        let epoch = ctx.schedule.epoch(running).ok()?;
        self.ranked(ctx, epoch, |said| said.arms_from).into_iter().nth_back(epoch.quorum() - 1)
    }

    /// What a takeover for `target` would lack to get past `slot`. A gateway that is bound to
    /// a slot above `target` does not seal for it.
    pub fn lacks(&self, ctx: &Context, slot: Slot, armed: bool, target: Slot) -> Option<Unresolved> {
        self.lacks_beside(ctx, slot, armed, target, BTreeSet::new(), None)
    }

    /// The same if those that have `posted` their seals count too, unless it hears them and so knows better. So do the `benched`.
    pub fn lacks_beside(
        &self,
        ctx: &Context,
        slot: Slot,
        armed: bool,
        target: Slot,
        posted: BTreeSet<GatewayId>,
        benched: Option<Bench>,
    ) -> Option<Unresolved> {
        ctx.duty(slot)?;
        let (epoch, mut speakers) = (ctx.schedule.epoch(slot).ok()?, posted);
        for (id, said) in self.alive(ctx.now) {
            if said.covers_from <= slot && said.bound <= target {
                speakers.insert(id);
            } else {
                speakers.remove(&id);
            }
        }
        speakers.retain(|id| epoch.member(*id).is_some());
        if speakers.len() < epoch.quorum() {
            Some(Unresolved::Quorum(slot))
        } else {
            (armed && !has_witnesses(ctx, slot, &speakers, benched)).then_some(Unresolved::Witnesses(slot))
        }
    }

    /// Whether a takeover can get past `slot` only with gateways that are bound to a slot above `target`.
    pub fn is_overshot(&self, ctx: &Context, slot: Slot, armed: bool, target: Slot) -> bool {
        slot < target
            && self.lacks(ctx, slot, armed, target).is_some()
            && self.lacks(ctx, slot, armed, Slot::MAX).is_none()
    }

    pub fn follow_lasting_jump(&mut self, ctx: &Context, running: Slot) {
        if self.clock.is_stale(ctx) {
            self.set_clock(ctx, running);
        }
    }

    pub fn set_clock(&mut self, ctx: &Context, running: Slot) {
        let alive = self.peers.values().filter(|peer| ctx.since(peer.heard_at) <= ALIVE_FOR);
        self.clock.set(ctx, &alive.map(|peer| peer.clocks).collect::<Vec<_>>(), running);
    }

    /// The slot whose time has come, or will within `lead_ms`.
    ///
    /// A gateway that started while the clocks were wrong can be far ahead of a quorum. Its wish would be of no use, but
    /// would raise the horizon of every later restart, so it goes by the time that a quorum has reached.
    pub fn due(&self, ctx: &Context, running: Slot, lead_ms: u64) -> Slot {
        let slot_at = |unix_ms: u64| ctx.schedule.genesis().slot_at(unix_ms + lead_ms);
        let own_ms = self.clock_ms(ctx);
        let leaps_from = ctx.schedule.epoch(running).ok().filter(|_| slot_at(own_ms) > running + 1);
        let reached_ms =
            leaps_from.and_then(|epoch| self.ranked(ctx, epoch, |said| said.chain_ms).get(epoch.quorum() - 1).copied());
        let is_far_behind = |unix_ms: &u64| own_ms.saturating_sub(*unix_ms) > ALIVE_FOR / MS + SLOT_MS;
        reached_ms.filter(is_far_behind).map_or(slot_at(own_ms), |unix_ms| slot_at(unix_ms).max(running + 1))
    }

    /// How long it is until `slot` ends by the clock.
    pub fn left_ms(&self, ctx: &Context, slot: Slot) -> u64 {
        ctx.schedule.genesis().slot_start_ms(slot + 1).saturating_sub(self.clock_ms(ctx))
    }

    /// The chain's time, if that is the ledger's and not the wall clocks'.
    pub fn stand_in_ms(&self, ctx: &Context) -> Option<u64> {
        self.clock.overruled_ms(ctx).map(|_| self.clock_ms(ctx))
    }

    pub fn clock_ms(&self, ctx: &Context) -> u64 {
        self.clock.unix_ms(ctx)
    }
}

impl tidewater_saving::Peers for PeerTable {
    fn audience(&self) -> &[GatewayId] {
        &self.audience
    }

    fn presences(&self, now: Moment) -> Vec<(GatewayId, &Presence)> {
        self.alive(now).collect()
    }

    fn can_serve(&self, gateway: GatewayId, slot: Slot, now: Moment) -> bool {
        self.is_fit(gateway, slot, now.saturating_sub(ALIVE_FOR))
    }

    fn is_weak(&self, gateway: GatewayId) -> bool {
        self.declines(gateway)
    }
}

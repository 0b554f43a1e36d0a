//! How a gateway that has just started learns where it may vote again.
//!
//! It cannot tell from its disk whether the disk is current. But it signed nothing in a slot before a quorum had synced
//! a wish for that slot or a later one, so enough peers' highest wishes bound everything that it may have forgotten.

use std::collections::BTreeMap;

use tidewater_rules::{Epoch, GatewayId, Genesis, MAX_EARLY_SLOTS, MAX_LIARS, Position, Slot, Votes};

use super::{roll_call::blocking, roster::Roster};
use crate::{
    Delivery, Message, Moment, Span,
    chain::Chain,
    context::{Context, Every, MS},
    message::Start,
};

/// How long it waits for enough answers to outvote liars that overstate, and honest peers that wish to skip slots.
const WAIT_FOR_MORE: Span = Span::from_ms(300);
/// How long it waits for the ledger if no peer has stayed up.
const WAIT_FOR_LEDGER: Span = Span::from_ms(1_000);
/// How long a copy that is doubted waits for peers to bear it out. That is enough to ask them all again.
const WAIT_FOR_LAST_RUNS: Span = Span::from_ms(1_000);
/// How long a copy waits for those who have answered to say that they have the log.
const WAIT_FOR_LOGS: Span = Span::from_ms(2_000);
/// The relay takes about this long, so a log that trails the others' by no more has caught up.
const SHORT_LAP: Span = Span::from_ms(200);

/// The highest slot that a gateway whose clock shows `unix_ms` can wish for of its own accord.
pub fn furthest_wish(genesis: &Genesis, unix_ms: u64) -> Slot {
    genesis.slot_at(unix_ms) + 1 + MAX_EARLY_SLOTS
}

/// The highest wish that an honest peer can have made: by the clock, or on the word of more peers than can lie.
/// That word gives the time too, since this gateway's clock may be slow.
pub(super) fn credible(ctx: &Context, roster: &Roster, mut wishes: Vec<Slot>) -> Slot {
    wishes.sort_unstable();
    let unix_ms = roster.times_ms(ctx).get(MAX_LIARS).copied().unwrap_or(0).max(ctx.unix_ms);
    let by_the_clock = furthest_wish(ctx.schedule.genesis(), unix_ms);
    wishes.into_iter().nth_back(MAX_LIARS).unwrap_or(Slot(0)).max(by_the_clock)
}

/// Whether every quorum that can have wished for a slot from `running` on includes a gateway that `remembers`.
pub(super) fn is_remembered(ctx: &Context, running: Slot, remembers: impl Fn(GatewayId) -> bool) -> bool {
    let furthest = furthest_wish(ctx.schedule.genesis(), ctx.unix_ms);
    let mut epochs = ctx.schedule.epochs().filter(|epoch| epoch.end_slot > running && epoch.first_slot <= furthest);
    ctx.schedule.epoch(running).is_ok()
        && epochs.all(|epoch| epoch.members.iter().filter(|member| remembers(member.id)).count() >= blocking(epoch))
}

/// Whether a gateway holds all that it may have voted to make final. One that has lost its disk does so once its log has passed
/// the slots of which it has no record.
pub(super) fn has_log(covers_from: Slot, held: Position) -> bool {
    covers_from <= held.slot
}

pub(super) struct Rejoin {
    nonce: u64,
    started_at: Moment,
    /// What [`Rejoin::furthest`] gave at the first sign-off.
    at_sign_off: Option<Slot>,
    /// From each peer, its own highest wish and the highest that it has seen from this gateway.
    answers: BTreeMap<GatewayId, (Slot, Slot)>,
    /// Lower answers come from disks that are out of date.
    least_answer: Slot,
    /// From each peer that has heard no start but this one since, the first slot of the last run.
    last_runs: BTreeMap<GatewayId, Slot>,
    /// What each peer has last said of itself as it started. A copy stays one here when it goes on to vote.
    starts: BTreeMap<GatewayId, Start>,
    enough_since: Option<Moment>,
    /// A pause after that must not cost a copy its votes.
    was_compared: bool,
    ask: Every,
    ask_all: Every,
    speak: Every,
}

impl Rejoin {
    pub fn new(ctx: &Context, nonce: u64) -> Rejoin {
        Rejoin {
            nonce,
            started_at: ctx.now,
            at_sign_off: None,
            answers: BTreeMap::new(),
            least_answer: Slot(0),
            last_runs: BTreeMap::new(),
            starts: BTreeMap::new(),
            enough_since: None,
            was_compared: false,
            ask: Every::default(),
            ask_all: Every::default(),
            speak: Every::default(),
        }
    }

    pub fn answer(&mut self, from: GatewayId, nonce: u64, wished: Slot, seen: Slot) {
        if nonce == self.nonce && wished >= self.least_answer {
            self.answers.insert(from, (wished, seen));
        }
    }

    pub fn hear_last_run(&mut self, from: GatewayId, nonce: u64, run_from: Slot) {
        if nonce == self.nonce {
            self.last_runs.insert(from, run_from);
        }
    }

    pub fn hear_start(&mut self, from: GatewayId, start: Start) {
        self.starts.insert(from, start);
    }

    /// Whether a run after the one that voted in `voted_in` would have been answered by an honest peer that says it was not.
    /// If such a run signed anything, it took its horizon in an epoch from that slot up to the present `horizon`.
    fn is_borne_out(&self, ctx: &Context, voted_in: Slot, horizon: Slot) -> bool {
        let bears_out = |id| Some(id) == ctx.me || self.last_runs.get(&id).is_some_and(|from| *from <= voted_in);
        let mut epochs = ctx.schedule.epochs().filter(|epoch| epoch.end_slot > voted_in && epoch.first_slot <= horizon);
        voted_in <= horizon
            && ctx.schedule.epoch(voted_in).is_ok()
            && epochs.all(|epoch| epoch.members.iter().filter(|member| bears_out(member.id)).count() >= epoch.quorum())
    }

    /// Whether its disk is [refuted](crate::context::memory), or more peers than can lie have seen a wish above `wished` from it.
    pub fn exposes(&self, ctx: &Context, wished: Slot) -> bool {
        ctx.disk.is_doubted() || self.refutes(ctx, wished)
    }

    /// The same, but for a copy that the log has only passed. That is how one of a move looks that was stopped before the others.
    fn refutes(&self, ctx: &Context, wished: Slot) -> bool {
        ctx.disk.is_stale() || self.answers.values().filter(|(_, seen)| *seen > wished).count() > MAX_LIARS
    }

    /// Whether a later run of a copy would have shown. It has been compared with so many logs that no quorum can have run without
    /// them, or else with the ledger while no gateway is out of reach. An empty disk shows nothing, even after a sign-off.
    fn is_compared(&self, ctx: &Context, roster: &Roster, running: Slot) -> bool {
        let has_votes = |id: &GatewayId| ctx.me == Some(*id) || roster.has_votes(ctx, *id);
        is_remembered(ctx, running, |id| self.has_answer(id) && roster.has_log(ctx, id))
            || (roster.audience.iter().all(has_votes) && self.looks_like_a_move(ctx, running))
    }

    /// Whether the ledger has answered, and the copies were made as the chain stopped: all of them, or a quorum. A move of all
    /// gateways has such a quorum, since one has voted for the last slot to run. With fewer, the older copies may be backups
    /// that have made up a quorum with them.
    fn looks_like_a_move(&self, ctx: &Context, running: Slot) -> bool {
        let Some(posted) = ctx.ledger.0.posted_slot else { return false };
        let last = self.starts.values().map(|start| start.held.slot).fold(running.max(posted), Slot::max);
        let others = self.starts.iter().filter(|(id, _)| Some(**id) != ctx.me);
        let copies =
            others.filter_map(|(id, start)| Some((*id, start.copied_in?))).chain(ctx.me.zip(ctx.disk.copied_in()));
        let (current, older): (Vec<_>, Vec<_>) = copies.partition(|(_, voted_in)| *voted_in >= last);
        let is_quorum =
            |epoch: &Epoch| current.iter().filter(|(id, _)| epoch.member(*id).is_some()).count() >= epoch.quorum();
        older.is_empty() || ctx.schedule.epoch(last).is_ok_and(is_quorum)
    }

    /// The highest wish in `votes`, if others may rely on that. A copy waits for the ledger in any case.
    pub fn believed(&self, ctx: &Context, roster: &Roster, running: Slot, votes: Option<&Votes>) -> Option<Slot> {
        let is_sound =
            !ctx.disk.is_copy() || (ctx.ledger.0.posted_slot.is_some() && self.is_compared(ctx, roster, running));
        votes.map(|votes| votes.wished).filter(|wished| is_sound && !self.exposes(ctx, *wished))
    }

    /// Whether it believes its disk, and [has the log](has_log).
    pub fn has_log(&self, ctx: &Context, roster: &Roster, chain: &Chain, votes: Option<&Votes>) -> bool {
        self.believed(ctx, roster, chain.running(), votes).is_some()
            && votes.is_some_and(|votes| has_log(votes.covers_from, chain.held.position()))
    }

    /// Tells the others what a copy and a sign-off need to know. Only a start that drags on can come to that.
    pub fn speak(&mut self, ctx: &mut Context, roster: &Roster, chain: &Chain, votes: Option<&Votes>) {
        if ctx.since(self.started_at) >= WAIT_FOR_MORE && self.speak.due(ctx.now, 500 * MS) {
            let said = Message::Starting(Start {
                unix_ms: ctx.unix_ms,
                has_votes: votes.is_some_and(|votes| {
                    !self.refutes(ctx, votes.wished) && has_log(votes.covers_from, chain.held.position())
                }),
                has_log: self.has_log(ctx, roster, chain, votes),
                held: chain.held.position(),
                copied_in: ctx.disk.copied_in(),
                forgotten: self
                    .believed(ctx, roster, chain.running(), votes)
                    .is_none()
                    .then(|| self.furthest(ctx, roster)),
            });
            ctx.send_keys(ctx.keys(roster.audience.iter().copied()), Delivery::Gossip, said);
        }
    }

    /// The highest wish that each peer knows of.
    pub fn wishes(&self) -> Vec<Slot> {
        self.answers.values().map(|(wished, seen)| *wished.max(seen)).collect()
    }

    pub fn has_answer(&self, from: GatewayId) -> bool {
        self.answers.contains_key(&from)
    }

    /// It cannot have wished for a later slot before this start, since the ledger had published none. No clock gives such a
    /// bound: a quorum on wrong clocks may have leapt anywhere in the schedule, and left no trace.
    pub fn furthest(&self, ctx: &Context, roster: &Roster) -> Slot {
        let last_below = |end: Slot| roster.end_as_of(ctx, self.started_at, end) - 1;
        let published = ctx.ledger.0.published_below.map(last_below);
        published.max(self.at_sign_off).unwrap_or_else(|| last_below(ctx.schedule.end_slot()))
    }

    /// A sign-off comes only once the ledger has been read, so no vote lies beyond the schedule as it is then.
    pub fn sign_off(&mut self, ctx: &Context, roster: &Roster, running: Slot) {
        if !is_remembered(ctx, running, |id| self.has_answer(id)) {
            self.at_sign_off = Some(self.furthest(ctx, roster));
        }
    }

    /// What a gateway with no record gives as its highest wish, once its operator has signed `slot` off. Others take their
    /// horizons from that, so it must bound what was forgotten even if the operator has named too low a slot.
    pub fn stand_in(&self, ctx: &Context, roster: &Roster, running: Slot, slot: Slot) -> Slot {
        let credible = credible(ctx, roster, self.wishes());
        // A higher answer may be a peer's stand-in. It counts among those that remember, so it cannot just be left out.
        let furthest = self.furthest(ctx, roster);
        let believed = |wish: Slot| if wish <= credible { wish } else { wish.min(furthest) };
        let heard = self.wishes().into_iter().map(believed).fold(slot.max(running), Slot::max);
        if is_remembered(ctx, running, |id| self.has_answer(id)) { heard } else { heard.max(furthest) }
    }

    /// Compares the answers with the highest wish on its own disk, and with the ledger.
    pub fn weigh_disks(&mut self, ctx: &mut Context, own: Option<Slot>) {
        // A quorum has wished for each slot that ran. If too many deny that, they are on old folders, which need not be copies.
        let Some(posted) = ctx.ledger.0.posted_slot else { return };
        let Ok(epoch) = ctx.schedule.epoch(posted) else { return };
        let denials = self.answers.iter().filter(|(id, (wished, _))| *wished < posted && epoch.member(**id).is_some());
        if denials.count() >= blocking(epoch) + MAX_LIARS {
            self.least_answer = posted;
            self.answers.retain(|_, (wished, _)| *wished >= posted);
            if own.is_some_and(|own| own < posted) {
                ctx.refute_disk();
            }
        }
    }

    fn awaits_ledger(&self, ctx: &Context) -> bool {
        let has_any_stayed_up = self.answers.values().any(|(_, seen)| *seen > Slot(0));
        ctx.ledger.0.is_asking && !has_any_stayed_up && ctx.since(self.started_at) < WAIT_FOR_LEDGER
    }

    /// Once it is known, the last slot in which the gateway may have signed anything.
    pub fn poll(&mut self, ctx: &mut Context, roster: &Roster, running: Slot) -> Option<Slot> {
        let audience = &roster.audience;
        // A higher horizon would be safe, but a liar could name one that keeps this gateway out for minutes.
        let credible = credible(ctx, roster, self.answers.values().map(|(wished, _)| *wished).collect());
        let horizon = self.horizon(ctx, running).filter(|(horizon, _)| *horizon <= credible.max(running));
        if self.ask.due(ctx.now, 100 * MS) {
            // An answer may be out of date, so all are asked again now and then. That also shows them that it is up.
            let again = self.ask_all.due(ctx.now, 500 * MS);
            let silent = audience.iter().copied().filter(|id| again || !self.answers.contains_key(id));
            ctx.send_keys(ctx.keys(silent), Delivery::Gossip, Message::Restarted { nonce: self.nonce });
        }
        let (horizon, rank) = horizon.filter(|_| !self.awaits_ledger(ctx) && !ctx.schedule.has_forgotten_slashed())?;
        let enough_for = ctx.since(*self.enough_since.get_or_insert(ctx.now));
        self.was_compared |= self.is_compared(ctx, roster, running);
        if ctx.disk.is_copy() && !ctx.disk.is_doubted() && !self.was_compared {
            if enough_for < WAIT_FOR_LOGS {
                return None;
            }
            // The answers come from gateways without a record, so the log may have come any distance.
            ctx.check_copy(Slot::MAX);
        }
        match ctx.disk.doubted_above() {
            Some(voted_in) if self.is_borne_out(ctx, voted_in, horizon) => ctx.disk.bear_out(),
            Some(_) if enough_for < WAIT_FOR_LAST_RUNS => return None,
            _ => {}
        }
        let waited = enough_for >= WAIT_FOR_MORE;
        // Each further answer can only lower the horizon.
        let heard_all = audience.iter().all(|id| ctx.me == Some(*id) || self.answers.contains_key(id));
        let is_enough = heard_all || horizon <= running + 1;
        (waited || rank > MAX_LIARS && is_enough).then_some(horizon)
    }

    /// The horizon, and the rank among the answers of the one that gave it.
    fn horizon(&self, ctx: &Context, running: Slot) -> Option<(Slot, usize)> {
        let mut lowest = running;
        loop {
            let epoch = ctx.schedule.epoch(lowest).ok()?;
            let members = self.answers.iter().filter(|(id, _)| epoch.member(**id).is_some());
            let mut wishes: Vec<Slot> = members.map(|(_, (wished, _))| *wished).collect();
            wishes.sort_unstable_by(|a, b| b.cmp(a));
            // At least this many of the answers come from honest members of any quorum that has wished.
            let rank = (wishes.len() + epoch.quorum()).checked_sub(epoch.members.len() + MAX_LIARS)?;
            let horizon = wishes[rank.checked_sub(1)?];
            if horizon < epoch.end_slot {
                // Its own answer does not count here, so that these and any quorum share three peers that know of this start.
                let own = ctx.me.filter(|me| self.has_answer(*me) && epoch.member(*me).is_some());
                return (rank > usize::from(own.is_some())).then_some((horizon.max(lowest), rank));
            }
            lowest = epoch.end_slot;
        }
    }
}

/// Catching up after a start. The others save more while a gateway fetches what it has missed, so that takes several laps.
pub(super) struct Chase {
    /// The highest saved fragment when this lap began, and when that was.
    goal: Position,
    since: Moment,
    last_lap: Span,
}

impl Chase {
    pub fn new(ctx: &Context, chain: &Chain) -> Chase {
        Chase { goal: chain.best.position(), since: ctx.now, last_lap: Span::MAX }
    }

    /// Whether it is as near to the others as it will get.
    pub fn is_over(&mut self, ctx: &Context, chain: &Chain) -> bool {
        if chain.held.position() < self.goal {
            return false;
        }
        let lap = ctx.since(self.since);
        let gaining = lap < self.last_lap / 4 * 3;
        *self = Chase { last_lap: lap, ..Chase::new(ctx, chain) };
        lap <= SHORT_LAP || !gaining || chain.held.position() >= self.goal
    }
}

//! The failure detector: says when the running slot, or a takeover from it, has failed.
//!
//! A leader must be heard, and it must be of use. Silence is given up on quickly. A leader that is heard gets much longer,
//! since its successor would meet the same load and a backlog besides. No promise rests on these timers: a wrong verdict
//! needs a quorum, and costs one takeover.

mod inclusion;

use tidewater_rules::Slot;
use tidewater_safety::Chain;

use self::inclusion::Inclusion;
use super::takeover::CONTESTED_WAIT;
use crate::{Moment, Span, UnreadyReason, context::Context, node::Base};

/// The bounds on how long a leader may be silent. Its signs of life come in a steady stream, so distance adds nothing.
const LEAST_SILENCE: Span = Span::from_ms(70);
const MOST_SILENCE: Span = Span::from_ms(320);
/// A leader may be silent for this much longer than any has lately been and then spoken again. That allows for loss.
const SILENCE_MARGIN: Span = Span::from_ms(35);
/// A leader that speaks again after too long a silence stays suspect for this long. One whose line drops most of what it sends
/// falls silent to each gateway at another time, so a quorum would never agree.
const SUSPICION: Span = Span::from_ms(250);
/// A leader's signs of life stand in the same queues as users' transactions, at full lines or busy processors. So it may be silent for
/// longer by half of what those wait beyond their distance, up to this.
const MOST_QUEUEING: Span = Span::from_ms(250);
/// A handoff may take longer by so many times that.
const HANDOFF_QUEUES: u64 = 6;
/// A silence is remembered for between one and two of these.
const MEMORY: Span = Span::from_ms(3_000);
/// A newly saved fragment shows that its leader was alive about this long before.
const SAVE_TRIP: Span = Span::from_ms(20);
/// How long a new leader gets for a takeover. This is the time that the backoff doubles.
const ATTEMPT: Span = Span::from_ms(125);
/// A successor can first be heard a round trip after the seals leave, or two if its votes come late.
const FIRST_WORD_LEGS: u64 = 4;
const FIRST_WORD_MARGIN: Span = Span::from_ms(50);
/// What a leader that is heard gets on top, to open its slot, save something, order a gateway's transactions or close.
const GRACE: Span = Span::from_ms(600);
/// A takeover takes up to this many round trips, if its leader and its witnesses must fetch a tail.
const TAKEOVER_TRIPS: u64 = 8;
/// Each attempt at a takeover raises the backoff, up to this, and each clean handoff halves it.
const MAX_BACKOFF: u32 = 4;
/// Takeovers that have saved nothing for this long are struggling. On a flooded line their leaders are not even heard.
const STRUGGLING_AFTER: Span = Span::from_ms(2_000);
/// A gateway that has not run for this long may have unread news, and listens for `WAKING` before it blames the leader.
const DOZE: Span = Span::from_ms(75);
const WAKING: Span = Span::from_ms(30);

/// What the rest of the gateway tells the detector and the pacemaker.
#[derive(Default)]
pub(crate) struct Health {
    /// How long its transactions have gone without one being saved.
    pub starved_for: Span,
    /// How much longer they have lately waited than the distance explains.
    pub excess_wait: Span,
    /// The running leader has passed over a transaction that it could order.
    pub passed_over: bool,
    /// Why it could not lead or witness.
    pub unfit: Option<UnreadyReason>,
    /// Why it would rather not lead.
    pub declines: Option<&'static str>,
    /// How late its timers fire.
    pub lateness: Span,
    /// What its users send, and the rate of its line if it knows a limit.
    pub forwarded_bytes_per_s: u32,
    pub line_bytes_per_s: Option<u64>,
}

/// When the leader of a slot was last heard.
#[derive(Clone, Copy, Default)]
struct Heard {
    slot: Slot,
    at: Moment,
}

/// A takeover that this gateway has sealed for.
#[derive(Clone, Copy)]
struct Attempt {
    slot: Slot,
    since: Moment,
}

/// The longest silence that a leader has lately ended.
#[derive(Default)]
struct Silences {
    earlier: Span,
    current: Span,
    turn_at: Moment,
}

impl Silences {
    fn note(&mut self, now: Moment, length: Span) {
        if now >= self.turn_at {
            *self = Silences { earlier: self.current, current: Span::ZERO, turn_at: now + MEMORY };
        }
        self.current = self.current.max(length);
    }

    fn limit(&self) -> Span {
        (self.earlier.max(self.current) + SILENCE_MARGIN).clamp(LEAST_SILENCE, MOST_SILENCE)
    }
}

#[derive(Default)]
pub(crate) struct Detector {
    running: Slot,
    running_since: Moment,
    leader_heard_at: Moment,
    successor: Heard,
    /// The last sign of life from whoever must extend the log next.
    alive_at: Moment,
    silences: Silences,
    /// How long signs of life can be held up: by one large message on a narrow line, or a handoff on very long links.
    crossing: Span,
    /// And by queues.
    queueing: Span,
    backoff: u32,
    /// It has sealed for a takeover since the last clean handoff.
    has_attempted: bool,
    is_struggling: bool,
    attempt: Option<Attempt>,
    /// It has given up on this slot's takeover too.
    passed: Slot,
    /// Since when the running slot's time has been over, with a successor to hand over to.
    overdue_since: Option<Moment>,
    suspected_until: Moment,
    polled_at: Moment,
    woke_at: Moment,
    inclusion: Inclusion,
}

impl Detector {
    /// The leader of `slot` has shown a saved fragment, or says that it is working. Only the running slot and the `next` matter.
    pub fn hear(&mut self, ctx: &Context, slot: Slot, next: Slot) {
        if slot == self.running {
            self.leader_heard_at = ctx.now;
        } else if slot == next {
            self.successor = Heard { slot, at: ctx.now };
        }
    }

    /// Takes note of the log's progress, and of how long the leader was silent before it.
    pub fn observe(&mut self, ctx: &Context, chain: &Chain) {
        if chain.running() != self.running {
            if self.attempt.take().is_none() {
                (self.backoff, self.has_attempted) = (self.backoff / 2, false);
                self.is_struggling &= self.backoff > 1;
            } else if !self.is_struggling {
                // The earlier attempts met dead leaders, and say nothing about how long a live one needs.
                self.backoff = 0;
            }
            (self.running, self.running_since) = (chain.running(), ctx.now);
            (self.leader_heard_at, self.alive_at, self.overdue_since) = (ctx.now, ctx.now, None);
            self.suspected_until = Moment::START;
        }
        self.inclusion.observe(ctx, chain.best().header.ledger_height);
        self.crossing = ctx.saving.uplink.crossing() + 3 * ctx.saving.distance.excess();
        self.is_struggling |= self.has_attempted && ctx.since(chain.progress_at) > STRUGGLING_AFTER;
        // A successor that waits for a closing says nothing about the leader that owes it.
        let alive_at = if chain.best().header.closing {
            chain.progress_at.max(self.successor.at)
        } else {
            chain.progress_at.saturating_sub(SAVE_TRIP).max(self.leader_heard_at)
        };
        if alive_at > self.alive_at {
            // Seals bring news of old fragments, so after one only the leader's own voice shows that it was alive.
            let is_fresh = self.attempt.is_none() || alive_at == self.leader_heard_at;
            let length = alive_at - self.alive_at;
            let was_steady = self.backoff == 0
                && ctx.saving.distance.is_calm()
                && self.silences.limit() < LEAST_SILENCE + SILENCE_MARGIN;
            if is_fresh && self.is_silent(ctx) && was_steady && ctx.since(self.polled_at) < DOZE {
                self.suspected_until = ctx.now + SUSPICION;
            }
            // A longer one was a fault, which no patience should cover.
            if is_fresh && length <= MOST_SILENCE {
                self.silences.note(ctx.now, length);
            }
            self.alive_at = alive_at;
        }
    }

    /// How long the running slot has run.
    pub fn age(&self, ctx: &Context) -> Span {
        ctx.since(self.running_since)
    }

    /// How long a takeover may take, unless its leader is heard.
    pub fn patience(&self) -> Span {
        ATTEMPT.doubled(self.backoff)
    }

    /// How long gateways nearby may take to give up on a leader too, and to say so.
    pub fn answer_time(&self) -> Span {
        ATTEMPT.max(self.patience() / 2)
    }

    /// The start of a slot counts as word from its leader.
    pub fn has_heard_leader_since(&self, moment: Moment) -> bool {
        self.leader_heard_at > moment
    }

    /// Whether a takeover has followed a live leader's, with no clean handoff between, or has long saved nothing. It ends as clean
    /// handoffs bring the backoff down.
    pub fn is_struggling(&self) -> bool {
        self.is_struggling
    }

    fn stall_limit(&self, ctx: &Context) -> Span {
        self.patience().max(2 * ctx.saving.uplink.slack()) + GRACE + TAKEOVER_TRIPS * ctx.saving.distance.excess()
    }

    fn silent_at(&self) -> Moment {
        // Leaders that fall silent one after another are more likely starved than dead.
        let least = if self.is_struggling() { self.patience() / 2 } else { Span::ZERO };
        let limit = (self.silences.limit() + self.crossing + self.queueing).max(least);
        (self.alive_at + limit).max(self.woke_at + WAKING)
    }

    /// When to look again, unless something more is heard.
    pub fn deadline(&self) -> Moment {
        Some(self.missed_at()).filter(|at| *at > self.polled_at).unwrap_or(self.silent_at())
    }

    /// When a gateway whose users have not waited gives up on a silent leader.
    fn missed_at(&self) -> Moment {
        self.silent_at().saturating_sub(self.queueing).max(self.woke_at + WAKING)
    }

    /// Whether only its users' long waits keep it from giving up.
    pub fn excuses_silence(&self, ctx: &Context) -> bool {
        ctx.now >= self.missed_at() + ctx.read_delay && !self.is_silent(ctx)
    }

    fn is_silent(&self, ctx: &Context) -> bool {
        ctx.now >= self.silent_at() + ctx.read_delay
    }

    /// Notes that this gateway is running. A stop that was already seen stays one, so that a gateway which only ever runs
    /// in fits still gives up.
    pub fn wake(&mut self, ctx: &Context, has_failed: bool) {
        if ctx.since(std::mem::replace(&mut self.polled_at, ctx.now)) > DOZE && !has_failed {
            self.woke_at = ctx.now;
        }
    }

    pub fn allow_for_queues(&mut self, health: &Health) {
        self.queueing = MOST_QUEUEING.min(health.excess_wait / 2);
    }

    /// The running slot's time is over, and it has a successor.
    pub fn expect_closing(&mut self, ctx: &Context) {
        self.overdue_since.get_or_insert(ctx.now);
    }

    /// Why the running slot can save nothing more that users could rely on, if so.
    pub fn death(&self, Base { ctx, chain, evidence, .. }: &Base) -> Option<&'static str> {
        if self.is_silent(ctx) {
            Some("its leader is silent")
        } else if ctx.leader(self.running).is_some_and(|leader| evidence.is_convicted(leader)) {
            Some("its leader is convicted")
        } else {
            (ctx.listened_since(chain.progress_at) > self.stall_limit(ctx)).then_some("saving has stopped")
        }
    }

    /// Why another leader should take over from one that still saves, if any can.
    pub fn complaint(&self, ctx: &Context, health: &Health) -> Option<&'static str> {
        let limit = self.stall_limit(ctx) + ctx.read_delay;
        // After failed takeovers, a leader needs a few trips more to serve every gateway's backlog.
        let serving_limit = if self.is_struggling { limit + GRACE } else { limit };
        if health.passed_over {
            Some("a transaction is being left out")
        } else if ctx.now < self.suspected_until {
            Some("its leader was silent")
        } else if self.inclusion.is_overdue(ctx) {
            Some("the ledger's messages are being left out")
        } else if health.starved_for.min(self.age(ctx)) > serving_limit {
            Some("transactions are not being ordered")
        } else {
            // The closing, the tail and the opening each stand in the queues in turn.
            let limit = limit + HANDOFF_QUEUES * self.queueing;
            self.overdue_since.is_some_and(|since| ctx.since(since) > limit).then_some("its time is over")
        }
    }

    /// This gateway has sealed for a takeover by `slot`.
    pub fn begin_attempt(&mut self, ctx: &Context, slot: Slot) {
        if self.attempt.is_none_or(|attempt| attempt.slot < slot) {
            // Neither the attempt that every chain begins with nor one whose leader is dead says anything of the lines.
            let opens_chain = self.running == Slot(0) && self.attempt.is_none();
            let last_was_heard = self.attempt.is_none_or(|last| self.successor.slot >= last.slot);
            self.is_struggling |= std::mem::replace(&mut self.has_attempted, !opens_chain) && last_was_heard;
            self.attempt = Some(Attempt { slot, since: ctx.now });
            self.backoff = (self.backoff + 1).min(MAX_BACKOFF);
        }
    }

    /// The present attempt's time has yet to begin.
    pub fn hold_attempt(&mut self, ctx: &Context) {
        if let Some(attempt) = &mut self.attempt {
            (attempt.since, self.passed) = (ctx.now, self.passed.min(attempt.slot - 1));
        }
    }

    /// The takeover by `slot` cannot succeed, so it needs no more time.
    pub fn end_attempt(&mut self, slot: Slot) {
        self.passed = slot;
    }

    /// The slot whose takeover it has last sealed for.
    pub fn attempted(&self) -> Option<Slot> {
        self.attempt.map(|attempt| attempt.slot)
    }

    /// The same, once its leader has said that it is working. It does so only with a quorum's votes in hand.
    pub fn attempted_in_earnest(&self) -> Option<Slot> {
        self.attempted().filter(|slot| self.successor.slot >= *slot)
    }

    /// The last slot whose takeover has had its time. The word of those on duty in the present attempt comes `lag` late.
    pub fn passed(&mut self, ctx: &Context, lag: Span, signed_off: bool) -> Slot {
        if let Some(Attempt { slot, since }) = self.attempt {
            let is_heard = self.successor.slot >= slot && ctx.listened_since(self.successor.at) < self.patience();
            let (first_word, stall_limit) = (FIRST_WORD_LEGS * lag + FIRST_WORD_MARGIN, self.stall_limit(ctx));
            let limit = if is_heard { stall_limit } else { first_word.clamp(self.patience(), stall_limit) };
            if ctx.listened_since(since) > limit + if signed_off { CONTESTED_WAIT } else { Span::ZERO } {
                self.passed = slot;
            }
        }
        self.passed
    }
}

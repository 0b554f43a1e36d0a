//! When a client offers a transaction again, and to which gateway.
//!
//! Second offers are what keeps an overload alive, so hedges, retries and last lookups all draw on one budget, which new
//! sends fill. A send may leave a gateway without paying only if that gateway alone is at fault. So a client leaves a dead
//! gateway with all its sends at once, and only probes a chain that is slow as a whole.
//!
//! Nothing here does I/O or reads a clock. Times are since any fixed moment, and gateways are known by their place in the
//! order of preference. `clients/typescript/src/retry.ts` is its twin.

mod health;
#[cfg(test)]
mod tests;

use std::time::Duration;

use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tidewater_rules::Refusal;

use self::health::Health;
use crate::{Error, Ranking, wire::Cause};

/// How long a gateway may take over an offer, unless a client is told otherwise. One that stops answering altogether gets less.
pub const PATIENCE: Duration = Duration::from_secs(1);
/// The pause after a setback doubles from what the gateway asks for, within these bounds. A gateway may ask for more.
const LEAST_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
/// Probes are rare already at a gateway that has failed, so its return need not be noticed later than this.
const LONGEST_FAULT_PAUSE: Duration = Duration::from_millis(500);
const LONGEST_ASKED_PAUSE: Duration = Duration::from_secs(5);
/// A send that has to wait for the budget looks again after a quarter of the time that it has waited, within these bounds.
const LEAST_LOOK: Duration = Duration::from_millis(10);
const LONGEST_LOOK: Duration = Duration::from_millis(400);
/// What a retry earns if it saves a transaction that no gateway held. So retries speed up while they work, as in slow start,
/// and settle where one in five is refused.
const REFUND: f64 = 1.25;
/// What it earns if the send had met an outage and no overload. A gateway that is back has room, and the sends have little time left.
const OUTAGE_REFUND: f64 = 8.0;
/// After this many silent gateways a send tries any other, since neighbours in a list often fail together.
const SILENT_NEIGHBOURS: u32 = 3;

/// One submission of a transaction to one gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Offer {
    pub place: usize,
    /// The old connections may be dead, or a load balancer may lead a new one elsewhere.
    pub needs_new_connection: bool,
    at: Duration,
    bytes: usize,
    /// The setback that it follows, if it was paid for while no gateway held the transaction.
    repairs: Option<Setback>,
}

/// Why an offer has ended with no promise. Each duration is the pause that the gateway asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Setback {
    /// No connection could be made, so the offer has cost nobody anything. Says whether the gateway is worth waiting for.
    Unreached(bool),
    /// This gateway's own fault. Without a pause, it is not to be asked again.
    Fault(Option<Duration>),
    /// Every other gateway might say the same.
    Busy(Duration),
    /// Its last word on this transaction, which says nothing of the gateway.
    Verdict,
}

impl Setback {
    pub fn of(error: &Error) -> Setback {
        let pause = error.retry_after_ms().map(Duration::from_millis);
        let cause = match error {
            Error::Unreachable { .. } => return Setback::Unreached(false),
            Error::Refused(refusal) => Cause::Refused(*refusal),
            Error::Rpc(error) => error.cause(),
            _ => return Setback::Fault(pause),
        };
        match (cause, pause) {
            (Cause::Refused(Refusal::Unavailable | Refusal::AllowanceSpent | Refusal::NotAGateway), _)
            | (Cause::MethodNotFound, _) => Setback::Fault(pause),
            // It is cut off, or has not caught up.
            (Cause::Unknown, Some(asked)) if !asked.is_zero() => Setback::Fault(pause),
            (_, Some(asked)) => Setback::Busy(asked),
            (_, None) => Setback::Verdict,
        }
    }

    fn pause(self) -> Option<Duration> {
        match self {
            Setback::Unreached(may_return) => may_return.then_some(5 * LEAST_PAUSE),
            Setback::Fault(pause) => pause,
            Setback::Busy(pause) => Some(pause),
            Setback::Verdict => None,
        }
    }
}

/// What a send does next, unless an answer comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Offer(Offer),
    WaitUntil(Duration),
    /// Every gateway has had its last word.
    GiveUp,
}

/// One send's dealings with one gateway.
#[derive(Clone, Copy)]
struct Dealing {
    place: usize,
    offers: u32,
    /// `None` while the last offer is open.
    setback: Option<Setback>,
}

/// What the policy knows of one send.
pub struct Attempts {
    began: Duration,
    patience: Duration,
    /// The last offer that was no hedge. The earlier ones may still be answered.
    latest: Offer,
    /// When that one failed, and when the pause after it ends.
    pause: Option<(Duration, Duration)>,
    is_hedged: bool,
    hedge_at: Option<Duration>,
    /// The first gateway's comes first.
    dealings: Vec<Dealing>,
    setbacks: u32,
    silences: u32,
    has_free_move: bool,
}

impl Attempts {
    fn dealing(&self, place: usize) -> Option<&Dealing> {
        self.dealings.iter().find(|dealing| dealing.place == place)
    }

    fn note(&mut self, place: usize, offers: u32, setback: Option<Setback>) {
        match self.dealings.iter_mut().find(|dealing| dealing.place == place) {
            Some(dealing) => *dealing = Dealing { place, offers: dealing.offers + offers, setback },
            None => self.dealings.push(Dealing { place, offers, setback }),
        }
    }

    /// How many gateways it has been offered to.
    pub fn gateways(&self) -> usize {
        self.dealings.len()
    }

    /// How many offers the gateway at `place` has had.
    pub fn offers_to(&self, place: usize) -> u32 {
        self.dealing(place).map_or(0, |dealing| dealing.offers)
    }
}

/// One client's policy, for all its sends.
pub struct Retries {
    ranking: Ranking,
    gateways: Vec<Health>,
    /// Until then the budget is kept for transactions that no gateway holds.
    reserved_until: Duration,
    jitter: SmallRng,
}

impl Retries {
    pub fn new(gateways: usize, seed: u64) -> Retries {
        let (ranking, jitter) = (Ranking::new(gateways), SmallRng::seed_from_u64(seed));
        Retries { ranking, gateways: vec![Health::default(); gateways], reserved_until: Duration::ZERO, jitter }
    }

    /// The gateway for a send that is not hedged.
    pub fn best(&self, now: Duration) -> usize {
        let places = 0..self.gateways.len();
        let sound = places.clone().find(|place| self.is_sound(now, *place));
        sound.or_else(|| places.min_by_key(|place| self.rank(now, *place))).expect("a client has at least one node")
    }

    fn is_sound(&self, now: Duration, place: usize) -> bool {
        self.rank(now, place) == (None, false)
    }

    /// Lower is better. Of those that have failed, the one that did so longest ago comes first.
    fn rank(&self, now: Duration, place: usize) -> (Option<Duration>, bool) {
        (self.gateways[place].failed_at(), self.ranking.rests(now, place))
    }

    /// A preferred gateway that has failed, if its rest is over and it is due a probe.
    fn returning(&mut self, now: Duration) -> Option<usize> {
        let has_rested = |place: &usize| !self.ranking.rests(now, *place) && self.gateways[*place].may_probe(now);
        (0..self.best(now)).find(has_rested).filter(|place| self.gateways[*place].probe(now))
    }

    /// Begins a send of `bytes`. See [`PATIENCE`].
    pub fn begin(&mut self, now: Duration, bytes: usize, patience: Duration, is_hedged: bool) -> (Attempts, Offer) {
        self.ranking.note_send(now);
        let delay = self.ranking.delay().filter(|_| is_hedged);
        // Hedged sends all go back to a gateway that has failed, since they lose little if that is still silent. Others send a probe first.
        let probed = if delay.is_none() { self.returning(now) } else { None };
        let place = probed.or(delay.and(self.ranking.best(now))).unwrap_or_else(|| self.best(now));
        let needs_new_connection = probed.is_some() && self.gateways[place].is_silent();
        let offer = Offer { place, needs_new_connection, at: now, bytes, repairs: None };
        let attempts = Attempts {
            began: now,
            patience,
            latest: offer,
            pause: None,
            is_hedged,
            hedge_at: delay.map(|delay| now + delay),
            dealings: vec![Dealing { place, offers: 1, setback: None }],
            setbacks: 0,
            silences: 0,
            has_free_move: true,
        };
        (attempts, offer)
    }

    /// Call it again after each offer, setback and wait. Calling it early does no harm.
    pub fn next(&mut self, now: Duration, attempts: &mut Attempts) -> Step {
        let source = attempts.latest.place;
        let due = attempts.pause.map_or_else(|| self.late_at(attempts), |(failed_at, _)| failed_at);
        if now < due {
            let wait = |attempts: &Attempts| Step::WaitUntil(attempts.hedge_at.map_or(due, |at| at.min(due)));
            return self.hedge(now, attempts).map_or_else(|| wait(attempts), Step::Offer);
        }
        let is_over = |dealing: &Dealing| dealing.setback.is_some_and(|setback| setback.pause().is_none());
        if attempts.gateways() == self.gateways.len() && attempts.dealings.iter().all(is_over) {
            return Step::GiveUp;
        }
        if attempts.pause.is_none() && !self.gateways[source].has_passed_over(&attempts.latest) {
            self.note_silence(now, source);
        }
        if let Some(offer) = self.free_move(now, attempts).or_else(|| self.paid_move(now, attempts)) {
            attempts.silences += u32::from(attempts.pause.take().is_none());
            (attempts.latest, attempts.hedge_at) = (offer, None);
            attempts.note(offer.place, 1, None);
            return Step::Offer(offer);
        }
        match attempts.pause.map_or(due, |(_, end)| end) {
            end if end > now => Step::WaitUntil(end),
            since => Step::WaitUntil(now + self.jittered(((now - since) / 4).clamp(LEAST_LOOK, LONGEST_LOOK))),
        }
    }

    fn late_at(&self, attempts: &Attempts) -> Duration {
        let (Attempts { latest, patience, silences, .. }, gateway) = (attempts, &self.gateways[attempts.latest.place]);
        let (since, turn) = gateway.turn(latest, *patience);
        let late_at = since + turn.max(*patience * (1 << silences.saturating_sub(1).min(3)));
        let usual_wait = gateway.usual_wait.or_else(|| self.gateways.iter().filter_map(|other| other.usual_wait).max());
        let silent_at =
            usual_wait.filter(|_| *silences == 0).and_then(|usual| gateway.silent_at(latest, *patience, usual));
        silent_at.map_or(late_at, |silent_at| silent_at.min(late_at))
    }

    fn jittered(&mut self, time: Duration) -> Duration {
        time.mul_f64(self.jitter.random_range(1.0..1.5))
    }

    fn hedge(&mut self, now: Duration, attempts: &mut Attempts) -> Option<Offer> {
        attempts.hedge_at.filter(|at| *at <= now)?;
        // While the whole chain stalls, thousands of sends wait here.
        attempts.hedge_at = Some(now + (now - attempts.began));
        let is_alone = self.gateways.len() == 1;
        if now < self.reserved_until || is_alone && !self.gateways[0].may_probe(now) {
            return None;
        }
        let place = self.ranking.hedge(now, attempts.latest.place)?;
        attempts.hedge_at = None;
        attempts.note(place, 1, None);
        let needs_new_connection = is_alone && self.gateways[place].probe(now);
        Some(Offer { place, needs_new_connection, at: now, ..attempts.latest })
    }

    fn offer(&mut self, now: Duration, attempts: &Attempts, place: usize, repairs: Option<Setback>) -> Offer {
        let gateway = &mut self.gateways[place];
        let needs_new_connection = gateway.probe(now) && gateway.is_silent();
        Offer { place, needs_new_connection, at: now, bytes: attempts.latest.bytes, repairs }
    }

    /// To a gateway that has not had the transaction, if the last offer's trouble is its own gateway's.
    fn free_move(&mut self, now: Duration, attempts: &mut Attempts) -> Option<Offer> {
        let Offer { place: source, at, .. } = attempts.latest;
        let untried = (0..self.gateways.len()).filter(|place| attempts.dealing(*place).is_none());
        let best = untried.clone().min_by_key(|place| self.rank(now, *place))?;
        let proven = || untried.clone().find(|place| self.gateways[*place].has_been_prompt_since(at));
        let place = match attempts.pause.and(attempts.dealing(source)?.setback) {
            Some(Setback::Unreached(_) | Setback::Verdict | Setback::Fault(None)) => best,
            Some(Setback::Fault(_)) if attempts.has_free_move && self.gateways[best].failed_at().is_none() => {
                attempts.has_free_move = false;
                best
            }
            // Silence may be the whole chain's, until another gateway saves a later offer at once.
            Some(Setback::Fault(_)) | None if !self.is_sound(now, source) => proven()?,
            _ => return None,
        };
        Some(self.offer(now, attempts, place, None))
    }

    fn paid_move(&mut self, now: Duration, attempts: &Attempts) -> Option<Offer> {
        let is_holding = |dealing: &Dealing| dealing.setback.is_none() && !self.gateways[dealing.place].is_silent();
        let is_repair = attempts.pause.is_some() && !attempts.dealings.iter().any(is_holding);
        if !is_repair && now < self.reserved_until {
            return None;
        }
        let is_pausing = attempts.pause.is_some_and(|(_, end)| now < end);
        let setback = attempts.dealing(attempts.latest.place)?.setback;
        let is_busy = matches!(setback, Some(Setback::Busy(_)));
        // One probe shows as much as many, and leaves the budget for the other gateways.
        let is_doubted = |gateway: &Health| {
            gateway.failed_at().is_some() || attempts.pause.is_none() && !gateway.has_passed_over(&attempts.latest)
        };
        let may_have = |place: &usize| match attempts.dealing(*place).map(|dealing| dealing.setback) {
            _ if is_doubted(&self.gateways[*place]) && !self.gateways[*place].may_probe(now) => false,
            None => !(is_pausing && is_busy && attempts.setbacks > 1),
            Some(Some(Setback::Verdict | Setback::Fault(None))) => false,
            Some(None) if attempts.gateways() < self.gateways.len() => false,
            Some(_) => !is_pausing,
        };
        let count = self.gateways.len();
        let first = if attempts.silences < SILENT_NEIGHBOURS { 0 } else { self.jitter.random_range(0..count) };
        let places = (first..count).chain(0..first).filter(may_have);
        let place = places.min_by_key(|place| (attempts.offers_to(*place), self.rank(now, *place)))?;
        if self.ranking.spend(now) {
            return Some(self.offer(now, attempts, place, setback.filter(|_| is_repair)));
        }
        if is_repair {
            self.reserved_until = now + 2 * LONGEST_LOOK;
        }
        None
    }

    /// Whether a send that has failed may still ask the nodes for its promise.
    pub fn may_look_up(&mut self, now: Duration) -> bool {
        self.ranking.spend(now)
    }

    /// `offer` has brought the send's first promise.
    pub fn note_promise(&mut self, now: Duration, attempts: &Attempts, offer: Offer) {
        if self.gateways[offer.place].note_promise(now, &offer, attempts.patience) {
            self.ranking.restore(offer.place);
        }
        self.refund(now, offer);
        let first = attempts.dealings[0];
        let is_outrun = offer.place != first.place && matches!(first.setback, None | Some(Setback::Busy(_)));
        if attempts.is_hedged {
            self.ranking.note_answer(now, first.place, now - attempts.began, is_outrun);
        } else if is_outrun {
            self.ranking.leave(now, first.place);
        }
    }

    /// For an offer that has got a promise or a verdict. Either shows that the gateway works again.
    fn refund(&mut self, now: Duration, offer: Offer) {
        match offer.repairs {
            Some(Setback::Unreached(_) | Setback::Fault(_)) => self.ranking.earn(now, OUTAGE_REFUND),
            Some(Setback::Busy(_) | Setback::Verdict) => self.ranking.earn(now, REFUND),
            None => {}
        }
    }

    pub fn note_setback(&mut self, now: Duration, attempts: &mut Attempts, offer: Offer, setback: Setback) {
        if setback == Setback::Verdict {
            self.refund(now, offer);
        }
        match setback {
            Setback::Unreached(_) | Setback::Fault(_) => self.leave(now, offer.place),
            Setback::Busy(_) | Setback::Verdict => self.gateways[offer.place].note_refusal(now, &offer),
        }
        if offer.place != attempts.latest.place || offer == attempts.latest {
            attempts.note(offer.place, 0, Some(setback));
        }
        if offer == attempts.latest {
            let asked = setback.pause().unwrap_or_default().clamp(LEAST_PAUSE, LONGEST_ASKED_PAUSE);
            let longest = if matches!(setback, Setback::Busy(_)) { LONGEST_PAUSE } else { LONGEST_FAULT_PAUSE };
            let pause = (asked * (1 << attempts.setbacks.min(6))).min(longest).max(asked);
            (attempts.pause, attempts.hedge_at) = (Some((now, now + self.jittered(pause))), None);
            attempts.setbacks += 1;
        }
    }

    /// The send has run out of time. If its first gateway has had all of that in vain, the next send begins at another.
    pub fn note_timeout(&mut self, now: Duration, attempts: &Attempts) {
        let Attempts { latest, began, pause, .. } = attempts;
        if latest.at == *began && pause.is_none() && !self.gateways[latest.place].has_passed_over(latest) {
            self.note_silence(now, latest.place);
        }
    }

    fn note_silence(&mut self, now: Duration, place: usize) {
        self.gateways[place].note_silence(now, self.ranking.rests(now, place));
        self.ranking.leave(now, place);
    }

    /// Avoids a gateway for a fault of its own.
    pub fn leave(&mut self, now: Duration, place: usize) {
        self.gateways[place].note_fault(now);
        self.ranking.leave(now, place);
    }

    /// It was left for its silence, and has answered after all.
    pub fn restore(&mut self, place: usize) {
        self.gateways[place].forgive();
        self.ranking.restore(place);
    }
}

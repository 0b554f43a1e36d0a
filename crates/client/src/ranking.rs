//! Which gateway a client uses, and when it *hedges*: sends the same bytes through a second one, without waiting for the first to fail.
//!
//! A long wait does not show whether the gateway or the whole chain is slow. A hedge that is answered first does, so only those count against a gateway.
//! Nothing here does I/O or reads a clock. Gateways are known by their place in the order of preference.

use std::time::Duration;

/// Each wait moves the estimate of the usual one by up to this share.
const STEP: f64 = 0.08;
/// The estimate settles where this share of the waits is shorter. A slow gateway's quick answers still show what the chain can do.
const QUANTILE: f64 = 0.25;
/// Timers are too coarse for less.
const LEAST_DELAY: Duration = Duration::from_millis(5);
/// Second offers may be this share of the recent sends, and a few more, so that a client that sends little can hedge too.
const BUDGET: f64 = 0.1;
const SPARE_HEDGES: f64 = 3.0;
const BUDGET_MEMORY_S: f64 = 2.0;
/// A gateway is left at this much doubt. A hedge that wins adds one, and an answer in time leaves this share.
const MAX_DOUBT: f64 = 2.5;
const FORGIVING: f64 = 0.97;
/// It is then avoided for a time, which grows while it keeps failing.
const FIRST_REST: Duration = Duration::from_secs(4);
const LONGEST_REST: Duration = Duration::from_secs(60);
/// Hedges take turns among this many, so that one slow stand-in cannot cover for a slow gateway.
const STAND_INS: usize = 3;

#[derive(Clone, Default)]
struct Standing {
    doubt: f64,
    /// When an answer in time, and a hedge that won, last counted.
    counted_at: [Option<Duration>; 2],
    rest: Duration,
    rests_until: Duration,
}

/// Times are since any fixed moment.
pub struct Ranking {
    gateways: Vec<Standing>,
    /// With the time of its last step.
    usual_wait: Option<(Duration, Duration)>,
    /// Second offers that the recent sends have earned, less those that were made. It fades towards the spare ones.
    budget: f64,
    budget_at: Duration,
    hedges: usize,
}

impl Ranking {
    pub fn new(gateways: usize) -> Ranking {
        let gateways = vec![Standing::default(); gateways];
        Ranking { gateways, usual_wait: None, budget: SPARE_HEDGES, budget_at: Duration::ZERO, hedges: 0 }
    }

    /// Those that do not rest, by preference.
    fn awake(&self, now: Duration) -> impl Iterator<Item = usize> + Clone {
        (0..self.gateways.len()).filter(move |place| !self.rests(now, *place))
    }

    pub(crate) fn rests(&self, now: Duration, place: usize) -> bool {
        self.gateways[place].rests_until > now
    }

    /// The gateway to use. `None` if all have been left lately.
    pub fn best(&self, now: Duration) -> Option<usize> {
        self.awake(now).next()
    }

    /// How long a send waits before it is hedged. `None` until one has been answered.
    pub fn delay(&self) -> Option<Duration> {
        self.usual_wait.map(|(usual, _)| LEAST_DELAY.max(2 * usual))
    }

    pub fn note_send(&mut self, now: Duration) {
        self.earn(now, BUDGET);
    }

    pub(crate) fn earn(&mut self, now: Duration, offers: f64) {
        self.fade_budget(now);
        self.budget += offers;
    }

    /// Pays for one second offer, unless the budget is spent.
    pub(crate) fn spend(&mut self, now: Duration) -> bool {
        self.fade_budget(now);
        let can_pay = self.budget >= 1.0;
        self.budget -= f64::from(can_pay);
        can_pay
    }

    fn fade_budget(&mut self, now: Duration) {
        let passed = now.saturating_sub(std::mem::replace(&mut self.budget_at, now));
        self.budget = SPARE_HEDGES + (self.budget - SPARE_HEDGES) * (-passed.as_secs_f64() / BUDGET_MEMORY_S).exp();
    }

    /// Where to hedge a send that is late at `first`. `None` while the budget is spent.
    ///
    /// A lone gateway is its own stand-in, since it may be a load balancer.
    pub fn hedge(&mut self, now: Duration, first: usize) -> Option<usize> {
        let mut others = self.awake(now).filter(move |place| *place != first).take(STAND_INS);
        let second = match others.clone().count() {
            0 => (self.gateways.len() == 1).then_some(first)?,
            count => others.nth(self.hedges % count)?,
        };
        drop(others);
        self.spend(now).then_some(())?;
        self.hedges += 1;
        Some(second)
    }

    /// A send through `first` has been saved after `wait`. Returns whether that gateway is now to be left, or a lone one's connections.
    pub fn note_answer(&mut self, now: Duration, first: usize, wait: Duration, by_hedge: bool) -> bool {
        // One pause makes many sends late at once. So that a busy client does not count it far more often than a quiet one,
        // each kind of answer counts once in a usual wait.
        let (usual, at) = self.usual_wait.get_or_insert((wait.max(LEAST_DELAY / 2), now));
        if now >= *at + *usual {
            (*usual, *at) = (usual.mul_f64(1.0 + STEP * if wait < *usual { QUANTILE - 1.0 } else { QUANTILE }), now);
        }
        let usual = *usual;
        if self.gateways.len() == 1 {
            return by_hedge;
        }
        let gateway = &mut self.gateways[first];
        let counted_at = &mut gateway.counted_at[usize::from(by_hedge)];
        if gateway.rests_until > now || counted_at.is_some_and(|at| now < at + usual) {
            return false;
        }
        *counted_at = Some(now);
        gateway.doubt = if by_hedge { gateway.doubt + 1.0 } else { gateway.doubt * FORGIVING };
        let is_slow = gateway.doubt >= MAX_DOUBT;
        if is_slow {
            self.leave(now, first);
        }
        is_slow
    }

    /// Avoids a gateway that has failed or is slow.
    pub fn leave(&mut self, now: Duration, place: usize) {
        let is_alone = self.gateways.len() == 1;
        let gateway = &mut self.gateways[place];
        if !is_alone && gateway.rests_until <= now {
            let has_served_long = now - gateway.rests_until > gateway.rest;
            gateway.rest =
                if has_served_long { FIRST_REST } else { (4 * gateway.rest).clamp(FIRST_REST, LONGEST_REST) };
            // When it is back, one more hedge that wins is enough.
            (gateway.rests_until, gateway.doubt) = (now + gateway.rest, MAX_DOUBT - 0.5);
        }
    }

    /// It was left for its silence, and has answered after all.
    pub fn restore(&mut self, place: usize) {
        self.gateways[place] = Standing::default();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// Sends evenly for `seconds`, with each gateway's wait in ms at each time. Gives the waits and the count of hedges.
    fn play(
        ranking: &mut Ranking,
        rate: u32,
        seconds: u32,
        wait_ms: impl Fn(usize, Duration) -> u32,
    ) -> (Vec<Duration>, u32) {
        let (mut waits, mut hedges, mut answers) =
            (Vec::new(), 0, std::collections::BTreeSet::<(Duration, _, _, _)>::new());
        for n in 0..rate * seconds {
            let now = Duration::from_secs(n.into()) / rate;
            while let Some(&(at, first, wait, by_hedge)) = answers.first().filter(|(at, ..)| *at <= now) {
                answers.pop_first();
                ranking.note_answer(at, first, wait, by_hedge);
            }
            ranking.note_send(now);
            let first = ranking.best(now).unwrap();
            let own = wait_ms(first, now) * MS;
            let hedged = ranking.delay().filter(|delay| *delay < own).and_then(|delay| {
                Some(delay + wait_ms(ranking.hedge(now, first).inspect(|_| hedges += 1)?, now + delay) * MS)
            });
            let wait = hedged.map_or(own, |hedged| hedged.min(own));
            answers.insert((now + wait, first, wait, wait + MS < own));
            waits.push(wait);
        }
        (waits, hedges)
    }

    #[test]
    fn a_gateway_that_keeps_pausing_is_left_at_any_rate() {
        let stutters =
            |place, at: Duration| 30 + u32::from(place == 0) * (at.as_millis() as u32 % 450).saturating_sub(50);
        for rate in [20, 500, 10_000] {
            let (waits, _) = play(&mut Ranking::new(4), rate, 80, stutters);
            let late = waits.iter().filter(|wait| **wait > 60 * MS).count();
            assert!(late * 50 < waits.len(), "{late} late at {rate} a second");
        }
    }

    #[test]
    fn a_slow_chain_costs_a_tenth_more_sends_at_most_and_no_gateway_its_place() {
        let mut ranking = Ranking::new(4);
        let stalls = |_, at: Duration| 30 + (299 - at.as_millis() as u32 % 300).saturating_sub(100);
        let (waits, hedges) = play(&mut ranking, 1_000, 20, stalls);
        assert!((1_500..waits.len() as u32 / 10 + 40).contains(&hedges), "{hedges}");
        assert_eq!(ranking.awake(Duration::from_secs(20)).count(), 4);
    }

    #[test]
    fn the_preferred_gateway_gets_its_place_back_ever_later_while_it_keeps_failing() {
        let (mut ranking, mut now) = (Ranking::new(3), Duration::from_secs(1));
        let mut rest_after = |served_s| {
            now += Duration::from_secs(served_s);
            ranking.leave(now, 0);
            assert_eq!(ranking.best(now), Some(1));
            let rest = (1..).find(|seconds| ranking.best(now + Duration::from_secs(*seconds)) == Some(0)).unwrap();
            now += Duration::from_secs(rest);
            rest
        };
        assert_eq!([0, 1, 1, 1, 100].map(&mut rest_after), [4, 16, 60, 60, 4]);
    }

    #[test]
    fn a_slow_stand_in_does_not_cover_for_a_slow_gateway() {
        let mut ranking = Ranking::new(4);
        play(&mut ranking, 200, 3, |place, at| if place < 2 && at.as_millis() % 300 > 100 { 400 } else { 30 });
        assert_eq!(ranking.best(Duration::from_secs(3)), Some(2));
    }
}

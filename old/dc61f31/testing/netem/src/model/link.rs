//! The fate of the datagrams from one node to another.

use std::time::Duration;

/// What happens to datagrams on every link. The default is a perfect network.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Conditions {
    /// A random extra of up to this much on the round trip, so up to half of it each way.
    pub jitter: Duration,
    pub loss_percent: f64,
    /// The mean number of datagrams lost in a row. Independent loss has runs too, so that is the least: 1 gives it.
    pub loss_burst: f64,
    /// Above zero, losses come in spells of time of this mean length, whatever is sent, and `loss_burst` has no effect.
    pub loss_spell: Duration,
    /// The datagrams of one send are lost together, and `loss_burst` counts sends.
    pub loss_by_send: bool,
    pub duplicate_percent: f64,
    /// The share of datagrams that are held for 1 to 3 ms more, so that later ones pass them.
    pub reorder_percent: f64,
    /// Give each node its own. The nth link that a socket uses meets the same fates for the same seed.
    pub seed: u64,
}

impl Conditions {
    pub fn is_harmless(&self) -> bool {
        self.jitter.is_zero() && self.loss_percent + self.duplicate_percent + self.reorder_percent == 0.0
    }
}

/// What becomes of one datagram. Its delays come on top of the distance between the nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fate {
    /// `None` if it is lost.
    pub delay: Option<Duration>,
    /// That of a second copy, if there is one.
    pub duplicate: Option<Duration>,
}

/// Loss is a chain of two states, which steps with each datagram, with each send, or with time.
#[derive(Clone, Debug)]
pub struct Link {
    random: fastrand::Rng,
    losing: bool,
    last_send: Option<Duration>,
}

impl Link {
    /// It starts in a random state, as if it had long been in use.
    pub fn new(seed: u64) -> Link {
        Link { random: fastrand::Rng::with_seed(seed), losing: false, last_send: None }
    }

    /// The fates of the datagrams of one send at `now`, in order. Take one for each datagram.
    pub fn fates(&mut self, now: Duration, conditions: &Conditions) -> impl Iterator<Item = Fate> {
        let in_spells = !conditions.loss_spell.is_zero();
        if self.last_send.is_none() {
            self.losing = self.happens(conditions.loss_percent);
        }
        let last_send = self.last_send.replace(now).unwrap_or(now);
        if in_spells {
            self.pass_time(now.saturating_sub(last_send), conditions);
        } else if conditions.loss_by_send {
            self.step(conditions);
        }
        let jitter = conditions.jitter.mul_f64(self.random.f64() / 2.0);
        let held = jitter + Duration::from_micros(self.random.u64(1000..=3000));
        std::iter::repeat_with(move || {
            if !in_spells && !conditions.loss_by_send {
                self.step(conditions);
            }
            if self.losing {
                return Fate { delay: None, duplicate: None };
            }
            let delay = if self.happens(conditions.reorder_percent) { held } else { jitter };
            Fate { delay: Some(delay), duplicate: self.happens(conditions.duplicate_percent).then_some(jitter) }
        })
    }

    /// What arrives of a batch in datagrams of `segment`: batches of the same form, each with its delay.
    pub fn carry(
        &mut self,
        now: Duration,
        conditions: &Conditions,
        batch: &[u8],
        segment: usize,
    ) -> Vec<(Duration, Vec<u8>)> {
        let (mut parts, mut duplicates) = (Vec::new(), Vec::new());
        let add = |parts: &mut Vec<(Duration, Vec<u8>)>, delay, datagram: &[u8]| {
            let place = parts.iter().position(|(known, _)| *known == delay).unwrap_or_else(|| {
                parts.push((delay, Vec::with_capacity(if parts.is_empty() { batch.len() } else { 0 })));
                parts.len() - 1
            });
            parts[place].1.extend_from_slice(datagram);
        };
        for (datagram, fate) in batch.chunks(segment.max(1)).zip(self.fates(now, conditions)) {
            fate.delay.into_iter().for_each(|delay| add(&mut parts, delay, datagram));
            fate.duplicate.into_iter().for_each(|delay| add(&mut duplicates, delay, datagram));
        }
        parts.append(&mut duplicates);
        parts
    }

    fn happens(&mut self, percent: f64) -> bool {
        self.random.f64() * 100.0 < percent
    }

    fn step(&mut self, conditions: &Conditions) {
        // `stay` sets the mean length of a run of losses, and `enter` then sets the share lost.
        let rate = conditions.loss_percent / 100.0;
        let stay = (1.0 - 1.0 / conditions.loss_burst.max(1.0)).max(rate);
        let enter = if rate < 1.0 { rate * (1.0 - stay) / (1.0 - rate) } else { 1.0 };
        self.losing = self.random.f64() < if self.losing { stay } else { enter };
    }

    /// Spells and the pauses between them have exponential lengths, so the state now follows from the last one seen:
    /// the link remembers that with a chance that fades with time, and is otherwise in a fresh random state.
    fn pass_time(&mut self, time: Duration, conditions: &Conditions) {
        let memory_s = conditions.loss_spell.as_secs_f64() * (1.0 - conditions.loss_percent / 100.0);
        if self.random.f64() > (-time.as_secs_f64() / memory_s).exp() {
            self.losing = self.happens(conditions.loss_percent);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Which datagrams are lost, of sends of `count` that are `gap_us` apart.
    fn losses(conditions: Conditions, count: usize, gap_us: u64) -> Vec<Vec<bool>> {
        let mut link = Link::new(1);
        let send = |n| {
            let fates = link.fates(Duration::from_micros(n * gap_us), &conditions);
            fates.take(count).map(|fate| fate.delay.is_none()).collect()
        };
        (0..500_000).map(send).collect()
    }

    /// The percentage of whole sends that are lost, and how many in a row.
    fn share_and_run(sends: &[Vec<bool>]) -> (f64, f64) {
        assert!(sends.iter().all(|send| send.iter().all(|lost| *lost == send[0])), "a send was split");
        let lost = sends.iter().filter(|send| send[0]).count() as f64;
        let runs = sends.chunk_by(|one, next| one == next).filter(|run| run[0][0]).count() as f64;
        (lost * 100.0 / sends.len() as f64, lost / runs)
    }

    fn assert_near(value: f64, expected: f64) {
        assert!((value / expected - 1.0).abs() < 0.06, "{value} is far from {expected}");
    }

    #[test]
    fn a_spell_lasts_as_long_whatever_is_sent_in_it() {
        let conditions = Conditions { loss_percent: 20.0, loss_spell: Duration::from_millis(4), ..Default::default() };
        for (count, gap_us) in [(1, 100), (8, 100), (3, 50)] {
            let (percent, run) = share_and_run(&losses(conditions, count, gap_us));
            assert_near(percent, 20.0);
            assert_near(run * gap_us as f64, 4000.0);
        }
        // Sends that are far apart meet independent fates.
        assert_near(share_and_run(&losses(conditions, 1, 100_000)).1, 1.25);
    }

    #[test]
    fn whole_sends_are_lost_in_runs_of_sends() {
        let conditions = Conditions { loss_percent: 20.0, loss_burst: 3.0, loss_by_send: true, ..Default::default() };
        let (percent, run) = share_and_run(&losses(conditions, 6, 100));
        assert_near(percent, 20.0);
        assert_near(run, 3.0);
    }
}

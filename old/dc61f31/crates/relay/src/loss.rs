//! How much is being lost, and so how much to send.

/// Older counts fade once there are this many.
const MEMORY: f32 = 4_000.0;
/// Runs of loss count as no longer than this correlation makes them. Parity cannot mend longer ones.
const MAX_CORRELATION: f32 = 0.85;
const THRIFTY_DEVIATIONS: f32 = 1.2;
const SLIGHT: f32 = 0.01;

/// How many standard deviations of bad luck a transmission is to survive.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Margin(pub f32);

/// Counts of the symbols, or of the shards, that were sent to this node.
pub(crate) struct Loss {
    sent: f32,
    lost: f32,
    runs: f32,
}

impl Loss {
    /// A guess that the first few counts outweigh.
    pub fn assume(share: f32) -> Loss {
        let sent = 50.0;
        Loss { sent, lost: sent * share, runs: sent * share }
    }

    /// Notes that `lost` of `sent` did not arrive, in so many `runs`.
    pub fn add(&mut self, sent: usize, lost: usize, runs: usize) {
        let kept = (MEMORY / (self.sent + sent as f32)).min(1.0);
        self.sent = (self.sent + sent as f32) * kept;
        self.lost = (self.lost + lost as f32) * kept;
        self.runs = (self.runs + runs as f32) * kept;
    }

    fn share(&self) -> f32 {
        (self.lost / self.sent).min(0.5)
    }

    /// Whether so little is lost that a top-up now and then is cheaper than spare sends.
    pub fn is_slight(&self) -> bool {
        self.share() < SLIGHT
    }

    /// How many times more the number of losses varies than if they were independent.
    fn dispersion(&self) -> f32 {
        let loss_follows_loss = 1.0 - self.runs / self.lost.max(f32::MIN_POSITIVE);
        let correlation = ((loss_follows_loss - self.share()) / (1.0 - self.share())).clamp(0.0, MAX_CORRELATION);
        (1.0 + correlation) / (1.0 - correlation)
    }

    /// The margin for a receiver that has the time for a top-up. Under independent loss a few more symbols save most
    /// top-ups, each of which takes two sends. Under bursts the same would take many more.
    pub fn thrifty_margin(&self) -> Margin {
        Margin(THRIFTY_DEVIATIONS / self.dispersion())
    }

    /// How many to send so that `needed` arrive. It is never much more than twice that, so loss cannot feed itself.
    pub fn enough_for(&self, needed: usize, Margin(deviations): Margin) -> usize {
        let arrives = 1.0 - self.share();
        let luck = deviations * (self.share() * arrives * self.dispersion()).sqrt();
        // Of n, about n × arrives − √n × luck get through. This is the √n at which that is enough.
        let root = (luck + (luck * luck + 4.0 * arrives * needed as f32).sqrt()) / (2.0 * arrives);
        ((root * root).round() as usize).clamp(needed, 2 * needed + 8)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn enough_for_48(lost: usize, runs: usize) -> usize {
        let mut loss = Loss::assume(0.2);
        (0..1_000).for_each(|_| loss.add(100, lost, runs));
        loss.enough_for(48, Margin(2.0))
    }

    #[test]
    fn redundancy_follows_the_loss_and_its_runs_up_to_a_bound() {
        let sent = [(0, 0), (20, 16), (20, 5), (99, 1)].map(|(lost, runs)| enough_for_48(lost, runs));
        assert_eq!(sent, [48, 68, 81, 104]);
    }
}

//! When a node on a crowded host runs.

use std::{ops::Range, time::Duration};

use rand::{RngExt, rngs::Xoshiro256PlusPlus};

use crate::load::seeded;

const FROZEN_US: Range<u64> = 1_000..20_000;
/// Half as long again, so that the node is frozen for 40% of the time.
const RUNNING_US: Range<u64> = 1_500..30_000;

/// A node's spells under `stutter`. The first is frozen, and then they take turns.
#[derive(Clone, Debug)]
pub struct Stutter {
    rng: Xoshiro256PlusPlus,
    frozen: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct Spell {
    pub frozen: bool,
    pub length: Duration,
}

impl Stutter {
    pub fn new(seed: u64, node: &str) -> Stutter {
        Stutter { rng: seeded(seed, node, 3), frozen: false }
    }

    pub fn next_spell(&mut self) -> Spell {
        self.frozen = !self.frozen;
        let length_us = self.rng.random_range(if self.frozen { FROZEN_US } else { RUNNING_US });
        Spell { frozen: self.frozen, length: Duration::from_micros(length_us) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_is_frozen_for_two_fifths_of_the_time() {
        let mut stutter = Stutter::new(1, "gateway-0");
        let spells: Vec<Spell> = (0..20_000).map(|_| stutter.next_spell()).collect();
        let frozen: Duration = spells.iter().filter(|spell| spell.frozen).map(|spell| spell.length).sum();
        let share = frozen.div_duration_f64(spells.iter().map(|spell| spell.length).sum());
        assert!((0.39..0.41).contains(&share), "{share}");
    }
}

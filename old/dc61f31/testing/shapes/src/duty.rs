//! Who does what in a slot. Every node draws the same from the seed. The shapes differ only here.

use crate::plan::{Run, Shape};
use crate::util::Rng;

pub const ZONES: usize = 4;

pub struct Duty {
    pub leader: usize,
    pub witnesses: Vec<usize>,
    /// The witnesses that collect receipts and answer gateways.
    pub hubs: Vec<usize>,
    /// Whether pieces go through the hubs too.
    pub pooled: bool,
    /// For each gateway, those who answer it. The leader and the hubs answer themselves.
    pub homes: Vec<Vec<usize>>,
    /// The owners of the streams whose tips a fragment names: the hubs and the leader, or else everyone.
    pub lanes: Vec<usize>,
    /// For each gateway, whether its lane reaches the witnesses inside the fragments.
    pub carried: Vec<bool>,
    /// Each gateway's share of the traffic.
    pub shares: Vec<f64>,
    /// In how many lanes the mean transaction travels.
    pub copies: f64,
}

impl Duty {
    pub fn draw(run: &Run, nodes: usize, slot: usize) -> Duty {
        let ranks = Rng::new(&[run.seed]).permutation(nodes);
        let weight = |rank: usize| (rank as f64 + 1.0).powf(-0.8);
        let shares: Vec<_> = ranks.iter().map(|&rank| weight(rank) / (0..nodes).map(weight).sum::<f64>()).collect();

        let mut rng = Rng::new(&[run.seed, slot as u64]);
        let order = rng.permutation(nodes);
        // The zones lead in turn, so that even a short run meets every distance.
        let leader = *order.iter().find(|&&g| g % ZONES == (slot + run.seed as usize) % ZONES).unwrap();
        let (mut witnesses, mut hubs) = (Vec::new(), Vec::new());
        let mut homes: Vec<_> = (0..nodes).map(|g| vec![g]).collect();
        for (zone, seats) in rng.permutation(ZONES).into_iter().zip([3, 3, 2, 2]) {
            let locals: Vec<_> = order.iter().copied().filter(|&g| g % ZONES == zone && g != leader).collect();
            let serving = run.hubs.div_ceil(ZONES).min(seats);
            witnesses.extend(&locals[..seats]);
            hubs.extend(&locals[..serving]);
            for (i, &g) in locals.iter().enumerate().skip(serving) {
                homes[g] = (0..run.homes.min(serving)).map(|k| locals[(i + k) % serving]).collect();
            }
        }

        let pooled = matches!(run.shape, Shape::Lanes | Shape::HubCarry);
        let lanes = (0..nodes).filter(|g| !pooled || *g == leader || hubs.contains(g)).collect();
        let carries = |g: usize| match run.shape {
            Shape::Direct => g == leader || ranks[g] + run.carry_quiet >= nodes,
            Shape::Lanes => g == leader,
            Shape::Carry | Shape::HubCarry => true,
        };
        let copies = if pooled { (0..nodes).map(|g| shares[g] * homes[g].len() as f64).sum() } else { 1.0 };
        Duty {
            leader,
            witnesses,
            hubs,
            pooled,
            homes,
            lanes,
            carried: (0..nodes).map(carries).collect(),
            shares,
            copies,
        }
    }

    pub fn on_duty(&self, g: usize) -> bool {
        g == self.leader || self.witnesses.contains(&g)
    }
}

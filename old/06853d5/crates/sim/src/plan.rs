//! What a run does: the cluster, the network, the traffic and the faults.

use fastrand::Rng;
use tidewater_rules::SLOT_MS;

/// Chosen when the fault fires.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Target {
    Leader,
    Successors(usize),
    Witnesses(usize),
    /// The leader and this many of its witnesses.
    LeaderAndWitnesses(usize),
    Gateways(usize),
    Followers(usize),
    /// The leader's zone.
    Zone,
    All,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// Some or all of the unsynced writes are lost.
    PowerLoss,
    Wipe,
    /// It comes back with its disk as it was up to six seconds earlier.
    Rollback,
    Pause,
    Isolate,
    Mute,
    Deafen,
    /// Half of its messages are lost, and the rest take up to a second.
    Flaky,
    SlowDisk,
    /// No sync completes.
    FullDisk,
    ClockJump,
    LedgerDown,
    Leave,
    /// A spare gateway registers.
    Join,
    /// Every running gateway's operator signs off the running slot and the next.
    SignOff,
}

#[derive(Clone, Copy, Debug)]
pub struct Fault {
    pub at_ms: u64,
    pub target: Target,
    pub action: Action,
    /// `None` is for good.
    pub for_ms: Option<u64>,
}

#[derive(Clone, Debug)]
pub struct Plan {
    pub seed: u64,
    pub gateways: usize,
    /// Gateways that run but are not registered.
    pub spares: usize,
    pub followers: usize,
    pub zones: usize,
    /// One way between zones.
    pub delay_us: u64,
    pub jitter_us: u64,
    /// Of whole messages, after the transport's coding and repair.
    pub loss: f64,
    pub skew_ms: u64,
    pub epoch_slots: u64,
    pub lookahead_slots: u64,
    /// Bursts of transactions a second. Each fault brings more.
    pub bursts_per_s: u64,
    /// All faults that have an end are undone by this time.
    pub heal_ms: u64,
    pub faults: Vec<Fault>,
}

impl Plan {
    /// Ten slots on a healthy network in four zones.
    pub fn calm(seed: u64, gateways: usize) -> Plan {
        Plan {
            seed,
            gateways,
            spares: 0,
            followers: 0,
            zones: 4,
            delay_us: 6_000,
            jitter_us: 2_000,
            loss: 0.0,
            skew_ms: 0,
            epoch_slots: 32,
            lookahead_slots: 150,
            bursts_per_s: 5,
            heal_ms: 10 * SLOT_MS,
            faults: Vec::new(),
        }
    }

    pub fn with(mut self, at_ms: u64, target: Target, action: Action, for_ms: Option<u64>) -> Plan {
        self.faults.push(Fault { at_ms, target, action, for_ms });
        self
    }

    pub fn random(seed: u64) -> Plan {
        let rng = &mut Rng::with_seed(seed);
        let gateways = match rng.u32(..200) {
            0 => 64,
            1..4 => rng.usize(20..=32),
            4..50 => rng.usize(11..=16),
            _ => rng.usize(8..=10),
        };
        let mut plan = Plan {
            followers: pick(rng, [0, 0, 1, 3]),
            zones: pick(rng, [1, 4, 4, 5]),
            delay_us: pick(rng, [100, 3_000, 6_000, 6_000, 30_000]),
            jitter_us: pick(rng, [100, 2_000, 10_000]),
            loss: pick(rng, [0.0, 0.0, 0.002, 0.02, 0.05]),
            skew_ms: pick(rng, [0, 50, 300]),
            ..Plan::calm(seed, gateways)
        };
        if rng.u32(..4) == 0 {
            (plan.epoch_slots, plan.lookahead_slots, plan.spares) = (rng.u64(1..4), 4, rng.usize(1..=3));
            for _ in 0..plan.spares {
                plan = plan.with(rng.u64(..6_000), Target::All, Action::Join, None);
                plan = plan.with(rng.u64(..6_000), Target::Gateways(1), Action::Leave, None);
            }
        }
        // With more than two disks lost, the chain may rightly wait for its operators.
        let mut disks_to_lose = 2;
        let mut at_ms = 0;
        for n in 0..rng.usize(3..=9) {
            // Faults come in bunches, and most come close to a handoff.
            at_ms = match rng.u32(..4) {
                0 | 1 if n > 0 => at_ms + pick(rng, [0, 5, 40, 100, 130, 400, 2_200]) + rng.u64(..20),
                2 => rng.u64(1_000..17_000),
                _ => rng.u64(1..9) * SLOT_MS + 30 - pick(rng, [0, 30, 100, 250]) - rng.u64(..40),
            }
            .min(plan.heal_ms - 1_000);
            let fault = random_fault(rng, at_ms, gateways, &mut disks_to_lose);
            plan.faults.push(Fault { for_ms: fault.for_ms.map(|length| length.min(plan.heal_ms - at_ms)), ..fault });
        }
        plan
    }
}

fn pick<T: Copy, const N: usize>(rng: &mut Rng, among: [T; N]) -> T {
    among[rng.usize(..N)]
}

fn random_fault(rng: &mut Rng, at_ms: u64, gateways: usize, disks_to_lose: &mut usize) -> Fault {
    use {Action::*, Target::*};
    let for_ms = Some(pick(rng, [20, 150, 600, 2_500, 6_000]) + rng.u64(..300));
    if *disks_to_lose > 0 && rng.u32(..5) == 0 {
        *disks_to_lose -= 1;
        let target = pick(rng, [Leader, Witnesses(1), Witnesses(1), Successors(1), Gateways(1)]);
        return Fault { at_ms, target, action: pick(rng, [Wipe, Rollback]), for_ms };
    }
    let (few, some, many) = (rng.usize(1..=3), rng.usize(1..=6), rng.usize(1..=gateways / 2));
    let target = pick(
        rng,
        [
            Leader,
            Leader,
            Leader,
            Successors(few),
            Witnesses(some),
            LeaderAndWitnesses(some),
            Gateways(many),
            Followers(1),
            Zone,
            All,
        ],
    );
    let action = match target {
        All => pick(rng, [PowerLoss, PowerLoss, Flaky, SlowDisk, LedgerDown, Pause]),
        _ => pick(
            rng,
            [
                PowerLoss, PowerLoss, PowerLoss, Pause, Isolate, Isolate, Mute, Deafen, Flaky, SlowDisk, FullDisk,
                ClockJump,
            ],
        ),
    };
    Fault { at_ms, target, action, for_ms }
}

//! Random plans with liars, alone and in collusion, among crashes.
//!
//! They stay within what the protocol claims to bear: any number of lying leaders, and two gateways in all that lie as
//! witnesses, run twice, or lose their disks.

use fastrand::Rng;
use tidewater_liars::Lie;
use tidewater_rules::SLOT_MS;

use crate::{
    Action::{self, *},
    Fault, Plan,
    Target::{self, *},
    plan::{pick, random_fault},
};

const LEADERS_LIES: [Lie; 7] = [
    Lie::Equivocate,
    Lie::EquivocateOnce,
    Lie::EquivocateSaved,
    Lie::Withhold,
    Lie::CloseEarly,
    Lie::Dawdle,
    Lie::Censor,
];

struct Intrigue {
    rng: Rng,
    plan: Plan,
    /// How many more gateways may lie other than as leaders, or lose their disks.
    spare: usize,
}

pub fn plan(seed: u64) -> Plan {
    let mut rng = Rng::with_seed(seed ^ 0x6c69_6172_7300_0000);
    let plan = Plan { claim_blocks: 1, ..Plan::random_cluster(seed, &mut rng) };
    let mut intrigue = Intrigue { rng, plan, spare: 2 };
    let (mut faults, wanted) = (0, intrigue.rng.usize(3..=9));
    while faults < wanted {
        let (before, rng) = (intrigue.plan.faults.len(), &mut intrigue.rng);
        let offset = pick(rng, [0, 10, 500, 1_000, 1_700, 1_900, 1_960]) + rng.u64(..40);
        let at_ms = rng.u64(1..8) * SLOT_MS + offset;
        match rng.u32(..if faults == 0 { 13 } else { 17 }) {
            0..4 => intrigue.lone_leader(at_ms),
            4..9 => intrigue.collusion(at_ms),
            9 => intrigue.alone(at_ms, Twin),
            11 | 12 => intrigue.alone(at_ms, Action::Lie(Lie::Wild)),
            10 => intrigue.junk(at_ms),
            _ => intrigue.crash(at_ms),
        }
        faults += intrigue.plan.faults.len() - before;
    }
    intrigue.plan
}

impl Intrigue {
    fn add(&mut self, at_ms: u64, target: Target, action: Action, for_ms: u64) {
        let at_ms = at_ms.min(self.plan.heal_ms - 500);
        self.plan.faults.push(Fault { at_ms, target, action, for_ms: Some(for_ms.min(self.plan.heal_ms - at_ms)) });
    }

    fn lone_leader(&mut self, at_ms: u64) {
        let rng = &mut self.rng;
        let (target, lie) = match rng.u32(..4) {
            0 => (Successors(rng.usize(1..=2)), pick(rng, LEADERS_LIES)),
            1 => (Successors(1), Lie::Fork),
            _ => (Leader, pick(rng, LEADERS_LIES)),
        };
        let for_ms = if target == Leader { pick(rng, [300, 2_000, 4_000]) } else { 6_000 };
        self.add(at_ms, target, Action::Lie(lie), for_ms);
    }

    /// A leader fails or lies, while any of its witnesses and its successors may help, and holders may drop out.
    fn collusion(&mut self, at_ms: u64) {
        let liars = pick(&mut self.rng, [0, 1, 2, 2, 2]).min(self.spare);
        if liars > 0 {
            self.spare -= liars;
            self.add(at_ms, Witnesses(liars), Action::Lie(Lie::Lie), 4_000);
        }
        if self.rng.u32(..4) > 0 {
            let successors = Successors(self.rng.usize(1..=2));
            self.add(at_ms, successors, Action::Lie(Lie::Fork), 6_000);
        }
        let lies =
            [Lie::Withhold, Lie::Withhold, Lie::CloseEarly, Lie::Equivocate, Lie::EquivocateOnce, Lie::EquivocateSaved]
                .map(Action::Lie);
        let action = if self.rng.u32(..6) == 0 { PowerLoss } else { pick(&mut self.rng, lies) };
        let for_ms = pick(&mut self.rng, [500, 4_000]);
        self.add(at_ms, Leader, action, for_ms);
        if self.rng.bool() {
            let rng = &mut self.rng;
            let (target, action) = (Witnesses(rng.usize(1..=4)), pick(rng, [PowerLoss, Isolate, Mute, Pause, Flaky]));
            let (after_ms, for_ms) = (rng.u64(..120), pick(rng, [150, 600, 1_500, 3_500]));
            self.add(at_ms + after_ms, target, action, for_ms);
        }
    }

    /// One gateway misbehaves in every role, for long enough to meet other faults.
    fn alone(&mut self, at_ms: u64, action: Action) {
        if self.spare > 0 {
            self.spare -= 1;
            let target = pick(&mut self.rng, [Successors(1), Successors(1), Leader, Witnesses(1), Gateways(1)]);
            let for_ms = pick(&mut self.rng, [2_500, 6_000, 15_000]);
            self.add(at_ms, target, action, for_ms);
        }
    }

    fn junk(&mut self, at_ms: u64) {
        let target = pick(&mut self.rng, [Gateways(2), Witnesses(2), Leader, Followers(2)]);
        self.add(at_ms, target, Action::Lie(Lie::Junk), 1_500);
    }

    /// Half of the crashes come right after an earlier fault.
    fn crash(&mut self, at_ms: u64) {
        let earlier = self.rng.choice(&self.plan.faults).filter(|_| self.rng.bool());
        let at_ms = earlier.map_or(at_ms, |fault| fault.at_ms + pick(&mut self.rng, [5, 40, 100, 130, 400, 2_200]));
        let fault = random_fault(&mut self.rng, at_ms, self.plan.gateways, &mut self.spare);
        self.add(at_ms, fault.target, fault.action, fault.for_ms.unwrap_or(u64::MAX));
    }
}

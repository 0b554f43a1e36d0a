//! What a run does: the cluster, the network, the traffic and the faults.

use fastrand::Rng;
use tidewater_liars::Lie;
use tidewater_rules::{LATEST_RULES, SLOT_MS};

use crate::{scenes, spells};

/// The newest rules of release 0.5.0, which the plans of earlier campaigns never go beyond.
const RECORDED_RULES: u32 = 6;

/// The kinds of fault that random plans are made of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mix {
    Crashes,
    /// Lies and twins, among crashes.
    Liars,
    /// More disks lost at once than the chain can bear by itself, and a sign-off.
    Losses,
    /// A lying leader and two other liars, beside lost disks.
    Denials,
}

impl std::str::FromStr for Mix {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Mix, Self::Err> {
        match name {
            "crashes" => Ok(Mix::Crashes),
            "liars" => Ok(Mix::Liars),
            "losses" => Ok(Mix::Losses),
            "denials" => Ok(Mix::Denials),
            _ => Err("the mix is crashes, liars, losses or denials"),
        }
    }
}

/// Chosen when the fault fires.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Target {
    Leader,
    Successors(usize),
    Witnesses(usize),
    /// The leader and this many of its witnesses.
    LeaderAndWitnesses(usize),
    /// Honest witnesses that are up, and gave receipts for the highest saved fragment.
    Holders(usize),
    /// The leader, and just enough honest witnesses to save a fragment with those that are lying.
    Savers,
    /// Those that have last sent pools.
    Hubs(usize),
    /// Gateways that neither lead nor witness the running slot.
    Bystanders(usize),
    /// The same, of those that are under no fault.
    UntouchedBystanders(usize),
    /// As many gateways as the running slot and the next can do without.
    Dispensable,
    /// The hosts that are under no fault.
    Untouched,
    /// These hosts. Random targets share their draws with the network, so any change to the traffic changes them.
    Hosts(&'static [usize]),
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
    /// It comes back with its disk as it was up to this many milliseconds earlier. Peers can expose a disk that lacks a wish,
    /// and a recent copy lacks none.
    Rollback(u64),
    /// The same with exactly this many, as when several restore backups that were made together.
    Restore(u64),
    /// It stops cleanly, and its folder is backed up.
    BackUp,
    /// It comes back on that backup, which shows that it is a copy.
    RestoreBackup,
    /// It stops, and comes back on a copy of its folder, which its operator has marked. The original serves as its backup.
    Move,
    /// The same without the mark.
    Copy,
    /// It crashes, and comes back on an empty folder. Its own is kept.
    Unmount,
    /// It stops, and comes back on that one.
    Remount,
    Pause,
    /// The isolated nodes reach only each other. A lying witness talks to both sides.
    Isolate,
    /// The same, but they reach the ledger too.
    Partition,
    Mute,
    Deafen,
    /// It gets no message of over 1,000 bytes, as behind a path with a small MTU.
    SmallMtu,
    /// Half of its messages are lost, and the rest take up to a second.
    Flaky,
    SlowDisk,
    /// No sync completes.
    FullDisk,
    /// The ledger's new epochs do not reach it, as while it fetches the many that it has missed.
    LateEpochs,
    /// Its wall clock is this many seconds ahead.
    ClockJump(i32),
    /// A user gives it a transaction whose expiry is the slot before the running one.
    SendExpired,
    LedgerDown,
    /// It reaches every node, but not the ledger.
    LedgerCut,
    Leave,
    /// Their operators vote for the newest rules.
    Adopt,
    /// A message is queued on the ledger. The plan needs a spare gateway, whose operator pays.
    Enqueue,
    /// Its program runs only the rules of the genesis.
    OldProgram,
    /// A spare gateway registers.
    Join,
    /// One that has left withdraws its stake, and registers with the same key.
    RegisterAgain,
    /// Each one's operator orders a sign-off of the running slot and the next.
    SignOff,
    /// Each signs off this slot, whatever the statuses say.
    SignOffSlot(u64),
    /// Each signs off the slot that its own gateway's status names, if it names one.
    SignOffAsTold,
    /// Each signs off the highest slot that any of them names.
    SignOffHighest,
    /// The same, if that slot is above all that they have ordered. Otherwise nothing happens.
    SignOffIfHigher,
    /// No fault, but a look: each of them that is running must say this of its readiness.
    ExpectReady(bool),
    Lie(Lie),
    /// A second process runs with the same key and a copy of the disk.
    Twin,
    /// It lies by restarting with nothing of the running slot on its disk, and going on as if that slot had never been armed.
    Deny,
}

impl Action {
    pub(crate) fn is_old_disk(self) -> bool {
        matches!(self, Action::Rollback(_) | Action::Restore(_))
    }

    pub(crate) fn loses_record(self) -> bool {
        matches!(self, Action::Wipe | Action::RestoreBackup | Action::Copy | Action::Unmount) || self.is_old_disk()
    }

    pub(crate) fn is_crash(self) -> bool {
        matches!(self, Action::PowerLoss | Action::BackUp | Action::Move | Action::Remount | Action::Deny)
            || self.loses_record()
    }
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
    /// That of the genesis. Retired rules run only while the hosts have their [old program](Action::OldProgram).
    pub version: u32,
    /// The version that operators vote for when they adopt new rules.
    pub newest_version: u32,
    pub gateways: usize,
    /// Gateways that run but are not registered.
    pub spares: usize,
    pub followers: usize,
    pub zones: usize,
    /// One way between zones.
    pub delay_us: u64,
    pub jitter_us: u64,
    /// How long the ledger takes to list a slot, or to send its list.
    pub ledger_call_us: u64,
    /// Of whole messages, after the transport's coding and repair.
    pub loss: f64,
    pub skew_ms: u64,
    /// A node acts at most this often, on all that has come meanwhile, as a busy one does.
    pub turn_us: u64,
    /// The share of hosts that are told of a line too slow for copies, so that they deal as leaders. No line is really slow.
    pub thin_lines: f64,
    /// Hosts are told that they are near each other, so batches are short, and leaders carry and collect.
    pub is_nearby: bool,
    /// The longest payload of a transaction.
    pub payload_bytes: usize,
    pub epoch_slots: u64,
    pub lookahead_slots: u64,
    pub claim_blocks: u64,
    /// Whether the chain has fees, if its rules do, and whether the gateways can pay them. Fees are part of the chain's id, so
    /// they change the duties.
    pub has_fees: bool,
    pub has_balances: bool,
    /// Whether [some gateways](Plan::serves_strangers) have only users that they do not pay for.
    pub has_strangers: bool,
    /// Bursts of transactions a second. Each fault brings more.
    pub bursts_per_s: u64,
    /// The gateway that gets nine in ten of them.
    pub busiest: Option<usize>,
    /// Whether that one gets the tenth too.
    pub busiest_gets_all: bool,
    /// The share of new transactions that name a predecessor, where the rules let them. At 100 each connection is one chain.
    /// Below that, some name a transaction of another connection.
    pub successors_percent: u32,
    /// How long operators let a sign-off wait for the same part of the log before they give that up.
    pub patience_ms: u64,
    /// Whether a sign-off may drop final fragments, if they are on no disk any more and the ledger lacks them.
    pub may_destroy_final: bool,
    /// All faults that have an end are undone by this time.
    pub heal_ms: u64,
    pub faults: Vec<Fault>,
    /// These come each time that the rules or the number of witnesses are about to change. Their times count from the start of the last
    /// slot before that.
    pub faults_at_resize: Vec<Fault>,
}

impl Plan {
    /// Ten slots of the newest rules, on a healthy network in four zones.
    pub fn calm(seed: u64, gateways: usize) -> Plan {
        Plan {
            seed,
            version: LATEST_RULES,
            newest_version: LATEST_RULES,
            gateways,
            spares: 0,
            followers: 0,
            zones: 4,
            delay_us: 6_000,
            jitter_us: 2_000,
            ledger_call_us: 25_000,
            loss: 0.0,
            skew_ms: 0,
            turn_us: 0,
            thin_lines: 0.0,
            is_nearby: false,
            payload_bytes: 0,
            epoch_slots: 32,
            lookahead_slots: 150,
            claim_blocks: 5,
            has_fees: true,
            has_balances: true,
            has_strangers: false,
            bursts_per_s: 5,
            busiest: None,
            busiest_gets_all: false,
            successors_percent: 0,
            patience_ms: 3_000,
            may_destroy_final: false,
            heal_ms: 10 * SLOT_MS,
            faults: Vec::new(),
            faults_at_resize: Vec::new(),
        }
    }

    /// Keeps the duties that the seed gave before chains had fees. journal/fees.md lists the tests that need those.
    pub fn without_fees(self) -> Plan {
        Plan { has_fees: false, ..self }
    }

    pub fn with(mut self, at_ms: u64, target: Target, action: Action, for_ms: Option<u64>) -> Plan {
        self.add(at_ms, target, action, for_ms);
        self
    }

    pub(crate) fn add(&mut self, at_ms: u64, target: Target, action: Action, for_ms: Option<u64>) {
        self.faults.push(Fault { at_ms, target, action, for_ms });
    }

    /// The plan that a campaign plays. Two in three have the newest rules, and the rest begin on those before.
    pub fn of(seed: u64, mix: Mix) -> Plan {
        let rng = &mut Rng::with_seed(seed ^ 0x7275_6c65_7300_0000);
        let is_earlier = rng.u32(..4) == 0 || rng.u32(..10) == 0;
        let has_strangers = rng.u32(..4) == 0;
        Plan { has_strangers, ..Plan::between(LATEST_RULES - u32::from(is_earlier), LATEST_RULES, seed, mix) }
    }

    /// The same faults under the rules of release 0.5.0, whatever rules have come since. Tests and the journal name such seeds.
    pub fn recorded(seed: u64, mix: Mix) -> Plan {
        Plan::between(RECORDED_RULES, RECORDED_RULES, seed, mix)
    }

    fn between(version: u32, newest_version: u32, seed: u64, mix: Mix) -> Plan {
        let plan = Plan { version, newest_version, ..Plan::drawn(seed, mix) };
        if mix == Mix::Denials {
            return plan;
        }
        let plan = spells::add(scenes::add(plan, mix), mix);
        let plan = crate::folders::add_moves(crate::successors::add(crate::adoption::add(plan, mix), mix));
        crate::absences::add(spells::add_partition(plan, mix), mix)
    }

    /// Like [`Plan::recorded`], with only the kinds of fault that the first campaigns had.
    pub fn pinned(seed: u64, mix: Mix) -> Plan {
        let plan = Plan { version: RECORDED_RULES, newest_version: RECORDED_RULES, ..Plan::drawn(seed, mix) };
        let plan = scenes::add(plan, mix);
        if seed < spells::FIRST_SPELL_SEED { plan } else { spells::add(plan, mix) }
    }

    /// A seed's cluster and its single faults, before scenes are added.
    pub fn drawn(seed: u64, mix: Mix) -> Plan {
        match mix {
            Mix::Crashes => Plan::crashes(seed),
            Mix::Liars => crate::intrigue::plan(seed),
            Mix::Losses => Plan::losses(seed),
            Mix::Denials => crate::denials::plan(seed),
        }
    }

    /// A cluster and its network, with no faults but changes of the set.
    pub(crate) fn random_cluster(seed: u64, rng: &mut Rng) -> Plan {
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
            turn_us: [0, 300, 1_000, 3_000][seed as usize % 4],
            ..Plan::calm(seed, gateways)
        };
        if rng.u32(..4) == 0 {
            (plan.epoch_slots, plan.lookahead_slots, plan.spares) = (rng.u64(1..4), 4, rng.usize(1..=3));
            for _ in 0..plan.spares {
                plan = plan.with(rng.u64(..6_000), Target::All, Action::Join, None);
                plan = plan.with(rng.u64(..6_000), Target::Gateways(1), Action::Leave, None);
            }
        }
        plan
    }

    fn losses(seed: u64) -> Plan {
        use {Action::*, Target::*};
        let rng = &mut Rng::with_seed(seed ^ 0x6c6f_7373_0000_0000);
        let cluster = Plan::random_cluster(seed, rng);
        let (gateways, at_ms) = (rng.usize(14..=24), rng.u64(1_000..7_000));
        let Plan { followers, zones, delay_us, jitter_us, loss, skew_ms, turn_us, .. } = cluster;
        let calm = Plan::calm(seed, gateways);
        let mut plan = Plan { followers, zones, delay_us, jitter_us, loss, skew_ms, turn_us, ..calm };
        let (holders, anyone) = (rng.usize(4..=7), rng.usize(3..=8));
        let target = pick(rng, [LeaderAndWitnesses(holders), Witnesses(holders), Gateways(anyone)]);
        plan = plan.with(at_ms, target, Wipe, Some(rng.u64(20..3_000)));
        for _ in 0..2 {
            let near = (at_ms + rng.u64(..1_000)).saturating_sub(500);
            let fault = random_fault(rng, near, gateways, &mut 0);
            plan.faults.push(Fault { for_ms: fault.for_ms.map(|length| length.min(2_500)), ..fault });
        }
        plan.with(at_ms + 9_000, All, SignOffHighest, None)
    }

    fn crashes(seed: u64) -> Plan {
        let rng = &mut Rng::with_seed(seed);
        let mut plan = Plan::random_cluster(seed, rng);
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
            let fault = random_fault(rng, at_ms, plan.gateways, &mut disks_to_lose);
            plan.faults.push(Fault { for_ms: fault.for_ms.map(|length| length.min(plan.heal_ms - at_ms)), ..fault });
        }
        plan
    }
}

pub(crate) fn pick<T: Copy, const N: usize>(rng: &mut Rng, among: [T; N]) -> T {
    among[rng.usize(..N)]
}

pub(crate) fn random_fault(rng: &mut Rng, at_ms: u64, gateways: usize, disks_to_lose: &mut usize) -> Fault {
    use {Action::*, Target::*};
    let for_ms = Some(pick(rng, [20, 150, 600, 2_500, 6_000]) + rng.u64(..300));
    if *disks_to_lose > 0 && rng.u32(..5) == 0 {
        *disks_to_lose -= 1;
        let target = pick(rng, [Leader, Witnesses(1), Witnesses(1), Successors(1), Gateways(1)]);
        return Fault { at_ms, target, action: pick(rng, [Wipe, Rollback(6_000)]), for_ms };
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
                PowerLoss,
                PowerLoss,
                PowerLoss,
                Pause,
                Isolate,
                Isolate,
                Mute,
                Deafen,
                Flaky,
                SlowDisk,
                FullDisk,
                ClockJump(3_600),
            ],
        ),
    };
    Fault { at_ms, target, action, for_ms }
}

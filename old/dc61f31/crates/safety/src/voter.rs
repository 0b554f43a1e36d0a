//! A gateway's binding votes: arming, sealing and checkpoints. Each leaves only after the journal is on disk.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use tidewater_rules::{
    ArmVote, BENCH_RULES, Bench, Certificate, FragmentId, GatewayId, Hash, Header, MAX_REPORT_HEADERS, Opening,
    Position, Post, Record, Report, Seal, SignedSeal, Slot, VoteKind, Votes,
};

use crate::{
    Agreed, Chain, Core, Disk, Effect, Proposer, Statement, Testimony, Unsynced, Witness,
    void::{self, Finding},
};

/// A seal reports this many slots at most, the last that the gateway has witnessed. No walk goes below a report of a seal
/// that it uses, so the seal says nothing of earlier slots.
pub const MAX_REPORTS: usize = 2;
/// The same for the slots that it has armed. A walk could pass so many only if they were void, and those are left out.
pub const MAX_ARMED: usize = 512;
/// The first version of the rules whose benches go into the journal. Before that a node may go back to a release that could not read them.
const STORED_BENCH_RULES: u32 = 6;

pub struct Voter {
    me: GatewayId,
    votes: Votes,
    fit_from: Slot,
    /// See [`Core::ordered_below`].
    ordered_below: Slot,
    /// The armed slots that its seals leave out.
    void: BTreeSet<Slot>,
    /// It has left out void slots below this one. Its seals mark that like a restart, so that they prove no lie.
    forgot_below: Slot,
    /// What the journal was last given.
    stored: Votes,
    arm_vote: Option<ArmVote>,
    /// Whom its arming votes have benched, as far as it remembers.
    benches: BTreeMap<Slot, Bench>,
    /// Whom the log's last opening benches.
    benched_by_others: Option<(Slot, Bench)>,
    /// The last slot that it has opened as a leader.
    opened: Slot,
}

impl Voter {
    /// Takes up voting above `horizon`. With no `votes`, it can say nothing about the slots up to there.
    pub fn new(core: &mut Core, me: GatewayId, votes: Option<Votes>, horizon: Slot, signed_off_below: Slot) -> Voter {
        let mut votes = votes.unwrap_or(Votes { covers_from: horizon + 1, ..Votes::default() });
        let horizon = votes.armed.iter().copied().chain([horizon, votes.sealed]).max().unwrap_or(horizon);
        votes.wished = votes.wished.max(horizon);
        votes.signed_off_below = votes.signed_off_below.max(signed_off_below);
        let mut voter = Voter {
            me,
            stored: votes.clone(),
            benches: votes.benched.iter().flatten().copied().collect(),
            votes,
            fit_from: horizon + 1,
            ordered_below: core.ordered_below(),
            void: BTreeSet::new(),
            forgot_below: Slot(0),
            arm_vote: None,
            benched_by_others: None,
            opened: Slot(0),
        };
        core.disk.begin_run(voter.fit_from);
        if voter.votes.covers_from == voter.fit_from {
            core.disk = Disk::Blank;
        }
        voter.store(core);
        voter
    }

    pub fn votes(&self) -> &Votes {
        &self.votes
    }

    /// The first slot in which it is sure to have signed nothing before this start.
    pub fn fit_from(&self) -> Slot {
        self.fit_from
    }

    pub fn highest_wish(&self, core: &mut Core) -> Unsynced {
        core.hold(Statement::Wish(self.votes.wished))
    }

    pub fn record_from(&self, core: &mut Core) -> Unsynced {
        core.hold(Statement::RecordFrom(self.votes.covers_from))
    }

    /// A gateway that went back on a vote could be slashed, so it stops instead.
    fn store(&mut self, core: &mut Core) {
        self.benches.retain(|slot, _| self.votes.armed.binary_search(slot).is_ok());
        let is_stored = |slot: Slot| core.schedule.rules(slot).is_ok_and(|rules| rules >= STORED_BENCH_RULES);
        let benched = Vec::from_iter(self.benches.clone().into_iter().filter(|(slot, _)| is_stored(*slot)));
        self.votes.benched = (!benched.is_empty()).then_some(benched);
        let (old, new) = (&self.stored, &self.votes);
        assert!(new.armed.is_sorted_by(|a, b| a < b), "slots are armed in order: {new:?}");
        assert!(
            new.armed.last() >= old.armed.last()
                && new.sealed >= old.sealed
                && new.wished >= old.wished
                && new.covers_from >= old.covers_from
                && new.signed_off_below >= old.signed_off_below,
            "votes never go back: {old:?}, then {new:?}"
        );
        self.stored.clone_from(&self.votes);
        core.store(Record::Votes(self.votes.clone()));
    }

    /// The highest slot that it has armed or sealed.
    pub fn bound(&self) -> Slot {
        self.votes.bound()
    }

    /// Whether it may still give receipts and checkpoint votes in `slot`, or lead it.
    pub fn may_sign_in(&self, slot: Slot) -> bool {
        slot >= self.first_usable() && slot >= self.votes.sealed
    }

    /// The first slot that it can take part in. A takeover passes a signed-off slot without hearing its witnesses, so
    /// nothing may be saved in one that has yet to run.
    pub fn first_usable(&self) -> Slot {
        self.fit_from.max(self.votes.signed_off_below).max(self.ordered_below)
    }

    /// Says whether the wish is new.
    pub fn wish(&mut self, core: &mut Core, slot: Slot) -> bool {
        let is_new = slot > self.votes.wished;
        if is_new {
            self.votes.wished = slot;
            self.store(core);
        }
        is_new
    }

    /// Says whether it has a new vote.
    pub fn arm(&mut self, core: &mut Core, agreed: Agreed, bench: Option<Bench>) -> bool {
        let (slot, previous) =
            (agreed.slot(), self.votes.armed.last().copied().unwrap_or(Slot(0)).max(self.fit_from - 1));
        let is_new = slot > previous && self.may_sign_in(slot);
        if is_new {
            self.votes.armed.push(slot);
            let bench = bench.filter(|_| allows_benches(core, slot));
            self.arm_vote = Some(ArmVote::benching(core.schedule.chain(), &core.key, self.me, slot, previous, bench));
            self.benches.extend(bench.map(|bench| (slot, bench)));
            self.store(core);
        }
        is_new
    }

    /// The witnesses of `slot` that its seals help to do without. If it did not arm the slot, those are all that the others benched.
    pub fn bench(&self, slot: Slot) -> Option<Bench> {
        let is_unarmed = slot >= self.votes.covers_from && self.votes.armed.binary_search(&slot).is_err();
        let by_others = self.benched_by_others.filter(|(of, _)| *of == slot).map(|(_, bench)| bench);
        if is_unarmed { by_others } else { self.benches.get(&slot).copied() }
    }

    pub fn seal(&mut self, core: &mut Core, agreed: Agreed) {
        let slot = agreed.slot();
        if slot > self.votes.sealed {
            self.votes.sealed = slot;
            self.store(core);
            core.tell(Effect::Sealed { slot });
        }
    }

    /// Lets it lead `slot`, once.
    pub fn open(&mut self, core: &Core, slot: Slot, parent: Header, opening: Opening) -> Option<Proposer> {
        (slot > self.opened && self.may_sign_in(slot) && core.leads(slot)).then(|| {
            self.opened = slot;
            Proposer::new(slot, parent, opening)
        })
    }

    /// Stops signing in the slots that the board's orders cover.
    pub fn obey_orders(&mut self, core: &Core) {
        self.ordered_below = core.ordered_below();
    }

    pub fn sign_off(&mut self, core: &mut Core, below: Slot) {
        self.votes.signed_off_below = self.votes.signed_off_below.max(below);
        self.store(core);
    }

    /// Says what it has witnessed, and leaves out of its seals the slots that the testimonies `heard` show to be [`void`].
    pub fn testify(
        &mut self,
        core: &mut Core,
        chain: &Chain,
        witness: &Witness,
        heard: &BTreeMap<GatewayId, Testimony>,
    ) -> Unsynced {
        let (running, sealed) = (chain.running(), self.votes.sealed);
        let witnessed = witness.receipts().keys().next_back().map_or(running, |last| running.max(*last));
        self.leave_out(|slot| {
            if (witnessed + 1..sealed).contains(&slot) { void::find(core, heard, slot) } else { Finding::Open }
        });
        core.hold(Statement::Testimony(Testimony { from: self.votes.covers_from.max(running + 1), sealed, witnessed }))
    }

    /// Its seals list again the slots that it has left out and not forgotten.
    pub fn list_void_slots(&mut self) {
        self.void.clear();
    }

    /// It keeps the last, which its next arming vote must name.
    fn leave_out(&mut self, find: impl Fn(Slot) -> Finding) {
        let last = self.votes.armed.last().copied();
        self.void.clear();
        self.votes.armed.retain(|&slot| {
            let finding = if Some(slot) == last { Finding::Open } else { find(slot) };
            if finding != Finding::Open {
                self.void.insert(slot);
                self.forgot_below = self.forgot_below.max(slot + 1);
            }
            finding != Finding::VoidForGood
        });
    }

    /// If its disk has turned out to be out of date, it gives up its record of the slots before this start, and says so.
    pub fn disown_stale_record(&mut self, core: &mut Core) -> bool {
        let is_stale = core.disk.is_stale();
        if is_stale {
            (core.disk, self.votes.covers_from) = (Disk::Blank, self.votes.covers_from.max(self.fit_from));
            self.store(core);
        }
        is_stale
    }

    /// Forgets the armed slots that the final log has passed.
    pub fn follow(&mut self, chain: &Chain) {
        self.benched_by_others = chain.benched;
        let last_armed = self.votes.armed.last().copied();
        self.votes.armed.retain(|slot| *slot >= chain.root().position.slot || Some(*slot) == last_armed);
    }

    /// The slot that it has last armed in this run.
    pub fn last_armed(&self) -> Option<Slot> {
        self.arm_vote.map(|vote| vote.slot)
    }

    /// Its vote for that slot.
    pub fn arm_vote(&self, core: &mut Core) -> Option<Unsynced> {
        self.arm_vote.map(|vote| core.hold(Statement::Arm(vote)))
    }

    /// Only for a saved fragment of its own log.
    pub fn checkpoint_vote(&self, core: &mut Core, chain: &Chain, fragment: FragmentId) -> Option<Unsynced> {
        let slot = fragment.position.slot;
        let is_member = core.schedule.epoch(slot).is_ok_and(|epoch| epoch.member(self.me).is_some());
        let may_vote = self.may_sign_in(slot) && is_member && chain.is_saved_in_log(&fragment);
        may_vote.then(|| core.hold(Statement::Vote(core.sign_vote(self.me, VoteKind::Checkpoint, fragment))))
    }

    /// Its seal for a slot that it has sealed, for that slot's leader.
    pub fn seal_for(&self, core: &mut Core, chain: &Chain, witness: &Witness, slot: Slot) -> Unsynced {
        core.hold(Statement::Seal(self.signed_seal(core, chain, witness, slot)))
    }

    /// The same, for the ledger's board.
    pub fn posted_seal(&self, core: &mut Core, chain: &Chain, witness: &Witness, slot: Slot) -> Unsynced {
        core.hold(Statement::Posts(vec![Post::Seal(self.signed_seal(core, chain, witness, slot))]))
    }

    fn signed_seal(&self, core: &Core, chain: &Chain, witness: &Witness, slot: Slot) -> Arc<SignedSeal> {
        let mut seal = self.make_seal(slot, chain.best.clone(), chain, witness.receipts());
        core.add_tails(chain, &mut seal);
        let benched = Vec::from_iter(seal.armed.iter().filter_map(|armed| Some((*armed, self.bench(*armed)?))));
        seal.benched = (!benched.is_empty() && allows_benches(core, slot)).then_some(benched);
        Arc::new(seal.sign(core.schedule.chain(), &core.key))
    }

    fn make_seal(
        &self,
        slot: Slot,
        floor: Arc<Certificate>,
        chain: &Chain,
        receipts: &BTreeMap<Slot, FragmentId>,
    ) -> Seal {
        assert!(slot <= self.stored.sealed, "a seal for slot {slot} is journalled before it is signed");
        let is_open = |tip: &FragmentId| tip.position > floor.position() && tip.position.slot < slot;
        let mut covers_from = self.votes.covers_from;
        let mut reports: Vec<Report> = Vec::new();
        for tip in receipts.values().rev().filter(|tip| is_open(tip)) {
            match report(chain, &tip.hash, floor.position()).filter(|_| reports.len() < MAX_REPORTS) {
                Some(report) => reports.insert(0, report),
                None => {
                    covers_from = covers_from.max(tip.position.slot + 1);
                    break;
                }
            }
        }
        let spoken_of = floor.header.slot.max(covers_from)..slot;
        let mut armed = Vec::from_iter(
            self.votes.armed.iter().copied().filter(|armed| spoken_of.contains(armed) && !self.void.contains(armed)),
        );
        if let Some(left_out) = armed.drain(..armed.len().saturating_sub(MAX_ARMED)).next_back() {
            covers_from = left_out + 1;
        }
        Seal {
            covers_from,
            restarted_below: self.fit_from.max(self.forgot_below),
            signed_off_below: self.votes.signed_off_below,
            armed,
            reports,
            ..Seal::blank(slot, self.me, floor)
        }
    }
}

fn allows_benches(core: &Core, slot: Slot) -> bool {
    core.schedule.rules(slot).is_ok_and(|rules| rules >= BENCH_RULES)
}

/// The headers of `tip`'s slot from just above `floor` up to `tip`, if they are all here and are few enough.
pub(crate) fn report(chain: &Chain, tip: &Hash, floor: Position) -> Option<Report> {
    let tip_header = *chain.link(tip)?.fragment.header();
    let lowest = if tip_header.slot == floor.slot { floor.sequence + 1 } else { 0 };
    let count = (tip_header.sequence - lowest) as usize;
    let mut ancestors: Vec<Header> =
        chain.ancestry(tip).skip(1).take(count).map(|l| l.fragment.header().header).collect();
    ancestors.reverse();
    (ancestors.len() == count && count < MAX_REPORT_HEADERS).then_some(Report { ancestors, tip: tip_header })
}

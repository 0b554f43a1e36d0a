//! After the traffic: does saving go on, does everything settle, and was every promise kept?

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Result;
use tidewater_inbox::Query;
use tidewater_rules::{Level, Position, SLOT_MS, Verify};

use super::{Run, readers};
use crate::{
    check::{Kind, Log, Noted, ProofHeld, View, check_record, find_conflicts},
    claims::Claimant,
    faults::{History, too_few_nodes},
    load::{self, Lane, Offer, Outcome},
    measure::{Growth, Tally},
    observe::{Cost, Lags},
    record::Record,
    report::Findings,
    wrapped::{Note, read_notes},
};

const POLL: Duration = Duration::from_millis(100);
/// The lab stops waiting when this many blocks' time has brought nothing nearer, or ten times as many in all.
const IDLE_BLOCKS: u32 = 3;

/// What the threads of the run bring back.
pub struct Seen {
    pub outcomes: Vec<Outcome>,
    pub lags: Lags,
    pub views: Vec<Result<View, String>>,
    pub unfired: Vec<String>,
    pub cost: Cost,
}

fn highest_saved(outcomes: &[Outcome]) -> Option<Position> {
    let answers = outcomes.iter().flat_map(|outcome| &outcome.answers).map(|(_, placed)| placed);
    answers.filter(|placed| placed.level() >= Level::Saved).map(|placed| placed.fragment.position()).max()
}

impl Run {
    pub(super) fn conclude(&self, seen: Seen, claimant: &mut Claimant) -> Result<Findings> {
        let Seen { mut outcomes, lags, views, unfired, cost: Cost { usage, lab_cpu_s, metrics } } = seen;
        let history = self.history();
        let mut findings =
            Findings { lags: lags.while_running(&history), usage, lab_cpu_s, metrics, ..Findings::default() };
        outcomes.iter().for_each(|outcome| findings.lateness.merge(&outcome.lateness));
        if self.traffic.is_empty() {
            // Long enough for the proof of a lie at the very end.
            std::thread::sleep(Duration::from_millis(2 * SLOT_MS));
        } else {
            let (highest, probe) = (highest_saved(&outcomes), self.probe());
            let resumed = highest_saved(&probe).is_some();
            if !resumed {
                let evidence = || "after the traffic and the faults, no gateway saved a transaction within 10 s".into();
                findings.violations.add(Kind::SavingNotResumed, evidence);
            }
            let excuse = too_few_nodes(&history, &self.chain.schedule(), highest.map_or(1, |position| position.slot));
            let hopeless = excuse.is_some() && !resumed;
            outcomes.extend(probe);
            let settled = !hopeless && self.await_settlement(highest_saved(&outcomes), claimant);
            findings.stalled = excuse.filter(|_| !resumed || !settled);
            if findings.stalled.is_none() && self.layout.scenario.has_liars() {
                self.await_claim_windows(claimant);
            }
            eprintln!("checking");
            let record = load::verify(outcomes, &self.chain.verifier);
            self.check(&record, &views, claimant, &mut findings);
        }
        findings.noted = self.read_notes();
        findings.blocks = self.chain.block_hashes();
        unfired
            .into_iter()
            .chain(self.keepers.errors())
            .for_each(|why| findings.violations.add(Kind::FaultNeverFired, || why));
        self.keepers.deaths().into_iter().for_each(|death| findings.violations.add(Kind::NodeDied, || death));
        findings.history = self.local_part(history);
        Ok(findings)
    }

    /// Sends one fresh transaction, which its client tries to get saved for the usual 10 s.
    fn probe(&self) -> Vec<Outcome> {
        let gateway = self.layout.gateways().position(|gateway| gateway.is_local()).unwrap_or(0) as u16;
        let due_us = self.clock.now_us().max(self.layout.scenario.measured().end);
        let nonce = u64::MAX - u64::from(gateway);
        let offer = Offer { due_us, nonce, sender: u32::MAX, payload_bytes: 0, gateway, copy_to: None, flaw: None };
        let signed = self.signer.sign(&self.layout.genesis, self.clock.unix_ms(0), vec![offer]);
        load::run(vec![Lane::new(&self.setting(None), Arc::new(signed))], self.clock)
    }

    /// Polls `distance`, which is `None` at the goal, for as long as it keeps changing.
    fn await_goal<T: PartialEq>(&self, mut distance: impl FnMut() -> Option<T>) -> bool {
        let idle = Duration::from_millis(self.layout.genesis.block_ms + 2 * SLOT_MS) * IDLE_BLOCKS;
        let (started, mut changed, mut last) = (Instant::now(), Instant::now(), None);
        while let Some(now) = distance() {
            if last.as_ref() != Some(&now) {
                (changed, last) = (Instant::now(), Some(now));
            }
            if changed.elapsed() > idle || started.elapsed() > 10 * idle {
                return false;
            }
            std::thread::sleep(POLL);
        }
        true
    }

    fn await_settlement(&self, highest: Option<Position>, claimant: &mut Claimant) -> bool {
        eprintln!("waiting for settlement");
        self.await_goal(|| {
            claimant.claim();
            let tip = self.chain.latest().map(|block| block.tip.position);
            (tip.is_none() || tip < highest).then_some(tip)
        })
    }

    /// Waits until every equivocator is slashed and every window has closed.
    fn await_claim_windows(&self, claimant: &mut Claimant) {
        eprintln!("waiting for the claim windows to close");
        let Noted { conflicts, proofs, .. } = self.read_notes();
        let convicts = proofs.into_iter().map(|proof| proof.offender);
        let convicts: BTreeSet<String> =
            conflicts.into_iter().map(|conflict| conflict.signer).chain(convicts).collect();
        let mut known = (0, Some(Vec::new()));
        self.await_goal(|| {
            claimant.claim();
            if self.chain.latest().is_some_and(|block| block.height > known.0)
                && let Ok((block, state)) = self.chain.query(Query::SLASHINGS)
            {
                let open = state.slashings.iter().filter(|slashing| !slashing.closed);
                let left: Vec<_> =
                    open.map(|open| open.closes_height.map(|height| height.saturating_sub(block.height))).collect();
                let all_slashed =
                    convicts.iter().all(|name| state.slashings.iter().any(|slashing| slashing.name == *name));
                known = (block.height, (!all_slashed || !left.is_empty()).then_some(left));
            }
            known.1.clone()
        });
    }

    fn check(&self, record: &Record, views: &[Result<View, String>], claimant: &Claimant, findings: &mut Findings) {
        let (history, schedule, scenario) = (self.history(), self.chain.schedule(), &self.layout.scenario);
        let violations = &mut findings.violations;
        // One host checking every signature in the log is enough: the others have the same blocks.
        let thorough = self.layout.gateways().next().is_some_and(|gateway| gateway.is_local());
        let log = self.chain.latest().map(|block| readers::read_ledger(&self.chain, &block, thorough, violations));
        let log = log.transpose().unwrap_or_else(|error| {
            let why = format!("cannot read the ledger's log: {error:#}");
            match findings.stalled {
                Some(_) => findings.warnings.push(why),
                None => violations.add(Kind::ReadersDisagree, || why),
            }
            None
        });
        let log: Log = log.unwrap_or_default();
        for view in views {
            match view {
                Ok(view) => log.compare(view, violations),
                Err(why) => violations.add(Kind::ReadersDisagree, || why.clone()),
            }
        }
        let behind = readers::compare_nodes(&self.layout, &self.chain, &history, &log, violations);
        if !behind.is_empty() {
            findings.warnings.push(format!("running, but without the end of the settled log: {}", behind.join(" ")));
        }
        let liars = history.liars();
        let liars = self.layout.nodes.iter().filter(|node| liars.contains(&*node.name));
        let liars = liars.filter_map(|node| schedule.id_of(&node.key.public())).collect();
        findings.saved_promises_lost = check_record(record, &log, &schedule, &liars, violations);

        let mut accounts = || {
            let (_, state) = self.chain.query(Query::OVERVIEW)?;
            findings.slashed = Some(state.slashings.into_iter().map(|slashing| slashing.name).collect());
            findings.compensated = claimant.check(violations)?;
            anyhow::Ok(())
        };
        if let Err(error) = accounts() {
            let why = format!("cannot read the ledger's accounts: {error:#}");
            match findings.stalled {
                Some(_) => findings.warnings.push(why),
                None => violations.add(Kind::ReadersDisagree, || why),
            }
        }
        if thorough {
            findings.warnings.extend(self.pending_membership(&history, &log));
        }
        findings.tally = Tally::new(record, &log, &self.chain.settlement(self.clock), &scenario.measured());
        (findings.takeovers, findings.entries_checked) = (log.takeovers, log.ids.len() as u64);
        if scenario.cluster.followers > 0 {
            let saved = record.promises.iter().filter(|promises| promises.saved);
            let hosts = self.layout.gateways().count() / self.layout.gateways().filter(|node| node.is_local()).count();
            let sightings = saved.map(|promises| (promises.at_us, promises.header.end_index())).collect();
            findings.saving = Growth::new(sightings, 500 * hosts as u64);
        }
    }

    /// Joins and departures that the settled log had not reached by the end, so that the run has not tried them.
    fn pending_membership(&self, history: &History, log: &Log) -> Option<String> {
        let schedule = self.chain.schedule();
        let set = schedule.epoch(log.headers.last()?.slot).ok()?;
        let changes = history.0.iter().filter(|fired| fired.action.changes_the_set());
        let changes = changes.flat_map(|fired| fired.nodes.iter().map(|node| (node, fired.action)));
        let is_member = |name: &str| set.members.iter().any(|member| member.name == name);
        let pending = changes.filter(|(node, action)| is_member(node) != (*action == crate::scenario::Action::Join));
        let pending: Vec<&str> = pending.map(|(node, _)| node.as_str()).collect();
        (!pending.is_empty()).then(|| format!("the run ended before the set changed for {}", pending.join(" ")))
    }

    /// What this host's nodes have sent, held and done among liars.
    fn read_notes(&self) -> Noted {
        let (schedule, mut noted) = (self.chain.schedule(), Noted::default());
        let (mut headers, mut proofs) = (Vec::new(), BTreeMap::new());
        for entry in self.layout.readers().filter_map(|node| node.entry.as_ref()) {
            for note in read_notes(&entry.config) {
                match note {
                    Note::Sent(unix_us, header) => headers.push((self.clock.run_us(unix_us), *header)),
                    Note::Deed(unix_us, deed) => {
                        noted.deeds.push((entry.name.clone(), deed.lie, self.clock.run_us(unix_us)))
                    }
                    Note::Proof(unix_us, offence) => {
                        let offender = offence.verify(&schedule).and_then(|()| offence.offender(&schedule));
                        if let Some(offender) = offender.ok().and_then(|id| schedule.member(id)) {
                            let pair = (entry.name.clone(), offender.name.clone());
                            proofs.entry(pair).or_insert(self.clock.run_us(unix_us));
                        }
                    }
                }
            }
        }
        noted.proofs.extend(proofs.into_iter().map(|((node, offender), at_us)| ProofHeld { node, offender, at_us }));
        Noted { conflicts: find_conflicts(headers, &schedule), ..noted }
    }

    /// What this host really did.
    fn local_part(&self, mut history: History) -> History {
        let local: BTreeSet<&String> =
            self.layout.nodes.iter().filter(|node| node.is_local()).map(|node| &node.name).collect();
        history.0.iter_mut().for_each(|fired| fired.nodes.retain(|node| local.contains(node)));
        history.0.retain(|fired| !fired.nodes.is_empty());
        history
    }
}

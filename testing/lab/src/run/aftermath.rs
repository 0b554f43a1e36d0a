//! After the traffic: does saving go on, does everything settle, and was every promise kept?

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Mutex, atomic::Ordering::Relaxed},
};

use anyhow::Result;
use tidewater_inbox::Query;
use tidewater_rules::{Block, LATEST_RULES, LedgerStatement, Level, Position, SLOT_MS, Slot, Verify};

use crate::{
    check::{Kind, Log, Noted, ProofHeld, View, check_record, find_conflicts, readers},
    claims::Claimant,
    clock::Clock,
    cluster::Layout,
    faults::{History, runnable_from_ms, too_few_nodes},
    load::{self, Live, Offer, Outcome},
    measure::{Growth, Tally, turns},
    observe::{Cost, Efforts, Lags, Sizes},
    record::Record,
    report::Findings,
    scenario::Action,
    site::Site,
    wrapped::Note,
};

/// How often the traffic's progress is shown.
pub const PROGRESS_US: u64 = 2_000_000;
const POLL_US: u64 = 100_000;
/// The lab stops waiting when this many blocks' time has brought nothing nearer, or ten times as many in all.
const IDLE_BLOCKS: u64 = 3;

/// What the threads of the run bring back.
pub struct Seen {
    pub books: Books,
    /// Those that are not in the books yet.
    pub outcomes: Vec<Outcome>,
    pub sizes: Vec<Sizes>,
    pub lags: Lags,
    pub efforts: Efforts,
    pub views: Vec<Result<View, String>>,
    pub unfired: Vec<String>,
    pub cost: Cost,
}

/// The settled log as far as it has been read, and what has been found by holding records against it.
#[derive(Default)]
pub struct Books {
    pub log: Log,
    pub findings: Findings,
}

pub fn highest_saved(outcomes: &[Outcome]) -> Option<Position> {
    let answers = outcomes.iter().flat_map(|outcome| &outcome.answers).map(|(_, placed)| placed);
    answers.filter(|placed| placed.level() >= Level::Saved).map(|placed| placed.fragment.position()).max()
}

fn warn_of(behind: &[String]) -> Option<String> {
    (!behind.is_empty()).then(|| format!("running, but without the end of the settled log: {}", behind.join(" ")))
}

pub struct Judge<'a> {
    pub layout: &'a Layout,
    pub site: &'a dyn Site,
    pub clock: Clock,
    pub history: &'a Mutex<History>,
    /// Whether this host has sent any traffic.
    pub has_clients: bool,
}

impl Judge<'_> {
    fn history(&self) -> History {
        self.history.lock().unwrap().clone()
    }

    /// Prints a line of progress, with the measured second.
    pub fn say(&self, what: &str) {
        eprintln!("{:7.2} s  {what}", self.site.now_us() as f64 / 1e6 - self.layout.scenario.warmup_s);
    }

    /// Prints what has happened since the last call, [`PROGRESS_US`] ago.
    pub fn show_progress(&self, live: &Live) {
        let [sent, saved] = [&live.sent, &live.saved].map(|count| count.swap(0, Relaxed) * 1_000_000 / PROGRESS_US);
        let longest_ms = live.longest_wait_us.swap(0, Relaxed) as f64 / 1e3;
        let settled = self.site.latest().map_or(0, |block| block.settled);
        self.say(&format!("sent {sent}/s, saved {saved}/s, longest wait {longest_ms:.1} ms, settled {settled}"));
    }

    pub fn conclude(&self, seen: Seen, claimant: &mut Claimant) -> Result<Findings> {
        let Seen { books, mut outcomes, sizes, lags, efforts, views, unfired, cost } = seen;
        let Cost { usage, lab_cpu_s, metrics } = cost;
        let (history, Books { log, findings }) = (self.history(), books);
        let mut findings =
            Findings { lags: lags.while_running(&history), efforts, sizes, usage, lab_cpu_s, metrics, ..findings };
        if !self.has_clients {
            // Long enough for the proof of a lie at the very end.
            self.site.sleep_until(self.site.now_us() + 2 * SLOT_MS * 1000);
            self.check_without_clients(&views, &history, &mut findings);
        } else {
            let from_ms = runnable_from_ms(&history, &self.site.schedule());
            findings.runnable_from_us = from_ms.map_or(0, |unix_ms| self.clock.run_us(unix_ms * 1000));
            self.site.sleep_until(findings.runnable_from_us);
            let (highest, mut probe) = (highest_saved(&outcomes), self.probe());
            probe.iter_mut().for_each(|outcome| outcome.lateness = Default::default());
            let resumed = highest_saved(&probe).is_some();
            if !resumed {
                let evidence =
                    || format!("after the traffic, no gateway saved a transaction in 10 s{}", self.diagnosis());
                findings.violations.add(Kind::SavingNotResumed, evidence);
            }
            let excuse =
                too_few_nodes(&history, &self.site.schedule(), highest.map_or(Slot(1), |position| position.slot));
            let hopeless = excuse.is_some() && !resumed;
            outcomes.extend(probe);
            let settled = !hopeless && self.await_settlement(highest_saved(&outcomes), claimant);
            findings.stalled = excuse.filter(|_| !resumed || !settled);
            if findings.stalled.is_none() && self.layout.scenario.has_liars() {
                self.await_claim_windows(claimant);
            }
            self.say("verifying the answers");
            let record = load::verify(outcomes, self.site.verifier());
            findings = self.check(&record, &views, claimant, Books { log, findings });
        }
        findings.noted = self.read_notes();
        findings.blocks = self.site.blocks().iter().map(|(_, block)| (block.height, block.hash())).collect();
        unfired
            .into_iter()
            .chain(self.site.errors())
            .for_each(|why| findings.violations.add(Kind::FaultNeverFired, || why));
        self.site.deaths().into_iter().for_each(|death| findings.violations.add(Kind::NodeDied, || death));
        findings.history = self.local_part(history);
        Ok(findings)
    }

    /// What the gateways say that they are waiting for.
    fn diagnosis(&self) -> String {
        let mut troubles = self.site.troubles();
        troubles.sort_by_key(|(_, _, waiting_for)| waiting_for.is_none());
        let describe = |(name, slot, waiting_for): (String, Slot, Option<String>)| {
            format!("; {name} in slot {slot}: {}", waiting_for.as_deref().unwrap_or("not ready"))
        };
        troubles.into_iter().take(4).map(describe).collect()
    }

    /// Sends one fresh transaction, which its client tries to get saved for the usual 10 s.
    fn probe(&self) -> Vec<Outcome> {
        let gateway = self.layout.gateways().position(|gateway| gateway.is_local()).unwrap_or(0) as u16;
        let due_us = self.site.now_us().max(self.layout.scenario.measured().end);
        let nonce = u64::MAX - u64::from(gateway);
        let offer =
            Offer { due_us, nonce, sender: u32::MAX, payload_bytes: 0, gateway, copy_to: None, flaw: None, hog: None };
        self.site.send_one(offer)
    }

    /// Polls `distance`, which is `None` at the goal, for as long as it keeps changing.
    fn await_goal<T: PartialEq>(&self, mut distance: impl FnMut() -> Option<T>) -> bool {
        let idle_us = (self.layout.genesis.block_ms + 2 * SLOT_MS) * 1000 * IDLE_BLOCKS;
        let started_us = self.site.now_us();
        let (mut changed_us, mut last) = (started_us, None);
        while let Some(distance) = distance() {
            let now_us = self.site.now_us();
            if last.as_ref() != Some(&distance) {
                (changed_us, last) = (now_us, Some(distance));
            }
            if now_us > changed_us + idle_us || now_us > started_us + 10 * idle_us {
                return false;
            }
            self.site.sleep_until(now_us + POLL_US);
        }
        true
    }

    fn await_settlement(&self, highest: Option<Position>, claimant: &mut Claimant) -> bool {
        self.say("waiting for settlement");
        self.await_goal(|| {
            claimant.claim();
            let tip = self.site.latest().map(|block| block.tip.position);
            (tip.is_none() || tip < highest).then_some(tip)
        })
    }

    /// Waits until every equivocator is slashed and every window has closed.
    fn await_claim_windows(&self, claimant: &mut Claimant) {
        self.say("waiting for the claim windows to close");
        let Noted { conflicts, proofs, .. } = self.read_notes();
        let convicts = proofs.into_iter().map(|proof| proof.offender);
        let convicts: BTreeSet<String> =
            conflicts.into_iter().map(|conflict| conflict.signer).chain(convicts).collect();
        let mut known = (0, Some(Vec::new()));
        self.await_goal(|| {
            claimant.claim();
            if self.site.latest().is_some_and(|block| block.height > known.0)
                && let Ok((block, state)) = self.site.query(Query::SLASHINGS)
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

    /// Whether the chain was right to stall, if it did, is for the hosts with clients to say.
    fn check_without_clients(&self, views: &[Result<View, String>], history: &History, findings: &mut Findings) {
        if self.layout.readers().next().is_none() {
            return;
        }
        for why in views.iter().filter_map(|view| view.as_ref().err()) {
            findings.violations.add(Kind::ReadersDisagree, || why.clone());
        }
        let last_slot = self.layout.genesis.slot_at(self.clock.unix_ms(self.layout.scenario.measured().end));
        self.await_goal(|| {
            let tip = self.site.latest().map(|block| block.tip.position);
            tip.is_none_or(|tip| tip.slot < last_slot).then_some(tip)
        });
        match readers::compare_ends(self.layout, self.site, history, &mut findings.violations) {
            Ok(behind) => findings.warnings.extend(warn_of(&behind)),
            Err(error) => findings.violations.add(Kind::FollowerBehind, || {
                format!("cannot read the end of the ledger's log, to check the followers: {error:#}")
            }),
        }
    }

    pub fn read_ledger(&self, block: &Block, Books { log, findings }: &mut Books) -> Result<()> {
        readers::read_ledger(self.site, block, log, &mut findings.violations)
    }

    /// Holds a record against the log, and adds up its figures.
    pub fn enter(&self, record: &Record, Books { log, findings }: &mut Books) {
        let (history, schedule, scenario) = (self.history(), self.site.schedule(), &self.layout.scenario);
        let liars = history.liars();
        let liars = self.layout.nodes.iter().filter(|node| liars.contains(&*node.name));
        let liars = liars.filter_map(|node| schedule.id_of(&node.key.public())).collect();
        findings.saved_promises_lost += check_record(record, log, &schedule, &liars, &mut findings.violations);
        let settlement = self.site.blocks().into_iter().map(|(at_us, block)| (at_us, block.settled));
        let tally = Tally::new(record, log, &Growth::new(settlement.collect(), 0), scenario);
        findings.lateness.merge(&record.lateness);
        findings.tally = tally.merged(&findings.tally);
        let saved = record.promises.iter().filter(|promises| promises.saved);
        let hosts = self.layout.gateways().count() / self.layout.gateways().filter(|node| node.is_local()).count();
        let sightings = saved.map(|promises| (promises.at_us, promises.header.end_index()));
        // Only the followers' lag needs a fine grain.
        let stride_us = if scenario.cluster.followers > 0 { 500 } else { 10_000 } * hosts as u64;
        findings.saving = Growth::new(sightings.chain(findings.saving.0.drain(..)).collect(), stride_us);
    }

    fn check(
        &self,
        record: &Record,
        views: &[Result<View, String>],
        claimant: &Claimant,
        mut books: Books,
    ) -> Findings {
        self.say("reading the ledger's log");
        if let Some(Err(error)) = self.site.latest().map(|block| self.read_ledger(&block, &mut books)) {
            let why = format!("cannot read the ledger's log: {error:#}");
            match books.findings.stalled {
                Some(_) => books.findings.warnings.push(why),
                None => books.findings.violations.add(Kind::ReadersDisagree, || why),
            }
        }
        self.say("checking the record");
        self.enter(record, &mut books);
        let (history, Books { log, mut findings }) = (self.history(), books);
        let violations = &mut findings.violations;
        for view in views {
            match view {
                Ok(view) => log.compare(view, violations),
                Err(why) => violations.add(Kind::ReadersDisagree, || why.clone()),
            }
        }
        self.say("reading the nodes' logs");
        let behind = readers::compare_nodes(self.layout, self.site, &history, &log, violations);
        findings.warnings.extend(warn_of(&behind));

        let mut accounts = || {
            let (_, state) = self.site.query(Query::OVERVIEW)?;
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
        if self.layout.gateways().next().is_some_and(|gateway| gateway.is_local()) {
            findings.warnings.extend(self.pending_membership(&history, &log));
            if self.layout.scenario.has_action(Action::Adopt) && self.last_rules(&log) != Some(LATEST_RULES) {
                let why = format!("no entry has settled under version {LATEST_RULES} of the rules");
                findings.violations.add(Kind::FaultNeverFired, || why);
            }
        }
        // What happened while the nodes were starting is not the run's.
        let first_slot = log.holding(0).map_or(Slot(0), |header| header.slot);
        findings.takeovers = log.takeovers.iter().copied().filter(|slot| *slot > first_slot).collect();
        findings.turns = turns(&log, &self.site.schedule(), &self.layout.scenario, self.clock.start_unix_us);
        (findings.entries_checked, findings.entries_from_ledger) = (log.entries(), log.from_ledger);
        findings
    }

    /// Those of the last settled entry.
    fn last_rules(&self, log: &Log) -> Option<u32> {
        let last = log.holding(log.headers.last()?.end_index().checked_sub(1)?)?;
        self.site.schedule().rules(last.slot).ok()
    }

    /// Joins and departures that the settled log had not reached by the end, so that the run has not tried them.
    fn pending_membership(&self, history: &History, log: &Log) -> Option<String> {
        let schedule = self.site.schedule();
        let set = schedule.epoch(log.headers.last()?.slot).ok()?;
        let changes = history.0.iter().filter(|fired| fired.action.changes_the_set());
        let changes = changes.flat_map(|fired| fired.nodes.iter().map(|node| (node, fired.action)));
        let is_member = |name: &str| set.members.iter().any(|member| member.name == name);
        let pending = changes.filter(|(node, action)| is_member(node) != (*action == Action::Join));
        let pending: Vec<&str> = pending.map(|(node, _)| node.as_str()).collect();
        (!pending.is_empty()).then(|| format!("the run ended before the set changed for {}", pending.join(" ")))
    }

    /// What this host's nodes have sent, held and done among liars.
    fn read_notes(&self) -> Noted {
        let (schedule, mut noted) = (self.site.schedule(), Noted::default());
        let (mut headers, mut proofs) = (Vec::new(), BTreeMap::new());
        for node in self.layout.readers() {
            for note in self.site.notes(node) {
                match note {
                    Note::Sent(unix_us, header) => headers.push((self.clock.run_us(unix_us), *header)),
                    Note::Deed(unix_us, deed) => {
                        noted.deeds.push((node.name.clone(), deed.lie, self.clock.run_us(unix_us)))
                    }
                    Note::Proof(unix_us, offence) => {
                        let offender = offence.verify(&schedule).and_then(|()| offence.offender(&schedule));
                        if let Some(offender) = offender.ok().and_then(|id| schedule.member(id)) {
                            let pair = (node.name.clone(), offender.name.clone());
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

//! What the ledger shows: its own health and its archives', the time, the rules, and how a gateway is registered.

mod spread;

use std::time::Duration;

use futures_util::future::join_all;
use tidewater_client::{unix_ms, wire};
use tidewater_inbox::{AdoptionStatus, Bridge, Funds, Gateway, IncarnationRequest, Outcome, Ownership, Query, Request};
use tidewater_ledger_client::{
    CLOCK_TOLERANCE_MS, Client, ClockOffsets, Error, Status,
    wire::{ArchiveStatus, HistoryStatus},
};
use tidewater_rules::{Block, Incarnation, LATEST_RULES, Member, PublicKey, Schedule, Slot};
use tidewater_store::OsDisk;
use tokio::time::timeout;

use super::{Check, Finding, Patient, Process, finding::listed};
use crate::operator::{check::retired_rules, place::Place};

/// Each try gives a replica about a second.
const TRIES: usize = 4;
const PATIENCE: Duration = Duration::from_secs(5);

pub struct Ledger {
    /// The answers of the replicas, in the order of the genesis.
    pub replicas: Vec<Option<Status>>,
    /// What those that gave no status have said instead.
    refusals: Vec<Option<String>>,
    pub registry: Option<(Block, Vec<Gateway>)>,
    /// What the node has kept, with the ledger's epochs that are not over.
    pub schedule: Schedule,
    adoption: Option<AdoptionStatus>,
    pub ownership: Option<Ownership>,
    pub funds: Option<Funds>,
    /// What the node's key holds, and what its gateway owes in fees. Zero if unknown.
    pub balance: u64,
    pub debt: u64,
    pub bridge: Option<Bridge>,
    /// Which folder it takes for the gateway's own.
    pub incarnation: Option<Incarnation>,
    clock: ClockOffsets,
}

impl Ledger {
    pub fn unanswered(schedule: Schedule) -> Ledger {
        let (replicas, refusals, registry, adoption, ownership, funds, balance, debt, bridge, incarnation, clock) =
            Default::default();
        Ledger {
            replicas,
            refusals,
            registry,
            schedule,
            adoption,
            ownership,
            funds,
            balance,
            debt,
            bridge,
            incarnation,
            clock,
        }
    }

    pub async fn survey(Patient { config, genesis, key, .. }: &Patient) -> Ledger {
        let client = Client::new(genesis.clone()).with_timeout(PATIENCE);
        let ask = async |replica| {
            let mut refusal = None;
            for _ in 0..TRIES {
                match client.status(replica).await {
                    Ok(status) => {
                        let times = client.times(replica, || None).await.unwrap_or_default();
                        return ((Some(status), None), times.offsets(unix_ms()));
                    }
                    Err(error) => {
                        if let Ok(Error::Unavailable(why)) = error.downcast() {
                            refusal = Some(why);
                        }
                    }
                }
            }
            ((None, refusal), ClockOffsets::default())
        };
        let ((replicas, refusals), clocks): ((Vec<_>, Vec<_>), Vec<_>) =
            join_all((0..genesis.ledger.len()).map(ask)).await.into_iter().unzip();
        let clock = clocks.into_iter().max_by_key(|clock| (clock.ledger_ms.is_some(), clock.gateways_ms.is_some()));
        let schedule = tidewater_settle::cached_schedule(genesis, &OsDisk, &config.data_dir);
        let mut ledger =
            Ledger { replicas, refusals, clock: clock.unwrap_or_default(), ..Ledger::unanswered(schedule) };
        if ledger.replicas.iter().any(Option::is_some) {
            let newest_epoch = async { client.epoch(client.latest().await.ok()??.epoch).await.ok()? };
            let page = async |query| Some(client.query(query).await.ok()??.1);
            let (registry, adoption, epoch, bridge, own) = tokio::join!(
                client.query(Query::GATEWAYS),
                client.adoption(),
                newest_epoch,
                page(Query::BRIDGE),
                page(Query::account(*key))
            );
            ledger.registry = registry.ok().flatten().map(|(block, page)| (block.value, page.gateways));
            ledger.adoption = adoption.ok();
            ledger.bridge = bridge.and_then(|page| page.bridge);
            ledger.balance = own.and_then(|page| Some(page.accounts.first()?.balance)).unwrap_or(0);
            epoch.into_iter().for_each(|epoch| ledger.schedule.insert(epoch.value.clone()));
            _ = timeout(PATIENCE, ledger.fetch_open_epochs(&client)).await;
        }
        if let Some(id) = ledger.entry(key).map(|entry| entry.member.id) {
            ledger.ownership = client.ownership(id).await.ok().map(|(_, ownership)| ownership);
            let question = Request::Incarnation(IncarnationRequest { key: *key, raise: None });
            if let Ok(Outcome::Incarnation(current)) = client.submit(&question).await {
                ledger.incarnation = Some(current);
            }
            if let Ok(Some((_, page))) = client.query(Query::FEES).await {
                let staker = page.funds.as_ref().map_or(id, |funds| funds.staker(id));
                ledger.debt = page.tabs.iter().find(|tab| tab.gateway == staker).map_or(0, |tab| tab.debt);
                ledger.funds = page.funds;
            }
        }
        ledger
    }

    fn settled_slot(&self) -> Option<Slot> {
        Some(self.registry.as_ref()?.0.tip.position.slot)
    }

    /// Fills the gaps that the folder's schedule has after the settled log.
    async fn fetch_open_epochs(&mut self, client: &Client) -> Option<()> {
        let mut slot = self.settled_slot()?;
        while slot < self.schedule.end_slot() {
            if self.schedule.epoch(slot).is_err() {
                self.schedule.insert(client.epoch_at(slot).await.ok()??.value.clone());
            }
            slot = self.schedule.epoch(slot).ok()?.end_slot;
        }
        Some(())
    }

    pub fn entry(&self, key: &PublicKey) -> Option<&Gateway> {
        Place::of(&self.registry.as_ref()?.1, key).listed()
    }

    /// Whether the key has been in a set, and the ledger has since dropped its entry.
    pub fn has_retired(&self, key: &PublicKey) -> bool {
        let Some((block, gateways)) = &self.registry else { return false };
        let mut past = self.schedule.epochs().filter(|epoch| epoch.first_slot <= block.tip.position.slot);
        matches!(Place::of(gateways, key), Place::Unlisted)
            && past.any(|epoch| epoch.members.iter().any(|member| member.key == *key))
    }

    /// The fault, if more replicas refuse the node's genesis file than accept it.
    pub fn other_chain(&self, Patient { config, .. }: &Patient) -> Option<Finding> {
        let refusals = self.refusals.iter().flatten().filter(|why| why.ends_with("another chain")).count();
        (refusals > self.replicas.iter().flatten().count()).then(|| {
            Check::Files.wrong(
                format!("{refusals} replicas answer that they serve another chain than {}", config.genesis.display()),
                "Compare your genesis file with theirs, since any edit makes another chain. If yours is wrong, stop the node, \
                 and start it with theirs on an empty data_dir. Run `init` first only if this key has never run on that chain.",
            )
        })
    }

    /// Those of the newest epoch known.
    pub fn gateways(&self) -> &[Member] {
        self.schedule.epochs().next_back().map_or(&[], |epoch| &epoch.members)
    }

    pub fn findings(&self, patient: &Patient, process: &Process, view: Option<&wire::Status>) -> Vec<Finding> {
        let running = process.status().map(|status| status.rules.program);
        let mut findings = vec![self.health(patient), self.rules(running), judge_clock(self.clock)];
        findings.push(spread::examine(&self.schedule, self.settled_slot().or(view.map(|status| status.slot)), view));
        findings.extend(self.entry(&patient.key).map(|_| match self.ownership {
            Some(ownership) => super::owner::judge(ownership, patient),
            None => Check::Owner.note("unknown, since the ledger has not answered"),
        }));
        if let Some(place) = patient.genesis.ledger.iter().position(|replica| replica.key == patient.key) {
            let status = self.replicas[place].as_ref();
            let height = self.replicas.iter().flatten().map(|status| status.height).max().unwrap_or(0);
            findings.extend(judge_archives(patient.config.ledger.archives.len(), status, height));
        }
        findings
    }

    fn health(&self, Patient { genesis, .. }: &Patient) -> Finding {
        let troubles =
            genesis.ledger.iter().zip(&self.replicas).enumerate().filter_map(|(place, (replica, status))| {
                let instead = self.refusals.get(place).and_then(Option::as_deref).unwrap_or("no answer");
                let why = status.as_ref().map_or(Some(instead), |status| status.waiting_for.as_deref())?;
                Some(format!("{} ({why})", replica.name))
            });
        let (troubles, all) = (Vec::from_iter(troubles), genesis.ledger.len());
        let found = format!("{} of {all} replicas are ready; not {}", all - troubles.len(), listed(&troubles));
        if troubles.is_empty() {
            Check::Ledger.ok(format!("all {all} replicas are ready"))
        } else if all - troubles.len() >= genesis.ledger_majority() {
            Check::Ledger.note(found).then("Stop no other replica meanwhile.")
        } else if self.replicas.iter().all(Option::is_none) && self.refusals.iter().all(Option::is_none) {
            let step = "Check that UDP can leave this machine, and that the genesis file is this chain's. \
                        If so, have the replicas started. Keep gateways running.";
            Check::Ledger.wrong("no replica answers", step)
        } else {
            let step = "Have the missing replicas started. An empty folder will do, unless others are restored ones. \
                        Keep gateways running: they save until their schedule ends.";
            Check::Ledger.wrong(found, step)
        }
    }

    /// `running` is the highest version that the node's process has. It may be older than the program that is installed.
    fn rules(&self, running: Option<u32>) -> Finding {
        let published = self.schedule.newest_terms().rules;
        let ordered = self.adoption.as_ref().and_then(|adoption| Some(adoption.ordered.as_ref()?.terms.rules));
        let needed = ordered.unwrap_or(published).max(published);
        if needed > LATEST_RULES {
            let found = format!("the chain needs version {needed}, and this program has up to {LATEST_RULES}");
            return Check::Rules.wrong(found, "Install a release that has it, and start the node on the same folder.");
        }
        if let Some(running) = running.filter(|running| *running < needed) {
            let found = format!("the chain needs version {needed}, and the running node has up to {running}");
            return Check::Rules.wrong(found, "Restart the node with this program, on the same folder.");
        }
        let lagging = self.adoption.as_ref().map(|adoption| Vec::from_iter(adoption.not_ready()));
        if let Some((mut found, step)) = retired_rules(&self.schedule).filter(|_| self.adoption.is_some()) {
            if let Some(lagging) = lagging.filter(|lagging| needed > published && !lagging.is_empty()) {
                found += &format!("; version {needed} is ordered, and waits for {}", listed(&lagging));
            }
            return Check::Rules.wrong(found, step);
        }
        match lagging {
            Some(lagging) if needed > published && !lagging.is_empty() => {
                Check::Rules.note(format!("version {needed} is ordered, and waits for {}", listed(&lagging)))
            }
            None => Check::Rules.note(format!(
                "this program has version {needed}; whether a later one is ordered is unknown, since the ledger has not answered"
            )),
            // No fault, since upgrades wait for a clean report, and come before the vote.
            _ if needed < LATEST_RULES => Check::Rules
                .note(format!("the chain is on version {needed}, and lacks the fixes that need version {LATEST_RULES}"))
                .then(format!("Once all nodes and clients are upgraded, have a quorum order `adopt --version {LATEST_RULES}`.")),
            _ => Check::Rules.ok(format!("this program has version {needed}, which the chain needs")),
        }
    }
}

/// `configured` is how many the configuration file names, and `status` the replica's answer.
fn judge_archives(configured: usize, status: Option<&Status>, ledger_height: u64) -> Vec<Finding> {
    let Some(status) = status else {
        return Vec::from_iter(
            (configured > 0).then(|| Check::Archive.note("unknown while the replica does not answer")),
        );
    };
    let HistoryStatus { pruned_height, archives, .. } = status.history.clone().unwrap_or_default();
    let mut findings =
        Vec::from_iter(archives.iter().map(|archive| judge_archive(archive, pruned_height, ledger_height)));
    if archives.len() != configured {
        let found = format!("the configuration names {configured}, and the running replica has {}", archives.len());
        findings.push(Check::Archive.wrong(found, "Restart the replica to apply its configuration."));
    }
    findings
}

fn judge_archive(archive: &ArchiveStatus, pruned_height: u64, ledger_height: u64) -> Finding {
    let ArchiveStatus { name, height, lacking_files, fault, .. } = archive;
    match fault {
        Some(fault) => Check::Archive.wrong(
            fault,
            "Restore the archive's mount, space or credentials. Under systemd, a folder must be among the unit's \
             ReadWritePaths. Until then, this replica's disk fills.",
        ),
        None if *lacking_files > 0 => Check::Archive.wrong(
            format!("{name} has lost {lacking_files} of its files"),
            "See that the other archives work, which mends it if they have the files. Otherwise restore them from a backup.",
        ),
        None if !archive.is_whole(pruned_height, ledger_height) => Check::Archive
            .note(format!("{name} is not known to be whole beyond block {height}: it is still being filled or checked"))
            .then("Remove no other archive meanwhile, and discard no replica's disk."),
        None => Check::Archive.ok(format!("{name} has the blocks up to {height}")),
    }
}

fn judge_clock(clock: ClockOffsets) -> Finding {
    let agrees = |offset_ms: Option<i64>| offset_ms.is_some_and(|ms| ms.unsigned_abs() <= CLOCK_TOLERANCE_MS);
    match (clock.warning(), clock.ledger_ms) {
        (Some(warning), _) if agrees(clock.gateways_ms) || agrees(clock.ledger_ms) => Check::Clock.wrong(
            warning,
            "The gateways and the ledger disagree. Compare both with a time server, and tell those who are wrong.",
        ),
        (Some(warning), _) => {
            Check::Clock.wrong(warning, "Set this machine's clock by a time server. The node may run on.")
        }
        (None, Some(ms)) => Check::Clock.ok(format!("it differs from the ledger's by {} ms", ms.unsigned_abs())),
        (None, None) => Check::Clock.note("unknown without the ledger"),
    }
}

#[cfg(test)]
mod tests {
    use super::{super::Verdict, *};

    #[test]
    fn a_node_that_still_runs_an_older_program_lacks_the_rules() {
        let genesis = tidewater_rules::Genesis::new("rig", 0, Vec::new(), Vec::new());
        let ledger = Ledger::unanswered(Schedule::new(genesis));
        let is_wrong = |running| ledger.rules(running).verdict == Verdict::Wrong;
        assert_eq!([Some(LATEST_RULES - 1), Some(LATEST_RULES), None].map(is_wrong), [true, false, false]);
    }

    #[test]
    fn an_archive_that_fails_or_has_lost_files_is_a_fault() {
        let verdict = |lacking_files, fault| {
            judge_archive(&ArchiveStatus { name: "a".into(), height: 9, copied_height: 0, lacking_files, fault }, 9, 9)
                .verdict
        };
        assert_eq!(
            [verdict(0, None), verdict(1, None), verdict(0, Some("unmounted".into()))],
            [Verdict::Ok, Verdict::Wrong, Verdict::Wrong]
        );
    }

    #[test]
    fn an_archive_that_is_unchecked_or_unknown_or_not_in_use_is_not_ok() {
        let status = |height, pruned_height| {
            let archive = ArchiveStatus { name: "a".into(), height, copied_height: 0, lacking_files: 0, fault: None };
            let history = HistoryStatus { pruned_height, archives: vec![archive], ..HistoryStatus::default() };
            Some(Status { history: Some(history), ..Status::default() })
        };
        let verdicts = |status: Option<Status>| {
            Vec::from_iter(judge_archives(1, status.as_ref(), 12).iter().map(|finding| finding.verdict))
        };
        assert_eq!(verdicts(status(9, 9)), [Verdict::Ok]);
        assert_eq!([status(8, 9), status(0, 0), status(3, 0), None].map(verdicts), [[Verdict::Note]; 4]);
        assert_eq!(verdicts(Some(Status::default())), [Verdict::Wrong]);
        assert!(judge_archives(0, None, 0).is_empty());
    }

    #[test]
    fn a_clock_is_to_be_set_only_if_it_agrees_with_nobody() {
        let step = |ledger_ms, gateways_ms| judge_clock(ClockOffsets { ledger_ms: Some(ledger_ms), gateways_ms }).step;
        assert_eq!(step(-900, Some(900)), None);
        assert!([Some(5_000), None].iter().all(|gateways| step(5_000, *gateways).unwrap().starts_with("Set this")));
        assert!(step(5_000, Some(10)).unwrap().contains("disagree"));
    }
}

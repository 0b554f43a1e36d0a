//! The life of a ledger replica, with its health checks, status and metrics.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use serde::Serialize;
use serde_json::{Value, json};
use tidewater_api::replica::Monitor;
use tidewater_client::wire::{RulesStatus, SlotDuty};
use tidewater_inbox::AdoptionStatus;
use tidewater_ledger::{Replica, Settings, Status};
use tidewater_ledger_client::{Client, wire::HistoryStatus};
use tidewater_names::Names;
use tidewater_rules::{Genesis, Hash, PublicKey, SecretKey, Slot};

use crate::{
    Config, Environment, Role,
    address_book::AddressBook,
    data_folder,
    metrics::Sheet,
    process::{Signals, Stop, bind_api},
    warnings,
};

const HANDOVER_TIME: Duration = Duration::from_secs(8);

struct Service {
    name: String,
    key: PublicKey,
    /// Of all replicas, in the order of the genesis file.
    names: Vec<String>,
    hosts: Names,
    replica: Replica,
    /// As of the last block.
    adoption: Mutex<Option<AdoptionStatus>>,
}

#[derive(Serialize)]
struct Report {
    name: String,
    role: Role,
    key: PublicKey,
    version: &'static str,
    chain: Hash,
    /// The last slot that the ledger has seen extend the log, with the names of its leader and witnesses.
    slot: Slot,
    leader: Option<String>,
    witnesses: Vec<String>,
    /// The entries that it knows to be saved, which are those that have been posted.
    saved: u64,
    /// The Raft leader's name.
    leader_name: Option<String>,
    clock_warning: Option<String>,
    rules: RulesStatus,
    #[serde(flatten)]
    status: Status,
}

impl Service {
    fn report(&self) -> Report {
        let status = self.replica.status();
        let leader_name = status.leader.and_then(|leader| self.names.get(leader as usize)).cloned();
        let (slot, schedule) = self.replica.slot();
        let (leader, witnesses) = SlotDuty::of(&schedule, slot).map(|duty| (duty.leader, duty.witnesses)).unzip();
        let (name, witnesses, saved) = (self.name.clone(), witnesses.unwrap_or_default(), status.posted);
        let clock_warning = self.replica.clock_offsets().warning();
        let (role, version) = (Role::Ledger, env!("CARGO_PKG_VERSION"));
        let rules = RulesStatus::of(&schedule, slot, self.adoption.lock().as_ref());
        let (key, chain) = (self.key, schedule.chain().hash);
        Report {
            rules,
            name,
            role,
            key,
            chain,
            version,
            slot,
            leader,
            witnesses,
            saved,
            leader_name,
            clock_warning,
            status,
        }
    }
}

/// A replica syncs before it answers, so it has nothing to write when it is told to stop.
pub async fn run(
    config: Config,
    genesis: Genesis,
    key: SecretKey,
    environment: Environment,
    mut signals: Signals,
) -> Result<()> {
    let names = genesis.ledger.iter().map(|replica| replica.name.clone()).collect();
    let Environment { disk, clock, ledger_gate: gate, .. } = environment;
    let (dir, listen) = (config.data_dir.clone(), config.network.listen);
    let (line_bytes_per_s, height_note) =
        (config.network.line_mbit_s as u64 * 125_000, Some(config.key_note("height")));
    let settings = Settings { line_bytes_per_s, height_note, ..config.ledger };
    let address_book = AddressBook::open(disk.clone(), &dir);
    let hosts = address_book.names.clone();
    let client = Client::new(genesis.clone()).with_names(hosts.clone()).with_gate(key.public(), gate.clone());
    let replica = tidewater_ledger::Config {
        genesis,
        key: key.clone(),
        dir,
        listen,
        clock,
        gate,
        names: hosts.clone(),
        settings,
    };
    let replica = Replica::start(replica, disk).await.context("cannot start the ledger replica")?;
    tokio::spawn(address_book.keep());
    let service =
        Arc::new(Service { name: config.name, key: key.public(), names, hosts, replica, adoption: Mutex::default() });
    tokio::spawn(tidewater_api::replica::serve(
        bind_api(config.api.listen)?,
        config.api.limits.clone(),
        service.clone(),
    ));
    tokio::spawn(give_readiness(service.clone(), client, key));
    let watched = service.clone();
    tokio::spawn(warnings::of_clock(move || watched.replica.clock_offsets()));
    tracing::info!(peers = %listen, api = %config.api.listen, "listening");
    let stop = async {
        if signals.next().await == Stop::AfterHandover {
            tokio::select! {
                () = service.replica.hand_over() => {}
                () = tokio::time::sleep(HANDOVER_TIME) => {
                    tracing::warn!("the quorum has not changed in time, so the next start may wait for the silent replicas");
                }
                _ = signals.next() => {}
            }
        }
    };
    tokio::select! {
        () = stop => Ok(()),
        cause = data_folder::until_gone(&config.data_dir) => Err(cause),
        mismatch = service.replica.mismatch() => Err(mismatch.into()),
    }
}

/// Tells the ledger which rules this program runs, whenever it lacks that word.
async fn give_readiness(service: Arc<Service>, client: Client, key: SecretKey) {
    let mut read_at_height = 0;
    loop {
        let height = service.replica.status().height;
        if height > read_at_height
            && let Ok(status) = client.adoption().await
            && client.give_readiness(&status, &key).await.is_ok()
        {
            (read_at_height, *service.adoption.lock()) = (height, Some(status));
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}

impl Monitor for Service {
    fn status(&self) -> Value {
        json!(self.report())
    }

    fn why_not_ready(&self) -> Option<String> {
        self.replica.status().waiting_for
    }

    fn metrics(&self) -> String {
        let (status, mut sheet) = (self.replica.status(), Sheet::new());
        sheet.gauge("ready", "1 if the node is doing its job", status.ready);
        sheet.gauge("disk_stalled", "1 while writes fail or hang", self.replica.disk_is_stalled());
        sheet.gauge("ledger_is_leader", "1 on the Raft leader", status.is_leader);
        sheet.gauge("ledger_term", "The Raft term", status.term);
        sheet.gauge("ledger_height", "Height of the latest signed block", status.height);
        sheet.gauge("ledger_whole_height", "The replica holds all data up to this height", status.whole_height);
        sheet.gauge("ledger_posted_entries", "Length of the log that the next block will settle", status.posted);
        sheet.gauge("settled_entries", "Length of the settled log", status.settled);
        sheet.counter("ledger_healed_files", "Files fetched from other replicas", status.healed);
        if let Some(room) = self.replica.room() {
            sheet.gauge("ledger_disk_free_bytes", "Room on the data folder's file system", room.free_bytes);
            if let Some(inodes) = room.free_inodes {
                sheet.gauge("ledger_disk_free_inodes", "How many more files that file system takes", inodes);
            }
        }
        let inodes = self.replica.archives_free_inodes().map_or(f64::NAN, |inodes| inodes as f64);
        sheet.level(
            "tidewater_ledger_archives_free_inodes",
            "The fewest files that an archive's folder still takes",
            inodes,
        );
        add_history(&mut sheet, status.history.as_ref(), status.height);
        sheet.programs(Role::Ledger, &self.replica.slot().1, self.adoption.lock().as_ref());
        sheet.surroundings(&self.hosts, self.replica.clock_offsets());
        sheet.finish()
    }
}

/// A replica with no archive has none that is behind or failing.
fn add_history(sheet: &mut Sheet, history: Option<&HistoryStatus>, own_height: u64) {
    if let Some(history) = history {
        sheet.gauge("ledger_pruned_height", "The last block that this disk need not hold", history.pruned_height);
        sheet.gauge("ledger_kept_bytes", "What the files on it count for", history.kept_bytes);
    }
    let archives = history.map_or(&[][..], |history| &history.archives);
    let height = archives.iter().map(|archive| archive.copied_height).min().unwrap_or(own_height);
    sheet.gauge("ledger_archived_height", "Every archive has been given the blocks up to this one", height);
    let failing = archives.iter().filter(|archive| archive.fault.is_some()).count() as u64;
    sheet.gauge("ledger_failing_archives", "Archives whose last use failed", failing);
    let lacking: u64 = archives.iter().map(|archive| archive.lacking_files).sum();
    sheet.gauge("ledger_archives_lacking_files", "Files that archives have lost, and no copy has replaced", lacking);
}

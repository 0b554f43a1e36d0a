//! Whether the node runs and is ready, and if it does not run, how to start it on the folder that it has.

use std::{net::SocketAddr, sync::Arc};

use serde_json::{Value, json};
use tidewater_client::{Error, Rpc, wire::Status};
use tidewater_inbox::Standing;
use tidewater_ledger_client::wire::HistoryStatus;
use tidewater_node::{Config, FirstBoot, Role, UnreadyReason, inspect_folder};
use tidewater_rules::{Incarnation, Slot, Succession};
use tidewater_settle::Settler;
use tidewater_store::{Contents, OsDisk, Store};
use tokio::task::spawn_blocking;

use super::{Check, Finding, Ledger, Patient, chain::LEDGER_STEP, reach};
use crate::{
    operator::{first_boots::has_had_duties, is_locked},
    supervisor::readiness,
};

const SECOND_FOLDER: &str = "Do not start it here. A key must never run twice, and a gateway's is slashed for that.";

pub enum Process {
    Stopped,
    /// Something holds the folder or the API's port, and does not answer.
    Silent,
    /// Another node, or another program, has the API's port.
    Other(String),
    Running {
        /// A replica's has other fields.
        status: Option<Box<Status>>,
        /// A replica's, if it has an archive.
        history: Option<HistoryStatus>,
        /// The last block whose files a replica has not read since its start.
        unchecked_height: u64,
        release: String,
        readiness: anyhow::Result<()>,
    },
}

impl Process {
    pub async fn find(Patient { config, genesis, key, .. }: &Patient) -> Process {
        let url = config.api.local_url();
        let ask = async { Rpc::new(&url)?.call::<Value>("tw_status", [(); 0]).await };
        let status = match ask.await {
            Ok(status) => status,
            Err(_) if is_locked(&config.data_dir) => return Process::Silent,
            Err(Error::Unreachable { .. }) => return Process::Stopped,
            Err(_) => return Process::Other("another program".into()),
        };
        if status["key"] != json!(key) || status["chain"] != json!(genesis.chain().hash) {
            return Process::Other(format!("the node {}, with another key or chain,", status["name"]));
        }
        let release = status["version"].as_str().unwrap_or_default().into();
        let history = serde_json::from_value(status["history"].clone()).ok();
        Process::Running {
            unchecked_height: status["unchecked_height"].as_u64().unwrap_or(0),
            status: serde_json::from_value(status).ok(),
            history,
            release,
            readiness: readiness(&url).await,
        }
    }

    pub fn status(&self) -> Option<&Status> {
        if let Process::Running { status, .. } = self { status.as_deref() } else { None }
    }
}

pub async fn examine(patient: &Patient, process: &Process, ledger: &Ledger) -> Vec<Finding> {
    let api = patient.config.api.listen;
    let entry = ledger.entry(&patient.key).filter(|_| patient.is_gateway());
    let has_left = entry.is_some_and(|entry| entry.standing == Standing::Leaving && entry.unlock_height.is_some())
        || patient.is_gateway() && ledger.has_retired(&patient.key);
    match process {
        Process::Stopped if has_left => vec![Check::Process.note("it is not running, and has left the schedule")],
        Process::Stopped => match reach::sign_of_life(patient, ledger).await {
            // Its folder is changing, and any sign of life may be its own.
            _ if is_locked(&patient.config.data_dir) => {
                vec![Check::Process.wrong("it has only just started", "Ask again in a moment. Start no second one.")]
            }
            Some(sign) => {
                vec![Check::Process.wrong(
                    format!("it is not running on this folder, but its key runs elsewhere: {sign}"),
                    SECOND_FOLDER,
                )]
            }
            None => examine_stopped(patient, ledger).await,
        },
        Process::Silent => vec![Check::Process.wrong(
            format!("a process holds the data folder, but no node answers at {api}"),
            "If it has just started, give it a minute. Otherwise read its log, and restart it. Start no second one.",
        )],
        Process::Other(who) => vec![
            Check::Process
                .wrong(format!("{who} listens at {api}"), "Give this node another api.listen, or stop the other."),
        ],
        Process::Running { status, history, unchecked_height, release, readiness } => {
            let ready = match readiness {
                Err(_) if has_left => Check::Ready.note("it takes no transactions, since it has left the schedule"),
                Err(why) => Check::Ready.wrong(
                    why.to_string().trim_start_matches("not ready: "),
                    step_while_unready(patient, &why.to_string()),
                ),
                Ok(()) => match status.as_ref().and_then(|status| status.declines.as_ref()) {
                    Some(why) => Check::Ready
                        .note(format!("it is ready, but declines to lead, since {why}"))
                        .then("If that lasts, give it a faster line, or a machine that does not stutter."),
                    None => Check::Ready.ok("it is ready"),
                },
            };
            let own = env!("CARGO_PKG_VERSION");
            let runs = match release == own {
                true => Check::Process.ok(format!("it runs release {release}")),
                false => Check::Process.note(format!("it runs release {release}, and this program is {own}")),
            };
            let folder = Check::Folder.ok("the node has it open, and watches it");
            let running_hash = status.as_ref().and_then(|status| status.settings_hash).filter(|_| release == own);
            let settings = running_hash.filter(|hash| *hash != patient.settings_hash).map(|_| {
                Check::Settings.wrong(
                    "the node runs with other settings than its file has, and the other lines go by the file",
                    "Restart the node to apply them. For a gateway, see first that the `chain` line is ok.",
                )
            });
            let files = history.as_ref().and_then(judge_pruning).into_iter().chain(judge_scrub(*unchecked_height));
            [folder, runs, ready].into_iter().chain(settings).chain(files).collect()
        }
    }
}

/// `why` is what the node answers at /readyz.
fn step_while_unready(patient: &Patient, why: &str) -> String {
    use UnreadyReason::*;
    let is_any = |reasons: &[UnreadyReason]| reasons.iter().any(|reason| why.contains(reason.words()));
    let section = |name: &str| format!("Keep it running, and see \"{name}\" in docs/operating/failures.md.");
    if why.contains("application for admission") {
        format!("Start or mend the admission service at {}. The node needs no restart.", patient.config.admission.url)
    } else if is_any(&[DiskStuck]) {
        section("A disk is full")
    } else if is_any(&[Unheard, NoParents, NothingFinal]) {
        section("A node is cut off")
    } else if is_any(&[PastSchedule, BacklogFull, AwaitsSlashings]) {
        LEDGER_STEP.into()
    } else if is_any(&[NoQuorum, StandsStill, SlotOverdue]) {
        format!("Keep it running. {} shows whom it hears, and what the chain waits for.", patient.status_command())
    } else if is_any(&[Stopping]) {
        "Let it stop, and then start it again.".into()
    } else {
        "If it has just started or joined, wait. Otherwise read its log.".into()
    }
}

/// A replica is ready once it has found all its files. Only reading them shows that they are sound.
fn judge_scrub(unchecked_height: u64) -> Option<Finding> {
    let found = format!("its files up to block {unchecked_height} have not been read back since it started");
    let step = "Discard no other replica's disk until they have, since that may hold the last sound copy of one.";
    (unchecked_height > 0).then(|| Check::Folder.note(found).then(step))
}

fn judge_pruning(history: &HistoryStatus) -> Option<Finding> {
    let found = format!("nothing is pruned, since {}", history.not_pruning.as_ref()?);
    let step = "Add an archive on another server or disk. Or, if one archive by itself outlives the loss of a disk, give it `redundant = true`.";
    Some(match history.pruned_height {
        0 => Check::Archive.note(found).then(step),
        height => Check::Archive.wrong(format!("{found}; it has the only copy of the blocks up to {height}"), step),
    })
}

async fn examine_stopped(patient: &Patient, ledger: &Ledger) -> Vec<Finding> {
    let stopped = |step: String| Check::Process.wrong("it is not running", step);
    let run = format!("by its service or with {}", patient.command("run"));
    let start = format!("Make sure that it runs nowhere else, and start it, {run}.");
    let config = patient.config.clone();
    let incarnation = ledger.incarnation.filter(|_| patient.is_gateway());
    let contents = match async { spawn_blocking(move || inspect(&config, incarnation)).await? }.await {
        Ok(contents) => contents,
        Err(error) => {
            let step = "Point data_dir at this node's own folder. If that is lost, use an empty one, without `init`.";
            return vec![Check::Folder.wrong(format!("{error:#}"), step), stopped(start)];
        }
    };
    let folder = match contents {
        Contents::Empty if patient.config.role == Role::Follower => Check::Folder.ok("it is empty"),
        Contents::Empty => {
            let init = patient.command("init");
            let step = match has_run(patient, ledger) {
                Some(true) => format!(
                    "This node has run before. If its folder still exists, point data_dir at it. \
                     Then start it, {run}. Do not run `init`."
                ),
                _ => format!("Run {init}, but only if this key has never run on this chain. Then start it, {run}."),
            };
            return vec![Check::Folder.note("it is empty"), stopped(step)];
        }
        Contents::Copy if patient.is_gateway() => Check::Folder.wrong(
            "it is a copy that was not marked for a move, so a start on it gives up the gateway's votes",
            "Run `tidewater move --config FILE` on the original, and copy that again. Start on this one only if the original is lost.",
        ),
        Contents::WithoutVotes if patient.is_gateway() => {
            Check::Folder.note("it has no record of the gateway's votes, so the gateway recovers from its peers")
        }
        Contents::Incomplete if patient.is_gateway() => Check::Folder.wrong(
            "it lacks some of its journal, so a start on it gives up the gateway's votes",
            "If it is a copy, copy the original again. Start on this one only if there is no whole one.",
        ),
        Contents::OutOfDate => Check::Folder.wrong(
            "the gateway has since voted on another folder, or `incarnation` is damaged, so a start on this one gives up its votes",
            "Point data_dir at the folder that it last ran on. Start on this one only if that is lost.",
        ),
        Contents::NeedsRepair if patient.is_gateway() => Check::Folder.wrong(
            "its journal needs repair, and whether a start on it keeps the gateway's votes is unknown",
            "If it is a copy, copy the original again. Otherwise start on it, which mends what can be mended.",
        ),
        Contents::Incomplete | Contents::NeedsRepair => Check::Folder.note("its journal is not whole, so the node fetches what it lacks"),
        // Its peers refute a folder that lacks the number which it announced when it began its record.
        Contents::Own | Contents::Moved
            if patient.is_gateway()
                && incarnation.is_none_or(|current| current.record_from > Slot(0))
                && !Settler::has_notes(Arc::new(OsDisk), &patient.config.data_dir) =>
        {
            Check::Folder.wrong(
                "its file `notes` is missing or damaged, so a start on it can give up the gateway's votes",
                "If it is a copy, copy the original again. Start on this one only if there is no whole one.",
            )
        }
        Contents::Own | Contents::Moved if patient.is_gateway() && incarnation.is_none() => Check::Folder.note(
            "it holds this node's journal; whether a later folder exists is unknown, since the ledger has not said",
        ),
        Contents::Moved => Check::Folder.ok("it was marked for a move, and its first start needs the ledger"),
        _ => Check::Folder.ok("it holds this node's journal"),
    };
    let mut findings = vec![folder];
    findings.extend(foreign_address("api.listen", patient.config.api.listen));
    findings.extend(foreign_address("network.listen", patient.config.network.listen));
    findings.push(stopped(start));
    findings
}

/// What a start would make of the folder, also by the ledger's word on a gateway's.
fn inspect(config: &Config, incarnation: Option<Incarnation>) -> anyhow::Result<Contents> {
    let contents = inspect_folder(config)?;
    let (Contents::Own | Contents::Moved, Some(current)) = (contents, incarnation) else { return Ok(contents) };
    // A record that the ledger has yet to hear of is taken for the newest.
    let succession = Store::tenure_at_start(&config.data_dir, Arc::new(OsDisk))?.judge(current, Slot::MAX, true);
    Ok(if succession == Succession::Superseded { Contents::OutOfDate } else { contents })
}

fn foreign_address(setting: &str, address: SocketAddr) -> Option<Finding> {
    let error = std::net::UdpSocket::bind((address.ip(), 0)).err()?;
    let step = format!("Give {setting} an address of this machine, or 0.0.0.0.");
    Some(Check::Process.wrong(format!("it cannot listen on {address}: {error}"), step))
}

/// What the guards of `init` would say, as far as that can be known.
fn has_run(patient: &Patient, ledger: &Ledger) -> Option<bool> {
    if FirstBoot::is_past(&patient.config).ok()? {
        return Some(true);
    }
    let (block, _) = ledger.registry.as_ref()?;
    let had_duties = ledger.entry(&patient.key).is_some_and(|entry| has_had_duties(entry, block.tip.position.slot));
    Some(had_duties || patient.config.role == Role::Ledger)
}

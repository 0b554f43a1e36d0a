//! `tidewater doctor`: what is wrong with a node, and the next safe step.
//!
//! It changes nothing in the node's folder, signs nothing with the node's key, and contacts only addresses from the configuration,
//! the genesis and the schedule.

mod chain;
mod fees;
mod finding;
mod ledger;
mod machine;
mod owner;
mod process;
mod reach;
mod rejoining;
mod settling;

use std::path::{Path, PathBuf};

use anyhow::{Result, bail};
use serde_json::json;
use tidewater_client::{keys, read_genesis};
use tidewater_node::{Config, Role};
use tidewater_rules::{Genesis, PublicKey};

use self::{
    finding::{Check, Finding, Verdict},
    ledger::Ledger,
    process::Process,
};
use super::{NodeArgs, check, shell_word};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    node: NodeArgs,
    /// Print JSON.
    #[arg(long)]
    json: bool,
    /// Do not count a gateway's lack of an owner as a fault, as on a devnet.
    #[arg(long)]
    no_owner: bool,
}

/// The node under examination.
struct Patient {
    file: PathBuf,
    config: Config,
    genesis: Genesis,
    key: PublicKey,
    may_lack_owner: bool,
}

impl Patient {
    fn load(file: &Path, may_lack_owner: bool) -> Result<Patient> {
        let config = check::load(file)?;
        let (genesis, key) = (read_genesis(&config.genesis)?, keys::load(&config.key)?.public());
        Ok(Patient { file: file.into(), config, genesis, key, may_lack_owner })
    }

    fn is_gateway(&self) -> bool {
        self.config.role == Role::Gateway
    }

    fn command(&self, words: &str) -> String {
        format!("`tidewater {words} --config {}`", shell_word(&self.file))
    }
}

pub async fn run(Args { node, json, no_owner }: Args) -> Result<()> {
    let mut findings = match Patient::load(&node.config, no_owner) {
        Ok(patient) => examine(&patient).await,
        Err(error) => vec![Check::Files.wrong(format!("{error:#}"), "Mend that file, or restore it from your backup.")],
    };
    findings.sort_by_key(|finding| finding.check);
    let first_fault = findings.iter().find(|finding| finding.verdict == Verdict::Wrong);
    let next_step = first_fault.and_then(|fault| fault.step.as_deref());
    if json {
        show!("{}", json!({ "findings": findings, "next_step": next_step }))?;
    } else {
        findings.iter().try_for_each(|finding| show!("{finding}"))?;
        show!("\n{}", next_step.map_or("Nothing is wrong.".into(), |step| format!("Next: {step}")))?;
    }
    first_fault.map_or(Ok(()), |fault| bail!("{}: {}", fault.check, fault.found))
}

async fn examine(patient: &Patient) -> Vec<Finding> {
    let Config { role, name, .. } = &patient.config;
    let files = Check::Files.ok(format!("{} {name} of the chain {}", role.name(), patient.genesis.name));
    let (process, ledger) = tokio::join!(Process::find(patient), Ledger::survey(patient));
    let (life, disk, outbound, inbound, view) = tokio::join!(
        process::examine(patient, &process, &ledger),
        machine::disk(patient),
        reach::outbound(patient, &process, &ledger),
        reach::inbound(patient, &process, &ledger),
        chain::view(patient, &process, &ledger),
    );
    let chain = chain::examine(patient, &ledger, view.as_ref());
    let others = [files, machine::buffers(), outbound, chain].into_iter().chain(rejoining::examine(patient, &ledger));
    let step =
        "If one runs here, have your applications call from another address, such as 127.0.0.2, and list only that.";
    let others = others.chain(patient.config.api.limits.warning().map(|warning| Check::Api.note(warning).then(step)));
    let others = others.chain(ledger.findings(patient, &process));
    let others = others.chain(settling::examine(patient, &process, &ledger, view.as_ref()));
    others.chain(life).chain(disk).chain(inbound).collect()
}

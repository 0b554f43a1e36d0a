//! `tidewater doctor`: what is wrong with a node, and the next safe step.
//!
//! It changes nothing in the node's folder, signs nothing with the node's key, and contacts only addresses from the configuration,
//! the genesis and the schedule.

mod alerts;
mod chain;
mod fees;
mod finding;
mod ledger;
mod machine;
mod owner;
mod process;
mod reach;
mod registration;
mod rejoining;
mod settling;
#[cfg(test)]
mod tests;
mod withdrawals;

use std::path::{Path, PathBuf};

use anyhow::{Result, bail};
use serde_json::json;
use tidewater_client::{keys, read_genesis, wire::Status};
use tidewater_node::{Config, Role};
use tidewater_rules::{Genesis, Hash, PublicKey};

use self::{
    finding::{Check, Finding, Verdict},
    ledger::Ledger,
    process::Process,
};
use super::{NodeArgs, check, shell_word};

const ALL_IS_WELL: &str = "Nothing is wrong.";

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
    settings_hash: Hash,
    may_lack_owner: bool,
}

impl Patient {
    fn load(file: &Path, may_lack_owner: bool) -> Result<Patient> {
        let config = check::load(file)?;
        let (genesis, key) = (read_genesis(&config.genesis)?, keys::load(&config.key)?);
        let (settings_hash, key) = (config.settings_hash(&key)?, key.public());
        Ok(Patient { file: file.into(), config, genesis, key, settings_hash, may_lack_owner })
    }

    fn is_gateway(&self) -> bool {
        self.config.role == Role::Gateway
    }

    fn command(&self, words: &str) -> String {
        format!("`tidewater {words} --config {}`", shell_word(&self.file))
    }

    /// The command that shows the node's status.
    fn status_command(&self) -> String {
        format!("`tidewater status --node {}`", self.config.api.local_url())
    }

    /// The command that pays from the node's key.
    fn transfer_out(&self, amount: u64) -> String {
        let (genesis, key) = (shell_word(&self.config.genesis), shell_word(&self.config.key));
        format!("`tidewater transfer --genesis {genesis} --key {key} --to PUBLIC_KEY --amount {amount}`")
    }

    /// The command that pays to the node's key.
    fn transfer_in(&self, amount: u64) -> String {
        let (genesis, key) = (shell_word(&self.config.genesis), self.key);
        format!("`tidewater transfer --genesis {genesis} --key FUNDED_KEY_FILE --to {key} --amount {amount}`")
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
        show!("\n{}", last_line(&findings))?;
    }
    first_fault.map_or(Ok(()), |fault| bail!("{}: {}", fault.check, fault.found))
}

/// `findings` are in the order of their checks.
fn last_line(findings: &[Finding]) -> String {
    let step = findings.iter().find(|finding| finding.verdict == Verdict::Wrong).and_then(|fault| fault.step.as_ref());
    match (step, findings.iter().find(|finding| finding.check == Check::Alerts)) {
        (Some(step), _) => format!("Next: {step}"),
        (None, Some(alerts)) => format!("This node has no fault, but {}.", alerts.found),
        (None, None) => ALL_IS_WELL.into(),
    }
}

async fn examine(patient: &Patient) -> Vec<Finding> {
    let Config { role, name, .. } = &patient.config;
    let files = Check::Files.ok(format!("{} {name} of the chain {}", role.name(), patient.genesis.name));
    let (process, ledger) = tokio::join!(Process::find(patient), Ledger::survey(patient));
    if let Some(fault) = ledger.other_chain(patient) {
        // Nobody answers this node, so other checks would only mislead.
        return vec![fault];
    }
    let (life, disk, outbound, inbound, view) = tokio::join!(
        process::examine(patient, &process, &ledger),
        machine::disk(patient),
        reach::outbound(patient, &process, &ledger),
        reach::inbound(patient, &process, &ledger),
        chain::view(patient, &process, &ledger),
    );
    let others = [files, machine::buffers(), outbound].into_iter();
    let step =
        "If one runs here, have your applications call from another address, such as 127.0.0.2, and list only that.";
    let others = others.chain(patient.config.api.limits.warning().map(|warning| Check::Api.note(warning).then(step)));
    let others = others.chain(judge(patient, &process, &ledger, view.as_ref()));
    others.chain(life).chain(disk).chain(inbound).collect()
}

/// What follows from the words of the node, the ledger and the gateway whose `view` of the chain is best.
fn judge(patient: &Patient, process: &Process, ledger: &Ledger, view: Option<&Status>) -> Vec<Finding> {
    let mut findings = vec![chain::examine(patient, ledger, view)];
    findings.extend(rejoining::examine(patient, ledger));
    findings.extend(ledger.findings(patient, process, view));
    findings.extend(registration::examine(patient, ledger));
    findings.extend(fees::examine(patient, ledger));
    findings.extend(ledger.bridge.as_ref().map(|bridge| withdrawals::judge(bridge, patient.is_gateway())));
    findings.extend(settling::examine(patient, process, ledger, view));
    findings.extend(alerts::examine(patient, process, ledger, view));
    findings
}

//! The file in which an order travels to its owner and back. The machine that drafted it is not trusted.

use std::{fs, io::Write, path::Path};

use anyhow::{Context, Result, ensure};
use chrono::DateTime;
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;
use tidewater_inbox::{OwnerAction, OwnerOrder, Vote};
use tidewater_rules::{Genesis, Hash, Signature};

use super::OwnerKey;
use crate::operator::rules::words;

const VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OrderFile {
    version: u32,
    chain: Hash,
    pub order: OwnerOrder,
    pub signature: Option<Signature>,
    /// What an [`OwnerAction::Adopt`] was drafted to mean. No signature covers it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub meant: Option<Vote>,
}

impl OrderFile {
    pub fn draft(genesis: &Genesis, order: OwnerOrder, meant: Option<Vote>) -> OrderFile {
        OrderFile { version: VERSION, chain: genesis.chain().hash, order, signature: None, meant }
    }

    pub fn read(path: &Path, genesis: &Genesis) -> Result<OrderFile> {
        let read = || {
            let file: OrderFile = serde_json::from_slice(&fs::read(path)?).context("not an owner's order")?;
            ensure!(file.version == VERSION, "the order's version is not {VERSION}");
            ensure!(file.chain == genesis.chain().hash, "the order is for another chain than this genesis");
            file.order.action.check()?;
            Ok(file)
        };
        read().with_context(|| path.display().to_string())
    }

    pub fn create(&self, path: &Path) -> Result<()> {
        let create = || anyhow::Ok(self.written_beside(path)?.persist_noclobber(path).map_err(|failed| failed.error)?);
        create().map(drop).with_context(|| path.display().to_string())
    }

    pub fn replace(&self, path: &Path) -> Result<()> {
        let replace = || anyhow::Ok(self.written_beside(path)?.persist(path).map_err(|failed| failed.error)?);
        replace().map(drop).with_context(|| path.display().to_string())
    }

    fn written_beside(&self, path: &Path) -> Result<NamedTempFile> {
        let mut file = NamedTempFile::new_in(std::path::absolute(path)?.parent().context("not a file")?)?;
        writeln!(file, "{}", serde_json::to_string_pretty(self)?)?;
        file.as_file().sync_all()?;
        Ok(file)
    }

    /// All that the signature covers.
    pub fn describe(&self, genesis: &Genesis) -> String {
        let OwnerOrder { gateway, name, number, until_ms, action, .. } = &self.order;
        // The action's texts have been checked. An old genesis can have any name, which must not redraw the terminal.
        let name = name.escape_debug();
        let what = match action {
            OwnerAction::Leave => "Leave the set of gateways".into(),
            OwnerAction::Rejoin => "Rejoin the set of gateways".into(),
            OwnerAction::Withdraw { to } => format!("Pay the whole stake to {to}"),
            OwnerAction::Adopt(terms) => format!("Vote for {}", words(terms)),
            OwnerAction::Vote(Vote { from, to, calls_off: Some(height) }) => {
                format!(
                    "Vote to keep {},\n  and to call off the order of block {height} for {}",
                    words(to),
                    words(from)
                )
            }
            OwnerAction::Vote(Vote { from, to, .. }) if from == to => {
                format!("Take back any vote to change {}", words(to))
            }
            OwnerAction::Vote(Vote { from, to, .. }) => {
                format!("Vote for {},\n  in place of {}", words(to), words(from))
            }
            OwnerAction::ReplaceKey { key, address, api } => {
                format!("Replace the node's key by {key}, at {address} and {api}")
            }
            OwnerAction::HandOver { owner } => format!("Give the gateway and its stake to {}", OwnerKey(*owner)),
        };
        let until = i64::try_from(*until_ms).ok().and_then(DateTime::from_timestamp_millis);
        let until = until.map_or("for ever".into(), |time| format!("until {}", time.date_naive()));
        format!(
            "Order {number} for {name} (gateway {gateway}) on the chain {}, valid {until}:\n  {what}.",
            genesis.name
        )
    }
}

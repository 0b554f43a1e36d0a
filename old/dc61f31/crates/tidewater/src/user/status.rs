//! `status`.

use anyhow::Result;
use clap::Args;
use serde::Deserialize;
use serde_json::Value;
use tidewater_client::{Rpc, unix_ms, wire::PeerStatus};
use tidewater_inbox::Program;
use tidewater_rules::PublicKey;

use super::Output;
use crate::operator::OwnerKey;

/// The fields that are shown first. The others follow by name.
const FIRST: [&str; 13] = [
    "name",
    "role",
    "ready",
    "waiting_for",
    "missing",
    "slot",
    "leader",
    "witnesses",
    "saved",
    "final",
    "settled",
    "lag",
    "next_duty",
];
const SHOWN_EVENTS: usize = 5;

#[derive(Args)]
pub struct Status {
    /// A node's API.
    #[arg(long, value_name = "URL")]
    node: String,
    #[command(flatten)]
    output: Output,
}

impl Status {
    pub async fn run(self) -> Result<()> {
        // Untyped, because a ledger replica answers with fields of its own.
        let status: serde_json::Map<String, Value> = Rpc::new(&self.node)?.call("tw_status", [(); 0]).await?;
        self.output.print(&status, || {
            let mut status = status.clone();
            spell_owners(&mut status);
            let programs = take_programs(&mut status).unwrap_or_default();
            let mut fields: Vec<_> =
                status.iter().filter(|(name, _)| !["events", "peers"].contains(&name.as_str())).collect();
            fields.sort_by_key(|(name, _)| FIRST.iter().position(|first| first == name).unwrap_or(FIRST.len()));
            let events = status.get("events").and_then(Value::as_array).map_or(&[][..], Vec::as_slice);
            let recent = events[events.len().saturating_sub(SHOWN_EVENTS)..].iter().map(|e| ("event", event(e)));
            let rows = fields.into_iter().map(|(name, value)| (name.as_str(), plain(value))).chain(recent);
            let rows = rows.chain(programs.iter().map(|program| ("release", program.to_string())));
            let rows = rows.chain(peers(status.get("peers")).into_iter().map(|peer| ("peer", peer)));
            let lines = rows.map(|(name, text)| format!("{name:<15} {text}").replace(char::is_control, " "));
            lines.collect::<Vec<_>>().join("\n")
        })
    }
}

/// Writes owners as the other commands take and print them.
fn spell_owners(status: &mut serde_json::Map<String, Value>) {
    let Some(registration) = status.get_mut("registration") else { return };
    for path in ["/owner", "/next_owner/key"] {
        if let Some(owner) = registration.pointer_mut(path)
            && let Ok(key) = PublicKey::deserialize(&*owner)
        {
            *owner = OwnerKey(key).to_string().into();
        }
    }
}

fn take_programs(status: &mut serde_json::Map<String, Value>) -> Option<Vec<Program>> {
    serde_json::from_value(status.get_mut("rules")?.as_object_mut()?.remove("programs")?).ok()
}

/// One line for each. Those that the chain waits for come last, where a terminal leaves them in view.
fn peers(peers: Option<&Value>) -> Vec<String> {
    let mut peers = peers.and_then(|peers| Vec::<PeerStatus>::deserialize(peers).ok()).unwrap_or_default();
    peers.sort_by_key(|peer| (peer.missing, peer.is_silent()));
    let width = peers.iter().map(|peer| peer.name.len()).max().unwrap_or(0);
    let line = |peer: &PeerStatus| {
        let mark = if peer.missing { "; the chain waits for it" } else { "" };
        format!("{:<width$}  {}{mark}", peer.name, peer.condition())
    };
    peers.iter().map(line).collect()
}

fn event(event: &Value) -> String {
    let mut fields = event.as_object().cloned().unwrap_or_default();
    let (kind, time) = (fields.remove("event").unwrap_or_default(), fields.remove("unix_ms").unwrap_or_default());
    let age = unix_ms().saturating_sub(time.as_u64().unwrap_or(0)) as f64 / 1e3;
    format!("{age:.1} s ago: {} {}", plain(&kind), plain(&fields.into()))
}

fn plain(value: &Value) -> String {
    let parts: Vec<String> = match value {
        Value::String(text) => return text.clone(),
        Value::Null => Vec::new(),
        Value::Array(items) => items.iter().map(plain).collect(),
        Value::Object(fields) => fields.iter().map(|(name, value)| format!("{name}={}", plain(value))).collect(),
        other => return other.to_string(),
    };
    if parts.is_empty() { "-".into() } else { parts.join(" ") }
}

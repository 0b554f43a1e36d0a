//! `status`.

use anyhow::Result;
use clap::Args;
use serde_json::Value;
use tidewater_client::Rpc;

use super::Output;

/// The fields that are shown first. The others follow by name.
const FIRST: [&str; 11] =
    ["name", "role", "ready", "slot", "leader", "witnesses", "saved", "final", "settled", "lag", "next_duty"];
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
            let mut fields: Vec<_> = status.iter().filter(|(name, _)| *name != "events").collect();
            fields.sort_by_key(|(name, _)| FIRST.iter().position(|first| first == name).unwrap_or(FIRST.len()));
            let events = status.get("events").and_then(Value::as_array).map_or(&[][..], Vec::as_slice);
            let recent = events[events.len().saturating_sub(SHOWN_EVENTS)..].iter().map(|event| ("event", event));
            let rows = fields.into_iter().map(|(name, value)| (name.as_str(), value)).chain(recent);
            let lines = rows.map(|(name, value)| format!("{name:<15} {}", plain(value)).replace(char::is_control, " "));
            lines.collect::<Vec<_>>().join("\n")
        })
    }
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

//! `log`.

use std::io::{self, BufWriter, Write};

use anyhow::{Result, ensure};
use clap::Args;
use tidewater_client::{Client, Error, Level, Update, wire::Entry};

use super::{LevelName, Network, Output};

#[derive(Args)]
pub struct Log {
    #[command(flatten)]
    network: Network,
    #[arg(long, value_name = "LEVEL")]
    level: LevelName,
    #[arg(long, value_name = "INDEX", default_value_t = 0)]
    from: u64,
    /// Keep printing new entries, through any number of disconnections.
    #[arg(long)]
    follow: bool,
    #[command(flatten)]
    output: Output,
}

impl Log {
    pub async fn run(self) -> Result<()> {
        let (client, level) = (self.network.client()?, Level::from(self.level));
        ensure!(level > Level::Signed, "the log holds nothing that is only signed; use --level saved");
        let end = client.status().await?.lengths.at(level);
        if self.follow {
            return self.follow(&client, level).await;
        }
        // It stops at the length that the log had at the start, or a busy chain would never let it finish.
        let mut next = self.from;
        while next < end {
            let page = client.read(next, level).await?;
            let page =
                page.ok_or_else(|| anyhow::anyhow!("the node's log ends at {next}, short of the {end} it reported"))?;
            self.print(page.entries(next).take_while(|entry| entry.index < end))?;
            next = page.end_index();
        }
        Ok(())
    }

    async fn follow(&self, client: &Client, level: Level) -> Result<()> {
        let (mut subscription, mut warned) = (client.subscribe(self.from, level), false);
        loop {
            match subscription.next().await {
                Ok(Update::Entries(entries)) => {
                    self.print(entries.into_iter())?;
                    warned = false;
                }
                Ok(Update::Rewind { index }) => self.output.print(&serde_json::json!({ "rewind": index }), || {
                    format!("rewind: the entries from {index} on were replaced")
                })?,
                Err(error @ Error::Invalid(tidewater_rules::Invalid::Signature)) => return Err(error.into()),
                Err(error) if !std::mem::replace(&mut warned, true) => eprintln!("warning: {error}; trying again"),
                Err(_) => {}
            }
        }
    }

    fn print(&self, entries: impl Iterator<Item = Entry>) -> io::Result<()> {
        let mut out = BufWriter::with_capacity(1 << 16, io::stdout().lock());
        for Entry { index, slot, transaction } in entries {
            let fields = transaction.fields();
            let (id, sender, payload) = (transaction.id(), fields.sender(), hex::encode(fields.payload()));
            if self.output.json {
                let (nonce, expiry) = (fields.nonce(), fields.expiry());
                write!(out, r#"{{"index":{index},"slot":{slot},"id":"{id}","sender":"{sender}","#)?;
                writeln!(out, r#""nonce":{nonce},"expiry":{expiry},"payload":"{payload}"}}"#)?;
            } else {
                writeln!(out, "{index} {id} {sender} {payload}")?;
            }
        }
        out.flush()
    }
}

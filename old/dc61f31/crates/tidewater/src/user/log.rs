//! `log`.

use std::io::{self, BufWriter, Write};

use anyhow::{Result, ensure};
use clap::Args;
use tidewater_client::{Client, Level, Update, wire::Entry};
use tokio::task::spawn_blocking;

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
        if self.follow {
            client.status().await?;
            return self.follow(&client, level).await;
        }
        let mut range = client.range(self.from, level).await?;
        let (mut next, as_json) = (range.next().await?, self.output.json);
        while let Some(entries) = next {
            let (printed, fetched) = tokio::join!(spawn_blocking(move || print(entries, as_json)), range.next());
            printed??;
            next = fetched?;
        }
        Ok(())
    }

    async fn follow(&self, client: &Client, level: Level) -> Result<()> {
        let (mut subscription, mut warned) = (client.subscribe(self.from, level), false);
        loop {
            match subscription.next().await {
                Ok(Update::Entries(entries)) => {
                    print(entries, self.output.json)?;
                    warned = false;
                }
                Ok(Update::Rewind { index }) => self.output.print(&serde_json::json!({ "rewind": index }), || {
                    format!("rewind: the entries from {index} on were replaced")
                })?,
                Err(error) if !std::mem::replace(&mut warned, true) => remark!("warning: {error}; trying again"),
                Err(_) => {}
            }
        }
    }
}

fn print(entries: Vec<Entry>, as_json: bool) -> io::Result<()> {
    let mut out = BufWriter::with_capacity(1 << 16, io::stdout().lock());
    for entry in entries {
        write_entry(&mut out, entry, as_json)?;
        writeln!(out)?;
    }
    out.flush()
}

pub fn write_entry(out: &mut impl Write, Entry { index, slot, transaction }: Entry, as_json: bool) -> io::Result<()> {
    let fields = transaction.fields();
    let (id, sender, payload) = (transaction.id(), fields.sender(), const_hex::encode(fields.payload()));
    if !as_json {
        return write!(out, "{index} {id} {sender} {payload}");
    }
    let (nonce, expiry) = (fields.nonce(), fields.expiry());
    write!(out, r#"{{"index":{index},"slot":{slot},"id":"{id}","sender":"{sender}","#)?;
    write!(out, r#""nonce":{nonce},"expiry":{expiry},"payload":"{payload}"}}"#)
}

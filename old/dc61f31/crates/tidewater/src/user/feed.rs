//! `feed`.

use std::io::{self, BufWriter, Write};

use anyhow::{Result, ensure};
use clap::Args;
use tidewater_client::{Cursor, Error, Event, FeedOptions, Level, wire::Entry};
use tidewater_rules::QueuedMessage;

use super::{LevelName, Network, Output, log::write_entry};

/// Without `--follow`, so many rounds of the nodes may fail in a row.
const MAX_FAILURES: u32 = 8;

#[derive(Args)]
pub struct Feed {
    #[command(flatten)]
    network: Network,
    /// Start after the event with this cursor, and not at the chain's start.
    #[arg(long, value_name = "CURSOR")]
    after: Option<Cursor>,
    /// How firm a fragment must be before it is printed. Only `saved` has rewinds.
    #[arg(long, value_name = "LEVEL", default_value = "saved")]
    level: LevelName,
    /// Keep printing new events, through any number of disconnections.
    #[arg(long)]
    follow: bool,
    #[command(flatten)]
    output: Output,
}

impl Feed {
    pub async fn run(self) -> Result<()> {
        let (client, level, after) = (self.network.client()?, Level::from(self.level), self.after);
        ensure!(level > Level::Signed, "the feed has nothing that is only signed; use --level saved");
        let until =
            if self.follow { client.status().await.map(|_| None)? } else { Some(client.feed_end(level).await?) };
        if let Some((after, end)) = after.zip(until) {
            ensure!(after.position() <= end, "no node's log has come as far as that cursor; --follow waits for it");
        }
        let (mut feed, mut failures) = (client.feed(FeedOptions { after, level, until }), 0);
        let mut out = BufWriter::with_capacity(1 << 16, io::stdout());
        while let Some(next) = feed.next().await {
            failures = if next.is_ok() { 0 } else { failures + 1 };
            match next {
                Ok((cursor, event)) if self.output.json => write_json(&mut out, cursor, event)?,
                Ok((cursor, event)) => write_text(&mut out, cursor, event)?,
                Err(error @ Error::LostCursor) => return Err(error.into()),
                Err(error) if !self.follow && failures == MAX_FAILURES => return Err(error.into()),
                Err(error) if failures == 1 => remark!("warning: {error}; trying again"),
                Err(_) => {}
            }
            if !feed.has_ready() {
                out.flush()?;
            }
        }
        Ok(())
    }
}

fn write_json(out: &mut impl Write, cursor: Cursor, event: Event) -> io::Result<()> {
    write!(out, r#"{{"event":"#)?;
    match event {
        Event::Slot { slot, time_ms, ledger_height } => {
            write!(out, r#""slot","slot":{slot},"time_ms":{time_ms},"ledger_height":{ledger_height}"#)
        }
        Event::Message(QueuedMessage { number, sender, amount, payload }) => {
            let payload = hex::encode(payload);
            write!(out, r#""message","number":{number},"sender":"{sender}","amount":{amount},"payload":"{payload}""#)
        }
        Event::Fragment { slot, time_ms, first_index, entries } => {
            write!(out, r#""fragment","slot":{slot},"time_ms":{time_ms},"entries":["#)?;
            for (index, transaction) in (first_index..).zip(entries.transactions()) {
                out.write_all(if index > first_index { b"," } else { b"" })?;
                write_entry(out, Entry { index, slot, transaction }, true)?;
            }
            write!(out, "]")
        }
        Event::SlotClosed { slot } => write!(out, r#""slot_closed","slot":{slot}"#),
        Event::Final { length } => write!(out, r#""final","length":{length}"#),
        Event::Settled { length } => write!(out, r#""settled","length":{length}"#),
        Event::Rewind { length } => write!(out, r#""rewind","length":{length}"#),
    }?;
    writeln!(out, r#","cursor":"{cursor}"}}"#)
}

/// For people, so it leaves out empty fragments and most cursors.
fn write_text(out: &mut impl Write, cursor: Cursor, event: Event) -> io::Result<()> {
    match event {
        Event::Slot { slot, time_ms, ledger_height } => {
            writeln!(out, "slot {slot} at {time_ms} ms, ledger height {ledger_height}")
        }
        Event::Message(QueuedMessage { number, sender, amount, payload }) => {
            writeln!(out, "message {number} from {sender} with {amount}: {}", hex::encode(payload))
        }
        Event::Fragment { slot, first_index, entries, .. } => {
            (first_index..).zip(entries.transactions()).try_for_each(|(index, transaction)| {
                write_entry(out, Entry { index, slot, transaction }, false).and_then(|()| writeln!(out))
            })
        }
        Event::SlotClosed { slot } => writeln!(out, "slot {slot} closed, cursor {cursor}"),
        Event::Final { length } => writeln!(out, "final: {length} entries"),
        Event::Settled { length } => writeln!(out, "settled: {length} entries"),
        Event::Rewind { length } => writeln!(out, "rewind to {length} entries, cursor {cursor}"),
    }
}

//! Times verified reads of a whole final log in one process: `read_rate GENESIS URL [feed|subscribe|read]`.

use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use tidewater_client::{Client, Error, Event, FeedOptions, Level, Update, read_genesis};

async fn feed(client: &Client) -> Result<u64, Error> {
    let (until, mut count) = (Some(client.feed_end(Level::Final).await?), 0);
    let mut feed = client.feed(FeedOptions { until, ..FeedOptions::default() });
    while let Some(next) = feed.next().await {
        if let (_, Event::Fragment { entries, .. }) = next? {
            count += entries.len() as u64;
        }
    }
    Ok(count)
}

async fn subscribe(client: &Client, length: u64) -> Result<u64, Error> {
    let (mut subscription, mut count) = (client.subscribe(0, Level::Saved), 0);
    while count < length {
        if let Update::Entries(entries) = subscription.next().await? {
            count += entries.len() as u64;
        }
    }
    Ok(count)
}

async fn read(client: &Client) -> Result<u64, Error> {
    let mut count = 0;
    while let Some(page) = client.read(count, Level::Final).await? {
        count = page.end_index();
    }
    Ok(count)
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let genesis = std::env::args().nth(1).ok_or("usage: read_rate GENESIS URL [feed|subscribe|read]")?;
    let client = Client::new(read_genesis(genesis.as_ref())?, std::env::args().nth(2))?;
    let (length, began) = (client.status().await?.lengths.saved, Instant::now());
    let count = match std::env::args().nth(3).as_deref() {
        Some("subscribe") => subscribe(&client, length).await?,
        Some("read") => read(&client).await?,
        _ => feed(&client).await?,
    };
    let each = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime))? / count.max(1) as u32;
    println!("{count} entries, {:.0} a second, {each:.1?} each", count as f64 / began.elapsed().as_secs_f64());
    Ok(())
}

//! Times verified reads of a whole feed in one process: `read_rate GENESIS URL`.

use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use tidewater_client::{Client, Event, FeedOptions, Level, read_genesis};

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let genesis = std::env::args().nth(1).ok_or("usage: read_rate GENESIS URL")?;
    let client = Client::new(read_genesis(genesis.as_ref())?, std::env::args().nth(2))?;
    let (until, began, mut count) = (Some(client.feed_end(Level::Final).await?), Instant::now(), 0);
    let mut feed = client.feed(FeedOptions { until, ..FeedOptions::default() });
    while let Some(next) = feed.next().await {
        if let (_, Event::Fragment { entries, .. }) = next? {
            count += entries.len();
        }
    }
    let each = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime))? / count.max(1) as u32;
    println!("{count} entries, {:.0} a second, {each:.1?} each", count as f64 / began.elapsed().as_secs_f64());
    Ok(())
}

//! Reading an archive back, so that a loss shows while another copy may still exist.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures_util::{StreamExt, stream};
use tokio::time::{Instant, sleep, sleep_until};

use super::PARALLEL_FILES;
use crate::{files::Key, heal::SCRUB_EVERY, replica::Shared};

/// A bucket charges for each call, so a small file counts for this much.
const LEAST_FILE_BYTES: usize = 1 << 20;

/// A pass can take months. Each begins at a random block, so that restarts do not keep it among the same ones.
pub async fn run(shared: Arc<Shared>, archive: usize) {
    let watched = &shared.history.archives[archive];
    let check = async |key: Key| {
        let found = shared.read_object(watched, key).await.ok().flatten();
        if found.is_none() && shared.highest_mark(watched).await.is_ok() {
            watched.note_lacking(key);
        }
        found.map_or(0, |bytes| bytes.len()).max(LEAST_FILE_BYTES)
    };
    let until_it_has = async |height| {
        while watched.height.load(Relaxed) < height || watched.fault().is_some() {
            sleep(shared.block_time()).await;
        }
    };
    loop {
        until_it_has(1).await;
        let (next_pass, top) = (Instant::now() + SCRUB_EVERY, watched.height.load(Relaxed).max(1));
        let first = rand::random_range(1..=top);
        for height in (first..=top).chain(1..first) {
            until_it_has(height).await;
            let (began, keys) = (Instant::now(), shared.files_of(height).await.unwrap_or(vec![Key::Block(height)]));
            let sizes: Vec<usize> = stream::iter(keys).map(check).buffer_unordered(PARALLEL_FILES).collect().await;
            let seconds = sizes.iter().sum::<usize>() as f64 / shared.settings.scrub_bytes_per_s as f64;
            sleep_until(began + Duration::from_secs_f64(seconds)).await;
        }
        sleep_until(next_pass).await;
    }
}

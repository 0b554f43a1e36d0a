//! Reading an archive back, so that a loss is mended while another copy still exists.

use std::{sync::Arc, time::Duration};

use rand::{RngExt, SeedableRng, rngs::StdRng};
use tokio::time::{Instant, sleep, sleep_until};

use super::{
    Stores,
    mend::{Secured, secure_blocks},
};
use crate::heal::SCRUB_EVERY;

/// A bucket charges for each call, so a small file counts for this much.
const LEAST_FILE_BYTES: usize = 1 << 20;

/// A pass can take months. Each begins at a random block, so that restarts do not keep it among the same ones.
pub async fn run(stores: Arc<impl Stores>, archive: usize, seed: u64) {
    let (setup, watched) = (stores.history().setup, || stores.history().watched(archive));
    let (mut next_pass, mut rng) = (Instant::now(), StdRng::seed_from_u64(seed));
    loop {
        let began = Instant::now();
        if began >= next_pass && watched().is_up() {
            watched().begin_pass(rng.random());
            next_pass = began + SCRUB_EVERY;
        }
        let next = watched().next_to_check();
        if let Some(height) = next
            && let Ok(files) = secure_blocks(&*stores, archive, height..=height).await
        {
            let (mut unlisted, mut bytes) = (0, 0);
            for Secured { key, outcome, .. } in files {
                if outcome.is_err() {
                    let mut watched = watched();
                    watched.note_lacking(key);
                    unlisted += u64::from(!watched.lists(key));
                }
                bytes += outcome.unwrap_or(0).max(LEAST_FILE_BYTES);
            }
            watched().note_checked(height, unlisted);
            sleep_until(began + Duration::from_secs_f64(bytes as f64 / setup.scrub_bytes_per_s as f64)).await;
        } else {
            sleep(setup.block_time / 4).await;
        }
    }
}

//! Giving the archives' jobs only what the ledger leaves of a stated line. Their TCP would fill it, and the ledger's own transport
//! gives way to queues.

use std::{
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use tokio::{
    sync::Mutex,
    time::{Instant, sleep},
};

use super::Stores;
use crate::files::Key;

/// The share of the line that the ledger's pieces and the jobs may fill. The rest is for headers, Raft and readers.
const USABLE: f64 = 0.75;
/// The share that the jobs get even if the pieces leave none.
const LEAST: f64 = 0.05;
/// How long a burst of pieces counts against the jobs.
const MEMORY_S: f64 = 2.0;
const POLL: Duration = Duration::from_millis(20);

pub struct Line {
    up: Spare,
    down: Spare,
    /// The size of the last piece that came, which stands for one that has yet to.
    last_piece_bytes: AtomicUsize,
}

impl Line {
    /// With 0, nothing waits.
    pub fn new(bytes_per_s: u64) -> Line {
        Line { up: Spare::new(bytes_per_s), down: Spare::new(bytes_per_s), last_piece_bytes: 0.into() }
    }
}

/// Waits for room to send this much.
pub async fn send(stores: &impl Stores, bytes: usize) {
    let copies = if stores.leads() { stores.history().setup.replicas - 1 } else { 0 };
    stores.history().line.up.take(bytes, copies, || stores.piece_bytes()).await;
}

/// Waits for room to receive a file, and gives the size that it has reckoned with.
pub async fn receive(stores: &impl Stores, key: Key, size: Option<usize>) -> usize {
    let line = &stores.history().line;
    let bytes = size.unwrap_or(if matches!(key, Key::Piece(_)) { line.last_piece_bytes.load(Relaxed) } else { 0 });
    line.down.take(bytes, 1, || stores.piece_bytes()).await;
    bytes
}

/// Makes up for a file that was larger than `reckoned`.
pub async fn received(stores: &impl Stores, key: Key, bytes: usize, reckoned: usize) {
    if matches!(key, Key::Piece(_)) {
        stores.history().line.last_piece_bytes.store(bytes, Relaxed);
    }
    if bytes > reckoned {
        receive(stores, key, Some(bytes - reckoned)).await;
    }
}

/// One direction of the line, as a token bucket that pieces draw on without waiting.
struct Spare {
    /// 0 if it is not stated.
    line_bytes_per_s: f64,
    state: Mutex<State>,
}

struct State {
    /// What has been let through and not yet carried, in bytes.
    debt: f64,
    at: Instant,
    piece_bytes: u64,
    /// When the last transfer would have ended at the least share.
    latest: Instant,
}

impl Spare {
    fn new(line_bytes_per_s: u64) -> Spare {
        let state = State { debt: 0.0, at: Instant::now(), piece_bytes: 0, latest: Instant::now() };
        Spare { line_bytes_per_s: line_bytes_per_s as f64, state: state.into() }
    }

    /// Waits, in turn, until there is room for `bytes`. `piece_bytes` gives all that the replica has been sent of pieces, and each
    /// of those takes this direction `copies` times.
    async fn take(&self, bytes: usize, copies: usize, piece_bytes: impl Fn() -> u64) {
        if self.line_bytes_per_s == 0.0 {
            return;
        }
        let (rate, state) = (self.line_bytes_per_s * USABLE, &mut *self.state.lock().await);
        loop {
            let (now, total) = (Instant::now(), piece_bytes());
            let pieces = (total - std::mem::replace(&mut state.piece_bytes, total)) as f64 * copies as f64;
            let carried = rate * (now - std::mem::replace(&mut state.at, now)).as_secs_f64();
            // Saving up for one poll keeps small transfers from being held to one in each.
            let (least, most) = (-rate * POLL.as_secs_f64(), state.debt.max(rate * MEMORY_S));
            state.debt = (state.debt + pieces - carried).clamp(least, most);
            if state.debt <= 0.0 || now >= state.latest {
                state.debt += bytes as f64;
                let time = Duration::from_secs_f64(bytes as f64 / (self.line_bytes_per_s * LEAST));
                state.latest = now + time;
                return;
            }
            sleep(POLL).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The bytes a second that jobs get of a line of 10 MB/s, while pieces come in a burst each second.
    async fn rate_beside(piece_bytes_per_s: u64, bytes: usize) -> f64 {
        let (spare, began, mut taken) = (Spare::new(10_000_000), Instant::now(), 0);
        while began.elapsed().as_secs() < 200 {
            spare.take(bytes, 2, || began.elapsed().as_secs() * piece_bytes_per_s).await;
            taken += bytes;
        }
        taken as f64 / began.elapsed().as_secs_f64()
    }

    #[tokio::test(start_paused = true)]
    async fn the_jobs_get_what_the_pieces_leave_and_never_nothing() {
        for (pieces, left) in [(0, 7.5e6), (2_000_000, 3.5e6), (5_000_000, 0.5e6)] {
            for bytes in [10_000, 2_000_000] {
                let rate = rate_beside(pieces, bytes).await;
                assert!((0.85..1.15).contains(&(rate / left)), "{rate} beside {pieces}, in transfers of {bytes}");
            }
        }
    }
}

//! Keeping a replica's bulk writes out of the way of others' syncs on the same disk.

use std::{
    io,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    thread,
    time::Duration,
};

use parking_lot::Mutex;
use tidewater_store::DiskFile;

/// The most that a replica has in the disk's queue, and so what another program's sync can wait behind.
const CHUNK_BYTES: usize = 256 << 10;
/// After a chunk, while little else waits. Uploads come in a burst each second, which this spreads: see journal/packs.md.
const LONGEST_PAUSE: Duration = Duration::from_millis(3);
/// The pause shrinks as more waits, and is gone at half of what a leader stores at once. So it caps no rate.
const HURRY_BYTES: usize = 16 << 20;

#[derive(Default)]
pub struct Pace {
    /// Held for one chunk and its pause.
    turn: Mutex<()>,
    waiting_bytes: AtomicUsize,
}

impl Pace {
    /// For a file that bypasses the page cache, so that no pile of dirty pages delays others' syncs.
    pub fn write(&self, file: &dyn DiskFile, offset: u64, blocks: &[u8]) -> io::Result<()> {
        self.waiting_bytes.fetch_add(blocks.len(), Relaxed);
        let mut outcome = Ok(());
        for (chunk, offset) in blocks.chunks(CHUNK_BYTES).zip((offset..).step_by(CHUNK_BYTES)) {
            let _turn = self.turn.lock();
            outcome = outcome.and_then(|()| file.write_at(offset, chunk));
            let slack = HURRY_BYTES.saturating_sub(self.waiting_bytes.fetch_sub(chunk.len(), Relaxed));
            if outcome.is_ok() && chunk.len() == CHUNK_BYTES {
                thread::sleep(LONGEST_PAUSE.mul_f64(slack as f64 / HURRY_BYTES as f64));
            }
        }
        outcome
    }
}

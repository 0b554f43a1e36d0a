//! Keeping a replica's bulk writes out of the way of others' syncs on the same disk.

use std::io;

use parking_lot::Mutex;
use tidewater_store::DiskFile;

/// The most that a replica has in the disk's queue, and so what another program's sync can wait behind.
const CHUNK_BYTES: usize = 256 << 10;

/// One chunk at a time. A pause between them gained nothing: see journal/packs.md.
#[derive(Default)]
pub struct Pace(Mutex<()>);

impl Pace {
    /// For a file that bypasses the page cache, so that no pile of dirty pages delays others' syncs.
    pub fn write(&self, file: &dyn DiskFile, offset: u64, blocks: &[u8]) -> io::Result<()> {
        blocks.chunks(CHUNK_BYTES).zip((offset..).step_by(CHUNK_BYTES)).try_for_each(|(chunk, offset)| {
            let _turn = self.0.lock();
            let written = file.write_at(offset, chunk);
            if let Some(micros) = tidewater_rules::x!("pace").filter(|_| chunk.len() > 65_536) {
                std::thread::sleep(std::time::Duration::from_micros(micros));
            }
            written
        })
    }
}

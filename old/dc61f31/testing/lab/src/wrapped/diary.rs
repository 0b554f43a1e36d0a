//! What a wrapped node counts for the report, outside its data and away from its own threads.

use std::{
    collections::HashSet,
    fs::{self, File},
    io::{self, Write},
    net::SocketAddr,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_net::{Arrival, Route, Socket};
use tidewater_netem::Lines;
use tidewater_runtime::Watch;

use crate::clock::unix_micros;

const FILE: &str = "diary";
/// A kill loses up to this much.
const WRITE_EVERY: Duration = Duration::from_millis(50);

/// What was counted since the entry before, at a true Unix microsecond.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub struct Entry {
    pub at_us: u64,
    pub bytes_to_followers: u64,
    pub line_drops: u64,
}

#[derive(Default)]
pub struct Diary {
    bytes_to_followers: AtomicU64,
}

impl Diary {
    /// Starts the thread that writes it.
    pub fn open(config_file: &Path, lines: Arc<Lines>) -> io::Result<Arc<Diary>> {
        let mut file = File::options().create(true).append(true).open(config_file.with_file_name(FILE))?;
        let diary = Arc::<Diary>::default();
        let (for_writer, mut drops_written) = (diary.clone(), 0);
        let mut write = move || {
            let bytes_to_followers = for_writer.bytes_to_followers.swap(0, Relaxed);
            let line_drops = lines.dropped() - drops_written;
            drops_written += line_drops;
            match bytes_to_followers + line_drops {
                0 => Ok(()),
                _ => file.write_all(&borsh::to_vec(&Entry { at_us: unix_micros(), bytes_to_followers, line_drops })?),
            }
        };
        std::thread::Builder::new().name("diary".into()).spawn(move || {
            loop {
                // What cannot be written is dropped: the report then counts less.
                _ = write();
                std::thread::sleep(WRITE_EVERY);
            }
        })?;
        Ok(diary)
    }

    /// Reads a node's diary, and deletes it. A node that is not wrapped has none.
    pub fn take(config_file: &Path) -> Vec<Entry> {
        let file = config_file.with_file_name(FILE);
        let bytes = fs::read(&file).unwrap_or_default();
        _ = fs::remove_file(file);
        let mut rest = &bytes[..];
        std::iter::from_fn(|| Entry::deserialize(&mut rest).ok()).collect()
    }
}

/// Counts what a node sends to followers, before any of it is lost.
pub struct Meter {
    pub socket: Arc<dyn Socket>,
    pub followers: HashSet<SocketAddr>,
    pub diary: Arc<Diary>,
}

impl Socket for Meter {
    fn send(&self, to: Route, batch: &[u8], segment: usize) -> io::Result<()> {
        if self.followers.contains(&to.remote) {
            self.diary.bytes_to_followers.fetch_add(batch.len() as u64, Relaxed);
        }
        self.socket.send(to, batch, segment)
    }

    fn receive(&self, each: &mut dyn FnMut(Arrival, &mut [u8], usize)) -> io::Result<()> {
        self.socket.receive(each)
    }

    fn receive_prompt(&self, each: &mut dyn FnMut(Arrival, &mut [u8], usize)) -> io::Result<()> {
        self.socket.receive_prompt(each)
    }

    fn watch_prompt(&self, watch: &mut Watch) {
        self.socket.watch_prompt(watch);
    }

    fn overflows(&self) -> u32 {
        self.socket.overflows()
    }

    fn close(&self) {
        self.socket.close();
    }
}

//! The disk thread. It commits all waiting jobs together, into a prewritten ring.

use crate::util::{ms, now, sleep};
use std::io::{self, PipeReader, Read, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::sync::mpsc::{Receiver, Sender, channel};

const BLOCK: usize = 4096;
const LARGEST_WRITE: usize = 4 << 20;
const RING: usize = 4 * LARGEST_WRITE;

#[derive(Clone, Copy, PartialEq)]
pub enum Purpose {
    Receipt,
    Answer,
}

pub struct Job {
    pub slot: usize,
    pub purpose: Purpose,
    /// How far the receipt or the answer reaches.
    pub position: u32,
    pub bytes: u32,
    pub syncs: u32,
    pub fake_sync_ms: Option<f64>,
}

pub struct Disk {
    pub jobs: Sender<Job>,
    /// Holds a byte for each finished commit.
    pub bell: PipeReader,
    commits: Receiver<(Vec<Job>, u64)>,
}

impl Disk {
    pub fn open(path: &std::path::Path) -> io::Result<Disk> {
        let file = std::fs::File::options()
            .write(true)
            .create(true)
            .truncate(false)
            .custom_flags(libc::O_DIRECT)
            .open(path)?;
        let memory = vec![0x5a_u8; LARGEST_WRITE + BLOCK].leak();
        let filler = &memory[memory.as_ptr().align_offset(BLOCK)..][..LARGEST_WRITE];
        if file.metadata()?.len() < RING as u64 {
            (0..RING).step_by(LARGEST_WRITE).try_for_each(|at| file.write_all_at(filler, at as u64))?;
            file.sync_all()?;
        }
        let ((jobs, queue), (done, commits), (bell, mut ring)) = (channel::<Job>(), channel(), io::pipe()?);
        std::thread::spawn(move || {
            let mut at = 0;
            while let Ok(first) = queue.recv() {
                let (began, batch) = (now(), Vec::from_iter([first].into_iter().chain(queue.try_iter())));
                let bytes: usize = batch.iter().map(|job| job.bytes as usize).sum();
                for sync in 0..batch.iter().map(|job| job.syncs).max().unwrap_or(0) {
                    if let Some(time) = batch[0].fake_sync_ms {
                        sleep(ms(time));
                        continue;
                    }
                    let length = if sync == 0 { bytes.next_multiple_of(BLOCK).min(LARGEST_WRITE) } else { BLOCK };
                    at = if at + length > RING { 0 } else { at };
                    file.write_all_at(&filler[..length], at as u64)
                        .and_then(|()| file.sync_data())
                        .expect("the disk failed");
                    at += length;
                }
                if done.send((batch, now() - began)).is_err() || ring.write_all(&[0]).is_err() {
                    return;
                }
            }
        });
        Ok(Disk { jobs, bell, commits })
    }

    /// Once the bell has rung: the jobs of one commit, and the time that it took.
    pub fn finished(&self) -> (Vec<Job>, u64) {
        (&self.bell).read_exact(&mut [0]).ok().and_then(|()| self.commits.recv().ok()).expect("the disk thread ended")
    }

    /// Waits for all jobs and forgets them, so that none ends in the next run.
    pub fn settle(&self) {
        let last =
            Job { slot: usize::MAX, purpose: Purpose::Answer, position: 0, bytes: 0, syncs: 0, fake_sync_ms: None };
        self.jobs.send(last).expect("the disk thread ended");
        while self.finished().0.iter().all(|job| job.slot != usize::MAX) {}
    }
}

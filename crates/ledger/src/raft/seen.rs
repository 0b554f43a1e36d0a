//! The highest block that is known to exist outside the replicas' logs. A [starting](super::rejoin) replica goes on from no log
//! that lacks it.
//!
//! Only the replicas' own signatures count, on a block or on an archive's mark. So it does not matter who brings the evidence,
//! and no liar can stop the ledger with it.

use std::{
    io,
    sync::Arc,
    time::{Duration, Instant},
};

use borsh::{BorshDeserialize, BorshSerialize};
use futures_util::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewater_ledger_client::{LastBlock, Question, link::invalid};
use tidewater_rules::{Hash, LedgerStatement, SignedBlock, Verify, encode};
use tokio::time::sleep;

use super::{inquiry::Inquiry, restore::Found};
use crate::{
    files::{Files, Key},
    history::{Mark, Stores},
    replica::{PING_EVERY, Shared},
};

const POLL: Duration = Duration::from_millis(50);
/// After an archive's failure.
const RETRY: Duration = Duration::from_secs(1);

/// A block that a majority of the replicas has signed.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Shown {
    pub height: u64,
    pub hash: Hash,
}

/// What one replica tells the others.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Evidence {
    /// The highest block that it or another replica has been shown.
    pub shown: Shown,
    pub own: Findings,
}

/// What a replica has found itself during this start. None of it is stored, so an archive or a note of another ledger stops
/// nothing once it is gone.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Findings {
    /// The height of an archive's mark.
    marked: u64,
    /// The height in [its note](super::restore).
    noted: u64,
    /// Its folder is [a copy or an old one](super::restore), and it has not rejoined since.
    is_restored: bool,
}

pub struct Seen {
    shown: Mutex<Shown>,
    /// By place, as each replica last told them.
    findings: Mutex<Vec<Findings>>,
    /// Only while the replica is starting.
    pub inquiry: Mutex<Option<Inquiry>>,
}

impl Seen {
    pub fn open(files: &Files, replicas: usize, me: usize, Found { is_restored, noted }: Found) -> Seen {
        let shown = Mutex::new(files.decode(Key::Seen).unwrap_or(Shown { height: 0, hash: Hash::ZERO }));
        let mut findings = vec![Findings::default(); replicas];
        findings[me] = Findings { marked: 0, noted, is_restored };
        Seen { shown, findings: Mutex::new(findings), inquiry: Mutex::default() }
    }

    pub fn shown(&self) -> Shown {
        *self.shown.lock()
    }

    pub fn marked(&self) -> u64 {
        self.findings.lock().iter().map(|found| found.marked).max().unwrap_or(0)
    }

    pub fn noted(&self) -> u64 {
        self.findings.lock().iter().map(|found| found.noted).max().unwrap_or(0)
    }

    pub fn is_restored(&self, replica: usize) -> bool {
        self.findings.lock()[replica].is_restored
    }

    pub fn note_rejoined(&self, me: usize) {
        self.findings.lock()[me].is_restored = false;
    }

    fn raise(&self, block: Shown) {
        let mut shown = self.shown.lock();
        if block.height > shown.height {
            *shown = block;
        }
    }

    pub fn evidence(&self, me: usize) -> Evidence {
        Evidence { shown: self.shown(), own: self.findings.lock()[me] }
    }

    pub fn hear(&self, replica: usize, evidence: Evidence) {
        self.raise(evidence.shown);
        self.findings.lock()[replica] = evidence.own;
    }

    pub fn question(&self) -> Option<Question> {
        self.inquiry.lock().as_ref()?.question()
    }

    pub fn has_listened(&self) -> bool {
        self.inquiry.lock().as_ref().is_some_and(|inquiry| inquiry.is_over(Instant::now()))
    }

    pub fn update(&self, change: impl FnOnce(&mut Inquiry)) {
        self.inquiry.lock().as_mut().map(change);
    }
}

impl Shared {
    /// Those below its own head say nothing new, and are not checked.
    pub fn note_seen(&self, block: &SignedBlock) -> io::Result<()> {
        let height = block.value.height;
        if height > self.seen.shown().height && height >= self.height() {
            block.verify(&self.base)?;
            self.seen.raise(Shown { height, hash: block.value.hash() });
        }
        Ok(())
    }

    pub fn note_last_block(&self, answer: &LastBlock) -> io::Result<()> {
        // First the block, since the answer may be the one that ends the inquiry.
        answer.block.iter().try_for_each(|block| self.note_seen(block))?;
        if !answer.is_signed(self.base.chain()) {
            return Err(invalid("the gateway has not signed that"));
        }
        self.seen
            .update(|inquiry| inquiry.note_gateway(answer.question, answer.gateway, answer.followed, Instant::now()));
        Ok(())
    }

    /// Keeps the block that it was shown, and its own height, on its disk. Nothing waits for that, since the disk may hang.
    pub async fn store_heights(self: Arc<Self>) {
        tokio::join!(
            self.keep_note(Key::Seen, || self.seen.shown(), |shown| shown.height),
            self.keep_note(Key::Height, || self.height(), |height| *height),
        );
    }

    /// Writes the note whenever its height is above the disk's.
    async fn keep_note<T: BorshSerialize + BorshDeserialize>(
        &self,
        key: Key,
        note: impl Fn() -> T,
        height: fn(&T) -> u64,
    ) {
        let mut stored =
            self.files.load(key).await.and_then(|bytes| T::try_from_slice(&bytes).ok()).map_or(0, |it| height(&it));
        loop {
            let note = note();
            if height(&note) > stored && self.files.store(key, encode(&note).into()).await.is_ok() {
                stored = height(&note);
            }
            self.next_beat(PING_EVERY).await;
        }
    }

    /// The names of the gateways and archives that have not answered the inquiry.
    pub fn unheard(&self) -> Vec<String> {
        let Some(inquiry) = &*self.seen.inquiry.lock() else { return Vec::new() };
        let archives = inquiry.silent_archives().map(|archive| self.archives[archive].name().to_owned());
        inquiry.silent_gateways().into_iter().chain(archives).collect()
    }

    /// Reads every archive's marks for each question of the inquiry. It never returns.
    pub async fn ask_archives(&self) {
        let keep_asking = async |archive| {
            let mut answered = None;
            loop {
                match self.seen.question().filter(|question| Some(*question) != answered) {
                    Some(question) if self.note_marks(archive).await.is_ok() => {
                        self.seen.update(|inquiry| inquiry.note_archive(question, archive));
                        answered = Some(question);
                    }
                    Some(_) => sleep(RETRY).await,
                    None => sleep(POLL).await,
                }
            }
        };
        join_all((0..self.archives.len()).map(keep_asking)).await;
        std::future::pending().await
    }

    /// Any one mark shows that its block was signed, whatever has become of the archive's other files.
    async fn note_marks(&self, archive: usize) -> io::Result<()> {
        let mut outcome = Ok(());
        for place in 0..=self.base.genesis().ledger.len() {
            match self.get(archive, Key::Mark(place)).await {
                Ok(bytes) => {
                    let mark = bytes.and_then(|bytes| Mark::try_from_slice(&bytes).ok());
                    let own = &mut self.seen.findings.lock()[self.me].marked;
                    *own = mark.map_or(0, |mark| mark.height).max(*own);
                }
                // No replica has written that.
                Err(error) if error.kind() == io::ErrorKind::InvalidData => {}
                Err(error) => outcome = Err(error),
            }
        }
        outcome
    }
}

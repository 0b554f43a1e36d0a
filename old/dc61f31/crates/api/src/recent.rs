//! What a gateway remembers of its own submissions: the saved answers that its log may still lack, and when each
//! transaction reached each stage.
//!
//! The saving path only appends here. A reader copies a few pointers under the lock, and searches without it.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{Arc, Mutex},
    time::Duration,
};

use rustc_hash::FxHashSet;
use tidewater_client::wire::{Stage, StageTime};
use tidewater_protocol::Ticket;
use tidewater_rules::{Hash, Lengths, Level, Promise, Slot};
use tidewater_store::Log;

use crate::{
    answers::{Placement, unix_us},
    gap::Gap,
};

/// A transaction takes two notes of 64 bytes, so these 8 MiB last 100 s at a gateway's even share of the peak.
const MAX_CHUNKS: usize = 128;
const CHUNK_NOTES: usize = 1024;
/// Placements are dropped once they are final. This many is about a minute of fragments at peak.
const MAX_PLACEMENTS: usize = 16_384;
/// About an hour of checkpoints and blocks.
const MAX_MILESTONES: usize = 4096;
/// The saved length changes with every fragment, and only the higher levels are of interest.
const LOG_PAUSE: Duration = Duration::from_millis(20);

#[derive(Clone, Copy)]
enum Step {
    Received {
        id: Hash,
        expiry: Slot,
    },
    Placed(Stage),
    /// It was refused, or was in the log before it came.
    Dismissed,
}

#[derive(Clone, Copy)]
struct Note {
    ticket: Ticket,
    unix_us: u64,
    step: Step,
}

#[derive(Clone, Default)]
struct Notes {
    full: VecDeque<Arc<Vec<Note>>>,
    open: Vec<Note>,
}

/// The lengths of the log, when its final or its settled length had just changed.
struct Milestone {
    lengths: Lengths,
    unix_us: u64,
}

#[derive(Default)]
pub(crate) struct Recent {
    notes: Mutex<Notes>,
    placements: Mutex<VecDeque<Arc<Placement>>>,
    milestones: Mutex<VecDeque<Milestone>>,
    pub gap: Gap,
}

/// What the notes have on one transaction.
#[derive(Default)]
pub(crate) struct Submission {
    pub expiry: Option<Slot>,
    /// Those of the first submission that the gateway took, up to saved.
    pub stages: Vec<StageTime>,
}

impl Recent {
    pub fn at_start() -> Recent {
        Recent { gap: Gap::at_start(), ..Recent::default() }
    }

    fn note(&self, steps: impl IntoIterator<Item = (Ticket, Step)>) {
        let unix_us = unix_us();
        let notes = &mut *self.notes.lock().unwrap();
        for (ticket, step) in steps {
            notes.open.push(Note { ticket, unix_us, step });
            if notes.open.len() == CHUNK_NOTES {
                if notes.full.len() == MAX_CHUNKS {
                    notes.full.pop_front();
                }
                let chunk = std::mem::replace(&mut notes.open, Vec::with_capacity(CHUNK_NOTES));
                notes.full.push_back(Arc::new(chunk));
            }
        }
    }

    pub fn received(&self, submissions: &[tidewater_protocol::Submission]) {
        self.note(submissions.iter().map(|tidewater_protocol::Submission { ticket, transaction, .. }| {
            (*ticket, Step::Received { id: transaction.id(), expiry: transaction.fields().expiry() })
        }));
    }

    pub fn dismissed(&self, tickets: impl IntoIterator<Item = Ticket>) {
        self.note(tickets.into_iter().map(|ticket| (ticket, Step::Dismissed)));
    }

    /// Must be called before the answers leave.
    pub fn placed(&self, tickets: &[(Ticket, u32)], placement: &Arc<Placement>) {
        let stage = if placement.backing.level() == Level::Signed { Stage::Signed } else { Stage::Saved };
        if stage == Stage::Saved {
            let mut placements = self.placements.lock().unwrap();
            if placements.len() == MAX_PLACEMENTS {
                placements.pop_front();
            }
            placements.push_back(placement.clone());
        }
        self.note(tickets.iter().map(|(ticket, _)| (*ticket, Step::Placed(stage))));
    }

    /// The saved answers that are not known to be final, oldest first.
    pub fn answers(&self) -> SavedAnswers {
        SavedAnswers(self.placements.lock().unwrap().clone())
    }

    pub fn submission(&self, id: &Hash) -> Submission {
        let notes = self.notes.lock().unwrap().clone();
        let mut found = Submission::default();
        let mut tickets = FxHashSet::default();
        let mut own: Vec<&Note> = Vec::new();
        for note in notes.full.iter().flat_map(|chunk| chunk.iter()).chain(&notes.open) {
            match note.step {
                Step::Received { id: other, expiry } if other == *id => {
                    found.expiry = Some(expiry);
                    tickets.insert(note.ticket);
                    own.push(note);
                }
                Step::Placed(_) if tickets.contains(&note.ticket) => own.push(note),
                Step::Dismissed => drop(tickets.remove(&note.ticket)),
                Step::Received { .. } | Step::Placed(_) => {}
            }
        }
        let mut first_times = BTreeMap::new();
        for note in own.into_iter().filter(|note| tickets.contains(&note.ticket)) {
            let stage = if let Step::Placed(stage) = note.step { stage } else { Stage::Received };
            first_times.entry(stage).or_insert(note.unix_us);
        }
        found.stages = first_times.into_iter().map(|(stage, unix_us)| StageTime { stage, unix_us }).collect();
        found
    }

    /// When the log's entry `index` became final and settled, as far as that is remembered. Neither is before its answer
    /// left at `saved_us`, which the log may have overtaken.
    pub fn later_stages(&self, index: u64, saved_us: u64) -> Vec<StageTime> {
        let milestones = self.milestones.lock().unwrap();
        let reached = |(level, stage)| {
            let place = milestones.partition_point(|milestone| milestone.lengths.at(level) <= index);
            let milestone = milestones.get(place).filter(|_| place > 0)?;
            Some(StageTime { stage, unix_us: milestone.unix_us.max(saved_us) })
        };
        [(Level::Final, Stage::Final), (Level::Settled, Stage::Settled)].into_iter().filter_map(reached).collect()
    }

    /// Notes when the log's higher levels grow, and drops the answers that the final log has made needless.
    pub async fn follow(&self, log: &Log) {
        let mut changes = log.watch();
        loop {
            let lengths = changes.borrow_and_update().entries;
            self.reach(lengths);
            tokio::time::sleep(LOG_PAUSE).await;
            if changes.wait_for(|now| now.entries != lengths).await.is_err() {
                return;
            }
        }
    }

    fn reach(&self, lengths: Lengths) {
        let mut milestones = self.milestones.lock().unwrap();
        let is_same =
            |last: &Milestone| last.lengths.finalized == lengths.finalized && last.lengths.settled == lengths.settled;
        if milestones.back().is_some_and(is_same) {
            return;
        }
        if milestones.len() == MAX_MILESTONES {
            milestones.pop_front();
        }
        milestones.push_back(Milestone { lengths, unix_us: unix_us() });
        let is_final = |placement: &mut Arc<Placement>| placement.fragment.end_index() <= lengths.finalized;
        // Each is freed after the lock is released, so that the saving path does not wait for that.
        let take_final = || self.placements.lock().unwrap().pop_front_if(is_final);
        std::iter::from_fn(take_final).for_each(drop);
    }
}

pub(crate) struct SavedAnswers(VecDeque<Arc<Placement>>);

impl SavedAnswers {
    /// The latest promise for a transaction.
    pub fn find(&self, id: Hash) -> Option<Promise> {
        self.0.iter().rev().find_map(|placement| Some(placement.promise(id, placement.tree.offset_of(&id)? as u32)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_stage_comes_before_an_answer_that_the_final_log_has_overtaken() {
        let recent = Recent::default();
        (0..2).for_each(|length| recent.reach(Lengths { saved: length, finalized: length, settled: length }));
        let saved_us = unix_us() + 1_000_000;
        assert_eq!(Vec::from_iter(recent.later_stages(0, saved_us).iter().map(|stage| stage.unix_us)), [saved_us; 2]);
    }
}

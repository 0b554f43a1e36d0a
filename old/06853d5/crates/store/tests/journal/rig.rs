//! A store and its model, side by side.

use std::{
    path::Path,
    sync::{Arc, mpsc},
    time::Duration,
};

use rand::{RngExt, rngs::StdRng};
use tidewater_faultdisk::FaultDisk;
use tidewater_rules::{Backing, Fragment, Header, Level, Recovered, Segment, VALIDITY_SLOTS, merkle};
use tidewater_store::{Log, Notice, Options, ReadError, Store, Writer};

use crate::model::{Model, Step, chain};

pub struct Rig {
    pub writer: Writer,
    pub log: Log,
    pub disk: Arc<FaultDisk>,
    notices: mpsc::Receiver<Notice>,
}

/// Small enough that a few hundred records reach every tier.
pub fn small() -> Options {
    Options { segment_bytes: 30_000, cache_bytes: 10_000, ..Options::default() }
}

impl Rig {
    pub fn open(dir: &Path, options: &Options) -> (Rig, Recovered) {
        let disk = FaultDisk::new();
        disk.set_volatile(true);
        let (writer, log, recovered) = Store::open(dir, &chain(), options.clone(), disk.clone()).unwrap();
        let (sender, notices) = mpsc::channel();
        writer.on_notice(move |notice| drop(sender.send(notice)));
        (Rig { writer, log, disk, notices }, recovered)
    }

    pub fn notice(&self) -> Notice {
        self.notices.recv_timeout(Duration::from_secs(60)).expect("the writer says nothing")
    }

    /// Whether all steps so far reached the disk at the first attempt.
    pub fn sync(&self, model: &Model) -> bool {
        self.writer.sync(model.steps.len() as u64);
        self.notice() == Notice::Synced(model.steps.len() as u64)
    }

    pub fn apply(&self, model: &mut Model, step: Step) {
        let (before, old) = (self.log.lengths(), model.log[model.finalized..model.saved()].to_vec());
        match step.clone() {
            Step::Record(record) => self.writer.append(record),
            Step::Settle(block) => self.log.settle(block).unwrap(),
            Step::StartFrom(checkpoint) => drop(self.writer.start_from(checkpoint).unwrap()),
            Step::LoseVotes => {}
        }
        model.apply(step);
        assert_eq!(self.lengths(), model.lengths());
        assert_eq!(*self.log.watch().borrow(), self.log.lengths());
        let saved = &model.log[..model.saved()];
        let kept = |old: &&Arc<Fragment>| saved.iter().rev().any(|new| new.id() == old.id());
        let taken_back = old.iter().filter(|old| old.header().count > 0).find(|old| !kept(old));
        assert_eq!(self.log.rewound_since(before.rewinds), taken_back.map(|old| old.header().first_index));
    }

    pub fn grow(&self, model: &mut Model, rng: &mut StdRng, steps: usize) {
        for _ in 0..steps {
            let step = model.random_step(rng);
            self.apply(model, step);
        }
    }

    pub fn lengths(&self) -> [u64; 3] {
        let lengths = self.log.lengths();
        [lengths.saved, lengths.finalized, lengths.settled]
    }

    pub fn check_replay(&self, model: &Model) {
        let from = model.checkpoint.header.slot.saturating_sub(VALIDITY_SLOTS);
        let expected = model.log[..model.finalized].iter().filter(|fragment| fragment.header().slot >= from);
        let replayed: Vec<_> = self.log.replay().map(|fragment| fragment.unwrap().id()).collect();
        assert_eq!(replayed, expected.map(|fragment| fragment.id()).collect::<Vec<_>>());
    }

    /// Holds random reads against the model. Only a `damaged` store may fail to hold what it has not pruned.
    pub fn check_reads(&self, model: &Model, rng: &mut StdRng, damaged: bool) {
        let (log, saved) = (&self.log, model.saved());
        let size = |fragments: &[Arc<Fragment>]| fragments.iter().map(|f| f.size() as u64).sum::<u64>();
        assert_eq!(log.backlog_bytes(), size(&model.log[model.settled..saved]));
        assert_eq!(log.promise(model.lengths()[0], Level::Saved), Err(ReadError::NotYet));
        for _ in 0..if saved > 0 { 12 } else { 0 } {
            let n = rng.random_range(0..saved);
            let (header, max_bytes) = (model.log[n].header().header, rng.random_range(0..20_000));
            // Pruning goes on meanwhile, and a block's path needs all of its fragments.
            let excused = |error, from: usize| {
                let pruned =
                    log.first_index() > model.origin.end_index() && log.first_index() >= model.header(from).end_index();
                assert!(error == ReadError::NotHeld && (damaged || pruned), "{error:?} at fragment {n}");
            };
            let after = model.header(n).position();
            match log.read_after(after, max_bytes) {
                Ok(segment) => check_served(model, n, &segment),
                Err(error) => excused(error, n),
            }
            match log.batch_after(after, max_bytes) {
                Ok(segment) if n >= model.finalized => assert!(segment.fragments.is_empty()),
                Ok(segment) => check_covered(model, n, &segment, true),
                Err(error) => excused(error, n),
            }
            if header.count == 0 {
                continue;
            }
            let offset = rng.random_range(0..header.count as usize);
            let (id, index) = (model.log[n].entries().ids()[offset], header.first_index + offset as u64);
            match log.find(&id) {
                Ok(Some(found)) => assert_eq!(found, index),
                Ok(None) => assert!(index < log.first_index()),
                Err(error) => excused(error, n),
            }
            for (level, end) in
                [(Level::Saved, saved), (Level::Final, model.finalized), (Level::Settled, model.settled)]
            {
                match log.read(index, max_bytes, level) {
                    Ok(segment) if n >= end => assert!(segment.fragments.is_empty()),
                    Ok(segment) => check_covered(model, n, &segment, level > Level::Saved),
                    Err(error) => excused(error, n),
                }
                match log.promise(index, level) {
                    Ok(promise) => {
                        assert_eq!((promise.id, promise.index, promise.fragment.header), (id, index, header));
                        assert!(n < end && promise.level() >= level && promise.check_inclusion().is_ok());
                        check_backing(model, n, level, &promise.backing);
                    }
                    Err(ReadError::NotYet) => assert!(n >= end),
                    Err(error) => excused(error, if level == Level::Settled { 0 } else { n }),
                }
            }
        }
    }
}

fn check_run(model: &Model, first: usize, segment: &Segment) {
    let ids = |fragments: &[Arc<Fragment>]| fragments.iter().map(|fragment| fragment.id()).collect::<Vec<_>>();
    assert_eq!(ids(&segment.fragments), ids(&model.log[first..][..segment.fragments.len()]));
    assert!(segment.certificates.is_sorted_by_key(|certificate| certificate.position()));
}

fn check_served(model: &Model, first: usize, segment: &Segment) {
    check_run(model, first, segment);
    assert_eq!(segment.fragments.is_empty(), first >= model.finalized);
    let count =
        |set: &std::collections::HashSet<_>| segment.fragments.iter().filter(|f| set.contains(&f.id().hash)).count();
    assert_eq!(segment.certificates.len(), count(&model.receipts) + count(&model.checkpoints));
    if let Some(last) = segment.certificates.last() {
        assert_eq!(last.header, *segment.fragments.last().unwrap().header());
    }
}

fn check_covered(model: &Model, first: usize, segment: &Segment, checkpoint: bool) {
    check_run(model, first, segment);
    let last = segment.certificates.last().unwrap();
    assert_eq!(last.header, *segment.fragments.last().unwrap().header());
    assert!(!checkpoint || (last.is_checkpoint() && segment.certificates.len() == 1));
    assert!(segment.certificates.iter().all(|c| segment.fragments.iter().any(|f| *f.header() == c.header)));
    assert!(segment.fragments.iter().all(|f| segment.certificates.iter().any(|c| c.covers(f.header()))));
}

fn check_backing(model: &Model, n: usize, level: Level, backing: &Backing) {
    let header = model.log[n].header().header;
    match backing {
        Backing::None => panic!("no backing"),
        Backing::Block { block, offset, path } => {
            let (root, count) = (&block.value.fragments_root, block.value.fragment_count as usize);
            assert!(merkle::includes(root, count, *offset as usize, &header.hash(), path));
        }
        Backing::Certificate { links, certificate } => {
            let backs = |later: &Arc<Fragment>| {
                let receipts = model.receipts.contains(&later.id().hash) && later.header().slot == header.slot;
                model.checkpoints.contains(&later.id().hash) || (receipts && level == Level::Saved)
            };
            let nearest = n + model.log[n..].iter().position(backs).unwrap();
            assert!(certificate.header == *model.log[nearest].header() && certificate.covers(&header));
            let between: Vec<Header> = model.log[n..nearest].iter().skip(1).map(|f| f.header().header).collect();
            assert_eq!(*links, between);
        }
    }
}

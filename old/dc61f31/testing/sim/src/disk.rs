//! A node's journal in memory, and the log that a reader would get from it.

use std::sync::Arc;

use foldhash::HashMap;
use tidewater_rules::{
    Certificate, ChainId, Fragment, Hash, Header, Position, Record, Recovered, Segment, Slot, Votes,
};

use crate::folders::Folder;

#[derive(Clone)]
pub struct Disk {
    /// Each with the time at which it was written.
    journal: Vec<(u64, Record)>,
    /// How many records [`Disk::compact`] has taken out of it. They still count in every length.
    forgotten: usize,
    synced: usize,
    /// Its length at the last backup.
    pub backed_up: usize,
    pub folder: Folder,
    genesis: Arc<Certificate>,
    fragments: HashMap<Hash, Arc<Fragment>>,
    /// The final log, and its checkpoints.
    pub log: Vec<Arc<Fragment>>,
    pub checkpoints: Vec<Arc<Certificate>>,
}

fn checkpoint_in(record: &Record) -> Option<Position> {
    match record {
        Record::Certificate(certificate) if certificate.is_checkpoint() => Some(certificate.position()),
        _ => None,
    }
}

/// Whether a recovery from the checkpoint at `root` reads a record.
fn matters_above(root: Position, record: &Record) -> bool {
    match record {
        Record::Fragment(fragment) => fragment.id().position > root,
        Record::Certificate(certificate) => certificate.position() > root,
        Record::Witnessed(id) => id.position.slot >= root.slot,
        Record::Votes(_) => true,
    }
}

impl Disk {
    /// A disk as a first boot leaves it.
    pub fn initialised(chain: &ChainId) -> Disk {
        let (journal, genesis) = (vec![(0, Record::Votes(Votes::default()))], Arc::new(Certificate::genesis(chain)));
        let (fragments, log, checkpoints) = Default::default();
        Disk {
            journal,
            forgotten: 0,
            synced: 1,
            backed_up: 1,
            folder: Folder::default(),
            genesis,
            fragments,
            log,
            checkpoints,
        }
    }

    pub fn len(&self) -> usize {
        self.forgotten + self.journal.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn synced(&self) -> usize {
        self.synced
    }

    pub fn sync_up_to(&mut self, len: usize) {
        self.synced = self.synced.max(len);
    }

    pub fn len_at(&self, time: u64) -> usize {
        self.forgotten + self.journal.partition_point(|(written, _)| *written <= time)
    }

    pub fn fragment(&self, hash: &Hash) -> Option<&Arc<Fragment>> {
        self.fragments.get(hash)
    }

    /// Whether it has synced a certificate on this fragment.
    pub fn has_receipts(&self, header: &Header) -> bool {
        let mut synced = self.journal[..self.synced - self.forgotten].iter();
        synced.any(|(_, record)| matches!(record, Record::Certificate(found) if found.header.header == *header))
    }

    pub fn checkpoint(&self) -> &Arc<Certificate> {
        self.checkpoints.last().unwrap_or(&self.genesis)
    }

    /// Fails if the record breaks what a real store relies on.
    pub fn append(&mut self, time: u64, record: Record) -> Result<(), &'static str> {
        match &record {
            Record::Fragment(fragment) => {
                let parent = fragment.header().parent;
                if !self.fragments.contains_key(&parent) && parent != self.genesis.header.hash() {
                    return Err("a fragment was stored before its parent");
                }
                self.fragments.insert(fragment.id().hash, fragment.clone());
            }
            Record::Certificate(certificate) => {
                let mut next = self.fragments.get(&certificate.header.hash()).ok_or("a certificate has no fragment")?;
                if certificate.is_checkpoint() {
                    let (last, start) = (self.checkpoint().header.hash(), self.log.len());
                    self.log.push(next.clone());
                    while next.header().parent != last {
                        next = self.fragments.get(&next.header().parent).ok_or("a checkpoint leaves the final log")?;
                        self.log.push(next.clone());
                    }
                    self.log[start..].reverse();
                    self.checkpoints.push(certificate.clone());
                }
            }
            Record::Witnessed(id) if !self.fragments.contains_key(&id.hash) => return Err("a receipt has no fragment"),
            Record::Witnessed(_) | Record::Votes(_) => {}
        }
        self.journal.push((time, record));
        Ok(())
    }

    /// Loses all but the first `len` records. A cut among forgotten records loses them all.
    pub fn truncate(&mut self, len: usize) {
        if len < self.forgotten {
            (self.journal, self.forgotten, self.checkpoints) = Default::default();
        } else {
            let lost = self.journal.drain(self.journal.len().min(len - self.forgotten)..);
            self.checkpoints
                .truncate(self.checkpoints.len() - lost.filter_map(|(_, lost)| checkpoint_in(&lost)).count());
        }
        let root = self.checkpoints.last().map(|checkpoint| checkpoint.position());
        self.log.truncate(self.log.partition_point(|fragment| Some(fragment.id().position) <= root));
        self.index_fragments();
        self.synced = self.len();
    }

    /// Loses every record that tells of `slot` or a later one.
    pub fn erase_from(&mut self, slot: Slot) {
        self.journal.retain(|(_, record)| match record {
            Record::Fragment(fragment) => fragment.header().slot < slot,
            Record::Certificate(certificate) => certificate.header.slot < slot,
            Record::Witnessed(id) => id.position.slot < slot,
            Record::Votes(votes) => votes.wished.max(votes.bound()) < slot,
        });
        self.checkpoints.retain(|checkpoint| checkpoint.header.slot < slot);
        self.truncate(self.len());
    }

    /// Forgets the synced records that no recovery would read. The final log stays.
    pub fn compact(&mut self) {
        let later = self.journal.split_off(self.synced - self.forgotten);
        if let Some(root) = self.journal.iter().rev().find_map(|(_, record)| checkpoint_in(record)) {
            self.journal.retain(|(_, record)| matters_above(root, record));
            self.forgotten = self.synced - self.journal.len();
        }
        self.journal.extend(later);
        self.index_fragments();
    }

    fn index_fragments(&mut self) {
        let in_journal = self.journal.iter().filter_map(|(_, record)| match record {
            Record::Fragment(fragment) => Some(fragment),
            _ => None,
        });
        self.fragments = in_journal.chain(self.log.last()).map(|found| (found.id().hash, found.clone())).collect();
    }

    /// A ticket holds until there are newer votes.
    pub fn ticket(&self) -> Option<Hash> {
        let (ticket, marked) = self.folder.ticket?;
        (!self.has_votes_from(marked)).then_some(ticket)
    }

    pub fn has_votes_from(&self, place: usize) -> bool {
        let mut since = self.journal.iter().skip(place.saturating_sub(self.forgotten));
        since.any(|(_, record)| matches!(record, Record::Votes(_)))
    }

    pub fn recover(&self) -> Recovered {
        let root = self.checkpoint().position();
        let mut recovered = Recovered {
            checkpoint: self.checkpoint().clone(),
            records: Vec::new(),
            votes: None,
            ticket: self.ticket(),
            notes: self.folder.notes(),
        };
        for (_, record) in &self.journal {
            match record {
                Record::Votes(votes) => recovered.votes = Some(votes.clone()),
                _ if matters_above(root, record) => recovered.records.push(record.clone()),
                _ => {}
            }
        }
        recovered
    }

    /// Where the saved log ends.
    pub fn end(&self) -> Position {
        let certified = self.journal.iter().filter_map(|(_, record)| match record {
            Record::Certificate(certificate) => Some(certificate.position()),
            _ => None,
        });
        certified.fold(self.checkpoint().position(), Position::max)
    }

    /// The log above `after` as far as the last receipts, which no checkpoint covers yet.
    pub fn read_unfinal(&self, after: Position) -> Option<Segment> {
        let last = self.journal.iter().rev().find_map(|(_, record)| match record {
            Record::Certificate(certificate) => Some(certificate),
            _ => None,
        });
        let last = last.filter(|last| last.position() > self.checkpoint().position().max(after))?;
        let parent = |child: &&Arc<Fragment>| self.fragments.get(&child.header().parent);
        let ancestry = std::iter::successors(self.fragments.get(&last.header.hash()), parent);
        let mut fragments: Vec<_> = ancestry.take_while(|fragment| fragment.id().position > after).cloned().collect();
        fragments.reverse();
        Some(Segment { fragments, certificates: vec![last.clone()] })
    }

    /// The final log above `after`, through at most `checkpoints` checkpoints.
    pub fn read_after(&self, after: Position, checkpoints: usize) -> Segment {
        let later = self.checkpoints.iter().filter(|checkpoint| checkpoint.position() > after);
        let certificates: Vec<_> = later.take(checkpoints).cloned().collect();
        let end = certificates.last().map_or(after, |last| last.position());
        let place = |position| self.log.partition_point(|fragment| fragment.id().position <= position);
        Segment { fragments: self.log[place(after)..place(end)].to_vec(), certificates }
    }
}

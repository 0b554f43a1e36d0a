//! A node's journal in memory, and the log that a reader would get from it.

use std::sync::Arc;

use foldhash::HashMap;
use tidewater_rules::{Certificate, ChainId, Fragment, Hash, Position, Record, Recovered, Segment, Votes};

pub struct Disk {
    /// Each with the time at which it was written.
    journal: Vec<(u64, Record)>,
    synced: usize,
    genesis: Arc<Certificate>,
    fragments: HashMap<Hash, Arc<Fragment>>,
    /// The final log, and its checkpoints.
    pub log: Vec<Arc<Fragment>>,
    pub checkpoints: Vec<Arc<Certificate>>,
}

impl Disk {
    /// A disk as a first boot leaves it.
    pub fn initialised(chain: &ChainId) -> Disk {
        let (journal, genesis) = (vec![(0, Record::Votes(Votes::default()))], Arc::new(Certificate::genesis(chain)));
        Disk { journal, synced: 1, genesis, fragments: HashMap::default(), log: Vec::new(), checkpoints: Vec::new() }
    }

    pub fn len(&self) -> usize {
        self.journal.len()
    }

    pub fn synced(&self) -> usize {
        self.synced
    }

    pub fn sync_up_to(&mut self, len: usize) {
        self.synced = self.synced.max(len);
    }

    pub fn len_at(&self, time: u64) -> usize {
        self.journal.partition_point(|(written, _)| *written <= time)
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

    /// Loses all but the first `len` records.
    pub fn truncate(&mut self, len: usize) {
        let kept = std::mem::take(&mut self.journal).into_iter().take(len);
        (self.fragments, self.log, self.checkpoints) = Default::default();
        for (time, record) in kept {
            self.append(time, record).expect("it was accepted before");
        }
        self.synced = self.len();
    }

    pub fn recover(&self) -> Recovered {
        let root = self.checkpoint().position();
        let mut recovered = Recovered { checkpoint: self.checkpoint().clone(), records: Vec::new(), votes: None };
        for (_, record) in &self.journal {
            let is_needed = match record {
                Record::Fragment(fragment) => fragment.id().position > root,
                Record::Certificate(certificate) => certificate.position() > root,
                Record::Witnessed(id) => id.position.slot >= root.slot,
                Record::Votes(votes) => {
                    recovered.votes = Some(votes.clone());
                    false
                }
            };
            recovered.records.extend(is_needed.then(|| record.clone()));
        }
        recovered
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

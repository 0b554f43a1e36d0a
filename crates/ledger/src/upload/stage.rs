//! The pieces that have arrived and are in no batch yet.
//!
//! They form a tree on the inbox's tip. Only a checkpoint shows which branch is the log, so a liar's pieces lie beside the
//! true ones, and a poster picks the branch that its own log has.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use parking_lot::Mutex;
use tidewater_inbox::{BatchSummary, Rejection};
use tidewater_rules::{FragmentId, GatewayId, Hash, Header};
use tokio::sync::watch;

use crate::archive::Piece;

/// The memory that the stage may take, which alone bounds a batch: four million fragments, or 250 GiB in pieces of 2 MiB.
const MAX_WEIGHT: usize = 128 << 20;
const PART_WEIGHT: usize = 1 << 10;

/// A checked piece.
pub struct Part {
    pub summary: BatchSummary,
    pub piece: Piece,
    /// Whether it ends on a checkpoint, and carries it.
    pub ends: bool,
    pub poster: GatewayId,
    pub admitted_ms: u64,
    /// The replicas that have synced it, each with the number of its starts by then.
    pub holders: Mutex<BTreeMap<usize, u64>>,
    /// Whether its storing has ended. If that has failed, it has left the stage.
    pub stored: watch::Sender<bool>,
}

impl Part {
    fn weight(&self) -> usize {
        PART_WEIGHT + self.summary.fragments.len() * size_of::<Hash>()
    }
}

#[derive(Default)]
pub struct Stage {
    tip: Option<Header>,
    /// By last fragment. Each follows the tip or another.
    parts: BTreeMap<FragmentId, Arc<Part>>,
}

impl Stage {
    pub fn move_to(&mut self, tip: Header) {
        if self.tip.replace(tip) != Some(tip) {
            self.retain(|_| true);
        }
    }

    /// Also drops whatever is no longer joined to the tip.
    pub fn retain(&mut self, keep: impl Fn(&Arc<Part>) -> bool) {
        let mut joined = BTreeSet::from_iter(self.tip.map(|tip| tip.hash()));
        self.parts.retain(|id, part| keep(part) && joined.contains(&part.summary.parent) && joined.insert(id.hash));
    }

    /// The parts from the tip up to the fragment with this hash. `None` if they are not here.
    pub fn run(&self, mut hash: Hash) -> Option<Vec<Arc<Part>>> {
        let mut run = Vec::new();
        for (id, part) in self.parts.iter().rev() {
            if id.hash == hash {
                hash = part.summary.parent;
                run.push(part.clone());
            }
        }
        run.reverse();
        (hash == self.tip?.hash()).then_some(run)
    }

    /// The longest run that ends on a checkpoint and is stored.
    pub fn batch(&self) -> Option<Vec<Arc<Part>>> {
        let runs = self.parts.iter().rev().filter(|(_, part)| part.ends).filter_map(|(id, _)| self.run(id.hash));
        { runs }.find(|run| run.iter().all(|part| *part.stored.borrow()))
    }

    /// The tip, and then the highest end that each gateway has brought, so that a liar's cannot hide the others'.
    pub fn starts(&self) -> Vec<Header> {
        let ends: BTreeMap<_, _> = self.parts.values().map(|part| (part.poster, part.summary.tip)).collect();
        self.tip.into_iter().chain(ends.into_values()).collect()
    }

    pub fn parts(&self) -> impl Iterator<Item = &Arc<Part>> {
        self.parts.values()
    }

    /// Gives the part that stands for it on the stage, and whether that is this one.
    pub fn add(&mut self, part: Part) -> Result<(Arc<Part>, bool), Rejection> {
        let (id, tip) = (part.summary.tip.id(), self.tip.expect("the stage has been given the tip").id());
        if id.position <= tip.position {
            return Err(Rejection::AlreadySettled);
        }
        let before = self.run(part.summary.parent).ok_or(Rejection::Disconnected { tip })?;
        if before.last().is_some_and(|last| last.piece.last >= part.piece.id.first) {
            return Err(Rejection::Invalid("the piece does not follow the one before".into()));
        }
        if let Some(known) = self.parts.get(&id).filter(|known| known.ends || !part.ends) {
            return Ok((known.clone(), false));
        }
        let part = Arc::new(part);
        self.parts.insert(id, part.clone());
        self.make_room();
        Ok((part, true))
    }

    fn make_room(&mut self) {
        let mut weights = BTreeMap::<GatewayId, usize>::new();
        self.parts.values().for_each(|part| *weights.entry(part.poster).or_default() += part.weight());
        if weights.values().sum::<usize>() > MAX_WEIGHT {
            let heaviest = weights.into_iter().max_by_key(|(_, weight)| *weight).map(|(poster, _)| poster);
            self.retain(|part| Some(part.poster) != heaviest);
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewater_rules::{ChainId, Slot};

    use super::*;
    use crate::archive::PieceId;

    #[test]
    fn a_stretch_of_gigabytes_becomes_a_batch() {
        let (mut stage, mut last) = (Stage::default(), Header::genesis(&ChainId::new(Hash::ZERO)));
        stage.move_to(last);
        for sequence in 0..1_000 {
            let tip = Header { slot: Slot(1), sequence, parent: last.hash(), ..last };
            let (fragments, opened, signers) = (vec![tip.hash()], Vec::new(), BTreeSet::new());
            let summary =
                BatchSummary { slot: Slot(1), bytes: 2 << 20, parent: tip.parent, fragments, tip, opened, signers };
            let id = PieceId { first: tip.position(), digest: Hash::ZERO };
            let piece = Piece { id, last: tip.position(), end_index: 0, fragments: 1 };
            let (ends, holders, stored) = (sequence == 999, Mutex::default(), watch::Sender::new(true));
            stage.add(Part { summary, piece, ends, poster: 0, admitted_ms: 0, holders, stored }).unwrap();
            last = tip;
        }
        assert_eq!(stage.batch().unwrap().len(), 1_000);
    }
}

//! The pieces that have arrived and are in no batch yet.
//!
//! They come in any order and from any gateway. Only a checkpoint shows which are the log, so a liar's pieces lie beside the
//! true ones. Each counts against its gateway's quota until it is posted, or until the settled log has passed its start, which
//! is when every replica removes its file.

use std::{
    collections::{BTreeMap, HashMap},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
};

use parking_lot::Mutex;
use tidewater_inbox::BatchSummary;
use tidewater_ledger_client::{Run, Span};
use tidewater_rules::{Certificate, GatewayId, Hash, Header, Position};

use crate::files::{Piece, PieceId};

/// The least that a piece and a fragment cost, which bounds the files and the memory that a quota can take.
const PIECE_COST: u64 = 64 << 10;
const FRAGMENT_COST: u64 = 1 << 10;
/// How many of each gateway's runs are listed, from the lowest.
const LISTED_RUNS: usize = 32;

/// A checked piece.
pub struct Part {
    pub summary: BatchSummary,
    pub piece: Piece,
    pub span: Span,
    /// The one that it ends on.
    pub checkpoint: Option<Arc<Certificate>>,
    pub gateway: GatewayId,
    pub offered_ms: u64,
    /// The replicas that have synced it, each with the number of its starts by then.
    pub holders: Mutex<BTreeMap<usize, u64>>,
    /// Whether they have been a majority.
    pub is_stored: AtomicBool,
}

pub fn cost(bytes: u64, fragments: u32) -> u64 {
    bytes.max(PIECE_COST).max(u64::from(fragments) * FRAGMENT_COST)
}

impl Part {
    pub fn cost(&self) -> u64 {
        cost(self.summary.bytes, self.piece.fragments)
    }
}

#[derive(Default)]
pub struct Stage {
    /// By first position.
    parts: BTreeMap<PieceId, Arc<Part>>,
    used: HashMap<GatewayId, u64>,
}

impl Stage {
    pub fn get(&self, id: &PieceId) -> Option<&Arc<Part>> {
        self.parts.get(id)
    }

    /// False if it has the piece already.
    pub fn add(&mut self, part: Arc<Part>) -> bool {
        let is_new = !self.parts.contains_key(&part.piece.id);
        if is_new {
            *self.used.entry(part.gateway).or_default() += part.cost();
            self.parts.insert(part.piece.id, part);
        }
        is_new
    }

    pub fn remove(&mut self, id: &PieceId) {
        if let Some(part) = self.parts.remove(id) {
            *self.used.entry(part.gateway).or_default() -= part.cost();
            self.used.retain(|_, used| *used > 0);
        }
    }

    pub fn expire(&mut self, settled: Position) {
        while let Some(id) = self.parts.keys().next().copied().filter(|id| id.first <= settled) {
            self.remove(&id);
        }
    }

    /// Half of a quota is kept for pieces that join the tip, so that those beyond a gap cannot keep it from being filled.
    pub fn has_room(&self, tip: &Header, (gateway, span): (GatewayId, &Span), cost: u64, quota: u64) -> bool {
        let used = self.used.get(&gateway).copied().unwrap_or(0);
        let joins = || span.parent == tip.hash() || self.joined(tip, |_| true).contains_key(&span.parent);
        used + cost <= quota / 2 || (used + cost <= quota || used == 0) && joins()
    }

    pub fn after(&self, tip: &Header) -> impl DoubleEndedIterator<Item = &Arc<Part>> {
        let tip = tip.position();
        self.parts.values().filter(move |part| part.span.first > tip)
    }

    /// The usable parts to which such parts lead from the tip, by their last fragments.
    fn joined(&self, tip: &Header, is_usable: impl Fn(&Part) -> bool) -> HashMap<Hash, &Arc<Part>> {
        let (mut joined, start) = (HashMap::new(), tip.hash());
        for part in self.after(tip).filter(|part| is_usable(part)) {
            if part.span.parent == start || joined.contains_key(&part.span.parent) {
                joined.entry(part.span.last.hash).or_insert(part);
            }
        }
        joined
    }

    /// The longest way from the tip to a checkpoint that `is_wanted`, over stored pieces whose offer `is_timely`.
    pub fn batch(
        &self,
        tip: &Header,
        is_timely: impl Fn(u64) -> bool,
        is_wanted: impl Fn(&Arc<Certificate>) -> bool,
    ) -> Option<Vec<Arc<Part>>> {
        let is_usable = |part: &Part| part.is_stored.load(SeqCst) && is_timely(part.offered_ms);
        let (joined, start) = (self.joined(tip, is_usable), tip.hash());
        let ends = self.after(tip).filter(|part| {
            let is_joined = part.span.parent == start || joined.contains_key(&part.span.parent);
            is_joined && is_usable(part) && part.checkpoint.as_ref().is_some_and(&is_wanted)
        });
        let last = ends.max_by_key(|part| part.piece.last)?;
        let back = std::iter::successors(Some(last), |part| joined.get(&part.span.parent).copied());
        let mut parts = Vec::from_iter(back.cloned());
        parts.reverse();
        Some(parts)
    }

    /// Each gateway's own, so that a liar's cannot hide the others'.
    pub fn runs(&self, tip: &Header) -> Vec<Run> {
        let mut runs = BTreeMap::<GatewayId, Vec<Span>>::new();
        for part in self.after(tip) {
            let spans = runs.entry(part.gateway).or_default();
            if let Some(span) = spans.iter_mut().find(|span| span.last.hash == part.span.parent && !span.ends_batch) {
                (span.last, span.ends_batch) = (part.span.last, part.span.ends_batch);
            } else if spans.len() < LISTED_RUNS {
                spans.push(part.span);
            }
        }
        runs.into_iter().flat_map(|(gateway, spans)| spans.into_iter().map(move |span| Run { gateway, span })).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use tidewater_rules::{ChainId, Slot};

    use super::*;

    fn log(length: u32) -> Vec<Header> {
        let next =
            |last: &Header| Some(Header { slot: Slot(1), sequence: last.sequence + 1, parent: last.hash(), ..*last });
        std::iter::successors(Some(Header::genesis(&ChainId::new(Hash::ZERO))), next).take(length as usize).collect()
    }

    /// 2 MiB with these fragments of the log.
    fn part(log: &[Header], gateway: GatewayId, range: Range<usize>, ends_batch: bool) -> Arc<Part> {
        let (first, tip) = (log[range.start], log[range.end - 1]);
        let (fragments, opened, signers) = Default::default();
        let summary =
            BatchSummary { slot: Slot(1), bytes: 2 << 20, parent: first.parent, fragments, tip, opened, signers };
        let id = PieceId { first: first.position(), digest: Hash::tagged("test", &(tip.hash(), ends_batch)) };
        Arc::new(Part {
            summary,
            piece: Piece { id, last: tip.position(), end_index: 0, fragments: range.len() as u32 },
            span: Span { first: id.first, parent: first.parent, last: tip.id(), ends_batch },
            checkpoint: ends_batch.then(|| Certificate::genesis(&ChainId::new(Hash::ZERO)).into()),
            gateway,
            offered_ms: 0,
            holders: Mutex::default(),
            is_stored: true.into(),
        })
    }

    #[test]
    fn a_stretch_of_gigabytes_becomes_a_batch() {
        let (mut stage, log) = (Stage::default(), log(1_001));
        (1..=1_000).rev().for_each(|n| assert!(stage.add(part(&log, n as u32 / 128, n..n + 1, n == 1_000))));
        assert_eq!(stage.batch(&log[0], |_| true, |_| true).unwrap().len(), 1_000);
        assert_eq!(stage.runs(&log[0]).len(), 8);
    }

    #[test]
    fn a_batch_takes_a_way_through_pieces_that_overlap_and_only_stored_ones() {
        let (mut stage, log) = (Stage::default(), log(10));
        let parts = [(1..6, false), (1..3, false), (3..5, false), (5..10, true), (1..10, false)];
        let parts = parts.map(|(range, ends_batch)| part(&log, 0, range, ends_batch));
        parts.iter().for_each(|part| assert!(stage.add(part.clone())));
        let sizes = || {
            stage.batch(&log[0], |_| true, |_| true).map(|way| Vec::from_iter(way.iter().map(|p| p.piece.fragments)))
        };
        assert_eq!(sizes(), Some(vec![2, 2, 5]));
        parts[2].is_stored.store(false, SeqCst);
        assert_eq!(sizes(), None);
    }

    #[test]
    fn pieces_beyond_a_gap_leave_room_to_fill_it_and_count_until_a_block_has_passed_them() {
        let (mut stage, log, quota) = (Stage::default(), log(10), 8 << 20);
        let has_room = |stage: &Stage, tip: usize, gateway, n: usize| {
            stage.has_room(&log[tip], (gateway, &part(&log, gateway, n..n + 1, false).span), 2 << 20, quota)
        };
        (5..7).for_each(|n| assert!(has_room(&stage, 0, 0, n) && stage.add(part(&log, 0, n..n + 1, false))));
        assert!(!has_room(&stage, 0, 0, 7) && has_room(&stage, 0, 1, 7));
        (1..3).for_each(|n| assert!(has_room(&stage, 0, 0, n) && stage.add(part(&log, 0, n..n + 1, false))));
        assert!(!has_room(&stage, 0, 0, 3) && !has_room(&stage, 7, 0, 8));
        stage.expire(log[5].position());
        assert!(has_room(&stage, 7, 0, 9));
    }
}

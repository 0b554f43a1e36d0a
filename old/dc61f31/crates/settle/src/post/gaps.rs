//! What the ledger lacks of this node's final log. All of it reads the disk.

use std::{collections::HashMap, sync::Arc};

use parking_lot::Mutex;
use tidewater_ledger_client::Span;
use tidewater_rules::{Certificate, FragmentId, Hash, Header, Position, Segment, Slot};
use tidewater_store::Log;

use super::{Failure, role::EARLY_UPLOADERS};

/// Those who upload early stay this many slots from the first gap, where the poster is at work, and no more than the second.
const AHEAD_SLOTS: std::ops::Range<u64> = 2..16;
/// A slot with less is left to the poster, whose pieces span slots.
const WORTH_BYTES: usize = 32 << 10;
/// The former poster has one too.
const SHARES: u64 = EARLY_UPLOADERS + 2;
const MAX_VERDICTS: usize = 4_096;

/// The fragments above `after` and below `before`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Gap {
    pub after: FragmentId,
    pub before: Option<Position>,
    /// It is this slot's share of a larger gap, so the hash in `after` says nothing.
    pub share: Option<Slot>,
}

impl Gap {
    /// What lies above a fragment of the final log.
    pub fn above(self, id: FragmentId) -> Option<Gap> {
        let after = if id.position > self.after.position { id } else { self.after };
        self.before.is_none_or(|before| before > id.position).then_some(Gap { after, ..self })
    }
}

fn start(slot: Slot) -> Position {
    Position { slot, sequence: 0 }
}

/// The first gap in the slots above `above` that fall to the gateway whose turn is `turn`.
pub fn ahead(gaps: &[Gap], turn: Slot, above: Slot, end: Position) -> Option<Gap> {
    let front = gaps.first()?.after.position.slot;
    let slots = AHEAD_SLOTS.map(|count| front + count).filter(|slot| above < *slot && *slot < end.slot);
    slots.filter(|slot| slot.0 % SHARES == turn.0 % SHARES).find_map(|slot| {
        let overlaps = |gap: &&Gap| gap.after.position.slot <= slot && gap.before.is_none_or(|end| end > start(slot));
        let gap = gaps.iter().find(overlaps)?;
        let position = gap.after.position.max(Position { slot: slot - 1, sequence: u32::MAX });
        let before = gap.before.into_iter().chain([start(slot + 1)]).min();
        Some(Gap { after: FragmentId { position, hash: Hash::ZERO }, before, share: Some(slot) })
    })
}

#[derive(Clone)]
pub struct Reader {
    log: Log,
    /// Whether each fragment is on the final log.
    verdicts: Arc<Mutex<HashMap<FragmentId, bool>>>,
}

impl Reader {
    pub fn new(log: Log) -> Reader {
        Reader { log, verdicts: Arc::default() }
    }

    /// For a fragment below the checkpoint.
    fn is_final(&self, id: FragmentId) -> bool {
        let verdicts = &mut *self.verdicts.lock();
        if verdicts.len() >= MAX_VERDICTS {
            verdicts.clear();
        }
        if let Some(verdict) = verdicts.get(&id) {
            return *verdict;
        }
        self.log.has_final(id).inspect(|verdict| _ = verdicts.insert(id, *verdict)).unwrap_or(false)
    }

    /// In order, given the stretches that the ledger has or will have. A liar's lead nowhere, and are passed over.
    pub fn gaps(&self, tip: &Header, mut spans: Vec<Span>) -> Vec<Gap> {
        let end = self.log.checkpoint().position();
        spans.retain(|span| if span.last.position < end { self.is_final(span.last) } else { span.ends_batch });
        spans.sort_by_key(|span| span.first);
        let (mut gaps, mut reached) = (Vec::new(), HashMap::from([(tip.hash(), tip.id())]));
        let mut after = tip.id();
        for span in spans {
            if !reached.contains_key(&span.parent) {
                // One that begins inside another is of no use.
                if span.first <= after.position {
                    continue;
                }
                gaps.push(Gap { after, before: Some(span.first), share: None });
            }
            reached.insert(span.last.hash, span.last);
            after = if span.last.position > after.position { span.last } else { after };
        }
        gaps.extend((after.position < end).then_some(Gap { after, before: None, share: None }));
        gaps
    }

    /// About `bytes` from the start of a gap, up to `end`. If they hold a checkpoint, the piece ends on the last one.
    pub fn piece(&self, gap: Gap, end: &Arc<Certificate>, bytes: usize) -> Result<Option<Segment>, Failure> {
        let Segment { mut fragments, mut certificates } = self.log.intact_after(gap.after.position, bytes)?;
        if gap.share.is_none() && fragments.first().is_none_or(|first| first.header().parent != gap.after.hash) {
            return Err("the final log does not continue the ledger's".into());
        }
        let is_within = |position| position <= end.position() && gap.before.is_none_or(|before| position < before);
        let mut size = 0;
        fragments.retain(|fragment| {
            let is_first = size == 0;
            size += fragment.size();
            is_within(fragment.id().position) && (is_first || size <= bytes)
        });
        let Some(last) = fragments.last().map(|last| last.id().position) else { return Ok(None) };
        certificates.push(end.clone());
        let checkpoint = certificates
            .into_iter()
            .rfind(|it| it.is_checkpoint() && it.position() <= last && it.position() > gap.after.position);
        fragments.retain(|fragment| checkpoint.as_ref().is_none_or(|last| fragment.id().position <= last.position()));
        let piece = Segment { fragments, certificates: Vec::from_iter(checkpoint) };
        let begins_share = gap.share.is_some() && gap.after.position.sequence == u32::MAX;
        Ok((!begins_share || piece.size() >= WORTH_BYTES).then_some(piece))
    }
}

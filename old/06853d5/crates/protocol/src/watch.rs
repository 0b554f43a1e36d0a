//! Remembers what gateways have lately signed, and notices when one contradicts itself.
//!
//! Every input has been verified. Whether two of them make a proof is for [`Offence::is_contradiction`] to say; this
//! module only finds the pairs.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Bound::{Excluded, Unbounded},
    sync::Arc,
};

use tidewater_rules::{
    ArmVote, Certificate, Fork, FragmentId, GatewayId, Hash, Offence, Position, Signature, SignedHeader, SignedSeal,
    Slot, Statement, Vote, VoteKind,
};

// How many of each are kept on either side of the highest saved fragment. See `trim`.
const HEADERS: usize = 4096;
const RECEIPTS_EACH: usize = 1024;
const VOTES_EACH: usize = 32;
const SEALS_EACH: usize = 3;
/// How many loose ends are kept for [`Watch::sample`].
const LOOSE_ENDS: usize = 16;
/// How far apart two receipts may be for the headers between them to be followed.
const MAX_GAP: u32 = 32;

type Headers = BTreeMap<FragmentId, SignedHeader>;

#[derive(Default)]
pub(crate) struct Watch {
    headers: Headers,
    /// The headers after which nothing is known in their slot, in order of arrival.
    loose_ends: VecDeque<FragmentId>,
    dossiers: BTreeMap<GatewayId, Dossier>,
    /// The highest saved position, which no liar can move alone.
    front: Position,
    /// Earlier slots are forgotten.
    oldest: Slot,
}

/// What one gateway has signed, apart from headers.
#[derive(Default)]
struct Dossier {
    receipts: BTreeMap<Position, Vote>,
    /// The highest of each slot.
    checkpoints: BTreeMap<Slot, Vote>,
    /// For each slot, the vote that denies the most.
    arms: BTreeMap<Slot, ArmVote>,
    seals: BTreeMap<(Slot, Signature), Arc<SignedSeal>>,
}

impl Watch {
    pub fn header(&mut self, header: &SignedHeader) -> Option<Offence> {
        let id = header.id();
        if header.slot < self.oldest || self.headers.insert(id, *header).is_some() {
            return None;
        }
        // If no neighbours conflict, no two headers do.
        let below = self.headers.range(..id).next_back().map(|(_, other)| *other);
        let above = self.headers.range((Excluded(id), Unbounded)).next().map(|(_, other)| *other);
        self.loose_ends.retain(|end| end.hash != header.parent || end.position.slot != header.slot);
        if above.is_none_or(|above| above.slot != header.slot || above.parent != id.hash) {
            if self.loose_ends.len() == LOOSE_ENDS {
                self.loose_ends.pop_front();
            }
            self.loose_ends.push_back(id);
        }
        trim(&mut self.headers, lowest_at(self.front), HEADERS);
        let rival = below.into_iter().chain(above).find(|other| other.conflicts_with(header))?;
        Some(Offence::ConflictingHeaders(rival, *header))
    }

    pub fn vote(&mut self, vote: &Vote) -> Option<Offence> {
        let position = vote.fragment.position;
        if position.slot < self.oldest {
            return None;
        }
        let dossier = self.dossiers.entry(vote.signer).or_default();
        let forked = match vote.kind {
            VoteKind::Receipt => dossier.add_receipt(vote, &self.headers, self.front),
            VoteKind::Checkpoint => {
                let highest = dossier.checkpoints.entry(position.slot).or_insert(*vote);
                if highest.fragment.position < position {
                    *highest = *vote;
                }
                trim(&mut dossier.checkpoints, self.front.slot, VOTES_EACH);
                None
            }
        };
        forked.or_else(|| dossier.denial_of(Statement::Vote(*vote)))
    }

    pub fn certificate(&mut self, certificate: &Arc<Certificate>) -> Vec<Offence> {
        if certificate.header.slot == 0 {
            return Vec::new();
        }
        self.front = self.front.max(certificate.position());
        let mut offences = Vec::from_iter(self.header(&certificate.header));
        offences.extend(certificate.votes().filter_map(|vote| self.vote(&vote)));
        offences
    }

    pub fn arm(&mut self, vote: &ArmVote) -> Option<Offence> {
        if vote.slot < self.oldest {
            return None;
        }
        let dossier = self.dossiers.entry(vote.signer).or_default();
        let boldest = dossier.arms.entry(vote.slot).or_insert(*vote);
        if vote.previous < boldest.previous {
            *boldest = *vote;
        }
        let pair = |other: &ArmVote| {
            let (armed, denial) = if other.slot < vote.slot { (*other, *vote) } else { (*vote, *other) };
            Offence::ConflictingArms { armed, denial }
        };
        let conflict = dossier.arms.values().map(pair).find(Offence::is_contradiction);
        trim(&mut dossier.arms, self.front.slot, VOTES_EACH);
        conflict.or_else(|| dossier.denial_of(Statement::Arm(*vote)))
    }

    pub fn seal(&mut self, seal: &Arc<SignedSeal>) -> Vec<Offence> {
        let dossier = self.dossiers.entry(seal.signer).or_default();
        if seal.slot <= self.oldest || dossier.seals.insert((seal.slot, seal.signature), seal.clone()).is_some() {
            return Vec::new();
        }
        trim(&mut dossier.seals, (self.front.slot + 1, Signature([0; 64])), SEALS_EACH);
        let mut offences = self.certificate(&seal.floor);
        offences.extend(seal.all_reports().filter_map(|report| self.header(&report.tip)));

        let dossier = &self.dossiers[&seal.signer];
        let receipts = dossier.receipts.range(Position { slot: seal.floor.header.slot, sequence: 0 }..);
        let votes = receipts.map(|(_, vote)| vote).chain(dossier.checkpoints.values()).copied().map(Statement::Vote);
        let mut statements = votes.chain(dossier.arms.values().copied().map(Statement::Arm));
        offences.extend(statements.find_map(|statement| false_seal(seal, statement)));
        // A fork ends in a takeover, and by now headers may have come that were missing when the receipts did.
        let latest = || dossier.receipts.values().rev().take(MAX_GAP as usize);
        offences.extend(latest().skip(1).zip(latest()).find_map(|(low, high)| fork(&self.headers, low, high)));
        offences
    }

    /// Headers to compare with a peer's.
    ///
    /// Of two branches, the end of the shorter conflicts with a header of the longer, and a stray header is the end of
    /// its own branch. So this gives the end of the running slot and the two newest loose ends. A random loose end and a
    /// random header of its slot catch what those miss.
    pub fn sample(&self, random: u64) -> Vec<SignedHeader> {
        let next_slot = lowest_at(Position { slot: self.front.slot + 1, sequence: 0 });
        let mut ids = Vec::from_iter(self.headers.range(..next_slot).next_back().map(|(id, _)| *id));
        ids.extend(self.loose_ends.iter().rev().take(2));
        if let Some(&end) = self.loose_ends.get(random as u32 as usize % self.loose_ends.len().max(1)) {
            let sequence = ((random >> 32) % (u64::from(end.position.sequence) + 1)) as u32;
            ids.push(end);
            ids.extend(self.headers.range(lowest_at(Position { sequence, ..end.position })..).next().map(|(id, _)| id));
        }
        ids.sort_unstable();
        ids.dedup();
        ids.iter().filter_map(|id| self.headers.get(id)).copied().collect()
    }

    pub fn forget_before(&mut self, slot: Slot) {
        if slot <= self.oldest {
            return;
        }
        self.oldest = slot;
        let start = Position { slot, sequence: 0 };
        self.headers = self.headers.split_off(&lowest_at(start));
        self.loose_ends.retain(|end| end.position >= start);
        self.dossiers.retain(|_, dossier| {
            let Dossier { receipts, checkpoints, arms, seals } = dossier;
            *receipts = receipts.split_off(&start);
            checkpoints.retain(|voted, _| *voted >= slot);
            arms.retain(|armed, _| *armed >= slot);
            seals.retain(|(sealed, _), _| *sealed > slot);
            !(receipts.is_empty() && checkpoints.is_empty() && arms.is_empty() && seals.is_empty())
        });
    }
}

impl Dossier {
    fn add_receipt(&mut self, vote: &Vote, headers: &Headers, front: Position) -> Option<Offence> {
        let position = vote.fragment.position;
        if let Some(known) = self.receipts.get(&position) {
            return (known.fragment != vote.fragment).then(|| fork(headers, known, vote)).flatten();
        }
        let below = self.receipts.range(..position).next_back().and_then(|(_, low)| fork(headers, low, vote));
        let offence = below.or_else(|| fork(headers, vote, self.receipts.range(position..).next()?.1));
        self.receipts.insert(position, *vote);
        trim(&mut self.receipts, front, RECEIPTS_EACH);
        offence
    }

    fn denial_of(&self, statement: Statement) -> Option<Offence> {
        self.seals.values().find_map(|seal| false_seal(seal, statement))
    }
}

fn false_seal(seal: &Arc<SignedSeal>, denied: Statement) -> Option<Offence> {
    denied.convicts(seal).then(|| Offence::FalseSeal { seal: seal.clone(), denied, loss: None })
}

/// A proof from two receipts of one witness, if the known headers show that `high` does not descend from `low`.
fn fork(headers: &Headers, low: &Vote, high: &Vote) -> Option<Offence> {
    let (bottom, top) = (low.fragment.position, high.fragment.position);
    if bottom.slot != top.slot || top.sequence - bottom.sequence > MAX_GAP {
        return None;
    }
    let parent = |child: &&SignedHeader| FragmentId {
        position: Position { sequence: child.sequence.saturating_sub(1), ..top },
        hash: child.parent,
    };
    let ancestry = std::iter::successors(headers.get(&high.fragment), |child| headers.get(&parent(child)));
    let links = ancestry.take((top.sequence - bottom.sequence) as usize);
    let unforked = links.clone().last().map_or(bottom != top, |oldest| parent(&oldest) == low.fragment);
    if unforked {
        return None;
    }
    let mut links: Vec<_> = links.map(|link| link.header).collect();
    links.reverse();
    let fork = Box::new(Fork { low: headers.get(&low.fragment).map(|signed| signed.header), links });
    Some(Offence::ConflictingReceipts { low: *low, high: *high, fork }).filter(Offence::is_contradiction)
}

fn lowest_at(position: Position) -> FragmentId {
    FragmentId { position, hash: Hash::ZERO }
}

/// Cuts an overgrown map down to `keep` entries on either side of `front`.
///
/// Dropping only the oldest or only the newest would let a liar flush out its lie by signing junk at the other end.
fn trim<K: Ord + Copy, V>(map: &mut BTreeMap<K, V>, front: K, keep: usize) {
    if map.len() <= 3 * keep {
        return;
    }
    if let Some((&too_high, _)) = map.range(front..).nth(keep) {
        map.split_off(&too_high);
    }
    if let Some((&lowest, _)) = map.range(..front).nth_back(keep - 1) {
        *map = map.split_off(&lowest);
    }
}

#[cfg(test)]
mod tests;

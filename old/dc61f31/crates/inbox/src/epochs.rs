//! Publishing the schedule: how long each epoch is, and its seed.

use std::collections::BTreeSet;

use tidewater_rules::{
    Draw, Epoch, FIRST_NAMED_RULES, GatewayId, Genesis, Hash, MAX_EARLY_SLOTS, Member, SLOT_MS, Schedule, Slot,
};

use crate::{
    Standing,
    adoption::Adoption,
    doubt::Progress,
    registry::{LOCKED_WINDOWS, Registry},
    sets, zones,
};

/// Epochs are kept for at least this long after they have settled, so that proofs about them can be checked: an hour.
const EVIDENCE_SLOTS: u64 = 1_800;
/// While nothing settles, epochs double in length after this many, so that they do not pile up.
const BACKLOG_SHARE: u64 = 16;
/// A longer lookahead is reached in steps of this many epochs a block, since each costs a search for its seed.
const GROWTH_EPOCHS: u64 = 16;
const MAX_DOUBLINGS: u64 = 32;
/// Among 64 gateways, one seed in ten keeps the duties on both sides of an epoch's start apart with seven witnesses, and
/// one in fifty with ten.
const SEED_TRIES: usize = 64;
const SEED_TRIES_PER_MEMBER: usize = 8;
/// The first version of the rules under which the schedule follows an [`unseen_lead`] or [a sign-off](resumes_from).
const UNSEEN_LEAD_RULES: u32 = 6;

/// Whose rules a block is sealed by. All but the current are only for replaying stored commands.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Sealer {
    FirstRelease,
    WithoutTrialDraw,
    Current,
}

impl Sealer {
    /// Says whether the log moves.
    fn note_block(self, schedule: &Schedule, registry: &mut Registry, block: &Progress) -> bool {
        let (genesis, Registry { doubt, gateways, lagging, .. }) = (schedule.genesis(), registry);
        match self {
            Sealer::Current => doubt.note_block(genesis, gateways, lagging, schedule.end_slot(), block),
            Sealer::FirstRelease | Sealer::WithoutTrialDraw => true,
        }
    }

    fn next_set(self, rules: u32, registry: &Registry, last: &Epoch, log_moves: bool) -> Vec<GatewayId> {
        match self {
            // Who is live is known only from batches. Any member may be one that the waiting chain's quorum needs.
            _ if !log_moves => ids_of(last),
            Sealer::Current => sets::next(rules, registry, last.end_slot),
            _ => sets::by_quorum(rules, registry, last.end_slot, &BTreeSet::new()).ids(),
        }
    }

    fn as_published(self, rules: u32, members: Vec<Member>) -> Vec<Member> {
        if self == Sealer::Current { zones::balanced(rules, members) } else { members }
    }

    fn epoch_slots(self, schedule: &Schedule, now: Slot, settled: Slot) -> u64 {
        let usual = schedule.genesis().epoch_slots;
        match self {
            Sealer::FirstRelease => usual.max(now.since(settled) / BACKLOG_SHARE),
            // A time in which the ledger did not run is one epoch, however long, and so does not lengthen those after it.
            _ => {
                let unsettled = schedule.epochs().filter(|epoch| epoch.end_slot > settled && epoch.end_slot <= now);
                usual << (unsettled.count() as u64 / BACKLOG_SHARE).min(MAX_DOUBLINGS)
            }
        }
    }
}

/// How much of its lead over the clock a chain can have gained while the ledger was down: all that was published then.
///
/// A lead that takeovers explain needs no more schedule. The bound keeps gateways on wrong clocks from having ever more published.
pub(crate) fn unseen_lead(schedule: &Schedule, ahead: u64) -> u64 {
    let terms = schedule.newest_terms();
    let counts = terms.rules >= UNSEEN_LEAD_RULES && ahead > MAX_EARLY_SLOTS + 1;
    if counts { terms.lookahead_slots + schedule.genesis().epoch_slots } else { 0 }
}

/// The slot that the schedule counts as reached after a sign-off. That may cover all that was published, and leave no slot to go on in.
pub(crate) fn resumes_from(schedule: &Schedule, signed_off_below: Slot) -> Slot {
    if schedule.newest_terms().rules >= UNSEEN_LEAD_RULES { signed_off_below } else { Slot(0) }
}

/// Publishes epochs until the schedule reaches the lookahead from slot `reached`.
pub(crate) fn extend(
    schedule: &mut Schedule,
    registry: &mut Registry,
    adoption: &mut Adoption,
    block: &Progress,
    reached: Slot,
    entropy: Hash,
    sealer: Sealer,
) -> Vec<Epoch> {
    let usual = schedule.genesis().epoch_slots;
    let (now, settled) = (block.now, *block.slots.end());
    let log_moves = sealer.note_block(schedule, registry, block);
    let longest = schedule.end_slot().since(reached).max(schedule.genesis().lookahead_slots) + GROWTH_EPOCHS * usual;
    let mut published = Vec::new();
    while schedule.end_slot() <= reached + schedule.newest_terms().lookahead_slots.min(longest)
        || is_dead_end(schedule, registry, now)
    {
        let last = schedule.epochs().next_back().expect("a schedule keeps its newest epoch");
        let (number, first_slot) = (last.number + 1, last.end_slot);
        let terms = adoption.next_terms(schedule, registry, settled);
        let rules = terms.rules;
        let (end_slot, ids) = if first_slot + usual <= now {
            // The ledger has stalled. The takeover that crosses the gap needs a quorum of its set, so that set stays.
            (now, ids_of(last))
        } else {
            let ids = sealer.next_set(rules, registry, last, log_moves);
            (first_slot + sealer.epoch_slots(schedule, now, settled), ids)
        };
        let mut members = Vec::new();
        for gateway in registry.gateways.values_mut().filter(|gateway| ids.contains(&gateway.member.id)) {
            gateway.seen &= gateway.end_slot == first_slot;
            gateway.first_slot.get_or_insert(first_slot);
            gateway.end_slot = end_slot;
            members.push(gateway.member.clone());
        }
        let members = sealer.as_published(rules, members);
        // No gateway supplies any of this, and the set was fixed before the entropy was drawn.
        let seed = Hash::tagged("seed", &(last.seed, entropy));
        let mut epoch =
            Epoch { number, first_slot, end_slot, seed, members, terms: (rules >= FIRST_NAMED_RULES).then_some(terms) };
        if rules > 1 {
            epoch.seed = best_seed(schedule, registry, &epoch);
        }
        adoption.history.note(schedule.genesis(), &epoch);
        schedule.insert(epoch.clone());
        published.push(epoch);
    }
    published
}

fn ids_of(epoch: &Epoch) -> Vec<GatewayId> {
    epoch.members.iter().map(|member| member.id).collect()
}

/// Whether a slashed gateway leads the last slot published, so that a chain that gets there has nobody to turn to. Only a
/// short lookahead lets it get there.
fn is_dead_end(schedule: &Schedule, registry: &Registry, now: Slot) -> bool {
    let last = schedule.end_slot() - 1;
    schedule.newest_terms().rules > 1
        && last < now + MAX_EARLY_SLOTS
        && schedule.duty(last).is_ok_and(|duty| is_slashed(registry, duty.leader))
}

fn is_slashed(registry: &Registry, id: GatewayId) -> bool {
    registry.gateways.get(&id).is_some_and(|gateway| gateway.standing == Standing::Slashed)
}

/// Of a series of seeds that begins with `epoch`'s, the first that makes no dead end and no clash, or else the best. In a
/// clash a slot's witness leads nearby on the other side of the epoch's start, which the draw by itself cannot see.
fn best_seed(schedule: &Schedule, registry: &Registry, epoch: &Epoch) -> Hash {
    let flaws = |seed: Hash| {
        let draw = Draw::new(schedule.genesis(), Epoch { seed, ..epoch.clone() });
        let (start, spacing) = (epoch.first_slot, draw.spacing());
        let pairs = start
            .until(epoch.end_slot.min(start + spacing))
            .flat_map(|later| later.saturating_sub(spacing).until(start).map(move |earlier| (earlier, later)));
        let duties = pairs.filter_map(|(earlier, later)| Some((schedule.duty(earlier).ok()?, draw.duty(later))));
        let clashes =
            duties.filter(|(earlier, later)| earlier.involves(later.leader) || later.involves(earlier.leader));
        (is_slashed(registry, draw.duty(epoch.end_slot - 1).leader), clashes.count())
    };
    let (mut seed, mut best) = (epoch.seed, (flaws(epoch.seed), epoch.seed));
    let tries =
        if epoch.rules(schedule.genesis()) < 3 { SEED_TRIES } else { SEED_TRIES_PER_MEMBER * epoch.members.len() };
    for _ in 1..tries {
        if best.0 == (false, 0) {
            break;
        }
        seed = Hash::tagged("seed", &seed);
        best = best.min((flaws(seed), seed));
    }
    best.1
}

/// The state keeps the epochs that end after this slot. Clients work it out too, so it goes by the genesis alone.
pub(crate) fn kept_after(genesis: &Genesis, settled: Slot) -> Slot {
    let locked_slots = (LOCKED_WINDOWS * genesis.claim_blocks * genesis.block_ms).div_ceil(SLOT_MS);
    settled.saturating_sub(EVIDENCE_SLOTS + locked_slots)
}

//! Seats ten witnesses so that the chain outlives each *loss* that it promises to bear: a zone without which a quorum is left,
//! and a provider or any two zones that are a small part of the set.
//!
//! A loss with up to three seats leaves the receipts that save. One with four still leaves the seals of a takeover, so it costs
//! only that slot. Some sets must give a fourth seat. It goes to the leader's zone or provider where it can, since their loss
//! ends the slot anyway. A large provider is kept to the same numbers only as far as that costs no promised loss its slot.
//!
//! `journal/seats-by-losses.md` has the figures.

use super::Domains;
use crate::{GatewayId, Member, WitnessRule, Witnesses};

/// The first version of the rules that seats witnesses in this way.
pub const LOSS_RULES: u32 = 8;
const RULE: WitnessRule = WitnessRule::LARGE;
/// The most seats of a loss after which the slot still saves.
const SAVES: usize = RULE.witnesses - RULE.receipts;
/// The most after which it can be taken over.
const PASSES_ON: usize = RULE.witnesses - RULE.seals;

/// Whether the chain promises to bear the loss of a provider, or of two zones, with `size` of its `members`.
pub(crate) fn is_small(size: usize, members: usize) -> bool {
    10 * size <= 3 * members
}

/// One walk through the drawn order.
struct Pass {
    /// Whether a zone gets no more than its share of the seats, rounded down.
    keeps_to_share: bool,
    /// The most seats of a loss that includes the leader.
    with_leader: usize,
    /// The most seats of any other zone or small provider.
    without_leader: usize,
    /// The most seats of two zones without the leader. A pair yields before a single zone, since many pairs can take turns at that.
    pair: usize,
    /// The most seats of a provider that is not small, and whose loss leaves a quorum.
    large_provider: usize,
    /// Whether it stops halfway between the tenth member and the last. Otherwise the few gateways that belong to no
    /// crowded loss would sit in every slot, which would suit liars.
    stops_halfway: bool,
}

const STRICT: Pass = Pass {
    keeps_to_share: false,
    with_leader: SAVES,
    without_leader: SAVES,
    pair: SAVES,
    large_provider: SAVES,
    stops_halfway: true,
};
/// Most sets need no fourth seat, and their zones get seats by size.
const BY_SHARE: [Pass; 2] = [Pass { keeps_to_share: true, ..STRICT }, STRICT];
/// The others go by the drawn order alone. Fixed shares would leave the fourth seat to the same loss in every slot.
const YIELDING: [Pass; 5] = [
    STRICT,
    Pass { with_leader: PASSES_ON, large_provider: PASSES_ON, ..STRICT },
    Pass { with_leader: PASSES_ON, large_provider: RULE.witnesses, ..STRICT },
    Pass { with_leader: PASSES_ON, pair: PASSES_ON, large_provider: RULE.witnesses, ..STRICT },
    Pass {
        with_leader: PASSES_ON,
        without_leader: PASSES_ON,
        pair: PASSES_ON,
        large_provider: RULE.witnesses,
        stops_halfway: false,
        ..STRICT
    },
];

pub(super) fn fill(order: &[&Member], leader: GatewayId) -> Option<Witnesses> {
    let leader = order.iter().position(|member| member.id == leader)?;
    let zones = Domains::of(order, |member| Some(member.whole_zone()));
    let seating = Seating { zones, providers: Domains::of(order, Member::provider), leader };
    let others = Vec::from_iter((0..order.len()).filter(|place| *place != leader));
    // Early seats can leave no room for the last, so each further attempt puts one more of the first at the end.
    let yielding = |moved: usize| seating.attempt(&YIELDING, &[&others[moved..], &others[..moved]].concat());
    let seated = seating.attempt(&BY_SHARE, &others).or_else(|| (0..RULE.witnesses).find_map(yielding))?;
    let mut witnesses = Witnesses::default();
    seated.into_iter().for_each(|place| witnesses.push(order[place].id));
    Some(witnesses)
}

/// One slot's set. Members go by their places in the drawn order.
struct Seating {
    zones: Domains,
    providers: Domains,
    leader: usize,
}

impl Seating {
    fn attempt(&self, passes: &[Pass], others: &[usize]) -> Option<Vec<usize>> {
        let halfway = (self.members() + RULE.witnesses) / 2;
        let mut seated = Vec::with_capacity(RULE.witnesses);
        for pass in passes {
            for &place in if pass.stops_halfway { &others[..halfway] } else { others } {
                if !seated.contains(&place) && self.has_room(pass, &seated, place) {
                    seated.push(place);
                    if seated.len() == RULE.witnesses {
                        return Some(seated);
                    }
                }
            }
        }
        None
    }

    /// Whether `pass` allows one more seat to each loss that includes the member at `place`.
    fn has_room(&self, pass: &Pass, seated: &[usize], place: usize) -> bool {
        // A loss is given as two of the `domains`, which may be the same.
        let seats = |domains: &Domains, loss: [usize; 2]| {
            seated.iter().filter(|witness| loss.contains(&domains.by_member[**witness])).count()
        };
        let is_full = |domains: &Domains, loss: [usize; 2]| {
            let has_leader = loss.contains(&domains.by_member[self.leader]);
            let most = if loss[0] == loss[1] { pass.without_leader } else { pass.pair };
            seats(domains, loss) >= if has_leader { pass.with_leader } else { most }
        };
        let (zones, zone) = (&self.zones, self.zones.by_member[place]);
        let size = zones.all[zone].size;
        let has_share = seats(zones, [zone; 2]) >= RULE.witnesses * size / self.members();
        let is_pair_full = |other: usize| {
            other != zone && is_small(size + zones.all[other].size, self.members()) && is_full(zones, [zone, other])
        };
        let (providers, provider) = (&self.providers, self.providers.by_member[place]);
        let is_provider_full = match is_small(providers.all[provider].size, self.members()) {
            true => is_full(providers, [provider; 2]),
            false => seats(providers, [provider; 2]) >= pass.large_provider,
        };
        !(pass.keeps_to_share && has_share
            || zones.all[zone].is_bearable && is_full(zones, [zone; 2])
            || providers.all[provider].is_bearable && is_provider_full
            || seated.iter().any(|witness| is_pair_full(zones.by_member[*witness])))
    }

    fn members(&self) -> usize {
        self.zones.by_member.len()
    }
}

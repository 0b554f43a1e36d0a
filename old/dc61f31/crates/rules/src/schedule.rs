//! Who leads and who witnesses each slot.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, OnceLock},
};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    ChainId, Duty, FIRST_NAMED_RULES, Genesis, Hash, Header, Invalid, LATEST_RULES, MAX_GATEWAYS, MIN_GATEWAYS,
    PublicKey, Slot, Terms, WitnessRule, Witnesses, error::require, seats,
};

/// A gateway's number in the ledger's registry. It keeps its key and is never reused.
pub type GatewayId = u32;

/// A long epoch goes through its leaders this many times before their witnesses repeat. With the same witnesses each
/// time, a small set near its quorum could be left with no slot that runs.
const ROUNDS: usize = 16;
/// A run of coming leaders is the obvious target, and losing it should not cost the running slot its witnesses too.
const MAX_SPACING: usize = 4;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Member {
    pub id: GatewayId,
    pub name: String,
    pub key: PublicKey,
    pub zone: String,
    /// `host:port` of its UDP socket.
    pub address: String,
    /// URL of its client API.
    pub api: String,
}

impl Member {
    /// The same member, as the ledger publishes it when it splits its zone for the draw.
    pub fn in_zone_part(&self, part: usize) -> Member {
        Member { zone: format!("{}/{part}", self.zone), ..self.clone() }
    }

    /// The zone that it registered in, whichever part of that it is published under.
    pub fn whole_zone(&self) -> &str {
        self.zone.split_once('/').map_or(&self.zone, |(whole, _)| whole)
    }
}

/// A run of slots with one gateway set. Each epoch starts where the one before it ends.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Epoch {
    pub number: u64,
    pub first_slot: Slot,
    /// One past its last slot.
    pub end_slot: Slot,
    pub seed: Hash,
    /// In order of id.
    pub members: Vec<Member>,
    /// Without them it runs under those of the genesis.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub terms: Option<Terms>,
}

/// The size of a quorum in a set of `gateways`. Any two quorums share four gateways.
pub fn quorum(gateways: usize) -> usize {
    (gateways + 4).div_ceil(2)
}

impl Epoch {
    pub fn validate(&self) -> Result<(), Invalid> {
        require(self.first_slot < self.end_slot, "the epoch has no slot")?;
        let named = self.terms.as_ref().map(|terms| terms.rules);
        require(named.is_none_or(|rules| rules >= FIRST_NAMED_RULES), "the epoch names rules that name no terms")?;
        require((MIN_GATEWAYS..=MAX_GATEWAYS).contains(&self.members.len()), "there must be 8 to 256 gateways")?;
        require(self.members.is_sorted_by(|a, b| a.id < b.id), "gateway ids must be distinct and ascending")?;
        let keys: BTreeSet<_> = self.members.iter().map(|member| member.key).collect();
        require(keys.len() == self.members.len(), "two gateways share a key")
    }

    /// The version of the rules that it runs under.
    pub fn rules(&self, genesis: &Genesis) -> u32 {
        self.terms.as_ref().map_or(genesis.version, |terms| terms.rules)
    }

    pub fn terms(&self, genesis: &Genesis) -> Terms {
        self.terms.clone().unwrap_or_else(|| genesis.terms())
    }

    pub fn quorum(&self) -> usize {
        quorum(self.members.len())
    }

    pub fn member(&self, id: GatewayId) -> Option<&Member> {
        // Until a gateway leaves, its id is its place, which spares a search through memory that is seldom in the cache.
        let in_place = self.members.get(id as usize).filter(|member| member.id == id);
        in_place.or_else(|| self.members.binary_search_by_key(&id, |member| member.id).ok().map(|at| &self.members[at]))
    }

    /// The members' places, in the order of a draw from the seed.
    fn drawn(&self, tag: &str, turn: usize) -> Vec<usize> {
        let mut places: Vec<usize> = (0..self.members.len()).collect();
        places.sort_by_cached_key(|place| Hash::tagged(tag, &(self.seed, turn as u32, self.members[*place].id)));
        places
    }
}

/// How an epoch's duties follow from its seed. That depends on the version of its rules.
#[derive(Debug)]
pub struct Draw {
    epoch: Epoch,
    version: u32,
    rule: WitnessRule,
    /// The members' places, in the order in which they lead.
    leaders: OnceLock<Vec<usize>>,
    /// By turn. An epoch with more slots repeats them.
    duties: Vec<OnceLock<Duty>>,
    /// The leaders of this many slots before and after a slot are the last choice for its witnesses.
    spacing: usize,
}

impl Draw {
    pub fn new(genesis: &Genesis, epoch: Epoch) -> Draw {
        Draw::under(epoch.rules(genesis), epoch)
    }

    /// The draw that `epoch` would have under that version of the rules.
    pub fn under(version: u32, epoch: Epoch) -> Draw {
        let members = epoch.members.len();
        let rule = WitnessRule::of(version, members);
        let (rounds, spacing) = match version {
            1 => (1, 0),
            _ => (ROUNDS, (members.saturating_sub(rule.witnesses + 1) / 4).min(MAX_SPACING)),
        };
        let turns = epoch.end_slot.since(epoch.first_slot).min((rounds * members) as u64);
        let duties = vec![OnceLock::new(); turns as usize];
        Draw { epoch, version, rule, leaders: OnceLock::new(), duties, spacing }
    }

    pub fn spacing(&self) -> u64 {
        self.spacing as u64
    }

    /// The duty of one of the epoch's slots.
    pub fn duty(&self, slot: Slot) -> &Duty {
        let turn = ((slot - self.epoch.first_slot) % self.duties.len() as u64) as usize;
        self.duties[turn].get_or_init(|| self.draw(turn))
    }

    /// Takes witnesses in drawn order, in passes that each let a zone have more of them.
    fn draw(&self, turn: usize) -> Duty {
        let (members, leaders) = (&self.epoch.members, self.leaders.get_or_init(|| self.epoch.drawn("leaders", 0)));
        let leader_of = |turn: usize| leaders[turn % leaders.len()];
        let is_near = |place: &usize| {
            (0..=self.spacing).any(|by| [leader_of(turn + by), leader_of(turn + leaders.len() - by)].contains(place))
        };
        let mut drawn = self.epoch.drawn("witnesses", turn);
        drawn.sort_by_cached_key(is_near);
        let order: Vec<&Member> = drawn.iter().map(|place| &members[*place]).collect();
        let (leader, mut chosen) = (members[leader_of(turn)].id, Vec::<&Member>::new());
        let passes = seats::passes(self.version, self.rule, &order);
        for (caps, member) in passes.iter().flat_map(|caps| order.iter().map(move |member| (caps, *member))) {
            if chosen.len() == self.rule.witnesses {
                break;
            }
            let free = member.id != leader && chosen.iter().all(|other| other.id != member.id);
            if free && chosen.iter().filter(|other| other.zone == member.zone).count() < caps[&*member.zone] {
                chosen.push(member);
            }
        }
        let mut witnesses = Witnesses::default();
        chosen.iter().for_each(|member| witnesses.push(member.id));
        Duty { leader, witnesses, rule: self.rule }
    }
}

/// The epochs that a reader knows, which need not be adjacent. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Schedule {
    genesis: Arc<Genesis>,
    chain: ChainId,
    epochs: BTreeMap<Slot, Arc<Draw>>,
    ids: Arc<BTreeMap<PublicKey, GatewayId>>,
    members: Arc<BTreeMap<GatewayId, Member>>,
    slashed: Arc<BTreeSet<GatewayId>>,
    forgot_slashed: bool,
    /// The highest version of the rules that its holder runs.
    known_rules: u32,
}

impl Schedule {
    /// The schedule that a valid genesis gives.
    pub fn new(genesis: Genesis) -> Schedule {
        let (chain, first) = (genesis.chain(), genesis.first_epoch());
        let (epochs, ids, members, slashed, forgot_slashed) = Default::default();
        let mut schedule = Schedule {
            genesis: Arc::new(genesis),
            chain,
            epochs,
            ids,
            members,
            slashed,
            forgot_slashed,
            known_rules: LATEST_RULES,
        };
        schedule.insert(first);
        schedule
    }

    pub fn with_scheme(mut self, scheme: &'static dyn crate::Scheme) -> Schedule {
        self.chain = self.chain.with_scheme(scheme);
        self
    }

    /// The schedule as a program sees it that lacks the rules above `version`. A simulator can so run nodes that lag.
    pub fn knowing(self, version: u32) -> Schedule {
        Schedule { known_rules: version.min(LATEST_RULES), ..self }
    }

    /// Adds an epoch that the caller has verified, or has made as the ledger.
    pub fn insert(&mut self, epoch: Epoch) {
        let newest = epoch.first_slot >= self.end_slot();
        for member in &epoch.members {
            if self.members.get(&member.id).is_none_or(|known| newest && known != member) {
                Arc::make_mut(&mut self.members).insert(member.id, member.clone());
                let id = Arc::make_mut(&mut self.ids).entry(member.key).or_insert(member.id);
                *id = member.id.max(*id);
            }
        }
        self.epochs.insert(epoch.first_slot, Arc::new(Draw::new(&self.genesis, epoch)));
    }

    /// Forgets the epochs that end at or before `slot`, except the newest, and the gateways that only they had.
    pub fn forget_before(&mut self, slot: Slot) {
        let end = self.end_slot();
        self.epochs.retain(|_, known| known.epoch.end_slot > slot || known.epoch.end_slot == end);
        let is_kept = |id: &GatewayId| self.epochs.values().any(|known| known.epoch.member(*id).is_some());
        if !self.members.keys().all(is_kept) {
            Arc::make_mut(&mut self.members).retain(|id, _| is_kept(id));
            Arc::make_mut(&mut self.ids).retain(|_, id| is_kept(id));
        }
    }

    /// The gateways that its holder knows the ledger to have slashed. They keep their turns, and nobody arms those.
    pub fn slashed(&self) -> &BTreeSet<GatewayId> {
        &self.slashed
    }

    pub fn set_slashed(&mut self, slashed: BTreeSet<GatewayId>) {
        (self.slashed, self.forgot_slashed) = (Arc::new(slashed), false);
    }

    /// Its holder may have known of slashings that it lacks, until [`Schedule::set_slashed`].
    pub fn forget_slashed(&mut self) {
        self.forgot_slashed = true;
    }

    pub fn has_forgotten_slashed(&self) -> bool {
        self.forgot_slashed
    }

    pub fn genesis(&self) -> &Genesis {
        &self.genesis
    }

    pub fn chain(&self) -> &ChainId {
        &self.chain
    }

    /// One past the last slot known.
    pub fn end_slot(&self) -> Slot {
        self.epochs.last_key_value().map_or(Slot(0), |(_, known)| known.epoch.end_slot)
    }

    /// The first slot known whose rules this program lacks, and their version. Versions never fall, so it can check nothing
    /// from there on.
    pub fn lacked_rules(&self) -> Option<(Slot, u32)> {
        let lacked = self.epochs.values().rev().take_while(|known| known.version > self.known_rules).last();
        lacked.map(|known| (known.epoch.first_slot, known.version))
    }

    /// The terms of the newest epoch known, by which the ledger publishes the next.
    pub fn newest_terms(&self) -> Terms {
        self.epochs().next_back().map_or_else(|| self.genesis.terms(), |epoch| epoch.terms(&self.genesis))
    }

    /// The time that an honest leader of `slot` gives the fragment after `parent`, when the gateways' agreed time is
    /// `clock_ms`.
    pub fn fragment_time_ms(&self, slot: Slot, parent: &Header, clock_ms: u64) -> u64 {
        match self.rules(slot) {
            Ok(5..) => clock_ms.min(self.genesis.slot_start_ms(slot + 1)).max(parent.time_ms),
            _ => parent.time_ms,
        }
    }

    pub fn epochs(&self) -> impl DoubleEndedIterator<Item = &Epoch> {
        self.epochs.values().map(|known| &known.epoch)
    }

    fn scheduled(&self, slot: Slot) -> Result<&Draw, Invalid> {
        let last = self.epochs.range(..=slot).next_back();
        last.map(|(_, known)| &**known).filter(|known| slot < known.epoch.end_slot).ok_or(Invalid::UnknownSlot(slot))
    }

    pub fn epoch(&self, slot: Slot) -> Result<&Epoch, Invalid> {
        Ok(&self.scheduled(slot)?.epoch)
    }

    /// The epochs that hold the slots from `first` through `last`.
    pub fn epochs_over(&self, mut first: Slot, last: Slot) -> Result<Vec<&Epoch>, Invalid> {
        let mut epochs = Vec::new();
        while first <= last {
            let epoch = self.epoch(first)?;
            first = epoch.end_slot;
            epochs.push(epoch);
        }
        Ok(epochs)
    }

    /// The draw that holds `slot`, unless this program lacks its rules.
    fn understood(&self, slot: Slot) -> Result<&Draw, Invalid> {
        let draw = self.scheduled(slot)?;
        if draw.version <= self.known_rules {
            Ok(draw)
        } else {
            Err(Invalid::UnknownRules { slot, version: draw.version })
        }
    }

    /// The version of the rules that `slot` is drawn, verified and walked under.
    pub fn rules(&self, slot: Slot) -> Result<u32, Invalid> {
        Ok(self.understood(slot)?.version)
    }

    pub fn terms(&self, slot: Slot) -> Result<Terms, Invalid> {
        Ok(self.understood(slot)?.epoch.terms(&self.genesis))
    }

    pub fn duty(&self, slot: Slot) -> Result<&Duty, Invalid> {
        Ok(self.understood(slot)?.duty(slot))
    }

    /// A member of any epoch kept, as the newest describes it.
    pub fn member(&self, id: GatewayId) -> Option<&Member> {
        self.members.get(&id)
    }

    pub fn key(&self, id: GatewayId) -> Result<PublicKey, Invalid> {
        self.member(id).map(|member| member.key).ok_or(Invalid::UnknownGateway(id))
    }

    pub fn id_of(&self, key: &PublicKey) -> Option<GatewayId> {
        self.ids.get(key).copied()
    }
}

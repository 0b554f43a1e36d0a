//! Who leads and who witnesses each slot.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, OnceLock},
};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{ChainId, Genesis, Hash, Invalid, MAX_GATEWAYS, MIN_GATEWAYS, PublicKey, WITNESSES, error::require};

pub type Slot = u64;
/// A gateway's number in the ledger's registry. It keeps its key and is never reused.
pub type GatewayId = u32;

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

/// A run of slots with one gateway set. Each epoch starts where the one before it ends.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Epoch {
    pub number: u64,
    pub first_slot: Slot,
    /// One past its last slot.
    pub end_slot: Slot,
    pub seed: Hash,
    /// In order of id.
    pub members: Vec<Member>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Duty {
    pub leader: GatewayId,
    pub witnesses: [GatewayId; WITNESSES],
}

impl Duty {
    pub fn involves(&self, id: GatewayId) -> bool {
        self.leader == id || self.witnesses.contains(&id)
    }
}

/// The size of a quorum in a set of `gateways`. Any two quorums share four gateways.
pub fn quorum(gateways: usize) -> usize {
    (gateways + 4).div_ceil(2)
}

impl Epoch {
    pub fn validate(&self) -> Result<(), Invalid> {
        require(self.first_slot < self.end_slot, "the epoch has no slot")?;
        require((MIN_GATEWAYS..=MAX_GATEWAYS).contains(&self.members.len()), "there must be 8 to 256 gateways")?;
        require(self.members.is_sorted_by(|a, b| a.id < b.id), "gateway ids must be distinct and ascending")?;
        let keys: BTreeSet<_> = self.members.iter().map(|member| member.key).collect();
        require(keys.len() == self.members.len(), "two gateways share a key")
    }

    pub fn quorum(&self) -> usize {
        quorum(self.members.len())
    }

    pub fn member(&self, id: GatewayId) -> Option<&Member> {
        self.members.binary_search_by_key(&id, |member| member.id).ok().map(|at| &self.members[at])
    }

    /// The members in the order of a draw from the seed.
    fn drawn(&self, tag: &str, turn: u32) -> Vec<&Member> {
        let mut members: Vec<&Member> = self.members.iter().collect();
        members.sort_by_cached_key(|member| Hash::tagged(tag, &(self.seed, turn, member.id)));
        members
    }

    /// One duty for each member. An epoch with more slots than members repeats them.
    fn duties(&self) -> Vec<Duty> {
        let leaders = self.drawn("leaders", 0).into_iter().zip(0..);
        leaders.map(|(leader, turn)| Duty { leader: leader.id, witnesses: self.witnesses(leader.id, turn) }).collect()
    }

    /// Takes members in drawn order while their zone has under two, then under three if that gave too few, and so on.
    fn witnesses(&self, leader: GatewayId, turn: u32) -> [GatewayId; WITNESSES] {
        let drawn = self.drawn("witnesses", turn);
        let mut chosen: Vec<&Member> = Vec::new();
        for (cap, member) in (2..=WITNESSES).flat_map(|cap| drawn.iter().map(move |member| (cap, *member))) {
            if chosen.len() == WITNESSES {
                break;
            }
            let free = member.id != leader && chosen.iter().all(|other| other.id != member.id);
            if free && chosen.iter().filter(|other| other.zone == member.zone).count() < cap {
                chosen.push(member);
            }
        }
        std::array::from_fn(|n| chosen[n].id)
    }
}

#[derive(Debug)]
struct Scheduled {
    epoch: Epoch,
    duties: OnceLock<Vec<Duty>>,
}

/// The epochs that a reader knows, which need not be adjacent. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Schedule {
    genesis: Arc<Genesis>,
    chain: ChainId,
    epochs: BTreeMap<Slot, Arc<Scheduled>>,
    ids: Arc<BTreeMap<PublicKey, GatewayId>>,
    members: Arc<BTreeMap<GatewayId, Member>>,
}

impl Schedule {
    /// The schedule that a valid genesis gives.
    pub fn new(genesis: Genesis) -> Schedule {
        let (chain, first) = (genesis.chain(), genesis.first_epoch());
        let (epochs, ids, members) = Default::default();
        let mut schedule = Schedule { genesis: Arc::new(genesis), chain, epochs, ids, members };
        schedule.insert(first);
        schedule
    }

    pub fn with_scheme(mut self, scheme: &'static dyn crate::Scheme) -> Schedule {
        self.chain = self.chain.with_scheme(scheme);
        self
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
        self.epochs.insert(epoch.first_slot, Arc::new(Scheduled { epoch, duties: OnceLock::new() }));
    }

    /// Forgets the epochs that end at or before `slot`, except the newest.
    pub fn forget_before(&mut self, slot: Slot) {
        let end = self.end_slot();
        self.epochs.retain(|_, known| known.epoch.end_slot > slot || known.epoch.end_slot == end);
    }

    pub fn genesis(&self) -> &Genesis {
        &self.genesis
    }

    pub fn chain(&self) -> &ChainId {
        &self.chain
    }

    /// One past the last slot known.
    pub fn end_slot(&self) -> Slot {
        self.epochs.last_key_value().map_or(0, |(_, known)| known.epoch.end_slot)
    }

    pub fn epochs(&self) -> impl DoubleEndedIterator<Item = &Epoch> {
        self.epochs.values().map(|known| &known.epoch)
    }

    fn scheduled(&self, slot: Slot) -> Result<&Scheduled, Invalid> {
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

    pub fn duty(&self, slot: Slot) -> Result<&Duty, Invalid> {
        let known = self.scheduled(slot)?;
        let duties = known.duties.get_or_init(|| known.epoch.duties());
        Ok(&duties[((slot - known.epoch.first_slot) % duties.len() as u64) as usize])
    }

    /// A member of any epoch seen, as the newest describes it.
    pub fn member(&self, id: GatewayId) -> Option<&Member> {
        self.members.get(&id)
    }

    pub fn key(&self, id: GatewayId) -> Result<PublicKey, Invalid> {
        self.member(id).map(|member| member.key).ok_or(Invalid::WrongSigner(id))
    }

    pub fn id_of(&self, key: &PublicKey) -> Option<GatewayId> {
        self.ids.get(key).copied()
    }
}

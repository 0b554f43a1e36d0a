//! The engine's results, on their way from the attesters' signatures to being paid by. journal/withdrawals.md has the argument.

use std::{
    collections::{BTreeMap, VecDeque},
    fmt,
};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tidewater_rules::{Attesters, EngineResult, PublicKey, Slot};

use crate::{
    Attestation, Finding, Rejection,
    rejection::{ensure, valid},
};

/// How many results of each attester the ledger keeps while they lack a majority. The others may trail by so many.
pub(crate) const MAX_OPEN_RESULTS: usize = 64;
/// Results become payable in this many steps during one delay, which bounds how many wait.
const DELAY_STEPS: u64 = 32;
/// Only a hold lets so many wait.
const MAX_WAITING: usize = 64;

/// Why no withdrawal is paid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stop {
    /// This attester has contradicted a result. Only a new mandate ends that.
    Dispute { attester: PublicKey, slot: Slot },
    /// The operators have ordered other attesters, and no epoch has those yet.
    Vote,
}

impl fmt::Display for Stop {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Stop::Dispute { attester, slot } => write!(
                f,
                "withdrawals are stopped until the operators vote: attester {attester} disputes the result of slot {slot}"
            ),
            Stop::Vote => write!(f, "withdrawals are stopped, since the operators have voted to void all results"),
        }
    }
}

/// A result that a majority has signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Waiting {
    pub result: EngineResult,
    /// The block that makes it payable, unless it is held.
    pub ripe_height: u64,
}

/// An attester's last hold. One that is lifted stays, so that it cannot be brought again, and says how far the attester has checked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Hold {
    pub attester: PublicKey,
    pub slot: Slot,
    pub is_lifted: bool,
}

/// What the attesters have told the ledger.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Bridge {
    /// The block since which the terms have named these attesters, or 0 for the genesis.
    pub mandate: u64,
    pub attesters: Attesters,
    /// All deposits since the chain began, whether or not they have been withdrawn.
    pub deposited: u64,
    pub stopped: Option<Stop>,
    pub holds: Vec<Hold>,
    /// The newest result that has waited its delay.
    pub payable: Option<EngineResult>,
    /// The oldest first.
    pub waiting: Vec<Waiting>,
}

impl Bridge {
    /// In the order of their slots.
    pub fn results(&self) -> impl DoubleEndedIterator<Item = &EngineResult> {
        self.payable.iter().chain(self.waiting.iter().map(|waiting| &waiting.result))
    }

    pub fn hold_of(&self, attester: &PublicKey) -> Option<Hold> {
        self.holds.iter().find(|hold| hold.attester == *attester).copied()
    }

    /// The result that proofs must lead to.
    pub fn pays_by(&self) -> Result<&EngineResult, Rejection> {
        if let Some(stop) = self.stopped {
            return Err(Rejection::Invalid(stop.to_string()));
        }
        let none =
            || Rejection::Invalid("no result has the signatures of most attesters and has waited its delay".into());
        self.payable.as_ref().ok_or_else(none)
    }
}

/// The time of one set of attesters. Nothing of it counts in the next.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Mandate {
    pub bridge: Bridge,
    /// Each attester's last results above the newest that has a majority, the oldest first.
    open: BTreeMap<PublicKey, VecDeque<EngineResult>>,
}

impl Mandate {
    pub fn new(mandate: u64, attesters: Attesters) -> Mandate {
        let (deposited, stopped, holds, payable, waiting, open) = Default::default();
        Mandate { bridge: Bridge { mandate, attesters, deposited, stopped, holds, payable, waiting }, open }
    }

    /// Refuses what would change nothing. `settled` is the slot in which the last block's log ends.
    pub fn screen(&self, attestation: &Attestation, settled: Slot, lifts_unheld: bool) -> Result<(), Rejection> {
        let (Attestation { attester, mandate, finding }, bridge) = (attestation, &self.bridge);
        valid(bridge.attesters.keys.contains(attester), "the key is not one of the chain's attesters")?;
        valid(*mandate == bridge.mandate, "it is signed for another mandate of the attesters")?;
        if let Some(stop @ Stop::Dispute { .. }) = bridge.stopped {
            return Err(Rejection::Invalid(stop.to_string()));
        }
        valid(finding.slot() < settled, &format!("the block of slot {} has not settled", finding.slot()))?;
        let is_news = match *finding {
            Finding::Result(result) => {
                let last = self.open.get(attester).and_then(VecDeque::back).or(bridge.results().next_back());
                self.has_rival(&result) || last.is_none_or(|last| last.slot < result.slot)
            }
            Finding::Objection(_) => true,
            Finding::Hold(slot) => bridge.hold_of(attester).is_none_or(|last| last.slot < slot),
            Finding::Lift(slot) => match bridge.hold_of(attester) {
                Some(Hold { slot: held, is_lifted: false, .. }) => held == slot,
                last => lifts_unheld && last.is_none_or(|last| last.slot < slot),
            },
        };
        ensure(is_news, Rejection::NothingNew)
    }

    fn has_rival(&self, result: &EngineResult) -> bool {
        let mut known = self.bridge.results().chain(self.open.values().flatten());
        known.any(|other| other.slot == result.slot && other != result)
    }

    /// Takes what has passed [`Mandate::screen`]. A result that now has a majority is payable at `earliest` or soon after.
    pub fn hear(&mut self, &Attestation { attester, finding, .. }: &Attestation, earliest: u64) {
        let slot = finding.slot();
        match finding {
            Finding::Result(result) if !self.has_rival(&result) => self.count(attester, result, earliest),
            Finding::Result(_) | Finding::Objection(_) => self.bridge.stopped = Some(Stop::Dispute { attester, slot }),
            Finding::Hold(_) | Finding::Lift(_) => {
                self.bridge.holds.retain(|hold| hold.attester != attester);
                self.bridge.holds.push(Hold { attester, slot, is_lifted: finding == Finding::Lift(slot) });
            }
        }
    }

    fn count(&mut self, attester: PublicKey, result: EngineResult, earliest: u64) {
        let own = self.open.entry(attester).or_default();
        own.push_back(result);
        own.drain(..own.len().saturating_sub(MAX_OPEN_RESULTS));
        let Bridge { attesters, waiting, .. } = &mut self.bridge;
        if self.open.values().filter(|results| results.contains(&result)).count() < attesters.majority() {
            return;
        }
        self.open.values_mut().for_each(|results| results.retain(|other| other.slot > result.slot));
        let ripe_height = earliest.next_multiple_of(attesters.delay_blocks.div_ceil(DELAY_STEPS));
        waiting.truncate(MAX_WAITING - 1);
        waiting.pop_if(|last| last.ripe_height == ripe_height);
        waiting.push(Waiting { result, ripe_height });
    }

    /// `is_ending` says that the operators have ordered other attesters.
    pub fn note_block(&mut self, height: u64, is_ending: bool) {
        let Bridge { stopped, holds, payable, waiting, .. } = &mut self.bridge;
        if let Some(Stop::Dispute { .. }) = stopped {
            return;
        }
        *stopped = is_ending.then_some(Stop::Vote);
        let held = holds.iter().filter(|hold| !hold.is_lifted).map(|hold| hold.slot).min().unwrap_or(Slot::MAX);
        let ripe = waiting.partition_point(|waiting| waiting.ripe_height <= height && waiting.result.slot < held);
        *payable = waiting.drain(..ripe).next_back().map(|ripe| ripe.result).or(*payable);
    }
}

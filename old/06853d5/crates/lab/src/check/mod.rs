//! The checker. It believes signatures and nothing that a node says about itself.

#[cfg(test)]
pub mod fixture;
mod history;
mod liars;
mod log;
#[cfg(test)]
mod tests;

pub use history::check_record;
pub use liars::{Noted, ProofHeld, check_deeds, check_liars, find_conflicts};
pub use log::{Log, Stretch, View};
use serde::{Deserialize, Serialize};

/// How many cases of one kind are described.
const MAX_EVIDENCE: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// A saved promise settled otherwise, and its signer signed nothing else for that position.
    SavedPromiseBroken,
    /// A reader's settled log is not a prefix of the ledger's, or it cannot be read.
    ReadersDisagree,
    /// A fragment of the settled log does not follow the one before.
    DifferentHistory,
    /// A fragment settled with no certificate that saves it.
    UnsavedFragmentSettled,
    /// Conflicting fragments were sent, and a running, connected node had no proof a slot later.
    ProofLate,
    EquivocatorNotSlashed,
    HonestGatewaySlashed,
    ClaimNotPaid,
    DuplicateEntry,
    InvalidEntry,
    OrderNotKept,
    /// A node gave a preconfirmation that does not verify.
    FalseAnswer,
    /// A valid transaction was refused as invalid, or one that was refused every time was ordered.
    FalseRefusal,
    Unsettled,
    SavingNotResumed,
    FaultNeverFired,
    /// A node's process ended with no fault to explain it.
    NodeDied,
    /// A host of the run left no part to merge.
    HostMissing,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Violation {
    pub kind: Kind,
    pub count: u64,
    /// The first few cases.
    pub evidence: Vec<String>,
}

/// One entry for each kind.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Violations(pub Vec<Violation>);

impl Violations {
    pub fn add(&mut self, kind: Kind, evidence: impl FnOnce() -> String) {
        let violation = self.of(kind);
        violation.count += 1;
        if violation.evidence.len() < MAX_EVIDENCE {
            violation.evidence.push(evidence());
        }
    }

    pub fn merge(&mut self, other: &Violations) {
        for other in &other.0 {
            let violation = self.of(other.kind);
            violation.count += other.count;
            violation.evidence.extend(other.evidence.iter().cloned());
            violation.evidence.truncate(MAX_EVIDENCE);
        }
    }

    fn of(&mut self, kind: Kind) -> &mut Violation {
        let at = self.0.partition_point(|violation| violation.kind < kind);
        if self.0.get(at).is_none_or(|violation| violation.kind != kind) {
            self.0.insert(at, Violation { kind, count: 0, evidence: Vec::new() });
        }
        &mut self.0[at]
    }

    pub fn kinds(&self) -> Vec<Kind> {
        self.0.iter().map(|violation| violation.kind).collect()
    }
}

//! Why signed data fails a rule.

use crate::{GatewayId, Slot, walk::Unresolved};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Invalid {
    /// Not a fault of the data: the checker lacks the epoch that holds this slot.
    #[error("the schedule for slot {0} is not known")]
    UnknownSlot(Slot),
    /// Nor is this: the slot runs under rules that are newer than the checker.
    #[error("slot {slot} runs under version {version} of the rules, which this program lacks; upgrade it")]
    UnknownRules { slot: Slot, version: u32 },
    /// The data may be sound: the checker may have forgotten that gateway, or not have heard of it yet.
    #[error("gateway {0} is in no known epoch")]
    UnknownGateway(GatewayId),
    #[error("gateway {0} may not sign this")]
    WrongSigner(GatewayId),
    #[error("a signature is wrong")]
    Signature,
    #[error("{have} signatures where {need} are needed")]
    TooFewSignatures { have: usize, need: usize },
    #[error("the takeover lacks {0}")]
    Takeover(#[from] Unresolved),
    #[error("{0}")]
    Malformed(&'static str),
}

impl Invalid {
    /// Whether every checker would refuse the data, so that no honest node sends it. Otherwise the verdict may change as
    /// the checker learns more of the schedule, and must be neither remembered nor held against the sender.
    pub fn is_senders_fault(&self) -> bool {
        match self {
            Invalid::UnknownSlot(_) | Invalid::UnknownRules { .. } | Invalid::UnknownGateway(_) => false,
            Invalid::WrongSigner(_)
            | Invalid::Signature
            | Invalid::TooFewSignatures { .. }
            | Invalid::Takeover(_)
            | Invalid::Malformed(_) => true,
        }
    }
}

impl From<Invalid> for std::io::Error {
    fn from(invalid: Invalid) -> Self {
        std::io::Error::new(std::io::ErrorKind::InvalidData, invalid)
    }
}

pub(crate) fn require(condition: bool, otherwise: &'static str) -> Result<(), Invalid> {
    if condition { Ok(()) } else { Err(Invalid::Malformed(otherwise)) }
}

pub(crate) fn require_count(have: usize, need: usize) -> Result<(), Invalid> {
    if have >= need { Ok(()) } else { Err(Invalid::TooFewSignatures { have, need }) }
}

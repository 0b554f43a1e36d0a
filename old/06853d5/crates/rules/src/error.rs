//! Why signed data fails a rule.

use crate::{GatewayId, Slot, walk::Unresolved};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Invalid {
    /// Not a fault of the data: the checker lacks the epoch that holds this slot.
    #[error("the schedule for slot {0} is not known")]
    UnknownSlot(Slot),
    #[error("gateway {0} may not sign this")]
    WrongSigner(GatewayId),
    #[error("a signature is wrong")]
    Signature,
    #[error("{have} signatures where {need} are needed")]
    TooFewSignatures { have: usize, need: usize },
    #[error("the takeover is incomplete: {0}")]
    Takeover(#[from] Unresolved),
    #[error("{0}")]
    Malformed(&'static str),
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

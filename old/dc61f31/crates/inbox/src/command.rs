//! What the replicas agree on, and what comes of it.

use std::{io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tidewater_rules::{Block, Epoch, GatewayId, Hash, Incarnation, Offence, PublicKey, QueuedMessage, Slot};

use crate::{
    BatchSummary, Consent, IncarnationRequest, Loss, NamedOrder, Order, OwnerOrder, Readiness, Rejection, StallRequest,
};

/// One entry of the replicated log. Its signatures have been checked.
///
/// The tags are stored. No release has written 7, 10 or 11.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
#[serde(rename_all = "snake_case")]
pub enum Command {
    /// [`Command::Seal`] as release 0.1.0 has stored it. It lengthened epochs by the time since the last settled slot.
    SealOfFirstRelease {
        entropy: Hash,
    },
    Batch(BatchSummary),
    Order(Order),
    /// [`Command::Slash`] as earlier releases have stored it. They slashed for a sign-off too.
    SlashForAnyProof {
        offender: GatewayId,
        offence: Arc<Offence>,
        reporter: PublicKey,
    },
    /// [`Command::Claims`] as releases up to 0.2.0 have stored it. They raised no claim that had been paid.
    ClaimsRaisingUnpaid(Vec<Result<Loss, Rejection>>),
    /// [`Command::Seal`] as releases up to 0.2.0 have stored it. They changed the set without a look at the draw,
    /// and also while nothing settled.
    SealWithoutTrialDraw {
        entropy: Hash,
    },
    /// Slashes the offender. Releases up to 0.3.0 have also stored it in place of [`Command::Charge`].
    Slash {
        offender: GatewayId,
        offence: Arc<Offence>,
        reporter: PublicKey,
    },
    /// The verdict of the check on each claim of a request.
    Claims(Vec<Result<Loss, Rejection>>) = 8,
    NamedOrder(NamedOrder),
    /// Ends the block. `entropy` is drawn at random by the replica that proposes this, and seeds new epochs.
    Seal {
        entropy: Hash,
    } = 12,
    Stall(StallRequest),
    Readiness(Readiness),
    /// Charges the signers that a proof lists which convicts nobody. `leader` has the slot that it is about.
    Charge {
        leader: GatewayId,
        offence: Arc<Offence>,
    },
    /// [`Command::Claims`] that this gateway has signed.
    GatewayClaims {
        gateway: GatewayId,
        losses: Vec<Result<Loss, Rejection>>,
    },
    Incarnation(IncarnationRequest),
    OwnerOrder(OwnerOrder),
    Consent(Consent),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Sealed(Box<Sealed>),
    /// The batch's first `skipped` fragments were in the inbox already. The next block settles the `added` others.
    Batch {
        skipped: u32,
        added: u32,
    },
    /// The order has been carried out. For a registration or an owner's order, `gateway` is the id that has the stake.
    Done {
        gateway: Option<GatewayId>,
    },
    Slashed(GatewayId),
    /// For each claim, the gateway whose stake will pay it.
    Claims(Vec<Result<GatewayId, Rejection>>),
    /// The proof convicts nobody, and signers of this slot are charged.
    Charged(Slot),
    /// The named order is refused, and so is every copy of it. Only that verdict is kept.
    Refused(Rejection),
    /// The key's incarnation now.
    Incarnation(Incarnation),
    /// The message has this number.
    Queued(u64),
}

/// A new block, for the replicas to sign along with its epochs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sealed {
    pub block: Block,
    /// The leaves of [`Block::fragments_root`].
    pub fragments: Vec<Hash>,
    pub epochs: Vec<Epoch>,
    /// Those that it adds to [`Block::queue`]. They are encoded only if there is one, since older snapshots lack them.
    pub messages: Vec<QueuedMessage>,
}

impl BorshSerialize for Sealed {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(&(&self.block, &self.fragments, &self.epochs), writer)?;
        self.block.queue.map_or(Ok(()), |_| BorshSerialize::serialize(&self.messages, writer))
    }
}

impl BorshDeserialize for Sealed {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Sealed> {
        let (block, fragments, epochs): (Block, _, _) = BorshDeserialize::deserialize_reader(reader)?;
        let messages = block.queue.map_or(Ok(Vec::new()), |_| Vec::deserialize_reader(reader))?;
        Ok(Sealed { block, fragments, epochs, messages })
    }
}

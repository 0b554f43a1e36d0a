//! What a node asks its driver to do.

use std::sync::Arc;

use tidewater_fees::SignedTotal;
use tidewater_rules::{
    ArmVote, Backing, Errand, GatewayId, Hash, Offence, Position, PublicKey, Record, Refusal, Segment, SignedEpoch,
    SignedHeader, Slot, Transaction, Vote, merkle::Tree,
};
use tidewater_safety::{Dropped, Effect};

use crate::{Event, Message};

/// Names one submission. The driver chooses it. Each ends in exactly one [`Output::Saved`], [`Output::Found`], [`Output::Refused`]
/// or [`Output::NoRoom`].
pub type Ticket = u64;

/// How hard the network should try.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Delivery {
    Urgent,
    /// Urgent, unless earlier messages to the peer are still on their way. Its sender will try again.
    Repeat,
    /// Urgent, to all witnesses of the message's slot, for which the driver may send what `code_for_witnesses` gives instead.
    Coded,
    /// As quick as `Urgent`, with fewer copies, and never repaired: a later message supersedes it, or its sender retries.
    LatestOnly,
    /// Repaired, but with the copies of `LatestOnly`, since it has a second way to its receiver.
    Redundant,
    Bulk,
    Gossip,
}

#[derive(Debug)]
pub enum Output {
    Send {
        to: Vec<PublicKey>,
        delivery: Delivery,
        message: Message,
    },
    /// Append to the journal, in this order.
    Store(Record),
    /// Sync the journal, then give `Input::Synced` with this number. Never after a failed write or sync.
    Sync(u64),
    /// Send `to` a [`Message::Log`] with up to about 2 MiB of the stored final fragments above `after`.
    Serve {
        to: PublicKey,
        after: Position,
        /// The asker has what lies above this fragment.
        tip: Option<Hash>,
        /// About how much to send.
        bytes: usize,
    },
    /// Send `to` a [`Message::Epoch`] with the epoch of `slot`.
    ServeEpoch {
        to: PublicKey,
        slot: Slot,
    },
    /// A peer has brought the next epoch. Keep it like one from the ledger, and give the new `Input::Schedule`.
    Epoch(Arc<SignedEpoch>),
    /// As leader of `slot`, relay this to every node. Each gets it as a [`Message::Log`] from itself.
    Publish {
        slot: Slot,
        segment: Segment,
        /// Gateways that have it already.
        holders: Vec<GatewayId>,
    },
    /// Decode and check this, and give it as a message `from` that node: a coded one, or its own pool.
    Reassembled {
        from: PublicKey,
        message: Vec<u8>,
    },
    /// These submissions are saved, each at its offset in the fragment. `tree` proves those offsets.
    Saved {
        tickets: Vec<(Ticket, u32)>,
        header: SignedHeader,
        backing: Backing,
        tree: Arc<Tree>,
    },
    /// This submission was saved before it came, at this index, and the records already handed out hold the evidence.
    Found {
        ticket: Ticket,
        index: u64,
    },
    /// The leader has promised these positions. [`Output::Saved`] or another answer follows.
    Signed {
        tickets: Vec<(Ticket, u32)>,
        header: SignedHeader,
        tree: Arc<Tree>,
    },
    Refused {
        ticket: Ticket,
        refusal: Refusal,
    },
    /// These repeats were not taken. That is no refusal, since the gateway holds the transaction from another submission or an appeal.
    NoRoom {
        tickets: Vec<Ticket>,
        transaction: Transaction,
        /// The gateway is [cut off](Event::CutOff), so their senders should try another.
        is_cut_off: bool,
    },
    /// Comes before each [`Output::Saved`] and [`Output::Signed`], so that the gateway can claim if those promises lose.
    Promised(Promised),
    /// The votes of an opening that is saved. A claim needs them if a takeover hides that whole slot.
    Arms(Vec<ArmVote>),
    /// The final log has passed these over, and the gateway answers for their promises. They must be on disk before any later
    /// [`Output::Store`] is, since no recovery gives them back after that.
    Dropped(Vec<Dropped>),
    /// Another gateway's own receipts for fragments that it has dropped. Their signatures have not been checked.
    Receipts(Vec<Vote>),
    /// A proof that this node had not seen, to be handed to the ledger.
    Offence(Arc<Offence>),
    /// For the ledger, once its slot has settled. It is this gateway's own, or another's for a slot that this one has led.
    Total(SignedTotal),
    /// For the ledger's board.
    Errand(Errand),
    Event(Event),
}

/// Promises from one fragment that have been given to users.
#[derive(Debug)]
pub struct Promised {
    pub header: SignedHeader,
    /// Who has signed it.
    pub leader: Option<GatewayId>,
    pub backing: Backing,
    pub tree: Arc<Tree>,
    /// Each after its offset in the fragment, which `tree` proves.
    pub transactions: Vec<(u32, Transaction)>,
}

impl From<Effect> for Output {
    fn from(effect: Effect) -> Output {
        Output::Event(match effect {
            Effect::Store(record) => return Output::Store(record),
            Effect::Keep(notes) => return Output::Errand(Errand::Keep(notes)),
            Effect::Handoff { slot, leader, takeover, skipped, adopted } => {
                Event::Handoff { slot, leader, takeover, skipped, adopted }
            }
            Effect::Sealed { slot } => Event::Sealed { slot },
            Effect::Rewound { index } => Event::Rewound { index },
            Effect::Diverged { position } => Event::Diverged { position },
        })
    }
}

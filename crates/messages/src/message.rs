//! Every message between nodes. A variant's place is its number on the wire, so a new one goes at the end.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_fees::{Pledge, SignedTotal};
use tidewater_rules::{
    ArmVote, Certificate, Entries, Fragment, FragmentId, GatewayId, Generation, Hash, Header, Offence, Position,
    Segment, Signature, SignedEpoch, SignedHeader, SignedSeal, Slot, Vote,
};
use tidewater_safety::VoidSlotReport;

use crate::{CompactFragment, Origin, PooledBatch, Presence, ShardList, Start};

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// Gateway to leader: the part of its stream for `slot` from offset `from` up to `to`. With `signed`, it wants
    /// to hear of positions as soon as they are signed. With `copied`, the slot's witnesses get this message too.
    Forward {
        slot: Slot,
        stream: u64,
        from: u64,
        to: u64,
        entries: Entries,
        /// If it leaves out transactions as saved: the last fragment with any, for each earlier slot that is not final.
        relies_on: Vec<FragmentId>,
        signed: bool,
        copied: bool,
    },
    /// Leader or aggregator to gateway: the fragment has these ids from offset `first`, and the gateway's stream has been
    /// taken up to `taken`. An aggregator adds the receipts, which are for the last of the `later` fragments if there are any.
    Placed {
        header: SignedHeader,
        first: u32,
        ids: Vec<Hash>,
        path: Vec<Hash>,
        taken: u64,
        receipts: Vec<(GatewayId, Signature)>,
        later: Vec<SignedHeader>,
    },
    /// Leader to witnesses, who send their receipts to the origins' aggregators too.
    Propose {
        fragment: Arc<Fragment>,
        origins: Vec<Origin>,
    },
    /// A receipt or a checkpoint vote.
    Vote(Vote),
    /// The highest certificate that the sender knows. A leader may ask for checkpoint votes on it.
    Certified {
        certificate: Arc<Certificate>,
        vote: bool,
    },
    Presence(Presence),
    Arm(ArmVote),
    /// Next leader to running leader: `slot` is armed, so close on time.
    Armed {
        slot: Slot,
    },
    Seal(Arc<SignedSeal>),
    /// Asks for the fragments above `after` that lead to `tip`, or to the end of the log.
    Fetch {
        after: Position,
        tip: Option<Hash>,
    },
    Log(Segment),
    /// A gateway that has just started asks how far it may have voted before.
    Restarted {
        nonce: u64,
    },
    /// The answer: the highest slot that the sender has asked for, and that it has seen the asker ask for.
    Horizon {
        nonce: u64,
        wished: Slot,
        seen: Slot,
        /// The same from its notes, which outlast a restart.
        noted: Slot,
        /// The asker's latest, by those notes.
        generation: Option<Generation>,
        floor: Arc<Certificate>,
    },
    /// Recent headers, to be compared with the receiver's.
    Headers(Vec<SignedHeader>),
    Offence(Arc<Offence>),
    /// Leader to gateway, in answer to an empty [`Message::Forward`]: this part of its stream has not arrived.
    Gap {
        slot: Slot,
        from: u64,
        to: u64,
    },
    /// Leader to witnesses, in place of a [`Message::Propose`] with copied batches.
    Compact(Arc<CompactFragment>),
    /// Witness to leader: it cannot fill that compact fragment. It has no copies of the shares at these places.
    Lacking {
        position: Position,
        shares: Vec<u8>,
    },
    /// The answer: the entries of those shares, end to end.
    Supply {
        position: Position,
        shares: Vec<u8>,
        entries: Entries,
    },
    /// Leader to gateways, while it has no new saved fragment to show: it is alive and at work on `slot`.
    Working {
        slot: Slot,
    },
    /// Witness of a silent leader to the next slot's gateways: the last fragment that it gave a receipt for.
    Tail {
        tip: FragmentId,
    },
    /// Coming leader to its witnesses, to try its line. They send the time back in a [`Message::Echo`].
    Ping {
        sent_us: u64,
        padding: Vec<u8>,
    },
    Echo {
        sent_us: u64,
    },
    /// Gateway to leader: the log reaches it late.
    Behind {
        slot: Slot,
    },
    /// Gateway to gateways: the leader of `slot` ignores these transactions, so forward them too.
    Appeal {
        slot: Slot,
        entries: Entries,
    },
    /// Leader to witness: its shard of a message for all witnesses.
    Shard {
        slot: Slot,
        list: ShardList,
        shard: Vec<u8>,
    },
    /// Witness to witnesses: the shard that the leader sent it.
    PeerShard {
        slot: Slot,
        shard: Vec<u8>,
    },
    /// Gateway to gateways, in a long stall.
    VoidSlotReport(VoidSlotReport),
    /// Witness to witnesses: its receipts for fragments that have lost, to find out whether they were saved. Those can be older than
    /// the receiver's schedule, so whoever uses them checks them.
    Receipts(Vec<Vote>),
    /// The sender's schedule ends at `slot`, which is near.
    WantEpoch {
        slot: Slot,
    },
    /// The answer, from a node that has more.
    Epoch(Arc<SignedEpoch>),
    /// Gateway to leader: a transaction seems to be passed over, so how far is this stream taken?
    Query {
        slot: Slot,
        stream: u64,
    },
    /// The answer: up to this offset, by the fragment with this header.
    Taken {
        header: Header,
        taken: u64,
    },
    /// With [`Message::Restarted`], since the sender has no presence yet.
    Starting(Start),
    /// Gateway to gateways, before it begins a record. Later it goes to those that start, which may have lost it.
    Generation(Generation),
    /// The answer: this number is on the sender's disk.
    Noted {
        number: u64,
    },
    /// Gateway to gateways, while a takeover drags on: those that it has not heard lately.
    Missed(Vec<GatewayId>),
    /// Any node to a gateway, while its log looks old by the clock: where does your log end?
    WantEnd {
        sent_ms: u64,
    },
    /// The answer, with the question's time. A log that ends at `end` has all that was saved `age_ms` before it.
    End {
        sent_ms: u64,
        end: Position,
        age_ms: u32,
    },
    /// Gateway to its hub, in place of a [`Message::Forward`]. A spare names the first hub, which has it too.
    ToHub {
        slot: Slot,
        batch: PooledBatch,
        spare_for: Option<GatewayId>,
    },
    /// Hub to leader. With `copied`, the slot's witnesses get this message too.
    Pool {
        slot: Slot,
        batches: Vec<PooledBatch>,
        copied: bool,
    },
    /// Gateway to a slot's leader, during the slot and after it.
    Total(SignedTotal),
    /// In place of a [`Message::Appeal`] in a slot with fees, with the sender's total for it.
    SignedAppeal {
        signed: SignedTotal,
        entries: Entries,
    },
    /// In place of a [`Message::Forward`] that has transactions of such appeals.
    Adopted {
        slot: Slot,
        batch: PooledBatch,
        pledges: Vec<Pledge>,
    },
}

impl Message {
    /// Whether it only brings users' transactions for a slot before that of the last `held` fragment. Those are not worth a check.
    pub fn is_stale_batch(&self, held: Slot) -> bool {
        let is_batch = matches!(
            self,
            Message::Forward { .. } | Message::Pool { .. } | Message::Adopted { .. } | Message::Supply { .. }
        );
        is_batch && self.slot() < Some(held)
    }

    /// The slot that it belongs to, if it is of no use outside that slot's own state.
    pub fn slot(&self) -> Option<Slot> {
        match self {
            Message::Forward { slot, .. } | Message::Gap { slot, .. } => Some(*slot),
            Message::Query { slot, .. } => Some(*slot),
            Message::ToHub { slot, .. } | Message::Pool { slot, .. } | Message::Adopted { slot, .. } => Some(*slot),
            Message::SignedAppeal { signed, .. } => Some(signed.total.slot),
            Message::Taken { header, .. } => Some(header.slot),
            Message::Armed { slot } | Message::Working { slot } | Message::Behind { slot } => Some(*slot),
            Message::Appeal { slot, .. } | Message::Shard { slot, .. } | Message::PeerShard { slot, .. } => Some(*slot),
            Message::Placed { header, .. } => Some(header.slot),
            Message::Propose { fragment, .. } => Some(fragment.header().slot),
            Message::Compact(compact) => Some(compact.header.slot),
            Message::Lacking { position, .. } | Message::Supply { position, .. } => Some(position.slot),
            Message::Vote(vote) => Some(vote.fragment.position.slot),
            Message::Certified { certificate, .. } => Some(certificate.header.slot),
            _ => None,
        }
    }
}

//! What goes into a node and what comes out.

use std::sync::Arc;

use serde::Serialize;
use tidewater_rules::{
    Certificate, Fragment, GatewayId, Offence, Position, PublicKey, Record, Refusal, Schedule, SecretKey, Segment,
    SignedHeader, Slot, Transaction, merkle::Tree,
};

use crate::{Checked, Message};

/// Names one submission. The driver chooses it.
pub type Ticket = u64;

#[derive(Clone, Copy, Debug)]
pub struct Now {
    /// Microseconds on a clock that never goes back. All timers use it.
    pub micros: u64,
    /// The wall clock, which may be wrong.
    pub unix_ms: u64,
}

#[derive(Clone, Debug)]
pub struct Config {
    pub key: SecretKey,
    /// A gateway votes in the slots whose set has its key, and keeps the ids that it needs to refuse repeats.
    pub gateway: bool,
    /// Random, and different at each start.
    pub seed: u64,
    /// Submissions are refused while more than this many bytes are saved but not settled.
    pub max_backlog_bytes: u64,
}

#[derive(Debug)]
pub enum Input {
    Message(Checked),
    /// Transactions whose chain and signature have been checked, in the order in which they must be ordered.
    Submit(Vec<(Ticket, Transaction)>),
    /// Every record before the [`Output::Sync`] with this number, and so before all earlier ones, is on disk.
    Synced(u64),
    /// A newer schedule. It must keep the epochs from the last final slot on.
    Schedule(Schedule),
    /// A final fragment from the disk. Before any other input, a gateway must be given those of the last
    /// `VALIDITY_SLOTS + 1` slots up to its checkpoint, oldest first.
    Replay(Arc<Fragment>),
    /// How many bytes of the log are saved but not settled.
    Backlog(u64),
    /// A fresh random sample of nodes that can be reached, to compare headers with and to fetch from.
    Peers(Vec<PublicKey>),
    /// The node is about to stop: take no new duty and no new transaction. See [`Status::safe_to_stop`].
    Drain,
    /// The operator accepts that the missing witnesses of this slot and of earlier ones are gone for good.
    SignOff(Slot),
}

/// How hard the network should try.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Delivery {
    Urgent,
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
    /// Sync the journal, then give [`Input::Synced`] with this number. Never after a failed write or sync.
    Sync(u64),
    /// Send `to` a [`Message::Log`] with up to about 2 MiB of the stored final fragments above `after`.
    Serve {
        to: PublicKey,
        after: Position,
    },
    /// As leader of `slot`, relay this to every node. Each gets it as a [`Message::Log`] from itself.
    Publish {
        slot: Slot,
        segment: Segment,
        /// Gateways that have it already.
        holders: Vec<GatewayId>,
    },
    /// These submissions are saved, each at its offset in the fragment. `tree` proves those offsets.
    Saved {
        tickets: Vec<(Ticket, u32)>,
        certificate: Arc<Certificate>,
        tree: Arc<Tree>,
    },
    /// This submission is saved at this index, and the records already handed out hold the evidence.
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
    /// A proof that this node had not seen, to be handed to the ledger.
    Offence(Arc<Offence>),
    Event(Event),
}

/// Something worth a log line or a metric.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Event {
    /// The log has moved on to `slot`. `adopted` fragments of an earlier slot were kept without being known as saved.
    Handoff {
        slot: Slot,
        leader: GatewayId,
        takeover: bool,
        skipped: u64,
        adopted: u32,
    },
    /// This node has opened its slot. `late` if it had to do without some witnesses.
    Opened {
        slot: Slot,
        takeover: bool,
        late: bool,
        adopted: bool,
    },
    /// This node has given up on the running slot.
    GaveUp {
        slot: Slot,
        reason: &'static str,
    },
    Sealed {
        slot: Slot,
    },
    /// As a witness, this node has refused a fragment.
    Rejected {
        position: Position,
        reason: String,
    },
    /// After a start, this node may vote from `from` on. `blank` if it can say nothing of earlier slots, and `stale`
    /// if that is because peers showed its disk to be out of date.
    Rejoined {
        from: Slot,
        blank: bool,
        stale: bool,
    },
    /// Saved entries from `index` on were replaced, which takes a leader that signed conflicting fragments.
    Rewound {
        index: u64,
    },
    /// A certified chain does not extend the final log. More gateways have lied than the protocol can bear.
    Diverged {
        position: Position,
    },
    /// How long one step took: `queue` (submitted to forwarded), `order` (forwarded to signed), `save` (signed to
    /// saved), each for the oldest transaction of a group; `sync` for the disk.
    Stage {
        stage: &'static str,
        micros: u64,
    },
}

/// A snapshot, from `Node::status`.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Status {
    /// Caught up and, if a gateway, taking transactions.
    pub ready: bool,
    pub id: Option<GatewayId>,
    /// The slot now extending the log.
    pub slot: Slot,
    /// The slot that is being armed to run next.
    pub next_slot: Option<Slot>,
    /// The length of the log up to the highest saved fragment heard of, which this node may not hold yet.
    pub known: u64,
    /// The same for the highest one that it holds.
    pub held: u64,
    /// How long ago the log last grew.
    pub idle_ms: u64,
    /// Submissions that are not saved yet.
    pub pending: usize,
    /// Gateways heard from lately, itself included.
    pub gateways_alive: usize,
    /// What the takeover that this node leads is waiting for.
    pub waiting_for: Option<String>,
    /// After [`Input::Drain`]: it has no duty and no transaction left.
    pub safe_to_stop: bool,
}

/// A node as its driver sees it. [`crate::Node`] is the honest one, and a test bench can wrap it.
pub trait Machine: Send {
    fn handle(&mut self, now: Now, input: Input);
    /// Fires the timers that are due, and returns all that has to be done since the last call, in order.
    fn poll(&mut self, now: Now) -> Vec<Output>;
    /// When to poll next if no input comes, on the clock of [`Now::micros`].
    fn deadline(&self) -> u64;
    fn status(&self, now: Now) -> Status;
    /// The gateways heard from lately. A follower hears none.
    fn alive(&self, now: Now) -> Vec<GatewayId>;
}

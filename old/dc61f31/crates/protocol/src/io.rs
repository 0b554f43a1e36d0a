//! What goes into a node and what comes out.

use std::sync::Arc;

use serde::Serialize;
use tidewater_rules::{
    ArmVote, ArmedSlots, Backing, Board, Errand, Fragment, FragmentId, GatewayId, Generations, Hash, Offence, Position,
    PublicKey, Record, Refusal, Schedule, SecretKey, Segment, SignedBlock, SignedEpoch, SignedHeader, Slot,
    Transaction, Vote, merkle::Tree,
};
use tidewater_safety::Dropped;

use crate::{Checked, Message, Moment, Span};

/// Names one submission. The driver chooses it.
pub type Ticket = u64;

/// Who submits. Clients share a gateway evenly, and each one's order is kept. The driver chooses the numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Client {
    /// All connections from one address.
    Address(u64),
    /// One connection from an address that the operator trusts. It may stand for many users.
    Trusted(u64),
    /// Another gateway, which has appealed against the leader. A driver never names one.
    Gateway(GatewayId),
}

/// A transaction whose chain and signature have been checked.
#[derive(Clone, Debug)]
pub struct Submission {
    pub ticket: Ticket,
    pub client: Client,
    /// Which of the client's connections it came on. A successor that waits for its predecessor holds up only that one.
    pub connection: u64,
    pub transaction: Transaction,
}

/// A transaction, and where it was promised.
#[derive(Clone, Debug)]
pub struct Placed {
    pub transaction: Transaction,
    pub fragment: FragmentId,
    pub index: u64,
}

#[derive(Clone, Copy, Debug)]
pub struct Now {
    /// On the clock that never goes back. All timers use it.
    pub at: Moment,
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
#[expect(clippy::large_enum_variant, reason = "nearly all are messages")]
pub enum Input {
    Message(Checked),
    /// Verified fragments that a ledger block settles. They continue the final log, or the last such input.
    Settled(Segment),
    /// Each client's in the order in which they must be ordered.
    Submit(Vec<Submission>),
    /// Whether any client waits for [`Output::Signed`], which costs the leader a message for each fragment.
    WantSigned(bool),
    /// Every record before the [`Output::Sync`] with this number, and so before all earlier ones, is on disk.
    Synced(u64),
    /// Whether the journal cannot be written. A follower asks for no syncs, so only this tells it.
    DiskStalled(bool),
    /// A newer schedule. It must keep the epochs from the last final slot on.
    Schedule(Schedule),
    /// The ledger's latest block, verified. A gateway's next opening raises the log's ledger height to it.
    Block(Arc<SignedBlock>),
    /// Before any other input, a gateway must be given the ids of the last `VALIDITY_SLOTS + 1` slots up to its checkpoint.
    Replay(Box<crate::RecentIds>),
    /// What an earlier process of this gateway has promised, in the order of the log. It is ordered again if it loses.
    Resume(Vec<Placed>),
    /// How many bytes of the log are saved but not settled.
    Backlog(u64),
    /// About how late the node reads what arrives, for want of a core. It fetches that much later.
    ReadDelay(Span),
    /// When the relay saw the first shard of the oldest bundle that it still expects to complete.
    Assembling(Option<Moment>),
    Line {
        /// The rate of this node's uplink, as its operator has stated it or as it was when it last ran full.
        bytes_per_s: Option<u64>,
        /// The rate to which windows are fitted: the stated one, or a measured one that loosens with age.
        limit_bytes_per_s: Option<u64>,
    },
    /// How many bytes of the relay's parcels for gateways wait for room on this node's line.
    Unrelayed(usize),
    /// The least round trip on a typical link to another gateway.
    Distance(Span),
    /// The same for just the last moments, with any queue that has lasted through them.
    PresentRoundTrip(Span),
    /// The line bears no more than one send to each peer in this time.
    ShortestTick(Span),
    /// For how long the machine has kept the sleeping loop from waking, since the last such input.
    Stalled(Span),
    /// What the links to other gateways lose.
    Loss(Loss),
    /// A fresh random sample of nodes that can be reached, to compare headers with and to fetch from.
    Peers(Vec<PublicKey>),
    /// The node is about to stop: take no new duty and no new transaction. See [`Status::safe_to_stop`].
    Drain,
    /// The ledger's board. It is given several times a second, changed or not, while it is in use or the final log stands still.
    Board(Arc<Board>),
    /// The answer to an [`Errand::List`].
    Listed(ArmedSlots),
    /// Fragments from the board, with their leaders' signatures checked.
    Posted(Vec<Arc<Fragment>>),
    /// The gateway's receipts in what a start has cut off its journal. Their fragments come before, as [`Input::Settled`].
    Witnessed(Vec<FragmentId>),
    /// Those of an [`Errand::Keep`] that is now on disk. It need not be given if there are none.
    Kept(Generations),
}

/// What a node has heard from the ledger since its start.
#[derive(Clone, Copy, Debug, Default)]
pub struct LedgerWord {
    /// The ledger's time now.
    pub unix_ms: Option<u64>,
    /// The slot in which the inbox's log ended at some time since the start.
    pub posted_slot: Option<Slot>,
    /// Where the published schedule ended at that time.
    pub published_below: Option<Slot>,
    /// It had sealed a block after the genesis time by then, whatever any clock shows now.
    pub has_begun: bool,
    /// Whether the gateway has run on another folder since it last voted on this one. See [`crate::Keeper`].
    pub is_superseded: Option<bool>,
    /// The node is asking for those.
    pub is_asking: bool,
}

/// What a typical link between gateways loses.
#[derive(Clone, Copy, Debug, Default)]
pub struct Loss {
    /// The share of datagrams, and the mean number that are lost in a row: of sends, where those are lost whole.
    pub datagrams: f32,
    pub run: f32,
}

impl Loss {
    pub(crate) fn is_heavy(&self) -> bool {
        self.datagrams >= 0.05
    }

    pub(crate) fn is_heavy_in_runs(&self) -> bool {
        self.is_heavy() && self.run >= 2.0
    }
}

/// How hard the network should try.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Delivery {
    Urgent,
    /// Urgent, unless earlier messages to the peer are still on their way. Its sender will try again.
    Repeat,
    /// Urgent, to all witnesses of the message's slot, for which the driver may send what [`crate::deal`] gives instead.
    Dealt,
    /// As quick as `Urgent`, with fewer copies, and never repaired: a later message supersedes it, or its sender retries.
    Fleeting,
    /// Repaired, but with the copies of `Fleeting`, since it has a second way to its receiver.
    Seconded,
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
    /// A peer has brought the next epoch. Keep it like one from the ledger, and give the new [`Input::Schedule`].
    Epoch(Arc<SignedEpoch>),
    /// As leader of `slot`, relay this to every node. Each gets it as a [`Message::Log`] from itself.
    Publish {
        slot: Slot,
        segment: Segment,
        /// Gateways that have it already.
        holders: Vec<GatewayId>,
    },
    /// Decode and check this, and give it as a message `from` that node, who has dealt it.
    Gathered {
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
    /// This node has opened its slot. `signed_off` if only a sign-off let it.
    Opened {
        slot: Slot,
        takeover: bool,
        signed_off: bool,
        adopted: bool,
    },
    /// This node has given up on the running slot.
    GaveUp {
        slot: Slot,
        reason: &'static str,
    },
    /// This node cannot keep up as a leader. It closes early if it leads, and declines its turns until it has `Recovered`.
    Declining {
        reason: &'static str,
    },
    Recovered,
    /// The log has moved on without this node's turn in `slot`, or before its end.
    LostTurn {
        slot: Slot,
        reason: &'static str,
        declined: bool,
    },
    Sealed {
        slot: Slot,
    },
    /// The ledger has signed off the slots up to this one, and this gateway holds all that it kept.
    SignedOff {
        slot: Slot,
    },
    /// As the leader of `slot`, this node does without a gateway's seal.
    SetAside {
        slot: Slot,
        signer: GatewayId,
        reason: &'static str,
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
    /// This gateway has registered again. It rejoins under its new `id`.
    Renumbered {
        former: GatewayId,
        id: GatewayId,
    },
    /// Saved entries from `index` on were replaced, which takes a lie or a sign-off.
    Rewound {
        index: u64,
    },
    /// A certified chain does not extend the final log. More gateways have lied than the protocol can bear.
    Diverged {
        position: Position,
    },
    /// How long one step took: `queue` (submitted to forwarded), `trip` (forwarded to saved), each
    /// for the oldest transaction of a group; `save` (signed to saved, at the leader); `sync` for the disk.
    Stage {
        stage: &'static str,
        #[serde(rename = "micros")]
        took: Span,
    },
}

/// A snapshot, from `Node::status`.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Status {
    /// Caught up and, if a gateway, taking transactions.
    pub ready: bool,
    /// Why it is not.
    pub hindrance: Option<crate::Hindrance>,
    pub id: Option<GatewayId>,
    /// The slot now extending the log.
    pub slot: Slot,
    /// The slot that is being armed to run next.
    pub next_slot: Option<Slot>,
    /// Where its record of votes begins, once it votes and that is on disk.
    pub record_from: Option<Slot>,
    /// The last slot in which, as far as it has heard, any gateway can have signed.
    pub highest_wish: Slot,
    /// The length of the log up to the highest saved fragment heard of, which this node may not hold yet.
    pub known: u64,
    /// The same for the highest one that it holds.
    pub held: u64,
    /// It has nearly as much above a gap in its log as a follower can keep.
    pub is_nearly_full: bool,
    /// How long ago the log last grew.
    pub idle_ms: u64,
    /// Submissions that are not saved yet.
    pub pending: usize,
    /// The chain's time in Unix milliseconds, while the ledger's stands in for wall clocks that are far ahead of it.
    pub stand_in_ms: Option<u64>,
    /// Members of the running set that can vote, itself included.
    pub gateways_alive: usize,
    /// The gateways that decline to lead, since they cannot keep up.
    pub declining: Vec<GatewayId>,
    /// Those whose own users fill much of their lines.
    pub busiest: Vec<GatewayId>,
    /// What keeps a takeover from succeeding. A slot that it names is the one to sign off if the missing gateways are gone.
    pub waiting_for: Option<String>,
    /// After [`Input::Drain`]: it has no duty and no transaction left.
    pub safe_to_stop: bool,
    pub attendance: crate::Attendance,
}

/// A node as its driver sees it. [`crate::Node`] is the honest one, and a test bench can wrap it.
pub trait Machine: Send {
    fn handle(&mut self, now: Now, input: Input);
    /// A gateway is told this several times a second, and before a sign-off. It acts on it at its next poll.
    fn hear_ledger(&mut self, now: Now, word: LedgerWord);
    /// Fires the timers that are due, and returns all that has to be done since the last call, in order.
    fn poll(&mut self, now: Now) -> Vec<Output>;
    /// When to poll next if no input comes.
    fn deadline(&self) -> Moment;
    fn status(&self, now: Now) -> Status;
    /// The gateways heard from lately. A follower hears none.
    fn alive(&self, now: Now) -> Vec<GatewayId>;
    /// Refuses, by their places, those of one client's transactions that cannot be taken now whatever their signatures.
    /// The others must still be checked and submitted, and may be refused then.
    fn screen(&mut self, now: Now, client: Client, transactions: &[Transaction]) -> Vec<(usize, Refusal)>;
    /// For each, whether it is in flight or the log decides it, so that submitting it adds nothing to the log.
    fn knows(&self, transactions: &[Transaction]) -> Vec<bool>;
    /// The least time between two forwardings. Submitting more often than that gains nothing.
    fn gather_period(&self) -> Span;
    /// The votes that armed `slot`, if the node held its opening and the final log has since passed that over.
    fn dropped_arms(&self, slot: Slot) -> Vec<ArmVote>;
}

//! What goes into a node and what comes out.

use std::sync::Arc;

use serde::Serialize;
use tidewater_rules::{
    ArmVote, ArmedSlots, Board, Fragment, FragmentId, GatewayId, Generations, Holdings, Predecessor, PublicKey,
    Refusal, Schedule, SecretKey, Segment, SignedBlock, Slot, Transaction,
};

use crate::{Checked, Client, Moment, NetEstimate, Output, Placed, Span, Submission};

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
    /// What the gateways can pay, by the ledger's latest block. Until it is given, each is taken to have enough.
    Funds(Arc<crate::Funds>),
    /// How many bytes a second the gateway pays for that nobody vouches for.
    Sponsored(u64),
    /// How many bytes of the log are saved but not settled.
    Backlog(u64),
    /// About how late the node reads what arrives. A follower fetches that much later, and a gateway blames its peers so much later.
    ReadDelay(Span),
    /// When the relay saw the first shard of the oldest bundle that it still expects to complete.
    Assembling(Option<Moment>),
    /// A gateway is given this in each turn.
    Net(NetEstimate),
    /// The least round trip to each gateway that it has a link with. It is given this twice a second.
    RoundTrips(Vec<(GatewayId, Span)>),
    /// For how long the machine has kept the sleeping loop from waking, since the last such input.
    Stalled(Span),
    /// For how long a hypervisor has kept the machine's mean core from running, since the last such input.
    Stolen(Span),
    /// A fresh random sample of nodes that can be reached, to compare headers with and to fetch from.
    Peers(Vec<PublicKey>),
    /// The node is about to stop: take no new duty and no new transaction. See [`Status::safe_to_stop`].
    Drain,
    /// The ledger's board. It is given several times a second, changed or not, while it is in use or the final log stands still.
    Board(Arc<Board>),
    /// The answer to an `Errand::List`.
    Listed(ArmedSlots),
    /// Fragments from the board, with their leaders' signatures checked.
    Posted(Vec<Arc<Fragment>>),
    /// The gateway's receipts in what a start has cut off its journal. Their fragments come before, as [`Input::Settled`].
    Witnessed(Vec<FragmentId>),
    /// Those of an `Errand::Keep` that is now on disk. It need not be given if there are none.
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
    /// Its last attempt to follow the ledger has failed.
    pub is_out_of_reach: bool,
}

/// A snapshot, from `Node::status`.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Status {
    /// Caught up and, if a gateway, taking transactions.
    pub ready: bool,
    /// Why it is not.
    pub hindrance: Option<crate::UnreadyReason>,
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
    /// It hears no quorum, or what its last [`crate::Event::CutOff`] said still holds.
    pub is_cut_off: bool,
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
    /// Whether this gateway has taken the transaction with this id and expiry, and still sees to it that it is saved.
    fn holds(&self, name: Predecessor) -> bool;
    /// The least time between two forwardings. Submitting more often than that gains nothing.
    fn gather_period(&self) -> Span;
    /// The votes that armed `slot`, if the node held its opening and the final log has since passed that over.
    fn dropped_arms(&self, slot: Slot) -> Vec<ArmVote>;
    /// What it has to show a sign-off that `board` asks about. The driver posts that at each reading, ahead of all else.
    /// It takes no turn, so no sync, schedule or queue can hold it up.
    fn holdings(&self, now: Now, board: &Board) -> Holdings;
}

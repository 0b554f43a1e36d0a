//! The path that users wait for, from a gateway's admission to the witnesses' receipts and back. It does no I/O.
//!
//! It signs through a [`Signer`](tidewater_safety::Signer), so it can extend a slot that it is given and vote on fragments, and
//! cannot arm, seal or open one. Its caller decides which slot runs, and lends it a [`Scope`] for each call.
//!
//! | Part | Job |
//! | --- | --- |
//! | `ingress` | The user's gateway: admits, forwards and answers |
//! | `leader` | Cuts fragments from the gateways' streams, and publishes what is saved |
//! | `witness` | Rebuilds fragments, and gives receipts |
//! | `aggregate` | Brings the receipts to the users' gateways |
//! | `route`, `uplink`, `distance` | Which way a batch takes, and how long it is gathered |
//! | `window` | How much may be on its way |
//! | `fees` | Passes on the totals by which gateways pay for their bytes |
//! | `slots`, `receive` | The state of each slot, and who may add to it |

mod aggregate;
mod checkpoint;
mod context;
mod distance;
mod estimate;
mod fees;
mod ingress;
mod interface;
mod leader;
mod listing;
mod poll;
mod receive;
mod route;
mod slots;
#[cfg(test)]
mod tests;
mod uplink;
mod window;
mod witness;

use tidewater_messages::Output;
use tidewater_rules::{FragmentId, Slot};
use tidewater_safety::{Chain, Change, Losses, Seen, Witness};
use tidewater_time::{MS, Moment, MovingAverage, Span};

pub use self::{
    context::{Context, Deferred},
    distance::Distance,
    estimate::{Loss, NetEstimate},
    ingress::{
        admit::is_leaving,
        fair_queue::URGENT_BYTES_PER_S,
        submission::{Client, Placed, Submission, Vouch},
    },
    interface::{BEHIND, GAP_WAIT, Opened, Peers, Progress, REORDER_WAIT, Scope, View, Want},
    listing::Listing,
    route::{busiest, coded::code_for_witnesses},
    uplink::Uplink,
};
use self::{
    ingress::{order::Successors, pending::Outbox},
    leader::proposal_window::RelayLag,
    slots::Slots,
    witness::receipt::ReceiptSender,
};

/// One gateway's part in saving, as the users' gateway, a leader and a witness.
pub struct Saving {
    /// The ids in the log, which a takeover checks a tail against too.
    pub seen: Seen,
    /// Its receipts, which its seals report.
    pub witness: Witness,
    /// How much of the log is saved and not settled, and above what it takes no submissions.
    pub backlog_bytes: u64,
    pub max_backlog_bytes: u64,
    slots: Slots,
    receipts: ReceiptSender,
    outbox: Outbox,
    successors: Successors,
    /// The bytes that the log has taken, under any leader.
    logged: MovingAverage,
    relay_lag: RelayLag,
    /// When it last saw the whole log stand still.
    stalled_at: Moment,
}

impl Saving {
    /// `witnessed` are the receipts in its journal.
    pub fn new(ctx: &mut Context, max_backlog_bytes: u64, witnessed: Vec<FragmentId>) -> Saving {
        Saving {
            seen: Seen::default(),
            witness: Witness::new(witnessed),
            backlog_bytes: 0,
            max_backlog_bytes,
            slots: Slots::default(),
            receipts: ReceiptSender::default(),
            outbox: Outbox::new(ctx.random()),
            successors: Successors::default(),
            logged: MovingAverage::default(),
            relay_lag: RelayLag::default(),
            stalled_at: Moment::START,
        }
    }

    /// Whether any client waits for promises that are only signed.
    pub fn want_signed(&mut self, is_wanted: bool) {
        self.outbox.wants_signed = is_wanted;
    }

    pub fn progress(&self, ctx: &Context, chain: &Chain) -> Progress {
        Progress {
            closing: self.slots.get(chain.running()).and_then(|state| state.closing),
            neglected_for: self.outbox.neglected_for(ctx),
            base_trip: self.outbox.send_window.base_trip(),
            forwarded_bytes_per_s: self.outbox.route.bytes_per_s(ctx.now),
            log_bytes_per_s: self.logged.within(ctx.now, 1_000 * MS) as u64,
        }
    }

    /// The slot that it has opened and not yet left.
    pub fn leading(&self) -> Option<Slot> {
        self.slots.leader().map(|leader| leader.slot)
    }

    /// The highest slot that it keeps anything for.
    pub fn highest_slot(&self) -> Slot {
        self.slots.highest()
    }

    /// How many submissions are not saved yet.
    pub fn pending(&self) -> usize {
        self.outbox.clients.waiting() + self.successors.len()
    }

    /// The least time between its batches.
    pub fn batch_period(&self, ctx: &Context) -> Span {
        self.outbox.route.batch_period(ctx)
    }

    pub fn deadline(&self) -> Moment {
        self.slots.deadline().min(self.outbox.deadline())
    }

    /// Passes the log's changes on to the parts that depend on them. Call it after each message, and before anything else.
    pub fn follow_chain(&mut self, ctx: &mut Context, chain: &mut Chain) {
        self.slots.follow(ctx, chain.running());
        self.outbox.follow_slot(chain.running());
        let (root, held) = (&chain.checkpoint().header, &chain.held().header);
        ctx.budget.follow_log(&ctx.signer.schedule, ctx.signer.me, chain.running(), root, held);
        let (mut finalized, mut lost) = (false, Vec::new());
        for change in std::mem::take(&mut chain.changes) {
            match change {
                Change::Saved(fragments, certificate) => {
                    self.logged.add(ctx.now, fragments.iter().map(|fragment| fragment.size()).sum());
                    for logged in fragments.iter().flat_map(|fragment| self.successors.take_logged(fragment)) {
                        self.outbox.join_or_push(ctx, logged);
                    }
                    self.outbox.logged(ctx, &fragments, &certificate);
                    for fragment in &fragments {
                        ctx.collector.saved(fragment);
                        ctx.budget.logged(&ctx.signer.schedule, fragment.header(), fragment.entries().bytes().len());
                        let sizes = fragment.entries().iter().map(|(_, transaction)| transaction.bytes().len());
                        ctx.uplink.meet(ctx.now, fragment.size(), sizes);
                    }
                    self.outbox.widen_ignored_streams();
                    self.slots.saved(&fragments);
                    let openings = fragments.iter().filter_map(|fragment| fragment.opening());
                    ctx.outputs().extend(openings.map(|opening| Output::Arms(opening.votes.clone())));
                }
                Change::Final(fragments, losers) => {
                    let Losses { dropped, arms } = self.witness.finalize(ctx, &fragments, &losers);
                    let dropped = (!dropped.is_empty()).then_some(Output::Dropped(dropped));
                    // Ahead of the checkpoint's record, after which no restart would find them.
                    ctx.outputs().splice(..0, arms.into_iter().map(Output::Arms).chain(dropped));
                    self.seen.finalize(&fragments);
                    ctx.budget.finalize(
                        &ctx.signer.schedule,
                        fragments.iter().map(|fragment| (fragment.id(), fragment.header().time_ms)),
                    );
                    self.slots.forget_through(chain.root().position);
                    finalized = true;
                    lost.extend(losers);
                }
            }
        }
        self.seen.include_log(chain);
        self.outbox.recover(ctx, chain, &self.seen);
        self.outbox.review_orphans(ctx, chain, &self.seen);
        if finalized {
            self.outbox.rescue_predecessors(ctx, chain, &self.seen, &lost);
            self.outbox.finalize(ctx, chain.root().position);
        }
    }
}

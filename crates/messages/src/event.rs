//! What a node tells its operator as it happens.

use serde::Serialize;
use tidewater_rules::{GatewayId, Position, Slot};
use tidewater_time::Span;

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
    /// This gateway sees the log stand still and hears no quorum. Those who wait for it should try another.
    CutOff,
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

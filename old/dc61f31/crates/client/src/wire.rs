//! The parameters and results of the JSON-RPC methods, shared by the client and the server.

mod attendance;
mod error;
mod feed;
mod ledger;
mod outcome;
mod page;
mod status;

use std::{borrow::Cow, sync::Arc};

pub use attendance::{LostTurn, PeerState, PeerStatus, Registration};
use bytes::Bytes;
pub use error::{Cause, ErrorData, RpcError};
pub use feed::{FeedPage, FeedRead, Messages, MessagesFrom};
pub use ledger::{ClaimFor, FateOf, Judgement, LedgerQuery, LedgerState, fits_a_claim, link_count};
pub use outcome::{Finding, OutcomeOf, Progress, Stage, StageTime};
pub use page::{Entry, Page, PageFragment};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};
pub use status::{KnownOffence, NextDuty, Remedy, RulesStatus, SlotDuty, Status};
pub use tidewater_rules::Lengths;
pub use tidewater_rules::Margin;
use tidewater_rules::{GatewayId, Hash, Level, Offence, Promise, SignedHeader, Slot};

/// Bytes that JSON shows as hex. Like a [`Hash`](struct@Hash), they are read in either case, with or without `0x`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Hex(pub Bytes);

impl std::str::FromStr for Hex {
    type Err = String;

    fn from_str(text: &str) -> Result<Hex, String> {
        const_hex::decode(text).map(|bytes| Hex(bytes.into())).map_err(|error| format!("expected hex: {error}"))
    }
}

impl Serialize for Hex {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&const_hex::encode(&self.0))
    }
}

impl<'de> Deserialize<'de> for Hex {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Hex, D::Error> {
        #[derive(Deserialize)]
        struct Text<'a>(#[serde(borrow)] Cow<'a, str>);
        Text::deserialize(deserializer)?.0.parse().map_err(D::Error::custom)
    }
}

fn saved() -> Level {
    Level::Saved
}

/// `tw_submit`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Submit {
    pub transaction: Hex,
    #[serde(default = "saved")]
    pub wait: Level,
    #[serde(default)]
    pub timeout_ms: Option<u64>,
}

/// `tw_lookup`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Lookup {
    pub id: Hash,
}

/// `tw_promise` and `tw_lengths`: each waits up to `timeout_ms` for entry `index` to reach `level`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct At {
    #[serde(default)]
    pub index: u64,
    #[serde(default = "saved")]
    pub level: Level,
    #[serde(default)]
    pub timeout_ms: u64,
}

/// `tw_read`, which waits like [`At`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Read {
    #[serde(default)]
    pub index: u64,
    #[serde(default = "saved")]
    pub level: Level,
    #[serde(default)]
    pub timeout_ms: u64,
    /// Whether the page is to begin with the empty fragments that tie it to the one before. See [`Page`].
    #[serde(default)]
    pub linked: bool,
}

/// `tw_subscribe`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Subscribe {
    pub index: u64,
    #[serde(default = "saved")]
    pub level: Level,
    /// As in [`Read`].
    #[serde(default)]
    pub linked: bool,
}

/// `tw_unsubscribe`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Unsubscribe {
    pub subscription: u64,
}

/// The parameters of a `tw_subscription` notification.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Notification {
    pub subscription: u64,
    pub result: Notice,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Notice {
    Page(Page),
    /// The saved entries from this index on were replaced. The next page starts there.
    Rewind(u64),
    /// Nothing new, each second.
    Idle {
        ready: bool,
        /// The length of the final log. Of the entries sent so far, those below it will never be taken back.
        #[serde(default, rename = "final")]
        finalized: u64,
    },
    /// The subscription is over.
    Error(RpcError),
}

/// `tw_epoch`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EpochOf {
    pub slot: Slot,
}

/// `tw_schedule`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Slots {
    #[serde(default)]
    pub slot: Option<Slot>,
    #[serde(default)]
    pub count: Option<u64>,
}

/// `tw_block`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BlockAt {
    #[serde(default)]
    pub height: Option<u64>,
}

/// `tw_report`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Report {
    pub evidence: Evidence,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Evidence {
    Header(Box<SignedHeader>),
    Promise(Box<Promise>),
    Offence(Arc<Offence>),
}

/// A proof and whom it convicts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Conviction {
    pub offender: GatewayId,
    pub offence: Arc<Offence>,
}

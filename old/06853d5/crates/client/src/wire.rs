//! The parameters and results of the JSON-RPC methods, shared by the client and the server.

mod error;
mod ledger;
mod page;
mod status;

use std::{borrow::Cow, sync::Arc};

use bytes::Bytes;
pub use error::{Cause, ErrorData, RpcError};
pub use ledger::{ClaimFor, FateOf, Judgement, LedgerQuery, LedgerState};
pub use page::{Entry, Page, PageFragment};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};
pub use status::{KnownOffence, Lengths, NextDuty, SlotDuty, Status};
use tidewater_rules::{
    ChainId, GatewayId, Hash, Level, Offence, Promise, PublicKey, Purpose, SecretKey, Signature, SignedHeader, Slot,
    encode,
};

/// Bytes that JSON shows as hex.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Hex(pub Bytes);

impl Serialize for Hex {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&const_hex::encode(&self.0))
    }
}

impl<'de> Deserialize<'de> for Hex {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Hex, D::Error> {
        #[derive(Deserialize)]
        struct Text<'a>(#[serde(borrow)] Cow<'a, str>);
        let bytes = const_hex::decode(Text::deserialize(deserializer)?.0.as_bytes());
        Ok(Hex(bytes.map_err(|error| D::Error::custom(format!("expected hex: {error}")))?.into()))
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

/// `tw_promise`, `tw_read` and `tw_lengths`: each waits up to `timeout_ms` for entry `index` to reach `level`.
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

/// `tw_subscribe`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Subscribe {
    pub index: u64,
    #[serde(default = "saved")]
    pub level: Level,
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

/// `tw_signOff`: an operator's command, signed with the key of the node that it is sent to.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignOff {
    pub slot: Slot,
    /// When it was signed. A node takes it for a minute either way.
    pub unix_ms: u64,
    pub signature: Signature,
}

impl SignOff {
    fn message(slot: Slot, unix_ms: u64) -> Vec<u8> {
        encode(&("sign_off", slot, unix_ms))
    }

    pub fn sign(chain: &ChainId, key: &SecretKey, slot: Slot, unix_ms: u64) -> SignOff {
        SignOff { slot, unix_ms, signature: key.sign(Purpose::Operator, chain, &SignOff::message(slot, unix_ms)) }
    }

    pub fn is_signed_by(&self, chain: &ChainId, key: &PublicKey) -> bool {
        key.verify(Purpose::Operator, chain, &SignOff::message(self.slot, self.unix_ms), &self.signature)
    }
}

//! Messages between relays: the channel byte, a version byte, a Borsh value, and for shards a tail of raw bytes.

use std::net::SocketAddr;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tidewater_rules::{GatewayId, Hash, MAX_GATEWAYS, PublicKey, encode};

use crate::bundle::{Bundle, Manifest, STRIPES, Stripe};

/// The first byte of every relay message, by which a node tells them from the protocol's.
pub const CHANNEL: u8 = 0x52;
const VERSION: u8 = 3;
/// The variants of [`Message`].
const KINDS: u8 = 11;

/// The most followers between a gateway and a node.
pub(crate) const MAX_PATH: usize = 12;
/// The most addresses in one message.
pub(crate) const MAX_CONTACTS: usize = 4;

/// Whether a relay's message ends with the bytes of a shard.
pub fn carries_shard(message: &Bytes) -> bool {
    matches!(Message::decode(message), Some((Message::Shards { .. }, _)))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Contact {
    pub key: PublicKey,
    pub address: SocketAddr,
}

impl Contact {
    fn is_one_host(&self) -> bool {
        let ip = self.address.ip().to_canonical();
        self.address.port() != 0 && !ip.is_unspecified() && !ip.is_multicast() && ip != std::net::Ipv4Addr::BROADCAST
    }
}

/// Why shards are sent.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Errand {
    /// As a matter of course, by a spreader or a parent.
    Push,
    /// They were asked for.
    Answer,
    /// By the leader, so that the receiver sends the first of them to these gateways.
    Spread { to: Vec<GatewayId> },
}

/// What a child is in a stripe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Part {
    /// It wants the shards of a large bundle only when it asks.
    Standby,
    Leaf,
    /// It could feed children of its own, and has none yet.
    Reserve,
    /// It feeds children.
    Feeder,
    /// It keeps its place, and wants no shard.
    Resting,
}

impl Part {
    /// Whether it gets a bundle's shards unasked.
    pub fn is_fed(self, is_large: bool) -> bool {
        self != Part::Resting && !(is_large && self == Part::Standby)
    }

    pub fn relays(self) -> bool {
        matches!(self, Part::Reserve | Part::Feeder)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Message {
    /// The tail is the shards, end to end.
    Shards {
        manifest: Manifest,
        indices: Vec<u8>,
        errand: Errand,
    },
    /// Send me these shards once you have them.
    Want {
        bundle: Hash,
        indices: Vec<u8>,
    },
    /// Between gateways: I have followers, so send me even the bundles that I hold.
    Feeding,
    /// Starts or renews a lease on a stripe.
    Subscribe {
        stripe: Stripe,
        part: Part,
    },
    /// `path` names the followers from below the gateway down to the sender.
    Accept {
        stripe: Stripe,
        path: Vec<PublicKey>,
    },
    /// Refuses or ends a lease, and names followers that relay the stripe.
    Refuse {
        stripe: Stripe,
        leads: Vec<Contact>,
    },
    /// Ends a lease. `was_late` if the receiver has fed the sender too slowly.
    Leave {
        stripe: Stripe,
        was_late: bool,
    },
    /// Asks for [`Message::Peers`]. With `introduce`, the sender also offers itself for the receiver's sample.
    Hello {
        introduce: bool,
    },
    Peers {
        contacts: Vec<Contact>,
    },
    /// The sender has dropped the receiver from its sample.
    Goodbye,
    /// As [`Message::Subscribe`], from a child that is being fed. It is answered only if something has changed.
    Renew {
        stripe: Stripe,
        part: Part,
    },
}

impl Message {
    /// The message for some shards of a bundle, if they are held or can be rebuilt.
    pub fn shards(bundle: &mut Bundle, indices: Vec<u8>, errand: Errand) -> Option<Bytes> {
        let shards = indices.iter().map(|index| bundle.shard(*index)).collect::<Option<Vec<_>>>()?;
        let head = Message::Shards { manifest: bundle.manifest.clone(), indices, errand }.encode(&[]);
        Some([&[head], &shards[..]].concat().concat().into())
    }

    pub fn encode(&self, tail: &[u8]) -> Bytes {
        [&[CHANNEL, VERSION], &encode(self)[..], tail].concat().into()
    }

    /// A later release may send more kinds, so such a message is no sign of a bad peer.
    pub fn is_of_unknown_kind(bytes: &[u8]) -> bool {
        matches!(*bytes, [CHANNEL, version, kind, ..] if version != VERSION || kind >= KINDS)
    }

    /// The message and its tail, if they are well formed.
    pub fn decode(bytes: &Bytes) -> Option<(Message, Bytes)> {
        let mut rest = bytes.strip_prefix(&[CHANNEL, VERSION])?;
        let message = Message::deserialize(&mut rest).ok()?;
        message.is_well_formed(rest.len()).then(|| (message, bytes.slice(bytes.len() - rest.len()..)))
    }

    fn is_well_formed(&self, tail: usize) -> bool {
        let known = |stripe: &Stripe| *stripe < STRIPES;
        let few = |contacts: &[Contact]| contacts.len() <= MAX_CONTACTS && contacts.iter().all(Contact::is_one_host);
        match self {
            Message::Shards { errand: Errand::Spread { to }, .. } if to.len() >= 2 * MAX_GATEWAYS => false,
            Message::Shards { manifest, indices, .. } => manifest.admits(indices, tail),
            _ if tail > 0 => false,
            Message::Want { indices, .. } => indices.len() <= u64::BITS as usize,
            Message::Subscribe { stripe, .. } | Message::Renew { stripe, .. } | Message::Leave { stripe, .. } => {
                known(stripe)
            }
            Message::Accept { stripe, path } => known(stripe) && path.len() <= MAX_PATH,
            Message::Refuse { stripe, leads } => known(stripe) && few(leads),
            Message::Peers { contacts } => few(contacts),
            Message::Feeding | Message::Goodbye | Message::Hello { .. } => true,
        }
    }
}

//! Messages between relays: the channel byte, a version byte, a Borsh value, and for shards a tail of raw bytes.

use std::net::SocketAddr;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tidewater_rules::{GatewayId, Hash, PublicKey, encode};

use crate::bundle::{Manifest, STRIPES, Stripe};

/// The first byte of every relay message, by which a node tells them from the protocol's.
pub const CHANNEL: u8 = 0x52;
const VERSION: u8 = 1;

/// The most gateways in a group that shares one set of shards.
pub(crate) const MAX_GROUP: usize = 16;
/// The most followers between a gateway and a node.
pub(crate) const MAX_PATH: usize = 12;
/// The most addresses in one message.
pub(crate) const MAX_CONTACTS: usize = 4;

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

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Message {
    /// The tail is the shard. The message is the same on every hop, so relaying it copies nothing.
    Shard {
        manifest: Manifest,
        index: Stripe,
    },
    /// From the leader: the tail is a whole shard message, for the receiver and for these gateways.
    Spread {
        to: Vec<GatewayId>,
    },
    /// Send me this shard once you have it.
    Want {
        bundle: Hash,
        index: Stripe,
    },
    /// Between gateways: I have followers, so send me even the bundles that I hold.
    Feeding,
    /// Starts or renews a lease on a stripe.
    Subscribe {
        stripe: Stripe,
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
    Leave {
        stripe: Stripe,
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
}

impl Message {
    pub fn encode(&self, tail: &[u8]) -> Bytes {
        [&[CHANNEL, VERSION], &encode(self)[..], tail].concat().into()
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
            Message::Shard { manifest, index } => manifest.admits(*index, tail),
            Message::Spread { to } => to.len() < MAX_GROUP,
            _ if tail > 0 => false,
            Message::Want { index: stripe, .. } | Message::Subscribe { stripe } | Message::Leave { stripe } => {
                known(stripe)
            }
            Message::Accept { stripe, path } => known(stripe) && path.len() <= MAX_PATH,
            Message::Refuse { stripe, leads } => known(stripe) && few(leads),
            Message::Peers { contacts } => few(contacts),
            Message::Feeding | Message::Goodbye | Message::Hello { .. } => true,
        }
    }
}

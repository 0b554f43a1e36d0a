//! The first byte of a message between nodes, which gives its version and the lane that handles it.

use bytes::Bytes;
use tidewater_net::{Class, Effort};
use tidewater_protocol::{Delivery, Message};

/// A longer message never takes the lane of votes.
const MAX_VOTE_BYTES: usize = 16 << 10;

/// The high four bits are the version of the encoding, and the rest of the message is a Borsh [`Message`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Channel {
    /// Small and free of signatures, so cheaper to handle than to pass to another thread.
    Notes = 0x30,
    /// Small, with a few signatures.
    Votes = 0x31,
    /// Users' signatures, and whatever is too large for the channels above.
    Transactions = 0x32,
    /// Stretches of the log.
    Log = 0x33,
    /// Proofs of lying, which have to overtake everything else.
    Proofs = 0x34,
}

impl Channel {
    fn of(message: &Message, bytes: usize) -> Channel {
        match message {
            Message::Log(_) => Channel::Log,
            Message::Offence(_) => Channel::Proofs,
            Message::Forward { .. }
            | Message::Appeal { .. }
            | Message::Propose { .. }
            | Message::Outline(_)
            | Message::Supply { .. } => Channel::Transactions,
            _ if bytes > MAX_VOTE_BYTES => Channel::Transactions,
            Message::Presence(_)
            | Message::Armed { .. }
            | Message::Working { .. }
            | Message::Ping { .. }
            | Message::Echo { .. }
            | Message::Tail { .. } => Channel::Notes,
            _ => Channel::Votes,
        }
    }

    /// The channel that a message claims, which [`decode`] holds it to.
    pub fn claimed(bytes: &[u8]) -> Option<Channel> {
        let all = [Channel::Notes, Channel::Votes, Channel::Transactions, Channel::Log, Channel::Proofs];
        let channel = all.into_iter().find(|channel| bytes.first() == Some(&(*channel as u8)))?;
        (bytes.len() <= MAX_VOTE_BYTES || !matches!(channel, Channel::Notes | Channel::Votes)).then_some(channel)
    }
}

pub fn encode(message: &Message) -> Bytes {
    let mut bytes = Vec::with_capacity(1 + borsh::object_length(message).unwrap_or(0));
    bytes.push(0);
    borsh::to_writer(&mut bytes, message).expect("writing to memory cannot fail");
    bytes[0] = Channel::of(message, bytes.len()) as u8;
    bytes.into()
}

pub fn decode(bytes: &[u8]) -> Option<Message> {
    let claimed = Channel::claimed(bytes)?;
    let message = borsh::from_slice(&bytes[1..]).ok()?;
    (Channel::of(&message, bytes.len()) == claimed).then_some(message)
}

/// How a link between gateways sends a message. `None` for the log and for proofs, which stay off the receiver's loop.
pub fn effort(delivery: Delivery, message: &Message) -> Option<Effort> {
    match delivery {
        _ if matches!(message, Message::Log(_) | Message::Fetch { .. } | Message::Offence(_) | Message::Headers(_)) => {
            None
        }
        Delivery::Urgent | Delivery::Repeat | Delivery::Dealt => Some(Effort::Sure),
        Delivery::Seconded => Some(Effort::Light),
        Delivery::Fleeting | Delivery::Gossip => Some(Effort::Once),
        Delivery::Bulk => None,
    }
}

pub fn class(delivery: Delivery) -> Class {
    match delivery {
        Delivery::Urgent | Delivery::Repeat | Delivery::Dealt | Delivery::Seconded => Class::Urgent,
        Delivery::Bulk => Class::Bulk,
        Delivery::Fleeting | Delivery::Gossip => Class::Gossip,
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};
    use tidewater_rules::{Certificate, ChainId, Hash, Position, Segment, Slot};

    use super::*;

    fn samples() -> Vec<Bytes> {
        let certificate = Certificate::genesis(&ChainId::new(Hash::ZERO));
        let messages = [
            Message::Armed { slot: Slot(7) },
            Message::Fetch { after: Position::default(), tip: Some(Hash::ZERO) },
            Message::Headers(vec![certificate.header; 200]),
            Message::Log(Segment { fragments: Vec::new(), certificates: vec![certificate.into()] }),
        ];
        messages.iter().map(encode).collect()
    }

    #[test]
    fn a_message_cannot_choose_a_faster_lane() {
        let samples = samples();
        assert_eq!(samples.iter().map(|bytes| bytes[0]).collect::<Vec<_>>(), [0x30, 0x31, 0x32, 0x33]);
        for sample in samples {
            for first in 0..=255 {
                assert_eq!(decode(&[&[first], &sample[1..]].concat()).is_some(), first == sample[0]);
            }
        }
        assert_eq!(Channel::claimed(&[tidewater_relay::CHANNEL]), None);
    }

    #[test]
    fn damaged_bytes_are_refused_or_decode_to_themselves() {
        let (mut rng, samples) = (StdRng::seed_from_u64(1), samples());
        for round in 0..20_000 {
            let mut bytes = samples[round % samples.len()].to_vec();
            let at = rng.random_range(0..bytes.len().min(300));
            match rng.random_range(0..3) {
                0 => bytes[at] = rng.random(),
                1 => bytes.truncate(at),
                _ => bytes.insert(at, rng.random()),
            }
            assert!(decode(&bytes).is_none_or(|message| encode(&message) == bytes));
        }
    }
}

//! The first byte of a message between nodes, which gives its version and the lane that handles it.

use bytes::Bytes;
use tidewater_net::Class;
use tidewater_protocol::{Delivery, Message};

/// A longer message never takes the lane of votes.
const MAX_VOTE_BYTES: usize = 16 << 10;

/// The high four bits are the version of the encoding, and the rest of the message is a Borsh [`Message`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Channel {
    /// Small and free of signatures, so cheaper to handle than to pass to another thread.
    Notes = 0x10,
    /// Small, with a few signatures.
    Votes = 0x11,
    /// Users' signatures, and whatever is too large for the channels above.
    Transactions = 0x12,
    /// Stretches of the log.
    Log = 0x13,
}

impl Channel {
    fn of(message: &Message, bytes: usize) -> Channel {
        match message {
            Message::Log(_) => Channel::Log,
            Message::Forward { .. } | Message::Propose { .. } => Channel::Transactions,
            _ if bytes > MAX_VOTE_BYTES => Channel::Transactions,
            Message::Presence(_) | Message::Armed { .. } => Channel::Notes,
            _ => Channel::Votes,
        }
    }

    /// The channel that a message claims, which [`decode`] holds it to.
    pub fn claimed(bytes: &[u8]) -> Option<Channel> {
        let all = [Channel::Notes, Channel::Votes, Channel::Transactions, Channel::Log];
        let channel = all.into_iter().find(|channel| bytes.first() == Some(&(*channel as u8)))?;
        (bytes.len() <= MAX_VOTE_BYTES || matches!(channel, Channel::Transactions | Channel::Log)).then_some(channel)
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

pub fn class(delivery: Delivery) -> Class {
    match delivery {
        Delivery::Urgent => Class::Urgent,
        Delivery::Bulk => Class::Bulk,
        Delivery::Gossip => Class::Gossip,
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};
    use tidewater_rules::{Certificate, ChainId, Hash, Position, Segment};

    use super::*;

    fn samples() -> Vec<Bytes> {
        let certificate = Certificate::genesis(&ChainId::new(Hash::ZERO));
        let messages = [
            Message::Armed { slot: 7 },
            Message::Fetch { after: Position::default(), tip: Some(Hash::ZERO) },
            Message::Headers(vec![certificate.header; 200]),
            Message::Log(Segment { fragments: Vec::new(), certificates: vec![certificate.into()] }),
        ];
        messages.iter().map(encode).collect()
    }

    #[test]
    fn a_message_cannot_choose_a_faster_lane() {
        let samples = samples();
        assert_eq!(samples.iter().map(|bytes| bytes[0]).collect::<Vec<_>>(), [0x10, 0x11, 0x12, 0x13]);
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

//! The name of one event of the feed.

use std::{fmt, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_rules::{ChainId, FragmentId, Hash, Header, Position, Slot};

/// Which of a fragment's events it is, in their order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub(super) enum Step {
    /// An opening has ended a slot that had no closing.
    Takeover,
    /// The slot's start, or one of its messages.
    Start,
    /// A closing's entries, which the slot's end follows.
    Closing,
    /// The fragment's last event.
    Last,
}

/// Names an event by its fragment's position and hash, so it is the same for every reader. Along one history, later events have greater cursors.
///
/// Engines store its text or its Borsh encoding, and may hash that into their blocks, so neither can change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Cursor {
    pub(super) fragment: FragmentId,
    pub(super) step: Step,
    /// How many messages have been given, and how many come before the slot's entries.
    pub(super) messages: u64,
    pub(super) due: u64,
    /// The hash of the last fragment before the slot.
    pub(super) before: Hash,
}

impl Cursor {
    /// Stands before a chain's first event.
    pub fn start(chain: &ChainId) -> Cursor {
        Cursor::last_of(Header::genesis(chain).id(), 0, chain.hash)
    }

    pub(super) fn last_of(fragment: FragmentId, messages: u64, before: Hash) -> Cursor {
        Cursor { fragment, step: Step::Last, messages, due: messages, before }
    }

    pub fn position(&self) -> Position {
        self.fragment.position
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Cursor { fragment: FragmentId { position, hash }, step, messages, due, before } = *self;
        write!(f, "{}.{}.{}.{messages}.{due}.{hash}.{before}", position.slot, position.sequence, step as u8)
    }
}

impl FromStr for Cursor {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Cursor, Self::Err> {
        let parse = || {
            let [slot, sequence, step, messages, due, hash, before] =
                Vec::from_iter(text.split('.')).try_into().ok()?;
            let position = Position { slot: Slot(slot.parse().ok()?), sequence: sequence.parse().ok()? };
            Some(Cursor {
                fragment: FragmentId { position, hash: hash.parse().ok()? },
                step: *[Step::Takeover, Step::Start, Step::Closing, Step::Last].get(step.parse::<usize>().ok()?)?,
                messages: messages.parse().ok()?,
                due: due.parse().ok()?,
                before: before.parse().ok()?,
            })
        };
        parse().ok_or("expected the whole `cursor` of an event of the feed")
    }
}

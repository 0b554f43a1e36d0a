//! Versions of what nodes say to each other inside a session. The handshake, which agrees on one, never changes.

use std::fmt;

/// The versions that a program speaks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Versions {
    pub oldest: u8,
    pub newest: u8,
}

impl Versions {
    /// A new kind of message needs no new version, since nodes pass over kinds that they do not know.
    pub const SPOKEN: Versions = Versions { oldest: 1, newest: 1 };

    /// The newest version that both speak.
    pub fn agree(self, other: Versions) -> Option<u8> {
        Some(self.newest.min(other.newest)).filter(|version| *version >= self.oldest.max(other.oldest))
    }

    /// What to tell an operator whose node shares no version with a peer that speaks `theirs`.
    pub fn mismatch(self, theirs: Versions) -> String {
        let behind = if self.newest < theirs.oldest { "this node" } else { "the peer" };
        format!("no common wire version: this node speaks {self} and the peer {theirs}, so {behind} needs an upgrade")
    }
}

impl fmt::Display for Versions {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match (self.oldest, self.newest) {
            (oldest, newest) if oldest == newest => write!(f, "{newest}"),
            (oldest, newest) => write!(f, "{oldest} to {newest}"),
        }
    }
}

//! A fragment told by reference to pieces that its witnesses have from the users' gateways.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_rules::{Entries, Fragment, GatewayId, Hash, SignedHeader, Transaction};

use crate::Origin;

/// The most references in an outline. At peak it has about 40, and more when the leader is behind.
pub(crate) const MAX_REFERENCES: usize = 256;

/// A piece of a gateway's stream that it has copied to the witnesses.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Reference {
    pub gateway: GatewayId,
    /// The id of the piece's first transaction, and how many it has.
    pub first: Hash,
    pub count: u32,
    /// The offsets in the piece of those that the leader left out, rising.
    pub skipped: Vec<u32>,
    /// The offset in the fragment at which the rest go.
    pub at: u32,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Outline {
    pub header: SignedHeader,
    /// In the order of the fragment.
    pub references: Vec<Reference>,
    /// The entries that no reference covers.
    pub rest: Entries,
    pub origins: Vec<Origin>,
}

impl Outline {
    /// The fragment, if `pieces`, one for each reference, make up what the header commits to.
    pub(crate) fn fill(&self, pieces: &[&Entries]) -> Option<Fragment> {
        let (mut rest, mut all) = (self.rest.transactions(), Vec::<Transaction>::new());
        let mut bytes = self.rest.bytes().len();
        for (reference, piece) in self.references.iter().zip(pieces) {
            // A leader that names one piece again and again must not make a witness copy much.
            bytes += piece.bytes().len();
            if bytes > tidewater_rules::MAX_FRAGMENT_BYTES {
                return None;
            }
            all.extend(rest.by_ref().take((reference.at as usize).saturating_sub(all.len())));
            let kept = piece.transactions().zip(0..).filter(|(_, n)| reference.skipped.binary_search(n).is_err());
            all.extend(kept.map(|(transaction, _)| transaction));
        }
        all.extend(rest);
        Fragment::assemble(self.header, None, all.iter().collect()).ok()
    }
}

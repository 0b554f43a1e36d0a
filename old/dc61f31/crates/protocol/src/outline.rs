//! A fragment told by reference to the pieces that its witnesses have from the users' gateways.
//!
//! It takes about ten bytes for each gateway, so that at peak it fits one datagram.

use std::{borrow::Cow, collections::BTreeMap, io, ops::Range};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tidewater_rules::{Entries, Fragment, GatewayId, Hash, Header, SignedHeader};

use crate::Origin;

/// The entries that one gateway has in a fragment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share {
    pub gateway: GatewayId,
    pub collector: GatewayId,
    pub count: u32,
    /// How far the leader has taken the gateway's stream.
    pub taken: u64,
    /// The entries are the copies of this much of the stream before `taken`. With 0, the outline carries them.
    pub copied: u64,
    /// Tells a witness whether its copies are the ones that the leader took. See [`checksum`].
    pub checksum: [u8; 2],
    /// The places in those copies of the transactions that the leader left out, rising.
    pub skipped: Vec<u32>,
}

impl Share {
    /// Where its copies start in the gateway's stream.
    pub(crate) fn start(&self) -> Option<u64> {
        self.taken.checked_sub(self.copied)
    }

    /// Whether its copies include this piece.
    pub(crate) fn covers(&self, gateway: GatewayId, offsets: &Range<u64>) -> bool {
        self.gateway == gateway && self.start() <= Some(offsets.start) && offsets.end <= self.taken
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Outline {
    pub header: SignedHeader,
    /// In the order of the fragment.
    #[borsh(serialize_with = "write_shares", deserialize_with = "read_shares")]
    pub shares: Vec<Share>,
    /// The entries of the shares that are not copied.
    pub rest: Entries,
}

fn write_shares<W: io::Write>(shares: &[Share], writer: &mut W) -> io::Result<()> {
    BorshSerialize::serialize(&postcard::to_allocvec(shares).map_err(io::Error::other)?, writer)
}

fn read_shares<R: io::Read>(reader: &mut R) -> io::Result<Vec<Share>> {
    let bytes = Vec::<u8>::deserialize_reader(reader)?;
    let shares = postcard::from_bytes::<Vec<Share>>(&bytes).ok();
    // Every message has one encoding, and postcard would take padded numbers and trailing bytes.
    let is_canonical = |shares: &Vec<Share>| postcard::to_allocvec(shares).is_ok_and(|again| again == bytes);
    shares.filter(is_canonical).ok_or_else(|| io::ErrorKind::InvalidData.into())
}

/// A short digest of a share's ids. It depends on the whole fragment, so no gateway can prepare a false copy that passes.
/// One that passes by chance is caught by the fragment's own root.
pub fn checksum(header: &Header, ids: &[Hash]) -> [u8; 2] {
    *Hash::tagged("share", &(header.entries_root, ids)).0.first_chunk().expect("a hash has 32 bytes")
}

/// Where each share lies in its fragment.
pub(crate) fn origins(shares: &[Share]) -> Vec<Origin> {
    let mut next = 0u32;
    let origin = |&Share { gateway, collector, count, taken, .. }: &Share| {
        let first = next;
        next = next.saturating_add(count);
        Origin { gateway, first, count, taken, collector }
    };
    shares.iter().map(origin).collect()
}

impl Outline {
    /// `shares` are those of `fragment`.
    pub(crate) fn new(fragment: &Fragment, mut shares: Vec<Share>) -> Outline {
        let (mut entries, mut rest) = (fragment.entries().clone(), Vec::new());
        for share in &mut shares {
            let own = entries.split_to(share.count as usize);
            if share.copied == 0 {
                rest.push(own);
            } else {
                share.checksum = checksum(fragment.header(), own.ids());
            }
        }
        Outline { header: *fragment.header(), shares, rest: Entries::join(&rest) }
    }

    pub fn origins(&self) -> Vec<Origin> {
        origins(&self.shares)
    }

    /// The fragment, if the entries that were `found` for the copied shares, by their places, make up what the header commits to.
    pub(crate) fn fill(&self, found: &BTreeMap<usize, Entries>) -> Option<Fragment> {
        let mut rest = self.rest.clone();
        let part = |(place, share): (usize, &Share)| match share.copied {
            0 => Some(Cow::Owned(rest.split_to(share.count as usize))),
            _ => found.get(&place).map(Cow::Borrowed),
        };
        let parts: Vec<Cow<Entries>> = self.shares.iter().enumerate().map(part).collect::<Option<_>>()?;
        Fragment::assemble(self.header, None, Entries::join(&parts)).ok()
    }
}

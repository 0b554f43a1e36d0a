//! A fragment told by reference to the pieces that its witnesses have from the users' gateways.
//!
//! It takes about eight bytes for each gateway, so that at peak it fits one datagram.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tidewater_rules::{Entries, Fragment, GatewayId, MAX_FRAGMENT_BYTES, SignedHeader, Transaction};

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
    /// The places in those copies of the transactions that the leader left out, rising.
    pub skipped: Vec<u32>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Outline {
    pub header: SignedHeader,
    /// In the order of the fragment.
    #[borsh(serialize_with = "write_shares", deserialize_with = "read_shares")]
    pub shares: Vec<Share>,
    /// The entries of the shares that are not copied.
    pub rest: Entries,
    /// It answers a witness that lacked copies for the first outline of this fragment.
    pub is_reply: bool,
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
    pub(crate) fn new(fragment: &Fragment, shares: Vec<Share>) -> Outline {
        let is_carried = shares.iter().flat_map(|share| std::iter::repeat_n(share.copied == 0, share.count as usize));
        let carried = fragment.entries().transactions().zip(is_carried).filter(|(_, is_carried)| *is_carried);
        let rest: Vec<Transaction> = carried.map(|(transaction, _)| transaction).collect();
        Outline { header: *fragment.header(), shares, rest: rest.iter().collect(), is_reply: false }
    }

    pub fn origins(&self) -> Vec<Origin> {
        origins(&self.shares)
    }

    /// The fragment, if the pieces that `copies` gives for each copied share make up what the header commits to.
    pub(crate) fn fill(&self, mut copies: impl FnMut(&Share) -> Vec<Entries>) -> Option<Fragment> {
        let (mut rest, mut all) = (self.rest.transactions(), Vec::<Transaction>::new());
        let mut bytes = self.rest.bytes().len();
        for share in &self.shares {
            if share.copied == 0 {
                all.extend(rest.by_ref().take(share.count as usize));
                continue;
            }
            let pieces = copies(share);
            bytes += pieces.iter().map(|piece| piece.bytes().len()).sum::<usize>();
            if bytes > MAX_FRAGMENT_BYTES {
                return None;
            }
            let placed = pieces.iter().flat_map(Entries::transactions).zip(0..);
            let kept = placed.filter(|(_, place)| share.skipped.binary_search(place).is_err());
            all.extend(kept.map(|(transaction, _)| transaction));
        }
        Fragment::assemble(self.header, None, all.iter().collect()).ok()
    }
}

//! Fragments: the pieces in which a leader streams its slot.

use std::{
    io,
    sync::{Arc, OnceLock},
};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Batch, Certificate, ChainId, Entries, FragmentId, Header, Invalid, Opening, Schedule, SecretKey, SignedHeader,
    Slot, Verify, error::require, merkle,
};

/// The most transaction bytes in one fragment.
pub const MAX_FRAGMENT_BYTES: usize = 512 * 1024;

/// A signed header with the contents that it commits to. Decoding checks that they match; it checks no signature.
#[derive(Clone, Debug)]
pub struct Fragment {
    header: SignedHeader,
    opening: Option<Opening>,
    entries: Entries,
    id: FragmentId,
    tree: OnceLock<Arc<merkle::Tree>>,
    verdict: OnceLock<Result<(), Invalid>>,
}

impl Fragment {
    /// Signs the fragment after `parent`: the next of its slot, or with an opening the first of a later `slot`.
    pub fn sign(
        chain: &ChainId,
        key: &SecretKey,
        parent: &Header,
        opening: Option<(Slot, Opening)>,
        entries: Entries,
        closing: bool,
    ) -> Fragment {
        let (slot, sequence) = opening.as_ref().map_or((parent.slot, parent.sequence + 1), |(slot, _)| (*slot, 0));
        let opening = opening.map(|(_, opening)| opening);
        let tree = Arc::new(merkle::Tree::new(entries.ids()));
        let header = Header {
            slot,
            sequence,
            first_index: parent.end_index(),
            count: entries.len() as u32,
            parent: parent.hash(),
            entries_root: tree.root(),
            closing,
            opening: opening.as_ref().map(Opening::hash),
        };
        let (id, header) = (header.id(), SignedHeader::sign(chain, key, header));
        Fragment { header, opening, entries, id, tree: tree.into(), verdict: OnceLock::new() }
    }

    pub fn assemble(header: SignedHeader, opening: Option<Opening>, entries: Entries) -> Result<Fragment, Invalid> {
        require(entries.bytes().len() <= MAX_FRAGMENT_BYTES, "the fragment is too large")?;
        require(header.opening == opening.as_ref().map(Opening::hash), "the opening does not match the header")?;
        let matches = header.count as usize == entries.len() && header.entries_root == merkle::root(entries.ids());
        require(matches, "the entries do not match the header")?;
        Ok(Fragment { id: header.id(), header, opening, entries, tree: OnceLock::new(), verdict: OnceLock::new() })
    }

    pub fn header(&self) -> &SignedHeader {
        &self.header
    }

    pub fn id(&self) -> FragmentId {
        self.id
    }

    pub fn opening(&self) -> Option<&Opening> {
        self.opening.as_ref()
    }

    pub fn entries(&self) -> &Entries {
        &self.entries
    }

    /// The Merkle tree of the entries, built on first use.
    pub fn tree(&self) -> &Arc<merkle::Tree> {
        self.tree.get_or_init(|| Arc::new(merkle::Tree::new(self.entries.ids())))
    }

    /// About how many bytes it takes, encoded or in memory.
    pub fn size(&self) -> usize {
        256 + self.entries.bytes().len() + self.opening.as_ref().map_or(0, Opening::size)
    }

    /// What a witness checks without looking at the log: the opening, and each entry's chain, expiry and signature.
    ///
    /// The verdict is remembered, so a worker thread can pay for it ahead of the protocol's thread.
    pub fn check_contents(&self, schedule: &Schedule) -> Result<(), Invalid> {
        if let Some(verdict) = self.verdict.get() {
            return verdict.clone();
        }
        let verdict = self.judge_contents(schedule);
        if !matches!(verdict, Err(Invalid::UnknownSlot(_) | Invalid::WrongSigner(_))) {
            self.verdict.get_or_init(|| verdict.clone());
        }
        verdict
    }

    fn judge_contents(&self, schedule: &Schedule) -> Result<(), Invalid> {
        let mut batch = Batch::default();
        if let Some(opening) = &self.opening {
            let parent = opening.collect(self.header.slot, schedule, &mut batch)?;
            require(parent.hash == self.header.parent, "the opening leads to another parent")?;
        }
        let in_time = self.entries.iter().all(|(_, entry)| entry.is_valid_in(self.header.slot));
        require(in_time, "an entry's expiry does not fit the slot")?;
        self.entries.collect(schedule.chain(), &mut batch)?;
        batch.verify(schedule.chain())
    }
}

impl BorshSerialize for Fragment {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (&self.header, &self.opening, &self.entries).serialize(writer)
    }
}

impl BorshDeserialize for Fragment {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Fragment> {
        let (header, opening, entries) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Fragment::assemble(header, opening, entries)?)
    }
}

/// Consecutive fragments and any certificates that go with them: the unit of relay, catch-up, reads and batches.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Segment {
    pub fragments: Vec<Arc<Fragment>>,
    /// In order of position.
    pub certificates: Vec<Arc<Certificate>>,
}

impl Segment {
    pub fn size(&self) -> usize {
        self.fragments.iter().map(|fragment| fragment.size()).sum()
    }
}

/// Checks the links, the leaders' signatures and the certificates, but not that a certificate covers every fragment.
impl Verify for Segment {
    fn collect(&self, schedule: &Schedule, batch: &mut Batch) -> Result<(), Invalid> {
        let linked = self.fragments.is_sorted_by(|parent, child| child.header.follows(&parent.header));
        require(linked, "the fragments are not consecutive")?;
        self.fragments.iter().try_for_each(|fragment| fragment.header.collect(schedule, batch))?;
        self.certificates.iter().try_for_each(|certificate| certificate.collect(schedule, batch))
    }
}

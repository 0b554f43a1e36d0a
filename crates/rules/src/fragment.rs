//! Fragments: the pieces in which a leader streams its slot.

use std::{
    io,
    sync::{Arc, OnceLock},
};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Batch, Certificate, ChainId, Entries, FragmentId, Hash, Header, Invalid, Offence, Opening, Schedule, SecretKey,
    SignedHeader, Slot, Verify, error::require, merkle,
};

/// The most transaction bytes in one fragment.
pub const MAX_FRAGMENT_BYTES: usize = 512 * 1024;

/// A signed header with the contents that it commits to. Decoding checks that they match; it checks no signature.
#[derive(Clone, Debug)]
pub struct Fragment {
    header: SignedHeader,
    opening: Option<Opening>,
    entries: Entries,
    /// Their signatures had passed before they were put in it.
    entries_checked: bool,
    id: FragmentId,
    tree: OnceLock<Arc<merkle::Tree>>,
    /// That of its contents, and whether its opening is false.
    verdict: OnceLock<(Result<(), Invalid>, bool)>,
}

impl Fragment {
    /// [`Fragment::sign_at`] its parent's time.
    pub fn sign(
        chain: &ChainId,
        key: &SecretKey,
        parent: &Header,
        opening: Option<(Slot, Opening)>,
        entries: Entries,
        closing: bool,
    ) -> Fragment {
        Fragment::sign_at(chain, key, parent, opening, entries, closing, parent.time_ms)
    }

    /// Signs the fragment after `parent`: the next of its slot, or with an opening the first of a later `slot`.
    pub fn sign_at(
        chain: &ChainId,
        key: &SecretKey,
        parent: &Header,
        opening: Option<(Slot, Opening)>,
        mut entries: Entries,
        closing: bool,
        time_ms: u64,
    ) -> Fragment {
        let (slot, sequence) =
            opening.as_ref().map_or_else(|| (parent.slot, parent.sequence + 1), |(slot, _)| (*slot, 0));
        let opening = opening.map(|(_, opening)| opening);
        let tree = Arc::new(merkle::Tree::new(entries.ids()));
        let block = opening.as_ref().and_then(|opening| opening.block.as_ref());
        let header = Header {
            slot,
            sequence,
            first_index: parent.end_index(),
            count: entries.len() as u32,
            parent: parent.hash(),
            entries_root: tree.root(),
            closing,
            opening: opening.as_ref().map(Opening::hash),
            time_ms,
            ledger_height: block.map_or(parent.ledger_height, |block| block.value.height),
        };
        let (id, header) = (header.id(), SignedHeader::sign(chain, key, header));
        Fragment {
            header,
            opening,
            entries_checked: entries.take_mark(),
            entries,
            id,
            tree: tree.into(),
            verdict: OnceLock::new(),
        }
    }

    /// It keeps the tree that it builds for the check, since whoever assembles a fragment will answer from it.
    pub fn assemble(header: SignedHeader, opening: Option<Opening>, entries: Entries) -> Result<Fragment, Invalid> {
        let tree = Arc::new(merkle::Tree::new(entries.ids()));
        let fragment = Fragment::with_root(header, opening, tree.root(), entries)?;
        Ok(Fragment { tree: tree.into(), ..fragment })
    }

    /// `root` is that of the entries.
    fn with_root(
        header: SignedHeader,
        opening: Option<Opening>,
        root: Hash,
        mut entries: Entries,
    ) -> Result<Fragment, Invalid> {
        require(entries.bytes().len() <= MAX_FRAGMENT_BYTES, "the fragment is too large")?;
        require(header.opening == opening.as_ref().map(Opening::hash), "the opening does not match the header")?;
        let matches = header.count as usize == entries.len() && header.entries_root == root;
        require(matches, "the entries do not match the header")?;
        Ok(Fragment {
            id: header.id(),
            header,
            opening,
            entries_checked: entries.take_mark(),
            entries,
            tree: OnceLock::new(),
            verdict: OnceLock::new(),
        })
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

    /// [`Header::follows`], and whether its opening has a block just if it raises the ledger's height.
    pub fn follows(&self, parent: &Header) -> bool {
        let has_block = self.opening.as_ref().is_some_and(|opening| opening.block.is_some());
        self.header.follows(parent) && has_block == (self.header.ledger_height > parent.ledger_height)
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

    /// What a witness checks without looking at the log: the opening, and each entry's version, chain, expiry and signature.
    ///
    /// The verdict is remembered, so a worker thread can pay for it ahead of the protocol's thread.
    pub fn check_contents(&self, schedule: &Schedule) -> Result<(), Invalid> {
        if let Some((verdict, _)) = self.verdict.get() {
            return verdict.clone();
        }
        let verdict = self.judge_contents(schedule);
        if verdict.as_ref().err().is_none_or(Invalid::is_senders_fault) {
            let is_false = |opening: &Opening| opening.is_false(&self.header, schedule) == Ok(true);
            self.verdict.get_or_init(|| (verdict.clone(), verdict.is_err() && self.opening().is_some_and(is_false)));
        }
        verdict
    }

    /// The proof against its leader, if [`Fragment::check_contents`] has found that its opening does not lead to its parent.
    pub fn false_opening(&self) -> Option<Offence> {
        let opening = self.opening().filter(|_| self.verdict.get().is_some_and(|(_, is_false)| *is_false))?;
        Some(Offence::FalseOpening { header: self.header, opening: Box::new(opening.clone()) })
    }

    fn judge_contents(&self, schedule: &Schedule) -> Result<(), Invalid> {
        let mut batch = Batch::default();
        if let Some(opening) = &self.opening {
            opening.collect(&self.header, schedule, &mut batch)?;
        }
        let (slot, rules) = (self.header.slot, schedule.rules(self.header.slot)?);
        for (_, entry) in self.entries.iter() {
            require(entry.is_valid_in(slot), "an entry's expiry does not fit the slot")?;
            require(entry.is_known_to(rules), "an entry's version is too high for the slot's rules")?;
        }
        if self.entries_checked {
            self.entries.check_chain(schedule.chain())?;
        } else {
            self.entries.collect(schedule.chain(), &mut batch)?;
        }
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
        let (header, opening, entries): (_, _, Entries) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Fragment::with_root(header, opening, merkle::root(entries.ids()), entries)?)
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

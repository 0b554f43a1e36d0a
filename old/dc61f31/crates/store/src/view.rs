//! What the journal's items add up to. Appending and recovery both go through [`View::apply`].

use std::{
    collections::{BTreeMap, HashMap, VecDeque},
    sync::Arc,
};

use tidewater_rules::{
    Certificate, Fragment, FragmentId, Hash, Header, Record, Votes,
    fork_choice::{Step, next_saved, supersedes},
};

use crate::{
    Lengths,
    frame::{Address, Item, Origin, Point, Start, VERSION},
    index::{BlockRow, Row, Span, fingerprint},
};

const REMEMBERED_REWINDS: usize = 64;

/// A row that no index file has yet, with the fingerprints of its entries.
#[derive(Clone)]
pub struct FreshRow {
    pub row: Row,
    pub prints: Arc<[u32]>,
}

pub struct View {
    /// What new segments are marked with.
    pub owner: Hash,
    pub version: u32,
    pub origin: Origin,
    /// The oldest segment that a restart needs until the origin is on disk.
    pub needed_before_origin: u32,
    pub votes: Option<Votes>,
    /// The ticket that the mark had at the start. It holds for the frames before `ticket_until`, where newer votes begin.
    pub ticket: Option<Hash>,
    pub ticket_until: Address,
    pub checkpoint: Arc<Certificate>,
    /// The fragments above the checkpoint, on any branch. Here a row's `bytes` is its own size.
    pub staged: HashMap<Hash, FreshRow>,
    pub witnessed: Vec<(Address, FragmentId)>,
    /// The spans that have an index file. A damaged one leaves a gap.
    pub indexed: VecDeque<Arc<Span>>,
    /// Those of finished segments that have none yet.
    pub unindexed: VecDeque<Arc<Span>>,
    /// That of the segment being written.
    current: Span,
    /// The rest of the chain, from `base` up to the highest certificate.
    pub rows: VecDeque<FreshRow>,
    pub base: Point,
    pub saved: Point,
    pub finalized: Point,
    pub settled: Point,
    /// Changes whenever a row's number may have come to mean another fragment.
    pub generation: u64,
    rewinds: u64,
    rewound_to: VecDeque<u64>,
}

impl Start {
    /// The start of a log that has nothing but `checkpoint`.
    pub fn first(owner: Hash, segment: u32, checkpoint: Arc<Certificate>, votes: Option<Votes>) -> Start {
        let point = Point { header: checkpoint.header.header, rows: 0, bytes: 0 };
        Start {
            version: VERSION,
            owner,
            previous_length: 0,
            origin: Origin { segment, position: checkpoint.position() },
            resume: segment,
            checkpoint,
            finalized: point,
            settled: point,
            votes,
            witnessed: Vec::new(),
        }
    }

    fn span(&self, segment: u32) -> Span {
        let (from, settled) = (self.finalized, self.settled);
        Span { segment, length: 0, resume: self.resume, from, to: from, settled, blocks: Vec::new() }
    }
}

impl View {
    /// The view at the start of `segment`, without the records above the checkpoint.
    pub fn new(segment: u32, start: &Start) -> View {
        View {
            owner: start.owner,
            version: start.version.max(VERSION),
            origin: start.origin,
            needed_before_origin: 0,
            votes: start.votes.clone(),
            ticket: None,
            ticket_until: Address::default(),
            checkpoint: start.checkpoint.clone(),
            staged: HashMap::new(),
            witnessed: Vec::new(),
            indexed: VecDeque::new(),
            unindexed: VecDeque::new(),
            current: start.span(segment),
            rows: VecDeque::new(),
            base: start.finalized,
            saved: start.finalized,
            finalized: start.finalized,
            settled: start.settled,
            generation: 0,
            rewinds: 0,
            rewound_to: VecDeque::new(),
        }
    }

    /// What a new segment has to begin with. With `origin`, the log starts afresh from that checkpoint.
    pub fn next_start(&self, segment: u32, previous_length: u32, origin: Option<Arc<Certificate>>) -> Start {
        let checkpoint = origin.clone().unwrap_or_else(|| self.checkpoint.clone());
        let position = checkpoint.position();
        let staged = self.staged.values().map(|fresh| (fresh.row.fragment, fresh.row.header.position()));
        let above = staged.chain(self.witnessed.iter().map(|(address, id)| (*address, id.position)));
        let resume = above.filter(|(_, at)| *at > position).map(|(address, _)| address.segment).min();
        let last: BTreeMap<_, _> = self.witnessed.iter().map(|(_, id)| (id.position.slot, *id)).collect();
        let start = Start {
            version: self.version,
            previous_length,
            resume: resume.unwrap_or(segment),
            witnessed: last.into_values().collect(),
            ..Start::first(self.owner, segment, checkpoint, self.votes.clone())
        };
        match origin {
            Some(_) => start,
            None => Start { origin: self.origin, finalized: self.finalized, settled: self.settled, ..start },
        }
    }

    /// Whether the record adds anything.
    pub fn needs(&self, record: &Record) -> bool {
        let floor = self.checkpoint.position();
        match record {
            Record::Fragment(new) => new.id().position > floor && !self.staged.contains_key(&new.id().hash),
            Record::Certificate(certificate) => certificate.position() > floor,
            Record::Witnessed(_) | Record::Votes(_) => true,
        }
    }

    pub fn apply(&mut self, address: Address, item: &Item) {
        match item {
            Item::Start(start) => self.begin(address.segment, start),
            Item::Padding(_) => {}
            Item::Record(record) if !self.needs(record) => {}
            Item::Record(Record::Fragment(fragment)) => self.stage(address, fragment),
            Item::Record(Record::Certificate(certificate)) => self.certify(address, certificate),
            Item::Record(Record::Witnessed(id)) => self.witnessed.push((address, *id)),
            Item::Record(Record::Votes(votes)) => {
                (self.votes, self.ticket_until) = (Some(votes.clone()), self.ticket_until.min(address));
            }
            Item::Block(block, tip) => {
                if tip.header.position() > self.settled.header.position() {
                    self.settled = **tip;
                    self.current.blocks.push(BlockRow { end: tip.rows, count: block.value.fragment_count, address });
                }
            }
        }
    }

    fn begin(&mut self, segment: u32, start: &Start) {
        (self.votes, self.version) = (start.votes.clone(), start.version.max(self.version));
        let ended = std::mem::replace(&mut self.current, start.span(segment));
        if start.origin != self.origin {
            self.restart(segment, start);
        } else if ended.segment < segment {
            let span = Span { length: start.previous_length, to: self.finalized, settled: self.settled, ..ended };
            self.unindexed.push_back(Arc::new(span));
        }
    }

    fn restart(&mut self, segment: u32, start: &Start) {
        let old = std::mem::replace(self, View::new(segment, start));
        self.needed_before_origin = old.least_to_recover();
        (self.staged, self.witnessed, self.generation) = (old.staged, old.witnessed, old.generation + 1);
        (self.rewinds, self.rewound_to) = (old.rewinds, old.rewound_to);
        (self.ticket, self.ticket_until) = (old.ticket, old.ticket_until);
        self.forget_final();
        let certified = self.staged.iter().filter_map(|(hash, fresh)| Some((fresh.row.receipts?, *hash)));
        for hash in certified.collect::<BTreeMap<_, _>>().into_values() {
            if supersedes(self.staged[&hash].row.header.position(), self.tip().header.position()) {
                self.end_at(hash);
            }
        }
        // Nothing here shows that what was saved but not final leads to the new checkpoint.
        if old.saved.header.end_index() > old.finalized.header.end_index() {
            self.note_rewind(old.finalized.header.end_index());
        }
    }

    fn stage(&mut self, address: Address, fragment: &Fragment) {
        let (header, bytes) = (fragment.header().header, fragment.size() as u64);
        let row = Row { header, bytes, fragment: address, receipts: None, checkpoint: None };
        let prints = fragment.entries().ids().iter().map(fingerprint).collect();
        self.staged.insert(fragment.id().hash, FreshRow { row, prints });
    }

    fn certify(&mut self, address: Address, certificate: &Arc<Certificate>) {
        let (header, hash) = (&certificate.header.header, certificate.header.hash());
        let Some(staged) = self.staged.get_mut(&hash) else { return };
        if !certificate.is_checkpoint() {
            staged.row.receipts.get_or_insert(address);
        }
        let leads = certificate.is_checkpoint() || supersedes(header.position(), self.tip().header.position());
        if leads && self.place_of(header).is_none() {
            self.end_at(hash);
        }
        let Some(place) = self.place_of(header) else { return };
        if certificate.is_checkpoint() {
            self.rows[place].row.checkpoint = Some(address);
            self.checkpoint = certificate.clone();
            self.finalized = self.point(place + 1);
            self.forget_final();
        } else {
            self.rows[place].row.receipts.get_or_insert(address);
        }
        self.advance_saved();
    }

    /// Makes the chain end with a staged fragment, if that descends from the checkpoint.
    fn end_at(&mut self, mut hash: Hash) {
        let mut branch = Vec::new();
        let kept = loop {
            let Some(fresh) = self.staged.get(&hash) else {
                if hash == self.checkpoint.header.hash() {
                    break self.place(self.finalized.rows);
                }
                return;
            };
            if let Some(place) = self.place_of(&fresh.row.header) {
                break place + 1;
            }
            hash = fresh.row.header.parent;
            branch.push(fresh.clone());
        };
        let (was_saved, fork) = (self.saved.header.end_index(), self.point(kept));
        if kept < self.rows.len() {
            self.rows.truncate(kept);
            self.saved = self.finalized;
            self.generation += 1;
        }
        for mut fresh in branch.into_iter().rev() {
            fresh.row.bytes += self.tip().bytes;
            self.rows.push_back(fresh);
        }
        self.advance_saved();
        let intact = fork.header.end_index().min(self.saved.header.end_index());
        if intact < was_saved {
            self.note_rewind(intact);
        }
    }

    fn advance_saved(&mut self) {
        if self.saved.rows < self.finalized.rows {
            self.saved = self.finalized;
        }
        let mut uncovered = self.place(self.saved.rows);
        let step =
            |FreshRow { row, .. }: &FreshRow| Step { slot: row.header.slot, has_receipts: row.receipts.is_some() };
        while let Some(count) = next_saved(self.rows.range(uncovered..).map(step)) {
            uncovered += count;
        }
        self.saved = self.point(uncovered);
    }

    /// Drops the staged fragments and receipts that the checkpoint has made needless.
    pub fn forget_final(&mut self) {
        let floor = self.checkpoint.position();
        self.staged.retain(|_, fresh| fresh.row.header.position() > floor);
        let below = self.witnessed.iter().filter(|(_, id)| id.position <= floor && id.position.slot == floor.slot);
        let last = below.max_by_key(|(_, id)| id.position).copied();
        self.witnessed.retain(|receipt| receipt.1.position > floor || Some(*receipt) == last);
    }

    fn note_rewind(&mut self, index: u64) {
        self.rewinds += 1;
        self.rewound_to.push_front(index);
        self.rewound_to.truncate(REMEMBERED_REWINDS);
    }

    pub fn rewound_since(&self, rewinds: u64) -> Option<u64> {
        match self.rewinds.saturating_sub(rewinds) as usize {
            missed if missed > REMEMBERED_REWINDS => Some(0),
            missed => self.rewound_to.iter().take(missed).min().copied(),
        }
    }

    /// Where in `rows` the row with this number is, which must not be below `base`.
    pub fn place(&self, number: u64) -> usize {
        (number - self.base.rows) as usize
    }

    fn place_of(&self, header: &Header) -> Option<usize> {
        let place = self.rows.partition_point(|fresh| fresh.row.header.position() < header.position());
        self.rows.get(place).is_some_and(|fresh| fresh.row.header == *header).then_some(place)
    }

    /// The log up to the first `count` of `rows`.
    fn point(&self, count: usize) -> Point {
        let last = count.checked_sub(1).map(|place| &self.rows[place].row);
        last.map_or(self.base, |row| Point {
            header: row.header,
            rows: self.base.rows + count as u64,
            bytes: row.bytes,
        })
    }

    fn tip(&self) -> Point {
        self.point(self.rows.len())
    }

    pub fn lengths(&self) -> Lengths {
        Lengths {
            entries: tidewater_rules::Lengths {
                saved: self.saved.header.end_index(),
                finalized: self.finalized.header.end_index(),
                settled: self.settled.header.end_index(),
            },
            rewinds: self.rewinds,
            rewound_to: self.rewound_to.front().copied().unwrap_or(0),
        }
    }

    /// Oldest first.
    pub fn spans(&self) -> impl Iterator<Item = &Span> {
        self.indexed.iter().chain(&self.unindexed).map(|span| &**span).chain([&self.current])
    }

    pub fn oldest_span(&self) -> &Span {
        self.spans().next().unwrap_or(&self.current)
    }

    /// The block that settled the row with this number.
    pub fn block_of(&self, number: u64) -> Option<BlockRow> {
        let span = self.spans().find(|span| span.blocks.last().is_some_and(|block| block.end > number))?;
        let block = span.blocks[span.blocks.partition_point(|block| block.end <= number)];
        (block.end - number <= block.count.into()).then_some(block)
    }

    /// Where the journal has the fragments and certificates above the checkpoint.
    pub fn open_records(&self) -> Vec<Address> {
        self.staged.values().flat_map(|fresh| [Some(fresh.row.fragment), fresh.row.receipts]).flatten().collect()
    }
}

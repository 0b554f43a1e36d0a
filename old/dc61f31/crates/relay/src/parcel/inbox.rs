//! Puts parcels together, asks for their top-ups, and measures the loss.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use tidewater_rules::PublicKey;

use super::{Datagrams, Label, Record, TopUp, Topic};
use crate::{
    MS, Output,
    io::Io,
    loss::{Loss, Margin},
};

/// A parcel's symbols leave together, so after this pause no more are coming.
const QUIET: u64 = 2 * MS;
/// A spare parcel waits this long, since the others may yet make up for it.
const SPARE_QUIET: u64 = 15 * MS;
const MAX_ATTEMPTS: u8 = 6;
/// A further attempt costs a round trip, so a top-up has more to spare where that is long.
const NEAR_MARGIN: Margin = Margin(1.0);
const FAR_MARGIN: Margin = Margin(1.8);
const FAR: u64 = 10 * MS;
/// One attempt's requests share a datagram, so a label that claims many blocks draws no more datagrams than any other.
const MAX_REQUESTS: usize = 32;
const REQUEST_MARGIN: Margin = Margin(2.5);
/// A parcel is remembered for this long, so that stray symbols do not start it anew.
const KEEP: u64 = 500 * MS;
/// What one sender can make a node remember, and hold unfinished. Beyond that it loses its own oldest parcels.
const MAX_PARCELS_EACH: usize = 256;
const MAX_UNFINISHED_BYTES_EACH: usize = 6 << 20;
/// A block counts at most this many more losses than arrivals, so a sender sways the estimate only by what it sends.
const MAX_EXCESS_LOSSES: usize = 8;
const FIRST_ROUND_TRIP: u64 = 20 * MS;
const MAX_ROUND_TRIPS: usize = 512;

#[derive(Default)]
struct Block {
    /// Those of the symbols that have come. The block is complete when they are as many as its data symbols.
    indices: Vec<u8>,
    /// The symbols in the same order, and once the block is complete its data.
    bytes: Vec<u8>,
}

impl Block {
    /// Counts the gaps below the highest index. What a full queue cuts from the end is no loss that parity would mend.
    fn count_loss(&self, loss: &mut Loss) {
        let mut indices = self.indices.clone();
        indices.sort_unstable();
        let Some(&highest) = indices.last() else { return };
        let runs = indices.chunk_by(|one, next| *one == next - 1).count() - usize::from(indices[0] == 0);
        let lost = (usize::from(highest) + 1 - indices.len()).min(indices.len() + MAX_EXCESS_LOSSES);
        loss.add(indices.len() + lost, lost, runs);
    }
}

struct Arrival {
    from: PublicKey,
    label: Label,
    began_at: u64,
    /// Empty once the parcel has been delivered.
    blocks: Vec<Block>,
    top_up_at: Option<u64>,
    attempts: u8,
    /// When the first request that has no answer was sent.
    asked_at: Option<u64>,
}

impl Arrival {
    fn needs(&self, block: u8) -> usize {
        self.label.symbols_of(block).len() - self.blocks[usize::from(block)].indices.len()
    }

    fn unfinished_bytes(&self) -> usize {
        if self.blocks.is_empty() { 0 } else { self.label.message_bytes as usize }
    }

    fn take_message(&mut self) -> Bytes {
        let mut blocks = std::mem::take(&mut self.blocks).into_iter().map(|block| block.bytes);
        let mut message = blocks.next().unwrap_or_default();
        blocks.for_each(|block| message.extend_from_slice(&block));
        message.truncate(self.label.message_bytes as usize);
        message.into()
    }
}

pub(crate) struct Inbox {
    /// Oldest first.
    arrivals: VecDeque<Arrival>,
    /// Of symbols, on all links together. The node takes its own parcels to meet the same.
    pub loss: Loss,
    /// How long each peer's top-ups take. It falls at once and rises slowly, since a lost request makes one seem slow.
    round_trips: BTreeMap<PublicKey, u64>,
}

impl Inbox {
    pub fn new() -> Inbox {
        Inbox { arrivals: VecDeque::new(), loss: Loss::assume(0.2), round_trips: BTreeMap::new() }
    }

    /// Takes a symbol, and gives the message that it completes.
    pub fn add(&mut self, now: u64, from: PublicKey, label: Label, at: u8, index: u8, symbol: &[u8]) -> Option<Bytes> {
        let place = self.find(&from, label).unwrap_or_else(|| self.begin(now, from, label));
        let arrival = &mut self.arrivals[place];
        if let Some(asked_at) = arrival.asked_at.take() {
            if self.round_trips.len() == MAX_ROUND_TRIPS {
                self.round_trips.clear();
            }
            let round_trip = self.round_trips.entry(from).or_insert(FIRST_ROUND_TRIP);
            *round_trip = (now - asked_at).min(*round_trip + *round_trip / 4 + MS / 4);
        }
        let (block, needed) = (arrival.blocks.get_mut(usize::from(at))?, label.symbols_of(at).len());
        if block.indices.len() == needed || block.indices.contains(&index) {
            return None;
        }
        arrival.top_up_at = Some(now + if label.is_spare { SPARE_QUIET } else { QUIET });
        block.bytes.reserve_exact(needed * symbol.len() - block.bytes.len());
        block.bytes.extend_from_slice(symbol);
        block.indices.push(index);
        if block.indices.len() < needed {
            return None;
        }
        if arrival.attempts == 0 {
            block.count_loss(&mut self.loss);
        }
        block.bytes = tidewater_erasure::decode(&block.indices, std::mem::take(&mut block.bytes));
        (0..label.blocks() as u8).all(|block| arrival.needs(block) == 0).then(|| {
            arrival.top_up_at = None;
            arrival.take_message()
        })
    }

    pub fn lacks(&self, from: &PublicKey, label: Label) -> bool {
        self.find(from, label).is_some_and(|place| !self.arrivals[place].blocks.is_empty())
    }

    /// How many parcels of a bundle have begun to arrive, and are still expected to be completed.
    pub fn under_way(&self, topic: Topic) -> usize {
        self.arrivals.iter().filter(|arrival| arrival.label.topic == topic && arrival.top_up_at.is_some()).count()
    }

    fn find(&self, from: &PublicKey, label: Label) -> Option<usize> {
        self.arrivals.iter().rposition(|arrival| arrival.label == label && arrival.from == *from)
    }

    fn begin(&mut self, now: u64, from: PublicKey, label: Label) -> usize {
        let (mut parcels, mut bytes) = (1, label.message_bytes as usize);
        let excess = self.arrivals.iter().rposition(|older| {
            parcels += usize::from(older.from == from);
            bytes += if older.from == from { older.unfinished_bytes() } else { 0 };
            parcels > MAX_PARCELS_EACH || bytes > MAX_UNFINISHED_BYTES_EACH
        });
        if let Some(last) = excess {
            let mut places = 0..;
            self.arrivals.retain(|older| places.next() > Some(last) || older.from != from);
        }
        let blocks = (0..label.blocks()).map(|_| Block::default()).collect();
        let arrival = Arrival { from, label, began_at: now, blocks, top_up_at: None, attempts: 0, asked_at: None };
        self.arrivals.push_back(arrival);
        self.arrivals.len() - 1
    }

    pub fn deadline(&self) -> Option<u64> {
        self.arrivals.iter().filter_map(|arrival| arrival.top_up_at).min()
    }

    /// Asks for what each overdue parcel lacks, unless it is spare and its bundle `is_complete`.
    pub fn ask_for_top_ups(&mut self, io: &mut Io, is_complete: impl Fn(Topic) -> bool) {
        for arrival in &mut self.arrivals {
            if arrival.top_up_at.take_if(|due| *due <= io.read_until()).is_none() {
                continue;
            }
            let short = Vec::from_iter((0..arrival.blocks.len() as u8).filter(|block| arrival.needs(*block) > 0));
            if arrival.attempts == 0 {
                short.iter().for_each(|block| arrival.blocks[usize::from(*block)].count_loss(&mut self.loss));
            }
            if arrival.attempts == MAX_ATTEMPTS || (arrival.label.is_spare && is_complete(arrival.label.topic)) {
                continue;
            }
            arrival.attempts += 1;
            arrival.asked_at.get_or_insert(io.now);
            let round_trip = self.round_trips.get(&arrival.from).copied().unwrap_or(FIRST_ROUND_TRIP);
            arrival.top_up_at = Some(io.now + round_trip * 5 / 4 + (1 + u64::from(arrival.attempts)) * QUIET);
            let margin = if round_trip < FAR { NEAR_MARGIN } else { FAR_MARGIN };
            let request = |block: u8| {
                // The indices above the highest that has come are sure to be new.
                let highest = arrival.blocks[usize::from(block)].indices.iter().max();
                let first = highest.map_or(0, |highest| highest.wrapping_add(1));
                let count = self.loss.enough_for(arrival.needs(block), margin) as u8;
                Record::TopUp(TopUp { serial: arrival.label.serial, block, first, count, attempt: arrival.attempts })
            };
            let requests = Vec::from_iter(short.iter().take(MAX_REQUESTS).flat_map(|block| request(*block).encode()));
            let contents = requests.repeat(self.loss.enough_for(1, REQUEST_MARGIN)).into();
            io.stats.top_ups_asked += 1;
            io.outputs.push_back(Output::Plain(Datagrams { to: arrival.from, contents, each_bytes: requests.len() }));
        }
    }

    pub fn expire(&mut self, now: u64) {
        while self.arrivals.pop_front_if(|oldest| oldest.began_at + KEEP <= now).is_some() {}
    }
}

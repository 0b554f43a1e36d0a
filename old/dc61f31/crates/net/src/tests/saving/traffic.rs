//! The messages of the saving path, with their sizes, their periods and what waits for what. Nodes take no time, but to sync.

use std::{
    collections::{BTreeSet, VecDeque},
    ops::Range,
};

use bytes::Bytes;

use crate::{Effort, MS, Micros, NEVER, SECOND};

pub const GATEWAYS: usize = 64;
pub const ZONES: usize = 4;
/// The leader comes first, and then its witnesses.
pub const LEADER: usize = 0;
pub const ON_DUTY: usize = 11;
const RECEIPTS: usize = 7;
const TRANSACTIONS_PER_S: f64 = 40_000.0;
/// So many of the busiest gateways copy their pieces to the witnesses. The leader carries the rest.
const COPYING: usize = 20;
const TICK: Micros = 4 * MS;
const CUT_EVERY: Micros = 3 * MS;
const SYNC: Micros = MS;

const PIECE: u8 = 0;
const OUTLINE: u8 = 1;
const RECEIPT: u8 = 2;
const ANSWER: u8 = 3;

/// Counts numbered things that have come without a gap.
#[derive(Clone, Default)]
struct InOrder {
    count: usize,
    early: BTreeSet<usize>,
}

impl InOrder {
    fn add(&mut self, number: usize) {
        self.early.insert(number);
        while self.early.remove(&self.count) {
            self.count += 1;
        }
    }
}

#[derive(Clone, Default)]
struct Gateway {
    tick_at: Micros,
    submit_at: f64,
    /// The times at which each piece's transactions were submitted.
    own_pieces: Vec<Vec<Micros>>,
    answered_pieces: usize,
    /// The rest is for those on duty.
    pieces: Vec<InOrder>,
    outlines: InOrder,
    whole_fragments: usize,
    syncs: VecDeque<(Micros, usize)>,
    receipts: [usize; ON_DUTY],
}

pub struct Traffic {
    gateways: Vec<Gateway>,
    /// For each fragment, how many pieces of each gateway are ordered by then.
    fragments: Vec<[usize; GATEWAYS]>,
    cut_at: Micros,
    random: fastrand::Rng,
    pub waits: Vec<Micros>,
}

/// From 0 for the busiest, which is as far from the leader as any.
fn rank(gateway: usize) -> usize {
    (gateway + 2) * 27 % GATEWAYS
}

fn collector(gateway: usize) -> usize {
    (gateway + ZONES - 1) % ZONES + 1
}

fn message(kind: u8, numbers: Range<usize>, bytes: usize) -> Bytes {
    let mut message = [&[kind][..], &numbers.start.to_le_bytes(), &numbers.end.to_le_bytes()].concat();
    message.resize(bytes, 0x5a);
    message.into()
}

fn piece_bytes(transactions: &[Micros]) -> usize {
    30 + 207 * transactions.len()
}

impl Traffic {
    pub fn new() -> Self {
        let mut random = fastrand::Rng::with_seed(2);
        let gateway = |_| {
            let (tick_at, pieces) = (SECOND + random.u64(..TICK), vec![InOrder::default(); GATEWAYS]);
            Gateway { tick_at, submit_at: SECOND as f64, pieces, ..Gateway::default() }
        };
        let gateways = (0..GATEWAYS).map(gateway).collect();
        Self { gateways, fragments: Vec::new(), cut_at: SECOND, random, waits: Vec::new() }
    }

    pub fn take(&mut self, now: Micros, from: usize, to: usize, message: &[u8]) {
        let [start, end] = [1, 9].map(|at| usize::from_le_bytes(*message[at..].first_chunk().unwrap()));
        let gateway = &mut self.gateways[to];
        match message[0] {
            PIECE => gateway.pieces[from].add(start),
            OUTLINE => gateway.outlines.add(start),
            RECEIPT => gateway.receipts[from] = gateway.receipts[from].max(end),
            _ => self.waits.extend(gateway.own_pieces[start..end].iter().flatten().map(|submitted| now - submitted)),
        }
    }

    /// What a node sends now, and when it next acts by itself.
    pub fn act(&mut self, now: Micros, node: usize) -> (Vec<(Range<usize>, Effort, Bytes)>, Micros) {
        let mut sends = Vec::new();
        if now >= self.gateways[node].tick_at {
            self.gateways[node].tick_at += TICK;
            if let Some(piece) = self.piece(now, node) {
                sends.push((LEADER..1, Effort::Sure, piece.clone()));
                sends.extend((rank(node) < COPYING).then_some((1..ON_DUTY, Effort::Light, piece)));
            }
            for gateway in (0..GATEWAYS).filter(|gateway| collector(*gateway) == node) {
                sends.extend(self.answer(node, gateway).map(|answer| (gateway..gateway + 1, Effort::Light, answer)));
            }
        }
        if node == LEADER && now >= self.cut_at {
            self.cut_at += CUT_EVERY;
            sends.push((1..ON_DUTY, Effort::Sure, self.cut()));
        }
        sends.extend(self.witness(now, node).map(|receipt| (0..ON_DUTY, Effort::Light, receipt)));
        for (.., message) in sends.iter().filter(|(to, ..)| to.contains(&node)) {
            self.take(now, node, node, message);
        }
        let Gateway { tick_at, syncs, .. } = &self.gateways[node];
        let duty_at = if node == LEADER { self.cut_at } else { syncs.front().map_or(NEVER, |(at, _)| *at) };
        (sends, duty_at.min(*tick_at))
    }

    fn piece(&mut self, now: Micros, node: usize) -> Option<Bytes> {
        let weights: f64 = (1..=GATEWAYS).map(|place| 1.0 / place as f64).sum();
        let mean_gap = SECOND as f64 * weights * (rank(node) + 1) as f64 / TRANSACTIONS_PER_S;
        let (gateway, mut transactions) = (&mut self.gateways[node], Vec::new());
        while gateway.submit_at <= now as f64 {
            transactions.push(gateway.submit_at as Micros);
            gateway.submit_at -= mean_gap * (1.0 - self.random.f64()).ln();
        }
        transactions.first()?;
        let piece = message(PIECE, gateway.own_pieces.len()..0, piece_bytes(&transactions));
        gateway.own_pieces.push(transactions);
        Some(piece)
    }

    fn cut(&mut self) -> Bytes {
        let before = self.fragments.last().copied().unwrap_or([0; _]);
        let after: [usize; GATEWAYS] = std::array::from_fn(|from| self.gateways[LEADER].pieces[from].count);
        let bytes_of = |from: usize| {
            let pieces = self.gateways[from].own_pieces[before[from]..after[from]].iter();
            pieces.map(move |piece| if rank(from) < COPYING { 12 } else { piece_bytes(piece) })
        };
        let outline = message(OUTLINE, self.fragments.len()..0, 250 + (0..GATEWAYS).flat_map(bytes_of).sum::<usize>());
        self.fragments.push(after);
        outline
    }

    fn witness(&mut self, now: Micros, node: usize) -> Option<Bytes> {
        let Gateway { pieces, outlines, whole_fragments, syncs, .. } = &mut self.gateways[node];
        let is_whole = |fragment: &[usize; GATEWAYS]| {
            (0..GATEWAYS).all(|from| rank(from) >= COPYING || pieces[from].count >= fragment[from])
        };
        while *whole_fragments < outlines.count && is_whole(&self.fragments[*whole_fragments]) {
            *whole_fragments += 1;
            syncs.push_back((now + SYNC, *whole_fragments));
        }
        let (_, synced) = std::iter::from_fn(|| syncs.pop_front_if(|(at, _)| now >= *at)).last()?;
        Some(message(RECEIPT, 0..synced, 110))
    }

    fn answer(&mut self, collector: usize, gateway: usize) -> Option<Bytes> {
        let mut receipts = self.gateways[collector].receipts;
        receipts.sort_unstable();
        let saved = receipts[ON_DUTY - RECEIPTS].min(self.gateways[collector].outlines.count);
        let end = self.fragments[saved.checked_sub(1)?][gateway];
        let start = std::mem::replace(&mut self.gateways[gateway].answered_pieces, end);
        (start < end).then(|| message(ANSWER, start..end, 1100))
    }
}

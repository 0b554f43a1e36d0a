//! The sum of many points, each times its own factor.
//!
//! Every factor is written with as few digits as can be, and each digit puts a multiple of its point on the list of its bit
//! position. Each lane adds up one list, beside lists of about the same length. The doublings are all left to one [`Chain`]
//! at the end.

use super::{
    LANES,
    chain::Chain,
    each_lane,
    point::{Addend, AddendRow, Affine, Point},
    vectorized,
};
use crate::{
    scalar::Factor,
    weight::{self, Weight},
};

const POSITIONS: usize = 256;
const WIDTH: usize = 5;
/// The multiples 1, 3, ... 15 are kept.
const MULTIPLES: usize = 1 << (WIDTH - 2);
const MOST_DIGITS: usize = POSITIONS.div_ceil(WIDTH);

pub type Multiples = [AddendRow; MULTIPLES];

pub fn multiples(point: AddendRow) -> Multiples {
    let points = Points::new(vec![point], 0, &[point; MULTIPLES]);
    std::array::from_fn(|n| points.rows[points.multiples_of(0) + n])
}

/// The points that sums are made of: the given ones, the neutral point, the base's multiples, and each key's.
pub struct Points {
    rows: Vec<AddendRow>,
    neutral: usize,
}

impl Points {
    /// How many rows [`Points::new`] appends at most.
    pub fn room(keys: usize) -> usize {
        1 + MULTIPLES * (keys + LANES)
    }

    /// The given `rows` are keys from `first_key` on.
    pub fn new(mut rows: Vec<AddendRow>, first_key: usize, base: &Multiples) -> Points {
        vectorized!({
            let neutral = rows.len();
            rows.push(Affine::NEUTRAL.addend().rows()[0]);
            rows.extend(base);
            let mut tables = [*base; LANES];
            for first in (first_key..neutral).step_by(LANES) {
                let mut step = Addend::gather(each_lane!(lane => &rows[neutral.min(first + lane)]));
                let (key, own) = (step.point(), step.rows());
                each_lane!(lane => tables[lane][0] = own[lane]);
                let mut multiple = key;
                // The first pass makes the step twice the key.
                #[expect(clippy::needless_range_loop, reason = "it indexes each lane's table")]
                for n in 0..MULTIPLES {
                    multiple = multiple.add_addend(&step, 0);
                    let addend = multiple.addend();
                    if n == 0 {
                        (multiple, step) = (key, addend);
                    } else {
                        let own = addend.rows();
                        each_lane!(lane => tables[lane][n] = own[lane]);
                    }
                }
                rows.extend(tables.as_flattened());
            }
            Points { rows, neutral }
        })
    }

    fn multiples_of(&self, key: usize) -> usize {
        self.neutral + 1 + MULTIPLES * (key + 1)
    }
}

#[derive(Clone, Copy)]
struct Entry {
    /// Twice the place of a row, and one more if it is to be negated.
    signed_row: u16,
    next: u16,
}

impl Entry {
    #[inline(always)]
    fn row(self) -> usize {
        usize::from(self.signed_row / 2)
    }

    #[inline(always)]
    fn negate(self) -> bool {
        self.signed_row % 2 == 1
    }
}

#[derive(Clone, Copy, Default)]
struct List {
    first: u16,
    length: u16,
}

pub struct Sum<'a> {
    points: &'a Points,
    /// The first is the neutral point, which ends every list and leads to itself.
    entries: Vec<Entry>,
    lists: [List; POSITIONS],
}

impl<'a> Sum<'a> {
    /// The most weighted points, and the most keys. Their rows still fit a core's second cache, and their places 16 bits.
    pub const MAX_TERMS: usize = 256;

    #[inline(always)]
    pub fn new(points: &'a Points, terms: usize) -> Sum<'a> {
        assert!(terms <= Sum::MAX_TERMS && points.rows.len() < 1 << 15);
        let mut entries = Vec::with_capacity((terms + 1) * (MOST_DIGITS + weight::DIGITS));
        entries.push(Entry { signed_row: 2 * points.neutral as u16, next: 0 });
        Sum { points, entries, lists: [List::default(); POSITIONS] }
    }

    #[inline(always)]
    fn push(&mut self, position: usize, row: usize, negate: bool) {
        let list = &mut self.lists[position % POSITIONS];
        let entry = Entry { signed_row: 2 * row as u16 + u16::from(negate), next: list.first };
        *list = List { first: self.entries.len() as u16, length: list.length + 1 };
        self.entries.push(entry);
    }

    /// Adds the given point at `place`, times `weight`.
    #[inline(always)]
    pub fn add_weighted(&mut self, place: usize, weight: &Weight) {
        for (position, negate) in weight.digits() {
            self.push(position, place, negate);
        }
    }

    pub fn add_key(&mut self, key: usize, factor: &Factor) {
        self.add_multiple(self.points.multiples_of(key), factor);
    }

    pub fn add_base(&mut self, factor: &Factor) {
        self.add_multiple(self.points.neutral + 1, factor);
    }

    fn add_multiple(&mut self, multiples: usize, factor: &Factor) {
        vectorized!({
            factor.sparse_digits(WIDTH, |position, digit| {
                self.push(position, multiples + digit.unsigned_abs() as usize / 2, digit < 0)
            })
        })
    }

    /// The sum, in every lane.
    pub fn total(&self) -> Point {
        // Each is a length followed by a position's byte. A list of one needs no lane.
        let mut long = Vec::with_capacity(POSITIONS + LANES);
        long.extend((0..).zip(self.lists).filter(|(_, list)| list.length > 1).map(|(n, list)| u32::from(list.length) << 8 | n));
        long.sort_unstable_by_key(|long| std::cmp::Reverse(long >> 8));

        let (mut sums, mut places) = (Vec::with_capacity(long.len() + LANES), [0; POSITIONS]);
        for group in long.chunks(LANES) {
            let mut firsts = [0; LANES];
            for (lane, long) in group.iter().enumerate() {
                let position = *long as usize % POSITIONS;
                (firsts[lane], places[position]) = (self.lists[position].first, (sums.len() + lane) as u8);
            }
            self.add_up(firsts, group[0] >> 8, &mut sums);
        }
        self.combine(&sums, &places)
    }

    /// Appends the sum of one list for each lane.
    fn add_up(&self, mut places: [u16; LANES], longest: u32, sums: &mut Vec<AddendRow>) {
        vectorized!({
            let mut sum = Point::NEUTRAL;
            for n in 0..longest {
                let mut negate = 0;
                let addend = Addend::gather(each_lane!(lane => {
                    let entry = self.entries[usize::from(places[lane])];
                    (places[lane], negate) = (entry.next, negate | u8::from(entry.negate()) << lane);
                    &self.points.rows[entry.row()]
                }));
                sum = if n == 0 { addend.negated(negate).point() } else { sum.add_addend(&addend, negate) };
            }
            sums.extend(sum.addend().rows());
        })
    }

    /// Horner's rule over the positions.
    fn combine(&self, sums: &[AddendRow], places: &[u8; POSITIONS]) -> Point {
        let used = self.lists.iter().rposition(|list| list.length > 0).map_or(0, |top| top + 1);
        vectorized!({
            let mut chain = Chain::NEUTRAL;
            for position in (0..used).rev() {
                chain = chain.double();
                let list = self.lists[position];
                let first = self.entries[usize::from(list.first)];
                let (row, negate) = match list.length {
                    0 => continue,
                    1 => (&self.points.rows[first.row()], first.negate()),
                    _ => (&sums[usize::from(places[position])], false),
                };
                chain = chain.add(row, negate);
            }
            chain.point()
        })
    }
}

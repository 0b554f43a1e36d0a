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
    weight::Weight,
};

const POSITIONS: usize = 256;
const WIDTH: usize = 5;
/// The multiples 1, 3, ... 15 are kept.
const MULTIPLES: usize = 1 << (WIDTH - 2);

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

/// Twice the place of a row, and one more if it is to be negated.
#[derive(Clone, Copy)]
struct Entry(u16);

impl Entry {
    #[inline(always)]
    fn new(row: usize, negate: bool) -> Entry {
        Entry(2 * row as u16 + u16::from(negate))
    }

    #[inline(always)]
    fn row(self) -> usize {
        usize::from(self.0 / 2)
    }

    #[inline(always)]
    fn negate(self) -> bool {
        self.0 % 2 == 1
    }
}

pub struct Sum<'a> {
    points: &'a Points,
    /// The first entry of every list, then the second, and so on. Beyond its end a list has the neutral point.
    layers: Vec<[Entry; POSITIONS]>,
    lengths: [u16; POSITIONS],
}

impl<'a> Sum<'a> {
    /// The most weighted points, and the most keys. Their rows still fit a core's second cache, and beyond it buckets cost less.
    pub const MAX_TERMS: usize = 192;

    #[inline(always)]
    pub fn new(points: &'a Points, terms: usize) -> Sum<'a> {
        assert!(terms <= Sum::MAX_TERMS && points.rows.len() < 1 << 15);
        Sum { points, layers: Vec::with_capacity(terms + 8), lengths: [0; POSITIONS] }
    }

    #[cold]
    fn add_layer(&mut self) -> &mut [Entry; POSITIONS] {
        self.layers.push_mut([Entry::new(self.points.neutral, false); POSITIONS])
    }

    #[inline(always)]
    fn push(&mut self, position: usize, row: usize, negate: bool) {
        let length = self.lengths[position % POSITIONS];
        self.lengths[position % POSITIONS] += 1;
        let layer = match self.layers.get_mut(usize::from(length)) {
            Some(layer) => layer,
            None => self.add_layer(),
        };
        layer[position % POSITIONS] = Entry::new(row, negate);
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
        // A list of one needs no lane.
        let mut long = Vec::with_capacity(POSITIONS);
        long.extend(self.lengths.into_iter().zip(0..=u8::MAX).filter(|(length, _)| *length > 1));
        long.sort_unstable_by_key(|(length, _)| std::cmp::Reverse(*length));

        let (mut sums, mut places) = (Vec::with_capacity(long.len() + LANES), [0; POSITIONS]);
        long.iter().zip(0..=u8::MAX).for_each(|((_, position), place)| places[usize::from(*position)] = place);
        for group in long.chunks(LANES) {
            self.add_up(each_lane!(lane => group[lane.min(group.len() - 1)].1), group[0].0.into(), &mut sums);
        }
        self.combine(&sums, &places)
    }

    /// Appends the sum of one list for each lane.
    fn add_up(&self, positions: [u8; LANES], longest: usize, sums: &mut Vec<AddendRow>) {
        let (layers, rows) = (&self.layers[..longest], &self.points.rows[..]);
        vectorized!({
            let mut sum = Point::NEUTRAL;
            for (n, layer) in layers.iter().enumerate() {
                let entries = each_lane!(lane => layer[usize::from(positions[lane])]);
                let mut negate = 0;
                each_lane!(lane => negate |= u8::from(entries[lane].negate()) << lane);
                let addend = Addend::gather(each_lane!(lane => &rows[entries[lane].row()]));
                sum = if n == 0 { addend.negated(negate).point() } else { sum.add_addend(&addend, negate) };
            }
            sums.extend(sum.addend().rows());
        })
    }

    /// Horner's rule over the positions.
    fn combine(&self, sums: &[AddendRow], places: &[u8; POSITIONS]) -> Point {
        let used = self.lengths.iter().rposition(|length| *length > 0).map_or(0, |top| top + 1);
        vectorized!({
            let mut chain = Chain::NEUTRAL;
            for position in (0..used).rev() {
                chain = chain.double();
                let first = self.layers[0][position];
                let (row, negate) = match self.lengths[position] {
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

//! Checks a few signatures by keys that sign again and again, from tables of their multiples and with no doublings.
//!
//! Each signature's error R + kA - sB is worked out by itself, so the answer involves no chance.

use super::{
    LANES,
    chain::Chain,
    challenge::challenges,
    each_lane,
    field::Tight,
    point::{Addend, AddendRow, Affine, AffineRow, Point, decompress},
    vectorized,
};
use crate::{Few, Signed, lanes::Mask, scalar::Factor};

/// So that a row lies in two lines of the cache.
#[repr(align(128))]
struct Aligned([AffineRow; LANES]);

/// A point times every digit at every position: 65 KiB with digits of four bits, and 513 KiB with eight.
pub struct Table<const BITS: usize> {
    /// By run of positions, then by size of digit from one, then by position. The last is for the digit zero.
    rows: Vec<Aligned>,
}

pub type KeyTable = Table<4>;
pub type BaseTable = Table<8>;

impl<const BITS: usize> Table<BITS> {
    const SIZES: usize = 1 << (BITS - 1);
    /// A run has one position for each lane.
    const RUNS: usize = 254_usize.div_ceil(BITS * LANES);

    pub fn new(point: &AddendRow) -> Self {
        vectorized!({
            let mut chain = Chain::NEUTRAL.add(point, false);
            let mut multiples = Vec::with_capacity(Self::RUNS * Self::SIZES + 1);
            for _ in 0..Self::RUNS {
                let mut units = [*point; LANES];
                for unit in &mut units {
                    *unit = chain.point().addend().rows()[0];
                    for _ in 0..BITS {
                        chain = chain.double();
                    }
                }
                let (unit, mut multiple) = (Addend::gather(units.each_ref()), Point::NEUTRAL);
                for _ in 0..Self::SIZES {
                    multiple = multiple.add_addend(&unit, 0);
                    multiples.push(multiple);
                }
            }
            multiples.push(Point::NEUTRAL);
            Table { rows: normalize(&multiples) }
        })
    }

    /// Appends the rows that add up to the point times a factor.
    #[inline(always)]
    fn look_up<'a>(&'a self, factor: &Factor, found: &mut Vec<Found<'a>>) {
        for run in 0..Self::RUNS {
            let mut negate = 0;
            let rows = each_lane!(lane => {
                let digit = factor.digit(BITS, run * LANES + lane);
                negate |= Mask::from(digit < 0) << lane;
                let after = if digit == 0 { self.rows.len() } else { run * Self::SIZES + digit.unsigned_abs() as usize };
                &self.rows[after - 1].0[lane]
            });
            found.push(Found { rows, negate });
        }
    }
}

struct Found<'a> {
    rows: [&'a AffineRow; LANES],
    negate: Mask,
}

/// Divides every point by its Z, with one inversion of the product of them all.
fn normalize(points: &[Point]) -> Vec<Aligned> {
    vectorized!({
        let (mut product, mut before) = (Tight::ONE, Vec::with_capacity(points.len()));
        for point in points {
            before.push(product);
            product = (product * point.z.carry()).carry();
        }
        let (mut inverse, mut rows) = (product.invert(), Vec::with_capacity(points.len()));
        for (point, before) in points.iter().zip(before).rev() {
            let scale = (inverse * before).carry();
            inverse = (inverse * point.z.carry()).carry();
            let point = Affine::new(point.x.carry() * scale, point.y.carry() * scale, point.t.carry() * scale);
rows.push(Aligned(point.rows()));
        }
        rows.reverse();
        rows
    })
}

/// Whether all signatures are valid. `keys` has the table of each one's key.
pub fn verify(minus_base: &BaseTable, batch: &[Signed], keys: &[&KeyTable]) -> bool {
    vectorized!({
        const LOOK_UPS: usize = KeyTable::RUNS + BaseTable::RUNS;
        /// Tables are seldom in the cache, so rows are fetched this many additions before they are needed.
        const AHEAD: usize = 4;

        let mut found = Vec::with_capacity(batch.len() * LOOK_UPS);
        for (n, k) in challenges(batch).iter().enumerate() {
            let Some(s) = batch[n].s() else { return false };
            keys[n].look_up(k, &mut found);
            minus_base.look_up(&s, &mut found);
        }
        let prefetch = |n: usize| found.get(n).iter().flat_map(|found| found.rows).for_each(AffineRow::prefetch);
        (0..AHEAD).for_each(prefetch);
        let rs = decompress(&batch.iter().map(Signed::r).collect::<Few<_>>(), 0);
        if !rs.invalid.is_empty() {
            return false;
        }

        let neutral = Affine::NEUTRAL.addend().rows()[0];
        for (group, rs) in rs.rows.chunks(LANES).enumerate() {
            let mut sums = Few::from_elem(Point::NEUTRAL, rs.len());
            let first = group * LANES * LOOK_UPS;
            for (n, Found { rows, negate }) in found[first..][..rs.len() * LOOK_UPS].iter().enumerate() {
                prefetch(first + n + AHEAD);
                let sum = &mut sums[n / LOOK_UPS];
                *sum = sum.add_affine(&Affine::gather(*rows), *negate);
            }
            // Each round adds neighbouring lanes and packs two sums into one. In the end lane n holds all of signature n's.
            for _ in 0..LANES.ilog2() {
                let half = sums.len().div_ceil(2);
                for n in 0..half {
                    let [mut even, odd] = sums[2 * n].unzip(sums.get(2 * n + 1).unwrap_or(&Point::NEUTRAL));
                    even.add(&odd, 0);
                    sums[n] = even;
                }
                sums.truncate(half);
            }
            let rs = Addend::gather(each_lane!(lane => rs.get(lane).unwrap_or(&neutral)));
            if sums[0].add_affine(&rs.scaled, 0).has_small_order().count_ones() as usize != LANES {
                return false;
            }
        }
        true
    })
}

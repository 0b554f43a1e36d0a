//! Checks a few signatures by keys that sign again and again, from tables of their multiples and with no doublings.
//!
//! Each signature's error R + kA - sB is worked out by itself, so the answer involves no chance.

use smallvec::SmallVec;

use super::{
    chain::Chain,
    field::Tight,
    lanes::{Lanes, Mask, each, eight_digits, vectorized},
    point::{Affine, AffineRow, Point, decompress},
};
use crate::{Few, Signed, challenge::challenges, scalar::Digits};

/// A point times every digit at every position: 65 KiB with digits of four bits, and 513 KiB with eight.
pub struct Table<const BITS: u64> {
    /// By run of positions, then by size of digit from one, then by position. The last is for the digit zero.
    rows: Vec<[AffineRow; 8]>,
}

pub type KeyTable = Table<4>;
pub type BaseTable = Table<8>;

impl<const BITS: u64> Table<BITS> {
    const SIZES: usize = 1 << (BITS - 1);

    pub fn new(point: &AffineRow) -> Self {
        vectorized!({
            let mut chain = Chain::start(&Point::NEUTRAL.add_affine(&Affine::splat(point), 0), 0);
            let mut multiples = Vec::with_capacity(Digits::<BITS>::RUNS * Self::SIZES + 1);
            for _ in 0..Digits::<BITS>::RUNS {
                let mut units = Point::NEUTRAL;
                for _ in 0..8 {
                    units = units.merge(&chain.point(), [1, 2, 3, 4, 5, 6, 7, 8]);
                    for _ in 0..BITS {
                        chain = chain.double();
                    }
                }
                let (unit, mut multiple) = (units.addend(), Point::NEUTRAL);
                for _ in 0..Self::SIZES {
                    multiple = multiple.add_addend(&unit, 0);
                    multiples.push(multiple);
                }
            }
            multiples.push(Point::NEUTRAL);
            Table { rows: normalize(&multiples) }
        })
    }

    /// Eight of the rows that add up to the point times a factor.
    #[inline(always)]
    fn look_up(&self, factor: &Digits<BITS>, run: usize) -> Found<'_> {
        let digits = eight_digits(factor, run);
        let (sizes, zero) = (digits.abs(), Lanes::splat(self.rows.len() as u64 - 1));
        let at = sizes + Lanes::splat((run * Self::SIZES) as u64) - Lanes::splat(1);
        let at = at.blend(sizes.equals(Lanes::ZERO), zero);
        Found { rows: each!(lane < 8 => &self.rows[at.words()[lane] as usize][lane]), negate: digits.negative() }
    }
}

struct Found<'a> {
    rows: [&'a AffineRow; 8],
    negate: Mask,
}

/// Divides every point by its Z, with one inversion of the product of them all.
fn normalize(points: &[Point]) -> Vec<[AffineRow; 8]> {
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
            rows.push(Affine::new(point.x.carry() * scale, point.y.carry() * scale, point.t.carry() * scale).rows());
        }
        rows.reverse();
        rows
    })
}

/// Whether all of one to eight signatures are valid. `keys` has the table of each one's key.
pub fn verify(minus_base: &BaseTable, batch: &[Signed], keys: &[&KeyTable]) -> bool {
    vectorized!({
        const LOOK_UPS: usize = Digits::<4>::RUNS + Digits::<8>::RUNS;
        /// Tables are seldom in the cache, so rows are fetched this many additions before they are needed.
        const AHEAD: usize = 4;

        let mut found = SmallVec::<[Found; 8 * LOOK_UPS]>::new();
        for (n, k) in challenges(batch).iter().enumerate() {
            let Some(s) = batch[n].s() else { return false };
            let (k, s) = (k.digits(), s.digits());
            for run in 0..Digits::<4>::RUNS {
                found.push(keys[n].look_up(&k, run));
            }
            for run in 0..Digits::<8>::RUNS {
                found.push(minus_base.look_up(&s, run));
            }
        }
        let prefetch = |n: usize| found.get(n).iter().flat_map(|found| found.rows).for_each(AffineRow::prefetch);
        (0..AHEAD).for_each(prefetch);
        let rs = decompress(&batch.iter().map(Signed::r).collect::<Few<_>>());
        let Some(rs) = rs.iter().map(Option::as_ref).collect::<Option<Few<_>>>() else { return false };

        let mut sums = Few::from_elem(Point::NEUTRAL, batch.len());
        for (n, Found { rows, negate }) in found.iter().enumerate() {
            prefetch(n + AHEAD);
            let sum = &mut sums[n / LOOK_UPS];
            *sum = sum.add_affine(&Affine::gather(*rows), *negate);
        }
        // Each round adds neighbouring lanes and packs two sums into one. After three, lane n holds all of signature n's.
        for _ in 0..3 {
            let half = sums.len().div_ceil(2);
            for n in 0..half {
                let (a, b) = (&sums[2 * n], sums.get(2 * n + 1).unwrap_or(&Point::NEUTRAL));
                let mut even = a.merge(b, [0, 2, 4, 6, 8, 10, 12, 14]);
                even.add(&a.merge(b, [1, 3, 5, 7, 9, 11, 13, 15]), 0);
                sums[n] = even;
            }
            sums.truncate(half);
        }
        let neutral = Affine::NEUTRAL.rows()[0];
        let rs = Affine::gather(each!(lane < 8 => rs.get(lane).copied().unwrap_or(&neutral)));
        sums[0].add_affine(&rs, 0).has_small_order() == !0
    })
}

//! Checks a few signatures by keys that sign again and again, from tables of their multiples and with no doublings.
//!
//! Each signature's error R + kA - sB is worked out by itself, so the answer involves no chance.

use crate::{
    Signed,
    chain::Chain,
    challenge::challenges,
    field::Tight,
    lanes::{Lanes, each},
    point::{Affine, AffineRow, Point, decompress},
    scalar::{Digits, Factor},
};

/// A point times every digit at every position: 65 KiB with digits of four bits, and 513 KiB with eight.
pub struct Table<const BITS: u64> {
    /// By run of positions, then by size of digit from one, then by position. The last is for the digit zero.
    rows: Vec<[AffineRow; 8]>,
}

pub type KeyTable = Table<4>;
pub type BaseTable = Table<8>;

impl<const BITS: u64> Table<BITS> {
    const SIZES: usize = 1 << (BITS - 1);

    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn new(point: &AffineRow) -> Self {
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
    }

    /// The rows that add up to the point times `factor`, and their signs. Starts to fetch them from memory.
    #[inline(always)]
    fn look_up<'a>(&'a self, factor: &Factor, found: &mut Vec<([&'a AffineRow; 8], Lanes)>) {
        let all = factor.digits::<BITS>();
        for run in 0..Digits::<BITS>::RUNS {
            let digits = all.eight(run);
            let (sizes, zero) = (digits.abs(), Lanes::splat(self.rows.len() as u64 - 1));
            let at = sizes + Lanes::splat((run * Self::SIZES) as u64) - Lanes::splat(1);
            let at = at.blend(sizes.equals(Lanes::ZERO), zero);
            let rows = each!(lane < 8 => &self.rows[at.words()[lane] as usize][lane]);
            each!(lane < 8 => rows[lane].prefetch());
            found.push((rows, digits));
        }
    }
}

/// Divides every point by its Z, with one inversion of the product of them all.
#[target_feature(enable = "avx512dq,avx512ifma")]
fn normalize(points: &[Point]) -> Vec<[AffineRow; 8]> {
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
}

/// Whether all of one to eight signatures are valid. `keys` has the table of each one's key.
#[target_feature(enable = "avx512dq,avx512ifma")]
pub fn verify(minus_base: &BaseTable, batch: &[Signed], keys: &[&KeyTable]) -> bool {
    const LOOK_UPS: usize = Digits::<4>::RUNS + Digits::<8>::RUNS;
    let mut found = Vec::with_capacity(batch.len() * LOOK_UPS);
    for (n, k) in challenges(batch).iter().enumerate() {
        let Some(s) = batch[n].s() else { return false };
        keys[n].look_up(k, &mut found);
        minus_base.look_up(&s, &mut found);
    }
    let encodings: Vec<_> = batch.iter().map(Signed::r).collect();
    let Some(mut rs) = decompress(&encodings).into_iter().collect::<Option<Vec<_>>>() else { return false };
    rs.resize(8, Affine::NEUTRAL.rows()[0]);

    let mut sums = vec![Point::NEUTRAL; batch.len()];
    for (sum, found) in sums.iter_mut().zip(found.chunks(LOOK_UPS)) {
        for (rows, digits) in found {
            *sum = sum.add_affine(&Affine::gather(*rows), digits.negative());
        }
    }
    // Each round adds neighbouring lanes and packs two sums into one. After three, lane n holds all of signature n's.
    for _ in 0..3 {
        let half = sums.len().div_ceil(2);
        for n in 0..half {
            let (a, b) = (&sums[2 * n], sums.get(2 * n + 1).unwrap_or(&Point::NEUTRAL));
            let (even, odd) = (a.merge(b, [0, 2, 4, 6, 8, 10, 12, 14]), a.merge(b, [1, 3, 5, 7, 9, 11, 13, 15]));
            sums[n] = even.add_addend(&odd.addend(), 0);
        }
        sums.truncate(half);
    }
    sums[0].add_affine(&Affine::gather(each!(lane < 8 => &rs[lane])), 0).has_small_order() == !0
}

//! The sum of very many points, each times its own factor, by Pippenger's method.
//!
//! Each point is added to the bucket that its digit of eight bits names, and then the buckets are weighed. The lanes hold
//! digit positions, so no two ever want the same bucket.

use super::{
    LANES,
    chain::Chain,
    each_lane,
    point::{AddendRow, Affine, Point},
    vectorized,
};
use crate::{lanes::Mask, scalar::Factor};

const DIGITS: usize = 32;

/// The sum, in every lane. The first `short` factors are below 2^126.
pub fn sum(points: &[AddendRow], factors: &[Factor], short: usize) -> Point {
    let digits = Vec::from_iter(factors.iter().map(Factor::signed_bytes));
    vectorized!({
        // By size of digit, then by lane. Those of size zero are never read back.
        let (mut buckets, mut chain) = (Vec::new(), Chain::NEUTRAL);
        for run in (0..DIGITS / LANES).rev() {
            buckets.clear();
            buckets.resize(129, Point::NEUTRAL.rows());
            let first = if run * LANES < DIGITS / 2 { 0 } else { short };
            for (point, digits) in points[first..].iter().zip(&digits[first..]) {
                let (digits, mut negate) = (digits.as_chunks::<LANES>().0[run], 0);
                each_lane!(lane => negate |= Mask::from(digits[lane] < 0) << lane);
                let sizes = each_lane!(lane => usize::from(digits[lane].unsigned_abs()));
                let held = Point::gather(each_lane!(lane => &buckets[sizes[lane]][lane]));
                let rows = held.add_affine(&Affine::splat(point), negate).rows();
                each_lane!(lane => buckets[sizes[lane]][lane] = rows[lane]);
            }
            let [mut larger, mut positions] = [Point::NEUTRAL; 2];
            for bucket in buckets[1..].iter().rev() {
                larger.add(&Point::gather(bucket.each_ref()), 0);
                positions.add(&larger, 0);
            }
            for position in positions.addend().rows().iter().rev() {
                for _ in 0..8 {
                    chain = chain.double();
                }
                chain = chain.add(position, false);
            }
        }
        chain.point()
    })
}

//! The sum of many points, each times its own factor.
//!
//! The lanes hold eight digit positions, not eight points. So no lane is idle however few the points, no two lanes
//! ever want the same bucket, and the doublings are all left to one [`Chain`] at the end.

use super::{
    chain::Chain,
    field::{Limbs, Tight},
    lanes::{Lanes, each, eight_digits, transpose, vectorized},
    point::{Addend, Affine, AffineRow, Point},
};
use crate::scalar::{Digits, Factor};

pub struct Term<'a> {
    pub point: &'a AffineRow,
    pub factor: Factor,
}

/// From this many terms, buckets cost less than tables.
const MANY_TERMS: usize = 300;

/// The sum, in every lane. The factors of the first `short` terms are below 2^126.
pub fn sum(terms: &[Term], short: usize) -> Point {
    if terms.len() < MANY_TERMS { by_tables(terms, short) } else { by_buckets(terms, short) }
}

/// Straus's method: makes the first eight multiples of each point, and adds one for each digit of four bits.
pub fn by_tables(terms: &[Term], short: usize) -> Point {
    vectorized!({
        let mut positions = [Point::NEUTRAL; Digits::<4>::RUNS];
        let mut tables = [[Tight::ZERO; 4]; 8];
        for (first, group) in (0..).step_by(8).zip(terms.chunks(8)) {
            let points = Affine::gather(each!(lane < 8 => group[lane.min(group.len() - 1)].point));
            fill_multiples(&mut tables, &points);
            for ((n, term), multiples) in (first..).zip(group).zip(&tables) {
                let digits = term.factor.digits::<4>();
                let runs = if n < short { positions.len() / 2 } else { positions.len() };
                for (run, position) in positions[..runs].iter_mut().enumerate() {
                    let digits = eight_digits(&digits, run);
                    *position = position.add_addend(&pick(multiples, digits), digits.negative());
                }
            }
        }
        combine(&positions, 4)
    })
}

/// For each of eight points, its multiples 1 to 8 in the eight lanes.
fn fill_multiples(table: &mut [[Tight; 4]; 8], points: &Affine) {
    vectorized!({
        let mut multiple = Point::NEUTRAL;
        for entry in &mut *table {
            multiple = multiple.add_affine(points, 0);
            let Addend { scaled, two_z } = multiple.addend();
            *entry = [scaled.sum, scaled.difference, scaled.product, two_z];
        }
        for n in 0..20 {
            let (coordinate, limb) = (n / 5, n % 5);
            let turned = transpose(each!(n < 8 => table[n][coordinate].0[limb]));
            each!(n < 8 => table[n][coordinate].0[limb] = turned[n]);
        }
    })
}

/// In each lane, the multiple that the size of its digit names.
#[inline(always)]
fn pick(multiples: &[Tight; 4], digits: Lanes) -> Addend {
    const NEUTRAL: [Tight; 4] = [Tight::ONE, Tight::ONE, Tight::ZERO, Limbs::constant([2, 0, 0, 0, 0])];
    let (from, nonzero) = (digits.abs() - Lanes::splat(1), !digits.equals(Lanes::ZERO));
    let [sum, difference, product, two_z] = each!(n < 4 => NEUTRAL[n].blend(nonzero, multiples[n].permute(from)));
    Addend { scaled: Affine { sum, difference, product }, two_z }
}

/// Pippenger's method: adds each point to the bucket that its digit of eight bits names, then weighs the buckets.
pub fn by_buckets(terms: &[Term], short: usize) -> Point {
    vectorized!({
        let digits: Vec<Digits<8>> = terms.iter().map(|term| term.factor.digits()).collect();
        let mut positions = [Point::NEUTRAL; Digits::<8>::RUNS];
        // By size of digit, then by lane. Those of size zero are never read back.
        let mut buckets = Vec::new();
        for (run, position) in positions.iter_mut().enumerate() {
            buckets.clear();
            buckets.resize(129, Point::NEUTRAL.rows());
            let first = if run < Digits::<8>::RUNS / 2 { 0 } else { short };
            for (term, digits) in terms[first..].iter().zip(&digits[first..]) {
                let digits = eight_digits(digits, run);
                let sizes = *digits.abs().words();
                let held = Point::gather(each!(lane < 8 => &buckets[sizes[lane] as usize][lane]));
                let rows = held.add_affine(&Affine::splat(term.point), digits.negative()).rows();
                each!(lane < 8 => buckets[sizes[lane] as usize][lane] = rows[lane]);
            }
            let mut larger = Point::NEUTRAL;
            for bucket in buckets[1..].iter().rev() {
                larger.add(&Point::gather(bucket.each_ref()), 0);
                position.add(&larger, 0);
            }
        }
        combine(&positions, 8)
    })
}

/// Horner's rule over the digit positions, which are `bits` apart.
fn combine(positions: &[Point], bits: usize) -> Point {
    vectorized!({
        let mut chain = Chain::start(&Point::NEUTRAL, 0);
        for (run, eight) in positions.iter().enumerate().rev() {
            let eight = eight.addend();
            for lane in (0..8).rev() {
                chain = chain.add(&eight, lane);
                for _ in 0..if (run, lane) == (0, 0) { 0 } else { bits } {
                    chain = chain.double();
                }
            }
        }
        chain.point()
    })
}

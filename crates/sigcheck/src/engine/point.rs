//! Eight points of the curve -x² + y² = 1 + dx²y², one in each lane.
//!
//! The formulas are those of RFC 8032, section 5.1.4. They hold for every pair of points on the curve, whatever their
//! order, so there are no special cases.

use super::{
    field::{Limbs, Loose, Tight, root_power},
    lanes::{Lanes, Mask, each, transpose, vectorized},
};
use crate::Few;

/// x = X/Z, y = Y/Z and xy = T/Z. No coordinate's limbs are larger than those of one product.
#[derive(Clone, Copy)]
pub struct Point {
    pub x: Loose,
    pub y: Loose,
    pub z: Loose,
    pub t: Loose,
}

/// The point (x, y) made ready to be added: y + x, y - x and 2dxy.
#[derive(Clone, Copy)]
pub struct Affine {
    pub sum: Tight,
    pub difference: Tight,
    pub product: Tight,
}

/// The same times Z, and 2Z.
#[derive(Clone, Copy)]
pub struct Addend {
    pub scaled: Affine,
    pub two_z: Tight,
}

/// The limbs of a single point side by side, for tables from which each lane reads its own entry.
#[derive(Clone, Copy)]
pub struct Row<const REGISTERS: usize>([Lanes; REGISTERS]);
pub type AffineRow = Row<2>;
pub type PointRow = Row<3>;

impl<const REGISTERS: usize> Row<REGISTERS> {
    #[inline(always)]
    fn gather<const N: usize>(rows: [&Self; 8]) -> [[Lanes; 5]; N] {
        let mut coordinates = [[Lanes::ZERO; 5]; N];
        each!(register in 0 1 2 => if register < REGISTERS {
            let limbs = transpose(each!(lane < 8 => rows[lane].0[register]));
            each!(n < 8 => if let Some(limb) = coordinates.as_flattened_mut().get_mut(8 * register + n) {
                *limb = limbs[n];
            });
        });
        coordinates
    }

    #[inline(always)]
    fn scatter<const N: usize>(coordinates: [[Lanes; 5]; N]) -> [Self; 8] {
        let mut rows = [Row([Lanes::ZERO; REGISTERS]); 8];
        each!(register in 0 1 2 => if register < REGISTERS {
            let limbs = each!(n < 8 => *coordinates.as_flattened().get(8 * register + n).unwrap_or(&Lanes::ZERO));
            let words = transpose(limbs);
            each!(lane < 8 => rows[lane].0[register] = words[lane]);
        });
        rows
    }

    #[inline(always)]
    pub fn prefetch(&self) {
        for register in &self.0 {
            register.prefetch();
        }
    }
}

impl Point {
    pub const NEUTRAL: Point = Point { x: Loose::ZERO, y: Loose::ONE, z: Loose::ONE, t: Loose::ZERO };

    /// Adds `other`, or subtracts it in the lanes of `negate`. `two_zz` is at most two products.
    #[inline(always)]
    fn add_with(&self, other: &Affine, two_zz: Loose, negate: Mask) -> Point {
        // Negating x exchanges the sum with the difference, and changes the sign of `c`, which exchanges `f` with `g`.
        let a = (self.y - self.x).carry() * other.difference.blend(negate, other.sum);
        let b = (self.y + self.x).carry() * other.sum.blend(negate, other.difference);
        let (e, h) = ((b - a).carry(), (b + a).carry());
        let c = self.t.carry() * other.product;
        let (f, g) = ((two_zz - c).carry(), (two_zz + c).carry());
        Point { z: f * g, t: e * h, x: e * f.blend(negate, g), y: g.blend(negate, f) * h }
    }

    #[inline(always)]
    pub fn add_affine(&self, other: &Affine, negate: Mask) -> Point {
        self.add_with(other, self.z + self.z, negate)
    }

    #[inline(always)]
    pub fn add_addend(&self, other: &Addend, negate: Mask) -> Point {
        self.add_with(&other.scaled, self.z.carry() * other.two_z, negate)
    }

    pub fn add(&mut self, other: &Point, negate: Mask) {
        vectorized!({
            *self = self.add_addend(&other.addend(), negate);
        })
    }

    #[inline(always)]
    pub fn addend(&self) -> Addend {
        Addend { scaled: Affine::new(self.x, self.y, self.t), two_z: (self.z + self.z).carry() }
    }

    /// The lanes that hold a point of order 1, 2, 4 or 8.
    pub fn has_small_order(&self) -> Mask {
        vectorized!({
            let mut eightfold = *self;
            for _ in 0..3 {
                eightfold.add(&{ eightfold }, 0);
            }
            // Z is never zero. If a fault made everything zero, this would still say no.
            eightfold.x.is_zero() & (eightfold.y - eightfold.z).is_zero() & !eightfold.z.is_zero()
        })
    }

    /// See [`Lanes::merge`].
    #[inline(always)]
    pub fn merge(&self, other: &Point, from: [u64; 8]) -> Point {
        let (x, y) = (self.x.merge(other.x, from), self.y.merge(other.y, from));
        Point { x, y, z: self.z.merge(other.z, from), t: self.t.merge(other.t, from) }
    }

    #[inline(always)]
    pub fn gather(rows: [&PointRow; 8]) -> Point {
        let [x, y, z, t] = Row::gather(rows);
        Point { x: Limbs(x), y: Limbs(y), z: Limbs(z), t: Limbs(t) }
    }

    #[inline(always)]
    pub fn rows(&self) -> [PointRow; 8] {
        Row::scatter([self.x.0, self.y.0, self.z.0, self.t.0])
    }
}

impl Affine {
    pub const NEUTRAL: Affine = Affine { sum: Tight::ONE, difference: Tight::ONE, product: Tight::ZERO };

    #[inline(always)]
    pub fn new(x: Loose, y: Loose, xy: Loose) -> Affine {
        Affine { sum: (y + x).carry(), difference: (y - x).carry(), product: (xy.carry() * Tight::TWO_D).carry() }
    }

    #[inline(always)]
    pub fn gather(rows: [&AffineRow; 8]) -> Affine {
        let [sum, difference, product] = Row::gather(rows);
        Affine { sum: Limbs(sum), difference: Limbs(difference), product: Limbs(product) }
    }

    /// One point in every lane.
    #[inline(always)]
    pub fn splat(row: &AffineRow) -> Affine {
        let [sum, difference, product] = each!(c in 0 1 2 => {
            Limbs(each!(n < 5 => Lanes::splat(row.0[(5 * c + n) / 8].words()[(5 * c + n) % 8])))
        });
        Affine { sum, difference, product }
    }

    #[inline(always)]
    pub fn rows(&self) -> [AffineRow; 8] {
        Row::scatter([self.sum.0, self.difference.0, self.product.0])
    }
}

/// The point that each encoding stands for, if any.
///
/// As ZIP-215 demands, y may be p or more, and the sign bit may be set when x is zero.
pub fn decompress(encodings: &[&[u8; 32]]) -> Few<Option<AffineRow>> {
    let mut points = Few::with_capacity(encodings.len().next_multiple_of(8));
    for group in encodings.chunks(16) {
        if group.len() > 8 {
            decompress_group::<2>(group, &mut points)
        } else {
            decompress_group::<1>(group, &mut points)
        }
    }
    points.truncate(encodings.len());
    points
}

fn decompress_group<const N: usize>(encodings: &[&[u8; 32]], points: &mut Few<Option<AffineRow>>) {
    vectorized!({
        let mut words = [[[0; 8]; 4]; N];
        for (n, encoding) in encodings.iter().enumerate() {
            for (word, bytes) in words[n / 8].iter_mut().zip(encoding.as_chunks().0) {
                word[n % 8] = u64::from_le_bytes(*bytes);
            }
        }
        // x² = u/v, where v is never zero because -1/d is not a square.
        let [mut y, mut u, mut v, mut uv] = [[Tight::ZERO; N]; 4];
        for n in 0..N {
            y[n] = Tight::from_words(each!(word < 4 => Lanes::new(words[n][word])));
            let yy = y[n].square().carry();
            (u[n], v[n]) = ((yy - Tight::ONE).carry(), (yy * Tight::D + Tight::ONE).carry());
            uv[n] = (u[n] * v[n]).carry();
        }
        for (n, power) in root_power(uv).into_iter().enumerate() {
            // For this x, vx² = u (uv)^((p-1)/4). That is u or -u exactly if u/v is a square.
            let x = (u[n] * power).carry();
            let vxx = v[n] * x.square().carry();
            let (right, opposite) = ((vxx - u[n]).is_zero(), (vxx + u[n]).is_zero());
            let x = x.loose().blend(opposite, x * Tight::SQRT_MINUS_ONE);
            let x = x.blend(x.is_odd() ^ Lanes::new(words[n][3]).negative(), Loose::ZERO - x).carry();
            for (lane, row) in Affine::new(x.loose(), y[n].loose(), x * y[n]).rows().into_iter().enumerate() {
                points.push(((right | opposite) >> lane & 1 == 1).then_some(row));
            }
        }
    })
}

//! Points of the curve -x² + y² = 1 + dx²y², one in each lane.
//!
//! The formulas are those of RFC 8032, section 5.1.4. They hold for every pair of points on the curve, whatever their
//! order, so there are no special cases.

use super::{
    field::{Limbs, Product, Tight, root_power},
    LANES, Wide, each_lane, vectorized,
};
use crate::{each::each, lanes::{Four, Lanes, Mask}};

/// x = X/Z, y = Y/Z and xy = T/Z.
#[derive(Clone, Copy)]
pub struct Point {
    pub x: Product,
    pub y: Product,
    pub z: Product,
    pub t: Product,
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

/// The limbs of a single point, for tables from which each lane reads its own entry. The coordinates alternate.
#[derive(Clone, Copy)]
pub struct Row<const REGISTERS: usize>(pub [Four; REGISTERS]);
pub type AffineRow = Row<4>;
/// Each register has a limb of the difference, the sum, 2Z and the product.
pub type AddendRow = Row<5>;
pub type PointRow = Row<5>;

impl<const REGISTERS: usize> Row<REGISTERS> {
    #[inline(always)]
    pub fn prefetch(&self) {
        for line in self.0.iter().step_by(2) {
            line.prefetch();
        }
    }

    #[inline(always)]
    fn gather<const N: usize, const TIGHT: bool>(rows: [&Self; LANES]) -> [Limbs<TIGHT>; N] {
        let mut coordinates = [Limbs::ZERO; N];
        each!(register < 5 => if register < REGISTERS {
            let words = Wide::gather(each_lane!(lane => rows[lane].0[register]));
            each!(n < 4 => if let Some(limb) = coordinates[(4 * register + n) % N].0.get_mut((4 * register + n) / N) {
                *limb = words[n];
            });
        });
        coordinates
    }

    #[inline(always)]
    fn scatter<const N: usize, const TIGHT: bool>(coordinates: [Limbs<TIGHT>; N]) -> [Self; LANES] {
        let mut rows = [Row([Four::splat(0); REGISTERS]); LANES];
        each!(register < 5 => if register < REGISTERS {
            let words = Wide::scatter(each!(n < 4 => coordinates[(4 * register + n) % N].0[(4 * register + n) / N % 5]));
            each_lane!(lane => rows[lane].0[register] = words[lane]);
        });
        rows
    }
}

impl Point {
    pub const NEUTRAL: Point = Point { x: Limbs::ZERO, y: Limbs::ONE, z: Limbs::ONE, t: Limbs::ZERO };

    /// Adds `other`, or subtracts it in the lanes of `negate`. `two_zz` is at most two products.
    #[inline(always)]
    fn add_with<const TIGHT: bool>(&self, other: &Affine, two_zz: Limbs<TIGHT>, negate: Mask) -> Point {
        // Negating x exchanges the sum with the difference, and changes the sign of `c`, which exchanges `f` with `g`.
        let a = (self.y - self.x).carry() * other.difference.blend(negate, other.sum);
        let b = (self.y + self.x).carry() * other.sum.blend(negate, other.difference);
        let (e, h) = ((b - a).carry(), (b + a).carry());
        let c = self.t.carry().times(&other.product);
        let (f, g) = ((two_zz - c).carry(), (two_zz + c).carry());
        let (f, g) = (f.blend(negate, g), g.blend(negate, f));
        Point { z: f.times(&g), y: h.times(&g), x: f.times(&e), t: h.times(&e) }
    }

    #[inline(always)]
    pub fn add_affine(&self, other: &Affine, negate: Mask) -> Point {
        self.add_with(other, self.z + self.z, negate)
    }

    #[inline(always)]
    pub fn add_addend(&self, other: &Addend, negate: Mask) -> Point {
        self.add_with(&other.scaled, self.z.carry().times(&other.two_z), negate)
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

    #[inline(always)]
    pub fn gather(rows: [&PointRow; LANES]) -> Point {
        let [x, y, z, t] = Row::gather(rows);
        Point { x, y, z, t }
    }

    #[inline(always)]
    pub fn rows(&self) -> [PointRow; LANES] {
        Row::scatter([self.x, self.y, self.z, self.t])
    }

    /// See [`Lanes::unzip`].
    #[inline(always)]
    pub fn unzip(&self, other: &Point) -> [Point; 2] {
        let pairs = [(self.x, other.x), (self.y, other.y), (self.z, other.z), (self.t, other.t)];
        each!(odd < 2 => {
            let [x, y, z, t] = each!(c < 4 => Limbs(each!(n < 5 => pairs[c].0.0[n].unzip(pairs[c].1.0[n])[odd])));
            Point { x, y, z, t }
        })
    }
}

impl Addend {
    #[inline(always)]
    pub fn gather(rows: [&AddendRow; LANES]) -> Addend {
        let [difference, sum, two_z, product] = Row::gather(rows);
        Addend { scaled: Affine { sum, difference, product }, two_z }
    }

    #[inline(always)]
    pub fn rows(&self) -> [AddendRow; LANES] {
        Row::scatter([self.scaled.difference, self.scaled.sum, self.two_z, self.scaled.product])
    }

    #[inline(always)]
    pub fn negated(&self, mask: Mask) -> Addend {
        let Affine { sum, difference, product } = self.scaled;
        let product = product.blend(mask, (Tight::ZERO - product).carry());
        let scaled = Affine { sum: sum.blend(mask, difference), difference: difference.blend(mask, sum), product };
        Addend { scaled, ..*self }
    }

    #[inline(always)]
    pub fn point(&self) -> Point {
        let Affine { sum, difference, product } = self.scaled;
        let (x, y) = ((sum - difference).carry().product(), (sum + difference).carry().product());
        Point { x, y, z: self.two_z.product(), t: product * Tight::INVERSE_D }
    }
}

impl Affine {
    pub const NEUTRAL: Affine = Affine { sum: Tight::ONE, difference: Tight::ONE, product: Tight::ZERO };

    #[inline(always)]
    pub fn new(x: Product, y: Product, xy: Product) -> Affine {
        Affine { sum: (y + x).carry(), difference: (y - x).carry(), product: (xy.carry() * Tight::TWO_D).carry() }
    }

    #[inline(always)]
    pub fn addend(&self) -> Addend {
        Addend { scaled: *self, two_z: Tight::TWO }
    }

    /// One point whose Z is one, in every lane.
    #[inline(always)]
    pub fn splat(row: &AddendRow) -> Affine {
        let [difference, sum, _, product] = each!(c < 4 => Limbs(each!(n < 5 => Wide::splat(row.0[n].words()[c]))));
        Affine { sum, difference, product }
    }

    #[inline(always)]
    pub fn gather(rows: [&AffineRow; LANES]) -> Affine {
        let [sum, difference, product] = Row::gather(rows);
        Affine { sum, difference, product }
    }

    #[inline(always)]
    pub fn rows(&self) -> [AffineRow; LANES] {
        Row::scatter([self.sum, self.difference, self.product])
    }
}

/// Points read from their encodings.
pub struct Decompressed {
    pub rows: Vec<AddendRow>,
    /// The places of the encodings that stand for no point, in order. Their rows are meaningless.
    pub invalid: Vec<usize>,
}

/// As ZIP-215 demands, y may be p or more, and the sign bit may be set when x is zero. There is `room` for more rows.
pub fn decompress(encodings: &[&[u8; 32]], room: usize) -> Decompressed {
    let mut points = Decompressed { rows: Vec::with_capacity(encodings.len() + LANES + room), invalid: Vec::new() };
    for group in encodings.chunks(2 * LANES) {
        if group.len() > LANES {
            decompress_group::<2>(group, &mut points)
        } else {
            decompress_group::<1>(group, &mut points)
        }
    }
    points.rows.truncate(encodings.len());
    points
}

/// Spare lanes hold y = 0, which is on the curve.
fn decompress_group<const N: usize>(encodings: &[&[u8; 32]], points: &mut Decompressed) {
    vectorized!({
        let mut words = [[[0; LANES]; 4]; N];
        for (n, encoding) in encodings.iter().enumerate() {
            for (word, bytes) in words[n / LANES].iter_mut().zip(encoding.as_chunks().0) {
                word[n % LANES] = u64::from_le_bytes(*bytes);
            }
        }
        // x² = u/v, where v is never zero because -1/d is not a square.
        let [mut y, mut u, mut v, mut uv] = [[Tight::ZERO; N]; 4];
        for n in 0..N {
            y[n] = Tight::from_words(each!(word < 4 => Wide::new(words[n][word])));
            let yy = y[n].square().carry();
            (u[n], v[n]) = ((yy - Tight::ONE).carry(), (yy * Tight::D + Tight::ONE).carry());
            uv[n] = (u[n] * v[n]).carry();
        }
        for (n, power) in root_power(uv).into_iter().enumerate() {
            // For this x, vx² = u (uv)^((p-1)/4). That is u or -u exactly if u/v is a square.
            let x = (u[n] * power).carry();
            let vxx = v[n] * x.square().carry();
            let (right, opposite) = ((vxx - u[n]).is_zero(), (vxx + u[n]).is_zero());
            let x = x.blend(opposite, (x * Tight::SQRT_MINUS_ONE).carry());
            let x = x.blend(x.is_odd() ^ Wide::new(words[n][3]).negative(), (Tight::ZERO - x).carry());
            for lane in 0..LANES {
                if (right | opposite) >> lane & 1 == 0 {
                    points.invalid.push(points.rows.len() + lane);
                }
            }
            points.rows.extend(Affine::new(x.product(), y[n].product(), x * y[n]).addend().rows());
        }
    })
}

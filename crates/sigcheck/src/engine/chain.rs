//! A long run of doublings of one point. No step can start before the last has ended, so the lanes are spent on the
//! four multiplications within a step.

use super::{
    field::{Limbs, Loose, Tight},
    lanes::Lanes,
    point::{Addend, Point},
};

/// X, Y, Z and T in the first four lanes, each no larger than one product. The other lanes are not read.
#[derive(Clone, Copy)]
pub struct Chain(Loose);

const fn lane(n: usize) -> Lanes {
    Lanes::splat(n as u64)
}

/// The last step of both formulas, from (E, G, F, E, F, H, G, H) to (EF, GH, FG, EH).
#[inline(always)]
fn finish(factors: Loose) -> Chain {
    let factors = factors.carry();
    Chain(factors * factors.permute(Lanes::new([4, 5, 6, 7, 0, 1, 2, 3])))
}

/// Where each factor stands in the argument of [`finish`].
const E: u8 = 0b0000_1001;
const F: u8 = 0b0001_0100;
const G: u8 = 0b0100_0010;
const H: u8 = 0b1010_0000;

impl Chain {
    #[inline(always)]
    pub fn start(points: &Point, n: usize) -> Chain {
        let Point { x, y, z, t } = points;
        Chain(spread(x.permute(lane(n)), y.permute(lane(n)), z.permute(lane(n)), t.permute(lane(n))))
    }

    /// The point in every lane.
    #[inline(always)]
    pub fn point(self) -> Point {
        let (x, y) = (self.0.permute(lane(0)), self.0.permute(lane(1)));
        Point { x, y, z: self.0.permute(lane(2)), t: self.0.permute(lane(3)) }
    }

    #[inline(always)]
    pub fn double(self) -> Chain {
        let with_x = self.0.permute(Lanes::new([0, 1, 2, 0, 0, 0, 0, 0]));
        let squares = (with_x + Loose::ZERO.blend(0b1000, self.0.permute(lane(1)))).carry().square();
        // With A = X², B = Y², C = Z² and S = (X + Y)²: E = A + B - S, F = A + 2C - B, G = A - B and H = A + B.
        let added = Loose::ZERO.blend(E | F | H, squares.permute(Lanes::new([1, 0, 2, 1, 2, 1, 0, 1])));
        let taken = Loose::ZERO.blend(E | F | G, squares.permute(Lanes::new([3, 1, 1, 3, 1, 0, 1, 0])));
        finish((squares.permute(lane(0)) - taken) + added.blend(F, added + added))
    }

    /// Adds the point in lane `n`.
    #[inline(always)]
    pub fn add(self, others: &Addend, n: usize) -> Chain {
        let Addend { scaled, two_z } = others;
        let (difference, sum) = (scaled.difference.permute(lane(n)), scaled.sum.permute(lane(n)));
        let other: Tight = spread(difference, sum, two_z.permute(lane(n)), scaled.product.permute(lane(n)));
        let (x, yyzt) = (self.0.permute(lane(0)), self.0.permute(Lanes::new([1, 1, 2, 3, 0, 0, 0, 0])));
        // This is (A, B, D, C), and E = B - A, F = D - C, G = D + C and H = B + A.
        let products = yyzt.blend(0b01, yyzt - x).blend(0b10, yyzt + x).carry() * other;
        let left = products.permute(Lanes::new([1, 2, 2, 1, 2, 1, 2, 1]));
        let right = products.permute(Lanes::new([0, 3, 3, 0, 3, 0, 3, 0]));
        finish((left + right).blend(E | F, left - right))
    }
}

/// Lane 0 of `a`, lane 1 of `b`, lane 2 of `c` and lane 3 of `d`.
#[inline(always)]
fn spread<const TIGHT: bool>(a: Limbs<TIGHT>, b: Limbs<TIGHT>, c: Limbs<TIGHT>, d: Limbs<TIGHT>) -> Limbs<TIGHT> {
    a.blend(0b10, b).blend(0b1100, c.blend(0b1000, d))
}

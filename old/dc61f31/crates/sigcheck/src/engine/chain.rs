//! A long run of doublings of one point. No step can start before the last has ended, so four lanes are spent on the
//! four multiplications within a step.

use super::{
    Wide, arithmetic,
    field::{Limbs, Loose, Product, Tight},
    point::{AddendRow, Point},
};
use crate::{
    each::each,
    lanes::{Four, Lanes},
};

/// X, Y, Z and T.
#[derive(Clone, Copy)]
pub struct Chain(pub Product<Four>);

impl<const TIGHT: bool> Limbs<TIGHT, Four> {
    #[inline(always)]
    fn permute(self, from: [u64; 4]) -> Self {
        Limbs(each!(n < 5 => self.0[n].permute(from)))
    }

    /// Zero outside the lanes of `mask`.
    #[inline(always)]
    fn only(self, mask: u8) -> Self {
        Limbs([Four::splat(0); 5]).blend(mask, self)
    }
}

/// The last step of both formulas, from (E, H, G, F) to (EF, GH, FG, EH).
#[inline(always)]
fn finish(factors: Loose<Four>) -> Chain {
    let factors = factors.carry();
    Chain(factors.permute([0, 1, 2, 0]) * factors.permute([3, 2, 3, 1]))
}

impl Chain {
    pub const NEUTRAL: Chain = {
        let one = arithmetic::constant([1, 0, 0, 0, 0]);
        Chain(Limbs(each!(n < 5 => Four::new([0, one[n], one[n], 0]))))
    };

    /// The point in every lane.
    #[inline(always)]
    pub fn point(self) -> Point {
        let [x, y, z, t] = each!(lane < 4 => Limbs(each!(n < 5 => Wide::splat(self.0.0[n].words()[lane]))));
        Point { x, y, z, t }
    }

    #[inline(always)]
    pub fn double(self) -> Chain {
        let squares = (self.0.permute([0, 1, 2, 0]) + self.0.permute([0, 1, 0, 1]).only(0b1000)).carry().square();
        // With A = X², B = Y², C = Z² and S = (X + Y)²: E = A + B - S, H = A + B, G = A - B and F = A + 2C - B.
        let (added, taken) = (squares.permute([1, 1, 2, 2]).only(0b1011), squares.permute([3, 3, 1, 1]).only(0b1101));
        finish((squares.permute([0; 4]) - taken) + (added + added.only(0b1000)))
    }

    #[inline(always)]
    pub fn add(self, other: &AddendRow, negate: bool) -> Chain {
        let mut other: Tight<Four> = Limbs(other.0);
        if negate {
            other = (other.permute([1, 0, 2, 3]).only(0b0111) - other.only(0b1000)).carry();
        }
        let (x, yyzt) = (self.0.permute([0, 0, 2, 2]), self.0.permute([1, 1, 2, 3]));
        // This is (A, B, D, C), and E = B - A, H = B + A, G = D + C and F = D - C.
        let products = (yyzt + x.only(0b10) - x.only(0b01)).carry() * other;
        let partners = products.permute([1, 0, 3, 2]);
        finish((partners + products).blend(0b1001, partners - products))
    }
}

//! Checks signatures by any keys with one equation.
//!
//! A signature (R, s) by the key A with the challenge k is valid if its error R + kA - sB has small order. The errors
//! are summed with secret random weights. If all are valid the sum has small order, and otherwise it has with a chance
//! of 2^-125 at most.

use rand::RngExt;

use super::{
    challenge::challenges,
    point::{Decompressed, Point, decompress},
    sum::{Multiples, Points, Sum},
};
use crate::{Few, Signed, scalar::Factor, weight::Weight};

/// A signature whose parts are well formed.
struct Parsed {
    index: usize,
    /// The places of R among the points, and of A among the keys.
    r: usize,
    key: usize,
    weight: Weight,
    weighted_s: Factor,
    weighted_k: Factor,
}

/// The indexes of the invalid signatures, in no order. Unless `all` is set, it is enough that it is not empty.
pub fn failures(minus_base: &Multiples, batch: &[Signed], all: bool) -> Vec<usize> {
    // A key that signs several times is decompressed and multiplied once.
    let mut order: Few<(u32, usize)> =
        batch.iter().map(|signed| u32::from_le_bytes(signed.key.as_chunks().0[0])).zip(0..).collect();
    order.sort_unstable_by_key(|(start, _)| *start);
    let (challenges, mut failed) = (challenges(batch), Vec::new());
    for part in order.chunks(batch.len().div_ceil(batch.len().div_ceil(Sum::MAX_TERMS))) {
        let (points, parsed) = parse(minus_base, batch, &challenges, part, &mut failed);
        if all {
            blame(&points, &parsed, &error(&points, &parsed), &mut failed);
        } else if !failed.is_empty() || error(&points, &parsed).has_small_order() == 0 {
            return vec![0];
        }
    }
    failed
}

/// Reads the signatures whose indexes are in `part`, and adds those that are malformed to `failed`.
fn parse(
    minus_base: &Multiples,
    batch: &[Signed],
    challenges: &[Factor],
    part: &[(u32, usize)],
    failed: &mut Vec<usize>,
) -> (Points, Few<Parsed>) {
    let by_key = || part.chunk_by(|a, b| batch[a.1].key == batch[b.1].key);
    let rs = part.iter().map(|(_, index)| batch[*index].r());
    let encodings: Few<_> = rs.chain(by_key().map(|run| batch[run[0].1].key)).collect();
    let Decompressed { rows, invalid } = decompress(&encodings, Points::room(encodings.len() - part.len()));
    let is_point = |place| invalid.binary_search(&place).is_err();

    let mut parsed = Few::with_capacity(part.len());
    let signatures = by_key().enumerate().flat_map(|(key, run)| run.iter().map(move |(_, index)| (key, *index)));
    for (r, (key, index)) in signatures.enumerate() {
        let Some(s) = batch[index].s().filter(|_| is_point(r) && is_point(part.len() + key)) else {
            failed.push(index);
            continue;
        };
        let weight = if parsed.is_empty() { Weight::ONE } else { draw_weight() };
        let factor = weight.factor();
        parsed.push(Parsed { index, r, key, weight, weighted_s: factor * s, weighted_k: factor * challenges[index] });
    }
    (Points::new(rows, part.len(), minus_base), parsed)
}

fn draw_weight() -> Weight {
    let mut random = rand::rng();
    loop {
        if let Some(weight) = Weight::new(random.random()) {
            return weight;
        }
    }
}

/// The weighted sum of the errors, up to a point of small order, in every lane.
fn error(points: &Points, signatures: &[Parsed]) -> Point {
    let mut sum = Sum::new(points, signatures.len());
    for run in signatures.chunk_by(|a, b| a.key == b.key) {
        run.iter().for_each(|signature| sum.add_weighted(signature.r, &signature.weight));
        sum.add_key(run[0].key, &run.iter().fold(Factor::ZERO, |sum, signature| sum + signature.weighted_k));
    }
    sum.add_base(&signatures.iter().fold(Factor::ZERO, |sum, signature| sum + signature.weighted_s));
    sum.total()
}

/// Halves the signatures until the invalid ones stand alone. The second half's error is what the first leaves over.
fn blame(points: &Points, signatures: &[Parsed], total: &Point, failed: &mut Vec<usize>) {
    if total.has_small_order() != 0 {
        return;
    }
    if signatures.len() < 2 {
        return failed.extend(signatures.iter().map(|signature| signature.index));
    }
    let (first, second) = signatures.split_at(signatures.len() / 2);
    let of_first = error(points, first);
    blame(points, first, &of_first, failed);
    let mut of_second = *total;
    of_second.add(&of_first, !0);
    blame(points, second, &of_second, failed);
}

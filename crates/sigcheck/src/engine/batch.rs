//! Checks signatures by any keys with one equation.
//!
//! A signature (R, s) by the key A with the challenge k is valid if its error R + kA - sB has small order. The errors
//! are summed with secret random weights. If all are valid the sum has small order, and otherwise it has with a chance
//! of 2^-125 at most.

use rand::RngExt;

use super::{
    point::{AffineRow, Point, decompress},
    sum::{Term, sum},
};
use crate::{
    Signed,
    challenge::challenges,
    scalar::{Factor, Weight, WeightedSum},
};

/// A signature whose parts are well formed.
struct Parsed<'a> {
    index: usize,
    /// The same reference for the same key.
    key: &'a AffineRow,
    r: &'a AffineRow,
    s: Factor,
    k: Factor,
    weight: Weight,
}

/// The indexes of the invalid signatures, in no order. Unless `all` is set, it is enough that it is not empty.
pub fn failures(minus_base: &AffineRow, batch: &[Signed], all: bool) -> Vec<usize> {
    // A key that signs several times is decompressed and multiplied once.
    let mut order: Vec<usize> = (0..batch.len()).collect();
    order.sort_unstable_by_key(|&n| u64::from_le_bytes(batch[n].key.as_chunks().0[0]));
    let by_key = || order.chunk_by(|&a, &b| batch[a].key == batch[b].key);
    let encodings: Vec<_> = batch.iter().map(Signed::r).chain(by_key().map(|run| batch[run[0]].key)).collect();
    let (points, challenges) = (decompress(&encodings), challenges(batch));

    let (mut parsed, mut failed, mut random) = (Vec::with_capacity(batch.len()), Vec::new(), rand::rng());
    for (run, key) in by_key().zip(&points[batch.len()..]) {
        for &index in run {
            if let (Some(key), Some(r), Some(s)) = (key, &points[index], batch[index].s()) {
                parsed.push(Parsed { index, key, r, s, k: challenges[index], weight: Weight::new(random.random()) });
            } else {
                failed.push(index);
            }
        }
    }
    if all {
        blame(minus_base, &parsed, &error(minus_base, &parsed), &mut failed);
    } else if failed.is_empty() && error(minus_base, &parsed).has_small_order() == 0 {
        failed.push(0);
    }
    failed
}

/// The weighted sum of the errors, up to a point of small order, in every lane.
fn error(minus_base: &AffineRow, signatures: &[Parsed]) -> Point {
    let (mut terms, mut of_base) = (Vec::with_capacity(2 * signatures.len() + 1), WeightedSum::default());
    terms.extend(signatures.iter().map(|signature| Term { point: signature.r, factor: signature.weight.factor() }));
    for run in signatures.chunk_by(|a, b| std::ptr::eq(a.key, b.key)) {
        let mut of_key = WeightedSum::default();
        for signature in run {
            of_key.add(signature.weight, &signature.k);
            of_base.add(signature.weight, &signature.s);
        }
        terms.push(Term { point: run[0].key, factor: of_key.reduce() });
    }
    terms.push(Term { point: minus_base, factor: of_base.reduce() });
    sum(&terms, signatures.len())
}

/// Halves the signatures until the invalid ones stand alone. The second half's error is what the first leaves over.
fn blame(minus_base: &AffineRow, signatures: &[Parsed], total: &Point, failed: &mut Vec<usize>) {
    if total.has_small_order() != 0 {
        return;
    }
    if signatures.len() < 2 {
        return failed.extend(signatures.iter().map(|signature| signature.index));
    }
    let (first, second) = signatures.split_at(signatures.len() / 2);
    let of_first = error(minus_base, first);
    blame(minus_base, first, &of_first, failed);
    let mut of_second = *total;
    of_second.add(&of_first, !0);
    blame(minus_base, second, &of_second, failed);
}

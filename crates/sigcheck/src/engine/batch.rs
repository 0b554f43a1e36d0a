//! Checks signatures by any keys with one equation.
//!
//! A signature (R, s) by the key A with the challenge k is valid if its error R + kA - sB has small order. The errors
//! are summed with secret random weights. If all are valid the sum has small order, and otherwise it has with a chance
//! of 2^-125 at most.

use rand::RngExt;

use super::{
    Engine, buckets,
    challenge::challenges,
    point::{AddendRow, Decompressed, Point, decompress},
    senders::Senders,
    sum::{Points, Sum},
};
use crate::{Few, Signed, scalar::Factor, weight::Weight};

/// The signatures in an order that puts those of one key together, so that it is decompressed and multiplied once.
fn by_key<'a>(batch: &[Signed<'a>]) -> (Few<usize>, Few<Signed<'a>>) {
    let start = |signed: &Signed| u32::from_le_bytes(signed.key.as_chunks().0[0]);
    let mut order: Few<(u32, usize)> = batch.iter().map(start).zip(0..).collect();
    order.sort_unstable_by_key(|(start, _)| *start);
    order.iter().map(|(_, index)| (*index, batch[*index])).unzip()
}

/// A signature whose parts are well formed.
struct Parsed {
    /// Its own place, which is that of R among the points, and the place of A among the keys that follow.
    place: usize,
    key: usize,
    s: Factor,
    k: Factor,
}

/// The points of all signatures, and those that are well formed. `room` says how many rows will follow so many keys.
fn parse(senders: &Senders, batch: &[Signed], room: fn(usize) -> usize) -> (Vec<AddendRow>, Few<Parsed>) {
    let runs = || batch.chunk_by(|a, b| a.key == b.key);
    let keys: Few<_> = runs().map(|run| run[0].key).collect();
    let known = senders.look_up(&keys);
    let unknown = keys.iter().zip(&known).filter_map(|(key, point)| point.is_none().then_some(*key));
    let encodings: Few<_> = batch.iter().map(Signed::r).chain(unknown).collect();
    let unknown_keys = encodings.len() - batch.len();
    let Decompressed { mut rows, invalid } = decompress(&encodings, keys.len() - unknown_keys + room(keys.len()));
    let is_point = |place| invalid.binary_search(&place).is_err();
    let found = (batch.len()..rows.len()).filter(|place| is_point(*place));
    senders.note(found.map(|place| (encodings[place], &rows[place])));

    // The known keys' points follow the others'.
    rows.extend(known.iter().flatten());
    let mut next = [0, unknown_keys];
    let keys = runs().zip(&known).flat_map(|(run, point)| {
        let next = &mut next[usize::from(point.is_some())];
        *next += 1;
        std::iter::repeat_n(*next - 1, run.len())
    });
    let mut parsed = Few::with_capacity(batch.len());
    for (place, (key, k)) in keys.zip(challenges(batch)).enumerate() {
        if let Some(s) = batch[place].s().filter(|_| is_point(place) && is_point(batch.len() + key)) {
            parsed.push(Parsed { place, key, s, k });
        }
    }
    (rows, parsed)
}

/// A signature with its weight, by which its `s` and `k` are multiplied already.
type Weighted = (Parsed, Weight);

fn weigh(engine: &Engine, batch: &[Signed]) -> (Points, Few<Weighted>) {
    let (rows, parsed) = parse(&engine.senders, batch, Points::room);
    let weighted = parsed.into_iter().enumerate().map(|(n, signature)| {
        let weight = if n == 0 { Weight::ONE } else { draw_weight() };
        let factor = weight.factor();
        (Parsed { s: factor * signature.s, k: factor * signature.k, ..signature }, weight)
    });
    (Points::new(rows, batch.len(), &engine.minus_base), weighted.collect())
}

pub fn verify(engine: &Engine, batch: &[Signed]) -> bool {
    let (_, batch) = by_key(batch);
    if batch.len() <= Sum::MAX_TERMS {
        let (points, signatures) = weigh(engine, &batch);
        return signatures.len() == batch.len() && error(&points, &signatures).has_small_order() != 0;
    }
    let (mut points, signatures) = parse(&engine.senders, &batch, |_| 1);
    let (mut factors, mut of_base, mut random) = (vec![Factor::ZERO; points.len()], Factor::ZERO, rand::rng());
    for &Parsed { place, key, s, k } in &signatures {
        let (weight, key) = (Factor::short_weight(random.random()), batch.len() + key);
        (factors[place], factors[key], of_base) = (weight, factors[key] + weight * k, of_base + weight * s);
    }
    points.push(engine.minus_base[0]);
    factors.push(of_base);
    signatures.len() == batch.len() && buckets::sum(&points, &factors, batch.len()).has_small_order() != 0
}

/// The indexes of the invalid signatures, in no order.
pub fn failures(engine: &Engine, batch: &[Signed]) -> Vec<usize> {
    let ((indexes, batch), mut failed) = (by_key(batch), Vec::new());
    let size = batch.len().div_ceil(batch.len().div_ceil(Sum::MAX_TERMS));
    for (indexes, part) in indexes.chunks(size).zip(batch.chunks(size)) {
        let (points, signatures) = weigh(engine, part);
        let is_malformed = |place: &usize| signatures.binary_search_by_key(place, |(parsed, _)| parsed.place).is_err();
        let mut places = Vec::from_iter((0..part.len()).filter(is_malformed).take(part.len() - signatures.len()));
        blame(&points, &signatures, &error(&points, &signatures), &mut places);
        failed.extend(places.into_iter().map(|place| indexes[place]));
    }
    failed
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
fn error(points: &Points, signatures: &[Weighted]) -> Point {
    let mut sum = Sum::new(points, signatures.len());
    for run in signatures.chunk_by(|a, b| a.0.key == b.0.key) {
        run.iter().for_each(|(signature, weight)| sum.add_weighted(signature.place, weight));
        sum.add_key(run[0].0.key, &run.iter().fold(Factor::ZERO, |sum, (signature, _)| sum + signature.k));
    }
    sum.add_base(&signatures.iter().fold(Factor::ZERO, |sum, (signature, _)| sum + signature.s));
    sum.total()
}

/// Halves the signatures until the invalid ones stand alone. The second half's error is what the first leaves over.
fn blame(points: &Points, signatures: &[Weighted], total: &Point, failed: &mut Vec<usize>) {
    if total.has_small_order() != 0 {
        return;
    }
    if signatures.len() < 2 {
        return failed.extend(signatures.iter().map(|(signature, _)| signature.place));
    }
    let (first, second) = signatures.split_at(signatures.len() / 2);
    let of_first = error(points, first);
    blame(points, first, &of_first, failed);
    let mut of_second = *total;
    of_second.add(&of_first, !0);
    blame(points, second, &of_second, failed);
}

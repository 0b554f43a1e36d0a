//! The hash that binds a signature to its key and message.

use commonware_cryptography::{Hasher, Sha512};
use commonware_parallel::Sequential;

use smallvec::{SmallVec, smallvec};

use crate::{Few, Signed, scalar::Factor};

/// Longer messages are hashed where they lie, so that what is copied stays small.
const MAX_COPIED_BYTES: usize = 2048;

pub fn challenges(batch: &[Signed]) -> Few<Factor> {
    let alone = |n: usize| Factor::reduce(&Sha512::hash(&batch[n].hashed()).0);
    let mut challenges = smallvec![Factor::ZERO; batch.len()];
    // The library hashes eight at once, for as long as the longest takes.
    let mut by_length: Few<usize> = (0..batch.len()).collect();
    by_length.sort_unstable_by_key(|&n| batch[n].message.len());
    let mut copies = SmallVec::<[u8; 2048]>::new();
    for group in by_length.chunks(8) {
        let (short, long) = group.split_at(group.partition_point(|&n| batch[n].message.len() <= MAX_COPIED_BYTES));
        long.iter().for_each(|&n| challenges[n] = alone(n));
        if let [n] = *short {
            challenges[n] = alone(n);
            continue;
        }
        copies.clear();
        let mut ends: SmallVec<[usize; 9]> = smallvec![0];
        for &n in short {
            batch[n].hashed().iter().for_each(|part| copies.extend_from_slice(part));
            ends.push(copies.len());
        }
        let messages: Few<&[u8]> = ends.windows(2).map(|ends| &copies[ends[0]..ends[1]]).collect();
        for (&n, digest) in short.iter().zip(Sha512::hash_many(&messages, &Sequential)) {
            challenges[n] = Factor::reduce(&digest.0);
        }
    }
    challenges
}

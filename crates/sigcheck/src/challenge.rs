//! The hash that binds a signature to its key and message.

use commonware_cryptography::{Hasher, Sha512};
use commonware_parallel::Sequential;

use crate::{Signed, scalar::Factor};

/// Longer messages are hashed where they lie, so that what is copied stays small.
const MAX_COPIED_BYTES: usize = 2048;

pub fn challenges(batch: &[Signed]) -> Vec<Factor> {
    let mut challenges = vec![Factor::ZERO; batch.len()];
    // The library hashes eight at once, for as long as the longest takes.
    let mut by_length: Vec<usize> = (0..batch.len()).collect();
    by_length.sort_unstable_by_key(|&n| batch[n].message.len());
    let mut copies: [Vec<u8>; 8] = Default::default();
    for group in by_length.chunks(8) {
        let (copied, long) = group.split_at(group.partition_point(|&n| batch[n].message.len() <= MAX_COPIED_BYTES));
        for (copy, &n) in copies.iter_mut().zip(copied) {
            let parts = batch[n].hashed();
            copy.clear();
            copy.reserve(parts.iter().map(|part| part.len()).sum());
            parts.iter().for_each(|part| copy.extend_from_slice(part));
        }
        let digests = Sha512::hash_many(&copies[..copied.len()], &Sequential).into_iter();
        for (&n, digest) in group.iter().zip(digests.chain(long.iter().map(|&n| Sha512::hash(&batch[n].hashed())))) {
            challenges[n] = Factor::reduce(&digest.0);
        }
    }
    challenges
}

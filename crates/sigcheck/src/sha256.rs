//! SHA-256 of many short messages, two at a time. Each round waits for the last, so a second message fills the gaps.

use std::{arch::x86_64::*, mem::transmute};

use crate::each::each;

const BLOCK_BYTES: usize = 64;
/// FIPS 180-4, section 4.2.2: the first 32 bits of the fractions of the first 64 primes' cube roots.
const ROUND_CONSTANTS: [u32; 64] = fractions(3);
/// Section 5.3.3: the same of square roots.
const INITIAL: [u32; 8] = fractions(2);

const fn fractions<const N: usize>(degree: u32) -> [u32; N] {
    let (mut fractions, mut found, mut number) = ([0; N], 0, 2_u128);
    while found < N {
        let mut divisor = 2;
        while number % divisor != 0 {
            divisor += 1;
        }
        if divisor == number {
            let (mut root, mut bit) = (0_u128, 1 << 36);
            while bit > 0 {
                root |= if (root | bit).pow(degree) <= number << (32 * degree) { bit } else { 0 };
                bit >>= 1;
            }
            fractions[found] = root as u32;
            found += 1;
        }
        number += 1;
    }
    fractions
}

/// The digest of each message. Neighbours should be about as long. `None` if the processor lacks the SHA instructions.
pub fn sha256_each(messages: &[impl AsRef<[u8]>]) -> Option<Vec<[u8; 32]>> {
    // SAFETY: the processor has the instructions.
    (is_x86_feature_detected!("sha") && is_x86_feature_detected!("ssse3")).then(|| unsafe { hash_in_pairs(messages) })
}

#[target_feature(enable = "sha,ssse3")]
fn hash_in_pairs(messages: &[impl AsRef<[u8]>]) -> Vec<[u8; 32]> {
    let mut digests = Vec::with_capacity(messages.len());
    let (pairs, odd) = messages.as_chunks::<2>();
    for [one, other] in pairs {
        digests.extend(hash([one.as_ref(), other.as_ref()]));
    }
    for last in odd {
        digests.extend(hash([last.as_ref()]));
    }
    digests
}

struct Padded<'a> {
    whole: &'a [[u8; BLOCK_BYTES]],
    tail: [[u8; BLOCK_BYTES]; 2],
    blocks: usize,
}

impl Padded<'_> {
    #[inline(always)]
    fn new(message: &[u8]) -> Padded<'_> {
        let ((whole, rest), mut tail) = (message.as_chunks(), [[0; BLOCK_BYTES]; 2]);
        tail[0][..rest.len()].copy_from_slice(rest);
        tail[0][rest.len()] = 0x80;
        let last = usize::from(rest.len() >= BLOCK_BYTES - 8);
        tail[last][BLOCK_BYTES - 8..].copy_from_slice(&(8 * message.len() as u64).to_be_bytes());
        Padded { whole, tail, blocks: whole.len() + last + 1 }
    }

    #[inline(always)]
    fn block(&self, number: usize) -> &[u8; BLOCK_BYTES] {
        self.whole.get(number).unwrap_or_else(|| &self.tail[number - self.whole.len()])
    }
}

/// The words F, E, B and A, and then H, G, D and C, as the instructions take them.
type State = [__m128i; 2];
const WORD_ORDER: [usize; 8] = [5, 4, 1, 0, 7, 6, 3, 2];

#[inline]
#[target_feature(enable = "sha,ssse3")]
fn hash<const N: usize>(messages: [&[u8]; N]) -> [[u8; 32]; N] {
    let messages = messages.map(Padded::new);
    // SAFETY: both types are 32 bytes that may hold anything.
    let mut states = [unsafe { transmute::<[u32; 8], State>(WORD_ORDER.map(|word| INITIAL[word])) }; N];
    let shared = messages.iter().map(|message| message.blocks).min().unwrap_or(0);
    for number in 0..shared {
        states = compress(states, std::array::from_fn(|n| messages[n].block(number)));
    }
    let mut digests = [[0; 32]; N];
    for ((message, mut state), digest) in messages.iter().zip(states).zip(&mut digests) {
        for number in shared..message.blocks {
            [state] = compress([state], [message.block(number)]);
        }
        // SAFETY: as above.
        for (value, word) in unsafe { transmute::<State, [u32; 8]>(state) }.into_iter().zip(WORD_ORDER) {
            digest.as_chunks_mut().0[word] = value.to_be_bytes();
        }
    }
    digests
}

#[inline]
#[target_feature(enable = "sha,ssse3")]
fn compress<const N: usize>(before: [State; N], blocks: [&[u8; BLOCK_BYTES]; N]) -> [State; N] {
    // SAFETY: each pair of types has the same size, and may hold anything.
    let (constants, mut words) = unsafe {
        let words = blocks.map(|block| transmute::<[u8; BLOCK_BYTES], [__m128i; 4]>(*block));
        (&const { transmute::<[u32; 64], [__m128i; 16]>(ROUND_CONSTANTS) }, words)
    };
    let (mut states, big_endian) = (before, _mm_set_epi64x(0x0c0d0e0f_08090a0b, 0x04050607_00010203));
    // Each step is four rounds, and keeps the last sixteen words of the schedule.
    each!(outer < 4 => each!(inner < 4 => for ([abef, cdgh], words) in states.iter_mut().zip(&mut words) {
        let [oldest, older, newer, newest] = each!(age < 4 => words[(inner + age) % 4]);
        words[inner] = match outer {
            0 => _mm_shuffle_epi8(oldest, big_endian),
            _ => {
                let partial = _mm_add_epi32(_mm_sha256msg1_epu32(oldest, older), _mm_alignr_epi8::<4>(newest, newer));
                _mm_sha256msg2_epu32(partial, newest)
            }
        };
        let inputs = _mm_add_epi32(words[inner], constants[4 * outer + inner]);
        *cdgh = _mm_sha256rnds2_epu32(*cdgh, *abef, inputs);
        *abef = _mm_sha256rnds2_epu32(*abef, *cdgh, _mm_shuffle_epi32::<0x0e>(inputs));
    }));
    for (state, before) in states.iter_mut().zip(before) {
        *state = [_mm_add_epi32(state[0], before[0]), _mm_add_epi32(state[1], before[1])];
    }
    states
}

#[cfg(test)]
mod tests {
    use sha2::{Digest, Sha256};

    #[test]
    fn digests_agree_with_sha2_at_every_length_beside_any_other() {
        let mut random = fastrand::Rng::with_seed(1);
        for length in 0..300 {
            let lengths = [length, length, length, random.usize(..300), random.usize(..5_000), length, length];
            let messages = lengths.map(|length| Vec::from_iter((0..length).map(|_| random.u8(..))));
            let Some(digests) = super::sha256_each(&messages) else {
                return eprintln!("not run: this processor lacks the instructions");
            };
            assert_eq!(digests, messages.map(|message| <[u8; 32]>::from(Sha256::digest(message))));
        }
    }
}

//! The hash that binds a signature to its key and message: SHA-512 of FIPS 180-4, with one message in each lane.

use smallvec::smallvec;

use super::{LANES, Wide, each_lane, vectorized};
use crate::{Few, Signed, each::each, lanes::{Four, Lanes}, scalar::Factor};

const BLOCK_BYTES: usize = 128;

/// The fractions of the square roots of the first primes.
#[rustfmt::skip]
const START: [u64; 8] = [
    0x6a09e667f3bcc908, 0xbb67ae8584caa73b, 0x3c6ef372fe94f82b, 0xa54ff53a5f1d36f1, 0x510e527fade682d1,
    0x9b05688c2b3e6c1f, 0x1f83d9abfb41bd6b, 0x5be0cd19137e2179,
];

/// The fractions of their cube roots.
#[rustfmt::skip]
const ROUNDS: [u64; 80] = [
    0x428a2f98d728ae22, 0x7137449123ef65cd, 0xb5c0fbcfec4d3b2f, 0xe9b5dba58189dbbc, 0x3956c25bf348b538,
    0x59f111f1b605d019, 0x923f82a4af194f9b, 0xab1c5ed5da6d8118, 0xd807aa98a3030242, 0x12835b0145706fbe,
    0x243185be4ee4b28c, 0x550c7dc3d5ffb4e2, 0x72be5d74f27b896f, 0x80deb1fe3b1696b1, 0x9bdc06a725c71235,
    0xc19bf174cf692694, 0xe49b69c19ef14ad2, 0xefbe4786384f25e3, 0x0fc19dc68b8cd5b5, 0x240ca1cc77ac9c65,
    0x2de92c6f592b0275, 0x4a7484aa6ea6e483, 0x5cb0a9dcbd41fbd4, 0x76f988da831153b5, 0x983e5152ee66dfab,
    0xa831c66d2db43210, 0xb00327c898fb213f, 0xbf597fc7beef0ee4, 0xc6e00bf33da88fc2, 0xd5a79147930aa725,
    0x06ca6351e003826f, 0x142929670a0e6e70, 0x27b70a8546d22ffc, 0x2e1b21385c26c926, 0x4d2c6dfc5ac42aed,
    0x53380d139d95b3df, 0x650a73548baf63de, 0x766a0abb3c77b2a8, 0x81c2c92e47edaee6, 0x92722c851482353b,
    0xa2bfe8a14cf10364, 0xa81a664bbc423001, 0xc24b8b70d0f89791, 0xc76c51a30654be30, 0xd192e819d6ef5218,
    0xd69906245565a910, 0xf40e35855771202a, 0x106aa07032bbd1b8, 0x19a4c116b8d2d0c8, 0x1e376c085141ab53,
    0x2748774cdf8eeb99, 0x34b0bcb5e19b48a8, 0x391c0cb3c5c95a63, 0x4ed8aa4ae3418acb, 0x5b9cca4f7763e373,
    0x682e6ff3d6b2b8a3, 0x748f82ee5defb2fc, 0x78a5636f43172f60, 0x84c87814a1f0ab72, 0x8cc702081a6439ec,
    0x90befffa23631e28, 0xa4506cebde82bde9, 0xbef9a3f7b2c67915, 0xc67178f2e372532b, 0xca273eceea26619c,
    0xd186b8c721c0c207, 0xeada7dd6cde0eb1e, 0xf57d4f7fee6ed178, 0x06f067aa72176fba, 0x0a637dc5a2c898a6,
    0x113f9804bef90dae, 0x1b710b35131c471b, 0x28db77f523047d84, 0x32caab7b40c72493, 0x3c9ebe0a15c9bebc,
    0x431d67c49c100d4c, 0x4cc5d4becb3e42b6, 0x597f299cfc657e2a, 0x5fcb6fab3ad6faec, 0x6c44198c4a475817,
];

pub fn challenges(batch: &[Signed]) -> Few<Factor> {
    let mut challenges = smallvec![Factor::ZERO; batch.len()];
    let mut messages: Few<_> = batch.iter().enumerate().map(|(index, signed)| Message::new(index, signed)).collect();
    // Lanes work for as long as the longest takes.
    messages.sort_unstable_by_key(|message| std::cmp::Reverse(message.blocks));
    for group in messages.chunks(LANES) {
        let (mut state, mut blocks) = (START.map(|word| Wide::new([word; _])), [[0; BLOCK_BYTES]; LANES]);
        for number in 0..group[0].blocks {
            group.iter().zip(&mut blocks).for_each(|(message, block)| message.fill(number, block));
            compress(&mut state, &blocks);
            for (lane, message) in group.iter().enumerate().filter(|(_, message)| message.blocks == number + 1) {
                challenges[message.index] = Factor::remainder(state.map(|word| word.words()[lane].swap_bytes()));
            }
        }
    }
    challenges
}

struct Message<'a> {
    index: usize,
    signed: &'a Signed<'a>,
    blocks: usize,
}

impl<'a> Message<'a> {
    fn new(index: usize, signed: &'a Signed) -> Message<'a> {
        let bytes: usize = signed.hashed().iter().map(|part| part.len()).sum();
        Message { index, signed, blocks: (bytes + 1 + size_of::<u128>()).div_ceil(BLOCK_BYTES) }
    }

    /// Writes one block of the padded message.
    fn fill(&self, number: usize, block: &mut [u8; BLOCK_BYTES]) {
        let (start, mut bytes) = (number * BLOCK_BYTES, 0);
        block.fill(0);
        for part in self.signed.hashed() {
            let (from, to) = (start.max(bytes), (start + BLOCK_BYTES).min(bytes + part.len()));
            if from < to {
                block[from - start..to - start].copy_from_slice(&part[from - bytes..to - bytes]);
            }
            bytes += part.len();
        }
        if bytes / BLOCK_BYTES == number {
            block[bytes % BLOCK_BYTES] = 0x80;
        }
        if number + 1 == self.blocks {
            block[BLOCK_BYTES - size_of::<u128>()..].copy_from_slice(&(8 * bytes as u128).to_be_bytes());
        }
    }
}

fn compress(state: &mut [Wide; 8], blocks: &[[u8; BLOCK_BYTES]; LANES]) {
    vectorized!({
        let mut schedule = each!(quarter < 4 => Wide::gather(each_lane!(lane => {
            Four::big_endian(&blocks[lane].as_chunks().0[quarter])
        })));
        let (schedule, mut words) = (schedule.as_flattened_mut(), *state);
        for (pass, constants) in ROUNDS.as_chunks::<16>().0.iter().enumerate() {
            each!(n in 0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 => {
                if pass > 0 {
                    let (early, late) = (schedule[(n + 1) % 16], schedule[(n + 14) % 16]);
                    let early = early.rotate_right(1) ^ early.rotate_right(8) ^ early >> 7;
                    let late = late.rotate_right(19) ^ late.rotate_right(61) ^ late >> 6;
                    schedule[n] = schedule[n] + early + schedule[(n + 9) % 16] + late;
                }
                let [a, b, c, d, e, f, g, h] = words;
                let (choice, majority) = (g ^ e & (f ^ g), b ^ (a ^ b) & (b ^ c));
                let given = h + schedule[n] + Wide::splat(constants[n]);
                let first = given + choice + (e.rotate_right(14) ^ e.rotate_right(18) ^ e.rotate_right(41));
                let second = majority + (a.rotate_right(28) ^ a.rotate_right(34) ^ a.rotate_right(39));
                words = [first + second, a, b, c, d + first, e, f, g];
            });
        }
        *state = each!(n < 8 => state[n] + words[n]);
    })
}

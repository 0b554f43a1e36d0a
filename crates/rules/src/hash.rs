//! SHA-256 digests and the canonical encoding that they are taken over.

use std::io;

use borsh::BorshSerialize;
use commonware_cryptography::Hasher;
use commonware_parallel::Sequential;
use sha2::{Digest, Sha256};

/// The same function, with ways to hash several messages at once.
pub(crate) type ManySha256 = commonware_cryptography::Sha256;

/// Whether [`ManySha256::hash_many`] gains by runs of so many messages of one length. With AVX-512 it hashes sixteen at once.
pub(crate) fn fills_lanes(run: usize) -> bool {
    #[cfg(target_arch = "x86_64")]
    let has_lanes = is_x86_feature_detected!("avx512f");
    #[cfg(not(target_arch = "x86_64"))]
    let has_lanes = false;
    has_lanes && run >= 8
}

/// The digests of messages that are in order of length.
fn digests(by_length: &[&[u8]]) -> Vec<[u8; 32]> {
    #[cfg(target_arch = "x86_64")]
    if !fills_lanes(by_length.len() / by_length.chunk_by(|one, next| one.len() == next.len()).count())
        && let Some(digests) = tidewater_sigcheck::sha256_each(by_length)
    {
        return digests;
    }
    ManySha256::hash_many(by_length, &Sequential).into_iter().map(|digest| digest.0).collect()
}

/// Defines a fixed-size byte string that prints as hex, and reads it in either case, with or without `0x`.
macro_rules! hex_bytes {
    ($(#[$doc:meta])* $name:ident, $len:expr) => {
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, borsh::BorshSerialize, borsh::BorshDeserialize)]
        pub struct $name(pub [u8; $len]);

        impl std::fmt::Display for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                f.write_str(&hex::encode(self.0))
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                f.write_str(&hex::encode(&self.0[..6]))
            }
        }

        impl std::str::FromStr for $name {
            type Err = String;

            fn from_str(text: &str) -> Result<Self, String> {
                let mut bytes = [0; $len];
                let digits = text.strip_prefix("0x").unwrap_or(text);
                hex::decode_to_slice(digits, &mut bytes).map_err(|e| format!("expected {} hex digits: {e}", 2 * $len))?;
                Ok(Self(bytes))
            }
        }

        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.collect_str(self)
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                <String as serde::Deserialize>::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
            }
        }
    };
}
pub(crate) use hex_bytes;

hex_bytes!(
    /// A SHA-256 digest.
    Hash,
    32
);

impl Hash {
    pub const ZERO: Hash = Hash([0; 32]);

    pub fn of(bytes: &[u8]) -> Hash {
        Hash(Sha256::digest(bytes).into())
    }

    /// [`Hash::of`] each message, several at a time.
    pub(crate) fn of_each(messages: &[&[u8]]) -> Vec<Hash> {
        if messages.len() < 4 {
            return messages.iter().map(|message| Hash::of(message)).collect();
        }
        let mut order: Vec<usize> = (0..messages.len()).collect();
        order.sort_unstable_by_key(|&n| messages[n].len());
        let by_length: Vec<&[u8]> = order.iter().map(|&n| messages[n]).collect();
        let mut hashes = vec![Hash::ZERO; messages.len()];
        for (n, digest) in order.into_iter().zip(digests(&by_length)) {
            hashes[n] = Hash(digest);
        }
        hashes
    }

    /// The hash of `tidewater/1/TAG`, a zero byte, and the value's encoding.
    pub fn tagged(tag: &str, value: &impl BorshSerialize) -> Hash {
        let mut hashing = Hashing(Sha256::new().chain_update("tidewater/1/").chain_update(tag).chain_update([0]));
        value.serialize(&mut hashing).expect("hashing cannot fail");
        Hash(hashing.0.finalize().into())
    }
}

struct Hashing(Sha256);

impl io::Write for Hashing {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.update(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// The canonical (Borsh) encoding of a value.
pub fn encode(value: &impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).expect("writing to memory cannot fail")
}

//! The signatures that this process has lately found valid.
//!
//! A node meets the same header and receipts in answers, in the leader's beat, in the relay and in gossip. Finding one here
//! costs about a twentieth of checking it. A gateway on duty also meets users' transactions again: its own in the leader's fragments, and
//! any that a second hub, the leader or their gateway repeats. Those repeats grow when gateways are slow, so they must be cheap.

use std::sync::{Mutex, OnceLock, RwLock};

use sha2::{Digest, Sha256};

use crate::{Hash, SignatureCheck};

/// About a third of a second of all that a witness sees.
const PLACES: usize = 1_024;
/// Nearly a second of the peak's log.
const TRANSACTION_PLACES: usize = 32_768;

static VERIFIED: OnceLock<Verified> = OnceLock::new();
static TRANSACTIONS: OnceLock<Transactions> = OnceLock::new();

/// Makes checks pass over the members' signatures and the transactions that were lately found valid, in the whole process.
pub fn remember_valid_signatures() {
    VERIFIED.get_or_init(Verified::new);
    TRANSACTIONS.get_or_init(Transactions::new);
}

/// Notes transactions whose signatures have passed.
pub(crate) fn note_transactions<'a>(chain: &Hash, ids: impl Iterator<Item = &'a Hash>) {
    if let Some(transactions) = TRANSACTIONS.get() {
        transactions.note(chain, ids);
    }
}

/// For each id, whether it was noted lately. It may be empty.
pub(crate) fn has_transactions(chain: &Hash, ids: &[Hash]) -> Vec<bool> {
    TRANSACTIONS.get().map_or_else(Vec::new, |transactions| transactions.has(chain, ids))
}

/// Ids, which cover the signature, mixed with their chain.
struct Transactions(RwLock<Vec<Hash>>);

impl Transactions {
    fn new() -> Transactions {
        Transactions(RwLock::new(vec![Hash([0xff; 32]); TRANSACTION_PLACES]))
    }

    fn entry(chain: &Hash, id: &Hash) -> (usize, Hash) {
        (place(id) % TRANSACTION_PLACES, Hash(std::array::from_fn(|n| chain.0[n] ^ id.0[n])))
    }

    fn note<'a>(&self, chain: &Hash, ids: impl Iterator<Item = &'a Hash>) {
        if let Ok(mut known) = self.0.try_write() {
            ids.map(|id| Transactions::entry(chain, id)).for_each(|(place, entry)| known[place] = entry);
        }
    }

    fn has(&self, chain: &Hash, ids: &[Hash]) -> Vec<bool> {
        let Ok(known) = self.0.try_read() else { return Vec::new() };
        ids.iter().map(|id| Transactions::entry(chain, id)).map(|(place, entry)| known[place] == entry).collect()
    }
}

/// Whether all `checks` pass, given a way to `verify` any of them.
pub(crate) fn all_pass(chain: &Hash, checks: &[SignatureCheck], verify: impl Fn(&[SignatureCheck]) -> bool) -> bool {
    match VERIFIED.get() {
        _ if checks.is_empty() => true,
        // Among users' signatures, one more costs little.
        Some(verified) if checks.iter().all(|check| check.purpose.is_for_members()) => {
            verified.all_pass(chain, checks, verify)
        }
        _ => verify(checks),
    }
}

/// Digests, each at the place that its first bytes give. No thread waits for the lock, since its holder may have no core.
struct Verified(Mutex<Vec<Hash>>);

fn digest(chain: &Hash, SignatureCheck { purpose, key, message, signature }: &SignatureCheck) -> Hash {
    let fixed = Sha256::new().chain_update(chain.0).chain_update(key.0).chain_update(signature.0);
    Hash(fixed.chain_update([*purpose as u8]).chain_update(message).finalize().into())
}

fn place(digest: &Hash) -> usize {
    usize::from(u16::from_le_bytes([digest.0[0], digest.0[1]]))
}

impl Verified {
    fn new() -> Verified {
        Verified(Mutex::new(vec![Hash::ZERO; PLACES]))
    }

    fn all_pass(&self, chain: &Hash, checks: &[SignatureCheck], verify: impl Fn(&[SignatureCheck]) -> bool) -> bool {
        let mut unknown = Vec::from_iter(checks.iter().map(|check| (digest(chain, check), check)));
        if let Ok(known) = self.0.try_lock() {
            unknown.retain(|(digest, _)| known[place(digest) % PLACES] != *digest);
        }
        unknown.sort_unstable_by_key(|(digest, check)| (check.purpose as u8, *digest));
        unknown.dedup_by_key(|(digest, _)| *digest);
        let passed = verify(&Vec::from_iter(unknown.iter().map(|(_, check)| (*check).clone())));
        if passed && let Ok(mut known) = self.0.try_lock() {
            unknown.iter().for_each(|(digest, _)| known[place(digest) % PLACES] = *digest);
        }
        passed
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;
    use crate::{ChainId, Purpose, SecretKey, Signature};

    #[test]
    fn a_transaction_vouches_only_for_its_own_id_on_its_own_chain() {
        let (transactions, chain, id) = (Transactions::new(), Hash::of(b"chain"), Hash::of(b"id"));
        transactions.note(&chain, [&id].into_iter());
        let neighbour = Hash(std::array::from_fn(|n| id.0[n] ^ u8::from(n == 31)));
        assert_eq!(transactions.has(&chain, &[neighbour, id, chain]), [false, true, false]);
        assert_eq!(transactions.has(&Hash::ZERO, &[id]), [false]);
    }

    #[test]
    fn a_signature_is_checked_once_and_vouches_for_nothing_else() {
        let (chain, [key, other]) = (ChainId::new(Hash::ZERO), [[1; 32], [2; 32]].map(SecretKey::from_seed));
        let signature = key.sign(Purpose::Receipt, &chain, b"saved");
        let good = SignatureCheck { purpose: Purpose::Receipt, key: key.public(), message: "saved".into(), signature };
        let (verified, checked) = (Verified::new(), Cell::new(0));
        let passes = |chain: Hash, checks: &[SignatureCheck]| {
            verified.all_pass(&chain, checks, |unknown| {
                checked.set(checked.get() + unknown.len());
                crate::ed25519::fastest().verify(&chain, unknown)
            })
        };
        assert!((0..3).all(|_| passes(chain.hash, &[good.clone(), good.clone()])) && checked.get() == 1);

        assert!(!passes(Hash([1; 32]), std::slice::from_ref(&good)));
        for bad in [
            SignatureCheck { purpose: Purpose::Checkpoint, ..good.clone() },
            SignatureCheck { key: other.public(), ..good.clone() },
            SignatureCheck { message: "final".into(), ..good.clone() },
            SignatureCheck { signature: Signature([7; 64]), ..good.clone() },
        ] {
            assert!((0..2).all(|_| !passes(chain.hash, &[good.clone(), bad.clone()])));
        }
    }
}

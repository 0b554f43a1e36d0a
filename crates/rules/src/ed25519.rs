//! Three implementations of Ed25519 under the ZIP-215 rules, which accept exactly the same signatures.

use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography::{BatchEntry, BatchVerifier};
use commonware_cryptography_curve25519::signing;
use commonware_parallel::Sequential;

use crate::{Hash, Purpose, Scheme, SecretKey, Signature, SignatureCheck};

/// The one that is fastest on this processor.
pub(crate) fn fastest() -> &'static dyn Scheme {
    #[cfg(target_arch = "x86_64")]
    return ifma::SCHEME.as_ref().map_or(&Zebra, |scheme| scheme);
    #[cfg(not(target_arch = "x86_64"))]
    &Commonware
}

#[cfg(target_arch = "x86_64")]
mod ifma {
    use std::sync::LazyLock;

    use smallvec::SmallVec;
    use tidewater_sigcheck::{Signed, Verifier};

    use super::*;

    pub static SCHEME: LazyLock<Option<Ifma>> = LazyLock::new(|| Verifier::detect().map(Ifma));

    pub struct Ifma(Verifier);

    impl Purpose {
        /// Whether only gateways and the ledger's replicas sign for it, so that strangers do not choose the key.
        fn is_for_members(self) -> bool {
            !matches!(self, Purpose::Transaction | Purpose::Ledger | Purpose::Link | Purpose::Operator)
        }
    }

    fn with_signed<T>(chain: &Hash, checks: &[SignatureCheck], check: impl FnOnce(&[Signed]) -> T) -> T {
        let runs = || checks.chunk_by(|a, b| a.purpose == b.purpose);
        let prefixes: SmallVec<[_; 4]> = runs().map(|run| run[0].purpose.prefix(chain)).collect();
        let mut batch = SmallVec::<[_; 8]>::with_capacity(checks.len());
        for (run, prefix) in runs().zip(&prefixes) {
            batch.extend(run.iter().map(|SignatureCheck { key, message, signature, .. }| Signed {
                key: &key.0,
                signature: &signature.0,
                prefix,
                message,
            }));
        }
        check(&batch)
    }

    impl Scheme for Ifma {
        fn sign(&self, chain: &Hash, purpose: Purpose, key: &SecretKey, message: &[u8]) -> Signature {
            Commonware.sign(chain, purpose, key, message)
        }

        fn verify(&self, chain: &Hash, checks: &[SignatureCheck]) -> bool {
            let regulars = checks.iter().all(|check| check.purpose.is_for_members());
            if !regulars && checks.len() == 1 {
                // The library halves the doublings of a lone signature by a trick that a batch cannot use.
                return Commonware.verify(chain, checks);
            }
            with_signed(
                chain,
                checks,
                |batch| if regulars { self.0.verify_regulars(batch) } else { self.0.verify(batch) },
            )
        }

        fn failures(&self, chain: &Hash, checks: &[SignatureCheck]) -> Vec<usize> {
            if checks.len() == 1 {
                return Vec::from_iter((!self.verify(chain, checks)).then_some(0));
            }
            with_signed(chain, checks, |batch| self.0.failures(batch))
        }
    }
}

/// Makes every signature, and checks all of them on processors other than x86.
pub struct Commonware;

/// A quarter faster than [`Commonware`] on an x86 processor without IFMA.
pub struct Zebra;

impl Scheme for Commonware {
    fn sign(&self, chain: &Hash, purpose: Purpose, key: &SecretKey, message: &[u8]) -> Signature {
        let signature = key.inner.sign(&purpose.prefix(chain)[1..], message);
        Signature(signature.as_ref().try_into().expect("a signature has 64 bytes"))
    }

    fn verify(&self, chain: &Hash, checks: &[SignatureCheck]) -> bool {
        const MIN_BATCH: usize = 5;
        // The library puts the length before the namespace by itself.
        let mut parsed = Vec::with_capacity(checks.len());
        for check in checks {
            let key = signing::VerifyingKey::decode(Copying(&check.key.0[..]));
            let signature = signing::Signature::decode(Copying(&check.signature.0[..]));
            let (Ok(key), Ok(signature)) = (key, signature) else { return false };
            parsed.push((check.purpose.prefix(chain), key, signature));
        }
        if parsed.len() < MIN_BATCH {
            let mut each = parsed.iter().zip(checks);
            return each.all(|((prefix, key, signature), check)| key.verify(&prefix[1..], &check.message, signature));
        }
        signing::VerifyingKey::verify_batch(
            &mut rand::rng(),
            &parsed,
            |i, (prefix, public_key, signature)| BatchEntry {
                namespace: &prefix[1..],
                message: &checks[i].message,
                public_key,
                signature,
            },
            &Sequential,
        )
    }
}

impl Scheme for Zebra {
    fn sign(&self, chain: &Hash, purpose: Purpose, key: &SecretKey, message: &[u8]) -> Signature {
        Commonware.sign(chain, purpose, key, message)
    }

    fn verify(&self, chain: &Hash, checks: &[SignatureCheck]) -> bool {
        let item = |check: &SignatureCheck| {
            let signed = [&check.purpose.prefix(chain)[..], &check.message].concat();
            let signature = ed25519_zebra::Signature::from_bytes(&check.signature.0);
            ed25519_zebra::batch::Item::from((check.key.0.into(), signature, &signed))
        };
        if checks.len() < 2 {
            return checks.iter().all(|check| item(check).verify_single().is_ok());
        }
        let mut batch = ed25519_zebra::batch::Verifier::new();
        checks.iter().for_each(|check| batch.queue(item(check)));
        batch.verify(rand::rng()).is_ok()
    }
}

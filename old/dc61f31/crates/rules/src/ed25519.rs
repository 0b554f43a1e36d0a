//! Several ways to check Ed25519 under the ZIP-215 rules, which accept exactly the same signatures.

use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography::{BatchEntry, BatchVerifier};
use commonware_cryptography_curve25519::signing;
use commonware_parallel::Sequential;

use crate::{Hash, Scheme, SignatureCheck};

type Detect = fn() -> Option<&'static dyn Scheme>;

/// Those that run on this processor, with their names, the fastest first.
pub fn all() -> impl Iterator<Item = (&'static str, &'static dyn Scheme)> {
    #[cfg(target_arch = "x86_64")]
    let schemes: [(_, Detect); _] = [
        ("ifma", vector::ifma),
        ("avx512", vector::avx512),
        ("avx2", vector::avx2),
        ("zebra", || Some(&Zebra)),
        ("commonware", || Some(&Commonware)),
    ];
    #[cfg(not(target_arch = "x86_64"))]
    let schemes: [(_, Detect); _] = [("commonware", || Some(&Commonware)), ("zebra", || Some(&Zebra))];
    schemes.into_iter().filter_map(|(name, detect)| Some((name, detect()?)))
}

pub(crate) fn fastest() -> &'static dyn Scheme {
    all().next().expect("the libraries run anywhere").1
}

#[cfg(target_arch = "x86_64")]
mod vector {
    use std::sync::LazyLock;

    use smallvec::SmallVec;
    use tidewater_sigcheck::{Signed, Verifier};

    use super::*;

    /// `None` if the processor lacks AVX-512 IFMA.
    pub fn ifma() -> Option<&'static dyn Scheme> {
        static SCHEME: LazyLock<Option<Vector>> = LazyLock::new(|| {
            Some(Vector { verifier: tidewater_sigcheck::ifma()?, alone: Some(&Commonware), checks_per_ms: 300 })
        });
        Some(SCHEME.as_ref()?)
    }

    /// `None` if the processor lacks AVX-512.
    pub fn avx512() -> Option<&'static dyn Scheme> {
        static SCHEME: LazyLock<Option<Vector>> =
            LazyLock::new(|| Some(Vector { verifier: tidewater_sigcheck::avx512()?, alone: None, checks_per_ms: 160 }));
        Some(SCHEME.as_ref()?)
    }

    /// `None` if the processor lacks AVX2.
    pub fn avx2() -> Option<&'static dyn Scheme> {
        static SCHEME: LazyLock<Option<Vector>> =
            LazyLock::new(|| Some(Vector { verifier: tidewater_sigcheck::avx2()?, alone: None, checks_per_ms: 120 }));
        Some(SCHEME.as_ref()?)
    }

    struct Vector {
        verifier: Box<dyn Verifier>,
        /// A library that is quicker for a single signature by a key that has no table.
        alone: Option<&'static dyn Scheme>,
        checks_per_ms: usize,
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

    impl Scheme for Vector {
        fn checks_per_ms(&self) -> usize {
            self.checks_per_ms
        }

        fn verify(&self, chain: &Hash, checks: &[SignatureCheck]) -> bool {
            let regulars = checks.iter().all(|check| check.purpose.is_for_members());
            if let Some(alone) = self.alone.filter(|_| !regulars && checks.len() == 1) {
                return alone.verify(chain, checks);
            }
            with_signed(chain, checks, |batch| {
                if regulars { self.verifier.verify_regulars(batch) } else { self.verifier.verify(batch) }
            })
        }

        fn failures(&self, chain: &Hash, checks: &[SignatureCheck]) -> Vec<usize> {
            if checks.len() == 1 {
                return Vec::from_iter((!self.verify(chain, checks)).then_some(0));
            }
            with_signed(chain, checks, |batch| self.verifier.failures(batch))
        }
    }
}

/// The faster library with AVX-512 IFMA, and on processors other than x86.
pub struct Commonware;

/// A quarter faster than [`Commonware`] on an x86 processor without IFMA.
pub struct Zebra;

impl Scheme for Commonware {
    fn verify(&self, chain: &Hash, checks: &[SignatureCheck]) -> bool {
        const MIN_BATCH: usize = 5;
        let mut parsed = Vec::with_capacity(checks.len());
        for check in checks {
            let key = signing::VerifyingKey::decode(Copying(&check.key.0[..]));
            let signature = signing::Signature::decode(Copying(&check.signature.0[..]));
            let (Ok(key), Ok(signature)) = (key, signature) else { return false };
            parsed.push((check.purpose.prefix(chain), key, signature));
        }
        // The library adds the prefix's first byte, the length, by itself.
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
    fn verify(&self, chain: &Hash, checks: &[SignatureCheck]) -> bool {
        let item = |check: &SignatureCheck| {
            let signed = check.purpose.signed_bytes(chain, &check.message);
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

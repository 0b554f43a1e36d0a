//! Ed25519 under the ZIP-215 rules, with every signature bound to a purpose and a chain.
//!
//! The signed bytes are `len(namespace) || namespace || message`, where the length is one byte and the namespace is
//! `tidewater/1/PURPOSE` followed by the 32 bytes of the chain id.

use std::fmt;

use bytes::Bytes;
use commonware_codec::DecodeExt;
use commonware_cryptography::{BatchEntry, BatchVerifier};
use commonware_cryptography_curve25519::signing;
use commonware_parallel::Sequential;

use crate::{Hash, Invalid, Schedule, hash::hex_bytes};

hex_bytes!(
    /// An Ed25519 public key: the identity of a user or a node.
    PublicKey,
    32
);
hex_bytes!(
    /// An Ed25519 signature.
    Signature,
    64
);

/// What a signature is for. One made for one purpose verifies for no other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    Transaction,
    Header,
    Receipt,
    Checkpoint,
    Arm,
    Seal,
    Epoch,
    Block,
    /// A request to the base ledger.
    Ledger,
    /// A transport key.
    Link,
    /// The shards of a relayed bundle.
    Relay,
    /// An operator's command to its own node.
    Operator,
}

impl Purpose {
    fn name(self) -> &'static str {
        match self {
            Purpose::Transaction => "transaction",
            Purpose::Header => "header",
            Purpose::Receipt => "receipt",
            Purpose::Checkpoint => "checkpoint",
            Purpose::Arm => "arm",
            Purpose::Seal => "seal",
            Purpose::Epoch => "epoch",
            Purpose::Block => "block",
            Purpose::Ledger => "ledger",
            Purpose::Link => "link",
            Purpose::Relay => "relay",
            Purpose::Operator => "operator",
        }
    }

    fn namespace(self, chain: &Hash) -> Vec<u8> {
        [b"tidewater/1/", self.name().as_bytes(), &chain.0].concat()
    }
}

/// One signature to be checked.
#[derive(Clone, Debug)]
pub struct SignatureCheck {
    pub purpose: Purpose,
    pub key: PublicKey,
    pub message: Bytes,
    pub signature: Signature,
}

/// A signature algorithm. Nodes and clients use Ed25519; a simulator can supply a cheaper one.
pub trait Scheme: Sync {
    fn sign(&self, chain: &Hash, purpose: Purpose, key: &SecretKey, message: &[u8]) -> Signature;
    /// Whether every one of the checks passes.
    fn verify(&self, chain: &Hash, checks: &[SignatureCheck]) -> bool;
}

struct Ed25519;

impl Scheme for Ed25519 {
    fn sign(&self, chain: &Hash, purpose: Purpose, key: &SecretKey, message: &[u8]) -> Signature {
        let signature = key.inner.sign(&purpose.namespace(chain), message);
        Signature(signature.as_ref().try_into().expect("a signature has 64 bytes"))
    }

    fn verify(&self, chain: &Hash, checks: &[SignatureCheck]) -> bool {
        let mut namespaces: Vec<(Purpose, Vec<u8>)> = Vec::new();
        let mut parsed = Vec::with_capacity(checks.len());
        for check in checks {
            let known = namespaces.iter().position(|(purpose, _)| *purpose == check.purpose);
            let namespace = known.unwrap_or_else(|| {
                namespaces.push((check.purpose, check.purpose.namespace(chain)));
                namespaces.len() - 1
            });
            let key = signing::VerifyingKey::decode(commonware_codec::Copying(&check.key.0[..]));
            let signature = signing::Signature::decode(commonware_codec::Copying(&check.signature.0[..]));
            let (Ok(key), Ok(signature)) = (key, signature) else { return false };
            parsed.push((namespace, key, signature));
        }
        match &parsed[..] {
            [] => true,
            [(namespace, key, signature)] => key.verify(&namespaces[*namespace].1, &checks[0].message, signature),
            _ => signing::VerifyingKey::verify_batch(
                &mut rand::rng(),
                &parsed,
                |i, (namespace, public_key, signature)| BatchEntry {
                    namespace: &namespaces[*namespace].1,
                    message: &checks[i].message,
                    public_key,
                    signature,
                },
                &Sequential,
            ),
        }
    }
}

/// Names a chain by the hash of its genesis.
#[derive(Clone, Copy)]
pub struct ChainId {
    pub hash: Hash,
    scheme: &'static dyn Scheme,
}

impl ChainId {
    pub fn new(hash: Hash) -> ChainId {
        ChainId { hash, scheme: &Ed25519 }
    }

    pub fn with_scheme(self, scheme: &'static dyn Scheme) -> ChainId {
        ChainId { scheme, ..self }
    }

    /// The short form that transactions carry, so that one for another chain is refused as such.
    pub fn tag(&self) -> &[u8] {
        &self.hash.0[..8]
    }

    /// The indexes of the checks that fail. One bad signature about doubles the cost of its group of 64.
    pub fn failures(&self, checks: &[SignatureCheck]) -> Vec<usize> {
        let mut failed = Vec::new();
        for (n, group) in checks.chunks(64).enumerate() {
            self.bisect(group, n * 64, false, &mut failed);
        }
        failed
    }

    fn bisect(&self, checks: &[SignatureCheck], first: usize, known_bad: bool, failed: &mut Vec<usize>) {
        if !known_bad && self.scheme.verify(&self.hash, checks) {
            return;
        }
        if checks.len() == 1 {
            return failed.push(first);
        }
        let (left, right) = checks.split_at(checks.len() / 2);
        let before = failed.len();
        self.bisect(left, first, false, failed);
        self.bisect(right, first + left.len(), failed.len() == before, failed);
    }
}

impl PartialEq for ChainId {
    fn eq(&self, other: &Self) -> bool {
        self.hash == other.hash
    }
}

impl Eq for ChainId {}

impl fmt::Debug for ChainId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.hash.fmt(f)
    }
}

/// An Ed25519 private key.
#[derive(Clone)]
pub struct SecretKey {
    inner: signing::SigningKey,
    public: PublicKey,
}

impl SecretKey {
    pub fn from_seed(seed: [u8; 32]) -> SecretKey {
        let inner = signing::SigningKey::decode(commonware_codec::Copying(&seed[..])).expect("any 32 bytes are a seed");
        let public = PublicKey(inner.verifying_key().as_ref().try_into().expect("a key has 32 bytes"));
        SecretKey { inner, public }
    }

    pub fn public(&self) -> PublicKey {
        self.public
    }

    pub fn sign(&self, purpose: Purpose, chain: &ChainId, message: &[u8]) -> Signature {
        chain.scheme.sign(&chain.hash, purpose, self, message)
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "SecretKey({:?})", self.public)
    }
}

impl PublicKey {
    pub fn verify(&self, purpose: Purpose, chain: &ChainId, message: &[u8], signature: &Signature) -> bool {
        let message = Bytes::copy_from_slice(message);
        chain.scheme.verify(&chain.hash, &[SignatureCheck { purpose, key: *self, message, signature: *signature }])
    }

    /// Whether anyone can sign for this key, as ZIP-215 allows for the points of small order.
    pub fn is_weak(&self) -> bool {
        // R is the neutral point and s is zero, which satisfies the equation only if eight times the key is neutral.
        let mut forged = Signature([0; 64]);
        forged.0[0] = 1;
        self.verify(Purpose::Operator, &ChainId::new(Hash::ZERO), b"", &forged)
    }
}

/// Signatures gathered to be checked together, which costs about a third of checking each alone.
#[derive(Default)]
pub struct Batch(pub Vec<SignatureCheck>);

impl Batch {
    pub fn push(&mut self, purpose: Purpose, key: PublicKey, message: impl Into<Bytes>, signature: Signature) {
        self.0.push(SignatureCheck { purpose, key, message: message.into(), signature });
    }

    pub fn verify(&self, chain: &ChainId) -> Result<(), Invalid> {
        if chain.scheme.verify(&chain.hash, &self.0) { Ok(()) } else { Err(Invalid::Signature) }
    }
}

/// Data whose validity depends only on the schedule.
pub trait Verify {
    /// Applies every rule but the signatures, and adds those to `batch`.
    fn collect(&self, schedule: &Schedule, batch: &mut Batch) -> Result<(), Invalid>;

    fn verify(&self, schedule: &Schedule) -> Result<(), Invalid> {
        let mut batch = Batch::default();
        self.collect(schedule, &mut batch)?;
        batch.verify(schedule.chain())
    }
}

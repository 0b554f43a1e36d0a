//! Ed25519 under the ZIP-215 rules, with every signature bound to a purpose and a chain.
//!
//! The signed bytes are `len(namespace) || namespace || message`, where the length is one byte and the namespace is
//! `tidewater/1/PURPOSE` followed by the 32 bytes of the chain id.

use std::{fmt, ops::Range, sync::Arc};

use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use bytes::Bytes;
use smallvec::SmallVec;

use crate::{Hash, Invalid, Schedule, hash::hex_bytes, verified};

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

    /// Whether only gateways and the ledger's replicas sign for it, so that strangers do not choose the key.
    pub fn is_for_members(self) -> bool {
        !matches!(self, Purpose::Transaction | Purpose::Ledger | Purpose::Link | Purpose::Operator)
    }

    /// The signed bytes that come before the message: the namespace's length, and the namespace.
    pub(crate) fn prefix(self, chain: &Hash) -> SmallVec<[u8; 64]> {
        let mut prefix = SmallVec::from_slice(b"\0tidewater/1/");
        prefix.extend_from_slice(self.name().as_bytes());
        prefix.extend_from_slice(&chain.0);
        prefix[0] = prefix.len() as u8 - 1;
        prefix
    }

    pub(crate) fn signed_bytes(self, chain: &Hash, message: &[u8]) -> SmallVec<[u8; 256]> {
        let mut bytes = SmallVec::from_slice(&self.prefix(chain));
        bytes.extend_from_slice(message);
        bytes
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
    fn sign(&self, chain: &Hash, purpose: Purpose, key: &SecretKey, message: &[u8]) -> Signature {
        let signature = key.inner.sign(&purpose.signed_bytes(chain, message));
        Signature(signature.as_ref().try_into().expect("a signature has 64 bytes"))
    }

    /// About how many users' signatures it checks in a millisecond, which tells a loop what it has time for.
    fn checks_per_ms(&self) -> usize {
        50
    }

    /// Whether every one of the checks passes.
    fn verify(&self, chain: &Hash, checks: &[SignatureCheck]) -> bool;

    /// The indexes of the checks that fail, in order. One bad signature about doubles the cost of its group of 64.
    fn failures(&self, chain: &Hash, checks: &[SignatureCheck]) -> Vec<usize> {
        let mut failed = Vec::new();
        for first in (0..checks.len()).step_by(64) {
            let group = first..checks.len().min(first + 64);
            bisect(&|part| self.verify(chain, &checks[part]), group, false, &mut failed);
        }
        failed
    }
}

fn bisect(passes: &impl Fn(Range<usize>) -> bool, part: Range<usize>, known_bad: bool, failed: &mut Vec<usize>) {
    if !known_bad && passes(part.clone()) {
        return;
    }
    if part.len() == 1 {
        return failed.push(part.start);
    }
    let (middle, before) = (part.start + part.len() / 2, failed.len());
    bisect(passes, part.start..middle, false, failed);
    bisect(passes, middle..part.end, failed.len() == before, failed);
}

/// Names a chain by the hash of its genesis.
#[derive(Clone, Copy)]
pub struct ChainId {
    pub hash: Hash,
    scheme: &'static dyn Scheme,
}

impl ChainId {
    pub fn new(hash: Hash) -> ChainId {
        ChainId { hash, scheme: crate::ed25519::fastest() }
    }

    pub fn with_scheme(self, scheme: &'static dyn Scheme) -> ChainId {
        ChainId { scheme, ..self }
    }

    /// See [`Scheme::checks_per_ms`].
    pub fn checks_per_ms(&self) -> usize {
        self.scheme.checks_per_ms()
    }

    /// The short form that transactions carry, so that one for another chain is refused as such.
    pub fn tag(&self) -> &[u8] {
        &self.hash.0[..8]
    }

    /// The indexes of the checks that fail, in order.
    pub fn failures(&self, checks: &[SignatureCheck]) -> Vec<usize> {
        self.scheme.failures(&self.hash, checks)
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
    inner: Arc<Ed25519KeyPair>,
    public: PublicKey,
}

impl SecretKey {
    pub fn from_seed(seed: [u8; 32]) -> SecretKey {
        let inner = Arc::new(Ed25519KeyPair::from_seed_unchecked(&seed).expect("any 32 bytes are a seed"));
        let public = PublicKey(inner.public_key().as_ref().try_into().expect("a key has 32 bytes"));
        SecretKey { inner, public }
    }

    pub fn public(&self) -> PublicKey {
        self.public
    }

    /// The secret in the form that TLS libraries read.
    pub fn to_pkcs8(&self) -> Vec<u8> {
        self.inner.to_pkcs8v1().expect("a key can be encoded").as_ref().to_vec()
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

/// Signatures gathered to be checked together, which costs far less than checking each alone.
#[derive(Default)]
pub struct Batch(pub Vec<SignatureCheck>);

impl Batch {
    pub fn push(&mut self, purpose: Purpose, key: PublicKey, message: impl Into<Bytes>, signature: Signature) {
        self.0.push(SignatureCheck { purpose, key, message: message.into(), signature });
    }

    pub fn verify(&self, chain: &ChainId) -> Result<(), Invalid> {
        let verify = |checks: &[SignatureCheck]| chain.scheme.verify(&chain.hash, checks);
        if verified::all_pass(&chain.hash, &self.0, verify) { Ok(()) } else { Err(Invalid::Signature) }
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

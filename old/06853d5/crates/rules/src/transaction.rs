//! Users' transactions.
//!
//! Layout: version (1 byte), chain tag (8), sender (32), nonce (8), expiry slot (8), payload length (4), payload, and
//! the sender's signature of all that (64). Integers are little-endian. The id is the SHA-256 of the whole.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::{Batch, ChainId, Hash, Invalid, PublicKey, Purpose, Refusal, SecretKey, Signature, Slot, error::require};

pub const MAX_PAYLOAD_BYTES: usize = 128 * 1024;
/// How far ahead of the current slot a gateway lets an expiry lie: 60 s.
pub const MAX_EXPIRY_SLOTS: Slot = 30;
/// How far ahead of a fragment's slot an expiry may lie. The two extra slots cover a chain that trails the clock.
pub const VALIDITY_SLOTS: Slot = MAX_EXPIRY_SLOTS + 2;

const VERSION: u8 = 1;
const HEAD_BYTES: usize = 61;
const SIGNATURE_BYTES: usize = 64;

/// The fields of a well-formed transaction.
#[derive(Clone, Copy, Debug)]
pub struct TransactionRef<'a>(&'a [u8]);

impl<'a> TransactionRef<'a> {
    /// Reads the transaction at the start of `bytes`.
    pub fn first_in(bytes: &'a [u8]) -> Result<TransactionRef<'a>, Refusal> {
        if bytes.len() < HEAD_BYTES + SIGNATURE_BYTES {
            return Err(Refusal::Malformed);
        }
        if bytes[0] != VERSION {
            return Err(Refusal::UnknownVersion);
        }
        let payload = u32::from_le_bytes(TransactionRef(bytes).field(57)) as usize;
        if payload > MAX_PAYLOAD_BYTES {
            return Err(Refusal::PayloadTooLarge);
        }
        bytes.get(..HEAD_BYTES + payload + SIGNATURE_BYTES).map(TransactionRef).ok_or(Refusal::Malformed)
    }

    fn field<const N: usize>(&self, at: usize) -> [u8; N] {
        self.0[at..at + N].try_into().expect("the slice has N bytes")
    }

    pub fn bytes(&self) -> &'a [u8] {
        self.0
    }

    pub fn is_for(&self, chain: &ChainId) -> bool {
        &self.0[1..9] == chain.tag()
    }

    pub fn sender(&self) -> PublicKey {
        PublicKey(self.field(9))
    }

    pub fn nonce(&self) -> u64 {
        u64::from_le_bytes(self.field(41))
    }

    /// The last slot in which it may be ordered.
    pub fn expiry(&self) -> Slot {
        u64::from_le_bytes(self.field(49))
    }

    pub fn payload(&self) -> &'a [u8] {
        &self.0[HEAD_BYTES..self.0.len() - SIGNATURE_BYTES]
    }

    /// Whether its expiry lets it be ordered in `slot`.
    pub fn is_valid_in(&self, slot: Slot) -> bool {
        (slot..=slot.saturating_add(VALIDITY_SLOTS)).contains(&self.expiry())
    }

    /// `buffer` is the allocation that this transaction lies in.
    fn collect(&self, buffer: &Bytes, batch: &mut Batch) {
        let signed = self.0.len() - SIGNATURE_BYTES;
        batch.push(
            Purpose::Transaction,
            self.sender(),
            buffer.slice_ref(&self.0[..signed]),
            Signature(self.field(signed)),
        );
    }
}

/// A well-formed transaction, whose signature may still be wrong.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Transaction {
    bytes: Bytes,
    id: Hash,
}

impl Transaction {
    pub fn sign(chain: &ChainId, key: &SecretKey, nonce: u64, expiry: Slot, payload: &[u8]) -> Result<Self, Refusal> {
        let length = u32::try_from(payload.len()).map_err(|_| Refusal::PayloadTooLarge)?;
        let mut bytes = Vec::with_capacity(HEAD_BYTES + payload.len() + SIGNATURE_BYTES);
        bytes.push(VERSION);
        bytes.extend_from_slice(chain.tag());
        bytes.extend_from_slice(&key.public().0);
        bytes.extend_from_slice(&nonce.to_le_bytes());
        bytes.extend_from_slice(&expiry.to_le_bytes());
        bytes.extend_from_slice(&length.to_le_bytes());
        bytes.extend_from_slice(payload);
        let signature = key.sign(Purpose::Transaction, chain, &bytes);
        bytes.extend_from_slice(&signature.0);
        Transaction::parse(bytes.into())
    }

    pub fn parse(bytes: Bytes) -> Result<Transaction, Refusal> {
        if TransactionRef::first_in(&bytes)?.0.len() != bytes.len() {
            return Err(Refusal::Malformed);
        }
        Ok(Transaction { id: Hash::of(&bytes), bytes })
    }

    pub fn id(&self) -> Hash {
        self.id
    }

    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    pub fn fields(&self) -> TransactionRef<'_> {
        TransactionRef(&self.bytes)
    }

    /// Checks each transaction's chain and signature.
    pub fn check_each(chain: &ChainId, transactions: &[Transaction]) -> Vec<Result<(), Refusal>> {
        let mut verdicts = vec![Ok(()); transactions.len()];
        let (mut batch, mut owners) = (Batch::default(), Vec::new());
        for (n, transaction) in transactions.iter().enumerate() {
            if transaction.fields().is_for(chain) {
                transaction.fields().collect(&transaction.bytes, &mut batch);
                owners.push(n);
            } else {
                verdicts[n] = Err(Refusal::WrongChain);
            }
        }
        for failed in chain.failures(&batch.0) {
            verdicts[owners[failed]] = Err(Refusal::BadSignature);
        }
        verdicts
    }
}

/// Well-formed transactions laid end to end, with their ids. Encoded as one byte string.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Entries {
    bytes: Bytes,
    ids: Vec<Hash>,
}

impl Entries {
    pub fn parse(bytes: Bytes) -> Result<Entries, Refusal> {
        let (mut rest, mut ids) = (&bytes[..], Vec::new());
        while !rest.is_empty() {
            let transaction = TransactionRef::first_in(rest)?.0;
            ids.push(Hash::of(transaction));
            rest = &rest[transaction.len()..];
        }
        Ok(Entries { bytes, ids })
    }

    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    pub fn ids(&self) -> &[Hash] {
        &self.ids
    }

    pub fn len(&self) -> usize {
        self.ids.len()
    }

    pub fn is_empty(&self) -> bool {
        self.ids.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = (&Hash, TransactionRef<'_>)> {
        let mut rest = &self.bytes[..];
        self.ids.iter().map(move |id| {
            let transaction = TransactionRef::first_in(rest).expect("checked when the entries were built");
            rest = &rest[transaction.0.len()..];
            (id, transaction)
        })
    }

    /// The entries as transactions that share this buffer.
    pub fn transactions(&self) -> impl Iterator<Item = Transaction> {
        self.iter().map(|(id, transaction)| Transaction { bytes: self.bytes.slice_ref(transaction.0), id: *id })
    }

    /// Checks every entry's chain, and adds their signatures to `batch`.
    pub fn collect(&self, chain: &ChainId, batch: &mut Batch) -> Result<(), Invalid> {
        batch.0.reserve(self.len());
        for (_, transaction) in self.iter() {
            require(transaction.is_for(chain), "a transaction is for another chain")?;
            transaction.collect(&self.bytes, batch);
        }
        Ok(())
    }
}

impl<'a> FromIterator<&'a Transaction> for Entries {
    fn from_iter<I: IntoIterator<Item = &'a Transaction>>(transactions: I) -> Entries {
        let (parts, ids): (Vec<&[u8]>, Vec<Hash>) = transactions.into_iter().map(|t| (&t.bytes[..], t.id)).unzip();
        Entries { bytes: parts.concat().into(), ids }
    }
}

impl BorshSerialize for Entries {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.bytes[..].serialize(writer)
    }
}

impl BorshDeserialize for Entries {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Entries> {
        let bytes = Vec::<u8>::deserialize_reader(reader)?;
        Entries::parse(bytes.into()).map_err(|refusal| io::Error::new(io::ErrorKind::InvalidData, refusal))
    }
}

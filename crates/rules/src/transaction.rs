//! Users' transactions.
//!
//! Layout: version (1 byte), chain tag (8), sender (32), nonce (8), expiry slot (8), payload length (4), payload, and
//! the sender's signature of all that (64). Integers are little-endian. The id is the SHA-256 of the whole.
//! In version 2 the id (32) and the expiry slot (8) of a predecessor come before the payload.

use std::{
    borrow::Borrow,
    io::{self, Read},
    slice,
    sync::OnceLock,
};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::{
    Batch, ChainId, Hash, Invalid, MAX_FRAGMENT_BYTES, PublicKey, Purpose, Refusal, SecretKey, Signature, Slot,
    error::require, verified,
};

pub const MAX_PAYLOAD_BYTES: usize = 128 * 1024;
/// How far ahead of the current slot a gateway lets an expiry lie: 60 s.
pub const MAX_EXPIRY_SLOTS: u64 = 30;
/// How far ahead of a fragment's slot an expiry may lie. The two extra slots cover a chain that trails the clock.
pub const VALIDITY_SLOTS: u64 = MAX_EXPIRY_SLOTS + 2;

/// The first version of the rules in which a transaction may name a predecessor.
pub const SUCCESSOR_RULES: u32 = 5;

const PLAIN: u8 = 1;
const SUCCESSOR: u8 = 2;
const HEAD_BYTES: usize = 61;
const PREDECESSOR_BYTES: usize = 40;
const SIGNATURE_BYTES: usize = 64;

/// The first slot in which a transaction with this expiry may be ordered.
pub fn first_valid_slot(expiry: Slot) -> Slot {
    expiry.saturating_sub(VALIDITY_SLOTS)
}

/// The transaction that another must follow in the log.
///
/// Witnesses file ids by expiry, and forget them then. So the expiry is named too, and no successor is valid beyond it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, std::hash::Hash)]
pub struct Predecessor {
    pub id: Hash,
    pub expiry: Slot,
}

impl From<&Transaction> for Predecessor {
    fn from(transaction: &Transaction) -> Predecessor {
        Predecessor { id: transaction.id, expiry: transaction.fields().expiry() }
    }
}

/// The fields of a well-formed transaction.
#[derive(Clone, Copy, Debug)]
pub struct TransactionRef<'a>(&'a [u8]);

impl<'a> TransactionRef<'a> {
    /// Reads the transaction at the start of `bytes`.
    pub fn first_in(bytes: &'a [u8]) -> Result<TransactionRef<'a>, Refusal> {
        if bytes.len() < HEAD_BYTES + SIGNATURE_BYTES {
            return Err(Refusal::Malformed);
        }
        if !matches!(bytes[0], PLAIN | SUCCESSOR) {
            return Err(Refusal::UnknownVersion);
        }
        let payload = u32::from_le_bytes(TransactionRef(bytes).field(57)) as usize;
        if payload > MAX_PAYLOAD_BYTES {
            return Err(Refusal::PayloadTooLarge);
        }
        let length = TransactionRef(bytes).payload_start() + payload + SIGNATURE_BYTES;
        bytes.get(..length).map(TransactionRef).ok_or(Refusal::Malformed)
    }

    fn payload_start(&self) -> usize {
        if self.0[0] == SUCCESSOR { HEAD_BYTES + PREDECESSOR_BYTES } else { HEAD_BYTES }
    }

    fn field<const N: usize>(&self, at: usize) -> [u8; N] {
        self.0[at..at + N].try_into().expect("the slice has N bytes")
    }

    pub fn bytes(&self) -> &'a [u8] {
        self.0
    }

    fn is_for(&self, chain: &ChainId) -> bool {
        &self.0[1..9] == chain.tag()
    }

    pub fn sender(&self) -> PublicKey {
        PublicKey(self.field(9))
    }

    pub fn nonce(&self) -> u64 {
        u64::from_le_bytes(self.field(41))
    }

    /// The slot after which it is never ordered. See also [`TransactionRef::last_slot`].
    pub fn expiry(&self) -> Slot {
        Slot(u64::from_le_bytes(self.field(49)))
    }

    /// An entry is valid only behind this one.
    pub fn after(&self) -> Option<Predecessor> {
        (self.0[0] == SUCCESSOR).then(|| Predecessor {
            id: Hash(self.field(HEAD_BYTES)),
            expiry: Slot(u64::from_le_bytes(self.field(HEAD_BYTES + 32))),
        })
    }

    /// The last slot in which it may be ordered: its expiry, or its predecessor's if that is sooner.
    pub fn last_slot(&self) -> Slot {
        self.after().map_or(self.expiry(), |after| after.expiry.min(self.expiry()))
    }

    /// Whether this version of the rules has its layout.
    pub fn is_known_to(&self, rules: u32) -> bool {
        self.0[0] == PLAIN || rules >= SUCCESSOR_RULES
    }

    pub fn payload(&self) -> &'a [u8] {
        &self.0[self.payload_start()..self.0.len() - SIGNATURE_BYTES]
    }

    /// Whether its expiry lets it be ordered in `slot`.
    pub fn is_valid_in(&self, slot: Slot) -> bool {
        (first_valid_slot(self.expiry())..=self.last_slot()).contains(&slot)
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

/// Says that a signature has passed in this process. Only the checks in this module set it, and no encoding carries it.
///
/// It follows a transaction into and out of [`Entries`], so whoever needs a valid one can ask for the check at no cost.
#[derive(Clone, Debug, Default, Eq)]
struct Mark(OnceLock<()>);

impl Mark {
    fn set_if(passed: bool) -> Mark {
        if passed { Mark(().into()) } else { Mark::default() }
    }

    fn is_set(&self) -> bool {
        self.0.get().is_some()
    }

    fn set(&self) {
        _ = self.0.set(());
    }
}

/// It is no part of the value.
impl PartialEq for Mark {
    fn eq(&self, _: &Mark) -> bool {
        true
    }
}

/// A well-formed transaction, whose signature may still be wrong.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Transaction {
    bytes: Bytes,
    id: Hash,
    checked: Mark,
}

impl Transaction {
    pub fn sign(chain: &ChainId, key: &SecretKey, nonce: u64, expiry: Slot, payload: &[u8]) -> Result<Self, Refusal> {
        Transaction::sign_after(chain, key, nonce, expiry, None, payload)
    }

    /// Signs one that can be ordered only behind `after`, if that is given.
    pub fn sign_after(
        chain: &ChainId,
        key: &SecretKey,
        nonce: u64,
        expiry: Slot,
        after: Option<Predecessor>,
        payload: &[u8],
    ) -> Result<Self, Refusal> {
        let length = u32::try_from(payload.len()).map_err(|_| Refusal::PayloadTooLarge)?;
        let mut bytes =
            Vec::with_capacity(HEAD_BYTES + after.map_or(0, |_| PREDECESSOR_BYTES) + payload.len() + SIGNATURE_BYTES);
        bytes.push(after.map_or(PLAIN, |_| SUCCESSOR));
        bytes.extend_from_slice(chain.tag());
        bytes.extend_from_slice(&key.public().0);
        bytes.extend_from_slice(&nonce.to_le_bytes());
        bytes.extend_from_slice(&expiry.0.to_le_bytes());
        bytes.extend_from_slice(&length.to_le_bytes());
        if let Some(Predecessor { id, expiry }) = after {
            bytes.extend_from_slice(&id.0);
            bytes.extend_from_slice(&expiry.0.to_le_bytes());
        }
        bytes.extend_from_slice(payload);
        let signature = key.sign(Purpose::Transaction, chain, &bytes);
        bytes.extend_from_slice(&signature.0);
        Transaction::parse(bytes.into())
    }

    pub fn parse(bytes: Bytes) -> Result<Transaction, Refusal> {
        if TransactionRef::first_in(&bytes)?.0.len() != bytes.len() {
            return Err(Refusal::Malformed);
        }
        Ok(Transaction { id: Hash::of(&bytes), bytes, checked: Mark::default() })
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

    /// Checks its chain and signature.
    pub fn check(&self, chain: &ChainId) -> Result<(), Refusal> {
        if self.checked.is_set() && self.fields().is_for(chain) {
            return Ok(());
        }
        Transaction::check_each(chain, slice::from_ref(self))[0]
    }

    /// Spares it the check of its signature. Only for one whose id, which covers the signature, is that of a checked transaction.
    pub fn mark_as_checked(&self) {
        self.checked.set();
    }

    /// [`Transaction::check`] for each, in one batch.
    pub fn check_each(chain: &ChainId, transactions: &[Transaction]) -> Vec<Result<(), Refusal>> {
        let mut verdicts = vec![Ok(()); transactions.len()];
        let (mut batch, mut owners) = (Batch(Vec::with_capacity(verdicts.len())), Vec::with_capacity(verdicts.len()));
        for (n, transaction) in transactions.iter().enumerate() {
            if !transaction.fields().is_for(chain) {
                verdicts[n] = Err(Refusal::WrongChain);
            } else if !transaction.checked.is_set() {
                transaction.fields().collect(&transaction.bytes, &mut batch);
                owners.push(n);
            }
        }
        for failed in chain.failures(&batch.0) {
            verdicts[owners[failed]] = Err(Refusal::BadSignature);
        }
        let passed = || transactions.iter().zip(&verdicts).filter(|(_, verdict)| verdict.is_ok());
        passed().for_each(|(transaction, _)| transaction.checked.set());
        verified::note_transactions(&chain.hash, passed().map(|(transaction, _)| &transaction.id));
        verdicts
    }
}

/// Well-formed transactions laid end to end, with their ids. Encoded as one byte string.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Entries {
    bytes: Bytes,
    ids: Vec<Hash>,
    checked: Mark,
}

impl Entries {
    pub fn parse(bytes: Bytes) -> Result<Entries, Refusal> {
        let (mut rest, mut transactions) =
            (&bytes[..], Vec::with_capacity(bytes.len() / (HEAD_BYTES + SIGNATURE_BYTES)));
        while !rest.is_empty() {
            let transaction = TransactionRef::first_in(rest)?.0;
            transactions.push(transaction);
            rest = &rest[transaction.len()..];
        }
        Ok(Entries { ids: Hash::of_each(&transactions), bytes, checked: Mark::default() })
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
        self.iter().map(|(id, transaction)| Transaction {
            bytes: self.bytes.slice_ref(transaction.0),
            id: *id,
            checked: self.checked.clone(),
        })
    }

    /// Takes off the first `count` entries, or all that there are. Both parts share this buffer.
    pub fn split_to(&mut self, count: usize) -> Entries {
        let length = self.iter().take(count).map(|(_, transaction)| transaction.0.len()).sum();
        let ids = self.ids.drain(..count.min(self.len())).collect();
        Entries { bytes: self.bytes.split_to(length), ids, checked: self.checked.clone() }
    }

    /// The entries of all `parts`, in one buffer.
    pub fn join(parts: &[impl Borrow<Entries>]) -> Entries {
        let parts = || parts.iter().map(Borrow::borrow);
        let (bytes, ids): (Vec<&[u8]>, Vec<&[Hash]>) = parts().map(|part| (&part.bytes[..], part.ids())).unzip();
        let checked = Mark::set_if(parts().all(|part| part.is_empty() || part.checked.is_set()));
        Entries { bytes: bytes.concat().into(), ids: ids.concat(), checked }
    }

    /// Whether the signatures have passed, which it then forgets.
    pub(crate) fn take_mark(&mut self) -> bool {
        std::mem::take(&mut self.checked).is_set()
    }

    pub(crate) fn check_chain(&self, chain: &ChainId) -> Result<(), Invalid> {
        require(self.iter().all(|(_, transaction)| transaction.is_for(chain)), "a transaction is for another chain")
    }

    /// Checks every entry's chain, and adds to `batch` the signatures that this process does not know to be valid.
    pub fn collect(&self, chain: &ChainId, batch: &mut Batch) -> Result<(), Invalid> {
        self.check_chain(chain)?;
        if !self.checked.is_set() {
            batch.0.reserve(self.len());
            let mut known = verified::has_transactions(&chain.hash, &self.ids).into_iter();
            for (_, transaction) in self.iter().filter(|_| known.next() != Some(true)) {
                transaction.collect(&self.bytes, batch);
            }
        }
        Ok(())
    }

    /// Checks the chain and signature of every entry of `lists`, in one batch. If all pass, no later check costs anything.
    pub fn check_together(chain: &ChainId, lists: &[&Entries]) -> Result<(), Invalid> {
        // The same batch often comes from two hubs at once.
        let (mut distinct, mut batch) = (lists.to_vec(), Batch::default());
        distinct.sort_unstable_by_key(|entries| entries.ids());
        distinct.dedup_by_key(|entries| entries.ids());
        distinct.iter().try_for_each(|entries| entries.collect(chain, &mut batch))?;
        batch.verify(chain)?;
        verified::note_transactions(&chain.hash, distinct.iter().flat_map(|entries| entries.ids()));
        lists.iter().for_each(|entries| entries.checked.set());
        Ok(())
    }
}

impl<'a> FromIterator<&'a Transaction> for Entries {
    fn from_iter<I: IntoIterator<Item = &'a Transaction>>(transactions: I) -> Entries {
        let mut all_checked = true;
        let transactions = transactions.into_iter().inspect(|t| all_checked &= t.checked.is_set());
        let (parts, ids): (Vec<&[u8]>, Vec<Hash>) = transactions.map(|t| (&t.bytes[..], t.id)).unzip();
        Entries { bytes: parts.concat().into(), ids, checked: Mark::set_if(all_checked) }
    }
}

impl BorshSerialize for Entries {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.bytes[..].serialize(writer)
    }
}

impl BorshDeserialize for Entries {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Entries> {
        // Borsh would clear the buffer before it fills it.
        let length = u32::deserialize_reader(reader)? as usize;
        let mut bytes = Vec::with_capacity(length.min(MAX_FRAGMENT_BYTES));
        if reader.take(length as u64).read_to_end(&mut bytes)? < length {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "the entries are cut short"));
        }
        Entries::parse(bytes.into()).map_err(|refusal| io::Error::new(io::ErrorKind::InvalidData, refusal))
    }
}

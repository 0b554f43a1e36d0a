//! The memory of valid signatures belongs to the whole process, so its test has a process of its own.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use tidewater_rules::{
    ChainId, Entries, Hash, Scheme, SecretKey, SignatureCheck, Slot, Transaction, encode, remember_valid_signatures,
};

static CHECKED: AtomicUsize = AtomicUsize::new(0);

struct Counting;

impl Scheme for Counting {
    fn verify(&self, chain: &Hash, checks: &[SignatureCheck]) -> bool {
        CHECKED.fetch_add(checks.len(), Relaxed);
        ChainId::new(*chain).failures(checks).is_empty()
    }
}

/// Whether two copies of a batch pass as they come off the wire, and how many signatures that took.
fn check(chain: &ChainId, transactions: &[Transaction]) -> (bool, usize) {
    let copies: [Entries; 2] = [(); 2].map(|()| borsh::from_slice(&encode(&Entries::from_iter(transactions))).unwrap());
    (Entries::check_together(chain, &copies.each_ref()).is_ok(), CHECKED.swap(0, Relaxed))
}

#[test]
fn a_transaction_that_comes_again_is_not_checked_again_unless_its_batch_failed() {
    remember_valid_signatures();
    let (chain, key) = (ChainId::new(Hash::ZERO).with_scheme(&Counting), SecretKey::from_seed([1; 32]));
    let all = [0, 1, 2, 3].map(|nonce| Transaction::sign(&chain, &key, nonce, Slot(1), b"pay").unwrap());
    assert_eq!([&all[..2], &all[..2], &all[1..3]].map(|batch| check(&chain, batch)), [(true, 2), (true, 0), (true, 1)]);

    let mut forged = all[0].bytes().to_vec();
    *forged.last_mut().unwrap() ^= 1;
    let spoilt = [all[3].clone(), Transaction::parse(forged.into()).unwrap()];
    assert_eq!([&spoilt; 2].map(|batch| check(&chain, batch)), [(false, 2); 2]);
}

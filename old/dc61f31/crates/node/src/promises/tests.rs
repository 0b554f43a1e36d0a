use std::{fs, sync::Arc};

use tidewater_claimant::{Book, Given};
use tidewater_faultdisk::FaultDisk;
use tidewater_rules::{
    ArmVote, Backing, Certificate, ChainId, Fragment, Hash, Header, Position, SecretKey, Slot, Transaction, Vote,
    VoteKind,
};
use tidewater_store::OsDisk;

use super::Promises;

impl Promises {
    fn hold(&mut self, records: impl IntoIterator<Item = Given>) -> std::io::Result<()> {
        let new = records.into_iter().map(Arc::new).filter(|given| self.book.lock().hold(given.clone())).collect();
        self.store(new)
    }
}

fn fragment(slot: Slot, sequence: u32) -> Fragment {
    let (chain, key) = (ChainId::new(Hash::ZERO), SecretKey::from_seed([1; 32]));
    let sent = Vec::from_iter((0..5).map(|nonce| Transaction::sign(&chain, &key, nonce, Slot(9), b"pay").unwrap()));
    let parent = Header { slot, sequence: sequence - 1, closing: false, ..Header::genesis(&chain) };
    Fragment::sign(&chain, &key, &parent, None, sent.iter().collect(), false)
}

/// Two promises out of five entries, from the fragment of `slot` at `sequence`.
fn given(slot: Slot, sequence: u32, saved: bool) -> Given {
    let fragment = fragment(slot, sequence);
    let (header, sent) = (*fragment.header(), Vec::from_iter(fragment.entries().transactions()));
    let certificate = Arc::new(Certificate { kind: VoteKind::Receipt, header, signatures: Vec::new() });
    let backing = if saved { Backing::Certificate { links: Vec::new(), certificate } } else { Backing::None };
    Given::new(header, backing, fragment.tree(), &[(1, sent[1].clone()), (3, sent[3].clone())]).unwrap()
}

fn held(book: &Book, slot: Slot) -> Vec<Given> {
    book.held_in(slot).into_iter().map(Arc::unwrap_or_clone).collect()
}

#[test]
fn a_new_process_finds_the_records_before_a_torn_one_and_those_appended_later() {
    let dir = tempfile::tempdir().unwrap();
    let open = || Promises::open(Arc::new(OsDisk), dir.path());
    open().hold([given(Slot(7), 1, true), given(Slot(7), 2, true)]).unwrap();
    let path = dir.path().join("promises/7");
    let whole = fs::read(&path).unwrap();
    for torn in [whole[..whole.len() - 9].to_vec(), [&whole[..whole.len() / 2], &[0; 4096]].concat()] {
        fs::write(&path, torn).unwrap();
        fs::write(path.with_added_extension("tmp"), b"half").unwrap();
        open().hold([given(Slot(7), 3, false)]).unwrap();
        assert_eq!(held(&open().book.lock(), Slot(7)), [given(Slot(7), 1, true), given(Slot(7), 3, false)]);
    }
}

#[test]
fn final_promises_leave_no_file_and_a_lost_one_outlives_a_power_cut() {
    let (dir, disk) = (tempfile::tempdir().unwrap(), FaultDisk::new());
    disk.set_volatile(true);
    let mut promises = Promises::open(disk.clone(), dir.path());
    promises.hold([given(Slot(6), 1, true), given(Slot(7), 1, true), given(Slot(7), 2, true)]).unwrap();
    promises.book.lock().review(Position { slot: Slot(8), sequence: 0 }, |header| header.sequence == 1);
    promises.tidy().unwrap();
    assert!(!dir.path().join("promises/6").exists());
    disk.cut_power(1).unwrap();
    let promises = Promises::open(Arc::new(OsDisk), dir.path());
    assert_eq!(held(&promises.book.lock(), Slot(7)), [given(Slot(7), 2, true)]);
}

#[test]
fn a_flood_of_signed_promises_stays_within_the_book_and_pushes_out_no_saved_one() {
    let mut book = Book::new(20_000);
    assert!(book.hold(Arc::new(given(Slot(7), 1, true))) && !book.hold(Arc::new(given(Slot(7), 1, true))));
    (1..500).for_each(|sequence| _ = book.hold(Arc::new(given(Slot(8), sequence, false))));
    let kept = held(&book, Slot(8));
    assert!((1..40).contains(&kept.len()) && kept.len() + book.take_evicted().len() == 499);
    assert_eq!((held(&book, Slot(7)), kept.last()), (vec![given(Slot(7), 1, true)], Some(&given(Slot(8), 499, false))));
}

#[test]
fn a_gateway_that_starts_on_a_full_disk_still_has_its_promises() {
    let (dir, disk) = (tempfile::tempdir().unwrap(), FaultDisk::new());
    Promises::open(Arc::new(OsDisk), dir.path()).hold([given(Slot(7), 1, true)]).unwrap();
    disk.set_full(true);
    let mut promises = Promises::open(disk, dir.path());
    assert!(promises.hold([given(Slot(7), 2, true)]).is_err());
    assert_eq!(held(&promises.book.lock(), Slot(7)), [given(Slot(7), 1, true), given(Slot(7), 2, true)]);
}

#[test]
fn arming_votes_are_stored_with_their_slots_promises_whichever_come_first_and_go_with_them() {
    let (chain, key) = (ChainId::new(Hash::ZERO), SecretKey::from_seed([1; 32]));
    let votes = |slot| Vec::from_iter((0..6).map(|id| ArmVote::sign(&chain, &key, id, Slot(slot), Slot(5))));
    let dir = tempfile::tempdir().unwrap();
    let open = || Promises::open(Arc::new(OsDisk), dir.path());
    let mut promises = open();
    promises.book.lock().hold_arms(votes(6));
    promises.hold([given(Slot(6), 1, true), given(Slot(7), 1, true)]).unwrap();
    promises.book.lock().hold_arms(votes(7));
    promises.hold([]).unwrap();
    promises.hold([given(Slot(7), 2, true)]).unwrap();
    for _ in 0..2 {
        let book = open().book;
        assert_eq!([6, 7].map(|slot| book.lock().arms(Slot(slot)).unwrap().to_vec()), [votes(6), votes(7)]);
        assert_eq!(held(&book.lock(), Slot(7)).len(), 2);
    }
    let mut book = promises.book.lock();
    book.review(Position { slot: Slot(8), sequence: 0 }, |header| header.slot == Slot(6));
    assert_eq!([6, 7].map(|slot| book.arms(Slot(slot)).is_some()), [false, true]);
}

#[test]
fn records_that_overflow_the_book_outlive_a_power_cut_and_come_back_when_it_has_room() {
    let (dir, disk) = (tempfile::tempdir().unwrap(), FaultDisk::new());
    disk.set_volatile(true);
    let mut promises = Promises::with_room(disk.clone(), dir.path(), 20_000);
    let all =
        Vec::from_iter((1..=90).map(|sequence| given(Slot(7 + u64::from(sequence) / 40), sequence, sequence % 3 > 0)));
    all.chunks(9).for_each(|records| promises.hold(records.to_vec()).and_then(|()| promises.tidy()).unwrap());
    disk.cut_power(1).unwrap();
    let (mut promises, mut claimed) = (Promises::with_room(Arc::new(OsDisk), dir.path(), 20_000), Vec::new());
    promises.book.lock().note_settled(Slot(10));
    for _ in 0..all.len() {
        let suspects = promises.book.lock().suspects();
        assert!(suspects.len() < 40);
        suspects.iter().for_each(|given| promises.book.lock().release(given));
        claimed.extend(suspects.into_iter().map(Arc::unwrap_or_clone));
        promises.tidy().unwrap();
    }
    assert_eq!(all.iter().filter(|given| !claimed.contains(given)).count(), 0);
    assert_eq!(fs::read_dir(dir.path().join("promises")).unwrap().count(), 0);
}

#[test]
fn a_new_process_has_the_promised_transactions_in_the_order_of_the_log() {
    let dir = tempfile::tempdir().unwrap();
    let open = || Promises::open(Arc::new(OsDisk), dir.path());
    open().hold([given(Slot(7), 2, true), given(Slot(7), 1, false)]).unwrap();
    let found = open().book.lock().transactions();
    let found = found.iter().map(|(fragment, index, sent)| (fragment.position.sequence, *index, sent.fields().nonce()));
    assert_eq!(Vec::from_iter(found), [(1, 1, 1), (1, 3, 3), (2, 1, 1), (2, 3, 3)]);
}

#[test]
fn a_record_that_is_claimed_for_outlives_a_restart_until_its_transactions_have_expired() {
    let dir = tempfile::tempdir().unwrap();
    let open = || Promises::open(Arc::new(OsDisk), dir.path());
    let mut promises = open();
    promises.hold([given(Slot(7), 1, true)]).unwrap();
    promises.book.lock().finish(&given(Slot(7), 1, true));
    for (slot, kept) in [(39, 2), (40, 0)] {
        promises.book.lock().review(Position { slot: Slot(slot), sequence: 0 }, |_| false);
        promises.tidy().unwrap();
        assert!(promises.book.lock().suspects().is_empty());
        assert_eq!(open().book.lock().transactions().len(), kept);
    }
}

/// Its journal can lack the certificate that it answered with, since that record is not synced.
#[test]
fn a_witness_that_gave_out_a_saved_promise_claims_for_that_whole_fragment_without_pooling() {
    let (chain, key) = (ChainId::new(Hash::ZERO), SecretKey::from_seed([1; 32]));
    let lost = fragment(Slot(7), 1);
    let receipt = Vote::sign(&chain, &key, 0, VoteKind::Receipt, lost.id());
    let dir = tempfile::tempdir().unwrap();
    let open = || Promises::open(Arc::new(OsDisk), dir.path());
    let answered = given(Slot(7), 1, true);
    open().hold([answered.clone()]).unwrap();
    open().hold([Given::held(&lost, Backing::None, Some(receipt)).unwrap()]).unwrap();
    let whole = Given::held(&lost, answered.backing.clone(), None).unwrap();
    assert_eq!(held(&open().book.lock(), Slot(7)), [answered, whole]);
}

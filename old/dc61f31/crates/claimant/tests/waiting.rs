//! How long a gateway keeps a promise for which nobody pays, and that one promise cannot hold up another.

use std::sync::Arc;

use tidewater_claimant::{Book, Claimant, Given, Ledger, Role, Unavailable};
use tidewater_inbox::{DAY_MS, GATEWAY_PLACES, Outcome, Page, Query, Rejection, Request};
use tidewater_rules::*;

fn key(n: u32) -> SecretKey {
    SecretKey::from_seed([n as u8; 32])
}

/// A log without entries, in which nobody is slashed.
struct Idle {
    schedule: Schedule,
    height: u64,
    slot: Slot,
    /// The fragments that follow this slot cannot be read.
    unreadable: Option<Slot>,
}

impl Idle {
    fn new() -> Idle {
        let text = String::new;
        let member = |id: GatewayId| Member {
            id,
            name: text(),
            key: key(id).public(),
            zone: text(),
            address: text(),
            api: id.to_string(),
        };
        let ledger = vec![Replica { name: text(), key: key(99).public(), address: text() }];
        let schedule = Schedule::new(Genesis::new("test", 0, ledger, (0..8).map(member).collect()));
        Idle { schedule, height: 1, slot: Slot(9), unreadable: None }
    }

    fn opening(&self, slot: Slot, transactions: &[Transaction]) -> Fragment {
        let (chain, parent) = (self.schedule.chain(), Header::genesis(self.schedule.chain()));
        let opening = Opening::new(Vec::new(), Basis::Closing(parent));
        Fragment::sign(chain, &key(0), &parent, Some((slot, opening)), transactions.iter().collect(), false)
    }

    fn promise_in(&self, slot: Slot) -> Arc<Given> {
        let transaction = Transaction::sign(self.schedule.chain(), &key(50), 0, slot, &[]).unwrap();
        let fragment = self.opening(slot, std::slice::from_ref(&transaction));
        Arc::new(Given::new(*fragment.header(), Backing::None, fragment.tree(), &[(0, transaction)]).unwrap())
    }
}

impl Ledger for Idle {
    fn query(&mut self, _: Query) -> Result<(Arc<SignedBlock>, Page), Unavailable> {
        let (height, tip, zero) = (self.height, self.opening(self.slot, &[]).id(), Hash::ZERO);
        let value = Block {
            height,
            time_ms: 0,
            parent: zero,
            tip,
            settled: 0,
            fragment_count: 0,
            fragments_root: zero,
            state_root: zero,
            queue: None,
        };
        Ok((Arc::new(SignedBlock { value, signatures: Vec::new() }), Page::default()))
    }

    fn epoch(&mut self, _: Slot) -> Result<Epoch, Unavailable> {
        Ok(self.schedule.genesis().first_epoch())
    }

    fn settled_promise(&mut self, index: u64) -> Result<Promise, Unavailable> {
        panic!("entry {index} has not settled")
    }

    fn settled_from(&mut self, position: Position) -> Result<(Arc<Fragment>, Backing), Unavailable> {
        if self.unreadable == Some(position.slot) {
            return Err(Unavailable("no replica has it".into()));
        }
        Ok((Arc::new(self.opening(self.slot, &[])), Backing::None))
    }

    fn dropped_arms(&mut self, _: Slot) -> Vec<ArmVote> {
        Vec::new()
    }

    fn submit(&mut self, request: Request) -> Result<Result<Outcome, Rejection>, Unavailable> {
        panic!("nobody is to blame, yet it submits {request:?}")
    }

    fn hidden_slot(&mut self, slot: Slot) -> Result<Option<Arc<Offence>>, Unavailable> {
        panic!("nobody is charged for slot {slot}")
    }

    fn share_receipts(&mut self, _: Vec<PublicKey>, _: Vec<Vote>) {}

    fn receipts(&mut self, _: &FragmentId) -> Vec<Vote> {
        Vec::new()
    }
}

#[test]
fn a_promise_is_kept_for_a_day_of_blocks_however_many_slots_pass_and_holds_up_no_other() {
    let mut ledger = Idle::new();
    let suspects = [Slot(1), Slot(3)].map(|slot| ledger.promise_in(slot));
    let mut claimant = Claimant::new(ledger.schedule.clone(), key(0));
    let mut released = |ledger: &mut Idle| {
        let mut slots = Vec::new();
        (claimant.round(ledger, &suspects, |given| slots.push(given.slot())).is_ok(), slots)
    };
    (ledger.slot, ledger.unreadable) = (Slot(2 * DAY_MS / SLOT_MS), Some(Slot(1)));
    assert_eq!(released(&mut ledger), (false, Vec::new()));
    ledger.height += DAY_MS / ledger.schedule.genesis().block_ms;
    assert_eq!(released(&mut ledger), (false, Vec::new()));
    ledger.height += 1;
    assert_eq!(released(&mut ledger), (false, vec![Slot(3)]));
}

/// The ledger can take a proof that charges it for two days and an hour.
#[test]
fn a_witness_keeps_what_it_has_dropped_for_as_long_as_it_can_be_charged() {
    let mut ledger = Idle::new();
    let transaction = Transaction::sign(ledger.schedule.chain(), &key(50), 0, Slot(3), &[]).unwrap();
    let fragment = ledger.opening(Slot(3), &[transaction]);
    let receipt = Vote::sign(ledger.schedule.chain(), &key(0), 0, VoteKind::Receipt, fragment.id());
    let suspects = [Arc::new(Given::held(&fragment, Backing::None, Some(receipt)).unwrap())];
    let (mut claimant, day) =
        (Claimant::new(ledger.schedule.clone(), key(0)), DAY_MS / ledger.schedule.genesis().block_ms);
    for (height, is_due) in [(1, false), (1 + 2 * day + day / 2, false), (2 + 3 * day, true)] {
        let mut is_released = false;
        ledger.height = height;
        claimant.round(&mut ledger, &suspects, |_| is_released = true).unwrap();
        assert_eq!(is_released, is_due);
    }
}

#[test]
fn a_gateway_gives_out_no_more_of_one_leaders_signed_promises_than_it_has_places_for() {
    let ledger = Idle::new();
    let signed = |slot, leader| {
        let mut given = Arc::unwrap_or_clone(ledger.promise_in(Slot(slot)));
        given.role = Role::GaveSigned(leader);
        Arc::new(given)
    };
    let (mut book, first) = (Book::new(usize::MAX), signed(1, 0));
    for sequence in 1..GATEWAY_PLACES as u32 {
        let mut next = Given::clone(&first);
        next.header.header.sequence = sequence;
        book.hold(Arc::new(next));
    }
    assert!(book.admits_signed(&first) && book.hold(first.clone()));
    assert_eq!([0, 1].map(|leader| book.admits_signed(&signed(2, leader))), [false, true]);
    book.release(&first);
    assert!(book.admits_signed(&signed(2, 0)));
}

//! How long a gateway keeps a promise for which nobody pays, and that one promise cannot hold up another.

use std::sync::Arc;

use tidewater_claimant::{Claimant, Given, Ledger, Unavailable};
use tidewater_inbox::{Claim, DAY_MS, Outcome, Page, Rejection, Request};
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
    /// The slot of each claim that was passed on, and to whom.
    passed_on: Vec<(Slot, Vec<String>)>,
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
        Idle { schedule, height: 1, slot: Slot(9), unreadable: None, passed_on: Vec::new() }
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
    fn penalties(&mut self) -> Result<(Arc<SignedBlock>, Page), Unavailable> {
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

    fn pass_on(&mut self, claim: &Claim, apis: Vec<String>) {
        self.passed_on.push((claim.promise.fragment.slot, apis));
    }
}

#[test]
fn a_promise_is_kept_for_a_day_of_blocks_however_many_slots_pass_and_holds_up_no_other() {
    let mut ledger = Idle::new();
    let suspects = [Slot(1), Slot(3)].map(|slot| ledger.promise_in(slot));
    let mut claimant = Claimant::new(ledger.schedule.clone(), key(0).public());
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

#[test]
fn a_saved_promise_for_which_the_gateway_finds_no_culprit_goes_to_its_signers_in_each_round() {
    let mut ledger = Idle::new();
    let mut saved = Arc::unwrap_or_clone(ledger.promise_in(Slot(3)));
    let signatures = [1, 2, 4, 5, 7].map(|id| (id, Signature([0; 64]))).to_vec();
    let certificate = Arc::new(Certificate { kind: VoteKind::Receipt, header: saved.header, signatures });
    saved.backing = Backing::Certificate { links: Vec::new(), certificate };
    let suspects = [Arc::new(saved), ledger.promise_in(Slot(1))];
    let mut claimant = Claimant::new(ledger.schedule.clone(), key(0).public());
    for left in [&suspects[..], &suspects[..], &suspects[1..]] {
        claimant.round(&mut ledger, left, |_| panic!("nobody has paid")).unwrap();
    }
    assert_eq!(ledger.passed_on, vec![(Slot(3), ["1", "2", "4", "5", "7"].map(String::from).to_vec()); 2]);
}

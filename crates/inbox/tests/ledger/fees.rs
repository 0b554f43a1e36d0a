//! Bills, totals, pay and debts.

mod random;

use tidewater_inbox::{
    APPEAL_BYTES, Action, BILL_BLOCKS, BatchSummary, Command, Covers, MAX_TOTALS, Order, OwnerAction, Query, Rejection,
    Request, Standing, Tab, Total, check_batch,
};
use tidewater_rules::{Fees, GatewayId, Genesis, Hash, Money, Segment, Slot};

use crate::{
    slashing::Lie,
    withdrawals::assert_refused,
    world::{REPORTER, STAKE, TREASURY, World, key, public},
};

const MIB: u64 = 1 << 20;
/// The allowance of a gateway that has brought nothing for a while.
const FREE: u64 = 12 * FEES.free_bytes_per_s;
const FEES: Fees =
    Fees { free_bytes_per_s: 16_000, target_bytes_per_s: 8 * MIB, least_price: 2_800, most_price: 15_000 };
const FUNDS: u64 = 1_000_000;

fn money(fees: Fees) -> Money {
    Money { attesters: None, fees: Some(fees) }
}

/// Nine gateways, with seven witnesses in a slot and no balances.
fn charging() -> World {
    let mut world = World::new(9).with_money(money(FEES));
    world.run(8);
    world
}

impl World {
    fn fund(&mut self, id: GatewayId, amount: u64) {
        self.order(TREASURY, Action::Transfer { to: public(id), amount }).unwrap();
    }

    fn tab(&self, id: GatewayId) -> Tab {
        let staker = self.state.ownership(id).0;
        self.page(Query::FEES).tabs.into_iter().find(|tab| tab.gateway == staker).unwrap_or_default()
    }

    fn summary(&self, from: usize) -> BatchSummary {
        let segment = Segment { fragments: self.log[from..].to_vec(), certificates: Vec::new() };
        check_batch(self.schedule(), &self.posting(&self.log[self.log.len() - 1]), &segment).unwrap()
    }

    /// Runs the next slot, and has the inbox take its one fragment for `bytes`. Gives a total of it that names nobody yet.
    fn bill(&mut self, bytes: u64) -> Total {
        self.idle(1);
        let fragment = self.extend(&[self.transaction(0, bytes)]).id().hash;
        let mut summary = self.summary(self.log.len() - 1);
        for metered in summary.metered.iter_mut().flatten() {
            (metered.time_ms, metered.bytes) = (self.time_ms(), bytes as u32);
        }
        self.apply(Command::Batch(summary)).unwrap();
        Total { gateway: 0, slot: self.now, covers: Covers::Fragment(fragment), bytes }
    }

    /// Checks that totals get into the log exactly if they will be taken.
    fn hand_in(&mut self, total: Total) -> Result<(), Rejection> {
        let command = Request::Totals(vec![total.sign(&self.chain, &key(total.gateway))]).check(self.schedule())?;
        let screened = self.state.screen_totals(&[total]);
        assert_eq!(self.apply(command).map(drop), screened);
        screened
    }

    fn close_bills(&mut self) {
        self.run_blocks(BILL_BLOCKS + 2);
    }

    /// The gateway of nine that has no duty in a slot.
    fn bystander(&self, slot: Slot) -> GatewayId {
        (0..9).find(|id| !self.schedule().duty(slot).unwrap().involves(*id)).unwrap()
    }
}

#[test]
fn a_signer_pays_beyond_its_allowance_and_half_goes_to_the_leader_and_all_witnesses() {
    let mut world = charging();
    let total = world.bill(FREE + 10 * MIB);
    let (duty, gateway) = (*world.schedule().duty(total.slot).unwrap(), world.bystander(total.slot));
    world.fund(gateway, FUNDS);
    for bytes in [MIB, total.bytes] {
        world.hand_in(Total { gateway, bytes, ..total }).unwrap();
    }
    world.restart();
    world.close_bills();
    let Tab { brought_bytes, paid, debt, .. } = world.tab(gateway);
    assert_eq!(
        (brought_bytes, paid, debt, world.state.balance(&public(gateway))),
        (total.bytes, 28_000, 0, FUNDS - 28_000)
    );
    let earned = |id| (world.tab(id).earned, world.state.balance(&public(id)));
    assert_eq!(earned(duty.leader), (7_000, 7_000));
    assert!(duty.witnesses.iter().all(|id| earned(*id) == (1_000, 1_000)));
    assert_eq!(world.state.totals().burnt, 14_000);
}

#[test]
fn driving_the_price_up_earns_nobody_anything() {
    let [calm, driven] = [1, 17 * MIB].map(|bytes| {
        let mut world = charging();
        world.fund(0, FUNDS);
        // Gateway 1 has no balance, so its bytes earn nothing themselves.
        for _ in 0..30 {
            let total = world.bill(bytes);
            world.hand_in(Total { gateway: 1, ..total }).unwrap();
        }
        let total = world.bill(10 * MIB);
        world.hand_in(total).unwrap();
        world.close_bills();
        (world.tab(0).paid, world.page(Query::FEES).tabs.iter().map(|tab| tab.earned).sum::<u64>())
    });
    assert!(driven.0 > calm.0 && driven.1 == calm.1 && calm.1 > 0, "{calm:?} {driven:?}");
}

#[test]
fn totals_that_must_not_count_are_refused_and_the_leader_owes_the_bytes() {
    let mut world = charging();
    let total = world.bill(FREE + MIB);
    let (leader, total) = (world.leader(total.slot), Total { gateway: world.bystander(total.slot), ..total });
    let forged = Request::Totals(vec![total.sign(&world.chain, &key(leader))]);
    assert_refused(world.request(forged).map(drop), "signature is wrong");
    assert_refused(world.hand_in(Total { gateway: 9, ..total }), "may not sign");
    let many = Request::Totals(vec![total.sign(&world.chain, &key(total.gateway)); MAX_TOTALS + 1]);
    assert_refused(world.request(many).map(drop), "too many totals");
    let (other_branch, other_slot) =
        (Total { covers: Covers::Fragment(Hash::ZERO), ..total }, Total { slot: total.slot - 1, ..total });
    for void in [other_branch, other_slot, Total { bytes: total.bytes + 1, ..total }, Total { bytes: 0, ..total }] {
        assert_eq!(world.hand_in(void), Err(Rejection::NothingNew));
    }
    world.close_bills();
    assert_eq!(world.hand_in(total), Err(Rejection::NothingNew));
    assert_eq!((world.tab(leader).debt, world.tab(total.gateway).brought_bytes), (2_800, 0));

    world.fund(leader, FUNDS);
    world.run_blocks(1);
    assert_eq!((world.tab(leader).debt, world.state.totals().burnt), (0, 2_800), "unsigned bytes earn nobody anything");
}

#[test]
fn appeals_add_up_and_stand_in_for_a_total_only_while_bytes_are_unsigned() {
    // The MiB that the appellant and another have signed for, and what the appellant and the leader then pay for.
    for (own, others, billed) in [(0, 0, [3, 2]), (2, 0, [3, 2]), (4, 0, [4, 1]), (1, 4, [1, 0]), (1, 3, [2, 0])] {
        let mut world = charging();
        let total = world.bill(5 * MIB);
        let (duty, gateway) = (*world.schedule().duty(total.slot).unwrap(), world.bystander(total.slot));
        world.fund(gateway, FUNDS);
        let appeal = |number, bytes| Total { gateway, covers: Covers::Appeal(Hash([number; 32])), bytes, ..total };
        (0..3).for_each(|number| world.hand_in(appeal(number, MIB)).unwrap());
        for void in [appeal(0, 2 * MIB), appeal(3, APPEAL_BYTES as u64 - 1)] {
            assert_eq!(world.hand_in(void), Err(Rejection::NothingNew));
        }
        for (gateway, mib) in [(gateway, own), (duty.witnesses[0], others)] {
            assert_eq!(world.hand_in(Total { gateway, bytes: mib * MIB, ..total }).is_ok(), mib > 0);
        }
        world.restart();
        world.close_bills();
        assert_eq!([gateway, duty.leader].map(|id| world.tab(id).brought_bytes), billed.map(|mib| mib * MIB));
        let earned = FEES.pay((own * MIB).saturating_sub(FREE)) / 2;
        assert_eq!(world.tab(duty.leader).earned, earned, "appeals earn nobody anything");
    }
}

#[test]
fn a_bill_keeps_no_more_appeals_than_cover_it() {
    let mut world = charging();
    let total = world.bill(10 * APPEAL_BYTES as u64);
    let appeal = |number| Total { covers: Covers::Appeal(Hash([number; 32])), bytes: APPEAL_BYTES as u64, ..total };
    assert_eq!((0..100).filter(|number| world.hand_in(appeal(*number)).is_ok()).count(), 10);
}

#[test]
fn an_earlier_total_cannot_be_brought_again_to_put_bytes_on_the_leader() {
    let mut world = charging();
    let total = world.bill(MIB);
    let total = Total { gateway: world.bystander(total.slot), ..total };
    world.hand_in(total).unwrap();
    assert_eq!(world.hand_in(Total { bytes: 1, ..total }), Err(Rejection::NothingNew));
    world.close_bills();
    assert_eq!([total.gateway, world.leader(total.slot)].map(|id| world.tab(id).brought_bytes), [MIB, 0]);
}

#[test]
fn what_only_pays_an_old_debt_earns_nobody_anything() {
    let mut world = charging();
    let first = world.bill(FREE + MIB);
    world.hand_in(first).unwrap();
    world.close_bills();
    let second = world.bill(FREE + 100 * MIB);
    world.hand_in(second).unwrap();
    // In any other block, the debt would be collected before the bill closes.
    let closes_next = |mut world: World| {
        world.run_blocks(1);
        world.tab(0).brought_bytes > first.bytes
    };
    while !closes_next(world.clone()) {
        world.run_blocks(1);
    }
    world.fund(0, 280_000);
    world.run_blocks(1);
    let earned: u64 = world.page(Query::FEES).tabs.iter().map(|tab| tab.earned).sum();
    assert_eq!(earned, 138_600, "half of what is left after the debt of 2,800");
}

#[test]
fn a_batch_meters_only_entries_and_each_once() {
    let mut world = charging();
    let first = world.log.len();
    world.idle(1);
    let entry = world.transaction(0, 0);
    for count in [0, 2, 0] {
        world.extend(&vec![entry.clone(); count]);
    }
    let mut pieces = world.summary(first);
    world.apply(Command::Batch(pieces.clone())).unwrap();
    let last = world.extend(std::slice::from_ref(&entry)).id().hash;
    pieces.append(&world.summary(first + 3));
    assert_eq!(borsh::from_slice::<BatchSummary>(&borsh::to_vec(&pieces).unwrap()).unwrap(), world.summary(first));
    world.apply(Command::Batch(pieces)).unwrap();

    let total =
        Total { gateway: 0, slot: world.now, covers: Covers::Fragment(last), bytes: 3 * entry.bytes().len() as u64 };
    assert_eq!(world.hand_in(Total { bytes: total.bytes + 1, ..total }), Err(Rejection::NothingNew));
    world.hand_in(total).unwrap();
}

#[test]
fn the_price_follows_the_load_within_its_bounds_and_the_allowance_goes_by_time() {
    let mut world = charging();
    let mut price_after = |slots, bytes| {
        (0..slots).for_each(|_| _ = world.bill(bytes));
        world.page(Query::FEES).funds.unwrap().price
    };
    assert_eq!(price_after(10, 16 * MIB), FEES.least_price);
    assert!((3_400..3_900).contains(&price_after(10, 900 * MIB)));
    assert_eq!(price_after(60, 32 * MIB), FEES.most_price);
    assert_eq!(price_after(70, 1), FEES.least_price);
    let cheap = Fees { least_price: 1, ..FEES };
    let after = |(price, bytes, duration_ms)| cheap.next_price(price, bytes, duration_ms);
    assert_eq!([(1, 17 * MIB, 0), (2, 15 * MIB, 0), (9, 80 * MIB, 10_000)].map(after), [2, 1, 9]);

    for (rate, owes) in [(FEES.free_bytes_per_s, false), (2 * FEES.free_bytes_per_s, true)] {
        let mut world = charging();
        for _ in 0..30 {
            let total = world.bill(2 * rate);
            world.hand_in(total).unwrap();
        }
        world.close_bills();
        assert_eq!(world.tab(0).debt > 0, owes);
    }
}

#[test]
fn a_leader_that_floods_with_no_balance_has_to_leave_and_pays_from_its_stake() {
    let mut world = World::new(12).with_money(money(Fees { least_price: FEES.most_price, ..FEES }));
    world.run(8);
    let liar = world.leader(world.now + 1);
    for _ in 0..24 {
        let bytes = if world.leader(world.now + 1) == liar { 3_000 * MIB + FREE } else { 1 };
        world.bill(bytes);
    }
    world.close_bills();
    let (debt, gateway) = (world.tab(liar).debt, world.entry(liar).unwrap().clone());
    assert!(debt > STAKE / 16 && (gateway.standing, gateway.stake) == (Standing::Leaving, STAKE));
    world.order(liar, Action::Rejoin).unwrap();
    world.run_until(|world| world.entry(liar).unwrap().unlock_height.is_some());
    world.run_blocks(BILL_BLOCKS - 1);
    assert_eq!(world.order(liar, Action::Withdraw), Err(Rejection::Locked), "its last bills are still open");
    world.run_until(|world| world.entry(liar).unwrap().unlock_height <= Some(world.state.height()));
    world.order(liar, Action::Withdraw).unwrap();
    assert_eq!((world.state.balance(&public(liar)), world.state.totals().burnt), (STAKE - debt, debt));
}

#[test]
fn a_leaver_pays_for_what_it_signs_after_its_last_slot_before_it_gets_its_stake() {
    let mut world = charging();
    world.order(0, Action::Leave).unwrap();
    world.run_until(|world| world.entry(0).unwrap().unlock_height.is_some());
    world.run(10);
    let late = world.bill(FREE + MIB);
    world.hand_in(late).unwrap();
    while world.order(0, Action::Withdraw).is_err() {
        world.run_blocks(1);
    }
    assert_eq!(world.state.balance(&public(0)), STAKE - FEES.least_price);
    world.close_bills();
    assert_eq!(world.tab(world.leader(late.slot)).brought_bytes, 0);
}

#[test]
fn a_signer_that_is_slashed_leaves_the_leader_only_what_is_beyond_its_credit() {
    let mut world = World::new(9).with_money(money(Fees { least_price: 12_500, most_price: 12_500, ..FEES }));
    world.run(8);
    // Its credit buys 10,000 MiB.
    let liar = world.leader(world.now + 4);
    let totals =
        [4_000 * MIB + FREE, 4_000 * MIB, 4_000 * MIB].map(|bytes| Total { gateway: liar, ..world.bill(bytes) });
    totals.iter().for_each(|total| world.hand_in(*total).unwrap());
    let mut world = Lie::in_world(world, 0, 1).exposed().world;
    world.close_bills();
    assert_eq!(world.tab(liar).debt, STAKE / 8);
    assert_eq!(totals.map(|total| world.tab(world.leader(total.slot)).brought_bytes.div_ceil(MIB)), [0, 0, 2_000]);
    assert_eq!(world.state.balance(&public(REPORTER)), STAKE / 20, "the debt takes nothing from the slashing");
}

#[test]
fn a_new_key_keeps_the_tab_and_the_old_one_cannot_spend_its_balance() {
    let mut world = World::new(9).with_money(money(FEES));
    world.order(0, Action::NameOwner(Some(public(crate::owners::OWNER)))).unwrap();
    world.run(60);
    let before = world.bill(FREE + MIB);
    world.replace(0, 9);
    world.fund(9, FUNDS);
    let after = world.bill(MIB + 2 * FEES.free_bytes_per_s);
    [before, after].into_iter().for_each(|total| world.hand_in(total).unwrap());
    world.close_bills();
    let (Tab { gateway, paid, .. }, burnt) = (world.tab(9), world.state.totals().burnt);
    assert_eq!((gateway, paid, burnt), (9, 5_600, 5_600), "what the old key signs is debt, and earns nobody anything");
    assert_refused(world.decide(9, OwnerAction::Withdraw { to: public(9) }).map(drop), "locked");
}

#[test]
fn a_running_chain_gets_fees_with_the_first_slot_of_their_terms() {
    let mut world = World::of_version(6, 9);
    world.run(8);
    let (terms, early) = (world.terms_with(&money(FEES)), world.bill(100 * MIB));
    assert_refused(world.hand_in(early), "needs version 7");
    for signer in (0..9).map(public) {
        let nonce = world.state.account(&signer).unwrap().nonce;
        world.apply(Command::Order(Order { signer, nonce, action: Action::Adopt(terms.clone()) })).unwrap();
    }
    world.run(2);
    world.say((0..9).chain([crate::world::REPLICA]), terms.rules);
    world.run_until(|world| world.schedule().newest_terms() == terms);
    world.run(world.state.adoption().first_slot - world.now - 2);
    let (last_free, first) = (world.bill(100 * MIB), world.bill(FREE + MIB));
    assert_eq!((world.hand_in(last_free), world.hand_in(first)), (Err(Rejection::NothingNew), Ok(())));
    world.close_bills();
    assert_eq!(world.page(Query::FEES).tabs.iter().map(|tab| tab.debt).sum::<u64>(), 2_800);
}

#[test]
fn fees_that_cannot_work_are_refused() {
    let mut world = World::new(9);
    let genesis = Genesis { time_ms: 1_800_000_000_000, money: Some(money(FEES)), ..world.state.genesis().clone() };
    assert_eq!(Genesis::from_json(&serde_json::to_string(&genesis).unwrap()), Ok(genesis));
    for (fees, why) in [
        (Fees { free_bytes_per_s: 0, ..FEES }, "rates"),
        (Fees { target_bytes_per_s: u64::MAX, ..FEES }, "rates"),
        (Fees { least_price: 0, ..FEES }, "least_price"),
        (Fees { most_price: 16_000, ..FEES }, "most_price must be at most"),
    ] {
        assert_refused(world.order(0, Action::Adopt(world.terms_with(&money(fees)))).map(drop), why);
    }
}

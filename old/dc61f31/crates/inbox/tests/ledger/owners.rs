//! Owners' keys, and nodes' keys that are stolen or replaced.

use tidewater_inbox::{
    Action, DAY_MS, Fate, Gateway, OrderKind, Outcome, OwnerAction, OwnerOrder, Rejection, Request, Standing,
};
use tidewater_rules::{ArmVote, ChainId, GatewayId, Hash, LATEST_RULES, Offence, Slot, Terms, Verify, VoteKind};

use crate::{
    charges::SignOff,
    membership::{join, newest_set},
    slashing::Lie,
    world::{REPORTER, STAKE, TREASURY, World, key, promise, public, registration},
};

pub const OWNER: u32 = 6_000;
pub const THIEF: u32 = 6_001;
/// The lookahead and ten claim windows.
const NOTICE_BLOCKS: u64 = 24;
/// Long enough for the ledger to publish an epoch with any change that it can make.
pub const TWO_EPOCHS: u64 = 36;

impl World {
    /// With [`OWNER`] as the owner of every gateway.
    pub fn owned(version: u32, gateways: u32) -> World {
        let mut world = World::of_version(version, gateways);
        (0..gateways).for_each(|id| _ = world.order(id, Action::NameOwner(Some(public(OWNER)))).unwrap());
        world.run(2 * NOTICE_BLOCKS + 2);
        world
    }

    pub fn entry(&self, id: GatewayId) -> Option<&Gateway> {
        self.state.gateways().find(|gateway| gateway.member.id == id)
    }

    pub fn draft(&self, gateway: GatewayId, action: OwnerAction) -> OwnerOrder {
        let (name, number) = (self.entry(gateway).unwrap().member.name.clone(), self.state.ownership(gateway).1.orders);
        OwnerOrder { owner: public(OWNER), gateway, name, number, until_ms: self.time_ms() + DAY_MS, action }
    }

    pub fn submit(&mut self, signer: u32, order: &OwnerOrder) -> Result<GatewayId, Rejection> {
        let signature = order.sign(&self.chain, &key(signer));
        let outcome = self.request(Request::OwnerOrder { order: order.clone(), signature })?;
        let Outcome::Done { gateway: Some(id) } = outcome else { panic!("{outcome:?}") };
        Ok(id)
    }

    pub fn decide(&mut self, gateway: GatewayId, action: OwnerAction) -> Result<GatewayId, Rejection> {
        self.submit(OWNER, &self.draft(gateway, action))
    }

    /// Replaces a key by that of the next id, whose node is running.
    pub fn replace(&mut self, old: GatewayId, new: GatewayId) {
        assert_eq!(self.decide(old, replacement(new)), Ok(new));
        self.start(new);
    }

    pub fn start(&mut self, node: u32) {
        if self.schedule().newest_terms().rules >= 6 {
            let name = self.entry(node).unwrap().member.name.clone();
            return assert_eq!(self.consent(node, &name), Ok(Outcome::Done { gateway: Some(node) }));
        }
        assert!(self.state.adoption().awaits_word(&public(node), LATEST_RULES));
        self.request(Request::readiness(&self.chain, &key(node), LATEST_RULES, self.state.height())).unwrap();
    }

    pub fn run_until(&mut self, is_done: impl Fn(&World) -> bool) {
        let end = self.now + 400;
        while !is_done(self) {
            assert!(self.now < end, "it never happens");
            self.run(1);
        }
    }

    pub fn false_arms(&self, liar: GatewayId, slot: Slot) -> Offence {
        let arm = |slot| ArmVote::sign(&self.chain, &key(liar), liar, slot, Slot(0));
        Offence::ConflictingArms { armed: arm(slot), denial: arm(slot + 1) }
    }
}

pub fn replacement(node: u32) -> OwnerAction {
    OwnerAction::ReplaceKey { key: public(node), address: "new.invalid:1".into(), api: "http://new.invalid".into() }
}

fn withdrawal() -> OwnerAction {
    OwnerAction::Withdraw { to: public(OWNER) }
}

pub fn says<T: std::fmt::Debug>(verdict: Result<T, Rejection>, text: &str) -> bool {
    verdict.unwrap_err().to_string().contains(text)
}

#[test]
fn the_key_of_an_owned_node_cannot_touch_the_stake() {
    let mut world = World::new(9);
    world.order(TREASURY, Action::Transfer { to: public(9), amount: STAKE }).unwrap();
    let owned_by = |owner| {
        let Action::Register { stake, name, zone, address, api } = registration(9) else { panic!() };
        Action::RegisterOwned { owner: public(owner), stake, name, zone, address, api }
    };
    assert!([9, 0].into_iter().all(|node| says(world.order(9, owned_by(node)), "cannot be a node's")));
    assert_eq!(world.order(9, owned_by(OWNER)), Ok(Outcome::Done { gateway: Some(9) }));
    let vote = Action::Adopt(world.schedule().newest_terms());
    for action in [Action::Leave, vote, Action::NameOwner(Some(public(THIEF))), Action::NameOwner(None)] {
        assert_eq!(world.order(9, action), Err(Rejection::NeedsOwner));
    }
    let order = world.draft(9, replacement(THIEF));
    assert!(says(world.submit(9, &order), "signature"));
    assert!(says(world.submit(9, &OwnerOrder { owner: public(9), ..order }), "does not own"));

    world.run(TWO_EPOCHS);
    world.restart();
    world.decide(9, OwnerAction::Leave).unwrap();
    assert_eq!(world.decide(9, withdrawal()), Err(Rejection::Locked));
    world.run_until(|world| world.entry(9).unwrap().unlock_height == Some(world.state.height()));
    for action in [Action::Rejoin, Action::Withdraw] {
        assert_eq!(world.order(9, action), Err(Rejection::NeedsOwner));
    }
    world.decide(9, withdrawal()).unwrap();
    assert_eq!((world.state.balance(&public(OWNER)), world.state.balance(&public(9))), (STAKE, 0));
}

#[test]
fn an_owned_node_that_was_dropped_as_absent_still_rejoins_by_itself() {
    let mut world = World::owned(LATEST_RULES, 12);
    world.down.insert(11);
    world.run_until(|world| world.entry(11).unwrap().standing == Standing::Absent);
    let before = world.state.ownership(11);
    world.order(11, Action::Rejoin).unwrap();
    assert_eq!((world.entry(11).unwrap().standing, world.state.ownership(11)), (Standing::Active, before));
}

#[test]
fn a_thief_who_names_an_owner_first_is_seen_and_can_be_undone() {
    let mut world = World::new(9);
    world.run(2);
    world.order(3, Action::NameOwner(Some(public(THIEF)))).unwrap();
    let ownership = world.state.ownership(3).1;
    assert_eq!(ownership.last_order.unwrap().kind, OrderKind::NameOwner);
    assert_eq!(ownership.next_owner.unwrap().height, world.state.height() + 1 + NOTICE_BLOCKS);
    world.run(2 * NOTICE_BLOCKS);
    world.restart();
    // Neither the named owner nor the node's key has a way to the stake that cannot be undone.
    for signer in [THIEF, 3] {
        let order = OwnerOrder { owner: public(signer), ..world.draft(3, replacement(9)) };
        assert!(says(world.submit(signer, &order), "does not own"));
    }
    for (answer, owner) in [(None, None), (Some(OWNER), None), (Some(THIEF), Some(THIEF))] {
        let mut world = world.clone();
        world.order(3, Action::NameOwner(answer.map(public))).unwrap();
        world.run(2);
        assert_eq!(world.state.ownership(3).1.owner, owner.map(public), "only another name starts the wait anew");
        world.run(2 * NOTICE_BLOCKS);
        assert_eq!(world.state.ownership(3).1.owner, answer.map(public));
    }
}

#[test]
fn an_order_runs_once_for_one_registration_on_one_chain_and_lapses() {
    let mut world = World::owned(LATEST_RULES, 10);
    let leave = world.draft(3, OwnerAction::Leave);
    let signature = leave.sign(&ChainId::new(Hash::ZERO), &key(OWNER));
    assert!(says(world.request(Request::OwnerOrder { order: leave.clone(), signature }), "signature"));
    assert!(says(world.submit(OWNER, &OwnerOrder { gateway: 4, ..leave.clone() }), "another name"));
    assert!(says(world.submit(OWNER, &OwnerOrder { until_ms: world.time_ms(), ..leave.clone() }), "lapsed"));
    assert_eq!([world.submit(OWNER, &leave), world.submit(OWNER, &leave)], [Ok(3), Ok(3)]);
    assert_eq!(world.state.ownership(3).1.orders, 1);
    world.decide(3, OwnerAction::Rejoin).unwrap();
    world.restart();
    assert!(says(world.submit(OWNER, &leave), "has the number 2"));

    world.decide(3, OwnerAction::Leave).unwrap();
    world.run_until(|world| world.entry(3).unwrap().unlock_height == Some(world.state.height()));
    let withdraw = world.draft(3, withdrawal());
    world.submit(OWNER, &withdraw).unwrap();
    world.run(4);
    assert_eq!((world.submit(OWNER, &withdraw), world.state.balance(&public(OWNER))), (Ok(3), STAKE));
    world.order(OWNER, Action::Transfer { to: public(3), amount: STAKE }).unwrap();
    let Action::Register { stake, name, zone, address, api } = registration(3) else { panic!() };
    world.order(3, Action::RegisterOwned { owner: public(OWNER), stake, name, zone, address, api }).unwrap();
    assert_eq!(world.submit(OWNER, &leave), Err(Rejection::NotRegistered));
}

#[test]
fn an_owner_that_hands_over_has_no_say_left() {
    let mut world = World::owned(LATEST_RULES, 9);
    world.decide(3, OwnerAction::HandOver { owner: public(OWNER + 2) }).unwrap();
    let leave = world.draft(3, OwnerAction::Leave);
    assert!(says(world.submit(OWNER, &leave), "does not own"));
    assert_eq!(world.submit(OWNER + 2, &OwnerOrder { owner: public(OWNER + 2), ..leave }), Ok(3));
}

#[test]
fn a_key_is_replaced_on_a_chain_of_any_genesis_with_no_second_stake_or_seat() {
    for version in 1..=LATEST_RULES {
        let mut world = World::owned(version, 8);
        world.run_until(|world| world.leader(world.now) == 3);
        let fragment = world.extend(&[world.transaction(100, 0)]);
        let promise = promise(&fragment, 0, world.backing(VoteKind::Receipt, &fragment));
        world.replace(3, 8);
        world.restart();
        world.run_until(|world| world.entry(3).is_none());
        let has_one = |ids: Vec<GatewayId>| ids.len() == 8 && ids.contains(&3) != ids.contains(&8);
        assert!(world.schedule().epochs().all(|epoch| has_one(epoch.members.iter().map(|member| member.id).collect())));
        let Gateway { member, stake, standing, .. } = world.entry(8).unwrap();
        assert_eq!((&*member.name, &*member.zone, *stake, *standing), ("g3", "z3", STAKE, Standing::Active));
        assert_eq!((newest_set(&world)[7], world.state.totals().stakes), (8, 8 * STAKE));
        promise.verify(world.schedule()).unwrap();
        assert_eq!(world.order(8, Action::Leave), Err(Rejection::NeedsOwner));
    }
}

#[test]
fn when_all_replace_their_keys_at_once_each_set_keeps_a_quorum_that_is_known_to_live() {
    let mut world = World::owned(LATEST_RULES, 12);
    (0..12).for_each(|old| world.replace(old, 12 + old));
    let mut never_up = world.clone();
    never_up.down.extend(12..24);
    // Each slot posts a checkpoint, which takes a quorum.
    never_up.run(8 * TWO_EPOCHS);

    for _ in 0..20 {
        world.run(TWO_EPOCHS);
    }
    assert_eq!(newest_set(&world), Vec::from_iter(12..24));
    let mut epochs = world.schedule().epochs().chain(never_up.schedule().epochs());
    assert!(epochs.all(|epoch| (0..12).all(|old| epoch.member(old).and(epoch.member(12 + old)).is_none())));
}

/// The ledger has yet to notice the deaths, and the new node stops after its word.
#[test]
fn an_old_key_keeps_its_seat_while_the_quorum_needs_it() {
    let mut world = World::owned(LATEST_RULES, 8);
    for _ in 0..world.state.genesis().epoch_slots {
        world.run(1);
        let mut world = world.clone();
        world.down.extend([0, 1, 8]);
        world.replace(3, 8);
        world.run(TWO_EPOCHS);
        assert_eq!(newest_set(&world), Vec::from_iter(0..8));
    }
}

#[test]
fn a_key_that_nobody_runs_enters_no_set_and_can_be_replaced_again() {
    let mut world = World::owned(LATEST_RULES, 8);
    world.down.insert(3);
    assert_eq!(world.decide(3, replacement(4)), Err(Rejection::Taken("key".into())));
    assert!(says(world.decide(3, replacement(OWNER)), "cannot be a node's"));
    assert_eq!(world.decide(3, replacement(777)), Ok(8));
    world.run(2 * TWO_EPOCHS);
    assert_eq!(newest_set(&world), Vec::from_iter(0..8));
    world.replace(8, 9);
    assert!(world.entry(8).is_none());
    world.run(TWO_EPOCHS);
    assert_eq!((newest_set(&world), world.entry(9).unwrap().stake), (vec![0, 1, 2, 4, 5, 6, 7, 9], STAKE));
}

#[test]
fn a_replaced_key_convicts_only_for_its_own_slots_and_only_as_long_as_a_leaver() {
    let mut world = World::owned(LATEST_RULES, 9);
    world.replace(3, 9);
    world.run_until(|world| world.entry(3).unwrap().unlock_height.is_some());
    let Gateway { end_slot, unlock_height, .. } = *world.entry(3).unwrap();
    assert_eq!(world.order(3, Action::Rejoin), Err(Rejection::NeedsOwner));
    assert_eq!(world.report(&world.false_arms(3, end_slot), THIEF), Err(Rejection::NotRegistered));
    assert_eq!(world.report(&world.false_arms(9, end_slot - 1), THIEF), Err(Rejection::NotRegistered));
    world.run_until(|world| Some(world.state.height() + 1) == unlock_height);
    let proof = world.false_arms(3, end_slot - 1);
    assert_eq!(world.clone().report(&proof, REPORTER), Ok(Outcome::Slashed(3)));
    world.run(2);
    assert_eq!(world.report(&proof, THIEF), Err(Rejection::NotRegistered));
}

#[test]
fn a_liar_cannot_save_its_stake_by_replacing_its_key_before_the_proof_or_after() {
    let mut lie = Lie::in_world(World::owned(LATEST_RULES, 9), 1, 1);
    let mut slower = lie.world.clone();
    slower.report(&lie.proof, REPORTER).unwrap();
    assert_eq!(slower.decide(lie.liar, replacement(9)), Err(Rejection::Slashed));

    lie.world.replace(lie.liar, 9);
    let mut lie = lie.exposed();
    lie.world.restart();
    assert_eq!(lie.claim(&lie.claims(true)), [Ok(lie.liar)]);
    lie.world.run(TWO_EPOCHS);
    let world = &mut lie.world;
    assert!(!newest_set(world).contains(&9) && !newest_set(world).contains(&lie.liar));
    assert_eq!(
        [world.decide(9, withdrawal()), world.decide(9, replacement(10))],
        [const { Err(Rejection::Slashed) }; 2]
    );
    let totals = world.state.totals();
    assert_eq!(
        (totals.stakes, totals.burnt, world.state.balance(&public(REPORTER))),
        (8 * STAKE, STAKE / 2, STAKE / 20)
    );
    assert_eq!(lie.paid_to(0), STAKE / 100);
    lie.world.idle_until(lie.world.state.height() + 3 * crate::world::DAY_BLOCKS);
    assert_eq!(lie.world.state.totals().pools, 0);
}

#[test]
fn a_liar_that_reports_its_other_key_first_still_pays_its_victims_in_full_in_both_windows() {
    for (lies, reported) in [(9, 3), (3, 9)] {
        let mut world = World::owned(LATEST_RULES, 9);
        world.replace(3, 9);
        world.run_until(|world| world.leader(world.now + 1) == lies);
        let mut lie = Lie::in_world(world, 2, 2);
        lie.world.run_until(|world| newest_set(world).contains(&9));
        let first_slot = lie.world.entry(reported).unwrap().first_slot.unwrap();
        let decoy = lie.world.false_arms(reported, first_slot + 1);
        assert_eq!(lie.world.report(&decoy, THIEF), Ok(Outcome::Slashed(reported)));
        lie.world.run(3);
        assert_eq!(lie.world.entry(lies).unwrap().standing, Standing::Slashed);
        for victim in [1, 0] {
            assert!(matches!(lie.fate(&lie.loser), Fate::Claimable { .. }));
            assert_eq!(lie.claim(&lie.claims(true)[victim..=victim]), [Ok(reported)]);
            lie.world.run(12);
        }
        lie.world.idle_until(lie.world.state.height() + crate::world::DAY_BLOCKS);
        assert_eq!([lie.paid_to(0), lie.paid_to(1)], [STAKE / 100; 2]);
    }
}

#[test]
fn replacing_a_key_and_leaving_unlock_the_stake_no_sooner_than_leaving_does() {
    let unlocked_at = |orders: &[OwnerAction]| {
        let mut world = World::owned(LATEST_RULES, 10);
        let id = orders.iter().fold(3, |id, action| world.decide(id, action.clone()).unwrap());
        if id != 3 {
            world.start(id);
        }
        world.run_until(|world| world.clone().decide(id, withdrawal()).is_ok());
        assert_eq!((newest_set(&world).len(), world.entry(id).unwrap().unlock_height), (9, Some(world.state.height())));
        world.state.height()
    };
    let plain = unlocked_at(&[OwnerAction::Leave]);
    assert_eq!(unlocked_at(&[OwnerAction::Leave, replacement(10)]), plain);
    assert_eq!(unlocked_at(&[replacement(10), OwnerAction::Leave]), plain);
}

#[test]
fn one_stake_answers_for_three_replaced_keys_at_most() {
    let mut world = World::owned(LATEST_RULES, 12);
    let terms = Terms { claim_blocks: 100, ..world.schedule().newest_terms() };
    (0..12).for_each(|id| _ = world.decide(id, OwnerAction::Adopt(terms.clone())).unwrap());
    world.run(TWO_EPOCHS);
    for new in 12..15 {
        world.replace(new - 1, new);
        world.run_until(|world| newest_set(world).contains(&new));
    }
    assert!(matches!(world.decide(14, replacement(15)), Err(Rejection::TooMany(_))));
    join(&mut world, 15);
}

#[test]
fn a_stake_has_one_vote_all_through_a_replacement() {
    let mut world = World::owned(LATEST_RULES, 9);
    let vote = OwnerAction::Adopt(Terms { stake: 2 * STAKE, ..world.schedule().newest_terms() });
    world.decide(3, vote.clone()).unwrap();
    world.replace(3, 9);
    world.replace(4, 10);
    world.decide(10, vote).unwrap();
    world.run(2);
    let voters = |world: &World| world.state.adoption().votes[0].1.join(" ");
    assert_eq!(voters(&world), "g3 g4");
    world.run_until(|world| newest_set(world).ends_with(&[9, 10]));
    assert_eq!(voters(&world), "g3 g4");
}

#[test]
fn a_charge_for_the_old_keys_slot_is_paid_from_the_stake_and_locks_it() {
    let mut case = SignOff::in_world(World::owned(LATEST_RULES, 24), 7);
    case.world.replace(case.absent[0], 24);
    let mut case = case.claimed(7);
    case.world.decide(24, OwnerAction::Leave).unwrap();
    case.world.run(4 * TWO_EPOCHS);
    assert_eq!(case.world.decide(24, withdrawal()), Err(Rejection::Locked));
    case.world.idle_until(case.late_end());
    case.world.decide(24, withdrawal()).unwrap();
    assert_eq!(case.world.state.balance(&public(OWNER)), STAKE - STAKE / 100);
}

/// What the ledger credits to the reporter of one equivocation, and to the senders of so many losing promises that they empty the first payment.
fn paid_for_a_lie(reporter: u32, sender: fn(u32) -> u32) -> [u64; 2] {
    let mut lie = Lie::in_world(World::owned(LATEST_RULES, 9), 0, 1);
    lie.world.report(&lie.proof, reporter).unwrap();
    lie.world.run(3);
    for senders in [0..1_800, 1_800..3_600] {
        let lost = Vec::from_iter(senders.map(|n| lie.world.transaction(sender(n), n.into())));
        let parent = *lie.world.log.iter().find(|it| it.id().hash == lie.loser.header().parent).unwrap().header();
        lie.loser = lie.world.fragment(parent.slot, &parent, &lost);
        assert_eq!(lie.claim(&lie.claims(false)).into_iter().find(Result::is_err), None);
    }
    lie.world.run(4);
    let balance = |account| lie.world.state.balance(&public(account));
    [balance(reporter), std::collections::BTreeSet::from_iter((0..3_600).map(sender)).into_iter().map(balance).sum()]
}

/// The ledger is never told whose the accounts are. A thief makes 3,600 and gets what as many strangers are owed, so no rule can pay it less
/// and them the same. With one account it gets no more.
#[test]
fn a_thief_collects_exactly_what_a_reporter_and_real_victims_are_owed() {
    let owed = [STAKE / 20, 3_600 * (STAKE / 10_000)];
    assert_eq!(paid_for_a_lie(crate::world::REPORTER, |n| crate::slashing::VICTIMS + n), owed);
    assert_eq!(paid_for_a_lie(crate::slashing::VICTIMS - 1, |_| crate::slashing::VICTIMS), owed);
}

/// Expected to fail. The victim's account is the thief's own, and nothing shows that.
#[test]
#[should_panic(expected = "the thief has collected")]
fn a_thief_with_a_nodes_key_gains_nothing() {
    let mut lie = Lie::in_world(World::owned(LATEST_RULES, 9), 1, 1);
    lie.world.report(&lie.proof, THIEF).unwrap();
    lie.world.run(3);
    lie.claim(&lie.claims(false));
    lie.world.run(4);
    assert_eq!(lie.world.entry(lie.liar).unwrap().stake, 0);
    assert!(lie.paid_to(0) == 0, "the thief has collected {}", lie.paid_to(0));
}

//! What a sign-off costs the witnesses that it did without.

use std::sync::Arc;

use tidewater_inbox::{Action, Charge, Claim, Fate, Outcome, Rejection, Standing};
use tidewater_rules::{
    ArmVote, Basis, FinalOpening, Fragment, GatewayId, LostPromise, Offence, Opening, Seal, Slot, VoteKind,
};

use crate::{
    membership::newest_set,
    slashing::VICTIMS,
    world::{DAY_BLOCKS, REPORTER, STAKE, World, key, public},
};

const GATEWAYS: u32 = 24;

/// A fragment was saved, and the next slot took over without any of its receipts' signers.
pub struct SignOff {
    pub world: World,
    pub absent: Vec<GatewayId>,
    claims: Vec<Claim>,
    takeover: FinalOpening,
}

impl SignOff {
    fn new(version: u32, victims: u32) -> SignOff {
        SignOff::in_world(World::of_version(version, GATEWAYS), victims)
    }

    pub fn in_world(world: World, victims: u32) -> SignOff {
        SignOff::after(world, victims, |_, _, _| {})
    }

    /// `meanwhile` is given the lost fragment and its receipts' signers, before the takeover.
    fn after(mut world: World, victims: u32, meanwhile: fn(&mut World, &Arc<Fragment>, &[GatewayId])) -> SignOff {
        world.run(1);
        let (slot, kept) = (world.now, world.log[world.log.len() - 1].clone());
        let entries = |first: u32| Vec::from_iter((0..victims).map(|n| world.transaction(first + n, slot.0)));
        let lost = world.fragment(slot, kept.header(), &entries(VICTIMS));
        let absent = Vec::from_iter(world.certificate(VoteKind::Receipt, &lost).votes().map(|vote| vote.signer));
        let floor = world.certificate(VoteKind::Checkpoint, &kept);
        let seal = |id| {
            let seal =
                Seal { signed_off_below: slot + 1, armed: vec![slot], ..Seal::blank(slot + 1, id, floor.clone()) };
            Arc::new(seal.sign(&world.chain, &key(id)))
        };
        let seals = (0..GATEWAYS).filter(|id| !absent.contains(id)).map(seal).collect();
        let opening = Opening::new(Vec::new(), Basis::Takeover { floor, seals });
        let (leader, opens) = (key(world.leader(slot + 1)), Some((slot + 1, opening.clone())));
        let next = Fragment::sign(&world.chain, &leader, kept.header(), opens, entries(100).iter().collect(), false);
        let next = Arc::new(next);
        meanwhile(&mut world, &lost, &absent);
        world.idle(1);
        world.log.push(next.clone());
        world.run(3);
        let claims = world.claims(&lost, &world.backing(VoteKind::Receipt, &lost), &next);
        let backing = claims[0].winner.clone().unwrap().backing;
        SignOff { world, absent, claims, takeover: FinalOpening { header: *next.header(), backing, opening } }
    }

    fn proof(&self, witness: GatewayId) -> Offence {
        let Claim { promise, winner, .. } = self.claims[0].clone();
        let loss = Box::new(LostPromise { saved: promise, winner: winner.unwrap() });
        Offence::SignedOff { witness, loss, takeover: Box::new(self.takeover.clone()) }
    }

    fn report(&mut self, witness: GatewayId) -> Result<Outcome, Rejection> {
        self.world.report(&self.proof(witness), REPORTER)
    }

    /// Reports the sign-off, and claims for the first `prompt` victims.
    pub fn claimed(mut self, prompt: usize) -> SignOff {
        self.report(self.absent[0]).unwrap();
        assert!(self.world.claim(&self.claims[..prompt]).iter().all(Result::is_ok));
        self
    }

    fn convict(&mut self, liar: GatewayId) {
        let arm = |slot| ArmVote::sign(&self.world.chain, &key(liar), liar, slot, Slot(0));
        let proof = Offence::ConflictingArms { armed: arm(Slot(1)), denial: arm(Slot(2)) };
        assert_eq!(self.world.report(&proof, liar), Ok(Outcome::Slashed(liar)));
    }

    fn charge(&self) -> &Charge {
        self.world.state.charges().last().unwrap()
    }

    pub fn late_end(&self) -> u64 {
        self.charge().closes_height.unwrap() + DAY_BLOCKS
    }

    fn costs(&self) -> Vec<u64> {
        self.absent.iter().map(|id| STAKE - self.world.state.gateway_of(&public(*id)).unwrap().stake).collect()
    }

    fn paid_to(&self, victim: u32) -> u64 {
        self.world.state.balance(&public(VICTIMS + victim))
    }

    fn fate(&self, victim: usize) -> Fate {
        let Claim { promise, winner, .. } = &self.claims[victim];
        self.world.fate(promise, winner.as_ref().map(|winner| winner.id))
    }
}

#[test]
fn the_absent_witnesses_share_what_the_victims_are_due_and_nothing_is_burnt() {
    let mut case = SignOff::new(3, 14);
    assert_eq!(case.fate(0), Fate::Lost);
    assert_eq!(case.world.claim(&case.claims[..1]), [Err(Rejection::NobodySlashed)]);
    assert_eq!(case.report(case.absent[3]), Ok(Outcome::Charged(Slot(1))));
    assert_eq!(case.report(case.absent[4]), Err(Rejection::Slashed));
    case.world.run(4);
    let (gateway, closes_height) = (case.absent[0], case.charge().closes_height);
    assert_eq!(case.fate(0), Fate::Claimable { gateway, closes_height });
    assert_eq!(case.world.claim(&case.claims), vec![Ok(gateway); 14]);
    case.world.restart();
    case.world.run(60);
    assert_eq!(case.fate(0), Fate::Paid { gateway, amount: STAKE / 100 });
    assert!(case.absent.iter().all(|id| newest_set(&case.world).contains(id)));

    case.world.idle_until(case.late_end());
    assert!((0..14).all(|victim| case.paid_to(victim) == STAKE / 100));
    assert_eq!(case.costs(), [2 * STAKE / 100; 7]);
    let state = &case.world.state;
    assert_eq!((state.totals().burnt, state.slashings().count(), state.balance(&public(REPORTER))), (0, 0, 0));
    assert!(state.gateways().all(|gateway| gateway.standing == Standing::Active));
    assert_eq!(case.report(gateway), Err(Rejection::WindowClosed));
}

#[test]
fn however_many_victims_come_and_whenever_the_witnesses_pay_one_pool_at_most() {
    let mut case = SignOff::new(3, 196).claimed(151);
    case.world.run(8);
    assert!((0..151).all(|victim| case.paid_to(victim) == STAKE * 36 / 100 / 151));
    assert_eq!(case.fate(151), Fate::Claimable { gateway: case.absent[0], closes_height: Some(case.late_end()) });
    assert!(case.world.claim(&case.claims[151..]).iter().all(Result::is_ok));
    case.world.idle_until(case.late_end());
    assert!((151..196).all(|victim| (STAKE / 500..case.paid_to(0)).contains(&case.paid_to(victim))));
    let (costs, paid) = (case.costs(), (0..196).map(|victim| case.paid_to(victim)).sum::<u64>());
    assert!(paid <= STAKE * 45 / 100 && paid == costs.iter().sum::<u64>() && paid == case.charge().paid);
    assert!(costs.iter().all(|cost| cost.abs_diff(paid / 7) <= 2), "{costs:?}");
}

#[test]
fn the_rest_of_a_charged_stake_is_locked_until_the_late_window_ends() {
    let mut case = SignOff::new(3, 7).claimed(7);
    let leaver = case.absent[0];
    case.world.order(leaver, Action::Leave).unwrap();
    case.world.run(90);
    assert_eq!(case.world.state.gateway_of(&public(leaver)).unwrap().unlock_height, Some(case.late_end()));
    case.world.idle_until(case.late_end() - 1);
    assert_eq!(case.world.order(leaver, Action::Withdraw), Err(Rejection::Locked));
    case.world.idle(2);
    case.world.order(leaver, Action::Withdraw).unwrap();
    assert_eq!(case.world.state.balance(&public(leaver)), STAKE - STAKE / 100);
}

#[test]
fn a_liar_that_first_pays_itself_through_a_charge_still_loses_half_of_its_whole_stake() {
    let mut case = SignOff::new(3, 35).claimed(35);
    case.world.run(8);
    case.world.restart();
    case.convict(case.absent[2]);
    let slashing = case.world.state.slashings().next().unwrap();
    let parts = [slashing.stake, slashing.burnt, slashing.reward, slashing.pool];
    assert_eq!(parts, [95, 50, 5, 40].map(|percent| STAKE / 100 * percent));
}

#[test]
fn a_witness_that_turns_out_to_have_lied_pays_in_place_of_the_others() {
    let mut case = SignOff::new(3, 5).claimed(3);
    let liar = case.absent[2];
    case.convict(liar);
    assert_eq!(case.world.claim(&case.claims[3..]), vec![Ok(liar); 2]);
    case.world.run(8);
    assert!((0..5).all(|victim| case.fate(victim) == Fate::Paid { gateway: liar, amount: STAKE / 100 }));
    assert_eq!(case.costs(), [0, 0, STAKE, 0, 0, 0, 0]);
    assert_eq!((case.charge().claims, case.world.state.slashings().next().unwrap().saved_claims), (0, 5));
}

#[test]
fn no_run_of_sign_offs_takes_more_than_a_pool_from_one_stake() {
    let mut world = World::new(GATEWAYS);
    for _ in 0..24 {
        world = SignOff::in_world(world, 40).claimed(40).world;
    }
    world.run(8);
    assert_eq!(world.state.gateways().map(|gateway| gateway.stake).min(), Some(STAKE * 55 / 100));
    assert_eq!(world.state.totals().burnt, 0);
}

#[test]
fn an_old_chain_charges_too_and_lets_the_stakes_go_after_its_only_window() {
    let mut case = SignOff::new(2, 2).claimed(1);
    case.world.state = borsh::from_slice(&borsh::to_vec(&case.world.state).unwrap()).unwrap();
    case.world.run(8);
    assert_eq!((case.paid_to(0), case.costs()), (STAKE / 100, vec![STAKE / 500; 5]));
    assert_eq!((case.charge().window(), case.world.state.slashings().count()), (None, 0));
    assert_eq!(case.world.claim(&case.claims[1..]), [Err(Rejection::WindowClosed)]);
}

#[test]
fn a_sign_off_that_an_earlier_release_stored_still_slashes() {
    let mut case = SignOff::new(2, 1);
    let offender = case.absent[0];
    let (offence, reporter) = (Arc::new(case.proof(offender)), public(REPORTER));
    let stored = borsh::to_vec(&(3u8, offender, offence, reporter)).unwrap();
    assert_eq!(case.world.apply(borsh::from_slice(&stored).unwrap()), Ok(Outcome::Slashed(offender)));
    assert_eq!(case.costs(), [STAKE, 0, 0, 0, 0]);
}

/// Its seal may have moved on to later slots, or a lying leader and its witnesses may have left it out.
#[test]
fn a_witness_that_brought_the_lost_fragment_to_the_sign_off_is_not_charged() {
    let mut case = SignOff::after(World::new(GATEWAYS), 1, |world, lost, absent| {
        world.order_as_quorum(Slot(1));
        world.bring_witnessed(absent[0], std::slice::from_ref(lost)).unwrap();
        world.wait_out_grace();
    });
    assert_eq!(case.report(case.absent[0]), Ok(Outcome::Charged(Slot(1))));
    assert_eq!(Vec::from_iter(case.charge().witnesses.iter().map(|share| share.gateway)), case.absent[1..]);
}

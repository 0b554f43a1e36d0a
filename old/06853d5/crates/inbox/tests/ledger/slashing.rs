use std::sync::Arc;

use tidewater_inbox::{Action, Claim, Fate, Outcome, Query, Rejection, Request, Slashing};
use tidewater_rules::{ArmVote, Backing, Fragment, GatewayId, Offence, Transaction, VoteKind};

use crate::{
    membership::{join, newest_set},
    world::{REPORTER, STAKE, World, key, promise, public, registration},
};

/// Victim `n` has key `VICTIMS + n`.
const VICTIMS: u32 = 10_000;

/// The leader of slot 1 has signed a rival to the fragment that will settle.
pub struct Lie {
    pub world: World,
    liar: GatewayId,
    winner: Arc<Fragment>,
    loser: Arc<Fragment>,
    pub proof: Offence,
}

impl Lie {
    pub fn new(settling: u64, victims: u32) -> Lie {
        let mut world = World::new(9);
        world.idle(1);
        let opening = world.extend(&[]);
        let winner = world.extend(&Vec::from_iter((0..settling).map(|n| world.transaction(100, n))));
        let lost = Vec::from_iter((0..victims).map(|n| world.transaction(VICTIMS + n, 0)));
        let loser = world.fragment(1, opening.header(), &lost);
        let proof = Offence::ConflictingHeaders(*winner.header(), *loser.header());
        Lie { liar: world.leader(1), world, winner, loser, proof }
    }

    /// Slashes the liar and settles its slot.
    pub fn exposed(mut self) -> Lie {
        assert_eq!(self.world.report(&self.proof, REPORTER), Ok(Outcome::Slashed(self.liar)));
        self.world.run(3);
        self
    }

    pub fn claims(&self, saved: bool) -> Vec<Claim> {
        let backing = if saved { self.world.backing(VoteKind::Receipt, &self.loser) } else { Backing::None };
        self.world.claims(&self.loser, &backing, &self.winner)
    }

    pub fn claim(&mut self, claims: &[Claim]) -> Vec<Result<GatewayId, Rejection>> {
        let Ok(Outcome::Claims(verdicts)) = self.world.request(Request::Claims(claims.to_vec())) else { panic!() };
        verdicts
    }

    fn slashing(&self) -> &Slashing {
        self.world.state.slashings().next().unwrap()
    }

    fn paid_to(&self, victim: u32) -> u64 {
        self.world.state.balance(&public(VICTIMS + victim))
    }

    /// The fate of a fragment's first entry, found as a client would.
    fn fate(&self, fragment: &Fragment) -> Fate {
        let (state, promise) = (&self.world.state, promise(fragment, 0, Backing::None));
        let block = state.block().unwrap();
        let read = |query| state.answer(&query).unwrap().verify(&query, block).unwrap();
        let (slashings, claims) = (read(Query::SLASHINGS).slashings, read(Query::claim(promise.id, 1)).claims);
        let settled_id = (block.settled > 0).then(|| self.winner.entries().ids()[0]);
        Fate::of(state.schedule(), &promise, block, settled_id, &slashings, claims.first()).unwrap()
    }
}

#[test]
fn a_victim_follows_its_promise_from_pending_to_paid() {
    let mut lie = Lie::new(2, 2);
    let gateway = lie.liar;
    lie.world.idle(1);
    assert_eq!(lie.fate(&lie.loser), Fate::Pending);
    lie.world.run(3);
    assert_eq!((lie.fate(&lie.loser), lie.fate(&lie.winner)), (Fate::Lost, Fate::Settled));
    assert_eq!(lie.claim(&lie.claims(false)[..1]), [Err(Rejection::NobodySlashed)]);
    lie = lie.exposed();
    let closes_height = Some(lie.world.state.height() + 2);
    assert_eq!(lie.fate(&lie.loser), Fate::Claimable { gateway, closes_height });
    assert_eq!(lie.claim(&lie.claims(false)[..1]), [Ok(gateway)]);
    lie.world.run(2);
    assert_eq!((lie.fate(&lie.loser), lie.paid_to(0)), (Fate::Claimed { gateway, closes_height }, 0));
    lie.world.run(2);
    assert_eq!((lie.fate(&lie.loser), lie.paid_to(0)), (Fate::Paid { gateway, amount: 100_000 }, 100_000));
    assert_eq!(lie.claim(&lie.claims(true)), [Err(Rejection::AlreadyClaimed), Err(Rejection::WindowClosed)]);
    assert_eq!(lie.world.state.balance(&public(REPORTER)), STAKE / 20);
    assert_eq!(lie.world.state.totals().burnt, STAKE - STAKE / 20 - 100_000);
}

#[test]
fn a_gateway_is_punished_once_whatever_is_replayed() {
    let mut lie = Lie::new(1, 1).exposed();
    let swapped = Offence::ConflictingHeaders(*lie.loser.header(), *lie.winner.header());
    let arm = |slot, previous| ArmVote::sign(&lie.world.chain, &key(lie.liar), lie.liar, slot, previous);
    for proof in [lie.proof.clone(), swapped, Offence::ConflictingArms { armed: arm(2, 1), denial: arm(3, 1) }] {
        assert_eq!(lie.world.report(&proof, REPORTER), Err(Rejection::Slashed));
    }
    assert_eq!(lie.world.state.proof(lie.liar).map(|proof| &**proof), Some(&lie.proof));
}

#[test]
fn a_claim_is_paid_once_and_a_saved_promise_replaces_a_signed_one() {
    let mut lie = Lie::new(1, 1).exposed();
    let (signed, saved) = (lie.claims(false).remove(0), lie.claims(true).remove(0));
    let (paid, repeat) = (Ok(lie.liar), Err(Rejection::AlreadyClaimed));
    let verdicts = lie.claim(&[signed.clone(), signed.clone(), saved.clone(), saved, signed]);
    assert_eq!(verdicts, [paid.clone(), repeat.clone(), paid, repeat.clone(), repeat]);
    lie.world.run(10);
    assert_eq!((lie.paid_to(0), lie.slashing().paid, lie.slashing().signed_claims), (STAKE / 100, STAKE / 100, 0));
}

#[test]
fn a_liar_that_reports_itself_and_floods_the_pool_loses_half_and_cannot_dilute_saved_promises() {
    let mut lie = Lie::new(2_000, 2);
    lie.world.report(&lie.proof, lie.liar).unwrap();
    lie.world.run(3);
    let mut claims = vec![lie.claims(true).remove(0), lie.claims(false).remove(1)];
    for round in 0..3 {
        let own = Vec::from_iter((0..2_000).map(|n| lie.world.transaction(lie.liar, round * 2_000 + n)));
        let flood = lie.world.fragment(1, lie.world.log[0].header(), &own);
        claims.extend(lie.world.claims(&flood, &Backing::None, &lie.winner));
    }
    assert_eq!(
        lie.world.request(Request::Claims(claims.clone())).map(drop),
        Err(Rejection::TooMany("claims in one request".into()))
    );
    assert!(claims.chunks(4_096).all(|chunk| lie.claim(chunk).iter().all(Result::is_ok)));
    lie.world.run(4);
    assert_eq!((lie.paid_to(0), lie.paid_to(1)), (STAKE / 100, STAKE * 44 / 100 / 6_001));
    assert!(lie.world.state.balance(&public(lie.liar)) < STAKE / 2);
}

#[test]
fn saved_promises_share_a_pool_that_runs_short_and_leave_nothing_for_signed_ones() {
    let mut lie = Lie::new(91, 91).exposed();
    lie.claim(&lie.claims(false)[90..]);
    lie.claim(&lie.claims(true)[..90]);
    lie.world.run(4);
    assert!((0..90).all(|victim| lie.paid_to(victim) == STAKE / 200));
    assert_eq!(lie.paid_to(90), 0);
}

#[test]
fn leaving_at_once_is_no_escape() {
    let mut lie = Lie::new(1, 1);
    lie.world.order(lie.liar, Action::Leave).unwrap();
    lie.world.run(60);
    assert!(!newest_set(&lie.world).contains(&lie.liar));
    assert_eq!(lie.world.order(lie.liar, Action::Withdraw), Err(Rejection::Locked));
    lie = lie.exposed();
    lie.world.run(20);
    for action in [Action::Withdraw, Action::Rejoin] {
        assert_eq!(lie.world.order(lie.liar, action), Err(Rejection::Slashed));
    }
    assert_eq!(lie.world.state.balance(&public(lie.liar)), 0);
}

#[test]
fn slashed_gateways_leave_the_schedule_as_far_as_its_size_allows() {
    let mut lie = Lie::new(1, 1).exposed();
    let second = (lie.liar + 1) % 9;
    let arm = |slot| ArmVote::sign(&lie.world.chain, &key(second), second, slot, 0);
    lie.world.report(&Offence::ConflictingArms { armed: arm(1), denial: arm(2) }, REPORTER).unwrap();
    let liars = |lie: &Lie| newest_set(&lie.world).iter().filter(|id| [lie.liar, second].contains(id)).count();
    lie.world.run(16);
    assert_eq!((newest_set(&lie.world).len(), liars(&lie)), (8, 1));
    join(&mut lie.world, 9);
    lie.world.run(16);
    assert_eq!((newest_set(&lie.world).len(), liars(&lie)), (8, 0));
}

#[test]
fn old_votes_do_not_convict_a_key_under_its_new_id() {
    let mut world = World::new(9);
    world.order(8, Action::Leave).unwrap();
    world.run(70);
    world.order(8, Action::Withdraw).unwrap();
    world.order(8, registration(8)).unwrap();
    while world.schedule().member(9).is_none() {
        world.run(1);
    }
    for id in [8, 9] {
        let arm = |slot| ArmVote::sign(&world.chain, &key(8), id, slot, 0);
        let proof = Offence::ConflictingArms { armed: arm(1), denial: arm(2) };
        assert_eq!(world.report(&proof, REPORTER), Err(Rejection::NotRegistered));
    }
}

#[test]
fn the_window_waits_for_settlement() {
    let mut lie = Lie::new(1, 1);
    lie.world.report(&lie.proof, REPORTER).unwrap();
    lie.world.idle(100);
    assert_eq!(lie.slashing().closes_height, None);
    lie.world.run(3);
    assert_eq!(lie.claim(&lie.claims(false)), [Ok(lie.liar)]);
}

#[test]
fn a_promise_past_the_end_of_an_idle_log_is_claimed_without_a_winner() {
    let mut lie = Lie::new(1, 2);
    let vacant = Claim {
        promise: promise(&lie.loser, 1, Backing::None),
        transaction: lie.loser.entries().transactions().last().unwrap().bytes().to_vec(),
        winner: None,
    };
    lie.world.idle(1);
    assert_eq!(lie.claim(std::slice::from_ref(&vacant)), [Err(Rejection::NotSettled)]);
    lie = lie.exposed();
    assert_eq!(lie.claim(&[vacant]), [Ok(lie.liar)]);
}

#[test]
fn a_slashed_witness_pays_for_a_saved_promise_that_it_vouched_for() {
    let mut lie = Lie::new(1, 1);
    let witness = lie.world.certificate(VoteKind::Receipt, &lie.loser).signatures[0].0;
    let [low, high] = [&lie.winner, &lie.loser].map(|fragment| lie.world.vote(witness, VoteKind::Receipt, fragment));
    lie.world.report(&Offence::ConflictingReceipts { low, high, fork: Box::default() }, REPORTER).unwrap();
    lie.world.run(3);
    assert_eq!(lie.claim(&lie.claims(false)), [Err(Rejection::NobodySlashed)]);
    assert_eq!(lie.claim(&lie.claims(true)), [Ok(witness)]);
    lie = lie.exposed();
    assert_eq!(lie.claim(&lie.claims(true)), [Err(Rejection::AlreadyClaimed)]);
}

#[test]
fn false_claims_are_refused_one_by_one() {
    let mut lie = Lie::new(2, 2).exposed();
    let [good, other] = &lie.claims(false)[..] else { panic!() };
    let kept = lie.world.claims(&lie.winner, &Backing::None, &lie.winner).remove(0);
    let mut unsigned = good.transaction.clone();
    unsigned[20] ^= 1;
    let invented = lie.world.fragment(1, lie.world.log[0].header(), &[Transaction::parse(unsigned.into()).unwrap()]);
    let mut forged = good.clone();
    forged.promise.fragment.signature = lie.winner.header().signature;
    let claims = [
        Claim { winner: None, ..kept.clone() },
        Claim { winner: other.winner.clone(), ..good.clone() },
        Claim { winner: Some(kept.promise.clone()), ..good.clone() },
        Claim { transaction: other.transaction.clone(), ..good.clone() },
        lie.world.claims(&invented, &Backing::None, &lie.winner).remove(0),
        forged,
        kept,
        good.clone(),
    ];
    let accepted: Vec<bool> = lie.claim(&claims).iter().map(Result::is_ok).collect();
    assert_eq!(accepted, [false, false, false, false, false, false, false, true]);
}

#[test]
fn a_paid_slashing_is_forgotten_in_the_end_and_stays_unrepeatable() {
    let mut lie = Lie::new(1, 1).exposed();
    lie.claim(&lie.claims(false));
    lie.world.run(30);
    lie.world.idle(14_400);
    let state = &lie.world.state;
    assert_eq!((state.slashings().count(), state.claims().count(), state.gateways().count()), (0, 0, 8));
    assert_eq!(lie.world.report(&lie.proof, REPORTER), Err(Rejection::NotRegistered));
    assert_eq!(lie.claim(&lie.claims(false)), [Err(Rejection::NobodySlashed)]);
}

//! The day that holders have after a slashing's first window.

use tidewater_rules::Slot;

use tidewater_inbox::{Command, Fate, Outcome, Rejection, Request};

use crate::{
    slashing::Lie,
    world::{DAY_BLOCKS, STAKE},
};

/// The first `prompt` of these victims have been paid for saved promises. Gives the block that ends the late window.
fn after_first_window(victims: u32, prompt: usize) -> (Lie, u64) {
    let mut lie = Lie::new(victims.into(), victims).exposed();
    lie.claim(&lie.claims(true)[..prompt]);
    lie.world.run(4);
    assert!(lie.slashing().closed);
    let end = lie.slashing().closes_height.unwrap() + DAY_BLOCKS;
    (lie, end)
}

#[test]
fn a_holder_who_comes_on_the_last_block_of_the_day_is_paid_and_then_the_rest_is_burnt() {
    let (mut lie, end) = after_first_window(3, 0);
    let (gateway, closes_height) = (lie.liar, Some(end));
    let (saved, signed) = (lie.claims(true), lie.claims(false));
    assert_eq!(lie.fate(&lie.loser), Fate::Claimable { gateway, closes_height });
    assert_eq!(lie.claim(&saved[..1]), [Ok(gateway)]);
    lie.world.idle_until(end - 1);
    assert_eq!((lie.fate(&lie.loser), lie.paid_to(0)), (Fate::Claimed { gateway, closes_height }, 0));
    assert_eq!(lie.claim(&signed[1..2]), [Ok(gateway)]);
    lie.world.restart();
    lie.world.idle(2);
    assert_eq!(lie.fate(&lie.loser), Fate::Paid { gateway, amount: STAKE / 100 });
    assert_eq!(lie.claim(&saved[1..]), [Err(Rejection::WindowClosed), Err(Rejection::WindowClosed)]);
    assert_eq!(lie.claim(&signed[1..2]), [Err(Rejection::AlreadyClaimed)]);
    assert_eq!([0, 1, 2].map(|victim| lie.paid_to(victim)), [STAKE / 100, STAKE / 10_000, 0]);
    assert_eq!(lie.world.state.totals().burnt, STAKE - STAKE / 20 - STAKE / 100 - STAKE / 10_000);
}

#[test]
fn late_holders_get_no_more_than_prompt_ones_and_share_a_reserve_that_runs_short() {
    // Ninety prompt claims get 0.4% of the stake each, and leave 9%.
    for (late, share) in [(1, STAKE / 250), (45, STAKE / 500)] {
        let (mut lie, end) = after_first_window(90 + late, 90);
        let verdicts = lie.claim(&lie.claims(true));
        assert!(verdicts[..90].iter().all(|verdict| *verdict == Err(Rejection::AlreadyClaimed)));
        lie.world.restart();
        lie.world.idle_until(end);
        assert!((0..90).all(|victim| lie.paid_to(victim) == STAKE / 250));
        assert!((90..90 + late).all(|victim| lie.paid_to(victim) == share));
    }
}

#[test]
fn evidence_lasts_a_day_of_blocks_and_a_record_outlasts_it() {
    let (mut lie, end) = after_first_window(2, 1);
    // The replicas take old epochs from their archives.
    let archived = lie.world.schedule().clone();
    let [paid, late] = [0, 1].map(|n| Request::Claims(vec![lie.claims(true).remove(n)]).check(&archived).unwrap());
    let verdict = |verdict| Ok(Outcome::Claims(vec![verdict]));
    let settle_and_wait_until = |lie: &mut Lie, height| {
        lie.world.run(2);
        lie.world.idle_until(height);
    };
    // The set drops the liar only while the chain runs.
    lie.world.run(16);
    lie.world.idle_until(DAY_BLOCKS - 10);
    settle_and_wait_until(&mut lie, end - 1);
    assert!(lie.world.schedule().epoch(Slot(1)).is_err() && lie.world.state.oldest_evidence_slot() == Slot(0));
    assert_eq!(lie.world.apply(late), verdict(Ok(lie.liar)));

    settle_and_wait_until(&mut lie, 2 * DAY_BLOCKS - 1);
    assert_eq!(lie.world.apply(paid.clone()), verdict(Err(Rejection::AlreadyClaimed)));
    lie.world.restart();
    lie.world.idle(2);
    let state = &lie.world.state;
    assert_eq!((state.slashings().count(), state.claims().count(), state.gateways().count()), (0, 0, 8));
    assert_eq!(lie.world.apply(paid), verdict(Err(Rejection::UnknownSlot(Slot(1)))));
    assert_eq!([0, 1].map(|victim| lie.paid_to(victim)), [STAKE / 100; 2]);
}

#[test]
fn a_saved_promise_is_paid_in_full_and_no_more_though_it_was_paid_as_a_signed_one_first() {
    let mut lie = Lie::new(1, 1).exposed();
    let (gateway, saved) = (lie.liar, lie.claims(true));
    let winner = saved[0].winner.as_ref().map(|winner| winner.id);
    let fate = |lie: &Lie| lie.world.fate(&saved[0].promise, winner);
    assert_eq!(lie.claim(&lie.claims(false)), [Ok(gateway)]);
    lie.world.run(2);
    assert!(matches!(fate(&lie), Fate::Claimable { .. }));
    lie.world.run(2);
    let end = lie.slashing().closes_height.unwrap() + DAY_BLOCKS;
    assert_eq!((fate(&lie), lie.paid_to(0)), (Fate::Claimable { gateway, closes_height: Some(end) }, STAKE / 10_000));

    // A stored refusal stays one on replay.
    let Ok(Command::Claims(losses)) = Request::Claims(saved.clone()).check(lie.world.schedule()) else { panic!() };
    let refusal = Outcome::Claims(vec![Err(Rejection::AlreadyClaimed)]);
    assert_eq!(lie.world.apply(Command::ClaimsRaisingUnpaid(losses)), Ok(refusal));

    assert_eq!([lie.claim(&saved), lie.claim(&saved)], [[Ok(gateway)], [Err(Rejection::AlreadyClaimed)]]);
    lie.world.restart();
    lie.world.idle_until(end);
    assert_eq!(fate(&lie), Fate::Paid { gateway, amount: STAKE / 100 });
    assert_eq!((lie.paid_to(0), lie.slashing().paid), (STAKE / 100, STAKE / 100));
}

#[test]
fn a_promise_is_not_called_claimable_once_its_evidence_is_too_old() {
    let mut lie = Lie::new(1, 1);
    lie.world.run(16);
    let archived = lie.world.schedule().clone();
    let tidewater_inbox::Claim { promise, winner, .. } = lie.claims(false).remove(0);
    let claim = Request::Claims(lie.claims(false)).check(&archived).unwrap();
    let report = Request::Report { offence: lie.proof.clone().into(), reporter: crate::world::public(1) };
    lie.world.idle_until(DAY_BLOCKS - 10);
    lie.world.run(2);
    lie.world.idle_until(DAY_BLOCKS);
    let yesterday = *lie.world.state.block().unwrap();
    lie.world.idle_until(2 * DAY_BLOCKS - 2);
    assert_eq!(lie.world.apply(report.check(&archived).unwrap()), Ok(Outcome::Slashed(lie.liar)));
    for is_in_time in [true, false] {
        lie.world.idle(2);
        let (block, query) = (lie.world.state.block().unwrap(), tidewater_inbox::Query::PENALTIES);
        let penalties = lie.world.state.answer(&query).unwrap().verify(&query, block).unwrap();
        let settled_id = winner.as_ref().map(|winner| winner.id);
        let fate = Fate::of(&archived, &promise, block, settled_id, &penalties, None, Some(&yesterday)).unwrap();
        let is_taken = lie.world.clone().apply(claim.clone()) == Ok(Outcome::Claims(vec![Ok(lie.liar)]));
        assert_eq!((is_taken, fate == Fate::Lost), (is_in_time, !is_in_time));
    }
}

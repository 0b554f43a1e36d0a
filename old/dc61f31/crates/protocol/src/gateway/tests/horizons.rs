//! False answers to a gateway that gave a receipt in slot 1, and has lost its record.
//!
//! Six of eight gateways armed that slot: this one, the leader, two liars and two holders. The other two heard nothing of it.

mod forgotten;

use std::collections::BTreeMap;

use tidewater_rules::{Generation, Invalid, Seal, Vote, walk};
use tidewater_safety::{horizon, horizon_without_record};

use super::*;

const NONCE: u64 = 9;

struct Cast {
    unaware: [GatewayId; 2],
    liars: [GatewayId; 2],
    holders: [GatewayId; 2],
}

fn restarted(votes: Option<Votes>) -> (Rig, Cast) {
    let mut rig = Rig::rejoining();
    let rejoin = Rejoin::new(&rig.base.ctx, NONCE);
    rig.gateway.standing = Standing::Rejoining { rejoin, votes, signed_off_below: Slot(0) };
    let mut rest = (0..8).filter(|id| ![rig.me, rig.leader].contains(id));
    let mut two = || [(); 2].map(|()| rest.next().unwrap());
    let cast = Cast { unaware: two(), liars: two(), holders: two() };
    (rig, cast)
}

impl Rig {
    fn hear_answer(&mut self, from: GatewayId, wished: Slot, generation: Option<Generation>) {
        let (seen, noted, floor) = (Slot(0), Slot(0), self.base.chain.best().clone());
        self.hear(from, Message::Horizon { nonce: NONCE, wished, seen, noted, generation, floor });
    }

    /// The `deniers` say that they never wished for slot 1.
    fn rejoin_by(&mut self, deniers: &[GatewayId], holders: &[GatewayId]) {
        let number = self.base.ctx.ledger.0.published_below.map_or(self.next_generation(), |end| 2 * end.0);
        for serial in 1..6 {
            for &id in deniers.iter().chain(holders) {
                self.hear_answer(id, Slot(holders.contains(&id).into()), None);
                self.hear(id, Message::Presence(Presence { serial, ..Presence::default() }));
            }
            self.gateway.rejoin(&mut self.base);
            (0..8).for_each(|id| self.hear(id, Message::Noted { number }));
            self.base.ctx.now += 1_000 * MS;
        }
    }

    /// They then seal for slot 2 with this gateway. Whether that passes slot 1 as empty, or `None` if it waits for more answers.
    fn hides_the_slot_with(&mut self, deniers: &[GatewayId], holders: &[GatewayId]) -> Option<bool> {
        self.rejoin_by(deniers, holders);
        self.gateway.voter()?;
        let (voter, Base { ctx, chain, .. }) = self.voter();
        let agreed = agreed(ctx, Slot(2));
        voter.seal(ctx, agreed);
        let own = voter.seal_for(ctx, chain, &Witness::default(), Slot(2));
        ctx.synced(u64::MAX);
        let Ok(tidewater_safety::Statement::Seal(own)) = ctx.release(own) else { panic!("it has no seal") };
        let others = Vec::from_iter(deniers.iter().map(|id| Seal::blank(Slot(2), *id, chain.best().clone())));
        let seals = Vec::from_iter(others.iter().chain([&own.seal]));
        match walk::walk(&ctx.schedule, Slot(2), &chain.best().header, &seals) {
            Ok(outcome) => Some(outcome.parent.position.slot == Slot(0)),
            Err(error) => {
                assert_eq!(error, Invalid::from(walk::Unresolved::Quorum(Slot(1))));
                Some(false)
            }
        }
    }
}

#[test]
fn a_leader_and_two_liars_hide_no_slot_from_an_emptied_gateway() {
    for holders_heard in 0..=2 {
        let (mut rig, cast) = restarted(None);
        let deniers = [&cast.unaware[..], &cast.liars, &[rig.leader]].concat();
        let is_hidden = rig.hides_the_slot_with(&deniers, &cast.holders[..holders_heard]);
        assert_eq!(is_hidden, (holders_heard > 0).then_some(false), "{holders_heard}");
    }
}

/// Operators have signed off the slots `below`, of the 100 that were published. Neither holder reaches this gateway.
fn signed_off(below: u64, reaches_the_ledger: bool) -> (Rig, Vec<GatewayId>) {
    let (mut rig, cast) = restarted(None);
    rig.base.ctx.ledger.0.published_below = Some(Slot(100));
    let (fragment, holder) = (rig.saved(&rig.base.chain.held().header, &[]).0.id(), cast.holders[0]);
    let receipt = Vote::sign(rig.base.ctx.schedule.chain(), &key(holder), holder, VoteKind::Receipt, fragment);
    rig.read(Board {
        sign_offs: vec![SignOff { below: Slot(below), floor: rig.base.chain.held_id() }],
        receipts: Vec::from_iter(reaches_the_ledger.then_some(receipt)),
        ..Board::default()
    });
    let deniers = [&cast.unaware[..], &cast.liars, &[rig.leader]].concat();
    (rig, deniers)
}

#[test]
fn after_a_sign_off_liars_hide_no_later_slot_whose_holder_reaches_the_ledger() {
    let (mut rig, deniers) = signed_off(1, true);
    assert_eq!(rig.hides_the_slot_with(&deniers, &[]), None);
}

#[test]
fn after_a_sign_off_liars_hide_no_later_slot_whose_holders_reach_nobody() {
    for below in [1, 99] {
        let ((mut rig, deniers), mut status) = (signed_off(below, false), Status::default());
        assert_eq!(rig.hides_the_slot_with(&deniers, &[]), None);
        rig.gateway.describe(&rig.base, &mut status);
        assert_eq!(status.attendance.remedy, crate::Remedy::SignOff(Slot(99)));
    }
}

#[test]
fn a_sign_off_of_all_that_was_published_lets_it_in_above_all_that_it_can_have_forgotten() {
    let (mut rig, deniers) = signed_off(100, false);
    rig.rejoin_by(&deniers, &[]);
    let voter = rig.gateway.voter().expect("it has rejoined");
    assert_eq!([voter.fit_from(), voter.votes().covers_from], [Slot(100); 2]);
}

/// A peer that was down may still have the number of an earlier empty disk. If that were higher, it would refute this record at the next start.
#[test]
fn a_generation_rises_after_a_sign_off_though_no_answer_shows_the_last() {
    let (mut rig, cast) = restarted(None);
    rig.sign_off(Slot(0));
    rig.hides_the_slot_with(&[&cast.unaware[..], &cast.liars, &cast.holders].concat(), &[]);
    rig.base.ctx.synced(u64::MAX);
    let announced = rig.sent().find_map(|sent| if let Message::Generation(own) = sent { Some(own) } else { None });
    assert_eq!(announced.unwrap().number, rig.next_generation());
}

#[test]
fn a_gateway_on_an_old_folder_does_not_count_the_answer_that_it_gave_itself() {
    let (mut rig, cast) = restarted(Some(Votes::default()));
    let newer = Generation::sign(rig.base.ctx.schedule.chain(), &key(rig.me), 1);
    rig.hear_answer(rig.me, Slot(0), None);
    rig.hear_answer(cast.holders[0], Slot(1), Some(newer));
    rig.hear(cast.holders[0], Message::Presence(Presence::default()));
    for id in [&cast.unaware[..], &cast.liars, &[rig.leader]].concat() {
        rig.hear_answer(id, Slot(0), None);
    }
    for _ in 0..2 {
        rig.gateway.rejoin(&mut rig.base);
        rig.base.ctx.now += 1_000 * MS;
    }
    let Standing::Rejoining { rejoin, .. } = &rig.gateway.standing else { panic!("no quorum has its generation") };
    assert_eq!(rejoin.idle_horizon().map(|horizon| horizon >= Slot(1)), Some(true));
}

/// One of the quorum may have lost its disk, and its wish with it. It must learn of the slot before it answers others.
#[test]
fn an_answer_covers_a_vote_that_was_given_on_the_wishes_of_others() {
    let answer = |rig: &mut Rig| {
        rig.hear(rig.leader, Message::Restarted { nonce: 1 });
        rig.sent().find_map(|sent| if let Message::Horizon { wished, .. } = sent { Some(wished) } else { None })
    };
    for seals in [false, true] {
        let mut rig = Rig::voting();
        let (voter, Base { ctx, .. }) = rig.voter();
        let agreed = agreed(ctx, Slot(1));
        if seals {
            voter.seal(ctx, agreed)
        } else {
            voter.arm(ctx, agreed, None)
        }
        let (mut after_a_crash, _) = restarted(Some(voter.votes().clone()));
        assert_eq!([&mut rig, &mut after_a_crash].map(answer), [Some(Slot(1)); 2], "{seals}");
    }
}

/// Each of seven peers is silent or names one of three slots. Any six gateways may be a quorum that has wished for more than the horizon.
#[test]
fn a_horizon_without_a_record_is_too_low_only_on_four_false_answers() {
    let (rig, _) = restarted(None);
    let ctx = &rig.base.ctx;
    for case in 0..4_u64.pow(7) {
        let said = |(id, place): (GatewayId, u64)| Some((id, Slot(((case >> (2 * place)) % 4).checked_sub(1)?)));
        let answers = BTreeMap::from_iter((0..8).filter(|id| *id != rig.me).zip(0..).filter_map(said));
        assert_eq!(horizon(ctx, Slot(0), &answers).is_some(), answers.len() >= 5, "{answers:?}");
        let Some(taken) = horizon_without_record(ctx, Slot(0), answers.clone()) else {
            assert!(answers.len() < 6, "{answers:?}");
            continue;
        };
        for quorum in (0..=u8::MAX).filter(|quorum| quorum.count_ones() == 6) {
            let deniers = answers.iter().filter(|(id, wish)| quorum & (1 << **id) != 0 && **wish <= taken);
            assert!(deniers.count() >= 4, "{answers:?}");
        }
    }
}

/// They could be the two honest holders of a slot that far ahead.
#[test]
fn two_answers_beyond_belief_keep_an_emptied_gateway_of_eight_out_only_for_the_slots_that_were_published() {
    let (mut rig, cast) = restarted(None);
    for id in [&cast.unaware[..], &cast.holders, &cast.liars, &[rig.leader]].concat() {
        rig.hear_answer(id, Slot(if cast.liars.contains(&id) { 149 } else { 1 }), None);
    }
    let ctx = &mut rig.base.ctx;
    ctx.hear_ledger(crate::LedgerWord { published_below: Some(Slot(100)), ..Default::default() }, ctx.now);
    let Standing::Rejoining { rejoin, .. } = &rig.gateway.standing else { panic!("it votes") };
    let horizon = |running| rejoin.horizon_without_record(ctx, &rig.gateway.roster, Slot(running));
    assert_eq!([1, 98, 99].map(horizon), [None, None, Some(Slot(99))]);
}

/// Expected to fail. It is the price of bearing a third false answer.
#[test]
#[should_panic(expected = "answers beyond belief keep it out")]
fn answers_beyond_belief_keep_no_emptied_gateway_out() {
    let (mut rig, cast) = restarted(None);
    for id in [&cast.unaware[..], &cast.holders, &cast.liars, &[rig.leader]].concat() {
        rig.hear_answer(id, Slot(if cast.liars.contains(&id) { 149 } else { 1 }), None);
    }
    let Standing::Rejoining { rejoin, .. } = &rig.gateway.standing else { panic!("it votes") };
    let horizon = rejoin.horizon_without_record(&rig.base.ctx, &rig.gateway.roster, Slot(1));
    assert_eq!(horizon, Some(Slot(1)), "answers beyond belief keep it out");
}

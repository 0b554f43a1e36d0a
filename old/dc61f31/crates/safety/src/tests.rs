//! What the core refuses, whatever its caller does. The protocol's tests and the simulator cover the rules themselves.

use std::sync::Arc;

use tidewater_rules::{
    Basis, Certificate, Entries, Fragment, GatewayId, Genesis, Member, Opening, Replica, Schedule, SecretKey, Slot,
    Transaction, Votes,
};
use tidewater_time::Moment;

use crate::*;

/// The leader of slot 1 among eight gateways, which has no votes up to `horizon`.
fn leader(horizon: Slot) -> (Core, Chain, Voter) {
    let (key, text) = (|id: GatewayId| SecretKey::from_seed([id as u8; 32]), String::new);
    let member = |id| Member { id, name: text(), key: key(id).public(), zone: text(), address: text(), api: text() };
    let ledger = vec![Replica { name: text(), key: key(99).public(), address: text() }];
    let schedule = Schedule::new(Genesis::new("core", 0, ledger, (0..8).map(member).collect()));
    let chain = Chain::new(Arc::new(Certificate::genesis(schedule.chain())), Moment::START);
    let me = schedule.duty(Slot(1)).unwrap().leader;
    let mut core = Core::new(key(me), schedule, Moment::START);
    core.me = Some(me);
    let voter = Voter::new(&mut core, me, Some(Votes::default()), horizon, Slot(0));
    (core, chain, voter)
}

fn wished_by(core: &Core, ids: &[GatewayId], slot: Slot) -> Option<Agreed> {
    Agreed::among(&core.schedule, Slot(0), ids.iter().map(|id| (*id, slot)))
}

fn open(core: &Core, chain: &Chain, voter: &mut Voter) -> Option<Proposer> {
    let parent = chain.held().header.header;
    voter.open(core, Slot(1), parent, Opening::new(Vec::new(), Basis::Closing(parent)))
}

#[test]
fn only_a_quorum_of_distinct_members_agrees() {
    let (core, ..) = leader(Slot(0));
    for too_few in [&[0, 1, 2, 3, 4][..], &[0, 1, 2, 3, 4, 4], &[0, 1, 2, 3, 4, 0], &[0, 1, 2, 3, 4, 8]] {
        assert!(wished_by(&core, too_few, Slot(2)).is_none(), "{too_few:?}");
    }
    assert_eq!(wished_by(&core, &[0, 1, 2, 3, 4, 7], Slot(2)).map(Agreed::slot), Some(Slot(2)));
}

#[test]
fn a_vote_is_released_only_by_a_sync_that_was_asked_for_after_its_record() {
    let (mut core, _, mut voter) = leader(Slot(0));
    let _wish = voter.highest_wish(&mut core);
    let earlier = core.request_sync().unwrap();
    let agreed = wished_by(&core, &[0, 1, 2, 3, 4, 5], Slot(1)).unwrap();
    assert!(voter.arm(&mut core, agreed, None));
    let vote = voter.arm_vote(&mut core).unwrap();
    let own = core.request_sync().unwrap();
    assert_eq!(core.request_sync(), None);

    core.synced(earlier);
    let vote = core.release(vote).expect_err("its record is not on disk");
    core.synced(own);
    assert!(matches!(core.release(vote), Ok(Statement::Arm(vote)) if vote.slot == Slot(1)));
}

#[test]
fn a_slot_is_opened_once_and_not_after_a_restart() {
    let (core, chain, mut voter) = leader(Slot(0));
    assert_eq!([(); 2].map(|()| open(&core, &chain, &mut voter).is_some()), [true, false]);
    let (core, chain, mut restarted) = leader(Slot(1));
    assert!(open(&core, &chain, &mut restarted).is_none());
}

#[test]
fn a_leader_signs_nothing_after_its_closing_or_its_seal() {
    for closes in [true, false] {
        let (mut core, mut chain, mut voter) = leader(Slot(0));
        let (mut proposer, mut seen) = (open(&core, &chain, &mut voter).unwrap(), Seen::default());
        let draft = proposer.draft(&core, &chain, &mut seen);
        assert!(proposer.extend(&mut core, &mut chain, &voter, &draft, closes, 0).is_some());
        if let Some(agreed) = wished_by(&core, &[0, 1, 2, 3, 4, 5], Slot(2)).filter(|_| !closes) {
            voter.seal(&mut core, agreed);
        }
        assert!(proposer.extend(&mut core, &mut chain, &voter, &draft, false, 0).is_none());
    }
}

#[test]
fn a_forged_entry_is_neither_signed_nor_vouched_for_among_checked_ones() {
    let (mut core, mut chain, mut voter) = leader(Slot(0));
    let (id, user) = (*core.schedule.chain(), SecretKey::from_seed([50; 32]));
    let [checked, unchecked] = [0, 1].map(|nonce| Transaction::sign(&id, &user, nonce, Slot(5), b"pay").unwrap());
    let mut forged = checked.bytes().to_vec();
    forged[41] ^= 1;
    let offered = [checked, Transaction::parse(forged.into()).unwrap(), unchecked];
    assert!(matches!(Transaction::check_each(&id, &offered[..2])[..], [Ok(()), Err(_)]));

    let (mut proposer, mut seen) = (open(&core, &chain, &mut voter).unwrap(), Seen::default());
    let mut draft = proposer.draft(&core, &chain, &mut seen);
    assert_eq!(offered.clone().map(|transaction| draft.add(transaction)), [true, false, true]);
    let first = proposer.extend(&mut core, &mut chain, &voter, &draft, false, 0).unwrap();
    let [mut good, bad] = [0, 1].map(|n| Entries::from_iter([&offered[n]]));
    let mixed = Entries::join(&[good.split_to(1), bad]).split_to(2);
    assert!(Entries::check_together(&id, &[&mixed]).is_err());
    for (entries, is_valid) in [(&offered[..1], true), (&offered[..2], false), (&offered[2..], true)] {
        let next = Fragment::sign(&id, &user, first.header(), None, entries.iter().collect(), false);
        assert_eq!(next.check_contents(&core.schedule).is_ok(), is_valid);
    }
}

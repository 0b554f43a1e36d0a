//! A sign-off drops nothing that it has evidence of, unless a quorum names it.

use tidewater_rules::{EVIDENCE_RULES, Position, encode};

use super::*;

/// Beyond every timer of the older rules.
const LONG: u64 = 1_500;

impl World {
    pub(super) fn give_up(&mut self, operator: u32, through: Position) -> Result<(), Rejection> {
        self.send(StallRequest::give_up(&self.chain, &key(operator), through, self.board().round))
    }

    pub(super) fn give_notice(&mut self, kind: VoteKind, end: &Arc<Fragment>) -> Result<(), Rejection> {
        self.send(StallRequest::Post(Post::Notice(Anchor::Certificate(self.certificate(kind, end)))))
    }

    pub(super) fn floor(&self) -> Option<Position> {
        self.board().sign_offs.last().map(|sign_off| sign_off.floor.position)
    }
}

#[test]
fn a_sign_off_waits_without_limit_for_what_any_kind_of_evidence_shows() {
    for evidence in ["notice", "bare certificate", "seal", "receipt"] {
        let (mut world, tail) = World::stalled(EVIDENCE_RULES, 2);
        let saved = world.certificate(VoteKind::Receipt, &tail[1]);
        world.order_as_quorum(Slot(2));
        let post = match evidence {
            "notice" => Post::Notice(Anchor::Certificate(saved)),
            "bare certificate" => Post::Tail { anchor: Anchor::Certificate(saved), fragments: Vec::new() },
            "seal" => Post::Seal(Arc::new(Seal::blank(Slot(3), 0, saved).sign(&world.chain, &key(0)))),
            _ => Post::Notice(Anchor::Receipts(vec![world.vote(world.witness(0), VoteKind::Receipt, &tail[1])])),
        };
        world.send(StallRequest::Post(post)).unwrap();
        world.tick(if evidence == "notice" { LONG } else { 70 });
        assert_eq!(world.floor(), None, "{evidence}");
        world.bring_certified(VoteKind::Receipt, &tail).unwrap();
        world.tick(1);
        assert_eq!(world.floor(), Some(tail[1].id().position), "{evidence}");
    }
}

#[test]
fn only_a_quorum_that_names_all_that_is_missing_gives_it_up() {
    let (mut world, tail) = World::stalled(EVIDENCE_RULES, 5);
    let at = |place: usize| tail[place].id().position;
    world.order_as_quorum(Slot(2));
    assert!(world.give_up(0, at(4)).is_err(), "nothing is given up in advance");
    world.bring_certified(VoteKind::Receipt, &tail[..1]).unwrap();
    world.give_notice(VoteKind::Checkpoint, &tail[1]).unwrap();
    world.give_notice(VoteKind::Receipt, &tail[3]).unwrap();
    let first = tail[1].header().first_index;
    let words = format!("the final entry {first} and the saved entries {} to {}", first + 1, first + 2);
    assert_eq!(world.board().missing.unwrap().to_string(), words);
    assert_eq!(borsh::from_slice::<Board>(&encode(&world.board())).unwrap(), world.board());

    for (operator, through) in [(0, at(2)), (GATEWAYS, at(3)), (0, Position { slot: Slot(3), sequence: 0 })] {
        assert!(world.give_up(operator, through).is_err());
    }
    assert!(world.send(StallRequest::give_up(&world.chain, &key(0), at(3), 1)).is_err());
    let StallRequest::GiveUp { signer, signature, .. } = StallRequest::give_up(&world.chain, &key(0), at(3), 0) else {
        unreachable!()
    };
    let forged = StallRequest::GiveUp { through: at(4), round: 0, signer, signature };
    assert!(Request::Stall(forged).check(world.schedule()).is_err());

    (1..QUORUM).for_each(|operator| world.give_up(operator, at(4)).unwrap());
    assert_eq!(world.give_up(1, at(4)), Err(Rejection::NothingNew));
    world.wait_out_grace();
    world.give_up(0, at(3)).unwrap();
    world.give_notice(VoteKind::Receipt, &tail[4]).unwrap();
    world.wait_out_grace();
    assert_eq!(world.floor(), None);
    world.restart();
    world.give_up(0, at(4)).unwrap();
    // What still comes is kept, and wins its sender no time.
    world.bring_certified(VoteKind::Checkpoint, &tail[..2]).unwrap();
    world.tick(1);
    assert_eq!((world.floor(), world.board().missing), (Some(at(1)), None));
}

/// Its holder then crashes, and a late batch settles a part.
#[test]
fn evidence_counts_from_the_first_operators_order() {
    for version in [TIMED_RULES, EVIDENCE_RULES] {
        let (mut world, tail) = World::stalled(version, 2);
        assert!(world.give_notice(VoteKind::Checkpoint, &tail[1]).is_err());
        world.order_sign_off(QUORUM, Slot(2)).unwrap();
        assert_eq!(world.give_notice(VoteKind::Checkpoint, &tail[1]).is_ok(), version == EVIDENCE_RULES);
        world.post(&tail[..1]).unwrap();
        world.order_as_quorum(Slot(2));
        world.wait_out_grace();
        assert_eq!(world.floor().is_none(), version == EVIDENCE_RULES);
    }
}

#[test]
fn receipts_for_lost_fragments_without_entries_need_no_further_order() {
    let (mut world, tail) = World::stalled(EVIDENCE_RULES, 1);
    let empty = world.extend(&[]);
    world.order_as_quorum(Slot(2));
    world.bring_certified(VoteKind::Receipt, &tail).unwrap();
    world.bring(Anchor::Certificate(world.certificate(VoteKind::Receipt, &empty)), &[]).unwrap();
    world.wait_out_grace();
    assert_eq!(world.floor(), Some(tail[0].id().position));
}

#[test]
fn the_time_for_evidence_starts_anew_when_the_ledger_was_down() {
    let (mut world, _) = World::stalled(EVIDENCE_RULES, 1);
    world.order_as_quorum(Slot(2));
    world.tick(4);
    world.now += 4;
    world.tick(4);
    assert_eq!(world.floor(), None);
    world.tick(1);
    assert!(world.floor().is_some());
}

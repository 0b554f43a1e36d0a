//! The board: announcements, orders, and what a sign-off keeps and refuses.

#[path = "board/missing.rs"]
mod missing;
#[path = "board/sets.rs"]
mod sets;

use std::sync::Arc;

use tidewater_inbox::{Command, MAX_UNCERTIFIED_BYTES, Outcome, Rejection, Request, StallRequest};
use tidewater_rules::{
    Anchor, Board, Certificate, Fragment, GatewayId, Post, Report, Seal, SignOff, Slot, Transaction, Verify, VoteKind,
};

use crate::world::{World, key};

const GATEWAYS: u32 = 24;
const QUORUM: u32 = 14;
/// The last version under which a timer ends the wait for an upload.
const TIMED_RULES: u32 = tidewater_rules::EVIDENCE_RULES - 1;

impl World {
    /// Slot 1 has settled, and slot 2 has this many fragments that the ledger lacks.
    fn stalled(version: u32, fragments: u64) -> (World, Vec<Arc<Fragment>>) {
        let mut world = World::of_version(version, GATEWAYS);
        world.run(1);
        world.idle(1);
        assert_eq!(world.schedule().epoch(Slot(2)).unwrap().quorum(), QUORUM as usize);
        let tail = (0..fragments).map(|nonce| world.extend(&[world.transaction(100, nonce)])).collect();
        (world, tail)
    }

    fn board(&self) -> Board {
        self.state.board(None).unwrap()
    }

    fn send(&mut self, request: StallRequest) -> Result<(), Rejection> {
        let screened = self.state.screen_stall(&request);
        let outcome = self.apply(Request::Stall(request).check(self.schedule())?).map(drop);
        assert_eq!(screened, outcome, "a request gets into the log exactly if it will be taken");
        outcome
    }

    fn order_sign_off(&mut self, operator: u32, slot: Slot) -> Result<(), Rejection> {
        self.send(StallRequest::sign_off(&self.chain, &key(operator), slot, self.board().round))
    }

    pub fn order_as_quorum(&mut self, slot: Slot) {
        (0..QUORUM).for_each(|operator| self.order_sign_off(operator, slot).unwrap());
        (0..QUORUM).for_each(|gateway| self.halt(gateway, slot).unwrap());
    }

    fn halt(&mut self, gateway: u32, slot: Slot) -> Result<(), Rejection> {
        self.send(StallRequest::Post(Post::halt(&self.chain, &key(gateway), slot)))
    }

    fn seal_for(&mut self, signer: GatewayId, slot: u64, tail: &[Arc<Fragment>]) -> Result<(), Rejection> {
        let report = tail.split_last().map(|(tip, ancestors)| Report {
            ancestors: ancestors.iter().map(|fragment| fragment.header().header).collect(),
            tip: *tip.header(),
        });
        let blank = Seal::blank(Slot(slot), signer, Arc::new(Certificate::genesis(&self.chain)));
        let seal = Seal { signed_off_below: self.board().signed_off_below(), reports: Vec::from_iter(report), ..blank };
        self.send(StallRequest::Post(Post::Seal(Arc::new(seal.sign(&self.chain, &key(signer))))))
    }

    fn bring(&mut self, anchor: Anchor, tail: &[Arc<Fragment>]) -> Result<(), Rejection> {
        let posts = self.board().posts(anchor, tail.iter().rev().cloned());
        posts.into_iter().try_for_each(|post| self.send(StallRequest::Post(post)))
    }

    fn bring_certified(&mut self, kind: VoteKind, tail: &[Arc<Fragment>]) -> Result<(), Rejection> {
        self.bring(Anchor::Certificate(self.certificate(kind, tail.last().unwrap())), tail)
    }

    pub fn bring_witnessed(&mut self, witness: GatewayId, tail: &[Arc<Fragment>]) -> Result<(), Rejection> {
        let receipts = tail.iter().rev().map(|fragment| self.vote(witness, VoteKind::Receipt, fragment));
        self.bring(Anchor::Receipts(receipts.collect()), tail)
    }

    pub fn wait_out_grace(&mut self) {
        self.tick(5);
    }

    fn tick(&mut self, times: u64) {
        for _ in 0..times {
            self.idle(1);
            let is_due = self.state.tick_due(self.time_ms());
            assert_eq!(self.apply(Command::Stall(StallRequest::Tick)).is_ok(), is_due);
            assert!(self.apply(Command::Stall(StallRequest::Tick)).is_err());
        }
    }

    fn witness(&self, place: usize) -> GatewayId {
        self.schedule().duty(Slot(2)).unwrap().witnesses[place]
    }
}

#[test]
fn only_a_quorums_seals_announce_a_slot_and_open_the_board() {
    let (mut world, tail) = World::stalled(crate::GENESIS_VERSION, 1);
    (0..2).for_each(|liar| world.seal_for(liar, 15, &[]).unwrap());
    (2..QUORUM - 1).for_each(|id| world.seal_for(id, 3, &[]).unwrap());
    assert_eq!(world.board().announced, None);
    assert!(world.bring_certified(VoteKind::Receipt, &tail).is_err());
    world.seal_for(QUORUM - 1, 3, &[]).unwrap();
    assert_eq!(world.board().announced, Some(Slot(3)));
    assert_eq!(world.seal_for(5, 3, &[]), Err(Rejection::NothingNew));
    world.bring_certified(VoteKind::Receipt, &tail).unwrap();

    world.run(1);
    let Board { version, end_slot, accepted, finalized, .. } = world.board();
    let seals = world.board().seals;
    assert_eq!(seals.len(), 2);
    assert_eq!(world.board(), Board { version, end_slot, accepted, finalized, seals, ..Board::default() });
}

#[test]
fn orders_lapse_when_the_chain_goes_on_and_cannot_be_sent_again() {
    let (mut world, _) = World::stalled(crate::GENESIS_VERSION, 1);
    let first = StallRequest::sign_off(&world.chain, &key(0), Slot(12), 0);
    (0..QUORUM - 1).for_each(|operator| world.order_sign_off(operator, Slot(12)).unwrap());
    world.run(1);
    assert_eq!(world.board().orders, []);
    assert!(world.send(first).is_err());
    world.order_sign_off(QUORUM - 1, Slot(12)).unwrap();
    world.wait_out_grace();
    assert!(!world.board().is_in_use());
}

#[test]
fn strangers_order_nothing_and_two_operators_cannot_raise_the_slot() {
    let (mut world, _) = World::stalled(crate::GENESIS_VERSION, 1);
    assert!(world.order_sign_off(GATEWAYS, Slot(2)).is_err());
    assert!(Request::Stall(StallRequest::Tick).check(world.schedule()).is_err());
    assert_eq!(world.order_sign_off(0, Slot(9_999)), Err(Rejection::UnknownSlot(Slot(9_999))));
    let StallRequest::SignOff { signer, signature, .. } = StallRequest::sign_off(&world.chain, &key(0), Slot(2), 0)
    else {
        unreachable!()
    };
    assert!(
        Request::Stall(StallRequest::SignOff { slot: Slot(3), round: 0, signer, signature })
            .check(world.schedule())
            .is_err()
    );
    (20..22).for_each(|liar| world.order_sign_off(liar, Slot(15)).unwrap());
    world.order_as_quorum(Slot(2));
    assert_eq!(world.board().ordered, Some(Slot(2)));
}

#[test]
fn a_sign_off_waits_until_a_quorum_of_gateways_has_halted_for_that_very_order() {
    let (mut world, _) = World::stalled(crate::GENESIS_VERSION, 1);
    assert!(world.halt(0, Slot(2)).is_err());
    world.order_as_quorum(Slot(2));
    (0..QUORUM).for_each(|operator| world.order_sign_off(operator, Slot(12)).unwrap());
    (1..QUORUM).for_each(|gateway| world.halt(gateway, Slot(12)).unwrap());
    for (gateway, slot) in [(0, 2), (1, 12), (GATEWAYS, 12)] {
        assert!(world.halt(gateway, Slot(slot)).is_err());
    }
    world.wait_out_grace();
    assert_eq!(world.board().sign_offs, []);
    world.restart();
    world.halt(0, Slot(12)).unwrap();
    world.tick(1);
    assert_eq!(world.board().signed_off_below(), Slot(13));
}

#[test]
fn a_sign_off_keeps_what_was_brought_and_what_it_dropped_never_settles() {
    for version in 1..=5 {
        let (mut world, tail) = World::stalled(version, 4);
        world.order_as_quorum(Slot(2));
        world.bring_certified(VoteKind::Checkpoint, &tail[..1]).unwrap();
        // One node has the receipts, and another the fragment.
        world.bring(Anchor::Certificate(world.certificate(VoteKind::Receipt, &tail[1])), &[]).unwrap();
        world.bring_witnessed(world.witness(0), &tail[..3]).unwrap();
        world.bring(Anchor::Certificate(world.certificate(VoteKind::Checkpoint, &tail[3])), &[]).unwrap();
        world.restart();
        world.wait_out_grace();
        let board = world.board();
        assert_eq!(board.sign_offs, [SignOff { below: Slot(3), floor: tail[1].id() }]);
        assert_eq!(board.kept, [tail[2].id()].into());
        let needs_seal = Vec::from_iter((version < 5).then(|| tail[2].id()));
        assert_eq!(Vec::from_iter(board.holders().map(|receipt| receipt.fragment)), needs_seal);

        assert!(world.post(&tail).is_err());
        assert!(world.state.wants(&world.posting(&tail[3]), world.time_ms()).is_err());
        world.post(&tail[..1]).unwrap();
        world.log.pop();
        world.run(1);
        assert!(!world.board().is_in_use() && world.board().fragments.is_empty());
    }
}

/// A node that reaches the ledger at the end of the grace period has yet to read the board, and to answer.
#[test]
fn the_ledgers_leader_leaves_two_seconds_beyond_the_grace_period() {
    let (mut world, _) = World::stalled(5, 1);
    world.order_as_quorum(Slot(2));
    let mut waited_ms = 0;
    while world.board().sign_offs.is_empty() {
        let time_ms = world.time_ms() + waited_ms;
        if world.state.tick_due(time_ms) {
            world.state.apply(Command::Stall(StallRequest::Tick), time_ms).unwrap();
        }
        waited_ms += 10;
    }
    assert!(waited_ms > tidewater_inbox::GRACE_MS + 2_000, "{waited_ms}");
}

#[test]
fn a_final_fragment_beats_a_longer_saved_rival() {
    let (mut world, tail) = World::stalled(crate::GENESIS_VERSION, 3);
    let rival = world.fragment(Slot(2), tail[0].header(), &[]);
    world.order_as_quorum(Slot(2));
    world.bring_certified(VoteKind::Receipt, &tail).unwrap();
    world.bring_certified(VoteKind::Checkpoint, &[tail[0].clone(), rival.clone()]).unwrap();
    world.bring_witnessed(world.witness(0), &tail).unwrap();
    world.wait_out_grace();
    assert_eq!((world.board().sign_offs[0].floor, world.board().holders().count()), (rival.id(), 0));
    assert!(world.board().kept.is_empty());
}

#[test]
fn the_grace_period_starts_anew_when_more_of_the_log_comes_or_the_ledger_was_down() {
    let (mut world, tail) = World::stalled(TIMED_RULES, 3);
    world.order_as_quorum(Slot(2));
    for length in 1..=3 {
        world.tick(4);
        world.bring_certified(VoteKind::Receipt, &tail[..length]).unwrap();
    }
    world.tick(4);
    world.now += 4;
    world.tick(4);
    assert_eq!(world.board().sign_offs, []);
    world.tick(1);
    assert_eq!(world.board().sign_offs[0].floor, tail[2].id());
}

#[test]
fn a_holder_is_waited_for_only_while_it_seals_in_time_and_reports_its_tail() {
    let (mut world, tail) = World::stalled(4, 2);
    let [honest, silent, denier] = [0, 1, 2].map(|place| world.witness(place));
    world.order_as_quorum(Slot(2));
    [honest, silent, denier].into_iter().for_each(|id| world.bring_witnessed(id, &tail).unwrap());
    world.wait_out_grace();
    let holders = |world: &World| Vec::from_iter(world.board().holders().map(|receipt| receipt.signer));
    assert_eq!(holders(&world).len(), 3);
    assert!(world.bring_witnessed(world.witness(3), &tail).is_err());

    let others = (0..GATEWAYS).filter(|id| ![honest, silent, denier].contains(id));
    others.for_each(|id| world.seal_for(id, 12, &[]).unwrap());
    world.seal_for(honest, 12, &tail).unwrap();
    world.seal_for(denier, 12, &[]).unwrap();
    // No opening of slot 12 can use this one.
    world.seal_for(silent, 13, &tail).unwrap();
    assert_eq!(holders(&world).len(), 2);
    world.wait_out_grace();
    assert_eq!(holders(&world), [honest]);
}

#[test]
fn a_tail_stays_on_the_board_when_its_holder_has_died_and_through_a_second_sign_off() {
    for version in 1..=5 {
        let (mut world, tail) = World::stalled(version, 2);
        let holder = world.witness(0);
        world.order_as_quorum(Slot(2));
        world.bring_witnessed(holder, &tail).unwrap();
        world.wait_out_grace();
        (0..GATEWAYS).filter(|id| *id != holder).for_each(|id| world.seal_for(id, 12, &[]).unwrap());
        world.wait_out_grace();
        world.order_as_quorum(Slot(12));
        world.wait_out_grace();
        let board = world.board();
        assert_eq!((board.sign_offs.len(), board.holders().count()), (2, 0));
        assert_eq!((board.kept, board.fragments), ([tail[1].id()].into(), vec![tail[0].id(), tail[1].id()]));
    }
}

/// A fragment of 480 KB takes 40 s at 100 kbit/s. Whoever gives notice and brings nothing costs a minute.
#[test]
fn a_sign_off_waits_for_a_large_fragment_that_is_on_its_way() {
    for (is_final, arrives) in [(true, true), (false, true), (true, false), (false, false)] {
        let (mut world, _) = World::stalled(TIMED_RULES, 0);
        let large = |nonce| Transaction::sign(&world.chain, &key(100), nonce, Slot(9), &[0; 120_000]).unwrap();
        let fragment = world.extend(&Vec::from_iter((0..4).map(large)));
        let anchor = match is_final {
            true => Anchor::Certificate(world.certificate(VoteKind::Checkpoint, &fragment)),
            false => Anchor::Receipts(vec![world.vote(world.witness(0), VoteKind::Receipt, &fragment)]),
        };
        world.order_as_quorum(Slot(2));
        for post in world.board().posts(anchor, [fragment.clone()]) {
            let seconds = borsh::object_length(&post).unwrap() as u64 * 8 / 100_000;
            world.tick(seconds);
            if arrives || seconds == 0 {
                world.send(StallRequest::Post(post)).unwrap();
            }
        }
        world.tick(if arrives { 5 } else { 23 });
        let board = world.board();
        assert_eq!(board.sign_offs[0].floor == fragment.id() || board.kept.contains(&fragment.id()), arrives);
    }
}

/// Eight final fragments of 480 KB take 32 minutes at 16 kbit/s. The sender repeats its notice meanwhile.
#[test]
fn a_sign_off_waits_for_the_slowest_line_and_for_false_notices_only_as_long_as_for_one_fragment() {
    for arrives in [true, false] {
        let (mut world, _) = World::stalled(TIMED_RULES, 0);
        let chain = world.chain;
        let large = |nonce| Transaction::sign(&chain, &key(100), nonce, Slot(9), &[0; 120_000]).unwrap();
        let tail = Vec::from_iter((0..8).map(|n| world.extend(&Vec::from_iter((4 * n..4 * n + 4).map(large)))));
        let anchor = Anchor::Certificate(world.certificate(VoteKind::Checkpoint, &tail[7]));
        world.order_as_quorum(Slot(2));
        let mut waited_s = 0;
        for post in world.board().posts(anchor.clone(), tail.iter().rev().cloned()) {
            let seconds = borsh::object_length(&post).unwrap() as u64 / 2_000;
            for _ in 0..seconds / 15 {
                world.tick(15);
                waited_s += 15 * u64::from(world.board().sign_offs.is_empty());
                _ = world.send(StallRequest::Post(Post::Notice(anchor.clone())));
            }
            if arrives || seconds == 0 {
                world.send(StallRequest::Post(post)).unwrap();
            }
        }
        world.wait_out_grace();
        assert_eq!(world.board().sign_offs[0].floor == tail[7].id(), arrives);
        assert_eq!(waited_s / 60, if arrives { 32 } else { 22 });
    }
}

/// Others have brought 4 MB, or the pretender itself brings a tiny fragment every 50 s.
#[test]
fn a_false_notice_gains_no_time_from_earlier_uploads_and_little_from_a_trickle() {
    for trickles in [false, true] {
        let (mut world, mut tail) = World::stalled(TIMED_RULES, 60);
        let chain = world.chain;
        let large = |nonce| Transaction::sign(&chain, &key(101), nonce, Slot(9), &[0; 120_000]).unwrap();
        tail.extend((0..8).map(|n| world.extend(&Vec::from_iter((4 * n..4 * n + 4).map(large)))));
        let withheld = world.extend(&[]);
        let anchor = Anchor::Certificate(world.certificate(VoteKind::Receipt, &withheld));
        let notice = StallRequest::Post(Post::Notice(anchor));
        world.order_as_quorum(Slot(2));
        world.send(notice.clone()).unwrap();
        world.bring_certified(VoteKind::Receipt, if trickles { &tail[..1] } else { &tail }).unwrap();
        for length in 2..32 {
            assert!(length > 28 || world.board().sign_offs.is_empty());
            world.tick(50);
            _ = match trickles {
                true => world.bring_certified(VoteKind::Receipt, &tail[..length]),
                false => world.send(notice.clone()),
            };
        }
        assert_eq!(world.board().sign_offs.len(), 1, "after 25 minutes; trickles: {trickles}");
    }
}

#[test]
fn only_what_is_vouched_for_takes_room_and_a_witness_has_a_limit() {
    let (mut world, tail) = World::stalled(crate::GENESIS_VERSION, 2);
    world.order_as_quorum(Slot(2));
    world.bring_certified(VoteKind::Receipt, &tail[..1]).unwrap();
    let anchor = Anchor::Certificate(world.certificate(VoteKind::Receipt, &tail[0]));
    let loose = Post::Tail { anchor, fragments: tail[1..].to_vec() };
    assert_eq!(world.send(StallRequest::Post(loose)), Err(Rejection::NothingNew));

    let large = |nonce| Transaction::sign(&world.chain, &key(100), nonce, Slot(9), &[0; 120_000]).unwrap();
    let entries = Vec::from_iter((0..4).map(large));
    let junk = Vec::from_iter((0..40).map(|_| world.extend(&entries)));
    assert_eq!(world.bring_witnessed(world.witness(0), &junk), Err(Rejection::NothingNew));
    assert_eq!(world.board().fragments.len(), 1 + MAX_UNCERTIFIED_BYTES / junk[0].size());
    assert!(matches!(world.post(&tail), Ok(Outcome::Batch { .. })));
}

/// Only the user has the certificate, and the witnesses have given receipts for further fragments since.
#[test]
fn the_receipts_that_witnesses_bring_add_up_to_the_floor() {
    let (mut world, tail) = World::stalled(crate::GENESIS_VERSION, 4);
    world.order_as_quorum(Slot(2));
    for (place, length) in [4, 3, 3, 2, 4, 4, 2, 1].into_iter().enumerate() {
        world.bring_witnessed(world.witness(place), &tail[..length]).unwrap();
    }
    world.wait_out_grace();
    assert_eq!(world.board().sign_offs[0].floor, tail[1].id());
    assert_eq!(world.board().certificates.last().unwrap().verify(world.schedule()), Ok(()));
}

/// A sign-off comes once no post has arrived for 4 s.
#[test]
fn each_post_of_a_long_tail_crosses_a_line_of_one_megabit_in_a_second() {
    let (mut world, _) = World::stalled(crate::GENESIS_VERSION, 0);
    let entry = Transaction::sign(&world.chain, &key(100), 0, Slot(9), &[0; 8_000]).unwrap();
    let tail = Vec::from_iter((0..200).map(|_| world.extend(std::slice::from_ref(&entry))));
    let anchor = Anchor::Certificate(world.certificate(VoteKind::Checkpoint, &tail[199]));
    let posts = world.board().posts(anchor, tail.into_iter().rev());
    assert!(posts.len() > 1 && posts.iter().all(|post| borsh::object_length(post).unwrap() * 8 < 1_000_000));
}

#[test]
fn a_sign_off_of_all_that_is_published_has_one_block_publish_more_at_once() {
    for version in [TIMED_RULES, tidewater_rules::LATEST_RULES] {
        let (mut world, _) = World::stalled(version, 0);
        world.idle(6);
        let end = world.schedule().end_slot();
        world.order_as_quorum(end - 1);
        world.wait_out_grace();
        assert_eq!((world.board().signed_off_below(), world.schedule().end_slot()), (end, end));
        let sealed = [(); 2].map(|()| world.apply(Command::EndBlock { entropy: tidewater_rules::Hash::ZERO }).is_ok());
        assert_eq!(sealed, [version > TIMED_RULES, false]);
        assert_eq!(world.schedule().end_slot() > end + 8, version > TIMED_RULES);
    }
}

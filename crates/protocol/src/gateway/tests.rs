//! Edges that a simulated run would reach only by luck, and peers' messages that are well formed but absurd.

use std::sync::Arc;

use tidewater_rules::{
    Basis, Board, Certificate, Fragment, Genesis, Header, Member, Opening, Refusal, Schedule, SignOff, Signature,
    Transaction, VoteKind,
};
use tidewater_safety::{Agreed, Witness};

mod attendance;
mod clocks;
mod contests;
mod epochs;
mod fitness;
#[path = "../../../saving/src/tests/fixtures.rs"]
mod fixtures;
mod horizons;
mod moves;
mod probes;
mod proofs;
mod seals;
mod settled;
mod slots;
mod tails;
mod takeovers;
mod turns;

use self::fixtures::{key, schedule_of};
use super::*;
use crate::{CompactFragment, Message, Now, Origin, Output, Presence, Share, Status, Submission};
use tidewater_messages::Start;
use tidewater_saving::BEHIND;
use tidewater_time::MS;

const CLIENT: Client = Client::Trusted(0);

/// Every gateway wishes for `slot`.
fn agreed(ctx: &Context, slot: Slot) -> Agreed {
    let members = &ctx.schedule.epoch(slot).unwrap().members;
    Agreed::among(&ctx.schedule, Slot(0), members.iter().map(|member| (member.id, slot))).unwrap()
}

/// A witness of slot 1 among eight gateways, one second after the genesis.
struct Rig {
    base: Base,
    gateway: Gateway,
    me: GatewayId,
    leader: GatewayId,
}

impl Rig {
    fn rejoining() -> Rig {
        Rig::among(8)
    }

    fn among(gateways: GatewayId) -> Rig {
        let schedule = schedule_of(gateways);
        let duty = *schedule.duty(Slot(1)).unwrap();
        let (me, chain) =
            (duty.witnesses[0], Chain::new(Arc::new(Certificate::genesis(schedule.chain())), Moment::START));
        let mut ctx = Context::new(key(me), schedule, 0, Now { at: Moment::from_ms(1_000), unix_ms: 1_000 });
        let config = Config { key: key(me), gateway: true, seed: 0, max_backlog_bytes: u64::MAX };
        let gateway = Gateway::new(&mut ctx, &chain, &config, Some(Votes::default()), Vec::new());
        let base =
            Base { ctx, chain, repair: Default::default(), evidence: Default::default(), recency: Default::default() };
        Rig { base, gateway, me, leader: duty.leader }
    }

    /// Slot 1 is coming.
    fn voting() -> Rig {
        Rig::rejoining().into_voting()
    }

    fn into_voting(mut self) -> Rig {
        let voter = VoteSender::new(&mut self.base.ctx, self.me, Some(Votes::default()), Slot(0), Slot(0));
        (self.gateway.standing, self.gateway.hears_quorum) = (Standing::Voting(Box::new(voter)), true);
        self.gateway.saving.begin_slot(&self.base.ctx.saving, Slot(1));
        self
    }

    fn voter(&mut self) -> (&mut VoteSender, &mut Base) {
        let Standing::Voting(voter) = &mut self.gateway.standing else { panic!("it was voting") };
        (voter, &mut self.base)
    }

    fn read(&mut self, board: Board) {
        let board = Arc::new(board);
        self.gateway.read_board(&mut self.base, board.clone());
        assert!(Arc::ptr_eq(&self.base.ctx.board, &board));
    }

    /// The ledger signs off the slots up to `slot`, and keeps the log as this gateway has it.
    fn sign_off(&mut self, slot: Slot) {
        self.read(Board {
            sign_offs: vec![SignOff { below: slot + 1, floor: self.base.chain.held_id() }],
            ..Board::default()
        });
    }

    fn submit(&mut self, transactions: &[Transaction]) {
        let submission = |transaction: &Transaction| Submission {
            ticket: 7,
            client: CLIENT,
            connection: 0,
            vouch: crate::Vouch::None,
            transaction: transaction.clone(),
        };
        self.gateway.handle(&mut self.base, Input::Submit(transactions.iter().map(submission).collect()));
    }

    fn hear(&mut self, from: GatewayId, message: Message) {
        self.gateway.receive(&mut self.base, &key(from).public(), message);
    }
}

/// Nothing asks for these again, so a gateway that lost one would never show its wish, or have the ledger note its folder.
#[test]
fn a_disk_that_is_stuck_for_long_drops_no_statement_that_is_made_only_once() {
    let mut rig = Rig::voting();
    let (voter, Base { ctx, .. }) = rig.voter();
    let slot = Slot(1);
    voter.wish(ctx, slot);
    voter.arm(ctx, agreed(ctx, slot), None);
    for _ in 0..5_000 {
        let vote = voter.arm_vote(ctx).unwrap();
        ctx.when_synced(vote);
    }
    assert_eq!(ctx.saving.deferred.len(), 4_096);
    ctx.synced(u64::MAX);
    assert_eq!((ctx.synced_wish, ctx.synced_record_from), (slot, Some(Slot(0))));
}

/// If it waited, nothing would ever save it again, and it would end up refused as expired.
#[test]
fn a_repeat_of_a_saved_transaction_is_answered_at_once_however_far_the_gateway_lags() {
    for lag in [Span::ZERO, BEHIND - Span::from_micros(1), BEHIND, BEHIND + Span::from_micros(1)] {
        let mut rig = Rig::voting();
        let transactions = rig.transactions(1, 0);
        let (first, receipts) = rig.saved(&rig.base.chain.held().header, &transactions);
        let (_, later_receipts) = rig.saved(first.header(), &[]);
        let Base { ctx, chain, repair, .. } = &mut rig.base;
        chain.insert(ctx, first, false);
        chain.certify(ctx, receipts);
        chain.certify(ctx, later_receipts);
        repair.poll(ctx, chain, |_| Vec::new());
        ctx.now += lag;
        rig.submit(&transactions);
        let answer = rig.base.ctx.outputs().pop();
        let answered = matches!(
            answer,
            Some(Output::Found { index: 0, .. } | Output::Refused { refusal: Refusal::Unavailable, .. })
        );
        assert!(answered, "{answer:?} at a lag of {lag:?}");
    }
}

/// Operators sign off the slot that the status names, and a sign-off cannot be taken back. With no record and so few answers,
/// a gateway names the end of the schedule whatever they are.
#[test]
fn two_liars_cannot_make_the_status_name_a_slot_far_ahead() {
    let mut restarted = Rig::rejoining();
    let Standing::Rejoining { votes, .. } = &mut restarted.gateway.standing else { unreachable!() };
    *votes = Some(Votes { wished: Slot(3), ..Votes::default() });
    for (mut rig, named) in [(Rig::voting(), " slot 3"), (restarted, " slot 3"), (Rig::rejoining(), " slot 181")] {
        rig.base.ctx.now += Span::from_micros(1);
        rig.gateway.hears_quorum = false;
        rig.gateway.poll(&mut rig.base);
        let nonce =
            rig.sent().find_map(|sent| if let Message::Restarted { nonce } = sent { Some(nonce) } else { None });
        let (me, floor) = (rig.me, rig.base.chain.best().clone());
        for (peer, wish) in (0..8).filter(|id| *id != me).zip([Slot::MAX, Slot(100), Slot(3)]) {
            rig.hear(peer, Message::Presence(Presence { serial: 1, wish, ..Presence::default() }));
            let nonce = nonce.unwrap_or(0);
            rig.hear(
                peer,
                Message::Horizon {
                    nonce,
                    wished: wish,
                    seen: wish,
                    noted: Slot(0),
                    generation: None,
                    floor: floor.clone(),
                },
            );
        }
        let mut status = Status::default();
        rig.gateway.describe(&rig.base, &mut status);
        assert!(status.waiting_for.as_ref().is_some_and(|why| why.ends_with(named)), "{status:?}");
    }
}

/// Every takeover waits for such a tail, while the search for a longer log goes on beside it and finds nothing.
#[test]
fn a_long_unsaved_tail_arrives_though_other_requests_go_unanswered() {
    let (mut holder, mut asker) = (Rig::voting(), Rig::voting());
    let (entries, mut tip) = (holder.transactions(4, 100_000), holder.base.chain.held().header.header);
    for _ in 0..16 {
        let (fragment, _) = holder.saved(&tip, &entries);
        tip = fragment.header().header;
        holder.base.chain.insert(&mut holder.base.ctx, fragment, false);
    }
    let (source, bystander) = (asker.leader, key(50).public());
    for _round_trip in 0..20 {
        let Base { ctx, chain, repair, .. } = &mut asker.base;
        ctx.now += 400 * MS;
        holder.base.ctx.now = ctx.now;
        let Some(missing) = chain.missing(&tip.hash()) else { return };
        repair.want(ctx, missing, [source], Span::ZERO);
        repair.poll(ctx, chain, |_| vec![bystander]);
        for output in std::mem::take(ctx.outputs()) {
            if let Output::Send { to, message: Message::Fetch { after, tip }, .. } = output
                && to != [bystander]
            {
                holder.base.repair.serve(&mut holder.base.ctx, &holder.base.chain, key(asker.me).public(), after, tip);
            }
        }
        for answer in holder.sent() {
            let Message::Log(segment) = answer else { continue };
            segment.fragments.iter().for_each(|fragment| chain.insert(ctx, fragment.clone(), false));
            repair.answered(ctx, chain, key(source).public(), &segment, true);
        }
    }
    panic!("the tail is still incomplete");
}

/// Every turn of the protocol goes through the compact fragments that wait, so none may be large or stay for long.
#[test]
fn a_later_leader_cannot_leave_compacts_waiting_or_crowd_out_the_running_one() {
    let mut rig = Rig::voting();
    let schedule = rig.base.ctx.schedule.clone();
    let later = Slot(60).until(Slot(150)).find(|slot| rig.base.ctx.witnesses(*slot)).unwrap();
    let (opening, _) = rig.saved(&rig.base.chain.held().header, &[]);
    let compact = |slot, shares| {
        let leader = schedule.duty(slot).unwrap().leader;
        let header = Header { slot, sequence: 1, opening: None, ..opening.header().header };
        let header = tidewater_rules::SignedHeader::sign(schedule.chain(), &key(leader), header);
        let share =
            Share { gateway: leader, aggregator: 0, count: 1, taken: 1, copied: 1, checksum: [0; 2], skipped: vec![] };
        let compact = CompactFragment { header, shares: vec![share; shares], rest: Default::default() };
        (leader, Message::Compact(Arc::new(compact)))
    };
    let passes = |shares| tidewater_rules::Verify::verify(&compact(later, shares).1, &schedule).is_ok();
    assert!(passes(256) && !passes(257));

    for slot in [Slot(1)].into_iter().chain([later; 200]) {
        let (leader, message) = compact(slot, 64);
        rig.hear(leader, message);
    }
    rig.base.ctx.now += 1_000 * MS;
    rig.gateway.saving.rebuild_fragments(&mut rig.base.ctx.saving, &rig.base.chain);
    let about = |sent| if let Message::Lacking { position, .. } = sent { Some(position.slot) } else { None };
    let complaints: Vec<Slot> = rig.sent().filter_map(about).collect();
    assert_eq!(complaints, [Slot(1)]);
    assert_eq!(rig.gateway.saving.deadline(), Moment::NEVER);
}

#[test]
fn the_arming_votes_of_a_saved_slot_that_the_final_log_passes_over_are_kept() {
    let mut rig = Rig::voting();
    let Base { ctx, chain, .. } = &mut rig.base;
    let (genesis, id) = (chain.held().header.header, *ctx.schedule.chain());
    let arm = |slot| tidewater_rules::ArmVote::sign(&id, &key(0), 0, slot, Slot(0));
    for (slot, kind) in [(Slot(1), VoteKind::Receipt), (Slot(2), VoteKind::Checkpoint)] {
        let opening = Some((slot, Opening::new(vec![arm(slot)], Basis::Closing(genesis))));
        let fragment = Fragment::sign(&id, &key(rig.leader), &genesis, opening, [].iter().collect(), false);
        let certificate = Certificate { kind, header: *fragment.header(), signatures: Vec::new() };
        chain.insert(ctx, Arc::new(fragment), false);
        chain.certify(ctx, Arc::new(certificate));
    }
    assert_eq!([Slot(1), Slot(2)].map(|slot| chain.dropped_arms(slot)), [vec![arm(Slot(1))], Vec::new()]);
}

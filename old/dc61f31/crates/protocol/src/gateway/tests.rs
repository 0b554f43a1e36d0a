//! Edges that a simulated run would reach only by luck, and peers' messages that are well formed but absurd.

use std::sync::Arc;

use tidewater_rules::{
    ArmVote, Basis, Board, Certificate, Fragment, Genesis, Header, Member, Opening, Refusal, Replica, Schedule,
    SecretKey, SignOff, Signature, Transaction, VoteKind,
};
use tidewater_safety::{Agreed, Core, Witness};

mod abuses;
mod appeals;
mod attendance;
mod carrying;
mod clients;
mod clocks;
mod contests;
mod copies;
mod dealing;
mod dropping;
mod epochs;
mod fitness;
mod horizons;
mod links;
mod moves;
mod probes;
mod proofs;
mod rounds;
mod seals;
mod settled;
mod streams;
mod successors;
mod takeovers;
mod turns;
mod unfinal;
mod windows;

use super::{
    round::intake::{Intake, Piece},
    *,
};
use crate::{
    Client, Now, Origin, Outline, Output, Presence, Share, Status, Submission, gateway::outbox::WINDOW_BYTES,
    message::Start, node::BEHIND,
};

const CLIENT: Client = Client::Trusted(0);

fn key(id: GatewayId) -> SecretKey {
    SecretKey::from_seed([id as u8; 32])
}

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
        let text = String::new;
        let member =
            |id| Member { id, name: text(), key: key(id).public(), zone: text(), address: text(), api: text() };
        let ledger = vec![Replica { name: text(), key: key(99).public(), address: text() }];
        let schedule = Schedule::new(Genesis::new("rig", 0, ledger, (0..gateways).map(member).collect()));
        let duty = *schedule.duty(Slot(1)).unwrap();
        let (me, chain) =
            (duty.witnesses[0], Chain::new(Arc::new(Certificate::genesis(schedule.chain())), Moment::START));
        let mut ctx = Context::new(key(me), schedule, 0, Now { at: Moment::from_ms(1_000), unix_ms: 1_000 });
        let config = Config { key: key(me), gateway: true, seed: 0, max_backlog_bytes: u64::MAX };
        let gateway = Gateway::new(&mut ctx, &chain, &config, Some(Votes::default()), Vec::new());
        let base =
            Base { ctx, chain, repair: Default::default(), accuser: Default::default(), recency: Default::default() };
        Rig { base, gateway, me, leader: duty.leader }
    }

    /// Slot 1 is coming.
    fn voting() -> Rig {
        Rig::rejoining().into_voting()
    }

    fn into_voting(mut self) -> Rig {
        let voter = VoteSender::new(&mut self.base.ctx, self.me, Some(Votes::default()), Slot(0), Slot(0));
        (self.gateway.standing, self.gateway.hears_quorum) = (Standing::Voting(Box::new(voter)), true);
        self.gateway.rounds.begin(&self.base.ctx, Slot(1));
        self
    }

    fn transactions(&self, count: u64, bytes: usize) -> Vec<Transaction> {
        let sign = |nonce| Transaction::sign(self.base.ctx.schedule.chain(), &key(50), nonce, Slot(9), &vec![0; bytes]);
        (0..count).map(|nonce| sign(nonce).unwrap()).collect()
    }

    /// The next fragment of slot 1, and receipts for it. A gateway takes its input as verified.
    fn saved(&self, parent: &Header, entries: &[Transaction]) -> (Arc<Fragment>, Arc<Certificate>) {
        let (chain, entries) = (self.base.ctx.schedule.chain(), entries.iter().collect());
        let members = &self.base.ctx.schedule.genesis().gateways;
        let votes = || {
            members.iter().map(|member| ArmVote::sign(chain, &key(member.id), member.id, Slot(1), Slot(0))).collect()
        };
        let opening = (parent.slot == Slot(0)).then(|| (Slot(1), Opening::new(votes(), Basis::Closing(*parent))));
        let fragment = Fragment::sign(chain, &key(self.leader), parent, opening, entries, false);
        let signatures = vec![(0, Signature([0; 64]))];
        let certificate = Certificate { kind: VoteKind::Receipt, header: *fragment.header(), signatures };
        (Arc::new(fragment), Arc::new(certificate))
    }

    /// It becomes the leader of `slot`, and opens that on the end of its log.
    fn lead(&mut self, slot: Slot) -> Leader {
        let (ctx, parent) = (&mut self.base.ctx, self.base.chain.held().header.header);
        let leader = ctx.leader(slot).unwrap();
        ctx.core = Core::new(key(leader), ctx.schedule.clone(), ctx.now);
        ctx.me = Some(leader);
        let (voter, base) = self.voter();
        Leader::open(base, voter, slot, parent, Opening::new(Vec::new(), Basis::Closing(parent)), 16 * MS).unwrap()
    }

    fn extend(&mut self, leader: &mut Leader, intake: &mut Intake, grant: &mut Grant) {
        let Standing::Voting(voter) = &self.gateway.standing else { panic!("it was voting") };
        leader.extend(&mut self.base, voter, &mut self.gateway.seen, intake, grant);
    }

    fn voter(&mut self) -> (&mut VoteSender, &mut Base) {
        let Standing::Voting(voter) = &mut self.gateway.standing else { panic!("it was voting") };
        (voter, &mut self.base)
    }

    fn read(&mut self, board: Board) {
        assert!(self.base.read_board(Arc::new(board)));
        self.gateway.read_board(&mut self.base);
    }

    /// The ledger signs off the slots up to `slot`, and keeps the log as this gateway has it.
    fn sign_off(&mut self, slot: Slot) {
        self.read(Board {
            sign_offs: vec![SignOff { below: slot + 1, floor: self.base.chain.held_id() }],
            ..Board::default()
        });
    }

    fn hear(&mut self, from: GatewayId, message: Message) {
        self.gateway.receive(&mut self.base, &key(from).public(), message);
    }

    fn sent(&mut self) -> impl Iterator<Item = Message> {
        let message = |output| if let Output::Send { message, .. } = output { Some(message) } else { None };
        self.base.ctx.outputs().drain(..).filter_map(message)
    }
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
        rig.gateway.admit(
            &mut rig.base,
            vec![Submission { ticket: 7, client: CLIENT, connection: 0, transaction: transactions[0].clone() }],
        );
        let answer = rig.base.ctx.outputs().pop();
        let answered = matches!(
            answer,
            Some(Output::Found { index: 0, .. } | Output::Refused { refusal: Refusal::Unavailable, .. })
        );
        assert!(answered, "{answer:?} at a lag of {lag:?}");
    }
}

#[test]
fn a_witness_reports_how_long_a_fragment_took_to_be_saved() {
    let mut rig = Rig::voting();
    let (first, receipts) = rig.saved(&rig.base.chain.held().header, &[]);
    let (second, later_receipts) = rig.saved(first.header(), &[]);
    rig.base.chain.insert(&mut rig.base.ctx, first, false);
    rig.base.chain.certify(&mut rig.base.ctx, receipts);
    rig.hear(rig.leader, Message::Propose { fragment: second, origins: Vec::new() });
    rig.gateway.poll(&mut rig.base);
    rig.base.ctx.now += 30 * MS;
    rig.base.chain.certify(&mut rig.base.ctx, later_receipts);
    rig.gateway.poll(&mut rig.base);
    let took = |output: &Output| match output {
        Output::Event(Event::Stage { stage: "witness", took }) => Some(*took),
        _ => None,
    };
    assert_eq!(Vec::from_iter(rig.base.ctx.outputs().iter().filter_map(took)), [30 * MS]);
}

#[test]
fn a_leader_that_keeps_naming_gaps_gets_a_bounded_amount_for_each_probe() {
    let mut rig = Rig::voting();
    for transaction in rig.transactions(10, 100_000) {
        rig.gateway.outbox.push(&rig.base.ctx, CLIENT, None, transaction);
    }
    for _probe in 0..2 {
        for _ in 0..2 {
            rig.gateway.outbox.forward(&mut rig.base.ctx, Some(Slot(1)), None, false);
            rig.base.ctx.now += 1_000 * MS;
        }
        rig.base.ctx.outputs().clear();
        (0..100).for_each(|_| rig.hear(rig.leader, Message::Gap { slot: Slot(1), from: 0, to: u64::MAX }));
        let size = |message| if let Message::Forward { entries, .. } = message { entries.bytes().len() } else { 0 };
        let resent: usize = rig.sent().map(size).sum();
        assert!((1_000_000..3 * WINDOW_BYTES).contains(&resent), "{resent} bytes");
    }
}

#[test]
fn a_collector_names_each_entry_once_whatever_the_origins_claim() {
    let mut rig = Rig::voting();
    let (fragment, receipts) = rig.saved(&rig.base.chain.held().header, &rig.transactions(4, 0));
    let origin = |(first, count)| Origin { gateway: rig.leader, first, count, taken: 0, collector: rig.me };
    let origins = [(0, 2), (0, 4), (1, 1), (2, 2), (u32::MAX, u32::MAX)].map(origin).to_vec();
    rig.hear(rig.leader, Message::Propose { fragment: fragment.clone(), origins });
    rig.gateway.formed(&mut rig.base, receipts);
    let named = rig.sent().flat_map(|message| if let Message::Placed { ids, .. } = message { ids } else { Vec::new() });
    assert_eq!(named.collect::<Vec<_>>(), fragment.entries().ids());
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

/// The witness takes its copies as checked, so nothing else may get into a fragment that way.
#[test]
fn an_outline_is_filled_only_from_copies_that_match_its_header() {
    let mut rig = Rig::voting();
    let (user, all) = ((0..8).find(|id| ![rig.me, rig.leader].contains(id)).unwrap(), rig.transactions(6, 0));
    let (opening, _) = rig.saved(&rig.base.chain.held().header, &[]);
    let (fragment, _) = rig.saved(opening.header(), &[0, 1, 3, 4].map(|n| all[n].clone()));
    let share = |count, taken, copied, skipped| Share {
        gateway: user,
        collector: 0,
        count,
        taken,
        copied,
        checksum: [0; 2],
        skipped,
    };
    let shares = vec![share(1, 0, 0, vec![]), share(2, 3, 3, vec![1]), share(1, 0, 0, vec![])];
    let outline = Arc::new(Outline::new(&fragment, shares));
    assert_eq!(outline.rest, [&all[0], &all[4]].into_iter().collect());
    let copy = |last: usize| {
        let entries = [&all[1], &all[2], &all[last]].into_iter().collect();
        Message::Forward {
            slot: Slot(1),
            stream: 0,
            from: 0,
            to: 3,
            entries,
            relies_on: Vec::new(),
            signed: false,
            copied: true,
        }
    };
    let outcome = |rig: &mut Rig| {
        let filled = rig.gateway.fill_outlines(&mut rig.base).into_iter().map(|(_, proposal)| proposal);
        filled.collect::<Vec<_>>().into_iter().chain(rig.sent()).collect::<Vec<_>>()
    };

    rig.hear(rig.leader, Message::Outline(outline.clone()));
    assert!(outcome(&mut rig).is_empty());
    rig.base.ctx.now = rig.gateway.rounds.deadline();
    assert!(matches!(&outcome(&mut rig)[..], [Message::Lacking { shares, .. }] if *shares == [1]));
    rig.hear(user, copy(3));
    assert!(
        matches!(&outcome(&mut rig)[..], [Message::Propose { fragment: got, .. }] if got.entries() == fragment.entries())
    );

    rig.hear(user, copy(5));
    rig.hear(rig.leader, Message::Outline(outline));
    assert!(outcome(&mut rig).is_empty());
    rig.base.ctx.now = rig.gateway.rounds.deadline();
    assert!(matches!(&outcome(&mut rig)[..], [Message::Lacking { shares, .. }] if *shares == [1]));
    let supply = |last: usize| {
        let entries = [&all[1], &all[last]].into_iter().collect();
        Message::Supply { position: fragment.id().position, shares: vec![1], entries }
    };
    rig.hear(rig.leader, supply(5));
    assert!(matches!(&outcome(&mut rig)[..], [Message::Lacking { shares, .. }] if *shares == [1]));
    rig.hear(rig.leader, supply(3));
    assert!(
        matches!(&outcome(&mut rig)[..], [Message::Propose { fragment: got, .. }] if got.entries() == fragment.entries())
    );
}

/// Every turn of the protocol goes through the outlines that wait, so none may be large or stay for long.
#[test]
fn a_later_leader_cannot_leave_outlines_waiting_or_crowd_out_the_running_one() {
    let mut rig = Rig::voting();
    let schedule = rig.base.ctx.schedule.clone();
    let later = Slot(60).until(Slot(150)).find(|slot| rig.base.ctx.witnesses(*slot)).unwrap();
    let (opening, _) = rig.saved(&rig.base.chain.held().header, &[]);
    let outline = |slot, shares| {
        let leader = schedule.duty(slot).unwrap().leader;
        let header = Header { slot, sequence: 1, opening: None, ..opening.header().header };
        let header = tidewater_rules::SignedHeader::sign(schedule.chain(), &key(leader), header);
        let share =
            Share { gateway: leader, collector: 0, count: 1, taken: 1, copied: 1, checksum: [0; 2], skipped: vec![] };
        let outline = Outline { header, shares: vec![share; shares], rest: Default::default() };
        (leader, Message::Outline(Arc::new(outline)))
    };
    let passes = |shares| tidewater_rules::Verify::verify(&outline(later, shares).1, &schedule).is_ok();
    assert!(passes(256) && !passes(257));

    for slot in [Slot(1)].into_iter().chain([later; 200]) {
        let (leader, message) = outline(slot, 64);
        rig.hear(leader, message);
    }
    rig.base.ctx.now += 1_000 * MS;
    rig.gateway.fill_outlines(&mut rig.base);
    let about = |sent| if let Message::Lacking { position, .. } = sent { Some(position.slot) } else { None };
    let complaints: Vec<Slot> = rig.sent().filter_map(about).collect();
    assert_eq!(complaints, [Slot(1)]);
    assert_eq!(rig.gateway.rounds.deadline(), Moment::NEVER);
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

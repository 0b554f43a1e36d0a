//! Which headers a node still compares, and which proofs it keeps.

use tidewater_rules::{
    ArmVote, Backing, Epoch, FinalOpening, Hash, LostPromise, Offence, Promise, Record, Recovered, Seal, Segment,
    SignedHeader, Statement,
};

use super::*;
use crate::{Machine, Node};

fn peer() -> PublicKey {
    key(70).public()
}

#[test]
fn an_equivocator_is_proved_though_a_takeover_has_skipped_far_ahead() {
    let mut rig = Rig::voting();
    let (first, _) = rig.saved(&rig.base.chain.held().header, &[]);
    let Base { ctx, accuser, .. } = &mut rig.base;
    let rival = Header { closing: true, ..first.header().header };
    let rival = SignedHeader::sign(ctx.schedule.chain(), &key(rig.leader), rival);
    accuser.observe(ctx, &peer(), &Message::Headers(vec![*first.header()]));
    accuser.poll(ctx, Slot(12), &[], &[]);
    accuser.observe(ctx, &peer(), &Message::Headers(vec![rival]));
    assert!(accuser.is_convicted(rig.leader));
}

/// A node keeps one proof against each gateway, and the ledger refuses one about a slot before the gateway's first.
#[test]
fn a_newcomer_cannot_shield_itself_with_a_lie_about_an_earlier_slot() {
    let Base { mut ctx, mut accuser, .. } = Rig::rejoining().base;
    let last = ctx.schedule.epochs().next_back().unwrap().clone();
    let (joined, mut members) = (last.end_slot, last.members.clone());
    members.push(Member { id: 8, key: key(8).public(), ..members[0].clone() });
    ctx.schedule.insert(Epoch { number: last.number + 1, first_slot: joined, end_slot: joined + 4, members, ..last });
    for slot in [joined - 1, joined] {
        let [armed, denial] =
            [slot, slot + 1].map(|slot| ArmVote::sign(ctx.schedule.chain(), &key(8), 8, slot, Slot(0)));
        accuser.observe(&mut ctx, &peer(), &Message::Offence(Arc::new(Offence::ConflictingArms { armed, denial })));
    }
    assert!(matches!(&ctx.outputs()[..], [Output::Offence(kept)] if kept.slot() == joined));
}

#[test]
fn a_replaced_key_cannot_shield_itself_with_a_lie_about_a_later_slot() {
    let Base { mut ctx, mut accuser, .. } = Rig::rejoining().base;
    let last = ctx.schedule.epochs().next_back().unwrap().clone();
    let (gone, mut members) = (last.end_slot, last.members.clone());
    members[7] = Member { id: 8, key: key(8).public(), ..members[7].clone() };
    ctx.schedule.insert(Epoch { number: last.number + 1, first_slot: gone, end_slot: gone + 4, members, ..last });
    for slot in [gone, gone - 1] {
        let [armed, denial] =
            [slot, slot + 1].map(|slot| ArmVote::sign(ctx.schedule.chain(), &key(7), 7, slot, Slot(0)));
        accuser.observe(&mut ctx, &peer(), &Message::Offence(Arc::new(Offence::ConflictingArms { armed, denial })));
    }
    assert!(matches!(&ctx.outputs()[..], [Output::Offence(kept)] if kept.slot() == gone - 1));
}

/// A lone follower, or a gateway that has left, may be in nobody's sample.
#[test]
fn a_proof_goes_to_a_node_that_only_calls() {
    let mut rig = Rig::voting();
    let (first, _) = rig.saved(&rig.base.chain.held().header, &[]);
    let (caller, Base { ctx, accuser, .. }) = (key(77).public(), &mut rig.base);
    let rival = Header { closing: true, ..first.header().header };
    let rival = SignedHeader::sign(ctx.schedule.chain(), &key(rig.leader), rival);
    accuser.observe(ctx, &peer(), &Message::Headers(vec![*first.header(), rival]));
    accuser.called_by(caller);
    accuser.poll(ctx, Slot(0), &[key(78).public()], &[]);
    let told =
        |sent: &Output| matches!(sent, Output::Send { to, message: Message::Offence(_), .. } if to.contains(&caller));
    assert!(ctx.outputs().iter().any(told));
}

#[test]
fn a_follower_that_the_flood_has_missed_gets_the_proof_as_soon_as_it_calls() {
    let mut rig = Rig::voting();
    let (first, _) = rig.saved(&rig.base.chain.held().header, &[]);
    let Base { ctx, accuser, .. } = &mut rig.base;
    let rival = Header { closing: true, ..first.header().header };
    let rival = SignedHeader::sign(ctx.schedule.chain(), &key(rig.leader), rival);
    accuser.observe(ctx, &peer(), &Message::Headers(vec![*first.header(), rival]));
    accuser.poll(ctx, Slot(0), &[peer()], &[]);
    let is_told = [80, 80, 81, 82, 83, 84].map(|caller| {
        ctx.outputs().clear();
        accuser.called_by(key(caller).public());
        accuser.poll(ctx, Slot(0), &[peer()], &[]);
        matches!(&ctx.outputs()[..], [Output::Send { to, message: Message::Offence(_), .. }] if *to == [key(caller).public()])
    });
    assert_eq!(is_told, [true, false, true, true, true, false], "callers cannot draw proofs without limit");
}

/// Earlier releases slashed on such a proof, and a gateway without a stake must not lead.
#[test]
fn a_sign_off_bars_a_witness_only_if_the_ledger_has_slashed_it() {
    let mut rig = Rig::voting();
    let (first, _) = rig.saved(&rig.base.chain.held().header, &[]);
    let (header, opening) = (*first.header(), first.opening().unwrap().clone());
    let saved = Promise { id: Hash::ZERO, index: 0, fragment: header, path: Vec::new(), backing: Backing::None };
    let proof = Message::Offence(Arc::new(Offence::SignedOff {
        witness: rig.leader,
        loss: Box::new(LostPromise { winner: saved.clone(), saved }),
        takeover: Box::new(FinalOpening { header, backing: Backing::None, opening }),
    }));
    let Base { ctx, accuser, .. } = &mut rig.base;
    accuser.observe(ctx, &peer(), &proof);
    assert!(!accuser.is_convicted(rig.leader));
    accuser.observe(ctx, &key(rig.me).public(), &proof);
    assert!(accuser.is_convicted(rig.leader));
}

#[test]
fn a_slashed_gateway_is_barred_without_a_proof_and_one_that_turns_up_is_still_kept() {
    let mut rig = Rig::voting();
    let (first, _) = rig.saved(&rig.base.chain.held().header, &[]);
    let Base { ctx, accuser, .. } = &mut rig.base;
    ctx.schedule.set_slashed([rig.leader].into());
    accuser.follow_schedule(&ctx.schedule);
    assert!(accuser.is_convicted(rig.leader) && !accuser.is_convicted(rig.me));
    let rival = Header { closing: true, ..first.header().header };
    let rival = SignedHeader::sign(ctx.schedule.chain(), &key(rig.leader), rival);
    accuser.observe(ctx, &peer(), &Message::Headers(vec![*first.header(), rival]));
    assert!(ctx.outputs().iter().any(|output| matches!(output, Output::Offence(_))));
}

/// Two first fragments of slot 1.
fn rivals(rig: &Rig) -> [Arc<Fragment>; 2] {
    [0, 1].map(|entries| rig.saved(&rig.base.chain.held().header, &rig.transactions(entries, 0)).0)
}

#[test]
fn a_fragment_from_before_a_restart_convicts_its_signer() {
    let rig = Rig::voting();
    let ([stored, settled], ctx) = (rivals(&rig), &rig.base.ctx);
    for journal in [vec![stored.clone()], vec![stored, settled.clone()]] {
        let (lacks_one, records) = (journal.len() == 1, journal.into_iter().map(Record::Fragment).collect());
        let recovered = Recovered { records, ..Recovered::empty(ctx.schedule.chain()) };
        let config = Config { key: key(rig.me), gateway: true, seed: 0, max_backlog_bytes: u64::MAX };
        let now = Now { at: ctx.now, unix_ms: ctx.unix_ms };
        let mut node = Node::new(config, ctx.schedule.clone(), recovered, now);
        if lacks_one {
            node.handle(now, Input::Settled(Segment { fragments: vec![settled.clone()], certificates: Vec::new() }));
        }
        let convicts = |output: &Output| matches!(output, Output::Offence(proof) if proof.offender(&ctx.schedule) == Ok(rig.leader));
        assert!(node.poll(now).iter().any(convicts));
    }
}

/// The bytes of proofs that a caller is sent in each of the next seconds.
fn reminders(Base { ctx, accuser, .. }: &mut Base, final_slot: Slot, seconds: usize) -> Vec<usize> {
    let (caller, mut bytes) = (key(77).public(), vec![0; seconds]);
    for tick in 0..seconds * 10 {
        ctx.now += Span::from_ms(100);
        accuser.called_by(caller);
        accuser.poll(ctx, final_slot, &[peer()], &[]);
        for output in ctx.outputs().drain(..) {
            if let Output::Send { to, message: Message::Offence(proof), .. } = output
                && to.contains(&caller)
            {
                bytes[tick / 10] += borsh::object_length(&proof).unwrap();
            }
        }
    }
    bytes
}

#[test]
fn a_proof_is_repeated_sparingly_until_its_offender_is_slashed_and_has_no_duty_left() {
    let mut rig = Rig::voting();
    let (headers, base) = (rivals(&rig).map(|rival| *rival.header()), &mut rig.base);
    let size = borsh::object_length(&Offence::ConflictingHeaders(headers[0], headers[1])).unwrap();
    base.accuser.observe(&mut base.ctx, &peer(), &Message::Headers(headers.into()));
    reminders(base, Slot(1), 10);
    let is_sparing = |seconds: Vec<usize>| seconds.iter().all(|bytes| (size..=3 * size).contains(bytes));
    let after_its_duties = base.ctx.schedule.end_slot();
    assert!(is_sparing(reminders(base, after_its_duties, 600)));
    base.ctx.schedule.set_slashed([rig.leader].into());
    assert!(is_sparing(reminders(base, Slot(1), 10)));
    assert_eq!(reminders(base, after_its_duties, 10), [0; 10]);
}

#[test]
fn many_proofs_are_repeated_within_one_budget() {
    let mut base = Rig::among(100).base;
    for liar in 0..100 {
        let [armed, denial] =
            [1, 2].map(|slot| ArmVote::sign(base.ctx.schedule.chain(), &key(liar), liar, Slot(slot), Slot(0)));
        let proof = Message::Offence(Arc::new(Offence::ConflictingArms { armed, denial }));
        base.accuser.observe(&mut base.ctx, &peer(), &proof);
    }
    reminders(&mut base, Slot(1), 10);
    // The caller is one of two that get each.
    let bytes_per_s = 2 * reminders(&mut base, Slot(1), 100).iter().sum::<usize>() / 100;
    assert!((24_000..=33_000).contains(&bytes_per_s), "{bytes_per_s}");
}

#[test]
fn a_padded_proof_fills_no_line_and_gives_way_to_a_small_one() {
    for (padding_bytes, most_sent_bytes) in [(1_000_000, 0), (100_000, 450_000)] {
        let mut rig = Rig::voting();
        let (headers, liar, base) = (rivals(&rig).map(|rival| *rival.header()), rig.leader, &mut rig.base);
        let chain = *base.ctx.schedule.chain();
        let blank = Seal::blank(Slot(2), liar, Arc::new(Certificate::genesis(&chain)));
        let seal = Arc::new(Seal { armed: vec![Slot(0); padding_bytes / 8], ..blank }.sign(&chain, &key(liar)));
        let denied = Statement::Arm(ArmVote::sign(&chain, &key(liar), liar, Slot(1), Slot(0)));
        let padded = Arc::new(Offence::FalseSeal { seal, denied, loss: None });
        base.accuser.observe(&mut base.ctx, &peer(), &Message::Offence(padded.clone()));
        assert!(base.accuser.is_convicted(liar) && matches!(base.ctx.outputs().last(), Some(Output::Offence(_))));
        assert!(reminders(base, Slot(1), 15).iter().sum::<usize>() <= most_sent_bytes);

        base.accuser.observe(&mut base.ctx, &peer(), &Message::Headers(headers.into()));
        base.accuser.observe(&mut base.ctx, &peer(), &Message::Offence(padded));
        base.accuser.poll(&mut base.ctx, Slot(1), &[peer()], &[]);
        let flooded = base.ctx.outputs().iter().filter_map(|output| match output {
            Output::Send { message: Message::Offence(proof), .. } => Some(proof.kind()),
            _ => None,
        });
        assert_eq!(Vec::from_iter(flooded), ["conflicting_headers"]);
    }
}

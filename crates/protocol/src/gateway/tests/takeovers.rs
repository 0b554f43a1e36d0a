//! Handoffs and takeovers that wait: for operators, for a tail, for the ledger, or for room in the opening.

use tidewater_rules::{ArmVote, Epoch, MAX_OPENING_BYTES, MAX_REPORT_HEADERS, Report, Seal, SignedSeal};

use super::*;

/// It does not lead the stuck takeover. It names the highest slot that is stuck, so one sign-off is enough.
#[test]
fn a_gateway_that_hears_a_quorum_names_the_slot_to_sign_off() {
    for (covers_from, named) in [([0, 0, 4], None), ([3, 4, 4], Some("slot 2")), ([4, 4, 4], Some("slot 3"))] {
        let mut rig = Rig::voting();
        rig.base.ctx.now += 1;
        for peer in 0..8 {
            let covers_from = covers_from.get(peer as usize).copied().unwrap_or(0);
            rig.hear(peer, Message::Presence(Presence { serial: 1, wish: 5, covers_from, ..Presence::default() }));
        }
        let mut status = Status::default();
        rig.gateway.describe(&rig.base, &mut status);
        assert_eq!(status.waiting_for, named.map(|slot| format!("no quorum of seals speaks for {slot}")));
    }
}

/// A takeover would pass such a slot without hearing its witnesses, and so could drop what it had saved.
#[test]
fn a_slot_that_was_signed_off_ahead_of_time_never_runs() {
    let mut rig = Rig::voting();
    rig.gateway.handle(&mut rig.base, Input::SignOff(9));
    let Standing::Voting(voter) = &mut rig.gateway.standing else { panic!("it was voting") };
    [9, 10].into_iter().for_each(|slot| voter.arm(&mut rig.base.ctx, slot));
    assert_eq!((voter.may_sign_in(9), &voter.votes.armed[..]), (false, &[10][..]));
}

#[test]
fn a_late_takeover_among_256_gateways_fits_in_an_opening() {
    let rig = Rig::among(256);
    let (schedule, mut tip) = (&rig.base.ctx.schedule, rig.base.chain.held.header.header);
    let floor = rig.base.chain.held.clone();
    let mut headers = Vec::new();
    for _ in 0..MAX_REPORT_HEADERS {
        headers.push(*rig.saved(&tip, &[]).0.header());
        tip = headers[headers.len() - 1].header;
    }
    let report = Report { tip: headers.pop().unwrap(), ancestors: headers.iter().map(|h| h.header).collect() };
    let witnesses = schedule.duty(1).unwrap().witnesses;
    let seal = |signer| {
        let reports = Vec::from_iter(witnesses.contains(&signer).then(|| report.clone()));
        let (armed, passed_on) = (vec![1], vec![report.clone()]);
        let seal = Seal { late_below: 2, armed, reports, passed_on, ..Seal::blank(2, signer, floor.clone()) };
        Arc::new(SignedSeal { seal, signature: Signature([0; 64]) })
    };
    let seals: Vec<_> = (0..256).filter(|id| !witnesses[3..].contains(id)).map(seal).collect();
    let votes: Vec<_> =
        (0..256).map(|signer| ArmVote { slot: 2, previous: 1, signer, signature: Signature([0; 64]) }).collect();
    let whole = Opening { votes: votes.clone(), basis: Basis::Takeover { floor: floor.clone(), seals: seals.clone() } };
    assert!(whole.size() > MAX_OPENING_BYTES);
    assert_eq!(candidate::fitted(schedule, 2, votes, floor, seals, tip.id()).parent(2, schedule), Ok(tip.id()));
}

#[test]
fn a_schedule_forgets_a_gateway_with_its_last_epoch() {
    let mut schedule = Rig::among(9).base.ctx.schedule;
    let first = schedule.epoch(0).unwrap().clone();
    let (first_slot, members) = (first.end_slot, first.members[1..].to_vec());
    schedule.insert(Epoch { number: 1, first_slot, end_slot: first_slot + 1, members, ..first });
    for (slot, known) in [(first_slot - 1, Some(0)), (first_slot, None)] {
        schedule.forget_before(slot);
        assert_eq!((schedule.member(0).map(|member| member.id), schedule.id_of(&key(0).public())), (known, known));
        assert_eq!(schedule.id_of(&key(1).public()), Some(1));
    }
}

#[test]
fn a_slot_that_arrives_before_its_parent_waits_for_it_and_the_gap_shows() {
    let mut rig = Rig::voting();
    let (tail, tail_receipts) = rig.saved(&rig.base.chain.held.header, &rig.transactions(1, 0));
    let opening = Some((2, Opening { votes: Vec::new(), basis: Basis::Closing(tail.header().header) }));
    let next =
        Fragment::sign(rig.base.ctx.schedule.chain(), &key(0), tail.header(), opening, Default::default(), false);
    let receipts = Arc::new(Certificate { header: *next.header(), ..Certificate::clone(&tail_receipts) });
    let Base { ctx, chain, repair, .. } = &mut rig.base;
    chain.insert(ctx, Arc::new(next), false);
    chain.certify(ctx, receipts);
    for _ in 0..2 {
        repair.poll(ctx, chain, |_| vec![key(50).public()]);
        ctx.now += BEHIND;
    }
    assert_eq!((rig.base.chain.held.header.slot, rig.gateway.closed(&rig.base)), (0, Some(Refusal::Unavailable)));
    assert!(rig.sent().any(|sent| matches!(sent, Message::Fetch { .. })));

    let Base { ctx, chain, repair, .. } = &mut rig.base;
    chain.insert(ctx, tail, false);
    repair.poll(ctx, chain, |_| Vec::new());
    assert_eq!((rig.base.chain.held.header.slot, rig.gateway.closed(&rig.base)), (2, None));
}

#[test]
fn without_the_ledger_a_gateway_refuses_past_its_backlog_limit_and_the_end_of_the_schedule() {
    let mut rig = Rig::voting();
    rig.gateway.max_backlog_bytes = 1_000;
    for (backlog, refusal) in [(1_000, None), (1_001, Some(Refusal::BacklogFull)), (0, None)] {
        rig.gateway.handle(&mut rig.base, Input::Backlog(backlog));
        assert_eq!(rig.gateway.closed(&rig.base), refusal);
    }
    let schedule = &rig.base.ctx.schedule;
    rig.base.ctx.unix_ms = schedule.genesis().slot_start_ms(schedule.end_slot());
    assert_eq!(rig.gateway.closed(&rig.base), Some(Refusal::ScheduleEnded));
}

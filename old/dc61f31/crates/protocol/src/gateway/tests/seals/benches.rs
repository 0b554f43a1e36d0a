//! Whom a gateway benches, and what its seals say of that.

use tidewater_rules::Bench;

use super::*;

impl Rig {
    /// It has heard all of 20 gateways, and then for three seconds all but the last three witnesses of slot 1.
    fn missing_three() -> (Rig, Vec<GatewayId>) {
        let mut rig = Rig::among(20).into_voting();
        let silent = rig.base.ctx.duty(Slot(1)).unwrap().witnesses[7..].to_vec();
        rig.hear_all_but(&[]);
        rig.base.ctx.now += 3_000 * MS;
        rig.hear_all_but(&silent);
        (rig, silent)
    }

    fn hear_all_but(&mut self, silent: &[GatewayId]) {
        let (serial, unix_ms) = (self.base.ctx.now.micros(), self.gateway.clock_ms(&self.base.ctx));
        let said = Presence { serial, unix_ms, chain_ms: unix_ms, ..Presence::default() };
        (0..20).filter(|id| !silent.contains(id)).for_each(|id| self.hear(id, Message::Presence(said)));
    }

    fn benched(&self) -> Vec<GatewayId> {
        let (ctx, gateway) = (&self.base.ctx, &self.gateway);
        let bench = gateway.pacemaker.benching.choose(ctx, &gateway.roster, Slot(1));
        Bench::witnesses(bench, &ctx.duty(Slot(1)).unwrap()).collect()
    }
}

#[test]
fn a_silent_witness_is_admitted_only_while_more_peers_than_can_lie_hear_it() {
    let (mut rig, silent) = Rig::missing_three();
    let peers = Vec::from_iter((0..20).filter(|id| *id != rig.me && !silent.contains(id)).take(3));
    for peer in peers {
        assert_eq!(rig.benched(), silent);
        rig.hear(peer, Message::Missed(silent[1..].to_vec()));
    }
    assert_eq!(rig.benched(), silent[1..]);
    rig.base.ctx.now += 1_300 * MS;
    assert_eq!(rig.benched(), silent);
}

#[test]
fn a_gateways_own_pause_benches_nobody_and_clears_nobody() {
    let (mut rig, silent) = Rig::missing_three();
    let ctx = &mut rig.base.ctx;
    ctx.set_time(Now { at: ctx.now + 60_000 * MS, unix_ms: ctx.unix_ms + 60_000 });
    assert_eq!(rig.benched(), silent);
}

/// The takeover still needs the bench of the slot that failed first.
#[test]
fn a_seal_has_the_bench_of_every_slot_that_it_lists_and_still_fits() {
    let (mut rig, bench) = (Rig::having_armed(8, Slot(1)), Bench(1.try_into().unwrap()));
    let (voter, Base { ctx, .. }) = rig.voter();
    for slot in Slot(1).through(Slot(1_000)) {
        let agreed = agreed(ctx, slot);
        voter.arm(ctx, agreed, Some(bench));
        voter.seal(ctx, agreed);
    }
    rig.witness_in_vain(Slot(900).until(Slot(902)));
    let mut seal = SignedSeal::clone(&rig.next_seal());
    assert_eq!((seal.armed.len(), seal.reports.len()), (tidewater_safety::MAX_ARMED, tidewater_safety::MAX_REPORTS));
    assert_eq!(seal.benched, Some(seal.armed.iter().map(|slot| (*slot, bench)).collect()));
    Arc::make_mut(&mut seal.seal.floor).signatures = vec![(0, Signature([0; 64])); tidewater_rules::MAX_GATEWAYS];
    seal.seal.reports.iter_mut().flat_map(|report| &mut report.ancestors).for_each(|header| header.time_ms = 1);
    assert!(encode(&seal).len() <= tidewater_rules::MAX_SEAL_BYTES, "{} bytes", encode(&seal).len());
}

/// The takeover may have to pass a dead leader's slot, for which a quorum must wish.
#[test]
fn a_gateway_that_missed_the_arming_counts_on_the_openings_bench() {
    let (mut rig, silent) = Rig::missing_three();
    let leader = key(rig.leader);
    let (voter, Base { ctx, chain, .. }) = rig.voter();
    let (id, genesis) = (*ctx.schedule.chain(), chain.held().header.header);
    let bench = Bench::of(&ctx.duty(Slot(1)).unwrap(), |id| silent.contains(&id));
    let votes = (0..12).map(|signer| ArmVote::benching(&id, &key(signer), signer, Slot(1), Slot(0), bench));
    let opening = Some((Slot(1), Opening::new(votes.collect(), Basis::Closing(genesis))));
    let first = Fragment::sign(&id, &leader, &genesis, opening, Default::default(), false);
    let receipts = Certificate { kind: VoteKind::Receipt, header: *first.header(), signatures: Vec::new() };
    chain.insert(ctx, Arc::new(first), false);
    chain.certify(ctx, Arc::new(receipts));
    voter.follow(chain);
    assert_eq!([Slot(1), Slot(2)].map(|slot| voter.bench(slot)), [bench, None]);
}

#[test]
fn a_gateway_says_whom_it_misses_once_a_takeover_drags_on() {
    let mut rig = Rig::stopped();
    let dead = rig.leader;
    rig.wish_after(3_000..4_000, |id| (id != dead).then_some(Slot(0)));
    assert!(rig.sent().any(|sent| matches!(sent, Message::Missed(missed) if missed == [dead])));
}

/// Release 0.4.0 reads only the layout without benches, and a node may go back to it until version 6 is ordered.
#[test]
fn a_bench_is_journalled_with_its_vote_from_version_six_on() {
    for version in [5, 6] {
        let mut rig = Rig::voting();
        let (voter, Base { ctx, .. }) = rig.voter();
        ctx.schedule = Schedule::new(Genesis { version, ..ctx.schedule.genesis().clone() });
        let (agreed, bench) = (agreed(ctx, Slot(1)), Some(Bench(1.try_into().unwrap())));
        ctx.outputs().clear();
        voter.arm(ctx, agreed, bench);
        let [Output::Store(tidewater_rules::Record::Votes(votes))] = &ctx.outputs()[..] else { panic!("one record") };
        let (bytes, old_layout) = (encode(votes), encode(&(Slot(0), vec![Slot(1)], [Slot(0); 3])));
        assert_eq!(bytes == old_layout, version == 5);
        let restarted = VoteSender::new(ctx, 0, Some(borsh::from_slice(&bytes).unwrap()), Slot(1), Slot(0));
        assert_eq!(restarted.bench(Slot(1)), bench.filter(|_| version == 6));
    }
}

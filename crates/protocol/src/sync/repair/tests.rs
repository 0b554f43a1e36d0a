//! A follower that is far behind, and a peer that has the log.

use tidewater_rules::{
    Basis, Certificate, Genesis, Member, Opening, Replica, Schedule, SecretKey, Signature, Slot, Transaction, VoteKind,
};

use tidewater_messages::segment;

use super::*;
use crate::Now;

fn key(n: GatewayId) -> SecretKey {
    SecretKey::from_seed([n as u8; 32])
}

fn schedule(gateways: GatewayId) -> Schedule {
    let text = String::new;
    let member = |id| Member { id, name: text(), key: key(id).public(), zone: text(), address: text(), api: text() };
    let ledger = vec![Replica { name: text(), key: key(99).public(), address: text() }];
    Schedule::new(Genesis::new("repair", 0, ledger, (0..gateways).map(member).collect()))
}

struct Follower {
    ctx: Context,
    chain: Chain,
    repair: Repair,
}

impl Follower {
    fn new(n: GatewayId) -> Follower {
        let schedule = schedule(8);
        let chain = Chain::new(Arc::new(Certificate::genesis(schedule.chain())), Moment::START);
        let ctx = Context::new(key(n), schedule, 0, Now { at: Moment::START, unix_ms: 0 });
        Follower { ctx, chain, repair: Repair::default() }
    }

    /// One with a log of `fragments` times 128 KiB.
    fn holding(fragments: usize) -> Follower {
        Follower::new(100).extended(fragments, &vec![0; 128 << 10])
    }

    /// A gateway without a duty, with a log of so many empty fragments.
    fn off_duty(fragments: usize) -> Follower {
        let duty = *schedule(16).duty(Slot(1)).unwrap();
        Follower::gateway((0..16).find(|id| !duty.involves(*id)).unwrap()).extended(fragments, b"")
    }

    fn gateway(id: GatewayId) -> Follower {
        let mut ctx = Context::new(key(id), schedule(16), 0, Now { at: Moment::START, unix_ms: 0 });
        ctx.me = Some(id);
        let chain = Chain::new(Arc::new(Certificate::genesis(ctx.schedule.chain())), Moment::START);
        Follower { ctx, chain, repair: Repair::default() }
    }

    fn extended(mut self, fragments: usize, payload: &[u8]) -> Follower {
        let Follower { ctx, chain, .. } = &mut self;
        let entries = [Transaction::sign(ctx.schedule.chain(), &key(50), 0, Slot(9), payload).unwrap()];
        for _ in 0..fragments {
            let parent = chain.held().header.header;
            let opening = (parent.slot == Slot(0)).then(|| (Slot(1), Opening::new(Vec::new(), Basis::Closing(parent))));
            let fragment =
                Fragment::sign(ctx.schedule.chain(), &key(0), &parent, opening, entries.iter().collect(), false);
            let (header, signatures) = (*fragment.header(), vec![(0, Signature([0; 64]))]);
            chain.insert(ctx, Arc::new(fragment), false);
            chain.certify(ctx, Arc::new(Certificate { kind: VoteKind::Receipt, header, signatures }));
        }
        self
    }

    fn sent(&mut self) -> Vec<(PublicKey, Message)> {
        let sent = |output| if let Output::Send { to, message, .. } = output { Some((to[0], message)) } else { None };
        self.ctx.outputs().drain(..).filter_map(sent).collect()
    }

    fn take(&mut self, from: PublicKey, answer: &Segment) {
        let Follower { ctx, chain, repair } = self;
        let news = answer.fragments.iter().any(|fragment| chain.link(&fragment.id().hash).is_none());
        answer.fragments.iter().for_each(|fragment| chain.insert(ctx, fragment.clone(), false));
        answer.certificates.iter().for_each(|certificate| chain.certify(ctx, certificate.clone()));
        repair.answered(ctx, chain, from, answer, news);
    }
}

/// What a gateway serves in 10 s to followers that ask without pause, in MB/s.
fn served_by_gateway(gateways: GatewayId, on_duty: bool) -> f64 {
    let (mut holder, mut bytes) = (Follower::holding(20), 0);
    holder.ctx.schedule = schedule(gateways);
    let (slot, ctx) = (holder.chain.running(), &mut holder.ctx);
    let duty = ctx.duty(slot).unwrap();
    ctx.me = (0..gateways).find(|id| on_duty == (duty.leader == *id || duty.witnesses.contains(id)));
    for _ in 0..10_000 {
        holder.ctx.now += MS;
        holder.repair.serve(&mut holder.ctx, &holder.chain, key(101).public(), Position::default(), None);
        let [(_, Message::Log(answer))] = &holder.sent()[..] else { panic!("one answer") };
        assert!(answer.size() < SMALL_PAGE_BYTES + (129 << 10));
        bytes += answer.size();
    }
    bytes as f64 / 1e7
}

#[test]
fn a_gateway_serves_followers_little_and_on_duty_only_if_gateways_are_few() {
    let served = [(16, false), (16, true), (8, true)].map(|(gateways, on_duty)| served_by_gateway(gateways, on_duty));
    assert_eq!(served.map(f64::round), [4.0, 0.0, 3.0]);
}

#[test]
fn a_follower_that_cannot_close_a_gap_keeps_a_bounded_amount_above_it() {
    let (holder, mut starved) = (Follower::holding(1_200), Follower::new(101));
    let log = Vec::from_iter(holder.chain.log_after(Position::default()).cloned());
    log[1..].iter().for_each(|fragment| starved.chain.insert(&mut starved.ctx, fragment.clone(), false));
    let kept = log.iter().filter(|fragment| starved.chain.link(&fragment.id().hash).is_some()).count();
    assert!(kept <= 1_024, "{kept}");

    // What does connect may be longer, as a batch from the ledger has its certificate last.
    log.iter().for_each(|fragment| starved.chain.insert(&mut starved.ctx, fragment.clone(), false));
    starved.chain.certify(&mut starved.ctx, holder.chain.held().clone());
    assert_eq!(starved.chain.held_id(), holder.chain.held_id());
}

/// As a takeover's leader sends it to its witnesses.
#[test]
fn the_top_of_a_tail_makes_a_gateway_fetch_only_what_it_lacks_and_that_once() {
    let (holder, mut asker) = (Follower::off_duty(8), Follower::off_duty(3));
    let log = Vec::from_iter(holder.chain.log_after(Position::default()));
    let top = Segment { fragments: vec![log[7].clone()], ..Segment::default() };
    asker.take(key(1).public(), &top);
    for (tip, holder) in [(5, 1), (6, 2)] {
        asker.repair.want(&asker.ctx, log[tip].id().hash, [holder + asker.ctx.me.unwrap()], Span::ZERO);
    }
    let ask = |asker: &mut Follower| {
        asker.repair.poll(&mut asker.ctx, &asker.chain, |_| Vec::new());
        let after = |(_, message)| if let Message::Fetch { after, .. } = message { Some(after) } else { None };
        Vec::from_iter(asker.sent().into_iter().filter_map(after))
    };
    assert_eq!(ask(&mut asker), [log[2].id().position]);
    // The first holder may be a liar, so the second is asked too in the end.
    asker.ctx.now += RETRY;
    assert_eq!(ask(&mut asker).len(), 2);
}

#[test]
fn a_follower_that_was_astray_asks_from_its_end_once_its_log_has_grown() {
    let (holder, mut asker, from) = (Follower::holding(6), Follower::new(101), key(100).public());
    let log = Vec::from_iter(holder.chain.log_after(Position::default()));
    asker.take(from, &segment(&holder.chain, log[4..5].iter().copied()));
    assert!(asker.repair.seeking_fork);
    asker.chain.insert(&mut asker.ctx, log[0].clone(), false);
    asker.chain.certify(&mut asker.ctx, holder.chain.link(&log[0].id().hash).unwrap().certificate.clone().unwrap());
    asker.repair.poll(&mut asker.ctx, &asker.chain, |_| vec![from]);
    asker.ctx.now += STUCK;
    asker.repair.poll(&mut asker.ctx, &asker.chain, |_| vec![from]);
    let [(_, Message::Fetch { after, .. })] = asker.sent()[..] else { panic!("one request") };
    assert_eq!(after, log[0].id().position);
}

/// An opening of `slot` on the `n`th fragment of the log, as its leader can sign at any time.
fn stray(follower: &Follower, n: usize, slot: Slot) -> Segment {
    let parent = follower.chain.log_after(Position::default()).nth(n).unwrap().header().header;
    let opening = Some((slot, Opening::new(Vec::new(), Basis::Closing(parent))));
    let fragment = Fragment::sign(follower.ctx.schedule.chain(), &key(1), &parent, opening, Default::default(), false);
    Segment { fragments: vec![Arc::new(fragment)], certificates: Vec::new() }
}

#[test]
fn a_fragment_of_a_slot_to_come_misdirects_one_request_at_most() {
    let (mut follower, mut asked) = (Follower::holding(3), Vec::new());
    follower.take(key(110).public(), &stray(&follower, 2, Slot(100)));
    while asked.len() < 3 {
        follower.ctx.now += 10 * MS;
        follower.repair.poll(&mut follower.ctx, &follower.chain, |_| vec![key(111).public()]);
        for (to, request) in follower.sent() {
            let Message::Fetch { after, .. } = request else { panic!("a request") };
            asked.push(after);
            follower.take(to, &Segment::default());
        }
    }
    assert_eq!(asked[1..], [follower.chain.held().position(); 2]);
}

/// When a follower sends its first two requests, in milliseconds. `then` plays the peer that is asked.
fn first_requests(follower: &mut Follower, mut then: impl FnMut(&mut Follower, PublicKey)) -> Vec<u64> {
    let mut times = Vec::new();
    while times.len() < 2 {
        follower.repair.poll(&mut follower.ctx, &follower.chain, |_| vec![key(111).public()]);
        for (to, _) in follower.sent() {
            times.push(follower.ctx.now.ms());
            then(follower, to);
        }
        follower.ctx.now += 10 * MS;
    }
    times
}

#[test]
fn a_follower_fetches_only_once_the_relay_is_of_no_use_and_then_seldom() {
    let mut follower = Follower::holding(1);
    follower.chain.certify(&mut follower.ctx, Follower::holding(2).chain.held().clone());
    assert_eq!(
        first_requests(&mut follower, |follower, from| follower.take(from, &Segment::default())),
        [1_500, 3_080]
    );
}

#[test]
fn under_the_rules_of_0_5_0_a_follower_soon_fetches_across_a_gap_and_soon_asks_another() {
    let (mut follower, _) = with_gap();
    follower.ctx.schedule = Schedule::new(Genesis { version: 6, ..follower.ctx.schedule.genesis().clone() });
    assert_eq!(first_requests(&mut follower, |follower, from| follower.take(from, &Segment::default())), [200, 210]);
}

/// A follower with a gap, whose sample is 11 followers and a gateway.
fn with_gap() -> (Follower, Vec<PublicKey>) {
    let mut follower = Follower::holding(1);
    follower.chain.certify(&mut follower.ctx, Follower::holding(9).chain.held().clone());
    (follower, Vec::from_iter((110..121).chain([3]).map(|n| key(n).public())))
}

fn next_asked(follower: &mut Follower, sample: &[PublicKey]) -> PublicKey {
    loop {
        follower.ctx.now += 10 * MS;
        follower.repair.poll(&mut follower.ctx, &follower.chain, |_| sample.to_vec());
        if let Some((to, _)) = follower.sent().pop() {
            return to;
        }
    }
}

#[test]
fn a_follower_with_a_gap_asks_a_gateway_every_other_time() {
    let (mut follower, sample) = with_gap();
    let asked = Vec::from_iter((0..12).map(|_| next_asked(&mut follower, &sample)));
    assert!(asked.iter().step_by(2).all(|to| *to == key(3).public()));
    assert!(asked.iter().filter(|to| **to != key(3).public()).count() > 3);
}

#[test]
fn a_peer_that_has_helped_is_asked_again_only_while_it_helps() {
    let ((mut follower, sample), holder, helper) = (with_gap(), Follower::holding(9), key(100).public());
    assert_eq!(next_asked(&mut follower, &[helper]), helper);
    follower.take(helper, &segment(&holder.chain, holder.chain.log_after(Position::default()).take(3)));
    assert_eq!(next_asked(&mut follower, &sample), helper);
    follower.take(helper, &Segment::default());
    assert_ne!(next_asked(&mut follower, &sample), helper);
}

#[test]
fn a_follower_that_reads_late_fetches_that_much_later() {
    let times = [Span::ZERO, 500 * MS].map(|read_delay| {
        let mut follower = with_gap().0;
        follower.repair.read_delay = read_delay;
        first_requests(&mut follower, |_, _| {})[0]
    });
    assert_eq!(times, [1_500, 2_000]);
}

/// The follower's link carries a MiB in 400 ms.
#[test]
fn a_slow_follower_is_sent_little_twice() {
    let (mut holder, mut asker) = (Follower::holding(320), Follower::new(101));
    let peers: Vec<_> = (110..122).map(|n| key(n).public()).collect();
    let (mut on_the_way, mut free_at, mut served) = (VecDeque::new(), Moment::START, 0);
    asker.chain.certify(&mut asker.ctx, holder.chain.held().clone());
    asker.repair.relayed_at = Some(Moment::START);
    asker.ctx.now += STUCK;
    while asker.chain.held().position() < holder.chain.held().position() {
        asker.ctx.now += 10 * MS;
        holder.ctx.now = asker.ctx.now;
        asker.repair.poll(&mut asker.ctx, &asker.chain, |_| peers.clone());
        for (peer, request) in asker.sent() {
            let Message::Fetch { after, tip } = request else { continue };
            Repair::default().serve(&mut holder.ctx, &holder.chain, key(101).public(), after, tip);
            let [(_, Message::Log(answer))] = &holder.sent()[..] else { panic!("one answer") };
            served += answer.size();
            free_at = asker.ctx.now.max(free_at) + 400 * MS * answer.size() as u64 / (1 << 20);
            on_the_way.push_back((free_at, peer, answer.clone()));
        }
        while let Some((_, peer, answer)) = on_the_way.pop_front_if(|(at, ..)| *at <= asker.ctx.now) {
            asker.take(peer, &answer);
        }
        assert!(
            served < 50 << 20 && asker.ctx.now < Moment::from_ms(22_000) + STUCK,
            "{served} bytes in {} ms",
            asker.ctx.now.ms()
        );
    }
}

#[test]
fn a_peer_that_cannot_help_says_so_and_a_gateway_asks_the_next_soon() {
    let (mut peer, mut asker, from) = (Follower::new(100), Follower::off_duty(1), key(100).public());
    asker.chain.certify(&mut asker.ctx, Follower::off_duty(2).chain.held().clone());
    asker.ctx.now = Moment::from_ms(2_000);
    asker.repair.budget.waste(&asker.ctx, 1 << 20);
    asker.repair.poll(&mut asker.ctx, &asker.chain, |_| vec![from]);
    let [(_, Message::Fetch { after, tip })] = asker.sent()[..] else { panic!("one request") };
    peer.repair.serve(&mut peer.ctx, &peer.chain, key(101).public(), after, tip);
    let [(_, Message::Log(answer))] = &peer.sent()[..] else { panic!("one answer") };
    asker.take(from, answer);
    assert_eq!((answer.size(), asker.repair.deadline()), (0, asker.ctx.now + NEXT_PEER));
}

#[test]
fn a_request_waits_for_the_bundles_under_way_but_not_for_later_ones() {
    let (mut asker, peer) = (Follower::off_duty(1), key(100).public());
    asker.chain.certify(&mut asker.ctx, Follower::off_duty(2).chain.held().clone());
    let mut asks_at = |ms, assembling_since_ms| {
        asker.ctx.now = Moment::from_ms(ms);
        asker.repair.assembling_since = Some(Moment::from_ms(assembling_since_ms));
        asker.repair.poll(&mut asker.ctx, &asker.chain, |_| vec![peer]);
        !asker.sent().is_empty()
    };
    assert!(!asks_at(100, 90));
    assert!(!asks_at(300, 290));
    assert!(!asks_at(500, 290));
    assert!(asks_at(600, 310));
}

/// The relay has shown both followers a saved fragment that then lost. The fork is up to three pages above the checkpoint.
#[test]
fn a_follower_leaves_a_lost_branch_though_its_peers_are_on_it_too() {
    for common in [1, 10] {
        let [mut asker, mut peer] = [(); 2].map(|()| Follower::holding(common).extended(1, b"lost"));
        let mut gateway = Follower::holding(common).extended(3, b"won");
        gateway.ctx.me = Some(0);
        asker.chain.certify(&mut asker.ctx, gateway.chain.held().clone());
        let sample = [key(0), key(102), key(103)].map(|key| key.public());
        while asker.chain.held_id() != gateway.chain.held_id() {
            asker.ctx.now += 10 * MS;
            assert!(asker.ctx.now < Moment::from_ms(10_000), "it is still on the branch, after {common} fragments");
            asker.repair.poll(&mut asker.ctx, &asker.chain, |_| sample.to_vec());
            for (to, request) in asker.sent() {
                // A gateway serves what is final from its disk, whatever tip is named.
                let Message::Fetch { after, .. } = request else { continue };
                let source = if asker.ctx.schedule.id_of(&to).is_some() { &mut gateway } else { &mut peer };
                source.ctx.now = asker.ctx.now;
                Repair::default().serve(&mut source.ctx, &source.chain, key(101).public(), after, None);
                let [(_, Message::Log(answer))] = &source.sent()[..] else { panic!("one answer") };
                asker.take(to, answer);
            }
        }
    }
}

#[test]
fn a_gateway_without_a_duty_waits_for_a_slow_relay_unless_that_has_left_a_gap() {
    let duty = *schedule(16).duty(Slot(1)).unwrap();
    let free = (0..16).find(|id| !duty.involves(*id)).unwrap();
    let holding = |id, fragments| Follower::gateway(id).extended(fragments, b"");
    let log = holding(free, 3).chain;
    let first_request = |id, relayed: &[usize]| {
        let mut gateway = holding(id, 1);
        let Follower { ctx, chain, repair } = &mut gateway;
        for place in relayed {
            let bundle = segment(&log, log.log_after(Position::default()).skip(*place).take(1));
            chain.insert(ctx, bundle.fragments[0].clone(), false);
            repair.relayed(ctx, chain, &bundle, true);
        }
        chain.certify(ctx, log.held().clone());
        first_requests(&mut gateway, |_, _| {})[0]
    };
    let times = [first_request(duty.witnesses[0], &[0]), first_request(free, &[0]), first_request(free, &[0, 2])];
    assert_eq!(times, [70, 400, 150]);
}

#[test]
fn a_distant_node_gives_the_relay_and_an_answer_longer() {
    let mut follower = Follower::off_duty(1);
    follower.ctx.saving.distance.round_trip = 220 * MS;
    follower.chain.certify(&mut follower.ctx, Follower::off_duty(2).chain.held().clone());
    assert_eq!(first_requests(&mut follower, |_, _| {}), [550, 830]);
}

#[test]
fn an_unsaved_fragment_that_the_relay_brings_shows_no_gap() {
    let (mut follower, junk) = (Follower::off_duty(1), stray(&Follower::off_duty(3), 2, Slot(100)));
    let Follower { ctx, chain, repair } = &mut follower;
    chain.insert(ctx, junk.fragments[0].clone(), false);
    repair.relayed(ctx, chain, &junk, true);
    assert_eq!(first_requests(&mut follower, |_, _| {})[0], SILENCES[0].ms());
}

#[test]
fn a_distant_witness_gives_an_overtaken_fragment_longer_but_not_one_that_a_handoff_needs() {
    let waits = [REORDER_WAIT, GAP_WAIT].map(|wait| {
        let Follower { mut ctx, mut repair, .. } = Follower::new(1);
        ctx.saving.distance.round_trip = 220 * MS;
        repair.want(&ctx, Hash::ZERO, [0], wait);
        repair.deadline().ms()
    });
    assert_eq!(waits, [260, 4]);
}

/// For 20 s a gateway's relay brings each bundle of 128 KiB late, at 2.6 MB/s. Gives the share of the log that it gets twice.
fn fetched_beside_a_late_relay(late: Span) -> f64 {
    const EVERY_MS: u64 = 50;
    let (whole, mut asker) = (Follower::off_duty(0).extended(400, &[0; 128 << 10]).chain, Follower::off_duty(0));
    let (log, peer) = (Vec::from_iter(whole.log_after(Position::default())), key(100).public());
    let saved_by = |now: Moment| (now.ms() / EVERY_MS) as usize;
    let (mut relayed, mut twice) = (0, 0);
    asker.ctx.saving.uplink.log_bytes_per_s = 2_600_000;
    while saved_by(asker.ctx.now + 10 * MS) < log.len() {
        asker.ctx.now += 10 * MS;
        let saved = &log[..=saved_by(asker.ctx.now)];
        let Follower { ctx, chain, repair } = &mut asker;
        chain.certify(ctx, segment(&whole, saved.last().copied().into_iter()).certificates.remove(0));
        while relayed < saved_by(ctx.now.saturating_sub(late)) {
            let (bundle, news) =
                (segment(&whole, [log[relayed]].into_iter()), chain.link(&log[relayed].id().hash).is_none());
            chain.insert(ctx, log[relayed].clone(), false);
            chain.certify(ctx, bundle.certificates[0].clone());
            repair.relayed(ctx, chain, &bundle, news);
            (relayed, twice) = (relayed + 1, twice + usize::from(!news));
        }
        repair.poll(ctx, chain, |_| vec![peer]);
        for (_, request) in asker.sent() {
            let Message::Fetch { after, .. } = request else { continue };
            let lacking = saved.iter().copied().filter(|fragment| fragment.id().position > after);
            asker.take(peer, &segment(&whole, lacking));
        }
    }
    twice as f64 / log.len() as f64
}

#[test]
fn a_gateway_gets_little_of_the_log_twice_however_late_its_relay_is() {
    let shares = [100, 300, 600, 900, 1_500].map(|late_ms| fetched_beside_a_late_relay(late_ms * MS));
    assert!(shares.iter().all(|share| *share < 0.25), "{shares:?}");
}

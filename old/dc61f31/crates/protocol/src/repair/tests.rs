//! A follower that is far behind, and a peer that has the log.

use tidewater_rules::{
    Basis, Certificate, Genesis, Member, Opening, Replica, Schedule, SecretKey, Signature, Slot, Transaction, VoteKind,
};

use super::*;
use crate::{Now, Span};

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

/// The follower's link carries a MiB in 400 ms, which is longer than its first waits.
#[test]
fn a_slow_follower_is_sent_little_twice() {
    let (mut holder, mut asker) = (Follower::holding(320), Follower::new(101));
    let peers: Vec<_> = (110..122).map(|n| key(n).public()).collect();
    let (mut on_the_way, mut free_at, mut served) = (VecDeque::new(), Moment::START, 0);
    asker.chain.certify(&mut asker.ctx, holder.chain.held().clone());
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
            served < 50 << 20 && asker.ctx.now < Moment::from_ms(22_000),
            "{served} bytes in {} ms",
            asker.ctx.now.ms()
        );
    }
}

#[test]
fn a_peer_that_cannot_help_says_so_and_the_next_is_asked_soon() {
    let (mut peer, mut asker, from) = (Follower::new(100), Follower::new(101), key(100).public());
    asker.chain.certify(&mut asker.ctx, Follower::holding(1).chain.held().clone());
    (asker.ctx.now, asker.repair.backoff) = (Moment::from_ms(2_000), (1_000 * MS, Moment::from_ms(2_000)));
    asker.repair.poll(&mut asker.ctx, &asker.chain, |_| vec![from]);
    let [(_, Message::Fetch { after, tip })] = asker.sent()[..] else { panic!("one request") };
    peer.repair.serve(&mut peer.ctx, &peer.chain, key(101).public(), after, tip);
    let [(_, Message::Log(answer))] = &peer.sent()[..] else { panic!("one answer") };
    asker.take(from, answer);
    assert_eq!((answer.size(), asker.repair.deadline()), (0, asker.ctx.now + NEXT_PEER));
}

#[test]
fn a_follower_that_is_declined_between_pages_does_not_wait_for_the_relay() {
    let (mut holder, mut asker, from) = (Follower::holding(20), Follower::new(101), key(100).public());
    asker.chain.certify(&mut asker.ctx, holder.chain.held().clone());
    let mut ask_after = |asker: &mut Follower, wait: Span| {
        asker.ctx.now += wait;
        asker.repair.poll(&mut asker.ctx, &asker.chain, |_| vec![from]);
        let [(_, Message::Fetch { after, tip })] = asker.sent()[..] else { panic!("one request") };
        Repair::default().serve(&mut holder.ctx, &holder.chain, key(101).public(), after, tip);
        let [(_, Message::Log(answer))] = &holder.sent()[..] else { panic!("one answer") };
        answer.clone()
    };
    let page = ask_after(&mut asker, Span::ZERO);
    asker.ctx.now += 400 * MS;
    asker.take(from, &page);
    ask_after(&mut asker, Span::ZERO);
    asker.take(from, &Segment::default());
    ask_after(&mut asker, NEXT_PEER);
}

#[test]
fn a_follower_far_behind_asks_again_at_once_after_a_short_answer() {
    let (mut holder, mut asker, from) = (Follower::holding(1), Follower::new(101), key(100).public());
    asker.ctx.unix_ms = 20_000;
    asker.repair.poll(&mut asker.ctx, &asker.chain, |_| vec![from]);
    let [(_, Message::Fetch { after, tip })] = asker.sent()[..] else { panic!("one request") };
    holder.repair.serve(&mut holder.ctx, &holder.chain, key(101).public(), after, tip);
    let [(_, Message::Log(answer))] = &holder.sent()[..] else { panic!("one answer") };
    asker.take(from, answer);
    asker.repair.poll(&mut asker.ctx, &asker.chain, |_| vec![from]);
    assert!(matches!(asker.sent()[..], [(_, Message::Fetch { .. })]));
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

#[test]
fn a_follower_asks_each_gateway_off_duty_in_a_slot_that_runs_ahead_of_the_clock() {
    let (mut ctx, mut sources, running) = (Follower::new(101).ctx, Sources::default(), Slot(11));
    (ctx.schedule, ctx.unix_ms) = (schedule(16), 3_000);
    let mut asked = Vec::from_iter((1..=5).map(|tries| sources.choose(&mut ctx, running, &[], tries).unwrap()));
    asked.sort_by_key(|key| ctx.schedule.id_of(key));
    assert_eq!(asked, ctx.keys((0..16).filter(|id| !is_on_duty(&ctx, running, *id))));
}

#[test]
fn a_follower_tries_each_peer_in_turn_stays_with_one_that_helps_and_spares_gateways_on_duty() {
    let (mut ctx, mut sources) = (Follower::new(101).ctx, Sources::default());
    (ctx.schedule, ctx.unix_ms) = (schedule(16), 3_000);
    let (slot, duty) = (1, ctx.duty(Slot(1)).unwrap());
    let sample = Vec::from_iter((110..116).chain([duty.leader]).map(|n| key(n).public()));
    let asked = Vec::from_iter((1..=8).map(|tries| sources.choose(&mut ctx, Slot(0), &sample, tries).unwrap()));
    assert!(sample[..6].iter().all(|follower| asked.contains(follower)), "{asked:?}");
    let gateways = Vec::from_iter(asked.iter().filter_map(|key| ctx.schedule.id_of(key)));
    assert!(gateways.len() == 2 && gateways.iter().all(|id| !is_on_duty(&ctx, Slot(slot), *id)));

    sources.helped(&ctx, sample[3], true);
    assert_eq!(sources.choose(&mut ctx, Slot(0), &sample, 4), Some(sample[3]));
    assert!((1..20).all(|tries| sources.choose(&mut ctx, Slot(0), &sample[..1], tries) == Some(sample[0])));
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
    let [(_, Message::Fetch { after, .. })] = asker.sent()[..] else { panic!("one request") };
    assert_eq!(after, log[0].id().position);
}

/// An adopted tail has no certificates of its own, and the relay may not have carried it.
#[test]
fn followers_that_all_lack_one_long_tail_get_it_from_one_gateway_and_each_other() {
    let source = Follower::holding(49);
    let log = Vec::from_iter(source.chain.log_after(Position::default()).cloned());
    let node = |n: usize| {
        let id = if n == 0 { 0 } else { 40 + n as GatewayId };
        let mut node = Follower::new(id);
        node.ctx = Context::new(key(id), schedule(8), n as u64, Now { at: Moment::START, unix_ms: 0 });
        node.ctx.me = (n == 0).then_some(0);
        let known = if n == 0 { &log[..] } else { &log[48..] };
        known.iter().for_each(|fragment| node.chain.insert(&mut node.ctx, fragment.clone(), false));
        node.chain.certify(&mut node.ctx, source.chain.held().clone());
        node
    };
    let mut nodes = Vec::from_iter((0..=200).map(node));
    let keys = Vec::from_iter(nodes.iter().map(|node| node.ctx.public_key()));
    let (mut now, mut on_the_way) = (Moment::START, Vec::<(usize, usize, Message)>::new());
    while nodes.iter().any(|node| node.chain.held_id() != source.chain.held_id()) {
        now += 10 * MS;
        // By then the stream would have filled what a follower keeps above a gap.
        assert!(now < Moment::from_ms(15_000));
        nodes.iter_mut().for_each(|node| node.ctx.now = now);
        for (from, to, message) in std::mem::take(&mut on_the_way) {
            let node = &mut nodes[to];
            match message {
                Message::Fetch { after, tip } => node.repair.serve(&mut node.ctx, &node.chain, keys[from], after, tip),
                Message::Log(answer) => node.take(keys[from], &answer),
                _ => {}
            }
        }
        for (n, node) in nodes.iter_mut().enumerate() {
            let sample = |_: &Context| (1..=10).map(|k| keys[1 + (n + k * k * k) % 200]).chain([keys[0]]).collect();
            if n > 0 {
                node.repair.poll(&mut node.ctx, &node.chain, sample);
            }
            // The other gateways are as busy as the first, with as many followers of their own.
            let place = |to| keys.iter().position(|key| *key == to).unwrap_or(0);
            on_the_way.extend(node.sent().into_iter().map(|(to, message)| (n, place(to), message)));
        }
    }
}

/// An opening of `slot` on the `n`th fragment of the log, as its leader can sign at any time.
fn stray(follower: &Follower, n: usize, slot: Slot) -> Segment {
    let parent = follower.chain.log_after(Position::default()).nth(n).unwrap().header().header;
    let opening = Some((slot, Opening::new(Vec::new(), Basis::Closing(parent))));
    let fragment = Fragment::sign(follower.ctx.schedule.chain(), &key(1), &parent, opening, Default::default(), false);
    Segment { fragments: vec![Arc::new(fragment)], certificates: Vec::new() }
}

#[test]
fn a_follower_passes_on_only_a_tail_that_leads_from_its_log_toward_a_saved_fragment() {
    for (parent, slot, passed_on) in [(2, 2, true), (1, 2, false), (2, 100, false)] {
        let mut follower = Follower::holding(3);
        let header = *stray(&follower, 2, Slot(3)).fragments[0].header();
        let saved = Certificate { header, ..(**follower.chain.held()).clone() };
        follower.chain.certify(&mut follower.ctx, Arc::new(saved));
        follower.take(key(110).public(), &stray(&follower, parent, Slot(slot)));
        follower.repair.serve(&mut follower.ctx, &follower.chain, key(111).public(), Position::default(), None);
        let [(_, Message::Log(answer))] = &follower.sent()[..] else { panic!("one answer") };
        assert_eq!(answer.fragments.len(), 3 + usize::from(passed_on), "slot {slot} on fragment {parent}");
    }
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
fn a_follower_that_reads_late_fetches_and_retries_that_much_later() {
    let times = [Span::ZERO, 500 * MS].map(|read_delay| {
        let mut follower = Follower::holding(1);
        follower.repair = Repair { started: true, read_delay, ..Repair::default() };
        follower.chain.certify(&mut follower.ctx, Follower::holding(2).chain.held().clone());
        first_requests(&mut follower, |_, _| {})
    });
    assert_eq!(times, [[150, 230], [650, 1_730]]);
}

#[test]
fn a_restarted_follower_that_is_declined_does_not_wait_for_the_relay() {
    let mut follower = Follower::holding(1);
    follower.ctx.unix_ms = 10_000;
    assert_eq!(first_requests(&mut follower, |follower, from| follower.take(from, &Segment::default())), [0, 10]);
}

#[test]
fn a_request_waits_for_the_bundles_under_way_but_not_for_later_ones() {
    let (mut asker, peer) = (Follower::new(101), key(100).public());
    asker.chain.certify(&mut asker.ctx, Follower::holding(1).chain.held().clone());
    let mut asks_at = |ms, assembling_since_ms| {
        asker.ctx.now = Moment::from_ms(ms);
        asker.repair.assembling_since = Some(Moment::from_ms(assembling_since_ms));
        asker.repair.poll(&mut asker.ctx, &asker.chain, |_| vec![peer]);
        !asker.sent().is_empty()
    };
    assert!(!asks_at(100, 90));
    assert!(!asks_at(300, 90));
    assert!(asks_at(400, 110));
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
    let holding = |id, fragments| {
        let ctx = Context::new(key(id), schedule(16), 0, Now { at: Moment::START, unix_ms: 0 });
        let chain = Chain::new(Arc::new(Certificate::genesis(ctx.schedule.chain())), Moment::START);
        Follower { ctx, chain, repair: Repair::default() }.extended(fragments, b"")
    };
    let log = holding(free, 3).chain;
    let first_request = |id, relayed: &[usize]| {
        let mut gateway = holding(id, 1);
        let Follower { ctx, chain, repair } = &mut gateway;
        ctx.me = Some(id);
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

/// The relay brings every other fragment of 40, and so many `peers` answer in 10 ms. Gives how many are fetched, and by when.
fn fetch_many_gaps(peers: GatewayId) -> (usize, u64) {
    let (mut holder, peers) = (Follower::holding(40), Vec::from_iter((110..110 + peers).map(|n| key(n).public())));
    let mut asker = relayed(&holder, |n| n % 2 == 1);
    let mut fetched = 0;
    while asker.chain.held_id() != holder.chain.held_id() {
        asker.repair.poll(&mut asker.ctx, &asker.chain, |_| peers.clone());
        asker.ctx.now += 10 * MS;
        for (peer, request) in asker.sent() {
            let Message::Fetch { after, tip } = request else { panic!("a request") };
            Repair::default().serve(&mut holder.ctx, &holder.chain, key(101).public(), after, tip);
            let [(_, Message::Log(answer))] = &holder.sent()[..] else { panic!("one answer") };
            fetched += answer.fragments.len();
            asker.take(peer, answer);
        }
    }
    (fetched, asker.ctx.now.ms())
}

#[test]
fn a_follower_with_many_gaps_fetches_just_those_and_waits_for_the_relay_only_once() {
    assert_eq!([1, 8].map(fetch_many_gaps), [(20, 150 + 20 * 10), (20, 150 + 5 * 10)]);
}

#[test]
fn a_follower_is_nearly_full_well_before_it_drops_what_lies_above_a_gap() {
    let (holder, mut follower) = (Follower::holding(1_000), Follower::new(101));
    let Follower { ctx, chain, .. } = &mut follower;
    let log = Vec::from_iter(holder.chain.log_after(Position::default()).cloned());
    chain.certify(ctx, holder.chain.held().clone());
    let with_room = log[1..].iter().filter(|fragment| {
        chain.insert(ctx, Arc::clone(fragment), false);
        !chain.is_nearly_full()
    });
    assert!((700..800).contains(&with_room.count()));
    chain.insert(ctx, log[0].clone(), false);
    assert!(chain.held_id() == holder.chain.held_id() && !chain.is_nearly_full());
}

/// One that the relay has brought only these of a log's fragments.
fn relayed(holder: &Follower, is_brought: impl Fn(usize) -> bool) -> Follower {
    let mut follower = Follower::new(101);
    let Follower { ctx, chain, repair } = &mut follower;
    repair.started = true;
    for (_, fragment) in holder.chain.log_after(Position::default()).enumerate().filter(|(n, _)| is_brought(*n)) {
        let bundle = segment(&holder.chain, [fragment].into_iter());
        chain.insert(ctx, fragment.clone(), false);
        chain.certify(ctx, bundle.certificates[0].clone());
        repair.relayed(ctx, chain, &bundle, true);
    }
    follower
}

#[test]
fn a_follower_serves_what_it_holds_above_a_gap_if_that_adjoins_the_askers_log() {
    let holder = Follower::holding(9);
    let ids = Vec::from_iter(holder.chain.log_after(Position::default()).map(|fragment| fragment.id()));
    let mut peer = relayed(&holder, |n| (3..7).contains(&n) || n == 8);
    let served = [(1, 8), (2, 8), (3, 5), (6, 8)].map(|(after, tip)| {
        Repair::default().serve(
            &mut peer.ctx,
            &peer.chain,
            key(102).public(),
            ids[after].position,
            Some(ids[tip].hash),
        );
        let [(_, Message::Log(answer))] = &peer.sent()[..] else { panic!("one answer") };
        Vec::from_iter(answer.fragments.iter().map(|fragment| fragment.header().sequence))
    });
    assert_eq!(served, [vec![], vec![3, 4, 5, 6], vec![4, 5], vec![]]);
}

#[test]
fn a_distant_node_gives_the_relay_and_an_answer_longer() {
    let mut follower = Follower::holding(1);
    (follower.repair.started, follower.ctx.distance.round_trip) = (true, 220 * MS);
    follower.chain.certify(&mut follower.ctx, Follower::holding(2).chain.held().clone());
    assert_eq!(first_requests(&mut follower, |_, _| {}), [550, 830]);
}

#[test]
fn an_unsaved_fragment_that_the_relay_brings_shows_no_gap() {
    let (mut follower, junk) = (Follower::holding(1), stray(&Follower::holding(3), 2, Slot(100)));
    let Follower { ctx, chain, repair } = &mut follower;
    repair.started = true;
    chain.insert(ctx, junk.fragments[0].clone(), false);
    repair.relayed(ctx, chain, &junk, true);
    assert_eq!(first_requests(&mut follower, |_, _| {})[0], SILENCES[0].ms());
}

#[test]
fn a_distant_witness_gives_an_overtaken_fragment_longer_but_not_one_that_a_handoff_needs() {
    let waits = [REORDER_WAIT, GAP_WAIT].map(|wait| {
        let Follower { mut ctx, mut repair, .. } = Follower::new(1);
        ctx.distance.round_trip = 220 * MS;
        repair.want(&ctx, Hash::ZERO, [0], wait);
        repair.deadline().ms()
    });
    assert_eq!(waits, [260, 4]);
}

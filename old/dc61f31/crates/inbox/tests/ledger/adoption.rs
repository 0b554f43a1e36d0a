//! A running chain takes on other rules and settings.

use std::ops::Range;

use tidewater_inbox::{Action, Command, Fate, Order, Readiness, Rejection, Request, Standing, State};
use tidewater_rules::{Epoch, GatewayId, Genesis, LATEST_RULES, Replica, Slot, Terms, WitnessRule, quorum};

use crate::{
    membership::{join, newest_set},
    slashing::Lie,
    world::{DAY_BLOCKS, REPLICA, STAKE, TREASURY, World, key, public, registration},
};

/// Long enough for the ledger to publish several epochs.
const A_WHILE: u64 = 80;

impl World {
    fn latest_terms(&self) -> Terms {
        Terms { rules: LATEST_RULES, ..self.schedule().newest_terms() }
    }

    fn newest_rules(&self) -> u32 {
        self.schedule().newest_terms().rules
    }

    /// These operators vote, and a block counts the votes.
    fn vote_for(&mut self, voters: Range<u32>, terms: &Terms) {
        voters.for_each(|voter| _ = self.order(voter, Action::Adopt(terms.clone())).unwrap());
        self.run(2);
    }

    fn say(&mut self, nodes: impl IntoIterator<Item = u32>, rules: u32) {
        for node in nodes {
            self.request(Request::readiness(&self.chain, &key(node), rules, self.state.height())).unwrap();
        }
    }

    /// Has all of its `gateways` order `terms` and be ready, and runs up to the last slot before them. Gives their first.
    pub fn adopt(&mut self, gateways: u32, terms: &Terms) -> Slot {
        self.vote_for(0..gateways, terms);
        self.say((0..gateways).chain([REPLICA]), LATEST_RULES);
        let end = self.schedule().end_slot();
        while self.schedule().newest_terms() != *terms {
            assert!(self.now < end, "the next epoch has the terms");
            self.run(1);
        }
        let first_slot = self.state.adoption().first_slot;
        self.run(first_slot - self.now - 1);
        first_slot
    }

    fn not_ready(&self) -> Vec<String> {
        self.state.adoption().not_ready().map(String::from).collect()
    }

    fn standing(&self, id: GatewayId) -> Standing {
        self.state.gateway_of(&public(id)).unwrap().standing
    }
}

#[test]
fn a_chain_of_any_genesis_moves_to_the_latest_rules_and_keeps_its_past() {
    for version in 1..LATEST_RULES {
        let mut world = World::of_version(version, 12);
        world.run(30);
        let (chain, published) = (world.chain.hash, Vec::from_iter(world.schedule().epochs().cloned()));
        assert!(version >= 5 || published.iter().all(|epoch| epoch.terms.is_none()), "old clients can verify these");
        let first_slot = world.adopt(12, &world.latest_terms());
        world.restart();
        world.run(A_WHILE);
        let schedule = world.schedule();
        assert_eq!([first_slot - 1, first_slot].map(|slot| schedule.rules(slot)), [Ok(version), Ok(LATEST_RULES)]);
        assert_eq!(schedule.duty(first_slot - 1).unwrap().rule, WitnessRule::of(version, 12));
        assert_eq!(schedule.duty(first_slot).unwrap().rule, WitnessRule::LARGE);
        assert!(schedule.epochs().zip(&published).all(|(now, then)| now == then));
        assert_eq!((schedule.chain().hash, world.state.tip().slot), (chain, world.now));
        assert_eq!((world.newest_rules(), world.state.adoption().ordered), (LATEST_RULES, None));
    }
}

#[test]
fn it_takes_a_quorum_for_the_very_same_terms() {
    let (mut world, most) = (World::of_version(4, 12), quorum(12) as u32 - 1);
    let terms = world.latest_terms();
    join(&mut world, 12);
    world.down.insert(12);
    world.order(12, Action::Adopt(terms.clone())).unwrap();
    world.order(12, Action::Leave).unwrap();
    world.vote_for(0..most, &terms);
    world.vote_for(0..1, &terms);
    world.vote_for(most..12, &Terms { claim_blocks: 3, ..terms.clone() });
    assert_eq!(world.order(TREASURY, Action::Adopt(terms.clone())), Err(Rejection::NotRegistered));
    let status = world.state.adoption();
    assert_eq!(status.ordered, None);
    assert_eq!(Vec::from_iter(status.votes.iter().map(|(_, voters)| voters.len())), [7, 5]);
    world.vote_for(11..12, &terms);
    assert_eq!(world.state.adoption().ordered.map(|ordered| ordered.terms), Some(terms));
}

#[test]
fn terms_that_cannot_work_are_refused() {
    let mut world = World::of_version(2, 8);
    let good = world.latest_terms();
    for (terms, why) in [
        (Terms { rules: 4, ..good.clone() }, "only version 5 or later"),
        (Terms { rules: 2, stake: 5, ..good.clone() }, "only version 5 or later"),
        (Terms { rules: 1, ..good.clone() }, "cannot fall"),
        (Terms { rules: LATEST_RULES + 1, ..good.clone() }, "upgrade the replicas"),
        (Terms { lookahead_slots: 2, ..good.clone() }, "more than one block"),
        (Terms { claim_blocks: 0, ..good.clone() }, "claim_blocks"),
        (Terms { claim_blocks: DAY_BLOCKS / 10 + 1, ..good.clone() }, "at most 2160"),
        (Terms { stake: 1 << 53, ..good.clone() }, "stake"),
        (Terms { extension: vec![0], ..good.clone() }, "no further settings"),
    ] {
        let refusal = world.order(0, Action::Adopt(terms)).unwrap_err().to_string();
        assert!(refusal.contains(why), "{refusal}");
    }
}

#[test]
fn nobody_is_dropped_for_a_version_that_a_replica_or_most_gateways_lack() {
    for (ready, waited_for) in [(Vec::from_iter(0..11), 2), (Vec::from_iter((0..7).chain([REPLICA])), 5)] {
        let mut world = World::of_version(4, 12);
        world.vote_for(0..12, &world.latest_terms());
        world.say(ready, LATEST_RULES);
        world.run(A_WHILE);
        assert_eq!((world.newest_rules(), newest_set(&world).len()), (4, 12));
        assert!(world.state.gateways().all(|gateway| gateway.standing == Standing::Active));
        assert_eq!(world.not_ready().len(), waited_for);
    }
}

#[test]
fn every_replica_must_be_ready() {
    let mut world = World::of_version(4, 12);
    world.vote_for(0..12, &world.latest_terms());
    world.say(0..12, LATEST_RULES);
    world.run(A_WHILE);
    assert_eq!((world.newest_rules(), world.not_ready()), (4, vec!["l".into()]));
    world.say([REPLICA], LATEST_RULES);
    world.run(20);
    assert_eq!(world.newest_rules(), LATEST_RULES);
}

#[test]
fn a_replica_that_is_down_is_waited_for_only_for_a_while_and_one_that_is_up_for_good() {
    let replica = |n| Replica { name: format!("l{n}"), key: public(REPLICA - n), address: format!("l{n}.invalid:1") };
    let genesis = Genesis { ledger: (0..3).map(replica).collect(), ..World::of_version(4, 8).state.genesis().clone() };
    // Two replicas say that they are ready. From then on each runs these rules, or is down.
    let slots_to_adopt = |running: [Option<u32>; 3]| {
        let mut world = World { chain: genesis.chain(), state: State::new(genesis.clone()), ..World::new(8) };
        world.vote_for(0..8, &world.latest_terms());
        world.say((0..8).chain([REPLICA, REPLICA - 1]), LATEST_RULES);
        (0..A_WHILE).find(|_| {
            for (node, rules) in (0..).map(|n| REPLICA - n).zip(running) {
                if let Some(rules) = rules.filter(|rules| world.state.adoption().awaits_word(&public(node), *rules)) {
                    world.say([node], rules);
                }
            }
            world.run(1);
            world.restart();
            world.newest_rules() == LATEST_RULES
        })
    };
    let ready = Some(LATEST_RULES);
    assert!(slots_to_adopt([ready, ready, None]).unwrap() > slots_to_adopt([ready; 3]).unwrap());
    assert_eq!(slots_to_adopt([ready, ready, Some(4)]), None, "the third would stop");
    assert_eq!(slots_to_adopt([ready, None, None]), None, "the ledger runs, so it has the third, which says nothing");
}

/// It may have gone back to its earlier program since.
#[test]
fn a_word_from_before_the_order_does_not_count_and_cannot_be_replayed() {
    let mut world = World::of_version(4, 8);
    world.run(4);
    let early = Request::readiness(&world.chain, &key(7), LATEST_RULES, world.state.height());
    world.request(early.clone()).unwrap();
    assert!(!world.state.adoption().awaits_word(&public(7), LATEST_RULES));
    world.vote_for(0..8, &world.latest_terms());
    world.say((0..7).chain([REPLICA]), LATEST_RULES);
    assert!(world.state.adoption().awaits_word(&public(7), LATEST_RULES));
    world.say([7], 4);
    world.request(early).unwrap();
    world.run(A_WHILE);
    assert_eq!((world.newest_rules(), world.not_ready()), (4, vec!["g7".into()]));
    assert!(!world.state.adoption().awaits_word(&public(7), 4));

    let height = world.state.height();
    assert!(world.request(Request::readiness(&world.chain, &key(7), LATEST_RULES, height + 1)).is_err());
    assert_eq!(world.request(Request::readiness(&world.chain, &key(50), 5, height)), Err(Rejection::NotRegistered));
    let Request::Readiness { word, signature } = Request::readiness(&world.chain, &key(6), 5, height) else { panic!() };
    assert!(world.request(Request::Readiness { word: Readiness { key: public(7), ..word }, signature }).is_err());
}

#[test]
fn those_who_lag_are_dropped_first_and_come_back_once_they_run_the_rules() {
    // Several epochs are published ahead, so the laggards' last one is unsettled for a while after they are dropped.
    let genesis = Genesis { lookahead_slots: 40, ..World::of_version(2, 16).state.genesis().clone() };
    let mut world = World { chain: genesis.chain(), state: State::new(genesis), ..World::new(16) };
    world.run(10);
    world.vote_for(2..16, &world.latest_terms());
    world.say((0..13).chain([REPLICA]), LATEST_RULES);
    world.run(14);
    assert_eq!((world.standing(15), world.not_ready().len()), (Standing::Active, 3), "they get their time");
    while world.newest_rules() < LATEST_RULES {
        assert!(world.now < Slot(300));
        world.run(1);
        world.restart();
    }
    let is_unsettled = |epoch: &&Epoch| epoch.end_slot > world.state.block().unwrap().tip.position.slot;
    let needed = Vec::from_iter(world.schedule().epochs().filter(is_unsettled).map(|epoch| epoch.members.len()));
    assert!(needed.len() > 1 && needed.iter().all(|size| *size == 13), "no takeover needs them: {needed:?}");
    assert_eq!(world.state.gateway_of(&public(15)).unwrap().stake, STAKE);

    world.order(14, Action::Rejoin).unwrap();
    world.say([13], LATEST_RULES);
    world.run(A_WHILE);
    assert_eq!(newest_set(&world).len(), 14);
    assert_eq!([13, 15].map(|id| world.standing(id)), [Standing::Active, Standing::Absent]);
}

/// Three of those that are ready have died, so without the laggards no quorum would be left.
#[test]
fn a_laggard_stays_while_the_chain_needs_it() {
    let mut world = World::of_version(4, 12);
    world.run(10);
    world.vote_for(0..12, &world.latest_terms());
    world.say((0..8).chain([REPLICA]), LATEST_RULES);
    world.down.extend(0..3);
    for _ in 0..2 * A_WHILE {
        world.run(1);
        let set = newest_set(&world);
        assert!(set.iter().filter(|id| !world.down.contains(id)).count() >= quorum(set.len()), "{set:?}");
    }
    assert_eq!(world.newest_rules(), 4);
}

#[test]
fn a_newcomer_to_a_chain_that_has_adopted_rules_first_says_that_it_runs_them() {
    let mut world = World::of_version(3, 12);
    world.adopt(12, &world.latest_terms());
    join(&mut world, 12);
    world.run(A_WHILE);
    assert_eq!((newest_set(&world).len(), world.not_ready()), (12, vec!["g12".into()]));
    world.say([12], LATEST_RULES);
    world.run(A_WHILE);
    assert_eq!(newest_set(&world).len(), 13);
}

#[test]
fn a_quorum_can_take_its_order_back() {
    let mut world = World::of_version(4, 8);
    let old = world.schedule().newest_terms();
    world.vote_for(0..8, &world.latest_terms());
    world.say((0..7).chain([REPLICA]), LATEST_RULES);
    world.run(A_WHILE);
    assert_eq!(world.standing(7), Standing::Absent);
    world.vote_for(0..6, &old);
    world.say([7], LATEST_RULES);
    world.run(A_WHILE);
    assert_eq!((world.newest_rules(), world.standing(7)), (4, Standing::Active));
}

/// Seven of twelve are no quorum, but seven of nine are.
#[test]
fn votes_against_an_order_cannot_lower_the_version_once_the_set_has_shrunk() {
    let mut world = World::of_version(4, 12);
    let (old, new) = (world.schedule().newest_terms(), world.latest_terms());
    world.vote_for(0..12, &new);
    world.vote_for(7..12, &new);
    assert_eq!(world.state.adoption().votes, [], "a vote for what is ordered has nothing to add");
    world.vote_for(0..7, &old);
    world.say((0..12).chain([REPLICA]), LATEST_RULES);
    world.run(20);
    assert_eq!(world.newest_rules(), LATEST_RULES);
    (9..12).for_each(|leaver| _ = world.order(leaver, Action::Leave).unwrap());
    world.run(2 * A_WHILE);
    assert_eq!((newest_set(&world).len(), world.newest_rules()), (9, LATEST_RULES));
}

/// A replica with an older program applies the same commands, so it must come to the same state.
#[test]
fn a_version_that_is_yet_to_come_is_ordered_and_waited_for_like_any_other() {
    let mut world = World::new(8);
    let terms = Terms { rules: LATEST_RULES + 1, extension: vec![7], ..world.latest_terms() };
    for signer in (0..8).map(public) {
        let nonce = world.state.account(&signer).unwrap().nonce;
        world.apply(Command::Order(Order { signer, nonce, action: Action::Adopt(terms.clone()) })).unwrap();
    }
    world.run(2);
    world.say(0..8, LATEST_RULES + 1);
    world.run(A_WHILE);
    assert_eq!((world.newest_rules(), world.not_ready()), (LATEST_RULES, vec!["l".into()]));
}

#[test]
fn settings_change_with_the_next_epoch_and_need_no_nodes_word() {
    let mut world = World::new(9);
    world.run(10);
    let terms = Terms { stake: 2 * STAKE, lookahead_slots: 100, ..world.latest_terms() };
    world.vote_for(0..7, &terms);
    world.run(20);
    assert_eq!(world.schedule().terms(world.state.adoption().first_slot), Ok(terms.clone()));
    assert!(world.schedule().end_slot() > world.now + 98);
    world.order(TREASURY, Action::Transfer { to: public(9), amount: STAKE }).unwrap();
    assert_eq!(world.order(9, registration(9)), Err(Rejection::SmallStake { least: 2 * STAKE }));
    assert_eq!(newest_set(&world).len(), 9, "those with the earlier stake stay");

    world.vote_for(0..7, &Terms { lookahead_slots: 8, ..terms });
    world.run(150);
    assert!(world.schedule().end_slot() <= world.now + 8 + 16);
}

#[test]
fn a_much_longer_lookahead_is_reached_over_several_blocks() {
    let mut world = World::new(8);
    world.vote_for(0..8, &Terms { lookahead_slots: 2_000, ..world.latest_terms() });
    world.run(40);
    assert!(world.schedule().end_slot() > world.now + 1_998);
    assert!(world.blocks.iter().all(|sealed| sealed.epochs.len() <= 17));
}

#[test]
fn a_pool_has_the_windows_of_its_slot() {
    let mut world = World::of_version(2, 9);
    let terms = Terms { claim_blocks: 6, ..world.latest_terms() };
    world.vote_for(0..9, &terms);
    world.say((0..9).chain([REPLICA]), LATEST_RULES);
    world.run(16);
    let first_slot = world.state.adoption().first_slot;
    assert!(first_slot > world.now + 1, "the new terms are published, and not yet in force");
    let mut later = world.clone();
    later.run(first_slot - later.now);
    for (world, first_blocks, has_late_window) in [(world, 2, false), (later, 6, true)] {
        let mut lie = Lie::in_world(world, 1, 1).exposed();
        while lie.slashing().closes_height.is_none() {
            lie.world.run(1);
        }
        assert_eq!(lie.slashing().closes_height, Some(lie.world.state.height() + first_blocks));
        lie.world.run(20);
        assert!(lie.slashing().closed && lie.world.now > first_slot);
        let closes_height = lie.slashing().closes_height.map(|first| first + DAY_BLOCKS);
        let (fate, verdict) = match has_late_window {
            true => (Fate::Claimable { gateway: lie.liar, closes_height }, Ok(lie.liar)),
            false => (Fate::Lost, Err(Rejection::WindowClosed)),
        };
        assert_eq!(lie.fate(&lie.loser), fate);
        assert_eq!(lie.claim(&lie.claims(true)), [verdict]);
    }
}

/// Under version 2 the ledger forgets an epoch after an hour.
#[test]
fn evidence_is_taken_for_a_day_from_the_first_slot_of_the_new_rules_on() {
    let mut world = World::of_version(2, 9);
    let first_slot = world.adopt(9, &world.latest_terms());
    world.idle(4_000);
    world.run(4);
    assert!(world.schedule().epoch(first_slot).is_err());
    assert_eq!(world.state.oldest_evidence_slot(), first_slot);
    world.idle_until(2 * DAY_BLOCKS);
    assert!(world.state.oldest_evidence_slot() > first_slot);
}

/// The draw of versions 1 to 3 needs a large zone in parts.
#[test]
fn zones_are_published_whole_again() {
    let mut world = crate::zones::founded(3, &[12, 2, 2]);
    let is_split = |world: &World| {
        world.schedule().epochs().next_back().unwrap().members.iter().any(|member| member.zone.contains('/'))
    };
    world.run(20);
    assert!(is_split(&world));
    world.adopt(16, &world.latest_terms());
    assert!(!is_split(&world));
}

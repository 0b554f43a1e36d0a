//! A seeded model of Raft with [rejoining](super::rejoin) and [narrowed quorums](super::quorum). It looks for a fork.
//!
//! Replicas crash, and return on their own disks, on snapshots or on empty ones. Links hold messages for any time. The rules for
//! who may go on, with which log and under which quorum are the product's. Raft itself is a sketch, which sends whole logs and has
//! no timers. `MODEL_SEEDS` sets the number of runs.
//!
//! With [`gateways`], every replica may forget anything, and only the [inquiry](super::inquiry) guards the blocks.

mod gateways;

use std::collections::{BTreeMap, BTreeSet};

use openraft::EntryPayload;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IteratorRandom};

use self::gateways::Gateways;
use super::{
    Entry, LogId, Vote, higher,
    image::{Change, Image},
    quorum::{Membership, Needed, stays_bound},
    rejoin::{Round, Standing, is_vouched_for},
};

const STEPS: usize = 3_000;

/// When a starting replica goes on. All but the first are wrong, and show that the model finds forks.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    Product,
    /// Also once a majority's disks say that they are in every quorum, as in release 0.5.0.
    TrustDisks,
    /// Also once a majority has answered.
    TrustMajority,
    /// Also after one full round, as in release 0.5.0.
    AskOnce,
    /// Also on an operator's word that is false.
    TrustAnyWord,
    /// Without waiting for the gateways' answers, as in release 0.6.0.
    HearWhoCallsFirst,
    /// Without heeding what the gateways show.
    IgnoreGateways,
    /// Without heeding the other replicas' files of blocks.
    IgnoreFiles,
    /// By the heights of the blocks alone.
    IgnoreHashes,
}

#[derive(Clone, Default)]
struct Disk {
    image: Image,
    /// Only [`Rule::TrustDisks`] reads it.
    noted_commit: Option<LogId>,
    /// The highest block that it was shown or told of.
    seen: usize,
    /// The highest block that it has a file of.
    filed: usize,
}

#[derive(Clone)]
struct Answer {
    standing: Standing,
    process: u32,
    disk: Disk,
}

#[derive(Clone)]
enum Body {
    /// With the number of its round.
    Stand(u32),
    Stands(u32, Answer),
    Fence,
    Fenced(Answer),
    Vote(Vote, Option<LogId>),
    Granted(Vote),
    Append(Vote, Vec<Entry>, Option<LogId>),
    Appended(Vote, LogId),
}

struct Message {
    from: usize,
    to: usize,
    /// The caller's process. Only that one gets the answer.
    process: u32,
    body: Body,
}

#[derive(Default)]
struct Survey {
    round: u32,
    answers: BTreeMap<usize, Answer>,
    earlier: Round,
}

impl Survey {
    fn so_far(&self) -> Round {
        let standings = self.answers.iter().map(|(place, answer)| (*place, answer.standing.clone())).collect();
        let processes = self.answers.iter().map(|(place, answer)| (*place, Some(answer.process.into()))).collect();
        Round { standings, processes }
    }
}

#[derive(Default)]
enum Role {
    #[default]
    Down,
    Starting(Survey),
    Follower,
    Candidate(BTreeSet<usize>),
    Leader {
        matched: BTreeMap<usize, LogId>,
        /// The starters, their processes, and the entries that they wait for.
        fences: Vec<(usize, u32, LogId)>,
    },
}

#[derive(Default)]
struct Node {
    disk: Disk,
    snapshots: Vec<Disk>,
    role: Role,
    process: u32,
    committed: Option<LogId>,
    /// Its disk was rolled back, and it has not rejoined since.
    has_forgotten: bool,
}

impl Node {
    fn runs(&self) -> bool {
        !matches!(self.role, Role::Down | Role::Starting(_))
    }

    fn membership(&self) -> (Option<LogId>, &Membership) {
        self.disk.image.memberships().last().expect("every log begins with one")
    }

    fn is_quorum(&self, has: impl Fn(usize) -> bool) -> bool {
        let is_majority = |set: &BTreeSet<u64>| 2 * set.iter().filter(|n| has(**n as usize)).count() > set.len();
        self.membership().1.get_joint_config().iter().all(is_majority)
    }
}

fn is_bound(me: usize, image: &Image, committed: Option<LogId>) -> bool {
    let last = image.memberships().filter(|(id, _)| *id <= committed).last();
    last.is_some_and(|(id, membership)| stays_bound(me, (id, membership), image))
}

struct World {
    rule: Rule,
    rng: StdRng,
    nodes: Vec<Node>,
    messages: Vec<Message>,
    held_links: BTreeSet<(usize, usize)>,
    /// The highest vote and entry that any disk has had.
    peak: (Option<Vote>, Option<LogId>),
    committed: Vec<LogId>,
    has_forked: bool,
    gateways: Option<Gateways>,
}

impl World {
    fn new(replicas: usize, rule: Rule, seed: u64) -> World {
        let founder = Vote::new_committed(0, 0);
        let payload = EntryPayload::Membership(Needed::default().membership(replicas as u64));
        let mut disk = Disk::default();
        disk.image.apply(Change::Append(vec![Entry { log_id: LogId::new(founder.leader_id, 0), payload }]));
        disk.image.vote = Some(founder);
        let node = |_| Node { disk: disk.clone(), role: Role::Follower, ..Node::default() };
        let (messages, held_links, peak, committed, has_forked) = Default::default();
        let (rng, nodes) = (StdRng::seed_from_u64(seed), (0..replicas).map(node).collect());
        World { rule, rng, nodes, messages, held_links, peak, committed, has_forked, gateways: None }
    }

    fn majority(&self) -> usize {
        self.nodes.len() / 2 + 1
    }

    fn call_others(&mut self, from: usize, body: Body) {
        let (process, others) = (self.nodes[from].process, (0..self.nodes.len()).filter(|to| *to != from));
        self.messages.extend(others.map(|to| Message { from, to, process, body: body.clone() }));
    }

    fn answer_of(&self, n: usize) -> Answer {
        let Node { disk, committed, process, .. } = &self.nodes[n];
        let is_in_every_quorum = self.nodes[n].runs() && is_bound(n, &disk.image, *committed);
        let (vote, reach) = (disk.image.vote, disk.image.reach());
        Answer {
            standing: Standing { vote, reach, is_in_every_quorum, ..Standing::default() },
            process: *process,
            disk: disk.clone(),
        }
    }

    /// `None` if it forks.
    fn run(&mut self) -> Option<()> {
        (0..STEPS).try_for_each(|_| {
            self.step();
            (!self.has_forked).then_some(())
        })
    }

    fn step(&mut self) {
        let n = self.rng.random_range(0..self.nodes.len());
        // Blocks need calm stretches.
        let is_calm = self.gateways.is_some() && self.rng.random_bool(0.8);
        match self.rng.random_range(if is_calm { 12 } else { 0 }..200) {
            0..2 => self.nodes[n].role = Role::Down,
            2 if self.gateways.is_some() && self.rng.random_bool(0.5) => self.restore_all(),
            2 => (0..self.nodes.len()).for_each(|n| self.lose_power(n)),
            3..7 => self.take_snapshot(n),
            7..9 => self.hold_links(n),
            9..13 => self.stand_for_election(n),
            13..15 => self.hear_operator(n),
            15..60 => self.act(n),
            60..75 if self.gateways.is_some() => self.make_block_or_ask_gateways(n),
            _ => self.deliver(),
        }
        for Node { disk: Disk { image, .. }, .. } in &self.nodes {
            self.peak = (higher(self.peak.0, image.vote), self.peak.1.max(image.reach()));
        }
        // A link that holds too much loses some of it.
        while self.messages.len() > 8 * self.nodes.len() {
            self.messages.swap_remove(self.rng.random_range(0..self.messages.len()));
        }
    }

    fn lose_power(&mut self, n: usize) {
        if self.rng.random_bool(0.5) {
            self.nodes[n].role = Role::Down;
        }
    }

    fn take_snapshot(&mut self, n: usize) {
        let node = &mut self.nodes[n];
        node.snapshots.push(node.disk.clone());
    }

    /// Mends all links, cuts a replica off, or breaks one link one way.
    fn hold_links(&mut self, n: usize) {
        let replicas = self.nodes.len();
        match self.rng.random_range(0..4) {
            0 | 1 => self.held_links.clear(),
            2 => self.held_links.extend((0..replicas).flat_map(|other| [(n, other), (other, n)])),
            _ => _ = self.held_links.insert((n, self.rng.random_range(0..replicas))),
        }
    }

    /// No rule can help once the last copy is gone. So a majority forgets only while another replica has all that they had.
    fn may_forget(&self, n: usize) -> bool {
        let intact = || self.nodes.iter().enumerate().filter(move |(m, node)| *m != n && !node.has_forgotten);
        self.gateways.is_some()
            || intact().count() >= self.majority()
            || intact().any(|(_, node)| (node.disk.image.vote, node.disk.image.reach()) == self.peak)
    }

    fn start(&mut self, n: usize) {
        let forgets = self.rng.random_bool(0.5) && self.may_forget(n);
        let disks = self.nodes[n].snapshots.iter().rev().take(4).cloned().chain([Disk::default()]);
        let older = disks.choose(&mut self.rng).filter(|_| forgets);
        if self.gateways.is_some() {
            self.begin_inquiry(n);
        }
        self.start_on(n, older);
    }

    fn start_on(&mut self, n: usize, older: Option<Disk>) {
        let node = &mut self.nodes[n];
        if let Some(disk) = older {
            (node.disk, node.has_forgotten) = (disk, true);
        }
        (node.role, node.committed, node.process) = (Role::Starting(Survey::default()), None, node.process + 1);
    }

    fn act(&mut self, n: usize) {
        match self.nodes[n].role {
            Role::Down if self.rng.random_bool(0.3) => self.start(n),
            Role::Starting(Survey { round, .. }) => {
                let body = if self.rng.random_bool(0.7) { Body::Stand(round) } else { Body::Fence };
                self.call_others(n, body)
            }
            Role::Leader { .. } if self.rng.random_bool(0.4) => self.change_quorum(n),
            Role::Leader { .. } if self.rng.random_bool(0.3) => _ = self.append(n, EntryPayload::Blank),
            Role::Leader { .. } => self.replicate(n),
            _ => {}
        }
    }

    fn stand_for_election(&mut self, n: usize) {
        let has_leader = self.nodes.iter().any(|node| matches!(node.role, Role::Leader { .. }));
        let node = &mut self.nodes[n];
        if node.runs() && (!has_leader || self.rng.random_bool(0.3)) {
            let vote = Vote::new(node.disk.image.vote.map_or(0, |vote| vote.leader_id.term) + 1, n as u64);
            (node.disk.image.vote, node.role) = (Some(vote), Role::Candidate([n].into()));
            let reach = node.disk.image.reach();
            self.call_others(n, Body::Vote(vote, reach));
        }
    }

    /// Safety must not depend on whom the leader binds, so that is left to chance.
    fn change_quorum(&mut self, n: usize) {
        let (replicas, majority) = (self.nodes.len() as u64, self.majority());
        let size = [0, majority - 1, majority][self.rng.random_range(0..3)];
        let wanted = (0..replicas).sample(&mut self.rng, size).into_iter().collect();
        let node = &self.nodes[n];
        let (id, membership) = node.membership();
        let is_current = node.committed.map(|id| id.leader_id) == node.disk.image.vote.map(|vote| vote.leader_id);
        if let Some(next) = Needed::by(membership).towards(&wanted).filter(|_| is_current && id <= node.committed) {
            self.append(n, EntryPayload::Membership(next.membership(replicas)));
        }
    }

    fn append(&mut self, n: usize, payload: EntryPayload<super::Encoded, Membership>) -> LogId {
        let image = &mut self.nodes[n].disk.image;
        let log_id = LogId::new(image.vote.unwrap().leader_id, image.reach().unwrap().index + 1);
        image.apply(Change::Append(vec![Entry { log_id, payload }]));
        self.replicate(n);
        log_id
    }

    fn replicate(&mut self, n: usize) {
        let Node { disk: Disk { image, .. }, committed, .. } = &self.nodes[n];
        self.call_others(n, Body::Append(image.vote.unwrap(), image.entries.values().cloned().collect(), *committed));
    }

    fn deliver(&mut self) {
        let is_free = |at: &usize| !self.held_links.contains(&(self.messages[*at].from, self.messages[*at].to));
        let Some(at) = (0..self.messages.len()).filter(is_free).choose(&mut self.rng) else { return };
        let Message { from, to, process, body } = self.messages.swap_remove(at);
        let is_answer = matches!(body, Body::Stands(..) | Body::Fenced(_) | Body::Granted(_) | Body::Appended(..));
        if matches!(self.nodes[to].role, Role::Down) || is_answer && process != self.nodes[to].process {
            return;
        }
        if let Some(body) = self.receive(to, from, process, body) {
            self.messages.push(Message { from: to, to: from, process, body });
        }
    }

    /// Gives the answer, if it is due at once.
    fn receive(&mut self, n: usize, from: usize, process: u32, body: Body) -> Option<Body> {
        let node = &mut self.nodes[n];
        let (runs, own) = (node.runs(), node.disk.image.vote);
        match (body, &mut node.role) {
            (Body::Stand(round), _) => return Some(Body::Stands(round, self.answer_of(n))),
            (Body::Stands(round, answer), Role::Starting(survey)) if round == survey.round => {
                survey.answers.insert(from, answer);
                let so_far = survey.so_far();
                self.note_round(n, &so_far);
                if self.may_go_on(n) {
                    self.rejoin(n);
                } else if so_far.is_full(self.nodes.len()) {
                    self.nodes[n].role =
                        Role::Starting(Survey { round: round + 1, earlier: so_far, ..Survey::default() });
                    self.call_others(n, Body::Stand(round + 1));
                }
            }
            (Body::Fence, Role::Leader { .. }) => {
                let entry = self.append(n, EntryPayload::Blank);
                if let Role::Leader { fences, .. } = &mut self.nodes[n].role {
                    fences.push((from, process, entry));
                }
            }
            (Body::Fenced(answer), Role::Starting(Survey { answers, .. })) => {
                answers.insert(from, answer);
                self.rejoin(n);
            }
            (Body::Vote(vote, reach), _) if runs && Some(vote) >= own && reach >= node.disk.image.reach() => {
                (node.disk.image.vote, node.role) = (Some(vote), Role::Follower);
                return Some(Body::Granted(vote));
            }
            (Body::Granted(vote), Role::Candidate(voters)) if Some(vote) == own => {
                voters.insert(from);
                let voters = voters.clone();
                if node.is_quorum(|n| voters.contains(&n)) {
                    node.disk.image.vote = Some(Vote { committed: true, ..vote });
                    node.role = Role::Leader { matched: BTreeMap::new(), fences: Vec::new() };
                    self.append(n, EntryPayload::Blank);
                }
            }
            (Body::Append(vote, entries, committed), _) if runs && Some(vote) >= own => {
                let (image, last) = (&mut node.disk.image, entries.last()?.log_id);
                if image.entries.get(&last.index).is_none_or(|entry| entry.log_id != last) {
                    image.entries = entries.into_iter().map(|entry| (entry.log_id.index, entry)).collect();
                }
                (image.vote, node.role) = (Some(vote), Role::Follower);
                self.note_commit(n, committed);
                return Some(Body::Appended(vote, last));
            }
            (Body::Appended(vote, last), Role::Leader { matched, .. }) if Some(vote) == own => {
                matched.entry(from).and_modify(|known| *known = last.max(*known)).or_insert(last);
                let matched = matched.clone();
                if node.is_quorum(|other| other == n || matched.get(&other) >= Some(&last)) {
                    self.commit(n, last);
                }
            }
            _ => {}
        }
        None
    }

    fn note_commit(&mut self, n: usize, entry: Option<LogId>) {
        let node = &mut self.nodes[n];
        node.committed = node.committed.max(entry);
        node.disk.noted_commit = node.disk.noted_commit.max(entry);
        node.disk.filed = node.disk.filed.max(gateways::published(&node.disk.image, entry));
    }

    fn commit(&mut self, n: usize, last: LogId) {
        self.note_commit(n, Some(last));
        self.serve_blocks(n, last);
        for (&index, entry) in self.nodes[n].disk.image.entries.range(..=last.index) {
            match self.committed.get(index as usize) {
                // What no block shows is lost with the last copy.
                Some(known) => self.has_forked |= *known != entry.log_id && self.gateways.is_none(),
                None => self.committed.push(entry.log_id),
            }
        }
        let answer = self.answer_of(n);
        let Role::Leader { fences, .. } = &mut self.nodes[n].role else { return };
        for (to, process, _) in fences.extract_if(.., |(_, _, entry)| *entry <= last) {
            self.messages.push(Message { from: n, to, process, body: Body::Fenced(answer.clone()) });
        }
    }

    fn may_go_on(&self, n: usize) -> bool {
        let Role::Starting(survey) = &self.nodes[n].role else { return false };
        let round = survey.so_far();
        let earlier = if self.rule == Rule::AskOnce { &round } else { &survey.earlier };
        let disks = survey.answers.iter().map(|(place, it)| (*place, &it.disk)).chain([(n, &self.nodes[n].disk)]);
        let trusted = disks.filter(|(place, disk)| match self.rule {
            Rule::TrustDisks => is_bound(*place, &disk.image, disk.noted_commit),
            rule => rule == Rule::TrustMajority && disk.image.reach().is_some(),
        });
        let has_heard = is_vouched_for(n, &round.standings) || self.has_listened(n);
        round.is_enough(earlier, n, self.nodes.len()) && has_heard || trusted.count() >= self.majority()
    }

    fn hear_operator(&mut self, n: usize) {
        let node = &self.nodes[n];
        if matches!(&node.role, Role::Starting(survey) if survey.answers.len() + 1 >= self.majority())
            && node.disk.image.reach().is_some()
            && (!node.has_forgotten || self.rule == Rule::TrustAnyWord)
            && self.has_listened(n)
        {
            self.rejoin(n);
        }
    }

    fn rejoin(&mut self, n: usize) {
        if self.lacks_a_seen_block(n) {
            self.nodes[n].role = Role::Down;
            return;
        }
        let node = &mut self.nodes[n];
        let Role::Starting(Survey { answers, .. }) = std::mem::replace(&mut node.role, Role::Follower) else { return };
        answers.into_values().for_each(|answer| node.disk.image.catch_up(answer.disk.image));
        match node.disk.image.reach() {
            Some(_) => node.has_forgotten = false,
            None => node.role = Role::Down,
        }
    }
}

/// How many entries a run commits, or `None` if it forks.
fn run(rule: Rule, seed: u64) -> Option<usize> {
    let mut world = World::new([3, 3, 4, 5][seed as usize % 4], rule, seed);
    world.run()?;
    Some(world.committed.len())
}

fn seeds() -> u64 {
    std::env::var("MODEL_SEEDS").map_or(1_000, |seeds| seeds.parse().unwrap())
}

#[test]
fn no_crash_snapshot_empty_disk_or_partition_forks_the_log() {
    let entries: usize =
        (0..seeds()).map(|seed| run(Rule::Product, seed).unwrap_or_else(|| panic!("seed {seed} forks"))).sum();
    println!("{entries} entries");
    assert!(entries as u64 > 5 * seeds(), "the runs commit too little to show anything");
}

#[test]
fn each_wrong_rule_forks_it() {
    for rule in [Rule::TrustDisks, Rule::TrustMajority, Rule::TrustAnyWord] {
        let seed = (0..100_000).find(|seed| run(rule, *seed).is_none());
        println!("{rule:?} forks at seed {seed:?}");
        assert!(seed.is_some(), "{rule:?}");
    }
}

/// Chance does not find this order. Of five, no more than two have forgotten at any time.
#[test]
fn one_round_can_ask_each_holder_of_an_entry_just_when_it_has_forgotten() {
    for rule in [Rule::AskOnce, Rule::Product] {
        let mut world = World::new(5, rule, 0);
        let (old, [a, b, c, d, e]) = (world.nodes[0].disk.clone(), [0, 1, 2, 3, 4]);
        let ask = |world: &mut World, n: usize, others: &[usize]| {
            for &other in others {
                if let Role::Starting(Survey { round, .. }) = world.nodes[n].role {
                    world.receive(n, other, 0, Body::Stands(round, world.answer_of(other)));
                }
            }
        };
        let entry = Some([a, b, c].map(|n| world.append(n, EntryPayload::Blank))[0]);
        [a, b].into_iter().for_each(|n| world.start_on(n, Some(old.clone())));
        ask(&mut world, a, &[b, d, e]);
        ask(&mut world, b, &[a, c, d, e].repeat(2));
        assert!(world.may_forget(c));
        world.start_on(c, Some(old));
        ask(&mut world, a, &[c, b, c, d, e]);
        assert!(world.nodes[a].runs());
        assert_eq!(world.nodes[a].disk.image.reach() == entry, rule == Rule::Product);
    }
}

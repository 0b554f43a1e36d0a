//! How a running chain takes on other rules or settings.
//!
//! A quorum of operators orders the terms. Other settings then come with the next epoch. A higher version waits until
//! everyone who could be needed under it has signed that it runs it, or a quorum could stop the rest.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tidewater_rules::{
    ChainId, Epoch, FIRST_NAMED_RULES, GatewayId, Genesis, Hash, Invalid, PublicKey, Purpose, SLOT_MS, Schedule,
    SecretKey, Signature, Slot, Terms,
};

use crate::{
    Gateway, Rejection, Release, Standing, VOTE_RULES, Vote,
    history::TermsHistory,
    payment::day_blocks,
    quorums::deciding_sets,
    registry::{LOCKED_WINDOWS, Registry, absent_slots},
    rejection::{ensure, valid},
    replacement::RETIRING_RULES,
};

/// A node that is up answers a roll call within this time.
const ANSWER_MS: u64 = 4_000;

/// How many blocks old the last word of a node that answers a roll call can be.
fn answer_blocks(genesis: &Genesis) -> u64 {
    1 + ANSWER_MS.div_ceil(genesis.block_ms)
}

/// A node's word for the highest version of the rules that its program runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Readiness {
    /// Of a gateway or a replica.
    pub key: PublicKey,
    pub rules: u32,
    /// The ledger's height when the node said so. A program can be rolled back, so only a later word replaces this one, and
    /// only a word from after an order counts for it.
    pub height: u64,
    pub release: Release,
}

impl Readiness {
    fn digest(&self) -> Hash {
        Hash::tagged("readiness", self)
    }

    pub(crate) fn sign(&self, chain: &ChainId, key: &SecretKey) -> Signature {
        key.sign(Purpose::Ledger, chain, &self.digest().0)
    }

    pub(crate) fn check(&self, chain: &ChainId, signature: &Signature) -> Result<(), Rejection> {
        ensure(self.key.verify(Purpose::Ledger, chain, &self.digest().0, signature), Invalid::Signature.into())
    }
}

/// Terms that a quorum has ordered, and that no epoch has yet.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Ordered {
    pub terms: Terms,
    /// The block that found the quorum.
    pub height: u64,
    /// From this block on, gateways that are not ready are dropped. Known once every replica and a quorum are ready.
    pub drop_height: Option<u64>,
}

/// Where a change of terms stands. No signature covers it, but the epoch that results has the ledger's.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct AdoptionStatus {
    pub height: u64,
    /// Those of the newest epoch, and the first slot that has them.
    pub terms: Terms,
    pub first_slot: Slot,
    /// The terms that have votes, each with the names of its voters, and how many it takes. Those are of the newest set or, once
    /// that has agreed, of an earlier one that has yet to.
    pub votes: Vec<(Terms, Vec<String>)>,
    pub quorum: u32,
    pub ordered: Option<Ordered>,
    /// The replicas, and then the registered gateways that are not slashed. A replaced key is listed while it has duties.
    pub nodes: Vec<NodeReadiness>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct NodeReadiness {
    pub name: String,
    pub key: PublicKey,
    /// What it last said that it runs, or the genesis's version.
    pub rules: u32,
    /// Whether it has said what the order needs or, with no order, what the newest epoch does.
    pub ready: bool,
    /// Whether it is to speak in every block: a replica while one of them is not ready for an order, and a gateway's new key
    /// until the log shows whether it lives.
    pub roll_call: bool,
    /// What it last named, if it has ever reached the ledger.
    pub release: Option<Release>,
}

/// The replicas and gateways that have last said that they run one program.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Program {
    /// `None` for those that have never said.
    pub release: Option<Release>,
    pub rules: u32,
    pub nodes: Vec<String>,
}

impl fmt::Display for Program {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.release {
            Some(release) => write!(f, "{release} with rules up to {}: {}", self.rules, self.nodes.join(", ")),
            None => write!(f, "unknown: {}", self.nodes.join(", ")),
        }
    }
}

impl AdoptionStatus {
    /// Whether the node with `key`, whose program runs `rules`, has something new to tell the ledger.
    pub fn awaits_word(&self, key: &PublicKey, rules: u32) -> bool {
        let needed = self.ordered.as_ref().map_or(self.terms.rules, |ordered| ordered.terms.rules);
        self.nodes
            .iter()
            .any(|node| node.key == *key && (node.roll_call || node.rules != rules || !node.ready && rules >= needed))
    }

    /// Whether the ledger lists the node with `key`, and not as running `release`.
    pub fn lacks_release(&self, key: &PublicKey, release: Release) -> bool {
        self.nodes.iter().any(|node| node.key == *key && node.release != Some(release))
    }

    /// Who runs what, the newest release first.
    pub fn programs(&self) -> Vec<Program> {
        let mut names = BTreeMap::<_, Vec<_>>::new();
        for node in &self.nodes {
            names.entry((node.release, node.rules)).or_default().push(node.name.clone());
        }
        names.into_iter().rev().map(|((release, rules), nodes)| Program { release, rules, nodes }).collect()
    }

    pub fn not_ready(&self) -> impl Iterator<Item = &str> {
        self.nodes.iter().filter(|node| !node.ready).map(|node| &*node.name)
    }
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Adoption {
    /// Each operator's last vote since the last order.
    votes: BTreeMap<GatewayId, Terms>,
    ordered: Option<Ordered>,
    words: BTreeMap<PublicKey, Readiness>,
    pub history: TermsHistory,
    /// As of the block that is being sealed.
    #[borsh(skip)]
    replicas_are_ready: bool,
}

/// The gateways that are kept out of new sets until they say that they run the rules.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Lagging(BTreeSet<GatewayId>);

impl Lagging {
    pub fn has(&self, gateway: &Gateway) -> bool {
        self.0.contains(&gateway.member.id)
    }

    /// The standing by which the next set treats a gateway. One that lags may be up and part of every quorum, so it is let go
    /// with the same care as one that asks to leave.
    pub fn treats_as(&self, gateway: &Gateway) -> Standing {
        if self.has(gateway) && gateway.standing != Standing::Slashed { Standing::Leaving } else { gateway.standing }
    }
}

pub(crate) fn newest(schedule: &Schedule) -> &Epoch {
    schedule.epochs().next_back().expect("a schedule keeps its newest epoch")
}

impl Adoption {
    pub fn vote(&mut self, schedule: &Schedule, gateway: GatewayId, terms: Terms) -> Result<(), Rejection> {
        let (genesis, current) = (schedule.genesis(), schedule.newest_terms());
        // A vote for the terms in force takes an earlier one back, and a quorum of them takes an order back.
        if terms != current {
            valid(terms.rules >= current.rules, "the version of the rules cannot fall")?;
            valid(terms.rules >= FIRST_NAMED_RULES, "only version 5 or later can be ordered, with any settings")?;
            terms.validate(genesis.block_ms)?;
            // Evidence is taken for a day, or for as long as the genesis locks a stake.
            let longest = genesis.claim_blocks.max(day_blocks(genesis) / LOCKED_WINDOWS);
            valid(terms.claim_blocks <= longest, &format!("claim_blocks must be at most {longest}"))?;
        }
        self.votes.insert(gateway, terms);
        Ok(())
    }

    pub fn require_open(&self, schedule: &Schedule, vote: &Vote) -> Result<(), Rejection> {
        vote.require_open(&schedule.newest_terms(), self.ordered.as_ref())
    }

    /// The terms that the chain gets if nobody votes again.
    pub fn coming_terms(&self, schedule: &Schedule) -> Terms {
        self.ordered.as_ref().map_or_else(|| schedule.newest_terms(), |ordered| ordered.terms.clone())
    }

    pub fn pass_on_vote(&mut self, from: GatewayId, to: GatewayId) {
        if let Some(terms) = self.votes.get(&from) {
            self.votes.insert(to, terms.clone());
        }
    }

    /// Whether a word is news to a ledger at `height`.
    pub fn screen(
        &self,
        genesis: &Genesis,
        registry: &Registry,
        height: u64,
        word: &Readiness,
    ) -> Result<bool, Rejection> {
        let is_replica = genesis.ledger.iter().any(|replica| replica.key == word.key);
        ensure(is_replica || registry.by_key(&word.key).is_some(), Rejection::NotRegistered)?;
        valid(word.height <= height, "the ledger has not reached that height")?;
        Ok(self.words.get(&word.key).is_none_or(|last| last.height < word.height))
    }

    pub fn hear(&mut self, word: Readiness) {
        self.words.insert(word.key, word);
    }

    /// The highest version that a node has said it runs since the block at `height`. Any program that has read the genesis
    /// runs that.
    fn runs(&self, genesis: &Genesis, key: &PublicKey, height: u64) -> u32 {
        let word = self.words.get(key).filter(|word| word.height >= height);
        word.map_or(genesis.version, |word| word.rules.max(genesis.version))
    }

    /// The order, if it raises the version.
    fn raising(&self, schedule: &Schedule) -> Option<&Ordered> {
        self.ordered.as_ref().filter(|ordered| ordered.terms.rules > schedule.newest_terms().rules)
    }

    fn runs_newest(&self, schedule: &Schedule, key: &PublicKey) -> bool {
        self.runs(schedule.genesis(), key, 0) >= schedule.newest_terms().rules
    }

    fn is_ready(&self, schedule: &Schedule, key: &PublicKey) -> bool {
        match self.raising(schedule) {
            Some(ordered) => self.runs(schedule.genesis(), key, ordered.height) >= ordered.terms.rules,
            None => self.runs_newest(schedule, key),
        }
    }

    /// Whether the ledger goes on under the ordered version, as of the block at `height`. A replica that lacks that stops, so one
    /// that is up is waited for. One that has long been silent is not, while a majority shows that it is ready and up.
    fn can_spare_unready_replicas(&self, schedule: &Schedule, height: u64, grace_blocks: u64) -> bool {
        let (genesis, since) = (schedule.genesis(), self.ordered.as_ref().map_or(height, |ordered| ordered.height));
        let silence = |key: &PublicKey| height - self.words.get(key).map_or(since, |word| word.height.max(since));
        let keys = genesis.ledger.iter().map(|replica| replica.key);
        let (ready, unready): (Vec<_>, Vec<_>) = keys.partition(|key| self.is_ready(schedule, key));
        let up = ready.iter().filter(|key| silence(key) <= answer_blocks(genesis)).count();
        unready.iter().all(|key| silence(key) > grace_blocks && 2 * up > genesis.ledger.len())
    }

    /// Counts the votes for the block at `height`, whose log ends in slot `tip`, and tells the registry who lags.
    pub fn note_block(&mut self, schedule: &Schedule, registry: &mut Registry, height: u64, tip: Slot) {
        let (genesis, set, current) = (schedule.genesis(), newest(schedule), schedule.newest_terms());
        self.votes.retain(|id, _| registry.gateways.get(id).is_some_and(|g| g.standing != Standing::Slashed));
        self.words.retain(|key, _| registry.by_key(key).is_some() || genesis.ledger.iter().any(|r| r.key == *key));
        // Before version 6, votes against an order outlast it. In a smaller set they must not lower the version.
        let coming = &self.coming_terms(schedule);
        self.votes.retain(|_, terms| terms.rules >= current.rules && terms != coming);
        if let Some(terms) = self.carried(set).filter(|_| self.unconvinced_set(schedule, tip).is_none()) {
            self.votes.clear();
            self.ordered = (terms != current).then_some(Ordered { terms, height, drop_height: None });
        }
        // As long as a silent gateway gets. It is counted in blocks, so a ledger that is down uses none of it up.
        let grace_blocks = (absent_slots(&current) * SLOT_MS).div_ceil(genesis.block_ms);
        self.replicas_are_ready = self.can_spare_unready_replicas(schedule, height, grace_blocks);
        // Only then is it sure that the version exists, and that the chain can do without the others.
        let ready = set.members.iter().filter(|member| self.is_ready(schedule, &member.key)).count();
        let may_drop = self.replicas_are_ready && ready >= set.quorum();
        if let Some(ordered) = self.ordered.as_mut() {
            ordered.drop_height = may_drop.then(|| ordered.drop_height.unwrap_or(height + grace_blocks));
        }
        let is_overdue = self.raising(schedule).and_then(|ordered| ordered.drop_height).is_some_and(|at| at <= height);
        let lags = |gateway: &&Gateway| {
            let (key, has_grace) = (&gateway.member.key, gateway.end_slot == set.end_slot && !is_overdue);
            registry.is_unproven(gateway)
                || !if has_grace { self.runs_newest(schedule, key) } else { self.is_ready(schedule, key) }
        };
        registry.lagging = Lagging(registry.gateways.values().filter(lags).map(|gateway| gateway.member.id).collect());
        let answers = |gateway: &&Gateway| {
            let word = self.words.get(&gateway.member.key).filter(|_| registry.is_untried_successor(gateway));
            word.is_some_and(|word| height <= word.height + answer_blocks(genesis))
        };
        registry.answering = registry.gateways.values().filter(answers).map(|gateway| gateway.member.id).collect();
        for gateway in registry.gateways.values_mut().filter(|gateway| registry.lagging.has(gateway)) {
            if gateway.standing == Standing::Active && gateway.end_slot == set.end_slot {
                gateway.standing = Standing::Absent;
            }
        }
    }

    fn carried(&self, set: &Epoch) -> Option<Terms> {
        self.tally(set).into_iter().find(|(_, voters)| voters.len() >= set.quorum()).map(|(terms, _)| terms)
    }

    /// A set from `tip`'s on that lacks a quorum for what the newest has carried. Terms bear on them all, since an order stops
    /// withdrawals and replaces the attesters long before its first slot.
    fn unconvinced_set<'a>(&self, schedule: &'a Schedule, tip: Slot) -> Option<&'a Epoch> {
        let terms = self.carried(newest(schedule))?;
        deciding_sets(schedule, tip, schedule.end_slot() - 1).find(|set| self.carried(set).as_ref() != Some(&terms))
    }

    /// The terms that members of `set` have voted for, each with those members.
    fn tally(&self, set: &Epoch) -> Vec<(Terms, Vec<String>)> {
        let mut tally: Vec<(Terms, Vec<String>)> = Vec::new();
        for (member, terms) in self.votes.iter().filter_map(|(id, terms)| Some((set.member(*id)?, terms))) {
            match tally.iter_mut().find(|(known, _)| known == terms) {
                Some((_, voters)) => voters.push(member.name.clone()),
                None => tally.push((terms.clone(), vec![member.name.clone()])),
            }
        }
        tally
    }

    /// The terms of the next epoch, while the settled log ends in slot `settled`. That carries an order out, if it can be.
    ///
    /// A takeover needs a quorum of each set from its floor on, and the witnesses of each slot there. So those who were
    /// dropped must have had their last duty settled. Whoever joins the next set is ready, or it would be held back.
    pub fn next_terms(&mut self, schedule: &Schedule, registry: &Registry, settled: Slot) -> Terms {
        let unsettled = schedule.epochs().filter(|epoch| epoch.end_slot > settled);
        let members: BTreeSet<_> = unsettled.flat_map(|epoch| &epoch.members).map(|m| (m.id, m.key)).collect();
        let is_slashed = |id| registry.gateways.get(id).is_some_and(|gateway| gateway.standing == Standing::Slashed);
        let can_begin = self.raising(schedule).is_none()
            || self.replicas_are_ready
                && members.iter().all(|(id, key)| is_slashed(id) || self.is_ready(schedule, key));
        let current = schedule.newest_terms();
        let Some(ordered) = self.ordered.take_if(|_| can_begin) else { return current };
        if ordered.terms.rules >= VOTE_RULES {
            // These were to call it off. They would be a quorum of a smaller set, and undo it.
            self.votes.retain(|_, terms| *terms != current);
        }
        ordered.terms
    }

    pub fn status(&self, schedule: &Schedule, registry: &Registry, height: u64, tip: Slot) -> AdoptionStatus {
        let (genesis, set) = (schedule.genesis(), self.unconvinced_set(schedule, tip).unwrap_or(newest(schedule)));
        let replicas = genesis.ledger.iter().map(|replica| (&replica.name, replica.key));
        let gateways = registry.gateways.values().filter(|gateway| gateway.standing != Standing::Slashed);
        let gateways = gateways.filter(|gateway| !registry.is_retired(gateway));
        let nodes = replicas.chain(gateways.map(|gateway| (&gateway.member.name, gateway.member.key)));
        let is_replica = |key| genesis.ledger.iter().any(|replica| replica.key == key);
        let awaits_replica = self.raising(schedule).is_some()
            && genesis.ledger.iter().any(|replica| !self.is_ready(schedule, &replica.key));
        let awaits_successor = |key| {
            schedule.newest_terms().rules >= RETIRING_RULES
                && registry.by_key(&key).is_some_and(|own| registry.is_untried_successor(own))
        };
        let node = |(name, key): (&String, PublicKey)| NodeReadiness {
            name: name.clone(),
            key,
            rules: self.runs(genesis, &key, 0),
            ready: self.is_ready(schedule, &key) && !registry.by_key(&key).is_some_and(|own| registry.is_unproven(own)),
            roll_call: awaits_replica && is_replica(key) || awaits_successor(key),
            release: self.words.get(&key).map(|word| word.release),
        };
        AdoptionStatus {
            height,
            terms: schedule.newest_terms(),
            first_slot: self.history.last_change(),
            votes: self.tally(set),
            quorum: set.quorum() as u32,
            ordered: self.ordered.clone(),
            nodes: nodes.map(node).collect(),
        }
    }
}

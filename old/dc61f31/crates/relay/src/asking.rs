//! Asking for the shards that have not come.

use rand::{
    RngExt,
    seq::{IndexedRandom, IteratorRandom, SliceRandom},
};
use tidewater_rules::PublicKey;

use crate::{
    MS, Relay,
    bundle::{STRIPES, Stripe, standby_stripe},
    gateways::stripe_of,
    loss::Margin,
    wire::Message,
};

/// How long after a bundle's first shard a gateway and a follower ask for the rest, and how long between tries.
pub(crate) const GATEWAY_WAIT: u64 = 28 * MS;
const FOLLOWER_WAIT: u64 = 60 * MS;
/// A spreader has its first shard a leg earlier than the others.
pub(crate) const HEAD_START: u64 = 10 * MS;
const MAX_TRIES: usize = 4;
const ASK_MARGIN: Margin = Margin(1.0);
/// Each gateway that is still short at a later try turns to the leader with this chance. A few are enough for all.
const LEADER_CHANCE: f64 = 0.25;
/// Where every machine is overloaded, most shards are late, and fetching them again would keep it so. A follower may
/// ask for this many stripes at once, which bridges the loss of two parents, and then for one in so many bundles.
const ASK_BURST: usize = 96;
const BUNDLES_PER_ASK: usize = 4;

/// How many stripes a follower has asked for and not earned back, in bundles.
#[derive(Default)]
pub(crate) struct AskDebt(usize);

impl AskDebt {
    /// Stripes that were lost, and not merely late, have added nothing to the load.
    pub fn forgive(&mut self, stripes: usize) {
        self.0 = self.0.saturating_sub(stripes * BUNDLES_PER_ASK);
    }
}

impl Relay {
    fn wait(&self) -> u64 {
        if self.gateways.seated() { GATEWAY_WAIT } else { FOLLOWER_WAIT }
    }

    /// Sets the time by which a new bundle should be complete.
    pub(crate) fn await_shards(&mut self, at: usize) {
        self.ask_debt.0 = self.ask_debt.0.saturating_sub(1);
        self.bundles.passing[at].ask_at = Some(self.io.now + self.bundles.passing[at].allow(self.wait()));
    }

    /// The stripe that is all that this node needs of a bundle, if it is a holder among many.
    fn only_stripe(&self, at: usize) -> Option<Stripe> {
        self.gateways.id.filter(|_| self.bundles.passing[at].held && self.gateways.many).map(stripe_of)
    }

    /// How many more shards of a bundle this node needs.
    pub(crate) fn lacking(&self, at: usize) -> usize {
        let passing = &self.bundles.passing[at];
        match self.only_stripe(at) {
            _ if (passing.held && self.children.is_empty()) || self.parents.own.rests => 0,
            Some(stripe) => passing.bundle.on_stripe(stripe).filter(|index| !passing.bundle.has(*index)).count(),
            None => passing.bundle.needs(),
        }
    }

    pub(crate) fn ask_for_missing(&mut self) {
        for at in 0..self.bundles.passing.len() {
            if self.bundles.passing[at].ask_at.is_none_or(|due| due > self.io.read_until()) {
                continue;
            }
            if self.parents.own.rests {
                self.bundles.passing[at].ask_at = None;
                continue;
            }
            let wishes = if self.gateways.seated() { self.gateway_wishes(at) } else { self.follower_wishes(at) };
            let (wait, passing) = (self.wait(), &mut self.bundles.passing[at]);
            for (helper, indices) in wishes {
                self.io.stats.repairs_asked += 1;
                passing.helpers.push(helper);
                self.io.tell(helper, Message::Want { bundle: passing.bundle.id, indices });
            }
            passing.tries += 1;
            passing.ask_at = (passing.tries < MAX_TRIES).then(|| self.io.now + passing.allow(wait));
        }
    }

    /// A gateway asks others for one shard each. Most have the whole bundle by now, and can make any. If none has, the
    /// spreaders are short too, and they are the first to tell the leader.
    fn gateway_wishes(&mut self, at: usize) -> Vec<(PublicKey, Vec<u8>)> {
        let passing = &self.bundles.passing[at];
        // A top-up is a small part of a large bundle's shard.
        let is_patient = passing.tries == 0 && passing.bundle.manifest.is_large();
        let coming = if is_patient { self.inbox.under_way(passing.bundle.topic()) } else { 0 };
        let lacking @ 1.. = self.lacking(at).saturating_sub(coming) else { return Vec::new() };
        self.note_late_shard();
        let count = self.bundles.path_loss.enough_for(lacking, ASK_MARGIN);
        let (passing, only_stripe) = (&self.bundles.passing[at], self.only_stripe(at));
        let (bundle, leader) = (&passing.bundle, self.leader(passing.bundle.manifest.slot));
        let free = self.gateways.alive().filter(|(id, _)| !bundle.manifest.holders.contains(id)).map(|(_, key)| key);
        let helpers = Vec::from_iter(free.chain(passing.sources.iter().copied()).filter(|key| Some(*key) != leader));
        let rng = &mut self.io.rng;
        let wanted = match only_stripe {
            Some(stripe) => Vec::from_iter(bundle.on_stripe(stripe).filter(|index| !bundle.has(*index))),
            None => bundle.missing().sample(rng, count + passing.tries),
        };
        let mut wishes =
            Vec::from_iter(helpers.sample(rng, wanted.len()).copied().zip(wanted.iter().map(|index| vec![*index])));
        if only_stripe.is_none() && (passing.spread != 0 || (passing.tries > 0 && rng.random_bool(LEADER_CHANCE))) {
            wishes.extend(leader.map(|leader| (leader, bundle.missing().collect())));
        }
        wishes
    }

    /// A follower asks for whole stripes: first just enough, starting with its standby, and then for one more.
    fn follower_wishes(&mut self, at: usize) -> Vec<(PublicKey, Vec<u8>)> {
        let (passing, rng) = (&self.bundles.passing[at], &mut self.io.rng);
        let (bundle, standby) = (&passing.bundle, standby_stripe(&self.io.me));
        let mut stripes =
            Vec::from_iter((0..STRIPES).filter(|stripe| bundle.on_stripe(*stripe).any(|index| !bundle.has(index))));
        stripes.shuffle(rng);
        let standby_parent = self.parents.of(standby).filter(|_| passing.tries == 0 && passing.fed & 1 << standby == 0);
        let standby_parent = standby_parent
            .filter(|_| bundle.manifest.is_large() && !self.parents.is_pushing(standby, passing.first_seen));
        stripes.sort_by_key(|stripe| (*stripe == standby) != standby_parent.is_some());
        stripes.truncate(bundle.needs().div_ceil(bundle.manifest.stripe_shards()) + usize::from(passing.tries > 0));
        let debt = self.ask_debt.0 + stripes.len() * BUNDLES_PER_ASK;
        if debt > ASK_BURST * BUNDLES_PER_ASK {
            return Vec::new();
        }
        self.ask_debt.0 = debt;

        let mut helpers = passing.sources.clone();
        helpers.shuffle(rng);
        if passing.tries > 0 {
            // Parents are busy and may be short too, while half of all followers have no child and bytes to spare.
            let strangers = self.sample.followers().map(|contact| contact.key).sample(rng, 2);
            helpers.splice(1.min(helpers.len())..1.min(helpers.len()), strangers);
        }
        let helpers = standby_parent.into_iter().chain(helpers.into_iter().cycle());
        helpers.zip(stripes).map(|(helper, stripe)| (helper, bundle.on_stripe(stripe).collect())).collect()
    }
}

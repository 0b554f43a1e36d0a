//! What a node does with a shard: check it, pass it on, deliver its bundle, and ask for or serve what is missing.

use bytes::Bytes;
use rand::seq::{IteratorRandom, SliceRandom};
use tidewater_protocol::Delivery;
use tidewater_rules::{GatewayId, Hash, PublicKey, Purpose, Slot};

use crate::{
    MS, Output, Relay,
    bundle::{Bundle, DATA_SHARDS, Manifest, STRIPES, Shard, Stripe},
    relay::Junk,
    wire::Message,
};

/// How long after a bundle's first shard a node asks for the rest, and how long between tries.
const ASK_AFTER: u64 = 40 * MS;
const MAX_ASKS: usize = 4;
const MAX_WAITING: usize = 32;
/// A parent is late if its shard comes this long after the bundle's first.
const LATE: u64 = 100 * MS;
/// What a follower may send, in streams, and what a gateway may send to repair other gateways.
const FOLLOWER_STREAMS: u64 = 3;
const GATEWAY_REPAIR_STREAMS: u64 = 8;

/// Bytes that may be sent. Each bundle earns some, pushes always spend, and repairs get what is left.
#[derive(Default)]
pub(crate) struct Budget(u64);

impl Budget {
    fn earn(&mut self, bytes: u64) {
        self.0 = (self.0 + bytes).min(8 * bytes);
    }

    fn spend(&mut self, bytes: usize) {
        self.0 = self.0.saturating_sub(bytes as u64);
    }

    fn try_spend(&mut self, bytes: usize) -> bool {
        self.0.checked_sub(bytes as u64).map(|left| self.0 = left).is_some()
    }
}

impl Relay {
    fn leader(&self, slot: Slot) -> Option<PublicKey> {
        self.schedule.key(self.schedule.duty(slot).ok()?.leader).ok()
    }

    /// `group` is there if the sender wants the shard passed on to those gateways.
    pub(crate) fn on_shard(
        &mut self,
        from: PublicKey,
        manifest: Manifest,
        index: Stripe,
        message: Bytes,
        data: Bytes,
        group: Option<Vec<GatewayId>>,
    ) -> Result<(), Junk> {
        let parent_of = self.parents.heard(self.io.now, &from);
        let Some(leader) = self.leader(manifest.slot).filter(|_| self.present.is_near(manifest.slot)) else {
            self.io.stats.refused += 1;
            return Ok(());
        };
        let id = manifest.id();
        let known = self.bundles.find(&id);
        if known.is_none() {
            // Strangers cannot make a node check signatures.
            if self.bundles.has_seen(manifest.slot, &id)
                || !(self.gateways.contains(&from) || self.parents.expects(&from))
            {
                return Ok(());
            }
            if !self.bundles.has_room(self.io.now, manifest.slot) {
                self.io.stats.refused += 1;
                return Ok(());
            }
        }
        let vouched = match known {
            Some(at) => self.bundles.passing[at].bundle.manifest.signature == manifest.signature,
            // The link vouches for the leader, which is enough for a bundle that goes no further.
            None => from == leader && manifest.is_whole() && self.children.is_empty(),
        };
        if (group.is_some() && (from != leader || manifest.is_whole()))
            || !(vouched || leader.verify(Purpose::Relay, self.schedule.chain(), &id.0, &manifest.signature))
            || Hash::of(&data) != manifest.leaves[usize::from(index)]
        {
            return Err(Junk);
        }

        let at = known.unwrap_or_else(|| self.admit(Bundle::empty(id, manifest)));
        let passing = &mut self.bundles.passing[at];
        if let Some(group) = group
            && passing.spread & 1 << index == 0
        {
            passing.spread |= 1 << index;
            let to = group.into_iter().filter_map(|id| self.gateways.key(id)).collect();
            self.io.send(to, Delivery::Bulk, message.clone());
        }
        if self.io.now <= passing.first_seen + passing.allow(LATE) {
            let carried = (0..STRIPES).filter(|stripe| passing.bundle.index_on(*stripe) == Some(index));
            passing.punctual |= parent_of & carried.map(|stripe| 1 << stripe).sum::<u8>();
        }
        if passing.bundle.missing().any(|missing| missing == index) {
            passing.sources.push(from);
            passing.bundle.insert(index, Shard { message, data });
            self.pass_on(at);
        }
        Ok(())
    }

    /// Starts on a new bundle, and gives its place among those passing.
    pub(crate) fn admit(&mut self, bundle: Bundle) -> usize {
        let length = u64::from(bundle.manifest.length);
        if !bundle.manifest.is_whole() {
            let shards = (self.config.gateway_fanout + 1) * usize::from(STRIPES);
            let streams = if self.gateways.seated() { shards.div_ceil(DATA_SHARDS) as u64 } else { FOLLOWER_STREAMS };
            self.for_followers.earn(streams * length);
            self.for_gateways.earn(GATEWAY_REPAIR_STREAMS * length);
        }
        let at = self.bundles.insert(&mut self.io, bundle);
        let passing = &mut self.bundles.passing[at];
        passing.ask_at = Some(self.io.now + passing.allow(ASK_AFTER));
        at
    }

    /// Does whatever the shards now held allow. A shard whose parent has failed is rebuilt from the others, so one
    /// failure does not starve the tree below it.
    pub(crate) fn pass_on(&mut self, at: usize) {
        let passing = &mut self.bundles.passing[at];
        let whole = passing.bundle.manifest.is_whole();
        for stripe in 0..STRIPES {
            if passing.pushed & 1 << stripe == 0
                && self.children.of(stripe).next().is_some()
                && let Some(message) = passing.bundle.index_on(stripe).and_then(|index| passing.bundle.message(index))
            {
                passing.pushed |= 1 << stripe;
                let to: Vec<_> = self.children.of(stripe).collect();
                self.for_followers.spend(if whole { 0 } else { to.len() * message.len() });
                self.io.send(to, Delivery::Bulk, message);
            }
        }
        if passing.bundle.needs() == 0 {
            passing.ask_at = None;
            let held = self.gateways.id.is_some_and(|id| passing.bundle.manifest.holders.contains(&id));
            if !std::mem::replace(&mut passing.delivered, true) && !held {
                self.io.stats.delivered += 1;
                self.io.outputs.push_back(Output::Deliver(passing.bundle.read()));
            }
        }
        for (peer, index) in std::mem::take(&mut passing.waiting) {
            self.serve(at, peer, index);
        }
    }

    pub(crate) fn on_want(&mut self, from: PublicKey, id: &Hash, index: Stripe) {
        if let Some(at) = self.bundles.find(id).filter(|at| !self.bundles.passing[*at].bundle.manifest.is_whole()) {
            self.serve(at, from, index);
        }
    }

    fn serve(&mut self, at: usize, peer: PublicKey, index: Stripe) {
        let passing = &mut self.bundles.passing[at];
        let Some(message) = passing.bundle.message(index) else {
            if passing.waiting.len() < MAX_WAITING && !passing.waiting.contains(&(peer, index)) {
                passing.waiting.push((peer, index));
            }
            return;
        };
        let budget = if self.gateways.contains(&peer) { &mut self.for_gateways } else { &mut self.for_followers };
        if budget.try_spend(message.len()) {
            self.io.stats.repairs_served += 1;
            self.io.send(vec![peer], Delivery::Bulk, message);
        }
    }

    /// Asks for the shards of each overdue bundle: first for just enough, then for all that are missing.
    pub(crate) fn ask_for_missing(&mut self) {
        for at in 0..self.bundles.passing.len() {
            if self.bundles.passing[at].ask_at.is_none_or(|due| due > self.io.now) {
                continue;
            }
            let helpers = self.helpers(at);
            let passing = &mut self.bundles.passing[at];
            let count = passing.bundle.needs() + usize::from(passing.asked > 0);
            let wanted = passing.bundle.missing().sample(&mut self.io.rng, count);
            for (index, helper) in wanted.into_iter().zip(helpers.into_iter().cycle()) {
                self.io.stats.repairs_asked += 1;
                self.io.tell(helper, Message::Want { bundle: passing.bundle.id, index });
            }
            passing.asked += 1;
            passing.ask_at = (passing.asked < MAX_ASKS).then(|| self.io.now + passing.allow(ASK_AFTER));
        }
    }

    /// Whom to ask for a bundle, best first.
    fn helpers(&mut self, at: usize) -> Vec<PublicKey> {
        let passing = &self.bundles.passing[at];
        let mut helpers = passing.sources.clone();
        helpers.shuffle(&mut self.io.rng);
        if self.gateways.seated() {
            // A whole group lacks the same shards. At first only its relays ask the leader, and the rest ask them.
            if (passing.spread != 0) == passing.asked.is_multiple_of(2) {
                return self.leader(passing.bundle.manifest.slot).into_iter().collect();
            }
        } else if passing.asked > 0 {
            // Parents are busy and may be short too, while half of all followers have no child and bytes to spare.
            let strangers = self.sample.followers().map(|contact| contact.key).sample(&mut self.io.rng, 2);
            helpers.splice(1.min(helpers.len())..1.min(helpers.len()), strangers);
        }
        helpers
    }

    /// Scores the parents on each bundle whose shards should all have come.
    pub(crate) fn judge_parents(&mut self) {
        for passing in &mut self.bundles.passing {
            if !passing.judged && self.io.now > passing.first_seen + passing.allow(LATE) {
                passing.judged = true;
                for stripe in (0..STRIPES).filter(|stripe| passing.bundle.index_on(*stripe).is_some()) {
                    self.parents.judge(stripe, passing.first_seen, passing.punctual & 1 << stripe != 0);
                }
            }
        }
    }
}

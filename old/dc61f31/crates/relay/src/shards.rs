//! What a node does with shards: check them, pass them on, deliver their bundle, and serve those who lack them.

use bytes::Bytes;
use tidewater_protocol::Delivery;
use tidewater_rules::{Hash, PublicKey, Purpose, Slot};

use crate::{
    Output, Relay,
    bundle::{Bundle, DATA_STRIPES, Manifest, STRIPES, home_stripe, leaf},
    loss::Margin,
    parcel::Recipient,
    relay::Junk,
    wire::{Errand, Message},
};

const MAX_WAITING: usize = 32;
/// What a follower may send for each of its places, in eighths of the stream.
const EIGHTHS_PER_PLACE: usize = 3;
/// What a gateway may send to repair other gateways, in streams.
const GATEWAY_REPAIR_STREAMS: usize = 2;
/// What a gateway may send to repair followers, in quarters of the stream.
const GATEWAY_SPARE_QUARTERS: usize = 2;
/// A top-up delays all who are below its receiver, so one that passes its shards on gets enough parity to need few.
pub(crate) const RELAY_MARGIN: Margin = Margin(1.9);

/// Bytes that may be sent. Each bundle earns some, pushes always spend, and repairs get what is left.
#[derive(Default)]
pub(crate) struct Budget(usize);

impl Budget {
    fn earn(&mut self, bytes: usize) {
        self.0 = (self.0 + bytes).min(8 * bytes).max(self.0);
    }

    fn spend(&mut self, bytes: usize) {
        self.0 = self.0.saturating_sub(bytes);
    }

    fn try_spend(&mut self, bytes: usize) -> bool {
        self.0.checked_sub(bytes).map(|left| self.0 = left).is_some()
    }
}

impl Relay {
    pub(crate) fn leader(&self, slot: Slot) -> Option<PublicKey> {
        self.schedule.key(self.schedule.duty(slot).ok()?.leader).ok()
    }

    pub(crate) fn on_shards(
        &mut self,
        from: PublicKey,
        manifest: Manifest,
        indices: &[u8],
        errand: Errand,
        shards: Bytes,
    ) -> Result<(), Junk> {
        let parent_of = self.parents.heard(self.io.now, &from);
        let Some(at) = self.check(from, manifest, indices, &errand, &shards)? else { return Ok(()) };
        let passing = &mut self.bundles.passing[at];
        if !passing.sources.contains(&from) && indices.iter().any(|index| !passing.bundle.has(*index)) {
            passing.sources.push(from);
        }
        for (index, shard) in indices.iter().zip(shards.chunks(passing.bundle.manifest.shard_bytes())) {
            passing.bundle.insert(*index, shards.slice_ref(shard), &self.io.intern);
        }
        if errand == Errand::Answer {
            self.children.answered(self.io.now, &from);
        } else {
            let carries = |stripe: &u8| passing.bundle.on_stripe(*stripe).eq(indices.iter().copied());
            let stripes = parent_of & (0..STRIPES).filter(carries).map(|stripe| 1 << stripe).sum::<u8>();
            self.bundles.note_push(&self.io, at, indices, stripes);
        }
        if let Errand::Spread { to } = errand {
            self.spread(at, indices[0], &to);
        }
        self.pass_on(at);
        Ok(())
    }

    /// Gives the place of the shards' bundle among those passing, unless they are not wanted.
    fn check(
        &mut self,
        from: PublicKey,
        manifest: Manifest,
        indices: &[u8],
        errand: &Errand,
        shards: &[u8],
    ) -> Result<Option<usize>, Junk> {
        let Some(leader) = self.leader(manifest.slot).filter(|_| self.present.is_near(manifest.slot)) else {
            self.io.stats.refused += 1;
            return Ok(None);
        };
        let id = manifest.id();
        let known = self.bundles.find(&id);
        if known.is_none() {
            // Strangers cannot make a node check signatures.
            if self.bundles.has_seen(manifest.slot, &id)
                || !(self.gateways.contains(&from) || self.parents.expects(&from))
            {
                return Ok(None);
            }
            if !self.bundles.has_room(self.io.now, manifest.slot) {
                self.io.stats.refused += 1;
                return Ok(None);
            }
        }
        let vouched = match known {
            Some(at) => self.bundles.passing[at].bundle.manifest.signature == manifest.signature,
            // The link vouches for the leader, which is enough for a bundle that goes no further.
            None => from == leader && manifest.is_whole() && self.children.is_empty(),
        };
        let matches = |(index, shard): (&u8, &[u8])| leaf(shard) == manifest.leaves[usize::from(*index)];
        if (matches!(errand, Errand::Spread { .. }) && (from != leader || manifest.is_whole()))
            || !(vouched || leader.verify(Purpose::Relay, self.schedule.chain(), &id.0, &manifest.signature))
            || !indices.iter().zip(shards.chunks(manifest.shard_bytes())).all(matches)
        {
            return Err(Junk);
        }
        Ok(Some(known.unwrap_or_else(|| self.admit(Bundle::empty(id, manifest)))))
    }

    /// Starts on a new bundle, and gives its place among those passing.
    pub(crate) fn admit(&mut self, bundle: Bundle) -> usize {
        let length = bundle.manifest.length as usize;
        self.for_followers.earn(match self.gateways.seated() {
            true => (self.children.len() + GATEWAY_SPARE_QUARTERS) * length / DATA_STRIPES,
            false => self.capacity.places * EIGHTHS_PER_PLACE * length / 8,
        });
        self.for_gateways.earn(if self.gateways.seated() {
            GATEWAY_REPAIR_STREAMS * length
        } else {
            length.div_ceil(8)
        });
        let held = self.gateways.id.is_some_and(|id| bundle.manifest.holders.contains(&id));
        let at = self.bundles.insert(&mut self.io, bundle);
        let passing = &mut self.bundles.passing[at];
        (passing.held, passing.delivered) = (held, held);
        self.await_shards(at);
        at
    }

    /// Does whatever the shards now held allow. Those whose parent has failed are rebuilt from the others, so one
    /// failure does not starve the tree below it.
    pub(crate) fn pass_on(&mut self, at: usize) {
        for stripe in 0..STRIPES {
            self.feed_children(at, stripe);
        }
        let passing = &mut self.bundles.passing[at];
        if let Some(bytes) = passing.bundle.read()
            && !std::mem::replace(&mut passing.delivered, true)
        {
            self.io.stats.delivered += 1;
            self.io.outputs.push_back(Output::Deliver(bytes));
        }
        for (peer, indices) in std::mem::take(&mut passing.waiting) {
            self.serve(at, peer, indices);
        }
        if self.lacking(at) == 0 {
            self.bundles.passing[at].ask_at = None;
        }
    }

    fn feed_children(&mut self, at: usize, stripe: u8) {
        let passing = &mut self.bundles.passing[at];
        let indices = Vec::from_iter(passing.bundle.on_stripe(stripe));
        if passing.pushed & 1 << stripe != 0 || indices.is_empty() {
            return;
        }
        let margin = |feeds| if feeds { RELAY_MARGIN } else { self.inbox.loss.thrifty_margin() };
        let children = self.children.to_feed(stripe, passing.bundle.manifest.is_large());
        let to = Vec::from_iter(children.map(|(key, feeds)| Recipient { key, margin: margin(feeds) }));
        if !to.is_empty()
            && let Some(message) = Message::shards(&mut passing.bundle, indices, Errand::Push)
        {
            passing.pushed |= 1 << stripe;
            if passing.bundle.manifest.is_whole() {
                // A child that lost all of it could not know, so the transport has to repair it.
                return self.io.send(to.iter().map(|child| child.key).collect(), Delivery::Bulk, message);
            }
            self.for_followers.spend(to.len() * message.len());
            self.send_parcel(at, message, &to, false);
        }
    }

    /// Sends shards to some gateways, or to some followers. `is_spare` if they get more than they need.
    pub(crate) fn send_parcel(&mut self, at: usize, message: Bytes, to: &[Recipient], is_spare: bool) {
        let Some(first) = to.first() else { return };
        let topic = self.bundles.passing[at].bundle.topic();
        let parcel = self.outbox.wrap((self.io.intern)(message), topic, self.gateways.contains(&first.key), is_spare);
        self.outbox.send(&mut self.io, &self.inbox.loss, parcel, to);
    }

    pub(crate) fn on_want(&mut self, from: PublicKey, id: &Hash, indices: Vec<u8>) {
        let Some(at) = self.bundles.find(id) else { return };
        let manifest = &self.bundles.passing[at].bundle.manifest;
        if self.gateways.contains(&from) && self.leader(manifest.slot) == Some(self.io.me) {
            self.spread_again(at, from, &indices);
        } else if manifest.admits(&indices, indices.len() * manifest.shard_bytes()) {
            self.serve(at, from, indices);
        }
    }

    fn serve(&mut self, at: usize, peer: PublicKey, indices: Vec<u8>) {
        let (passing, is_gateway) = (&mut self.bundles.passing[at], self.gateways.contains(&peer));
        if passing.held && self.gateways.many && !is_gateway {
            return;
        }
        if !indices.iter().all(|index| passing.bundle.has(*index)) {
            let wish = (peer, indices);
            if passing.waiting.len() < MAX_WAITING && !passing.waiting.contains(&wish) {
                passing.waiting.push(wish);
            }
            return;
        }
        // Others' requests must not make a follower fail its parent's audit.
        let comes_first = is_gateway || self.parents.of(home_stripe(&self.io.me)) == Some(peer);
        let budget = if comes_first { &mut self.for_gateways } else { &mut self.for_followers };
        if budget.try_spend(indices.len() * passing.bundle.manifest.shard_bytes())
            && let Some(message) = Message::shards(&mut passing.bundle, indices, Errand::Answer)
        {
            self.io.stats.repairs_served += 1;
            self.send_parcel(at, message, &[Recipient { key: peer, margin: RELAY_MARGIN }], false);
        }
    }
}

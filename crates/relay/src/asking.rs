//! Asking for the shards that have not come.

use rand::{
    RngExt,
    seq::{IndexedRandom, IteratorRandom},
};
use tidewater_rules::PublicKey;

use crate::{MS, Relay, loss::Margin, wire::Message};

/// How long after a bundle's first shard a gateway asks for the rest, and how long between tries.
pub(crate) const GATEWAY_WAIT: u64 = 28 * MS;
/// A spreader has its first shard a leg earlier than the others.
pub(crate) const HEAD_START: u64 = 10 * MS;
const MAX_TRIES: usize = 4;
const ASK_MARGIN: Margin = Margin(1.0);
/// Each gateway that is still short at a later try turns to the leader with this chance. A few are enough for all.
const LEADER_CHANCE: f64 = 0.25;

impl Relay {
    /// Sets the time by which a new bundle should be complete.
    pub(crate) fn await_shards(&mut self, at: usize) {
        let ask_at = self.io.now + self.bundles.passing[at].allow(GATEWAY_WAIT);
        self.bundles.passing[at].ask_at = self.gateways.seated().then_some(ask_at);
    }

    /// How many more shards of a bundle this node needs.
    pub(crate) fn lacking(&self, at: usize) -> usize {
        let passing = &self.bundles.passing[at];
        if passing.held { 0 } else { passing.bundle.needs() }
    }

    pub(crate) fn ask_for_missing(&mut self) {
        for at in 0..self.bundles.passing.len() {
            if self.bundles.passing[at].ask_at.is_none_or(|due| due > self.io.read_until()) {
                continue;
            }
            let wishes = self.wishes(at);
            let passing = &mut self.bundles.passing[at];
            for (helper, indices) in wishes {
                self.io.stats.repairs_asked += 1;
                self.io.tell(helper, Message::Want { bundle: passing.bundle.id, indices });
            }
            passing.tries += 1;
            passing.ask_at = (passing.tries < MAX_TRIES).then(|| self.io.now + passing.allow(GATEWAY_WAIT));
        }
    }

    /// A gateway asks others for one shard each. Most have the whole bundle by now, and can make any. If none has, the
    /// spreaders are short too, and they are the first to tell the leader.
    fn wishes(&mut self, at: usize) -> Vec<(PublicKey, Vec<u8>)> {
        let passing = &self.bundles.passing[at];
        // A top-up is a small part of a large bundle's shard.
        let is_patient = passing.tries == 0 && passing.bundle.manifest.is_large();
        let coming = if is_patient { self.inbox.under_way(passing.bundle.topic()) } else { 0 };
        let lacking @ 1.. = self.lacking(at).saturating_sub(coming) else { return Vec::new() };
        self.note_late_shard();
        let count = self.bundles.path_loss.enough_for(lacking, ASK_MARGIN);
        let passing = &self.bundles.passing[at];
        let (bundle, leader) = (&passing.bundle, self.leader(passing.bundle.manifest.slot));
        let free = self.gateways.alive().filter(|(id, _)| !bundle.manifest.holders.contains(id)).map(|(_, key)| key);
        let helpers = Vec::from_iter(free.chain(passing.sources.iter().copied()).filter(|key| Some(*key) != leader));
        let rng = &mut self.io.rng;
        let wanted = bundle.missing().sample(rng, count + passing.tries);
        let mut wishes =
            Vec::from_iter(helpers.sample(rng, wanted.len()).copied().zip(wanted.iter().map(|index| vec![*index])));
        if passing.spread != 0 || (passing.tries > 0 && rng.random_bool(LEADER_CHANCE)) {
            wishes.extend(leader.map(|leader| (leader, bundle.missing().collect())));
        }
        wishes
    }
}

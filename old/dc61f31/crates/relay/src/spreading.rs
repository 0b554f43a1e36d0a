//! How a bundle gets from the leader to the gateways: each shard goes to one, its *spreader*, which sends it to the rest.
//!
//! Any so many shards will do, and each takes a path of its own. So it does not matter which sends are lost, or which
//! gateways are slow or dead, and the leader sends each shard only once.
//!
//! Every send costs both ends far more than its bytes. So while links are clean the shards are as large as a send, and the
//! spreader of a spare one holds it in *reserve* until it misses another itself. Under loss it does so for large bundles.

use std::collections::BTreeSet;

use tidewater_protocol::Delivery;
use tidewater_rules::{GatewayId, PublicKey, Slot};

use crate::{
    MS, Relay,
    asking::{GATEWAY_WAIT, HEAD_START},
    bundle::{Bundle, Cut, DATA_STRIPES, STRIPES, data_shards_for, fewest_data_shards},
    gateways::stripe_of,
    loss::Margin,
    parcel::Recipient,
    shards::RELAY_MARGIN,
    wire::{Errand, Message},
};

/// For a shard on its way from a spreader. The spare shards make up for the few that fail.
const SPREAD_MARGIN: Margin = Margin(1.7);
/// The same for a large bundle under loss, where top-ups make up for them in far fewer datagrams.
const LEAN_MARGIN: Margin = Margin(1.2);
/// For the number of shards that are spread. The few gateways that get too few ask the others.
const PATHS_MARGIN: Margin = Margin(1.5);
/// So many shards are spread however small the bundle, since many gateways may have died unnoticed.
const LEAST_PATHS: usize = 6;
/// A whole bundle costs the leader a send for each gateway. Among more than these it sends one only this often, and halves
/// the others.
const FEW_TARGETS: usize = 12;
const WHOLE_EVERY: u64 = 90 * MS;
/// A slower line would take more than a beat to spread a large shard among 64 gateways.
const WIDE_LINE_BYTES_PER_S: u64 = 110_000_000;
/// A gateway that has seen a shard come late holds none in reserve for this long.
const WARY_FOR: u64 = 3_000 * MS;

/// A spare shard, and the gateways that have yet to get it.
pub(crate) struct Reserve {
    index: u8,
    to: Vec<Recipient>,
    /// It leaves then, unless all the data shards have come.
    pub due_at: u64,
}

impl Relay {
    /// Cuts a bundle, sends it on its way, and gives its place among those passing.
    pub(crate) fn launch(&mut self, slot: Slot, bytes: &[u8], holders: &[GatewayId], targets: Vec<GatewayId>) -> usize {
        let spreaders = self.choose_spreaders(holders, &targets);
        let mut usual = data_shards_for(bytes.len(), spreaders.len());
        if usual == 1 && targets.len() > FEW_TARGETS {
            match self.io.now < self.gateways.whole_at {
                true => usual = 2,
                false => self.gateways.whole_at = self.io.now + WHOLE_EVERY,
            }
        }
        let is_wide = self.gateways.line_bytes_per_s.is_none_or(|rate| rate >= WIDE_LINE_BYTES_PER_S);
        let data_shards =
            if is_wide && self.inbox.loss.is_slight() { fewest_data_shards(bytes.len(), usual) } else { usual };
        let paths = if data_shards == usual { LEAST_PATHS.min(spreaders.len()) } else { 0 };
        // Every stripe's shards are spread, for the holders that feed it.
        let least = paths.max(data_shards + data_shards.div_ceil(DATA_STRIPES));
        let spread_shards = self.bundles.path_loss.enough_for(data_shards, PATHS_MARGIN).max(least);
        let cut = Cut { slot, data_shards, spread_shards, holders };
        let at = self.admit(Bundle::cut(&self.config.key, self.schedule.chain(), bytes, cut));
        let bundle = &mut self.bundles.passing[at].bundle;
        if bundle.manifest.is_whole() {
            // It has no second path, so it goes as urgent.
            let to = Vec::from_iter(targets.iter().filter_map(|id| self.gateways.key(*id)));
            let whole = Message::shards(bundle, vec![0], Errand::Push).expect("the leader has every shard");
            self.io.send(to, Delivery::Urgent, whole);
            return at;
        }
        let in_turn = spreaders.iter().cycle().skip(self.gateways.turn % spreaders.len().max(1));
        for (index, spreader) in (0..bundle.manifest.spread_shards).zip(in_turn) {
            self.gateways.turn += 1;
            self.delegate(at, index, *spreader, &targets);
        }
        at
    }

    /// Holders are busy with the voting path, and the weak cannot keep up, so each are spared if enough others remain.
    fn choose_spreaders(&self, holders: &[GatewayId], targets: &[GatewayId]) -> Vec<GatewayId> {
        let sound = Vec::from_iter(targets.iter().copied().filter(|id| !self.gateways.weak.contains(id)));
        let free = Vec::from_iter(sound.iter().copied().filter(|id| !holders.contains(id)));
        match (free.len() >= STRIPES.into(), sound.is_empty()) {
            (true, _) => free,
            (false, false) => sound,
            (false, true) => targets.to_vec(),
        }
    }

    /// Has `spreader` send a shard to the other `targets`. Among many, a holder gets only what its followers need.
    fn delegate(&mut self, at: usize, index: u8, spreader: GatewayId, targets: &[GatewayId]) {
        let bundle = &mut self.bundles.passing[at].bundle;
        let is_spared = |id: &GatewayId| self.gateways.many && bundle.manifest.holders.contains(id);
        let needs =
            |id: &GatewayId| *id != spreader && (!is_spared(id) || bundle.on_stripe(stripe_of(*id)).contains(&index));
        let mut to = Vec::from_iter(targets.iter().copied().filter(needs));
        // Each spreader starts at another place, so that a gateway's shards do not all meet on its line.
        let start =
            to.len() * usize::from(index % bundle.manifest.spread_shards) / usize::from(bundle.manifest.spread_shards);
        to.rotate_left(start);
        if let Some(key) = self.gateways.key(spreader)
            && let Some(message) = Message::shards(bundle, vec![index], Errand::Spread { to })
        {
            self.send_parcel(at, message, &[Recipient { key, margin: RELAY_MARGIN }], false);
        }
    }

    /// As a spreader, sends a shard on, but only once.
    pub(crate) fn spread(&mut self, at: usize, index: u8, to: &[GatewayId]) {
        let (passing, now, many) = (&mut self.bundles.passing[at], self.io.now, self.gateways.many);
        if passing.spread & 1 << index != 0 {
            return;
        }
        passing.ask_at = passing.ask_at.map(|due| due + if passing.spread == 0 { HEAD_START } else { 0 });
        passing.spread |= 1 << index;
        let (mut seen, manifest) = (BTreeSet::new(), &passing.bundle.manifest);
        let is_lean = manifest.is_large() && !self.inbox.loss.is_slight();
        let margin = if is_lean { LEAN_MARGIN } else { SPREAD_MARGIN };
        let holds_back = (manifest.data_shards..manifest.spread_shards).contains(&index)
            && passing.reserve.is_none()
            && (is_lean || (now >= self.gateways.wary_until && self.inbox.loss.is_slight()));
        let (mut exact, mut spare, mut later) = (Vec::new(), Vec::new(), Vec::new());
        for (id, key) in to.iter().filter(|id| seen.insert(**id)).filter_map(|id| Some((id, self.gateways.key(*id)?))) {
            let feeds =
                |stripe| (!many || stripe == stripe_of(*id)) && passing.bundle.on_stripe(stripe).contains(&index);
            let feeds_it = (0..STRIPES).any(feeds) && self.gateways.has_followers(now, &key);
            // Among many, a holder gets no shard to spare, and followers wait for each of their gateway's stripe.
            // Those gateways come first, since sending to all takes most of a beat.
            if many && (manifest.holders.contains(id) || feeds_it) {
                exact.push(Recipient { key, margin: RELAY_MARGIN });
            } else {
                if holds_back && !feeds_it { &mut later } else { &mut spare }.push(Recipient { key, margin });
            }
        }
        if !later.is_empty() && passing.absent_data_shards() > 0 {
            let wait = GATEWAY_WAIT + if is_lean { HEAD_START } else { 0 };
            passing.reserve = Some(Reserve { index, to: later, due_at: now + passing.allow(wait) });
        }
        if is_lean {
            exact.append(&mut spare);
        }
        self.push_shard(at, index, &exact, &spare);
    }

    fn push_shard(&mut self, at: usize, index: u8, exact: &[Recipient], spare: &[Recipient]) {
        if exact.len() + spare.len() > 0
            && let Some(message) = Message::shards(&mut self.bundles.passing[at].bundle, vec![index], Errand::Push)
        {
            self.send_parcel(at, message.clone(), exact, false);
            self.send_parcel(at, message, spare, true);
        }
    }

    /// Spreads the reserves of the bundles whose data shards are late.
    pub(crate) fn release_reserves(&mut self) {
        for at in 0..self.bundles.passing.len() {
            let is_due = |reserve: &mut Reserve| reserve.due_at <= self.io.read_until();
            let passing = &mut self.bundles.passing[at];
            let Some(Reserve { index, to, .. }) = passing.reserve.take_if(is_due) else { continue };
            let unseen = passing.absent_data_shards().saturating_sub(self.inbox.under_way(passing.bundle.topic()));
            if usize::from(index - passing.bundle.manifest.data_shards) < 2 * unseen {
                self.note_late_shard();
                self.push_shard(at, index, &[], &to);
            }
        }
    }

    pub(crate) fn note_late_shard(&mut self) {
        self.gateways.wary_until = self.io.now + WARY_FOR;
    }

    /// As leader, answers a gateway that lacks the shards with these indices. If it has had to ask here, so do others, and
    /// it is evidently alive. So it gets one more shard to spread. All requests together cost at most one more bundle.
    pub(crate) fn spread_again(&mut self, at: usize, asker: PublicKey, indices: &[u8]) {
        let passing = &mut self.bundles.passing[at];
        let manifest = &passing.bundle.manifest;
        let is_fresh = |index: &u8| usize::from(*index) < manifest.leaves.len() && passing.spread & 1 << index == 0;
        if !manifest.is_whole()
            && passing.spread.count_ones() < manifest.data_shards.into()
            && let Some(index) = indices.iter().copied().filter(is_fresh).max()
            && let Some(spreader) = self.schedule.id_of(&asker).filter(|id| !self.gateways.weak.contains(id))
        {
            passing.spread |= 1 << index;
            self.io.stats.repairs_served += 1;
            let targets = self.gateways.targets(self.io.now, &manifest.holders);
            self.delegate(at, index, spreader, &targets);
        }
    }
}

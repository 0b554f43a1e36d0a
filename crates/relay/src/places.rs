//! Who gets a node's places, and above all a gateway's few.
//!
//! If the followers at the top of a stripe pass nothing on, nobody below has anything to lend. A complaint cannot be proved,
//! so a gateway asks for no proof. It gives whoever complains its *spare place* at once, and after a trial drops one child.
//! That is the *noisiest*, which has complained most: one that does so all the time is lying or is slow itself, and so only
//! ever ousts itself.

use std::{collections::VecDeque, net::SocketAddr};

use tidewater_rules::{Position, PublicKey};
use tidewater_shares::Source;

use crate::{
    MS, Relay,
    bundle::{STRIPES, Stripe},
    children::{Child, FANOUT, MAX_FANOUT, Offer},
    wire::{Message, Part},
};

/// A complaint counts if the follower lacks what the gateway has had for this long. So a pause of the chain moves nobody.
const OVERDUE: u64 = 60 * MS;
/// How long the spare place is held. The old children are fed meanwhile, so their trees have no gap.
const TRIAL: u64 = 2_000 * MS;
/// Those who met the same stall complain within this time, and are sent to the first. A later complaint shows that it has not helped.
const GRACE: u64 = 60 * MS;
/// An honest follower may complain this often before a stall is mended.
const FEW_COMPLAINTS: usize = 2;
const MEMORY: u64 = 60_000 * MS;
const MAX_REMEMBERED: usize = 256;
/// A follower that a child has left for being late closes its free places, and opens one again in each such time. Otherwise
/// most free places would be below the slowest followers.
const REGAIN: u64 = 2_000 * MS;
const SECOND: u64 = 1_000 * MS;

#[derive(Default)]
pub(crate) struct Places {
    /// By stripe, who has the spare place and since when.
    spares: [Option<(PublicKey, u64)>; STRIPES as usize],
    /// Oldest first.
    complaints: VecDeque<(u64, Source, PublicKey)>,
    /// When the log grew to which end and by how many bytes: all of the last second, and once before.
    growth: VecDeque<(u64, Position, usize)>,
    /// The log's rate. It rises at once and halves in about 7 s, so that places do not come and go.
    bytes_per_s: usize,
    /// When a follower offers all its places again.
    recovered_at: u64,
}

impl Places {
    /// How many children a follower takes, unless it is pressed.
    pub fn fanout(&self, now: u64) -> usize {
        FANOUT.saturating_sub(self.recovered_at.saturating_sub(now).div_ceil(REGAIN) as usize)
    }

    /// Notes that a gateway's saved log has grown by `bytes`, to `end`.
    pub fn log_grew(&mut self, now: u64, end: Position, bytes: usize) {
        self.growth.push_back((now, end, bytes));
        while self.growth.get(1).is_some_and(|(at, ..)| at + SECOND <= now) {
            self.growth.pop_front();
        }
    }

    fn is_overdue(&self, now: u64, taken: Position) -> bool {
        self.growth.iter().any(|(at, end, _)| at + OVERDUE <= now && *end > taken)
    }

    /// Its complaints beyond a few. Keys are free, so those of its address come first.
    fn noise(&self, child: &Child) -> (usize, usize) {
        let of_source = self.complaints.iter().filter(|(_, source, _)| *source == child.source());
        let of_key = of_source.clone().filter(|(.., key)| *key == child.contact.key);
        (of_source.count().saturating_sub(FEW_COMPLAINTS), of_key.count().saturating_sub(FEW_COMPLAINTS))
    }
}

impl Relay {
    /// How many followers this node feeds in a stripe as a gateway, without the spare place.
    pub(crate) fn gateway_fanout(&self, stripe: Stripe) -> usize {
        self.gateways.fanout(stripe, self.config.gateway_fanout, self.places.bytes_per_s)
    }

    fn spare(&self, stripe: Stripe) -> Option<&Child> {
        let (key, _) = self.places.spares[usize::from(stripe)]?;
        self.children.in_stripe(stripe).find(|child| child.contact.key == key)
    }

    /// What a child is told of the followers above it. One that is cut off from them still names itself.
    fn path_to_tell(&self, stripe: Stripe) -> Vec<PublicKey> {
        if self.gateways.seated() {
            Vec::new()
        } else {
            self.parents.path_through(self.io.me, stripe).unwrap_or(vec![self.io.me])
        }
    }

    fn offer(&self, stripe: Stripe, is_pressed: bool) -> Offer {
        let path = self.path_to_tell(stripe);
        if !self.gateways.seated() {
            let usual = self.places.fanout(self.io.now);
            let fanout = if is_pressed { (usual * MAX_FANOUT / FANOUT).max(1) } else { usual };
            let fanout = self.parents.path_through(self.io.me, stripe).map_or(0, |_| fanout);
            return Offer { fanout, path, ..Offer::default() };
        }
        // Those that look for a parent are sent to the child that would stay.
        let (children, spare) = (self.children.in_stripe(stripe), self.spare(stripe));
        let merit =
            |child: &Child| (self.places.noise(child), spare.is_none_or(|spare| spare.contact != child.contact));
        let best = children.clone().filter(|child| child.relays()).map(merit).min();
        let unnamed = children.filter(|child| Some(merit(child)) != best).map(|child| child.contact.key).collect();
        let fanout = self.gateway_fanout(stripe) + usize::from(spare.is_some());
        Offer { fanout, path, reserved: spare.map(|spare| spare.contact.key), unnamed }
    }

    /// Answers a [`Message::Join`].
    pub(crate) fn on_join(
        &mut self,
        key: PublicKey,
        address: SocketAddr,
        stripe: Stripe,
        part: Part,
        stalled_at: Option<Position>,
    ) {
        let (new, now) = (Child::new(key, address, stripe, part), self.io.now);
        let is_heeded = stalled_at.is_some_and(|taken| self.places.is_overdue(now, taken));
        let mut opens_spare = false;
        if is_heeded && new.relays() && self.gateway_fanout(stripe) > 0 {
            let complaints = &mut self.places.complaints;
            complaints.drain(..complaints.len().saturating_sub(MAX_REMEMBERED - 1));
            complaints.push_back((now, new.source(), key));
            let is_fresh = self.places.spares[usize::from(stripe)].is_some_and(|(_, since)| now < since + GRACE);
            let gives_way = |spare| (self.places.noise(&new), is_fresh) < (self.places.noise(spare), true);
            opens_spare = !self.children.has(&key, stripe) && self.spare(stripe).is_none_or(gives_way);
        }
        let mut offer = self.offer(stripe, stalled_at.is_some());
        let ousted = offer.reserved.filter(|_| opens_spare);
        if opens_spare {
            self.places.spares[usize::from(stripe)] = Some((key, now));
            offer.fanout += 1;
        } else if self.gateways.seated() && stalled_at.is_some() && !is_heeded {
            // Another parent would not help.
            offer.unnamed = self.children.of(stripe).collect();
        }
        self.children.admit(&mut self.io, new, &offer);
        ousted.into_iter().for_each(|holder| self.refuse(holder, stripe));
    }

    pub(crate) fn on_leave(&mut self, key: PublicKey, stripe: Stripe, was_late: bool) {
        if was_late && self.children.has(&key, stripe) {
            let free = FANOUT.saturating_sub(self.children.len() - 1) as u64;
            self.places.recovered_at = self.places.recovered_at.max(self.io.now + free * REGAIN);
        }
        self.children.leave(&key, stripe);
    }

    fn refuse(&mut self, key: PublicKey, stripe: Stripe) {
        self.children.leave(&key, stripe);
        let offer = self.offer(stripe, false);
        self.children.refuse(&mut self.io, key, stripe, &offer);
    }

    /// Takes a child's cursor as a sign that it wants to stay. Returns whether it has a lease, and tells it if not.
    pub(crate) fn renew_lease(&mut self, key: PublicKey, stripe: Stripe, part: Part) -> bool {
        let path = self.path_to_tell(stripe);
        let knows_path = self.children.renew(self.io.now, &key, stripe, part, &path);
        match knows_path {
            Some(true) => {}
            Some(false) => self.io.tell(key, Message::Accept { stripe, path }),
            None => self.refuse(key, stripe),
        }
        knows_path.is_some()
    }

    /// As a gateway, ends the trials that are over, and the leases beyond its places.
    pub(crate) fn review_places(&mut self) {
        let (places, now) = (&mut self.places, self.io.now);
        let last_second = places.growth.iter().filter(|(at, ..)| at + SECOND > now).map(|(.., bytes)| bytes).sum();
        places.bytes_per_s = (places.bytes_per_s * 99 / 100).max(last_second);
        while places.complaints.pop_front_if(|(at, ..)| *at + MEMORY <= now).is_some() {}
        for stripe in 0..STRIPES {
            let tried =
                self.places.spares[usize::from(stripe)].take_if(|(_, since)| *since + TRIAL <= now).map(|(key, _)| key);
            let spare = self.spare(stripe).map(|spare| spare.contact.key);
            while self.children.of(stripe).count() > self.gateway_fanout(stripe) + usize::from(spare.is_some()) {
                let merit = |child: &&Child| {
                    let is_new = Some(child.contact.key) == tried;
                    (child.relays(), std::cmp::Reverse(self.places.noise(child)), is_new, child.rank())
                };
                let others = self.children.in_stripe(stripe).filter(|child| Some(child.contact.key) != spare);
                let Some(worst) = others.min_by_key(merit).map(|child| child.contact.key) else { break };
                self.refuse(worst, stripe);
            }
        }
    }
}

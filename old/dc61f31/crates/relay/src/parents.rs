//! How a follower finds, judges and replaces its parent in each stripe.
//!
//! A search starts at a random gateway and follows the leads in each refusal down the tree. The old parent is kept
//! until a new one has accepted.

use std::ops::RangeInclusive;

use rand::seq::{IteratorRandom, SliceRandom};
use tidewater_rules::PublicKey;

use crate::{
    MS,
    bundle::{STRIPES, Stripe, home_stripe, standby_stripe},
    children::LEASE,
    io::{Io, Shunned},
    wire::{Contact, MAX_CONTACTS, MAX_PATH, Message, Part},
    zones::Zones,
};

const RENEW: u64 = 1_000 * MS;
/// A parent that has been quiet for this long is asked for a sign of life, and after three such waits is replaced.
const QUIET: u64 = 400 * MS;
/// A new parent is not replaced for lateness before this, so that an overloaded network does not churn.
const TENURE: u64 = 1_000 * MS;
/// Each late shard adds `STRIKE` to a score that loses a fifth at every shard. Four in a row reach `TOO_LATE`.
const STRIKE: u32 = 100;
const TOO_LATE: u32 = 290;
const SHUN: u64 = 10_000 * MS;
/// How long a search waits for an answer before it also asks the next node.
const PATIENCE: u64 = 120 * MS;
/// After this many tries a search slows down, and takes a parent that it has shunned or has in another stripe.
const EAGER_TRIES: usize = 16;
/// After this many, near gateways are no longer preferred.
const NEAR_TRIES: usize = 10;
const SLOW_TRY: u64 = 500 * MS;
/// Repairs only ever push a follower down, so it tries to move up: soon after a move, and then ever less often.
const CLIMB: RangeInclusive<u64> = 2_000 * MS..=60_000 * MS;
/// A leaf tries only from below this many followers.
const DEEP: usize = 3;
/// The standby is pushed while another parent's score is this high: after two late shards, until a few are punctual.
const SUSPECT: u32 = 110;
/// It may take this long until a parent that was woken pushes.
const WAKING: u64 = 100 * MS;

struct Parent {
    key: PublicKey,
    path: Vec<PublicKey>,
    since: u64,
    heard: u64,
    renewed: u64,
    lateness: u32,
    /// What it was last asked for, and since when it has been asked to push.
    part: Part,
    pushing_since: u64,
    climb_at: u64,
    climb_every: u64,
}

impl Parent {
    fn is_failing(&self, now: u64) -> bool {
        now >= self.heard + 3 * QUIET || (self.lateness >= TOO_LATE && now >= self.since + TENURE)
    }

    fn is_too_low(&self) -> bool {
        self.path.len() >= if self.part.relays() { 1 } else { DEEP }
    }

    /// Extends the lease when that is due, and at once if this node wants another `part`.
    fn renew(&mut self, io: &mut Io, stripe: Stripe, part: Part) {
        let before = std::mem::replace(&mut self.part, part);
        if !before.is_fed(true) {
            self.pushing_since = io.now + WAKING;
        }
        let due = (self.renewed + RENEW).min(self.renewed.max(self.heard) + QUIET + io.read_delay);
        if before != part || (io.now >= due && io.read_until() >= self.heard + QUIET) {
            self.renewed = io.now;
            io.tell(self.key, Message::Subscribe { stripe, part });
        } else if io.now >= due {
            self.renewed = io.now;
            io.mention(self.key, Message::Renew { stripe, part });
        }
    }
}

#[derive(Default)]
struct Search {
    /// The last is tried first.
    leads: Vec<Contact>,
    /// The latest nodes asked, oldest first.
    asked: Vec<PublicKey>,
    tries: usize,
    next_at: u64,
    /// The parent is sound, and only a higher one will do.
    climbing: bool,
    /// What the latest node was asked for.
    part: Option<Part>,
}

#[derive(Default)]
struct Feed {
    parent: Option<Parent>,
    search: Option<Search>,
}

impl Feed {
    fn parent_named(&mut self, key: &PublicKey) -> Option<&mut Parent> {
        self.parent.as_mut().filter(|parent| parent.key == *key)
    }

    fn involves(&self, key: &PublicKey) -> bool {
        self.parent.as_ref().is_some_and(|parent| parent.key == *key)
            || self.search.as_ref().is_some_and(|search| search.asked.contains(key))
    }
}

/// Where a search can start.
pub(crate) struct Entries<'a> {
    /// By stripe.
    pub gateways: &'a [Vec<PublicKey>],
    pub zones: &'a Zones,
    pub followers: &'a [Contact],
}

/// What a follower's own state means for its parents.
#[derive(Default)]
pub(crate) struct Own {
    /// It has too few places to be worth a high one itself.
    pub is_weak: bool,
    /// Nobody can call it, so it could not get children from a high place.
    pub is_hidden: bool,
    pub has_children: bool,
    pub has_room: bool,
    /// It is short of processor time, so a stripe to spare would only make the others later.
    pub is_starved: bool,
    /// It could not read or keep the stream, and takes only what its children need.
    pub rests: bool,
}

#[derive(Default)]
pub(crate) struct Parents {
    feeds: [Feed; STRIPES as usize],
    shunned: Shunned,
    pub own: Own,
}

impl Parents {
    fn all(&self) -> impl Iterator<Item = &Parent> {
        self.feeds.iter().filter_map(|feed| feed.parent.as_ref())
    }

    pub fn keys(&self) -> impl Iterator<Item = PublicKey> {
        self.all().map(|parent| parent.key)
    }

    pub fn of(&self, stripe: Stripe) -> Option<PublicKey> {
        self.feeds[usize::from(stripe)].parent.as_ref().map(|parent| parent.key)
    }

    /// Whether a stripe's parent owes the shards of a large bundle that was first seen at `seen`.
    pub fn is_pushing(&self, stripe: Stripe, seen: u64) -> bool {
        let parent = self.feeds[usize::from(stripe)].parent.as_ref();
        parent.is_some_and(|parent| parent.part.is_fed(true) && parent.pushing_since < seen)
    }

    /// What this node wants in a stripe. Four sound stripes are enough, so the fifth then rests.
    fn part(&self, me: &PublicKey, stripe: Stripe) -> Part {
        let Own { is_weak, is_hidden, has_children, has_room, is_starved, rests } = self.own;
        let is_sound = |feed: &Feed| feed.parent.as_ref().is_some_and(|parent| is_starved || parent.lateness < SUSPECT);
        let mut others = self.feeds.iter().zip(0..).filter(|(_, other)| *other != stripe);
        let is_home = stripe == home_stripe(me);
        match () {
            () if is_home && has_children && !is_weak => Part::Feeder,
            () if rests && !(is_home && has_children) => Part::Resting,
            () if is_home && has_room && !is_hidden => Part::Reserve,
            () if stripe == standby_stripe(me) && others.all(|(feed, _)| is_sound(feed)) => Part::Standby,
            () => Part::Leaf,
        }
    }

    pub fn lacks_one(&self) -> bool {
        self.feeds.iter().any(|feed| feed.parent.is_none())
    }

    pub fn depth(&self) -> usize {
        self.all().map(|parent| parent.path.len()).max().unwrap_or(0)
    }

    /// The followers above this one in a stripe, if it has a parent there.
    pub fn path(&self, stripe: Stripe) -> Option<&[PublicKey]> {
        self.feeds[usize::from(stripe)].parent.as_ref().map(|parent| &parent.path[..])
    }

    /// Whether `key` is a parent or has been asked to be one.
    pub fn expects(&self, key: &PublicKey) -> bool {
        self.feeds.iter().any(|feed| feed.involves(key))
    }

    /// Notes a sign of life, and gives one bit for each stripe in which `key` is the parent.
    pub fn heard(&mut self, now: u64, key: &PublicKey) -> u8 {
        let mut stripes = 0;
        for (stripe, feed) in self.feeds.iter_mut().enumerate() {
            if let Some(parent) = feed.parent_named(key) {
                parent.heard = now;
                stripes |= 1 << stripe;
            }
        }
        stripes
    }

    /// Scores the parent of `stripe` on a bundle that was first seen at `seen`.
    pub fn judge(&mut self, stripe: Stripe, seen: u64, punctual: bool) {
        if let Some(parent) = self.feeds[usize::from(stripe)]
            .parent
            .as_mut()
            .filter(|parent| parent.since < seen && parent.part.is_fed(false))
        {
            parent.lateness = parent.lateness * 4 / 5 + if punctual { 0 } else { STRIKE };
        }
    }

    pub fn accepted(&mut self, io: &mut Io, from: PublicKey, stripe: Stripe, path: Vec<PublicKey>) {
        let feed = &mut self.feeds[usize::from(stripe)];
        // A follower that relays this stripe adds itself to the path, and must not be fed from below itself.
        let sound = stripe != home_stripe(&io.me) || (path.len() < MAX_PATH && !path.contains(&io.me));
        if let Some(parent) = feed.parent_named(&from) {
            if sound {
                if path.len() > parent.path.len() {
                    (parent.climb_at, parent.climb_every) = (io.in_about(*CLIMB.start()), *CLIMB.start());
                }
                (parent.path, parent.heard) = (path, io.now);
                return;
            }
            feed.parent = None;
            self.shunned.insert(from, io.now + SHUN);
        }
        let higher = feed.parent.as_ref().is_none_or(|parent| path.len() < parent.path.len());
        let wanted =
            feed.search.as_ref().is_some_and(|search| search.asked.contains(&from) && (higher || !search.climbing));
        if !(sound && wanted) {
            return io.tell(from, Message::Leave { stripe, was_late: false });
        }
        let now = io.now;
        let new = Parent {
            key: from,
            path,
            since: now,
            heard: now,
            renewed: now,
            lateness: 0,
            part: feed.search.as_ref().and_then(|search| search.part).unwrap_or(Part::Leaf),
            pushing_since: now,
            climb_at: io.in_about(*CLIMB.start()),
            climb_every: *CLIMB.start(),
        };
        if let Some(old) = feed.parent.replace(new) {
            let was_late = old.is_failing(io.read_until());
            if was_late {
                self.shunned.insert(old.key, now + SHUN);
            }
            io.tell(old.key, Message::Leave { stripe, was_late });
        }
        feed.search = None;
        io.stats.parent_changes += 1;
    }

    pub fn refused(&mut self, io: &mut Io, from: PublicKey, stripe: Stripe, mut leads: Vec<Contact>) {
        let feed = &mut self.feeds[usize::from(stripe)];
        if feed.parent_named(&from).is_some() {
            *feed = Feed { parent: None, search: Some(Search { asked: vec![from], ..Search::default() }) };
        }
        let Some(search) = feed.search.as_mut().filter(|search| search.asked.contains(&from)) else { return };
        leads.retain(|lead| home_stripe(&lead.key) == stripe);
        leads.shuffle(&mut io.rng);
        // Only the newest leads are kept, so a search that goes astray soon starts again from a gateway.
        search.leads.append(&mut leads);
        search.leads.drain(..search.leads.len().saturating_sub(MAX_CONTACTS));
        if search.tries < EAGER_TRIES && search.asked.last() == Some(&from) {
            search.next_at = io.now;
        }
    }

    /// Drops a peer that has sent junk.
    pub fn remove(&mut self, io: &mut Io, key: &PublicKey) {
        self.shunned.insert(*key, io.now + SHUN);
        for (feed, stripe) in self.feeds.iter_mut().zip(0..).filter(|(feed, _)| feed.involves(key)) {
            feed.parent.take_if(|parent| parent.key == *key);
            io.tell(*key, Message::Leave { stripe, was_late: false });
        }
    }

    /// Renews the leases, and starts and stops searches.
    pub fn review(&mut self, io: &mut Io) {
        self.shunned.expire(io.now);
        for stripe in 0..STRIPES {
            let part = self.part(&io.me, stripe);
            let feed = &mut self.feeds[usize::from(stripe)];
            feed.parent.take_if(|parent| io.read_until() >= parent.heard + LEASE);
            if let Some(parent) = &mut feed.parent {
                parent.renew(io, stripe, part);
            }
            match feed.parent.as_mut().filter(|parent| !parent.is_failing(io.read_until())) {
                None => feed.search.get_or_insert_default().climbing = false,
                Some(parent) if io.now >= parent.climb_at && parent.is_too_low() => {
                    parent.climb_every = (2 * parent.climb_every).min(*CLIMB.end());
                    parent.climb_at = io.in_about(parent.climb_every);
                    feed.search = Some(Search { climbing: true, ..Search::default() });
                }
                Some(_) => drop(feed.search.take_if(|search| !search.climbing)),
            }
        }
    }

    /// When a search next has someone to ask.
    pub fn deadline(&self) -> Option<u64> {
        self.feeds.iter().filter_map(|feed| Some(feed.search.as_ref()?.next_at)).min()
    }

    /// Takes the next step of each search that is due.
    pub fn search(&mut self, io: &mut Io, entries: &Entries) {
        for stripe in 0..STRIPES {
            let at = usize::from(stripe);
            let Some(mut search) = self.feeds[at].search.take_if(|search| search.next_at <= io.now) else { continue };
            // Each try goes at most one level down, so further ones could not gain.
            if search.climbing && self.path(stripe).is_none_or(|path| search.tries >= path.len()) {
                continue;
            }
            if let Some(key) = self.next_to_ask(io, stripe, &mut search, entries) {
                search.asked.push(key);
                let part = *search.part.insert(self.part(&io.me, stripe));
                io.tell(key, Message::Subscribe { stripe, part });
            }
            search.tries += 1;
            search.asked.drain(..search.asked.len().saturating_sub(6));
            search.next_at = io.now + io.read_delay + if search.tries < EAGER_TRIES { PATIENCE } else { SLOW_TRY };
            self.feeds[at].search = Some(search);
        }
    }

    fn next_to_ask(&self, io: &mut Io, stripe: Stripe, search: &mut Search, entries: &Entries) -> Option<PublicKey> {
        let (me, eager) = (io.me, search.tries < EAGER_TRIES);
        let asked = &search.asked;
        let fit = |key: &PublicKey| {
            *key != me && !asked.contains(key) && !(eager && (self.shunned.contains(key) || self.expects(key)))
        };
        while let Some(lead) = search.leads.pop() {
            if fit(&lead.key) {
                return Some(io.dial(lead));
            }
        }
        // Gateways give the highest places. Known followers are the way in when the gateways cannot be reached.
        let relays = entries.followers.iter().filter(|known| home_stripe(&known.key) == stripe && fit(&known.key));
        if search.tries >= 3
            && search.tries % 2 == 1
            && !search.climbing
            && let Some(known) = relays.choose(&mut io.rng)
        {
            return Some(io.dial(*known));
        }
        let feeders = &entries.gateways[usize::from(stripe)];
        let mut gateways = Vec::from_iter(feeders.iter().copied().filter(fit));
        // A stripe may have no more gateways than a search remembers, and only asking makes it forget.
        if gateways.is_empty() && !eager {
            gateways.clone_from(feeders);
        }
        if search.tries < NEAR_TRIES {
            entries.zones.keep_nearest(&mut gateways);
        }
        gateways.into_iter().choose(&mut io.rng)
    }
}

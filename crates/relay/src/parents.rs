//! How a follower finds, judges and replaces its parent in each stripe.
//!
//! A search starts at a random gateway and follows the leads in each refusal down the tree. The old parent is kept
//! until a new one has accepted. A search that *complains* says that the follower is stalled, which opens further places.

use std::ops::RangeInclusive;

use rand::seq::{IteratorRandom, SliceRandom};
use tidewater_rules::{Position, PublicKey};

use crate::{
    MS,
    bundle::{STRIPES, Stripe, home_stripe},
    gateways::Gateways,
    io::{Io, Shunned},
    sample::Sample,
    wire::{Contact, MAX_CONTACTS, MAX_PATH, Message, Part},
};

/// A parent is asked for a sign of life after this long without one, or as soon as its stripe stalls.
const QUIET: u64 = 2_000 * MS;
/// It is asked so often, and replaced when two such waits have passed.
const PROBE: u64 = 400 * MS;
/// It is dropped after this long without one, even if no other is found.
const GONE: u64 = 3_500 * MS;
/// All stripes count as stalled when no chunk has come for this long, and for so many of the usual pauses between two.
const SILENCE: u64 = 70 * MS;
const SILENT_PAUSES: u64 = 4;
/// A leaf complains this much later than those that relay, so that one of them has the spare place by then.
const LEAF_DELAY: u64 = 25 * MS;
/// A new parent that delivers is not replaced for lateness before this, so that an overloaded network does not churn.
const TENURE: u64 = 300 * MS;
/// Each chunk that a lender brings first adds `STRIKE` to a score that loses a fifth at every chunk. Two in a row reach `TOO_LATE`.
const STRIKE: u32 = 100;
const TOO_LATE: u32 = 170;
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
/// A complaint about a parent that is not failing goes to at most so many nodes.
const COMPLAINT_TRIES: usize = 5;

struct Parent {
    key: PublicKey,
    path: Vec<PublicKey>,
    since: u64,
    heard: u64,
    /// From then on it is asked for a sign of life.
    doubted_at: u64,
    lateness: u32,
    has_delivered: bool,
    climb_at: u64,
    climb_every: u64,
}

impl Parent {
    fn is_failing(&self, now: u64) -> bool {
        now >= self.doubted_at + 2 * PROBE
            || (self.lateness >= TOO_LATE && (now >= self.since + TENURE || !self.has_delivered))
    }

    fn hear(&mut self, now: u64) {
        (self.heard, self.doubted_at) = (now, now + QUIET);
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Aim {
    /// There is no parent, or it is failing.
    #[default]
    Replace,
    /// The parent is sound, and only a higher one will do.
    Climb,
    /// The parent may be sound, but the stripe has stalled.
    Complain,
}

#[derive(Default)]
struct Search {
    /// The last is tried first.
    leads: Vec<Contact>,
    /// The latest nodes asked, oldest first.
    asked: Vec<PublicKey>,
    tries: usize,
    next_at: u64,
    aim: Aim,
    complains: bool,
}

#[derive(Default)]
struct Feed {
    parent: Option<Parent>,
    search: Option<Search>,
    /// Since when the stripe is known to be stalled, and whether that has yet to be acted on.
    stalled_since: Option<u64>,
    is_reported: bool,
    /// When the parent may next be asked for a sign of life, and when a search may next complain.
    probe_at: u64,
    complain_at: u64,
}

impl Feed {
    /// When a reported stall is acted on. The followers just below the top complain first, since they can mend it for all.
    fn complaint_at(&self, relays: bool) -> Option<u64> {
        let since = self.stalled_since.filter(|_| self.is_reported)?;
        let delay = match self.parent.as_ref().map(|parent| parent.path.len() as u64) {
            Some(1) if !relays => LEAF_DELAY,
            Some(1) | None => 0,
            Some(levels) => levels.saturating_sub(1).max(1) * PROBE,
        };
        Some(self.complain_at.max(since + delay))
    }

    fn parent_named(&mut self, key: &PublicKey) -> Option<&mut Parent> {
        self.parent.as_mut().filter(|parent| parent.key == *key)
    }

    fn involves(&self, key: &PublicKey) -> bool {
        self.parent.as_ref().is_some_and(|parent| parent.key == *key)
            || self.search.as_ref().is_some_and(|search| search.asked.contains(key))
    }
}

/// What a follower's own state means for its parents.
#[derive(Clone, Copy, Default)]
pub(crate) struct Own {
    /// Nobody can call it, or all its children have found it slow. So it would waste a high place.
    pub has_no_place: bool,
    pub has_children: bool,
}

#[derive(Default)]
pub(crate) struct Parents {
    feeds: [Feed; STRIPES as usize],
    shunned: Shunned,
    /// When the last new chunk came, whether a silence after it is still to be acted on, and a moving average of the pauses.
    fed_at: u64,
    is_fed: bool,
    usual_pause: u64,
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

    /// What this node is in a stripe.
    pub fn part(&self, me: &PublicKey, stripe: Stripe) -> Part {
        match self.own {
            _ if stripe != home_stripe(me) => Part::Leaf,
            Own { has_children: true, .. } => Part::Feeder,
            Own { has_no_place: false, .. } => Part::Reserve,
            Own { .. } => Part::Leaf,
        }
    }

    pub fn lacks_one(&self) -> bool {
        self.feeds.iter().any(|feed| feed.parent.is_none())
    }

    pub fn depth(&self) -> usize {
        self.all().map(|parent| parent.path.len()).max().unwrap_or(0)
    }

    /// The followers from below the gateway down to this node, if it can feed the stripe.
    pub fn path_through(&self, me: PublicKey, stripe: Stripe) -> Option<Vec<PublicKey>> {
        self.path(stripe).filter(|_| stripe == home_stripe(&me)).map(|above| [above, &[me]].concat())
    }

    /// The followers above this one in a stripe, if it has a parent there.
    pub fn path(&self, stripe: Stripe) -> Option<&[PublicKey]> {
        self.feeds[usize::from(stripe)].parent.as_ref().map(|parent| &parent.path[..])
    }

    /// Whether `key` is a parent or has been asked to be one.
    pub fn expects(&self, key: &PublicKey) -> bool {
        self.feeds.iter().any(|feed| feed.involves(key))
    }

    /// Notes a sign of life.
    pub fn heard(&mut self, now: u64, key: &PublicKey) {
        self.feeds.iter_mut().filter_map(|feed| feed.parent_named(key)).for_each(|parent| parent.hear(now));
    }

    /// Scores the parent of `stripe` on a new chunk, which it or a lender has brought first.
    ///
    /// A follower that is behind gets its chunks in bursts. So a silence after one that `is_old` is no sign of a stall.
    pub fn score(&mut self, now: u64, stripe: Stripe, was_first: bool, is_old: bool) {
        let pause = (now - std::mem::replace(&mut self.fed_at, now)).min(PROBE);
        self.is_fed = !is_old || crate::tw(32);
        self.usual_pause = (15 * self.usual_pause + pause) / 16;
        let feed = &mut self.feeds[usize::from(stripe)];
        feed.stalled_since = None;
        // This node may have been the one that stood still.
        feed.search.take_if(|search| was_first && search.aim == Aim::Complain);
        if let Some(parent) = feed.parent.as_mut().filter(|parent| parent.since < now) {
            parent.lateness = parent.lateness * 4 / 5 + if was_first { 0 } else { STRIKE };
            parent.has_delivered |= was_first;
        }
    }

    fn silent_at(&self, io: &Io) -> Option<u64> {
        self.is_fed.then(|| self.fed_at + SILENCE.max(SILENT_PAUSES * self.usual_pause) + io.read_delay)
    }

    /// Notes that neither the parent nor the lenders bring a stripe. Call it for as long as that lasts.
    pub fn complain(&mut self, now: u64, stripe: Stripe) {
        let feed = &mut self.feeds[usize::from(stripe)];
        feed.stalled_since.get_or_insert(now);
        feed.is_reported = true;
    }

    /// Acts on the stalls that are due.
    fn act_on_stalls(&mut self, io: &mut Io, taken: Position) {
        if self.silent_at(io).is_some_and(|at| at <= io.now) {
            self.is_fed = false;
            let is_below_top = |stripe: &Stripe| self.path(*stripe).is_some_and(|path| path.len() == 1);
            Vec::from_iter((0..STRIPES).filter(is_below_top))
                .into_iter()
                .for_each(|stripe| self.complain(io.now, stripe));
        }
        for stripe in 0..STRIPES {
            let (part, feed) = (self.part(&io.me, stripe), &mut self.feeds[usize::from(stripe)]);
            if feed.complaint_at(part != Part::Leaf).is_none_or(|at| at > io.now) {
                continue;
            }
            (feed.is_reported, feed.complain_at) = (false, io.now + PROBE);
            if let Some(parent) = feed.parent.as_mut().filter(|parent| Some(parent.heard) < feed.stalled_since) {
                parent.doubted_at = parent.doubted_at.min(io.now);
            }
            match feed.parent.as_ref().map(|parent| (parent.key, parent.path.len())) {
                // Its gateway then knows that it is no use at the top.
                Some((gateway, 0)) => io.tell(gateway, Message::Join { stripe, part, stalled_at: Some(taken) }),
                Some((_, 2..)) | None if part == Part::Leaf => {}
                _ => {
                    let aim = feed.search.take().map(|search| search.aim).filter(|aim| *aim == Aim::Replace);
                    feed.search =
                        Some(Search { aim: aim.unwrap_or(Aim::Complain), complains: true, ..Search::default() });
                }
            }
        }
    }

    pub fn accepted(
        &mut self,
        io: &mut Io,
        gateways: &Gateways,
        from: PublicKey,
        stripe: Stripe,
        mut path: Vec<PublicKey>,
    ) {
        // A follower that passed for a gateway would keep its child from ever looking for a higher place.
        path.extend((path.is_empty() && !gateways.contains(&from)).then_some(from));
        let feed = &mut self.feeds[usize::from(stripe)];
        // A follower that relays this stripe adds itself to the path, and must not be fed from below itself.
        let sound = stripe != home_stripe(&io.me) || (path.len() < MAX_PATH && !path.contains(&io.me));
        if let Some(parent) = feed.parent_named(&from) {
            if sound {
                if path.len() > parent.path.len() {
                    (parent.climb_at, parent.climb_every) = (io.in_about(*CLIMB.start()), *CLIMB.start());
                }
                parent.path = path;
                return parent.hear(io.now);
            }
            feed.parent = None;
            self.shunned.insert(from, io.now + SHUN);
        }
        let higher = feed.parent.as_ref().is_none_or(|parent| path.len() < parent.path.len());
        let wanted = feed
            .search
            .as_ref()
            .is_some_and(|search| search.asked.contains(&from) && (higher || search.aim != Aim::Climb));
        if !(sound && wanted) {
            return io.tell(from, Message::Leave { stripe, was_late: false });
        }
        let now = io.now;
        let new = Parent {
            key: from,
            path,
            since: now,
            heard: now,
            doubted_at: now + QUIET,
            lateness: 0,
            has_delivered: false,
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
        // After a complaint the new parent has something to send at once.
        feed.is_reported = feed.search.take().is_some_and(|search| search.complains);
        (feed.stalled_since, feed.complain_at) = (feed.is_reported.then_some(now + SILENCE), 0);
        io.stats.parent_changes += 1;
    }

    pub fn refused(&mut self, io: &mut Io, from: PublicKey, stripe: Stripe, mut leads: Vec<Contact>) {
        let feed = &mut self.feeds[usize::from(stripe)];
        if feed.parent_named(&from).is_some() {
            (feed.parent, feed.search) = (None, Some(Search { asked: vec![from], ..Search::default() }));
        }
        let Some(search) = feed.search.as_mut().filter(|search| search.asked.contains(&from)) else { return };
        // The gateway has no more of the log either.
        if leads.is_empty() && std::mem::take(&mut search.complains) && search.aim == Aim::Complain {
            return feed.search = None;
        }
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

    /// Asks quiet parents for a sign of life, and starts and stops searches.
    pub fn review(&mut self, io: &mut Io) {
        self.shunned.expire(io.now);
        for stripe in 0..STRIPES {
            let part = self.part(&io.me, stripe);
            let feed = &mut self.feeds[usize::from(stripe)];
            feed.parent.take_if(|parent| io.read_until() >= parent.heard + GONE);
            if let Some(parent) = &feed.parent
                && io.now >= feed.probe_at
                && io.read_until() >= parent.doubted_at
            {
                feed.probe_at = io.now + PROBE + io.read_delay;
                io.tell(parent.key, Message::Join { stripe, part, stalled_at: None });
            }
            let high_enough = if part == Part::Leaf { DEEP } else { 1 };
            match feed.parent.as_mut().filter(|parent| !parent.is_failing(io.read_until())) {
                None => feed.search.get_or_insert_default().aim = Aim::Replace,
                Some(parent)
                    if io.now >= parent.climb_at && parent.path.len() >= high_enough && feed.search.is_none() =>
                {
                    parent.climb_every = (2 * parent.climb_every).min(*CLIMB.end());
                    parent.climb_at = io.in_about(parent.climb_every);
                    feed.search = Some(Search { aim: Aim::Climb, ..Search::default() });
                }
                Some(_) => drop(feed.search.take_if(|search| search.aim == Aim::Replace)),
            }
        }
    }

    /// When [`Parents::search`] next has something to do.
    pub fn deadline(&self, io: &Io) -> Option<u64> {
        let searches = self.feeds.iter().filter_map(|feed| Some(feed.search.as_ref()?.next_at));
        let stalls = (0..)
            .zip(&self.feeds)
            .filter_map(|(stripe, feed)| feed.complaint_at(self.part(&io.me, stripe) != Part::Leaf));
        searches.chain(stalls).chain(self.silent_at(io)).min()
    }

    /// Takes the next step of each search that is due. The node's log ends at `taken`.
    pub fn search(&mut self, io: &mut Io, gateways: &Gateways, sample: &Sample, taken: Position) {
        self.act_on_stalls(io, taken);
        for stripe in 0..STRIPES {
            let at = usize::from(stripe);
            let Some(mut search) = self.feeds[at].search.take_if(|search| search.next_at <= io.now) else { continue };
            let most_tries = match search.aim {
                Aim::Replace => usize::MAX,
                // Each try goes at most one level down, so further ones could not gain.
                Aim::Climb => self.path(stripe).map_or(0, <[_]>::len),
                Aim::Complain => COMPLAINT_TRIES,
            };
            if search.tries >= most_tries {
                continue;
            }
            if let Some(key) = self.next_to_ask(io, stripe, &mut search, gateways, sample) {
                search.asked.push(key);
                // Followers have a few more places for those that find none.
                let is_homeless = search.aim == Aim::Replace && search.tries >= EAGER_TRIES;
                let presses = search.complains || (is_homeless && !gateways.contains(&key));
                let stalled_at = presses.then_some(taken);
                io.tell(key, Message::Join { stripe, part: self.part(&io.me, stripe), stalled_at });
            }
            search.tries += 1;
            search.asked.drain(..search.asked.len().saturating_sub(6));
            search.next_at = io.now + io.read_delay + if search.tries < EAGER_TRIES { PATIENCE } else { SLOW_TRY };
            self.feeds[at].search = Some(search);
        }
    }

    fn next_to_ask(
        &self,
        io: &mut Io,
        stripe: Stripe,
        search: &mut Search,
        entries: &Gateways,
        sample: &Sample,
    ) -> Option<PublicKey> {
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
        // Gateways give the highest places. Known followers are the way in when the gateways cannot be reached, unless
        // they have nothing to lend either: a tree whose top moved below them would be left without one.
        let relays = sample.followers().filter(|known| home_stripe(&known.key) == stripe && fit(&known.key));
        if search.tries >= 3
            && search.tries % 2 == 1
            && search.aim == Aim::Replace
            && (self.feeds[usize::from(stripe)].stalled_since.is_none() || self.fed_at == 0)
            && let Some(known) = relays.choose(&mut io.rng)
        {
            return Some(io.dial(known));
        }
        let feeders = &entries.feeders()[usize::from(stripe)];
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

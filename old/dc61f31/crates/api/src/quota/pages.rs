//! Room for pages, which stay in memory for as long as their readers' lines take.
//!
//! Any number of slow readers would fill it. So a client that has shown itself slow takes turns with its like in a smaller room.
//! A crowd shows that only once it has its first pages, so those that stay unread for too long make way for other readers.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
    time::Duration,
};

use tidewater_client::wire::RpcError;
use tokio::time::Instant;

use super::{
    LARGE_BYTES, Lease, MODEST_BYTES, Quota, Resource,
    usage::{HEAVY, HOARDED, UNPRESSED, WHOLE},
};
use crate::connections::Connection;

/// A client that holds a page for this long is slow. At the public read rate, those who take less cannot fill the room.
const PROMPT: Duration = Duration::from_millis(500);
/// It counts as slow for this long after its last such page, or its last wait for room.
const SLOW_FOR: Duration = Duration::from_secs(60);

/// The pages that untrusted clients hold.
pub(super) struct Unread {
    /// By the client's number, and then oldest first.
    pages: BTreeMap<(u64, u64), Page>,
    last_number: u64,
    stall: Duration,
}

struct Page {
    since: Instant,
    bytes: u64,
    connection: Weak<Connection>,
}

impl Unread {
    pub fn new(stall: Duration) -> Unread {
        Unread { pages: BTreeMap::new(), last_number: 0, stall }
    }

    /// Closes the connections whose pages have waited longest, as far as those are overdue and hold what is `lacking`.
    fn make_room(&mut self, mut lacking: u64) {
        let now = Instant::now();
        let overdue = self.pages.iter().filter(|(_, page)| now - page.since >= self.stall);
        let mut overdue = Vec::from_iter(overdue.map(|(key, page)| (page.since, page.bytes, *key)));
        if overdue.iter().map(|(_, bytes, _)| bytes).sum::<u64>() < lacking {
            return;
        }
        overdue.sort_unstable();
        // They stay listed until they are gone, so that a second call meanwhile picks the same.
        for (_, bytes, key) in overdue {
            if lacking == 0 {
                break;
            }
            lacking = lacking.saturating_sub(bytes);
            self.pages[&key].connection.upgrade().inspect(|connection| connection.displace());
        }
    }
}

/// Lists a page as unread until it is dropped.
pub(super) struct Listing {
    quota: Arc<Quota>,
    number: u64,
}

impl Drop for Listing {
    fn drop(&mut self) {
        let page = self.quota.unread.lock().unwrap().pages.remove(&(self.quota.number, self.number));
        if page.is_some_and(|page| page.since.elapsed() >= PROMPT) {
            self.quota.mark_slow();
        }
    }
}

impl Quota {
    /// Room for a page that leaves by `connection`.
    pub fn lease_page(self: &Arc<Quota>, bytes: usize, connection: &Arc<Connection>) -> Result<Lease, RpcError> {
        let mut lease = self.find_room(bytes as u64)?;
        if !self.trusted {
            let unread = &mut *self.unread.lock().unwrap();
            unread.last_number += 1;
            let page = Page { since: Instant::now(), bytes: bytes as u64, connection: Arc::downgrade(connection) };
            unread.pages.insert((self.number, unread.last_number), page);
            lease.pages.push(Listing { quota: self.clone(), number: unread.last_number });
        }
        Ok(lease)
    }

    /// Fails if a page of about `bytes` would find no room, so that it need not be made.
    pub fn expect_room(self: &Arc<Quota>, bytes: u64) -> Result<(), RpcError> {
        let [own, total] = [&self.own, &self.total].map(|usage| usage.part(Resource::BufferBytes, WHOLE / 4));
        self.find_room(bytes.min(own).min(total)).map(drop)
    }

    /// Readers wait for room, so pages stop short of where the clients that hold most are cut off.
    fn find_room(self: &Arc<Quota>, bytes: u64) -> Result<Lease, RpcError> {
        let is_slow = self.is_slow();
        let parts = match bytes {
            _ if is_slow && bytes > LARGE_BYTES => HOARDED,
            ..=MODEST_BYTES => UNPRESSED,
            _ => HEAVY,
        };
        self.lease_unpressed(bytes as usize, parts).inspect_err(|_| {
            if is_slow {
                self.mark_slow();
            } else if !self.trusted && !self.is_heavy(Resource::BufferBytes) {
                let wanted = self.total.used(Resource::BufferBytes) + bytes;
                let lacking = wanted.saturating_sub(self.total.part(Resource::BufferBytes, parts));
                self.unread.lock().unwrap().make_room(lacking);
            }
        })
    }

    /// How much of a `full` page a subscription reads at once. It holds two, so smaller ones give more subscribers a turn.
    pub fn page_bytes(&self, full: usize) -> usize {
        let is_crowded = self.total.used(Resource::BufferBytes) > self.total.part(Resource::BufferBytes, WHOLE / 8);
        if is_crowded && !self.trusted { full / 16 } else { full }
    }

    pub(super) fn is_slow(&self) -> bool {
        let (unread, now) = (self.unread.lock().unwrap(), Instant::now());
        let oldest = unread.pages.range((self.number, 0)..=(self.number, u64::MAX)).next();
        oldest.is_some_and(|(_, page)| now - page.since >= PROMPT) || Some(now) < *self.slow_until.lock().unwrap()
    }

    fn mark_slow(&self) {
        *self.slow_until.lock().unwrap() = Some(Instant::now() + SLOW_FOR);
    }
}

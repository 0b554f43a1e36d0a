//! Fetching each piece once, and ahead of whoever reads in order.

use std::{
    collections::VecDeque,
    sync::{Arc, Weak},
    time::Duration,
};

use parking_lot::Mutex;
use tidewater_rules::Header;
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};
use tokio_util::task::AbortOnDropHandle;

use crate::{Client, Cursor, Error, Page, wire::PAGES_AHEAD};

/// A reader has no more pages on their way than would take this long one by one, so a slow line carries one.
const AHEAD_TIME: Duration = Duration::from_secs(2);
/// For all readers together.
const MAX_UNASKED: usize = 2 * PAGES_AHEAD;
/// How long a page is kept after it has come.
const LIFE: Duration = Duration::from_secs(10);

/// Verified pages. It keeps those that were asked for last, and those that are likely to be next.
pub struct PageCache {
    client: Client,
    max_asked: usize,
    slots: Arc<Slots>,
}

/// The one that was used last comes first.
type Slots = Mutex<VecDeque<Slot>>;

struct Slot {
    cursor: Cursor,
    fetch: Arc<Fetch>,
    is_asked: bool,
    /// How far its reader has read ahead.
    depth: usize,
}

struct Fetch {
    outcome: watch::Receiver<Option<(Outcome, Duration)>>,
    _task: AbortOnDropHandle<()>,
}

type Outcome = Result<Option<Arc<Page>>, Error>;

impl Slot {
    fn outcome(&self) -> Option<Outcome> {
        self.fetch.outcome.borrow().as_ref().map(|(outcome, _)| outcome.clone())
    }

    fn page(&self) -> Option<Arc<Page>> {
        self.outcome()?.ok()?
    }

    fn serves(&self, cursor: Cursor) -> bool {
        match self.outcome() {
            None => self.cursor == cursor,
            Some(Ok(Some(page))) => self.cursor == cursor || page.holds(cursor),
            Some(_) => false,
        }
    }
}

impl PageCache {
    pub fn new(client: Client, max_asked: usize) -> PageCache {
        PageCache { client, max_asked, slots: Arc::default() }
    }

    pub fn client(&self) -> &Client {
        &self.client
    }

    /// Whether that page is here or on its way.
    pub fn has(&self, cursor: Cursor) -> bool {
        self.slots.lock().iter().any(|slot| slot.serves(cursor))
    }

    /// As [`Client::read`].
    pub async fn read(&self, cursor: Cursor) -> Result<Option<Page>, Error> {
        Ok(self.whole(cursor).await?.map(|(page, _)| page.from(cursor)))
    }

    /// The same, and reads ahead if `cursor` follows a page that has just been read.
    pub async fn read_on(&self, cursor: Cursor) -> Result<Option<Page>, Error> {
        let precedes = |slot: &&Slot| slot.is_asked && slot.page().is_some_and(|page| page.is_followed_by(cursor));
        let before = self.slots.lock().iter().find(precedes).map(|slot| slot.depth);
        let Some((page, took)) = self.whole(cursor).await? else { return Ok(None) };
        if let Some(before) = before {
            let depth = (2 * before).min(AHEAD_TIME.div_duration_f64(took) as usize).clamp(1, PAGES_AHEAD);
            self.read_ahead(cursor, &page, depth);
        }
        Ok(Some(page.from(cursor)))
    }

    /// A whole piece, and how long it took to come.
    async fn whole(&self, cursor: Cursor) -> Result<Option<(Arc<Page>, Duration)>, Error> {
        let mut has_waited = false;
        loop {
            let (fetch, is_new) = self.ask(cursor);
            let outcome = fetch.outcome.clone().wait_for(Option::is_some).await.ok().and_then(|it| it.clone());
            let (page, took) = outcome.ok_or_else(|| Error::Unavailable("this node is stopping".into()))?;
            let page = page?;
            // A call that began before this one may have missed a block.
            if page.is_some() || is_new || std::mem::replace(&mut has_waited, true) {
                return Ok(page.map(|page| (page, took)));
            }
        }
    }

    fn ask(&self, cursor: Cursor) -> (Arc<Fetch>, bool) {
        let mut slots = self.slots.lock();
        let found = slots.iter().position(|slot| slot.serves(cursor)).and_then(|at| slots.remove(at));
        let (is_new, slot) = (found.is_none(), found.unwrap_or_else(|| self.begin(cursor)));
        let (fetch, mut asked) = (slot.fetch.clone(), 0);
        slots.push_front(Slot { is_asked: true, ..slot });
        slots.retain(|slot| {
            asked += usize::from(slot.is_asked);
            !slot.is_asked || asked <= self.max_asked
        });
        (fetch, is_new)
    }

    fn read_ahead(&self, cursor: Cursor, page: &Page, depth: usize) {
        let mut slots = self.slots.lock();
        slots.iter_mut().filter(|slot| slot.serves(cursor)).for_each(|slot| slot.depth = depth);
        for next in page.cursors_ahead(cursor).into_iter().take(depth) {
            let has_room = slots.iter().filter(|slot| !slot.is_asked).count() < MAX_UNASKED;
            if has_room && !slots.iter().any(|slot| slot.cursor == next || slot.serves(next)) {
                slots.push_back(self.begin(next));
            }
        }
    }

    fn begin(&self, cursor: Cursor) -> Slot {
        let (client, slots, (report, outcome)) =
            (self.client.clone(), Arc::downgrade(&self.slots), watch::channel(None));
        let own = outcome.clone();
        let task = tokio::spawn(async move {
            let (began, page) = (Instant::now(), client.read_piece(cursor).await);
            report.send_replace(Some((page.map(|page| page.map(Arc::new)), began.elapsed())));
            sleep(LIFE).await;
            if let Some(slots) = Weak::upgrade(&slots) {
                slots.lock().retain(|slot| !slot.fetch.outcome.same_channel(&own));
            }
        });
        Slot { cursor, fetch: Fetch { outcome, _task: AbortOnDropHandle::new(task) }.into(), is_asked: false, depth: 0 }
    }
}

/// Reads the settled log in order, with no gap and no repeat. After `None` or an error it can be asked again.
pub struct Pages {
    cache: PageCache,
    cursor: Cursor,
    last: Option<Header>,
}

impl Client {
    /// The pages from `cursor` on.
    pub fn pages(&self, cursor: Cursor) -> Pages {
        Pages { cache: PageCache::new(self.clone(), 1), cursor, last: None }
    }
}

impl Pages {
    /// `None` at the end of the settled log.
    pub async fn next(&mut self) -> Result<Option<Page>, Error> {
        let Some(page) = self.cache.read_on(self.cursor).await? else { return Ok(None) };
        if self.last.is_some_and(|last| !page.first().follows(&last)) {
            self.cache.slots.lock().clear();
            return Err(Error::Unavailable("a replica left a gap in the settled log".into()));
        }
        (self.cursor, self.last) = (Cursor::after(page.last().position()), Some(*page.last()));
        Ok(Some(page))
    }
}

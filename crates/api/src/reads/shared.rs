//! The pages that were read last, so that many readers of one stretch cost one read.
//!
//! A reader that starts inside a kept page gets the rest of it. So readers that resume at different places all ask for the
//! same page next.

use std::{
    collections::VecDeque,
    sync::{Arc, Mutex, OnceLock},
};

use tidewater_client::wire::Page;
use tidewater_rules::{Level, Position};
use tidewater_store::{Lengths, Log, ReadError, Stretch};

use super::stored_page;
use crate::jsonrpc::to_json;

/// For each kind of page. Readers in fair turns stay within a few pages of each other.
const MAX_BYTES: usize = 16 << 20;
const MAX_PAGES: usize = 128;
/// What a fragment takes beyond its entries, decoded and as JSON.
const FRAGMENT_BYTES: usize = 1 << 10;

/// A page with its JSON, which is written when it is first needed.
pub(crate) struct SharedPage {
    pub page: Page,
    json: OnceLock<Box<[u8]>>,
}

impl SharedPage {
    pub fn new(page: Page) -> Arc<SharedPage> {
        Arc::new(SharedPage { page, json: OnceLock::new() })
    }

    pub fn json(&self) -> &[u8] {
        self.json.get_or_init(|| to_json(&self.page).into())
    }

    /// What is left of it from the fragment of entry `index` on, if it has that.
    fn rest(self: &Arc<Self>, index: u64) -> Option<Arc<SharedPage>> {
        let Page { fragments, backing } = &self.page;
        let first = fragments.partition_point(|part| part.fragment.end_index() <= index);
        (fragments.get(first)?.fragment.first_index <= index).then(|| match first {
            0 => self.clone(),
            _ => SharedPage::new(Page { fragments: fragments[first..].to_vec(), backing: backing.clone() }),
        })
    }
}

/// Values with their sizes, the one that was used last first.
struct Kept<T>(Mutex<VecDeque<(T, usize)>>);

impl<T> Default for Kept<T> {
    fn default() -> Self {
        Kept(Mutex::default())
    }
}

impl<T> Kept<T> {
    fn find<U>(&self, make: impl Fn(&T) -> Option<U>) -> Option<U> {
        let mut kept = self.0.lock().unwrap();
        let (place, found) = kept.iter().enumerate().find_map(|(place, (value, _))| Some((place, make(value)?)))?;
        kept.make_contiguous()[..=place].rotate_right(1);
        Some(found)
    }

    /// It first drops those that are of no more use.
    fn insert(&self, value: T, bytes: usize, is_useful: impl Fn(&T) -> bool) {
        let (mut kept, mut all_bytes) = (self.0.lock().unwrap(), 0);
        kept.retain(|(value, _)| is_useful(value));
        kept.push_front((value, bytes));
        kept.truncate(MAX_PAGES);
        kept.retain(|(_, bytes)| {
            all_bytes += bytes;
            all_bytes <= MAX_BYTES
        });
    }
}

/// All that decides a page, but for where it starts.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Kind {
    level: Level,
    is_settled: bool,
    max_bytes: usize,
}

struct KeptPage {
    kind: Kind,
    /// The log's, just before it was read.
    lengths: Lengths,
    shared: Arc<SharedPage>,
}

impl KeptPage {
    /// Whether the log still has it, and could give no more in its place.
    fn is_current(&self, now: &Lengths) -> bool {
        let level = if self.kind.is_settled { Level::Settled } else { self.kind.level };
        let length = self.lengths.at(level);
        now.rewinds == self.lengths.rewinds && (self.shared.page.end_index() < length || now.at(level) == length)
    }
}

#[derive(Default)]
pub(crate) struct SharedPages {
    by_index: Kept<KeptPage>,
    /// Each with the position from which it was read.
    by_position: Kept<(Position, Stretch)>,
}

impl SharedPages {
    /// The stored page that starts with the fragment of entry `index`.
    pub fn page(&self, log: &Log, index: u64, level: Level, max_bytes: usize) -> Result<Arc<SharedPage>, ReadError> {
        let lengths = log.lengths();
        let kind = Kind { level, is_settled: index < lengths.settled, max_bytes };
        let rest =
            |kept: &KeptPage| (kept.kind == kind && kept.is_current(&lengths)).then(|| kept.shared.rest(index))?;
        if let Some(found) = self.by_index.find(rest) {
            return Ok(found);
        }
        let shared = SharedPage::new(stored_page(log, index, level, max_bytes)?);
        // The JSON has each byte twice more.
        let bytes = shared
            .page
            .fragments
            .iter()
            .map(|part| 3 * part.transactions.bytes().len() + size_of_val(part.transactions.ids()) + FRAGMENT_BYTES)
            .sum();
        self.by_index
            .insert(KeptPage { kind, lengths, shared: shared.clone() }, bytes, |kept| kept.is_current(&lengths));
        Ok(shared)
    }

    /// As [`Log::stretch`], for callers that all give the same `max_bytes`. Only what has settled is kept, since empty
    /// fragments can be replaced with no rewind.
    pub fn stretch(&self, log: &Log, from: Position, max_bytes: usize, least: Level) -> Result<Stretch, ReadError> {
        let rest = |(start, Stretch { fragments, backing }): &(Position, Stretch)| {
            let rest = &fragments[fragments.partition_point(|fragment| fragment.id().position < from)..];
            (*start <= from && !rest.is_empty()).then(|| Stretch { fragments: rest.to_vec(), backing: backing.clone() })
        };
        if let Some(found) = self.by_position.find(rest) {
            return Ok(found);
        }
        let stretch = log.stretch(from, max_bytes, least)?;
        if stretch.backing.level() == Level::Settled {
            let bytes = stretch
                .fragments
                .iter()
                .map(|fragment| fragment.size() + size_of_val(fragment.entries().ids()) + FRAGMENT_BYTES)
                .sum();
            self.by_position.insert((from, stretch.clone()), bytes, |_| true);
        }
        Ok(stretch)
    }
}

//! One copy of the bytes that many simulated nodes keep, such as the relay's shards.

use std::{
    collections::VecDeque,
    hash::BuildHasher,
    sync::{LazyLock, Mutex},
};

use bytes::Bytes;
use foldhash::{HashSet, fast::FixedState};

/// Shorter ones take no more room than their bookkeeping.
const LEAST_BYTES: usize = 256;
/// Real threads seldom want the same table at once.
const TABLES: usize = 64;
/// Together they remember some seconds of the stream, and its copies arrive within a fraction of one.
const TABLE_BYTES: usize = 4 << 20;

static ALL: LazyLock<[Mutex<Table>; TABLES]> = LazyLock::new(|| std::array::from_fn(|_| Mutex::default()));

/// Hashed by its ends alone, which is enough to tell shards apart and spares reading them twice.
#[derive(Clone, PartialEq, Eq)]
struct Entry(Bytes);

impl std::hash::Hash for Entry {
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        (&self.0[..LEAST_BYTES / 2], &self.0[self.0.len() - LEAST_BYTES / 2..]).hash(state);
    }
}

#[derive(Default)]
struct Table {
    known: HashSet<Entry>,
    /// The oldest first.
    order: VecDeque<Entry>,
    bytes: usize,
}

/// Returns equal bytes, so it changes nothing that a node can see.
pub fn intern(bytes: Bytes) -> Bytes {
    if bytes.len() < LEAST_BYTES {
        return bytes;
    }
    let entry = Entry(bytes);
    let mut table = ALL[FixedState::default().hash_one(&entry) as usize % TABLES].lock().unwrap();
    if let Some(known) = table.known.get(&entry) {
        return known.0.clone();
    }
    while table.bytes > TABLE_BYTES
        && let Some(oldest) = table.order.pop_front()
    {
        table.bytes -= oldest.0.len();
        table.known.remove(&oldest);
    }
    table.bytes += entry.0.len();
    table.known.insert(entry.clone());
    table.order.push_back(entry.clone());
    entry.0
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_equal_bytes_are_shared() {
        let with_middle = |middle| intern([[7; 400], [middle; 400], [7; 400]].concat().into());
        let [first, again, other] = [1, 1, 2].map(with_middle);
        assert_eq!(first.as_ptr(), again.as_ptr());
        assert_eq!((first[600], other[600]), (1, 2));
    }
}

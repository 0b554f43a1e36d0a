//! The points of keys that have signed lately. Finding a key's point takes a square root, which is a fifth of a check.

use std::sync::Mutex;

use super::point::AddendRow;

/// They take 3.5 MiB.
const PLACES: usize = 1 << 14;
/// A smaller batch has spare lanes for its keys, and may be a program's only one.
const LEAST_KEYS: usize = 5;

#[derive(Clone)]
struct Sender {
    key: [u8; 32],
    /// The key has come again since another last wanted its place. So keys that sign only once displace few that sign often.
    is_repeated: bool,
    point: AddendRow,
}

/// Each key has one place. Senders can choose theirs, which at worst leaves every key unknown.
///
/// No thread waits for the lock, since its holder may have no core.
#[derive(Default)]
pub struct Senders(Mutex<Vec<Option<Sender>>>);

fn place(key: &[u8; 32]) -> usize {
    usize::from(u16::from_le_bytes([key[0], key[1]])) % PLACES
}

impl Senders {
    /// The point of each key that is known.
    pub fn look_up(&self, keys: &[&[u8; 32]]) -> Vec<Option<AddendRow>> {
        let Some(mut senders) = self.0.try_lock().ok().filter(|_| keys.len() >= LEAST_KEYS) else {
            return vec![None; keys.len()];
        };
        senders.resize(PLACES, None);
        let find = |key: &&[u8; 32]| {
            let sender = senders[place(key)].as_mut().filter(|sender| sender.key == **key)?;
            sender.is_repeated = true;
            Some(sender.point)
        };
        keys.iter().map(find).collect()
    }

    /// Offers keys that were not known, each with the point that it stands for.
    pub fn note<'a>(&self, points: impl Iterator<Item = (&'a [u8; 32], &'a AddendRow)>) {
        let Some(mut senders) = self.0.try_lock().ok().filter(|senders| !senders.is_empty()) else { return };
        for (key, point) in points {
            match &mut senders[place(key)] {
                Some(holder) if holder.is_repeated => holder.is_repeated = false,
                vacancy => *vacancy = Some(Sender { key: *key, is_repeated: false, point: *point }),
            }
        }
    }
}

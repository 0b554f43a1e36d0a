//! Connections or bytes that many addresses share. Each step costs the logarithm of the number of seats.

use std::{
    cmp::Reverse,
    collections::{BTreeSet, HashMap},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::Source;

/// One connection. It has to end, and so give up all its seats, once it has lost one.
pub struct Occupant {
    active_at: Mutex<Instant>,
    displaced: CancellationToken,
}

impl Occupant {
    pub fn new() -> Arc<Occupant> {
        Arc::new(Occupant { active_at: Mutex::new(Instant::now()), displaced: CancellationToken::new() })
    }

    /// Notes that it has made progress.
    pub fn touch(&self) {
        *self.active_at.lock() = Instant::now();
    }

    /// Gives `None` if it loses a seat before `work` is done.
    pub async fn stay<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        self.displaced.run_until_cancelled(work).await
    }

    pub fn is_displaced(&self) -> bool {
        self.displaced.is_cancelled()
    }
}

/// When a seat's occupant was last seen to be active, and the seat's number. The least is the quietest.
type Rank = (Instant, u64);

struct Entry {
    source: Source,
    amount: usize,
    /// A copy of the occupant's time, brought up to date before the seat is taken away.
    active_at: Instant,
    occupant: Arc<Occupant>,
}

#[derive(Default)]
struct Holder {
    held: usize,
    seats: BTreeSet<Rank>,
}

impl Holder {
    fn greed(&self) -> Option<(usize, Reverse<Rank>)> {
        Some((self.held, Reverse(*self.seats.first()?)))
    }
}

/// All strangers, or all members.
#[derive(Default)]
struct Kind {
    all: Holder,
    by_greed: BTreeSet<(usize, Reverse<Rank>)>,
}

#[derive(Default)]
struct Table {
    entries: HashMap<u64, Entry>,
    holders: HashMap<Source, Holder>,
    kinds: [Kind; 2],
}

impl Table {
    fn update(&mut self, source: Source, change: impl Fn(&mut Holder)) {
        let (holder, kind) = (self.holders.entry(source).or_default(), &mut self.kinds[usize::from(source.is_member)]);
        holder.greed().map(|greed| kind.by_greed.remove(&greed));
        change(holder);
        change(&mut kind.all);
        kind.by_greed.extend(holder.greed());
        if holder.seats.is_empty() {
            self.holders.remove(&source);
        }
    }

    fn insert(&mut self, number: u64, mut entry: Entry) {
        entry.active_at = *entry.occupant.active_at.lock();
        self.update(entry.source, |holder| {
            holder.held += entry.amount;
            holder.seats.insert((entry.active_at, number));
        });
        self.entries.insert(number, entry);
    }

    fn remove(&mut self, number: u64) -> Option<Entry> {
        let entry = self.entries.remove(&number)?;
        self.update(entry.source, |holder| {
            holder.held -= entry.amount;
            holder.seats.remove(&(entry.active_at, number));
        });
        Some(entry)
    }
}

/// When it is full, a newcomer gets the seat of a stalled connection, or else the quietest seat of the address that holds most.
/// Members keep up to half of the room against any number of strangers.
#[derive(Clone)]
pub struct Room {
    table: Arc<Mutex<Table>>,
    capacity: usize,
    /// `None` if a newcomer always gets in.
    patience: Option<Duration>,
}

impl Room {
    /// A newcomer always gets in, if need be in place of one from its own address. For what is small or soon made again.
    pub fn open(capacity: usize) -> Room {
        Room { table: Arc::default(), capacity, patience: None }
    }

    /// A newcomer displaces only those who hold more than it would, or have been silent for `patience`. So a crowd of
    /// long transfers gets through one after another.
    pub fn patient(capacity: usize, patience: Duration) -> Room {
        Room { table: Arc::default(), capacity, patience: Some(patience) }
    }

    /// A seat that holds nothing yet.
    pub fn seat(&self, source: Source, occupant: &Arc<Occupant>) -> Seat {
        static LAST: AtomicU64 = AtomicU64::new(0);
        Seat { room: self.clone(), number: LAST.fetch_add(1, Relaxed), source, occupant: occupant.clone() }
    }

    pub fn enter(&self, source: Source, occupant: &Arc<Occupant>, amount: usize) -> Option<Seat> {
        let seat = self.seat(source, occupant);
        seat.grow(amount).then_some(seat)
    }

    /// The seat that has to go, so that `source` can hold `amount` more.
    fn loser(&self, table: &Table, source: Source, amount: usize, now: Instant) -> Option<u64> {
        let [strangers, members] = &table.kinds;
        let is_reserved = members.all.held + if source.is_member { amount } else { 0 } <= self.capacity / 2;
        let kinds = if is_reserved { &[strangers][..] } else { &[strangers, members] };
        let (most, Reverse((_, greediest))) = *kinds.iter().filter_map(|kind| kind.by_greed.last()).max()?;
        let Some(patience) = self.patience else { return Some(greediest) };
        let (active_at, quietest) = *kinds.iter().filter_map(|kind| kind.all.seats.first()).min()?;
        if now >= active_at + patience {
            return Some(quietest);
        }
        let own = table.holders.get(&source).map_or(0, |holder| holder.held) + amount;
        // With a narrower margin, two addresses would take turns to displace each other.
        let is_greedier = most - table.entries[&greediest].amount >= own || most >= 2 * own;
        (is_greedier || is_reserved && source.is_member).then_some(greediest)
    }
}

/// Part of a room, given back when dropped.
pub struct Seat {
    room: Room,
    number: u64,
    source: Source,
    occupant: Arc<Occupant>,
}

impl Seat {
    pub fn source(&self) -> Source {
        self.source
    }

    /// Takes `amount` more, if need be from others. False if that would not be fair.
    #[must_use]
    pub fn grow(&self, amount: usize) -> bool {
        let (table, now) = (&mut *self.room.table.lock(), Instant::now());
        if amount > self.room.capacity || self.occupant.is_displaced() {
            return false;
        }
        while table.kinds.iter().map(|kind| kind.all.held).sum::<usize>() > self.room.capacity - amount {
            let Some(number) = self.room.loser(table, self.source, amount, now) else { return false };
            let entry = table.remove(number).expect("it is ranked");
            let has_moved = entry.active_at < now && entry.active_at < *entry.occupant.active_at.lock();
            if has_moved {
                table.insert(number, entry);
            } else if Arc::ptr_eq(&entry.occupant, &self.occupant) {
                table.insert(number, entry);
                return false;
            } else {
                entry.occupant.displaced.cancel();
            }
        }
        let amount = amount + table.remove(self.number).map_or(0, |entry| entry.amount);
        table.insert(
            self.number,
            Entry { source: self.source, amount, active_at: now, occupant: self.occupant.clone() },
        );
        true
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.room.table.lock().remove(self.number);
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn stranger(n: u32) -> Source {
        Source::stranger(n.to_be_bytes().into())
    }

    fn enter(room: &Room, source: Source, amount: usize) -> Option<Seat> {
        room.enter(source, &Occupant::new(), amount)
    }

    fn lost(seats: &[Seat]) -> Vec<usize> {
        (0..seats.len()).filter(|n| seats[*n].occupant.is_displaced()).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_displaces_only_its_own_and_the_quietest_first() {
        let room = Room::open(4);
        let mut seats = Vec::from([1, 2, 2, 2].map(|n| enter(&room, stranger(n), 1).unwrap()));
        advance(SECOND).await;
        seats[1].occupant.touch();
        seats.extend([2, 3].map(|n| enter(&room, stranger(n), 1).unwrap()));
        assert_eq!(lost(&seats), [2, 3]);
        drop(seats);
        let table = room.table.lock();
        assert!(table.holders.is_empty() && table.entries.is_empty() && table.kinds[0].by_greed.is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn members_keep_half_against_any_number_of_addresses_and_no_more() {
        for room in [Room::open(8), Room::patient(8, SECOND)] {
            let members = [(); 8].map(|()| enter(&room, Source::member([192, 0, 2, 1].into()), 1).unwrap());
            let crowd: Vec<_> = (0..1_000).filter_map(|n| enter(&room, stranger(n), 1)).collect();
            assert_eq!((lost(&members).len(), crowd.len() - lost(&crowd).len()), (4, 4));
            drop(members);
            let _rest: Vec<_> = (1_000..1_004).map(|n| enter(&room, stranger(n), 1).unwrap()).collect();
            assert!(enter(&room, Source::member([192, 0, 2, 2].into()), 4).is_some());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn transfers_that_go_on_are_not_displaced_by_their_equals_and_stalled_ones_are() {
        let room = Room::patient(30, SECOND);
        let seats = [1, 2, 3].map(|n| enter(&room, stranger(n), 10).unwrap());
        assert!(enter(&room, stranger(4), 9).is_none() && enter(&room, stranger(1), 1).is_none());
        advance(SECOND).await;
        [0, 2].into_iter().for_each(|n| seats[n].occupant.touch());
        let _newcomer = enter(&room, stranger(1), 10).unwrap();
        assert_eq!(lost(&seats), [1]);
        assert!(!seats[1].grow(1) && enter(&room, stranger(4), 10).is_some());
        assert_eq!(lost(&seats), [0, 1]);
    }
}

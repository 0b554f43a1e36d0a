//! How far an archive reaches, or how much has left a disk.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use futures_util::future::try_join_all;
use tidewater_ledger_client::wire::Request;
use tidewater_rules::{Hash, LedgerStatement, Position, Slot, encode};

use super::{
    Setup, Stores,
    read::{Object, Sent, read, record},
    watched::Condition,
};
use crate::files::{Extent, Key, Record};

/// The files of the blocks up to one. It says all that a replica needs to go on from there without them.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Mark {
    pub height: u64,
    pub hash: Hash,
    pub tip: Position,
    pub settled: u64,
    /// The last epoch that no proof and no claim can need, and the slot after it. Later ones stay on the disks.
    pub epoch: u64,
    pub epochs_end: Slot,
}

impl Mark {
    pub fn genesis(chain: Hash) -> Mark {
        Mark { height: 0, hash: chain, tip: Position::default(), settled: 0, epoch: 0, epochs_end: Slot(0) }
    }

    pub fn extent(&self) -> Extent {
        Extent { height: self.height, epoch: self.epoch, tip: self.tip }
    }

    pub fn has(&self, key: Key) -> bool {
        self.extent().has(key)
    }

    /// Whether the answer lies in its files.
    pub fn answers(&self, request: &Request) -> bool {
        match *request {
            Request::Read(cursor) | Request::BlockFor(cursor) => cursor.is_within(self.tip, self.settled),
            Request::Block(height) | Request::Messages(height) => height <= self.height,
            Request::Epoch(number) => number <= self.epoch,
            Request::EpochAt(slot) => slot < self.epochs_end,
            _ => false,
        }
    }

    /// The mark of a later block. If the epochs cannot be read, no more of them go with it.
    pub(super) async fn next(&self, stores: &impl Stores, record: &Record) -> Mark {
        let block = record.block();
        let spent = stores.last_spent_epoch(block.tip.position.slot).await;
        let spent = spent.filter(|(epoch, _)| (self.epoch..=record.head.epoch).contains(epoch));
        let (epoch, epochs_end) = spent.unwrap_or((self.epoch, self.epochs_end));
        let (height, tip, settled) = (block.height, block.tip.position, block.settled);
        Mark { height, hash: block.hash(), tip, settled, epoch, epochs_end }
    }

    /// Whether it is of this ledger, if that can be told. A second ledger with this genesis signs with the same keys.
    pub(super) async fn is_ours(&self, stores: &impl Stores) -> Option<bool> {
        let newest = stores.newest().filter(|newest| newest.block().height >= self.height)?;
        if newest.block().height == self.height {
            return Some(newest.block().hash() == self.hash);
        }
        // Its own block might come from the archive that is in question.
        Some(record(stores, self.height + 1).await.ok()?.block().parent == self.hash)
    }
}

/// An archive's marks. Each replica writes one of its own.
///
/// They count only beside the one that follows theirs, which the first round leaves. An archive can be emptied just as a mark
/// is written, and that one would vouch for files that are gone.
pub struct Marks {
    pub highest: Mark,
    /// The first replica that has left the highest.
    copier: usize,
    unreadable: Vec<usize>,
}

/// Fails only if the archive is down.
pub async fn read_marks(stores: &impl Stores, archive: usize) -> io::Result<Marks> {
    let Setup { chain, replicas, .. } = stores.history().setup;
    let objects = try_join_all((0..=replicas).map(|place| read(stores, archive, Key::Mark(place)))).await?;
    let watched = stores.history().watched(archive);
    let mut marks = Marks { highest: Mark::genesis(chain), copier: 0, unreadable: Vec::new() };
    if matches!(objects[replicas], Object::Missing) {
        return Ok(marks);
    }
    for (place, object) in objects.into_iter().enumerate() {
        let mark = match object {
            Object::Found(bytes) => Mark::try_from_slice(&bytes).ok(),
            Object::Missing => None,
            Object::Unreadable(_) => {
                marks.unreadable.push(place);
                // The other marks may be years old, and all since then would be read again.
                (watched.is_up() && place == watched.copier).then_some(watched.mark)
            }
        };
        if let Some(mark) = mark.filter(|mark| place < replicas && mark.height > marks.highest.height) {
            (marks.highest, marks.copier) = (mark, place);
        }
    }
    Ok(marks)
}

/// Finds out what condition an archive is in. Gives its highest mark, and the replica that has left it.
pub async fn refresh(stores: &impl Stores, archive: usize) -> io::Result<(usize, Mark)> {
    let Setup { me, replicas, .. } = stores.history().setup;
    let Marks { highest, copier, unreadable } = read_marks(stores, archive).await?;
    let judge = |is_ours| if is_ours == Some(false) { Condition::Foreign } else { Condition::Up };
    let condition = match stores.newest() {
        _ if highest.height == 0 => Condition::Up,
        None => Condition::Unknown,
        // A replica whose disk is full stays behind the mark until it has pruned.
        Some(own) if own.block().height < highest.height => {
            let theirs = stores.get(archive, Key::Block(own.block().height)).await.ok().flatten();
            let theirs = theirs.and_then(|bytes| Record::try_from_slice(&bytes).ok());
            judge(theirs.map(|theirs| theirs.block() == own.block()))
        }
        Some(_) => judge(highest.is_ours(stores).await),
    };
    {
        let mut watched = stores.history().watched(archive);
        watched.note_condition(condition);
        watched.require_up()?;
        watched.note_mark(copier, highest);
    }
    for place in unreadable.into_iter().filter(|place| highest.height > 0 && [me, replicas].contains(place)) {
        // Nothing depends on this, and the next call tries again.
        stores.put(archive, Key::Mark(place), encode(&highest).into()).await.ok();
    }
    Ok((copier, highest))
}

/// Leaves `next` in an archive, which has been given the blocks since `before`.
pub async fn leave(stores: &impl Stores, archive: usize, before: Mark, next: Mark) -> io::Result<()> {
    let Setup { me, replicas, .. } = stores.history().setup;
    let places = match read_marks(stores, archive).await?.highest.height {
        found if found < before.height => return Err(stores.history().watched(archive).error("its files have gone")),
        0 => 0..=replicas,
        _ => me..=me,
    };
    for place in places {
        stores.put(archive, Key::Mark(place), encode(&next).into()).await?;
    }
    // A mark that does not come back would have the same round copied without end.
    if !matches!(Sent::new(Key::Mark(me), &encode(&next)).read_back(stores, archive).await?, Object::Found(_)) {
        return Err(stores.history().watched(archive).error("its mark does not come back as it was written"));
    }
    stores.history().watched(archive).note_mark(me, next);
    Ok(())
}

//! Reading the settled log from the ledger alone.

use std::{io, sync::Arc};

use borsh::BorshDeserialize;
use bytes::Bytes;
use tidewater_rules::{
    Backing, Certificate, Hash, Header, Position, Promise, Schedule, Segment, SignedBlock, Slot, Verify, merkle::Tree,
};
use tokio::task::spawn_blocking;

use crate::{
    Client, Cursor, Error,
    client::{Route, unexpected},
    link::invalid,
    wire::{PageHead, Request, Response},
};

/// How many epochs a client keeps for checking pages.
const MAX_CACHED_EPOCHS: usize = 64;

/// Consecutive settled fragments of one block, verified from the genesis.
#[derive(Clone, Debug)]
pub struct Page {
    pub block: Arc<SignedBlock>,
    /// It starts with the fragment that was asked for. The last page of each batch ends on its checkpoint.
    pub segment: Segment,
    offset: usize,
    tree: Arc<Tree>,
    ahead: Vec<(Position, u64)>,
}

impl Page {
    /// Checks that the block settles these fragments, but no signature.
    fn decode(head: PageHead, body: &[u8], cursor: Cursor) -> io::Result<Page> {
        let (segment, block) = (Segment::try_from_slice(body)?, head.block);
        let leaves: Vec<Hash> = segment.fragments.iter().map(|fragment| fragment.id().hash).collect();
        let tree = Tree::from_run(block.value.fragment_count as usize, head.offset as usize, &leaves, &head.path);
        let tree = tree.filter(|tree| tree.root() == block.value.fragments_root);
        let tree = tree.ok_or_else(|| invalid("the block does not settle the page"))?;
        let (first, last) = segment.fragments.first().zip(segment.fragments.last()).ok_or_else(unexpected)?;
        let is_above = matches!(cursor, Cursor::Index(index) if first.header().first_index > index);
        if is_above || !cursor.is_within(last.id().position, last.header().end_index()) {
            return Err(unexpected());
        }
        Ok(Page { block, segment, offset: head.offset as usize, tree: tree.into(), ahead: head.ahead })
    }

    /// What is left from `cursor` on, which is not beyond it.
    pub(crate) fn from(&self, cursor: Cursor) -> Page {
        let mut page = self.clone();
        let Segment { fragments, certificates } = &mut page.segment;
        let before = fragments.partition_point(|f| !cursor.is_within(f.id().position, f.header().end_index()));
        fragments.drain(..before);
        certificates.retain(|certificate| certificate.position() >= fragments[0].id().position);
        Page { offset: page.offset + before, ..page }
    }

    pub(crate) fn holds(&self, cursor: Cursor) -> bool {
        match cursor {
            Cursor::Index(index) => (self.first().first_index..self.last().end_index()).contains(&index),
            Cursor::At(position) => (self.first().position()..=self.last().position()).contains(&position),
        }
    }

    pub(crate) fn is_followed_by(&self, cursor: Cursor) -> bool {
        self.cursors_ahead(cursor)[0] == cursor
    }

    /// What a reader with cursors of this kind asks for next, as far as the replica has said.
    pub(crate) fn cursors_ahead(&self, kind: Cursor) -> Vec<Cursor> {
        let ends = [(self.last().position(), self.last().end_index())].into_iter().chain(self.ahead.iter().copied());
        let after =
            |(last, length)| if let Cursor::Index(_) = kind { Cursor::Index(length) } else { Cursor::after(last) };
        let mut cursors = Vec::from_iter(ends.map(after));
        cursors.dedup();
        cursors
    }

    pub fn first(&self) -> &Header {
        self.segment.fragments[0].header()
    }

    pub fn last(&self) -> &Header {
        self.segment.fragments[self.segment.fragments.len() - 1].header()
    }

    /// The checkpoint on its last fragment, if it has one.
    pub fn checkpoint(&self) -> Option<&Arc<Certificate>> {
        self.segment.certificates.last().filter(|last| last.is_checkpoint() && last.header.header == *self.last())
    }

    /// The evidence that the fragment at this place in [`Page::segment`] is settled.
    pub fn backing(&self, fragment: usize) -> Backing {
        let offset = self.offset + fragment;
        Backing::Block { block: self.block.clone(), offset: offset as u32, path: self.tree.path(offset..offset + 1) }
    }

    /// The settled promise for an entry, if the page has it.
    pub fn promise(&self, index: u64) -> Option<Promise> {
        let at = self.segment.fragments.partition_point(|fragment| fragment.header().end_index() <= index);
        let fragment = self.segment.fragments.get(at)?;
        let offset = index.checked_sub(fragment.header().first_index)? as usize;
        let (id, path) = (fragment.entries().ids()[offset], fragment.tree().path(offset..offset + 1));
        Some(Promise { id, index, fragment: *fragment.header(), path, backing: self.backing(at) })
    }
}

impl Client {
    /// The page that starts at `cursor`, or `None` past the end of the settled log.
    ///
    /// For [`Cursor::At`], that nothing was skipped shows only in the first fragment's parent.
    pub async fn read(&self, cursor: Cursor) -> Result<Option<Page>, Error> {
        Ok(self.read_piece(cursor).await?.map(|piece| piece.from(cursor)))
    }

    /// The same with all of the piece's fragments.
    pub(crate) async fn read_piece(&self, cursor: Cursor) -> Result<Option<Page>, Error> {
        let mut attempts = self.attempts(Route::Any).await?;
        loop {
            let page = match attempts.ask(&Request::Read(cursor), &[]).await? {
                (Response::Page(head), body) => self.check(head, body, cursor).await,
                (Response::Missing, _) => return Ok(None),
                _ => Err(unexpected()),
            };
            match page {
                Ok(page) => return Ok(Some(page)),
                // Without the epoch that checks it, the page is as good as lost.
                Err(error) => match error.downcast() {
                    Ok(lost @ Error::Lost(_)) => return Err(lost),
                    other => attempts.failed(other.map_or_else(|error| error, io::Error::other)).await?,
                },
            }
        }
    }

    /// The settled promise for an entry.
    pub async fn promise(&self, index: u64) -> Result<Option<Promise>, Error> {
        Ok(self.read(Cursor::Index(index)).await?.and_then(|page| page.promise(index)))
    }

    /// The last block that ends before `slot`, and the checkpoint that it ends on. `None` if that is the genesis, or
    /// if the settled log has not reached `slot`.
    pub async fn checkpoint_before(&self, slot: Slot) -> Result<Option<(Arc<SignedBlock>, Arc<Certificate>)>, Error> {
        let cursor = Cursor::At(Position { slot, sequence: 0 });
        let Some(next) = self.block_for(cursor).await? else { return Ok(None) };
        let block = self.block(next.value.height - 1).await?;
        let Some(block) = block.filter(|block| (Slot(1)..slot).contains(&block.value.tip.position.slot)) else {
            return Ok(None);
        };
        let page = self.read(Cursor::At(block.value.tip.position)).await?;
        let checkpoint = page.and_then(|page| page.checkpoint().cloned());
        Ok(checkpoint.filter(|c| c.header.id() == block.value.tip).map(|checkpoint| (block, checkpoint)))
    }

    async fn check(&self, head: PageHead, body: Bytes, cursor: Cursor) -> io::Result<Page> {
        self.check_block(&head.block)?;
        let page = spawn_blocking(move || Page::decode(head, &body, cursor)).await??;
        let schedule = self.schedule_for(&page.segment).await?;
        spawn_blocking(move || Ok(page.segment.verify(&schedule).map(|()| page)?)).await?
    }

    async fn schedule_for(&self, segment: &Segment) -> io::Result<Schedule> {
        let mut schedule = self.shared.schedule.lock().clone();
        if schedule.epochs().count() > MAX_CACHED_EPOCHS {
            schedule = self.shared.base.clone();
        }
        for slot in segment.fragments.iter().map(|fragment| fragment.header().slot) {
            if schedule.epoch(slot).is_err() {
                let epoch = self.epoch_at(slot).await.map_err(io::Error::other)?.ok_or_else(unexpected)?;
                schedule.insert(epoch.value.clone());
                *self.shared.schedule.lock() = schedule.clone();
            }
        }
        Ok(schedule)
    }
}

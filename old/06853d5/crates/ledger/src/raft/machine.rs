//! Applies committed entries. The state is in memory, and its snapshots go to the journal.

use std::{io, sync::Arc};

use borsh::BorshDeserialize;
use bytes::Bytes;
use futures_util::{Stream, TryStreamExt};
use openraft::{
    EntryPayload, RaftSnapshotBuilder,
    alias::StoredMembershipOf,
    storage::{EntryResponder, RaftStateMachine},
};
use tidewater_rules::{Genesis, encode};
use tokio::sync::watch;

use super::{
    Encoded, LogId, Snapshot, SnapshotMeta, Types,
    journal::{Change, Journal},
};
use crate::{
    archive::{Archive, Key, Record, blocking},
    state::{Command, Published, State},
};

/// What the rest of the replica sees of the state machine.
#[derive(Clone)]
pub struct Views {
    pub state: watch::Sender<State>,
    /// The highest signed block known. Unlike the state, it does not go back when Raft restarts.
    pub head: watch::Sender<Option<Arc<Record>>>,
}

impl Views {
    fn announce(&self, record: Option<Arc<Record>>) {
        let height = |record: &Option<Arc<Record>>| record.as_ref().map(|record| record.block().height);
        if height(&record) > height(&self.head.borrow()) {
            self.head.send_replace(record);
        }
    }
}

pub struct Machine {
    views: Views,
    journal: Journal,
    archive: Archive,
    applied: SnapshotMeta,
}

impl Machine {
    /// Sets the state to the journal's snapshot, or to the genesis.
    pub fn new(genesis: &Genesis, views: Views, journal: Journal, archive: Archive) -> io::Result<Machine> {
        let snapshot = journal.image().snapshot.clone();
        let mut machine = Machine { views, journal, archive, applied: SnapshotMeta::default() };
        match snapshot {
            Some((meta, bytes)) => machine.restore(meta, State::try_from_slice(&bytes)?),
            None => machine.restore(SnapshotMeta::default(), State::new(genesis.clone())),
        }
        Ok(machine)
    }

    fn restore(&mut self, meta: SnapshotMeta, state: State) {
        self.applied = meta;
        self.views.announce(state.latest.clone());
        self.views.state.send_replace(state);
    }

    async fn execute(&mut self, command: &[u8]) -> io::Result<Encoded> {
        let (command, mut result) = (Command::try_from_slice(command)?, None);
        self.views.state.send_modify(|state| result = Some(state.apply(command)));
        let (response, published) = result.expect("the closure has run");
        if let Some(published) = published {
            let (archive, record) = (self.archive.clone(), published.record.clone());
            // Before any snapshot that leaves this block out.
            blocking(move || store(&archive, published)).await?;
            self.views.announce(Some(record));
        }
        Ok(Encoded(encode(&response).into()))
    }
}

fn store(archive: &Archive, Published { record, leaves, epochs }: Published) -> io::Result<()> {
    let height = record.block().height;
    let mut files: Vec<_> = epochs.iter().map(|epoch| (Key::Epoch(epoch.value.number), encode(epoch))).collect();
    files.extend((!leaves.is_empty()).then(|| (Key::Leaves(height), encode(&leaves))));
    files.push((Key::Block(height), encode(&record)));
    // After a restart, most are there already.
    files.retain(|(key, bytes)| archive.read(*key).is_none_or(|stored| stored != *bytes));
    files.iter().try_for_each(|(key, bytes)| archive.write(*key, bytes))
}

impl RaftStateMachine<Types> for Machine {
    type SnapshotData = Bytes;
    type SnapshotBuilder = Builder;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembershipOf<Types>)> {
        Ok((self.applied.last_log_id, self.applied.last_membership.clone()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            let mut response = Encoded::default();
            match entry.payload {
                EntryPayload::Blank => {}
                EntryPayload::Normal(command) => response = self.execute(&command.0).await?,
                EntryPayload::Membership(members) => {
                    self.applied.last_membership = StoredMembershipOf::<Types>::new(Some(entry.log_id), members);
                }
            }
            self.applied.last_log_id = Some(entry.log_id);
            if let Some(responder) = responder {
                responder.send(response);
            }
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Builder {
        let bytes = encode(&*self.views.state.borrow()).into();
        Builder { journal: self.journal.clone(), meta: self.applied.clone(), bytes }
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMeta, bytes: Bytes) -> io::Result<()> {
        let state = State::try_from_slice(&bytes)?;
        self.journal.write(|_| Some(Change::Snapshot(meta.clone(), bytes))).await?;
        self.restore(meta.clone(), state);
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        Ok(self.journal.image().snapshot.clone().map(|(meta, snapshot)| Snapshot { meta, snapshot }))
    }
}

pub struct Builder {
    journal: Journal,
    meta: SnapshotMeta,
    bytes: Bytes,
}

impl RaftSnapshotBuilder<Types> for Builder {
    type SnapshotData = Bytes;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        self.journal.write(|_| Some(Change::Snapshot(self.meta.clone(), self.bytes.clone()))).await?;
        Ok(Snapshot { meta: self.meta.clone(), snapshot: self.bytes.clone() })
    }
}

#[cfg(test)]
mod tests {
    use openraft::{
        StorageError,
        testing::log::{StoreBuilder, Suite},
    };
    use tempfile::TempDir;
    use tidewater_rules::{Member, SecretKey};
    use tidewater_store::OsDisk;

    use super::*;

    struct OnDisk;

    impl StoreBuilder<Types, Journal, Machine, TempDir> for OnDisk {
        async fn build(&self) -> Result<(TempDir, Journal, Machine), StorageError<Types>> {
            let key = |n: u32| SecretKey::from_seed([n as u8; 32]).public();
            let text = String::new;
            let member = |id| Member { id, name: text(), key: key(id), zone: text(), address: text(), api: text() };
            let replica = tidewater_rules::Replica { name: text(), key: key(8), address: text() };
            let genesis = Genesis::new("test", 0, vec![replica], (0..8).map(member).collect());
            let dir = tempfile::tempdir().unwrap();
            let journal = Journal::open(Arc::new(OsDisk), dir.path().join("raft"), (0, 1), ()).unwrap();
            journal.rewrite(|_| {}).await.unwrap();
            let views = Views { state: watch::Sender::new(State::new(genesis.clone())), head: Default::default() };
            let archive = Archive::open(Arc::new(OsDisk), dir.path(), Arc::new(())).unwrap();
            Ok((dir, journal.clone(), Machine::new(&genesis, views, journal, archive).unwrap()))
        }
    }

    #[tokio::test]
    async fn the_storage_passes_openrafts_suite() {
        Suite::test_all(OnDisk).await.unwrap();
    }
}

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
use tokio::sync::{mpsc, watch};

use super::{
    Encoded, LogId, Snapshot, SnapshotMeta, Types,
    image::Change,
    journal::Journal,
    replay::{Mismatch, store},
};
use crate::{
    files::{Files, Record, blocking},
    state::{Command, State},
};

/// What the rest of the replica sees of the state machine.
#[derive(Clone)]
pub struct Views {
    pub state: watch::Sender<State>,
    /// The highest signed block known. Unlike the state, it does not go back when Raft restarts.
    pub head: watch::Sender<Option<Arc<Record>>>,
    /// Set once, for good.
    pub mismatch: watch::Sender<Option<Mismatch>>,
}

impl Views {
    pub fn new(genesis: &Genesis, head: Option<Arc<Record>>) -> Views {
        let state = watch::Sender::new(State::new(genesis.clone()));
        Views { state, head: watch::Sender::new(head), mismatch: Default::default() }
    }

    /// Keeps a mismatch, which Raft passes on only as text.
    fn note(&self, error: &io::Error) {
        if let Some(mismatch) = error.get_ref().and_then(|cause| cause.downcast_ref::<Mismatch>()) {
            self.mismatch.send_replace(Some(mismatch.clone()));
        }
    }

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
    files: Files,
    applied: SnapshotMeta,
    alive: Alive,
}

/// Its channel closes once a machine and its snapshot builders are gone.
pub type Alive = mpsc::Sender<()>;

impl Machine {
    /// Sets the state to the journal's snapshot, or to the genesis.
    pub fn new(genesis: &Genesis, views: Views, journal: Journal, files: Files, alive: Alive) -> io::Result<Machine> {
        let snapshot = journal.image().snapshot.clone();
        let mut machine = Machine { views, journal, files, applied: SnapshotMeta::default(), alive };
        match snapshot {
            Some((meta, bytes)) => machine.restore(meta, machine.decode(&bytes)?),
            None => machine.restore(SnapshotMeta::default(), State::new(genesis.clone())),
        }
        Ok(machine)
    }

    fn decode(&self, snapshot: &[u8]) -> io::Result<State> {
        let state = match State::try_from_slice(snapshot) {
            Err(error) if error.kind() == io::ErrorKind::Unsupported => Err(Mismatch::Layout),
            state => state.map(|state| state.check_rules().map(|()| state))?,
        };
        state.map_err(io::Error::from).inspect_err(|error| self.views.note(error))
    }

    fn restore(&mut self, meta: SnapshotMeta, state: State) {
        self.applied = meta;
        self.views.announce(state.latest.clone());
        self.views.state.send_replace(state);
    }

    async fn execute(&mut self, command: &[u8]) -> io::Result<Encoded> {
        let unknown = |error| Mismatch::Replay(format!("this program cannot read one of its entries ({error})"));
        let (command, mut result) = (Command::try_from_slice(command).map_err(unknown)?, None);
        self.views.state.send_modify(|state| result = Some(state.apply(command)));
        let (response, published) = result.expect("the closure has run")?;
        if let Some(published) = published {
            let (files, record) = (self.files.clone(), published.record.clone());
            // Before any snapshot that leaves this block out.
            blocking(move || store(&files, published)).await?;
            self.views.announce(Some(record));
        }
        Ok(Encoded(encode(&response).into()))
    }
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
                EntryPayload::Normal(command) => {
                    response = self.execute(&command.0).await.inspect_err(|error| self.views.note(error))?;
                }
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
        Builder { journal: self.journal.clone(), meta: self.applied.clone(), bytes, _alive: self.alive.clone() }
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMeta, bytes: Bytes) -> io::Result<()> {
        let state = self.decode(&bytes)?;
        self.journal.write(|_| Change::Snapshot(meta.clone(), bytes)).await?;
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
    _alive: Alive,
}

impl RaftSnapshotBuilder<Types> for Builder {
    type SnapshotData = Bytes;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        self.journal.write(|_| Change::Snapshot(self.meta.clone(), self.bytes.clone())).await?;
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
    use tidewater_store::OsDisk;

    use super::*;
    use crate::state::tests::{genesis, outdated};

    struct OnDisk;

    impl StoreBuilder<Types, Journal, Machine, TempDir> for OnDisk {
        async fn build(&self) -> Result<(TempDir, Journal, Machine), StorageError<Types>> {
            let genesis = genesis();
            let dir = tempfile::tempdir().unwrap();
            let journal = Journal::open(Arc::new(OsDisk), dir.path().join("raft"), ()).unwrap();
            journal.rewrite(|_| {}).await.unwrap();
            let views = Views::new(&genesis, None);
            let files = Files::open(Arc::new(OsDisk), dir.path(), Arc::new(())).unwrap();
            Ok((dir, journal.clone(), Machine::new(&genesis, views, journal, files, mpsc::channel(1).0).unwrap()))
        }
    }

    #[tokio::test]
    async fn a_snapshot_under_later_rules_stops_the_replica() {
        let ((_dir, _, mut machine), (state, mismatch)) = (OnDisk.build().await.unwrap(), outdated());
        assert!(machine.install_snapshot(&SnapshotMeta::default(), encode(&state).into()).await.is_err());
        assert_eq!(*machine.views.mismatch.borrow(), Some(mismatch));
        assert!(machine.install_snapshot(&SnapshotMeta::default(), vec![u8::MAX].into()).await.is_err());
        assert_eq!(*machine.views.mismatch.borrow(), Some(Mismatch::Layout));
    }

    #[tokio::test]
    async fn the_storage_passes_openrafts_suite() {
        Suite::test_all(OnDisk).await.unwrap();
    }
}

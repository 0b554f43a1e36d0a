//! The guard on replay. Stored entries are applied by today's code, and must give the blocks that were signed.

use std::{fmt, io, thread};

use tidewater_rules::encode;

use crate::{
    files::{Files, Key},
    state::Published,
};

const PARALLEL_WRITES: usize = 8;
const UPGRADE: &str = ", which this program lacks; start a later release on the same folder";

/// Why a replica has stopped for good.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Mismatch {
    /// Raft's log does not give the chain that was signed.
    Replay(String),
    /// The ledger has published this version of the rules, under which this program would seal other blocks.
    Rules(u32),
    /// A snapshot has a layout that only later rules allow.
    Layout,
}

impl fmt::Display for Mismatch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Mismatch::Replay(why) => {
                write!(
                    f,
                    "the ledger's log does not replay to the signed chain: {why}; keep the data folder as evidence"
                )
            }
            Mismatch::Rules(version) => write!(f, "the chain has adopted version {version} of the rules{UPGRADE}"),
            Mismatch::Layout => write!(f, "the ledger's snapshot has the layout of later rules{UPGRADE}"),
        }
    }
}

impl std::error::Error for Mismatch {}

impl From<Mismatch> for io::Error {
    fn from(mismatch: Mismatch) -> io::Error {
        io::Error::other(mismatch)
    }
}

/// Writes the files of a signed block that the folder lacks. If it holds one of them with other contents, it writes none.
pub fn store(files: &Files, Published { record, leaves, epochs }: Published) -> io::Result<()> {
    let height = record.block().height;
    let mut all: Vec<_> = epochs.iter().map(|epoch| (Key::Epoch(epoch.value.number), encode(epoch))).collect();
    all.extend((!leaves.is_empty()).then(|| (Key::Leaves(height), encode(&leaves))));
    all.push((Key::Block(height), encode(&record)));
    let mut missing = Vec::new();
    for (key, bytes) in all {
        match files.read(key) {
            None => missing.push((key, bytes)),
            Some(stored) if stored == bytes => {}
            Some(_) => return Err(Mismatch::Replay(format!("the data folder holds another {key:?}")).into()),
        }
    }
    // One after another, a slow disk would take so long that the next block had more epochs still. The block's file comes last.
    let (others, block) = missing.split_at(missing.partition_point(|(key, _)| *key != Key::Block(height)));
    others.chunks(PARALLEL_WRITES).chain([block]).try_for_each(|some| {
        thread::scope(|scope| {
            let write = |(key, bytes): &(Key, Vec<u8>)| files.write(*key, bytes);
            let threads = some.iter().map(|file| thread::Builder::new().spawn_scoped(scope, move || write(file)));
            Vec::from_iter(threads).into_iter().try_for_each(|thread| thread?.join().expect("a write does not panic"))
        })
    })
}

#[cfg(test)]
mod tests {
    use std::{fs, path::Path, process, sync::Arc};

    use borsh::BorshDeserialize;
    use openraft::{EntryPayload, storage::RaftStateMachine};
    use tempfile::TempDir;
    use tidewater_inbox::Action;
    use tidewater_rules::{Genesis, Hash};
    use tidewater_store::OsDisk;
    use tokio::sync::mpsc;

    use super::*;
    use crate::{
        raft::{
            Encoded,
            journal::Journal,
            machine::{Machine, Views},
        },
        state::Command,
    };

    /// Its replica 0 has every entry since the genesis, and replica 1 a snapshot. Among the entries are orders of every kind,
    /// their repeats and refusals, a slashing, a paid claim and a refused one.
    const ORDERS: &str = "ledger-orders";

    fn unpack(release: &str) -> (TempDir, Genesis) {
        let dir = tempfile::tempdir().unwrap();
        let files = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../tidewater/tests/releases/{release}.tar.xz"));
        assert!(process::Command::new("tar").current_dir(&dir).arg("-xmJf").arg(files).status().unwrap().success());
        let genesis = serde_json::from_slice(&fs::read(dir.path().join("genesis.json")).unwrap()).unwrap();
        (dir, genesis)
    }

    /// Applies a folder's journal, with each command as `edit` leaves it. Gives the height reached, and why it stopped.
    async fn replay(data: &Path, genesis: &Genesis, edit: impl Fn(&mut Vec<u8>)) -> (u64, Option<Mismatch>) {
        let journal = Journal::open(Arc::new(OsDisk), data.join("raft"), ()).unwrap();
        let (files, views) = (Files::open(Arc::new(OsDisk), data, Arc::new(())).unwrap(), Views::new(genesis, None));
        let mut machine = Machine::new(genesis, views.clone(), journal.clone(), files, mpsc::channel(1).0).unwrap();
        let applied = machine.applied_state().await.unwrap().0;
        let mut entries: Vec<_> = journal.image().entries.values().cloned().collect();
        entries.retain(|entry| Some(entry.log_id) > applied);
        for entry in &mut entries {
            if let EntryPayload::Normal(command) = &mut entry.payload {
                let mut bytes = command.0.to_vec();
                edit(&mut bytes);
                *command = Encoded(bytes.into());
            }
        }
        let result =
            machine.apply(futures_util::stream::iter(entries.into_iter().map(|entry| Ok((entry, None))))).await;
        let mismatch = views.mismatch.borrow().clone();
        assert_eq!(result.is_err(), mismatch.is_some(), "{result:?}");
        let height = views.head.borrow().as_ref().map_or(0, |head| head.block().height);
        (height, mismatch)
    }

    fn blocks(data: &Path) -> Vec<Vec<u8>> {
        (1..).map_while(|height| fs::read(data.join(format!("blocks/0/{height}"))).ok()).collect()
    }

    #[tokio::test]
    async fn the_journals_of_every_release_replay_to_the_blocks_that_were_signed() {
        for release in ["0.1.0", "genesis-2", "0.2.0", "0.3.0", "0.4.0", ORDERS] {
            let (dir, genesis) = unpack(release);
            let folders = fs::read_dir(dir.path().join("nodes")).unwrap().map(|node| node.unwrap().path().join("data"));
            let replicas: Vec<_> = folders.filter(|data| data.join("raft").exists()).collect();
            assert!(!replicas.is_empty());
            for data in replicas {
                let signed = blocks(&data);
                let (height, mismatch) = replay(&data, &genesis, |_| {}).await;
                assert_eq!(mismatch, None, "{}", data.display());
                assert!(!signed.is_empty() && height >= signed.len() as u64 && blocks(&data).starts_with(&signed));
            }
        }
    }

    #[tokio::test]
    async fn the_journal_alone_gives_every_block_since_the_genesis() {
        let (dir, genesis) = unpack(ORDERS);
        let data = dir.path().join("nodes/ledger-0/data");
        let signed = blocks(&data);
        fs::remove_dir_all(data.join("blocks")).unwrap();
        assert_eq!(replay(&data, &genesis, |_| {}).await.1, None);
        assert!(signed.len() > 40 && blocks(&data).starts_with(&signed));
    }

    fn editing(edit: fn(&mut tidewater_inbox::Command, &mut u64)) -> impl Fn(&mut Vec<u8>) {
        move |bytes| {
            let mut whole = Command::try_from_slice(bytes).unwrap();
            if let Command::Inbox { command, time_ms, .. } = &mut whole {
                edit(command, time_ms);
            }
            *bytes = encode(&whole);
        }
    }

    /// An edited entry stands for a changed rule.
    #[tokio::test]
    async fn a_replay_that_comes_out_otherwise_stops_and_changes_no_block() {
        use tidewater_inbox::Command::{Order, SealWithoutTrialDraw};
        let other_balances = editing(|command, _| {
            if let Order(tidewater_inbox::Order { action: Action::Transfer { amount, .. }, .. }) = command {
                *amount += 1;
            }
        });
        let other_epochs = editing(|command, _| {
            if let SealWithoutTrialDraw { entropy } = command {
                *entropy = Hash::ZERO;
            }
        });
        let no_block_due = editing(|_, time_ms| *time_ms = 0);
        let unknown_variant = |bytes: &mut Vec<u8>| bytes[0] = u8::MAX;
        let edits = [&other_balances as &dyn Fn(&mut Vec<u8>), &other_epochs, &no_block_due, &unknown_variant];
        for (edit, archived) in edits.into_iter().flat_map(|edit| [(edit, true), (edit, false)]) {
            let (dir, genesis) = unpack(ORDERS);
            let data = dir.path().join("nodes/ledger-0/data");
            let signed = blocks(&data);
            if !archived {
                ["blocks", "epochs"].iter().for_each(|kind| fs::remove_dir_all(data.join(kind)).unwrap());
            }
            let (height, mismatch) = replay(&data, &genesis, edit).await;
            assert!(mismatch.is_some() && height < signed.len() as u64);
            assert!(blocks(&data) == signed[..if archived { signed.len() } else { height as usize }]);
        }
    }

    #[tokio::test]
    async fn a_signed_block_is_not_replaced_by_another_that_is_signed_too() {
        let [(dir, genesis), (other, _)] = [ORDERS, "0.2.0"].map(unpack);
        let [data, other] = [&dir, &other].map(|dir| dir.path().join("nodes/ledger-0/data"));
        fs::copy(other.join("blocks/0/5"), data.join("blocks/0/5")).unwrap();
        let held = blocks(&data);
        let expected = Mismatch::Replay("the data folder holds another Block(5)".into());
        assert_eq!(replay(&data, &genesis, |_| {}).await, (4, Some(expected)));
        assert!(blocks(&data) == held);
    }
}

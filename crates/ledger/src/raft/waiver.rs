//! An operator's word that a [starting](super::rejoin) replica need not hear from silent replicas, gateways or archives.
//!
//! The word comes over the replica's port, from a caller that has proved the replica's own key. It names one [`Wait`] of one
//! process and is never stored, so no copy of a disk and no script can carry it to another.

use std::{
    io,
    net::{Ipv4Addr, SocketAddr},
    sync::OnceLock,
};

use serde::{Deserialize, Serialize};
use tidewater_ledger_client::link::invalid;
use tidewater_rules::{Genesis, Hash, Schedule, SecretKey};
use tokio::{
    sync::{mpsc, oneshot},
    time::sleep,
};

use super::{
    image::Image,
    rejoin::{Highest, Ledger, RETRY, Standing, is_vouched_for},
};
use crate::{
    peer::{Message, Peers},
    replica::{Shared, identify},
};

const NOT_WAITING: &str = "it waits for no other replica";

/// What a replica would go on from, and without whom.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Wait {
    /// It changes with a restart, and with who is silent or restored.
    pub id: String,
    /// The names of the replicas that have not answered.
    pub silent: Vec<String>,
    /// The last block that the others and this one know.
    pub height: u64,
    /// The names of the gateways and archives that have not answered, and so may have a later one.
    pub unheard: Vec<String>,
    /// The names of the replicas whose folders are copies, old or empty, if those and the silent ones are a majority.
    pub restored: Vec<String>,
}

/// Has the replica with this key, which listens at `address`, describe its wait. With that wait's id, it also ends it.
///
/// **That can fork the ledger** if the replica's folder is older than the one with which it last took part.
pub async fn waive(genesis: Genesis, key: SecretKey, mut address: SocketAddr, id: Option<String>) -> io::Result<Wait> {
    let (me, _) = identify(&genesis, key.public())?;
    let mut peers = Peers::new(Schedule::new(genesis), key, me, None, Default::default());
    // `[::]` takes IPv4 too.
    if address.ip().is_unspecified() {
        address.set_ip(Ipv4Addr::LOCALHOST.into());
    }
    peers.set_address(me, address);
    Ok(peers.call(me, &Message::Waive(id), &[]).await?.0)
}

pub struct Request {
    id: Option<String>,
    answer: oneshot::Sender<Result<Wait, String>>,
}

/// Takes requests to the task that rejoins, for as long as that runs.
#[derive(Default)]
pub struct Waivers(OnceLock<mpsc::Sender<Request>>);

impl Waivers {
    pub(super) fn open(&self) -> mpsc::Receiver<Request> {
        let (sender, requests) = mpsc::channel(1);
        self.0.set(sender).expect("a process rejoins once");
        requests
    }

    pub async fn ask(&self, id: Option<String>) -> io::Result<Wait> {
        let (answer, answered) = oneshot::channel();
        if let Some(requests) = self.0.get() {
            _ = requests.send(Request { id, answer }).await;
        } else {
            drop(answer);
        }
        answered.await.map_err(|_| invalid(NOT_WAITING))?.map_err(invalid)
    }
}

impl Shared {
    /// Gives what to go on from, if the request ends the wait.
    pub(super) async fn consider(&self, Request { id, answer }: Request) -> Option<Image> {
        let (outcome, image) = match self.describe_wait().await {
            Ok((wait, _)) if id.is_none() => (Ok(wait), None),
            Ok((wait, image)) if id.as_ref() == Some(&wait.id) => {
                tracing::warn!(silent = ?wait.silent, restored = ?wait.restored, wait.height, "going on by the operator's word");
                (Ok(wait), Some(image))
            }
            Ok(_) => (Err("that is the id of another wait".into()), None),
            Err(why) => (Err(why), None),
        };
        _ = answer.send(outcome);
        image
    }

    /// Fails where an operator's word would be wrong, or of no use. The gateways and the archives get their time first.
    async fn describe_wait(&self) -> Result<(Wait, Image), String> {
        loop {
            if let Some(described) = self.describe_if_listened().await? {
                return Ok(described);
            }
            while !self.seen.has_listened() {
                sleep(RETRY).await;
            }
        }
    }

    async fn describe_if_listened(&self) -> Result<Option<(Wait, Image)>, String> {
        let standings = match self.survey().await {
            Ok(all) if is_vouched_for(self.me, &all) => return Err(NOT_WAITING.into()),
            Ok(all) if self.awaited_after_restore(&all).is_empty() => {
                return self.take_highest(all, Ledger::Stopped).await.and(Err(NOT_WAITING.into()));
            }
            Ok(all) => all,
            Err(some) => self.require_majority_of_logs(&some).map(|()| some)?,
        };
        let (silent, has_listened) = (self.silent_names(&standings), self.seen.has_listened());
        let (unheard, restored) = (self.unheard(), self.forgetful_majority(&standings).unwrap_or_default());
        let Highest { image, height } = self.take_highest(standings, Ledger::Stopped).await?;
        let id = Hash::tagged("wait", &(self.peers.process, &silent, &restored)).to_string()[..8].into();
        Ok(has_listened.then_some((Wait { id, silent, height, unheard, restored }, image)))
    }

    fn require_majority_of_logs(&self, standings: &[(usize, Standing)]) -> Result<(), String> {
        let genesis = self.base.genesis();
        if self.standing().reach.is_none() || self.journal.had_read_error() {
            return Err("its own Raft journal is missing or damaged, so it may have forgotten anything".into());
        }
        let logs = 1 + standings.iter().filter(|(_, standing)| standing.reach.is_some()).count();
        if logs < genesis.ledger_majority() {
            return Err(format!(
                "only {logs} of the {} replicas run and have a log, and the ledger needs a majority",
                genesis.ledger.len()
            ));
        }
        Ok(())
    }
}

//! Trying gateways' and replicas' addresses as a new caller.
//!
//! A call from a node's own machine passes no firewall further out, and some NATs do not turn it back. So the doctor also asks other
//! gateways to call. They do so from a new port, since the node's own traffic has opened the way for their usual one.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    net::IpAddr,
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use tidewater_client::keys;
use tidewater_ledger_client::Client;
use tidewater_names::Names;
use tidewater_net::{Class, Network, UdpSocket};
use tidewater_rules::{ChainId, Genesis, Member, PublicKey, SecretKey};
use tokio::{
    sync::Notify,
    task::JoinSet,
    time::{sleep, timeout},
};

use super::Note;
use crate::shared::Shared;

const POLL: Duration = Duration::from_millis(20);
const ASK_EVERY: Duration = Duration::from_millis(200);
/// How long a gateway tries to reach another. A handshake is tried several times in this time.
const PATIENCE: Duration = Duration::from_secs(3);
/// An outcome is given to all who ask within this time, so no number of them makes a gateway call more often.
const STANDS_MICROS: u64 = 2_000_000;

/// A socket of its own, which disturbs no node's sessions.
pub struct Caller {
    network: Network,
    /// Whether the first has reached the second, by its own word. It has only the pairs that were asked about.
    outcomes: Arc<Mutex<Outcomes>>,
}

type Outcomes = BTreeMap<(PublicKey, PublicKey), Option<bool>>;

impl Caller {
    /// `key` must be no node's.
    pub fn open(key: &SecretKey, chain: ChainId, from: IpAddr) -> io::Result<Caller> {
        let outcomes = Arc::<Mutex<Outcomes>>::default();
        let (socket, heard) = (Arc::new(UdpSocket::bind((from, 0).into())?), outcomes.clone());
        let network = Network::start(tidewater_net::Config::new(key, chain), socket, move |messages| {
            for (from, bytes) in messages {
                if let Some(Note::Called { node, has_answered }) = Note::decode(&bytes) {
                    heard.lock().entry((from, node)).and_modify(|outcome| *outcome = Some(has_answered));
                }
            }
        })?;
        Ok(Caller { network, outcomes })
    }

    /// Whether a gateway completes a handshake at its published address.
    pub async fn reaches(&self, gateway: &Member, patience: Duration) -> bool {
        let shake_hands = async {
            self.network.set_addresses(gateway.key, &Names::default().resolve(&gateway.address).await?);
            self.network.set_priority(gateway.key, true);
            while !self.network.link_stats(&gateway.key).is_some_and(|link| link.up) {
                sleep(POLL).await;
            }
            io::Result::Ok(())
        };
        matches!(timeout(patience, shake_hands).await, Ok(Ok(())))
    }

    /// Whether `helper` reaches `node`, a gateway or a replica, as a new caller, if it says in time.
    pub async fn ask_to_call(&self, helper: &Member, node: PublicKey, patience: Duration) -> Option<bool> {
        self.outcomes.lock().insert((helper.key, node), None);
        let ask = async {
            self.reaches(helper, patience).await.then_some(())?;
            loop {
                self.network.send(&[helper.key], Class::Gossip, Note::Call(node).encode());
                sleep(ASK_EVERY).await;
                if let Some(has_answered) = self.outcomes.lock()[&(helper.key, node)] {
                    return Some(has_answered);
                }
            }
        };
        timeout(patience, ask).await.ok()?
    }
}

/// The calls that a gateway makes for others. It calls only gateways of its schedule and the replicas, at their published addresses.
#[derive(Default)]
pub struct Calls {
    wanted: Mutex<BTreeSet<PublicKey>>,
    /// Whether each has answered, and until when that stands.
    made: Mutex<BTreeMap<PublicKey, (bool, u64)>>,
    asked: Notify,
}

pub(super) fn hear(shared: &Shared, from: PublicKey, node: PublicKey) {
    let made = shared.calls.made.lock().get(&node).copied();
    let is_replica = || shared.schedule().genesis().ledger.iter().any(|replica| replica.key == node);
    if let Some((has_answered, _)) = made.filter(|(_, until)| shared.clocks.micros() < *until) {
        shared.network().send(&[from], Class::Gossip, Note::Called { node, has_answered }.encode());
    } else if (shared.peers.is_gateway(&node) || is_replica()) && shared.calls.wanted.lock().insert(node) {
        shared.calls.asked.notify_one();
    }
}

/// Whether a replica gives its status to a new client.
async fn reaches_replica(genesis: &Genesis, place: usize) -> bool {
    let client = Client::new(genesis.clone());
    let ask = async {
        while client.status(place).await.is_err() {
            sleep(ASK_EVERY).await;
        }
    };
    timeout(PATIENCE, ask).await.is_ok()
}

async fn call(shared: Arc<Shared>, caller: Arc<Caller>, node: PublicKey) {
    let schedule = shared.schedule();
    let place = schedule.genesis().ledger.iter().position(|replica| replica.key == node);
    let has_answered = match (place, schedule.id_of(&node).and_then(|id| schedule.member(id))) {
        (Some(place), _) => reaches_replica(schedule.genesis(), place).await,
        (None, Some(gateway)) => caller.reaches(gateway, PATIENCE).await,
        (None, None) => return,
    };
    shared.calls.made.lock().insert(node, (has_answered, shared.clocks.micros() + STANDS_MICROS));
}

pub async fn call_for_others(shared: Arc<Shared>, from: IpAddr) {
    // With one key, its calls take one place among a gateway's strangers.
    let (calls, key) = (&shared.calls, keys::generate());
    loop {
        calls.asked.notified().await;
        let wanted = calls.wanted.lock().clone();
        calls.made.lock().retain(|_, (_, until)| shared.clocks.micros() < *until);
        // Without a socket it cannot tell, and says nothing.
        if let Ok(caller) = Caller::open(&key, *shared.schedule().chain(), from).map(Arc::new) {
            JoinSet::from_iter(wanted.iter().map(|node| call(shared.clone(), caller.clone(), *node))).join_all().await;
        }
        calls.wanted.lock().retain(|key| !wanted.contains(key));
        sleep(ASK_EVERY).await;
    }
}

//! Pings and probes between replicas, and what a replica concludes from them.

use std::{
    io,
    sync::Arc,
    time::{Duration, Instant},
};

use openraft::async_runtime::WatchReceiver;
use tidewater_ledger_client::Status;
use tokio::time::{sleep, timeout};

use super::contact::{MEMORY, PROBE_BYTES, PROBE_EVERY, Reign, Way, Word};
use crate::{
    peer::{Message, Pulse},
    replica::Shared,
};

fn reign(status: &Status) -> Option<Reign> {
    status.leader.map(|leader| (status.term, leader))
}

impl Shared {
    /// This replica's [`Word`], encoded.
    pub fn word(&self) -> Vec<u8> {
        let (status, takes_part, now) = (self.status(), self.takes_part(), Instant::now());
        let applied = self.raft().and_then(|raft| Some(raft.metrics().borrow_watched().last_applied?.index));
        let (bound, contacts) = (self.bound(), self.contacts.lock());
        let callable = contacts.way(reign(&status), now).filter(|way| way.proven && way.direct).map(|way| way.reign);
        let leader = if status.is_leader { reign(&status).filter(|_| status.ready) } else { callable };
        let central = takes_part && contacts.is_central(now);
        let word = Word {
            from: self.me,
            height: status.height,
            takes_part,
            central,
            leader,
            applied,
            heard: contacts.heard(now),
            bound,
            heirs: contacts.is_stopping.then(|| contacts.heirs.clone()),
        };
        postcard::to_stdvec(&word).expect("it has only numbers")
    }

    /// When news that comes from a replica now begins to age. From a far one, the next can take longer.
    pub fn fresh_until(&self, replica: usize) -> Instant {
        Instant::now() + self.peers.repair_time(replica)
    }

    pub fn hear_word(&self, bytes: &[u8]) -> Option<Word> {
        let mut word: Word = postcard::from_bytes(bytes).ok()?;
        // If the sender took this replica for silent, those that it names are not on their own.
        word.heirs.iter_mut().filter(|heirs| !heirs.contains(&(self.me as u64))).for_each(|heirs| heirs.clear());
        let contacts = &mut *self.contacts.lock();
        contacts.note_trip(word.from, self.peers.usual_trip(word.from));
        contacts.hear(word.clone(), self.fresh_until(word.from));
        Some(word)
    }

    pub async fn exchange_words(&self, replica: usize) -> io::Result<(Pulse, Word)> {
        let (pulse, word) = self.peers.call(replica, &Message::Ping, &self.word()).await?;
        let word = self.hear_word(&word).ok_or(io::ErrorKind::InvalidData)?;
        self.contacts.lock().note_answer(&word, self.fresh_until(replica));
        Ok((pulse, word))
    }

    pub fn way_to_leader(&self) -> Option<Way> {
        let own = reign(&self.status());
        self.contacts.lock().way(own, Instant::now())
    }

    /// The leader that clients are sent to. This replica need not be in touch with it.
    pub fn leader_to_try(&self) -> Option<u32> {
        self.way_to_leader().map(|way| way.reign.1)
    }

    /// Why this replica's latest block cannot pass for the ledger's. An old block is no reason not to seal the next.
    pub fn why_stale(&self) -> Option<String> {
        let (genesis, head) = (self.base.genesis(), self.head());
        let (height, time_ms) = head.map_or((0, genesis.time_ms), |head| (head.block().height, head.block().time_ms));
        let behind = self.contacts.lock().is_behind(height, Instant::now());
        let age = Duration::from_millis(self.now().map_or(0, |now| now.saturating_sub(time_ms.max(genesis.time_ms))));
        let overdue = self.making.lock().is_overdue(age, Duration::from_millis(genesis.block_ms), Instant::now());
        let why =
            behind.then_some("other replicas have newer blocks").or(overdue.then_some("its next block is overdue"));
        self.status().waiting_for.or(why.map(String::from))
    }

    /// A probe that is slow does not hold up the next.
    pub async fn probe(self: Arc<Self>, replica: usize) {
        loop {
            let shared = self.clone();
            self.spawn(async move {
                let (message, limit) = (Message::Probe(shared.me), MEMORY + shared.peers.repair_time(replica));
                if let Ok(Ok(())) = timeout(limit, shared.peers.call_anew(replica, &message, &[0; PROBE_BYTES])).await {
                    shared.contacts.lock().note_probe_of(replica, shared.fresh_until(replica));
                }
            });
            sleep(PROBE_EVERY).await;
        }
    }
}

//! The node, as its client API sees it.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use parking_lot::Mutex;
use tidewater_api::{Backend, Ledger};
use tidewater_client::wire::{Margin, PeerStatus, Registration};
use tidewater_inbox::AdoptionStatus;
use tidewater_protocol::{Client, LedgerWord, Message, Status, Submission};
use tidewater_rules::{
    ArmVote, Block, Offence, Predecessor, Refusal, Schedule, SignedEpoch, SignedHeader, Slot, Transaction,
};
use tidewater_runtime::Source;
use tidewater_settle::Settler;
use tidewater_store::Log;

use crate::{Core, attendance, checkup::hearing, metrics, registration::OwnRegistration};

/// Taking the status holds up the protocol, so clients get one that is up to this old.
const STATUS_MICROS: u64 = 2_000;

pub struct NodeBackend {
    pub core: Core,
    pub log: Log,
    pub settler: Settler,
    pub ledger: tidewater_ledger_client::PageCache,
    pub registration: OwnRegistration,
    pub settings_hash: tidewater_rules::Hash,
    /// What the ledger's leader first answered.
    pub posted: OnceLock<LedgerWord>,
    /// See [`LedgerWord::is_superseded`].
    pub is_superseded: Mutex<Option<bool>>,
    /// The last one, and until when it is given out.
    pub status: Mutex<(u64, Status)>,
}

/// Keeps the protocol told of the ledger.
pub async fn watch_ledger(backend: Arc<NodeBackend>) {
    loop {
        backend.tell_of_ledger();
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
}

/// Fills in [`NodeBackend::posted`]. The last block can be many slots older than the inbox.
pub async fn ask_inbox(backend: Arc<NodeBackend>, ledger: tidewater_ledger_client::Client) {
    loop {
        if let (Ok(tip), Some(word)) = tokio::join!(ledger.tip(), ask_head(&ledger)) {
            backend.posted.get_or_init(|| LedgerWord { posted_slot: Some(tip.slot), ..word });
            return backend.tell_of_ledger();
        }
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
}

async fn ask_head(ledger: &tidewater_ledger_client::Client) -> Option<LedgerWord> {
    let (genesis, head) = (ledger.genesis(), ledger.latest().await.ok()?);
    let published_below = match head.as_ref().map_or(0, |head| head.epoch) {
        0 => genesis.first_epoch().end_slot,
        newest => ledger.epoch(newest).await.ok()??.value.end_slot,
    };
    let has_begun = head.is_some_and(|head| head.block.value.time_ms >= genesis.time_ms);
    Some(LedgerWord { published_below: Some(published_below), has_begun, ..LedgerWord::default() })
}

impl NodeBackend {
    pub fn tell_of_folder(&self, is_superseded: Option<bool>) {
        *self.is_superseded.lock() = is_superseded;
        self.tell_of_ledger();
    }

    fn tell_of_ledger(&self) {
        // The lock keeps an earlier verdict from overtaking a later one.
        let (is_superseded, now) = (self.is_superseded.lock(), self.core.shared.clocks.now());
        let ahead_ms = self.settler.clock_offsets().ledger_ms;
        let word = LedgerWord {
            unix_ms: ahead_ms.map(|ahead_ms| now.unix_ms.saturating_sub_signed(ahead_ms)),
            is_superseded: *is_superseded,
            is_out_of_reach: !self.settler.status().connected,
            is_asking: self.posted.get().is_none() || is_superseded.is_none(),
            ..self.posted.get().copied().unwrap_or_default()
        };
        self.core.shared.protocol.inspect(|driver| driver.machine().hear_ledger(now, word));
    }
}

impl Backend for NodeBackend {
    fn attend(&self, clients: Box<dyn Source>) {
        self.core.attend(clients);
    }

    fn submit(&self, transactions: Vec<Submission>) -> Result<(), Refusal> {
        self.core.submit(transactions)
    }

    fn screen(&self, client: Client, transactions: &[Transaction]) -> Vec<(usize, Refusal)> {
        self.core.screen(client, transactions)
    }

    fn knows(&self, transactions: &[Transaction]) -> Vec<bool> {
        self.core.shared.protocol.inspect(|driver| driver.machine().knows(transactions)).unwrap_or_default()
    }

    fn holds(&self, name: Predecessor) -> bool {
        self.core.shared.protocol.inspect(|driver| driver.machine().holds(name)).unwrap_or_default()
    }

    fn status(&self) -> Status {
        let (until, status) = &mut *self.status.lock();
        if self.core.shared.clocks.micros() >= *until {
            *status = self.core.shared.status();
            *until = self.core.shared.clocks.micros() + STATUS_MICROS;
        }
        status.clone()
    }

    fn schedule(&self) -> Schedule {
        (*self.core.shared.schedule()).clone()
    }

    fn signed_epoch(&self, slot: Slot) -> Option<Arc<SignedEpoch>> {
        self.settler.signed_epoch(slot)
    }

    fn log(&self) -> &Log {
        &self.log
    }

    fn ledger(&self) -> &dyn Ledger {
        &self.ledger
    }

    fn report_header(&self, header: SignedHeader) {
        self.core.shared.admit_own(Message::Headers(vec![header]), size_of_val(&header));
    }

    fn report_offence(&self, offence: Arc<Offence>) {
        self.core.report_offence(offence);
    }

    fn dropped_arms(&self, slot: Slot) -> Vec<ArmVote> {
        self.core.shared.protocol.inspect(|driver| driver.machine().dropped_arms(slot)).unwrap_or_default()
    }

    fn metrics(&self) -> String {
        metrics::scrape(&self.core.shared, &self.log, &self.settler, self.registration.get())
    }

    fn peers(&self, status: &Status) -> Vec<PeerStatus> {
        attendance::peers(&self.core.shared, status)
    }

    fn margin(&self, status: &Status) -> Option<Margin> {
        hearing::margin(&self.core.shared, status)
    }

    fn ledger_head(&self) -> tokio::sync::watch::Receiver<Option<Block>> {
        self.settler.head()
    }

    fn gateway_apis(&self) -> Vec<String> {
        let (schedule, me) = (self.schedule(), self.core.shared.me);
        let members = schedule.epochs().next_back().into_iter().flat_map(|epoch| &epoch.members);
        let mut urls = Vec::from_iter(members.filter(|member| member.key != me).map(|member| member.api.clone()));
        // Nodes begin at different gateways.
        let first = usize::from(me.0[0]) % urls.len().max(1);
        urls.rotate_left(first);
        urls
    }

    fn registration(&self) -> Option<Registration> {
        self.registration.get()
    }

    fn settings_hash(&self) -> Option<tidewater_rules::Hash> {
        Some(self.settings_hash)
    }

    fn network_warning(&self) -> Option<String> {
        self.core.shared.network_warning()
    }

    fn adoption(&self) -> Option<AdoptionStatus> {
        self.settler.adoption()
    }

    fn price(&self) -> Option<u64> {
        self.settler.accounts().funds.as_ref().map(|funds| funds.price)
    }

    fn clock_warning(&self) -> Option<String> {
        self.settler.clock_offsets().warning()
    }

    fn unix_ms(&self) -> u64 {
        self.core.shared.clocks.now().unix_ms
    }
}

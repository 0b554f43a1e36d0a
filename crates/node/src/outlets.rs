//! Where the core's outputs go, apart from the network. A node has a store and an API there, and a simulator its models.

use std::sync::Arc;

use tidewater_api::Answers;
use tidewater_protocol::{Event, Output};
use tidewater_relay::Read;
use tidewater_rules::{Certificate, Fragment, Offence, Position, Record, Recovered, Segment, SignedEpoch, Slot};
use tidewater_settle::Settler;
use tidewater_store::{Error, Log, Notice, ReadError, Writer};

use crate::{answering::AnswerQueue, event_loop::Brake};

/// The journal's appending end, as in [`Writer`].
pub trait Journal: Send {
    fn on_notice(&self, listener: Box<dyn Fn(Notice) + Send + Sync>);
    fn append(&self, record: Record);
    fn write_out(&self);
    fn sync(&self, number: u64);
    fn start_from(&self, checkpoint: Arc<Certificate>) -> Result<Recovered, Error>;
}

/// What the core reads of the journal, as in [`Log`].
pub trait StoredLog: Send + Sync {
    fn backlog_bytes(&self) -> u64;
    fn read_after(&self, after: Position, max_bytes: usize) -> Result<Segment, ReadError>;
    fn read_stripes(&self, read: Read) -> Result<Segment, ReadError>;
    fn offer_copy(&self, _: &Arc<Fragment>) -> bool {
        false
    }
    fn is_outrun(&self) -> bool {
        false
    }
    fn wait_for_disk(&self) {}
}

impl Brake for Arc<dyn StoredLog> {
    fn is_on(&self) -> bool {
        self.is_outrun()
    }

    fn wait(&self) {
        tracing::warn!("the disk is slower than the log; the node waits for it, since max_unsynced_bytes is reached");
        self.wait_for_disk();
    }
}

/// The node's clients, as in [`Answers`], and its link to the ledger.
pub trait Audience: Send {
    /// Whether the settled log is being read on a slow line, which peers' answers would only crowd.
    fn ledger_needs_the_line(&self) -> bool {
        false
    }

    /// How many of the notes that it was given to keep are on disk, or replaced there by later ones.
    fn notes_written(&self) -> u64 {
        u64::MAX
    }

    /// A new machine has taken over after a skip ahead. It knows of no earlier submission, and will answer none.
    fn start_anew(&self) {
        self.event(&Event::CutOff);
    }

    fn deliver(&self, answer: Output);
    fn wants_signed(&self) -> bool;
    fn gather_for(&self, micros: u64);
    fn event(&self, event: &Event);
    fn offence(&self, offence: Arc<Offence>);
    fn signed_epoch(&self, slot: Slot) -> Option<Arc<SignedEpoch>>;
    /// See [`Output::Epoch`].
    fn epoch(&self, epoch: Arc<SignedEpoch>);
}

impl Journal for Writer {
    fn on_notice(&self, listener: Box<dyn Fn(Notice) + Send + Sync>) {
        Writer::on_notice(self, listener);
    }

    fn append(&self, record: Record) {
        Writer::append_at_once(self, record);
    }

    fn write_out(&self) {
        Writer::write_out(self);
    }

    fn sync(&self, number: u64) {
        Writer::sync(self, number);
    }

    fn start_from(&self, checkpoint: Arc<Certificate>) -> Result<Recovered, Error> {
        Writer::start_from(self, checkpoint)
    }
}

impl StoredLog for Log {
    fn backlog_bytes(&self) -> u64 {
        Log::recent_backlog_bytes(self)
    }

    fn read_after(&self, after: Position, max_bytes: usize) -> Result<Segment, ReadError> {
        Log::intact_after(self, after, max_bytes)
    }

    fn read_stripes(&self, read: Read) -> Result<Segment, ReadError> {
        Log::select(self, read.from, |position| read.stripes.carry(position), read.bytes, read.fragments)
    }

    fn offer_copy(&self, fragment: &Arc<Fragment>) -> bool {
        Log::offer_copy(self, fragment)
    }

    fn is_outrun(&self) -> bool {
        Log::is_outrun(self)
    }

    fn wait_for_disk(&self) {
        Log::wait_for_disk(self);
    }
}

pub(crate) struct ApiAndLedger {
    pub answers: Answers,
    pub settler: Settler,
    pub answered: Arc<AnswerQueue>,
}

impl Audience for ApiAndLedger {
    fn ledger_needs_the_line(&self) -> bool {
        self.settler.needs_the_line()
    }

    fn notes_written(&self) -> u64 {
        self.settler.notes_written()
    }

    fn start_anew(&self) {
        self.answers.start_anew();
    }

    fn deliver(&self, answer: Output) {
        match answer {
            Output::Refused { .. } | Output::NoRoom { .. } => self.answers.deliver(answer),
            Output::Total(total) => self.settler.keep_total(total),
            Output::Errand(errand) => self.settler.run_errand(errand),
            _ => self.answered.push(answer),
        }
    }

    fn wants_signed(&self) -> bool {
        self.answers.wants_signed()
    }

    fn gather_for(&self, micros: u64) {
        self.answers.gather_for(micros);
    }

    fn event(&self, event: &Event) {
        self.answers.event(event);
        if let Event::LostTurn { slot, declined: true, .. } = event {
            self.settler.leave_posting(*slot);
        }
    }

    fn offence(&self, offence: Arc<Offence>) {
        self.answers.offence(offence.clone(), &self.settler.schedule());
        self.settler.report(offence);
    }

    fn signed_epoch(&self, slot: Slot) -> Option<Arc<SignedEpoch>> {
        self.settler.signed_epoch(slot)
    }

    fn epoch(&self, epoch: Arc<SignedEpoch>) {
        self.settler.offer_epochs(vec![epoch]);
    }
}

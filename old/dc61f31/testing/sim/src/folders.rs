//! Moves and copies of data folders, and the gateways' dealings with the ledger about them.

use tidewater_inbox::{Outcome, Request};
use tidewater_protocol::Machine;
use tidewater_rules::{Hash, Notes, Record, Slot, Tenure, Votes};

use crate::{Action, Plan, disk::Disk, world::World};

/// In one plan of three, some power cuts become moves, and some lost disks become copies that nobody has announced.
pub fn add_moves(mut plan: Plan) -> Plan {
    let rng = &mut fastrand::Rng::with_seed(plan.seed ^ 0x6d6f_7665_7300_0000);
    if plan.seed >= crate::spells::FIRST_SPELL_SEED && rng.u32(..3) == 0 {
        for fault in plan.faults.iter_mut().filter(|fault| fault.for_ms.is_some()) {
            fault.action = match fault.action {
                Action::PowerLoss if rng.u32(..4) > 0 => Action::Move,
                Action::Wipe if rng.bool() => Action::Copy,
                action => action,
            };
        }
    }
    plan
}

/// What a folder holds beside its journal.
#[derive(Clone, Default)]
pub struct Folder {
    /// Each with the time at which it was written.
    tenures: Vec<(u64, Tenure)>,
    notes: Vec<(u64, Notes)>,
    /// With the journal's length when the folder was marked.
    pub ticket: Option<(Hash, usize)>,
    /// The ticket that the last backup has.
    backed_up: Option<Hash>,
    /// It is a backup that lacks votes, and the gateway has not rejoined on it.
    pub is_superseded: bool,
}

impl Folder {
    pub fn tenure(&self) -> Tenure {
        self.tenures.last().map(|(_, tenure)| *tenure).unwrap_or_default()
    }

    pub fn notes(&self) -> Notes {
        self.notes.last().map(|(_, notes)| notes.clone()).unwrap_or_default()
    }

    pub fn keep(&mut self, time: u64, notes: Notes) {
        self.notes.push((time, notes));
    }

    pub fn write(&mut self, time: u64, tenure: Tenure) {
        if tenure != self.tenure() {
            self.tenures.push((time, tenure));
        }
    }
}

impl Disk {
    /// What `tidewater move` would mark it with, unless that refuses.
    fn next_ticket(&self) -> Option<Hash> {
        let (recovered, tenure) = (self.recover(), self.folder.tenure());
        let untried = recovered.ticket.filter(|ticket| tenure.ticket != Some(*ticket));
        recovered.votes.filter(Votes::is_record).and(untried.or((!tenure.is_pending).then_some(tenure.folder)))
    }

    fn become_copy(&mut self, time: u64, ticket: Option<Hash>) {
        (self.folder.tenures, self.folder.ticket) = (Vec::new(), ticket.map(|ticket| (ticket, self.len())));
        if ticket.is_none() {
            let unknown = Votes { covers_from: Slot::MAX, ..Votes::default() };
            self.append(time, Record::Votes(unknown)).expect("votes need no other record");
            self.sync_up_to(self.len());
        }
    }

    /// Does to the rest of the folder what `action` has done to the journal, which it has taken back to the time `as_of`.
    pub fn change_folder(&mut self, action: Action, time: u64, as_of: u64, lost_votes: bool) {
        let len = self.len();
        self.folder.tenures.retain(|(written, _)| *written <= as_of);
        self.folder.ticket.take_if(|(_, marked)| *marked > len);
        self.folder.notes.retain(|(written, _)| *written <= as_of && action != Action::RestoreBackup);
        match action {
            Action::Wipe | Action::Unmount => self.folder = Folder::default(),
            Action::BackUp => (self.backed_up, self.folder.backed_up) = (len, self.recover().ticket),
            Action::RestoreBackup => {
                self.folder.is_superseded |= lost_votes;
                self.become_copy(time, self.folder.backed_up);
            }
            Action::Copy => self.become_copy(time, self.recover().ticket),
            // Its operator leaves a folder where it is if the command refuses.
            Action::Move => {
                if let Some(ticket) = self.next_ticket() {
                    (self.backed_up, self.folder.backed_up) = (len, Some(ticket));
                    self.become_copy(time, Some(ticket));
                }
            }
            _ => {}
        }
    }
}

impl World<'_> {
    /// One call in a round, so that a fault can come between any two.
    pub fn keep_folder(&mut self, index: usize) {
        let (unix_ms, host) = (self.unix_ms(), &mut self.hosts[index]);
        let (now, is_online) = (host.now(self.time), host.is_online());
        let Some(process) = host.process.as_mut().filter(|_| host.gateway && is_online) else { return };
        let random = Hash::tagged("folder", &(index as u64, self.time));
        process.word.is_superseded = process.keeper.is_superseded;
        process.machine.hear_ledger(now, process.word);
        process.keeper.follow(process.machine.status(now).record_from, random);
        host.disk.folder.write(self.time, process.keeper.tenure);
        let mut raise = None;
        while process.keeper.has_question() {
            let request = Request::incarnation(self.ledger.schedule.chain(), &host.key, raise);
            let Ok(Outcome::Incarnation(current)) = self.ledger.request(request, unix_ms) else { return };
            if raise.is_some() {
                // The answer is lost, and the next round asks again.
                return self.oracle.count("incarnation");
            }
            raise = process.keeper.hear(current);
        }
        process.word.is_superseded = process.keeper.is_superseded;
        process.machine.hear_ledger(now, process.word);
    }
}

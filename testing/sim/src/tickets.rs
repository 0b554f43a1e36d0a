//! Every submission ends in exactly one answer, and until then its gateway holds its transaction.
//!
//! A run's end finds a missing answer only at a process that is still up. This finds it at once.

use tidewater_protocol::{Input, Machine, Ticket};

use crate::{
    host::Process,
    world::{ROUND, World},
};

/// The submissions that one process has been given, and had not answered at the last check.
#[derive(Default)]
pub struct OpenTickets {
    tickets: Vec<Ticket>,
    checked_at: u64,
}

impl OpenTickets {
    pub fn note(&mut self, input: &Input) {
        if let Input::Submit(submissions) = input {
            self.tickets.extend(submissions.iter().map(|submission| submission.ticket));
        }
    }
}

impl World<'_> {
    /// The process's outputs must have been carried out.
    pub fn check_tickets(&mut self, index: usize, process: &mut Process) {
        let Process { tickets: open, machine, .. } = process;
        if self.time < open.checked_at + ROUND || self.hosts[index].lied {
            return;
        }
        open.checked_at = self.time;
        self.check_set_aside(index, machine);
        let submissions = &self.oracle.submissions;
        open.tickets.retain(|ticket| submissions[*ticket as usize].answer.is_none());
        let is_dropped = |ticket: &mut Ticket| !machine.holds((&submissions[*ticket as usize].transaction).into());
        for ticket in Vec::from_iter(open.tickets.extract_if(.., is_dropped)) {
            self.oracle.violation(format!("node {index} has dropped submission {ticket} with no answer"));
        }
    }
}

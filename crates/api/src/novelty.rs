//! What to tell the sender of a submission that cannot be taken. Only a new transaction is refused, since the refusal of a
//! repeat reads as if the transaction were not in the log.

use tidewater_protocol::{Output, Submission};
use tidewater_rules::{Refusal, Transaction};

use crate::{Answers, Backend, answers::Reply};

#[derive(Clone, Copy)]
pub(crate) enum Novelty {
    New,
    /// The node has saved or forwarded it, or it has expired and may be in the log.
    Repeat,
    /// An earlier process may have answered it as saved.
    Uncertain,
}

/// Asks the protocol, so it must not be called within that one's turn, nor under a lock that answers take.
pub(crate) fn novelty<'a>(
    transactions: impl Iterator<Item = &'a Transaction>,
    backend: &dyn Backend,
    answers: &Answers,
) -> Vec<Novelty> {
    let transactions = Vec::from_iter(transactions.cloned());
    if transactions.is_empty() {
        return Vec::new();
    }
    let other = if answers.recent.gap.is_still_open(backend) { Novelty::Uncertain } else { Novelty::New };
    // A node that has stopped gives no answers.
    let known = backend.knows(&transactions).into_iter().chain(std::iter::repeat(true));
    known.take(transactions.len()).map(|is_known| if is_known { Novelty::Repeat } else { other }).collect()
}

/// Answers submissions that the node or its admission has not taken.
pub(crate) fn turn_away(submissions: &[Submission], refusal: Refusal, backend: &dyn Backend, answers: &Answers) {
    let novelties = novelty(submissions.iter().map(|submission| &submission.transaction), backend, answers);
    for (&Submission { ticket, ref transaction, .. }, novelty) in submissions.iter().zip(novelties) {
        match novelty {
            Novelty::New => answers.deliver(Output::Refused { ticket, refusal }),
            Novelty::Repeat => answers.dismiss(ticket, Reply::NoRoom(ticket as u32, transaction.clone())),
            Novelty::Uncertain => answers.dismiss(ticket, Reply::NotCaughtUp),
        }
    }
}

//! What a gateway does with the verdicts.

use tidewater_protocol::{Output, Submission};

use super::{Judged, Verdict};
use crate::{Answers, Backend, answers::Reply};

/// A repeat of what the node holds goes on whatever the verdict. Its application may refuse a payment because that very
/// payment has emptied the account, and the sender must still learn its position.
pub(crate) fn act_on(judged: Judged, backend: &dyn Backend, answers: &Answers) {
    let doubted = judged.iter().filter(|(_, verdict)| matches!(verdict, Verdict::NotAdmitted(_)));
    let doubted = Vec::from_iter(doubted.map(|(submission, _)| submission.transaction.clone()));
    let mut is_known = if doubted.is_empty() { Vec::new() } else { backend.knows(&doubted) }.into_iter();
    let mut admitted: Vec<Submission> = Vec::with_capacity(judged.len());
    let mut refused = Vec::new();
    for (submission, verdict) in judged {
        let ticket = submission.ticket;
        match verdict {
            Verdict::NotAdmitted(reason) if is_known.next() != Some(true) => refused.push((ticket, reason)),
            Verdict::Admitted | Verdict::NotAdmitted(_) => admitted.push(submission),
            Verdict::Refused(refusal) => answers.deliver(Output::Refused { ticket, refusal }),
        }
    }
    let tickets = Vec::from_iter(admitted.iter().map(|submission| submission.ticket));
    if !admitted.is_empty()
        && let Err(refusal) = backend.submit(admitted)
    {
        tickets.into_iter().for_each(|ticket| answers.deliver(Output::Refused { ticket, refusal }));
    }
    for (ticket, reason) in refused {
        answers.dismiss(ticket, Reply::NotAdmitted(ticket as u32, reason));
    }
}

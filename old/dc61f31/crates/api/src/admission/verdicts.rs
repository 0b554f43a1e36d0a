//! What a gateway does with the verdicts.

use tidewater_protocol::Output;

use super::{Judged, Verdict};
use crate::{
    Answers, Backend,
    answers::Reply,
    novelty::{Novelty, novelty, turn_away},
};

/// A repeat of what the node holds goes on whatever the verdict. Its application may refuse a payment because that very
/// payment has emptied the account, and the sender must still learn its position.
pub(crate) fn act_on(judged: Judged, backend: &dyn Backend, answers: &Answers) {
    let doubted = judged.iter().filter(|(_, verdict)| *verdict != Verdict::Admitted);
    let mut doubted = novelty(doubted.map(|(submission, _)| &submission.transaction), backend, answers).into_iter();
    let (mut admitted, mut refused) = (Vec::with_capacity(judged.len()), Vec::new());
    for (submission, verdict) in judged {
        match if verdict == Verdict::Admitted { None } else { doubted.next() } {
            None | Some(Novelty::Repeat) => admitted.push(submission),
            Some(novelty) => refused.push((submission.ticket, verdict, novelty)),
        }
    }
    if !admitted.is_empty()
        && let Err(refusal) = backend.submit(admitted.clone())
    {
        turn_away(&admitted, refusal, backend, answers);
    }
    for (ticket, verdict, novelty) in refused {
        match (verdict, novelty) {
            (Verdict::NotAdmitted(reason), Novelty::New) => {
                answers.dismiss(ticket, Reply::NotAdmitted(ticket as u32, reason))
            }
            (Verdict::Refused(refusal), Novelty::New) => answers.deliver(Output::Refused { ticket, refusal }),
            _ => answers.dismiss(ticket, Reply::NotCaughtUp),
        }
    }
}

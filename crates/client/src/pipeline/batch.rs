//! Submissions as one JSON-RPC request.

use std::collections::VecDeque;

use tidewater_rules::Level;

use super::Offer;
use crate::{
    Error, Rpc,
    rpc::{CALL_TIME, upload_time},
    wire::Submit,
};

const MAX_COUNT: usize = 256;
/// As hex, this is half of what a request may have.
const MAX_BYTES: usize = 256 << 10;

/// `first`, and as much of the queue as fits beside it.
pub(super) fn fill(first: Offer, queue: &mut VecDeque<Offer>) -> Vec<Offer> {
    let mut bytes = first.transaction.bytes().len();
    let mut fits = |offer: &mut Offer| {
        bytes += offer.transaction.bytes().len();
        bytes <= MAX_BYTES
    };
    let rest = std::iter::from_fn(|| queue.pop_front_if(&mut fits)).filter(|offer| !offer.caller.is_closed());
    [first].into_iter().chain(rest).take(MAX_COUNT).collect()
}

/// Ends early if no caller waits any more.
pub(super) async fn submit(node: Rpc, level: Level, mut offers: Vec<Offer>) {
    let calls = Vec::from_iter(offers.iter().map(|offer| Submit::new(&offer.transaction, level, offer.wait)));
    let sending = upload_time(calls.iter().map(|call| 2 * call.transaction.0.len()).sum());
    let limit = offers.iter().map(|offer| offer.wait).max().unwrap_or_default() + sending + CALL_TIME;
    let all_gone = async {
        for offer in &mut offers {
            offer.caller.closed().await;
        }
    };
    let verdicts = tokio::select! {
        verdicts = node.call_each("tw_submit", &calls, limit) => verdicts,
        () = all_gone => return,
        // Four on dead connections would hold up all others.
        _ = async { tokio::join!(node.given_up(), tokio::time::sleep(sending)) } => Err(node.no_answer("a new connection has answered sooner")),
    };
    let verdicts = verdicts.unwrap_or_else(|error| offers.iter().map(|_| Err(copy(&error, &node))).collect());
    for (offer, verdict) in offers.into_iter().zip(verdicts) {
        _ = offer.caller.send(verdict);
    }
}

fn copy(error: &Error, node: &Rpc) -> Error {
    match error {
        Error::Unreachable { url, why } => Error::Unreachable { url: url.clone(), why: why.clone() },
        Error::Rpc(error) => Error::Rpc(error.clone()),
        Error::Refused(refusal) => Error::Refused(*refusal),
        Error::NoAnswer { why, .. } => node.no_answer(why),
        other => node.no_answer(other),
    }
}

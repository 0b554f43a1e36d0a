//! Calls that go on after their node's turn, since at first a distant link looks like a silent node.

use std::{pin::Pin, time::Duration};

use futures_util::{StreamExt, stream::FuturesUnordered};
use tokio::time::sleep;

use crate::{Client, Error};

/// How long a call should go on after its turn. A new connection takes up to four round trips.
pub(crate) const LATE_TIME: Duration = Duration::from_secs(3);

/// Each call must end by itself, and gives its node's place with its answer.
pub(crate) struct Late<'a, F> {
    client: &'a Client,
    calls: FuturesUnordered<Pin<Box<F>>>,
}

impl<'a, T, F: Future<Output = Result<(usize, T), Error>>> Late<'a, F> {
    pub fn new(client: &'a Client) -> Late<'a, F> {
        Late { client, calls: FuturesUnordered::new() }
    }

    /// The result of `call`, or the answer to an earlier one. `None` if neither comes within `turn`.
    pub async fn turn(&mut self, call: F, turn: Duration) -> Option<Result<(usize, T), Error>> {
        let mut call = Box::pin(call);
        let answer = tokio::select! {
            biased;
            result = &mut call => return Some(result),
            Some(answer) = self.answer() => Some(Ok(answer)),
            () = sleep(turn) => None,
        };
        self.calls.push(call);
        answer
    }

    /// `None` once all have failed. The client returns to the node that answers, to which it now has a connection.
    pub async fn answer(&mut self) -> Option<(usize, T)> {
        loop {
            if let Ok((place, answer)) = self.calls.next().await? {
                self.client.return_to(place);
                return Some((place, answer));
            }
        }
    }
}

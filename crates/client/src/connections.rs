//! A client's HTTP connections to one node: how many calls are open at once, and when the idle ones are given up.

use std::{
    pin::pin,
    sync::{Arc, Mutex},
    time::Duration,
};

use bytes::Bytes;
use futures_util::future::OptionFuture;
use http_body_util::Full;
use hyper::{Request, Response, body::Incoming};
use hyper_util::{
    client::legacy,
    rt::{TokioExecutor, TokioTimer},
};
use tokio::{
    sync::{Semaphore, SemaphorePermit, watch},
    time::{Instant, sleep, timeout_at},
};

use crate::{
    address::Connector,
    rpc::{CALL_TIME, IDLE_TIME},
};

/// For calls that are answered at once, and as many for those that may wait. With a client's submissions, that stays
/// below the 100 connections that a node allows an address.
const MOST_CALLS: usize = 16;
/// When the whole chain resumes, a new connection can be first by chance. The old ones then answer within this time too.
pub(crate) const DOUBT: Duration = Duration::from_millis(100);

type Http = legacy::Client<Connector, Full<Bytes>>;

/// Clones share the connections.
#[derive(Clone)]
pub(crate) struct Pool {
    connector: Connector,
    http: watch::Sender<Http>,
}

fn http(connector: &Connector) -> Http {
    let mut builder = legacy::Client::builder(TokioExecutor::new());
    builder.pool_timer(TokioTimer::new()).pool_idle_timeout(IDLE_TIME).build(connector.clone())
}

impl Pool {
    pub fn new(connector: &Connector) -> Pool {
        Pool { connector: connector.clone(), http: watch::Sender::new(http(connector)) }
    }

    /// Later calls take new connections.
    pub fn renew(&self) {
        self.http.send_replace(http(&self.connector));
    }

    pub async fn renewed(&self) {
        _ = self.http.subscribe().changed().await;
    }

    /// If the pool is renewed meanwhile, a call that `may_repeat` is made over a new connection too. Every call is safe to repeat.
    pub async fn request(
        &self,
        request: Request<Full<Bytes>>,
        may_repeat: bool,
    ) -> Result<Response<Incoming>, legacy::Error> {
        let mut pools = self.http.subscribe();
        let first = pools.borrow().request(request.clone());
        let (mut first, mut repeat) = (pin!(first), None);
        loop {
            let is_renewed = async {
                _ = pools.changed().await;
                sleep(DOUBT).await;
            };
            tokio::select! {
                biased;
                response = &mut first => return response,
                Some(Ok(response)) = OptionFuture::from(repeat.take()) => return Ok(response),
                () = is_renewed, if may_repeat => {}
            }
            repeat = Some(pools.borrow_and_update().request(request.clone()));
        }
    }
}

/// Bounds the calls that are open at once. Clones share the bound.
#[derive(Clone)]
pub(crate) struct Turns(Arc<[Queue; 2]>);

struct Queue {
    free: Semaphore,
    answered_at: Mutex<Instant>,
}

/// Passes on when it is dropped.
pub(crate) struct Turn<'a> {
    queue: &'a Queue,
    _permit: SemaphorePermit<'a>,
    pub deadline: Instant,
}

impl Turns {
    pub fn new() -> Turns {
        Turns([(); 2].map(|()| Queue { free: Semaphore::new(MOST_CALLS), answered_at: Instant::now().into() }).into())
    }

    /// For a call that may take `limit`. Its time in the queue counts only from the node's last answer.
    pub async fn take(&self, limit: Duration) -> Option<Turn<'_>> {
        let (queue, began) = (&self.0[usize::from(limit > CALL_TIME)], Instant::now());
        let deadline = || began.max(*queue.answered_at.lock().unwrap()) + limit;
        let mut permit = pin!(queue.free.acquire());
        loop {
            match timeout_at(deadline(), &mut permit).await {
                Ok(permit) => return Some(Turn { queue, _permit: permit.ok()?, deadline: deadline() }),
                Err(_) if deadline() <= Instant::now() => return None,
                Err(_) => {}
            }
        }
    }
}

impl Turn<'_> {
    pub fn note_answer(&self) {
        *self.queue.answered_at.lock().unwrap() = Instant::now();
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;
    use tokio::time::sleep_until;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_queue_costs_a_call_no_time_at_a_node_that_answers_and_gains_a_silent_one_none() {
        let (turns, began) = (Turns::new(), Instant::now());
        let answered = async |_| {
            let turn = turns.take(CALL_TIME).await.unwrap();
            timeout_at(turn.deadline, sleep(CALL_TIME / 5)).await.unwrap();
            turn.note_answer();
        };
        join_all((0..10 * MOST_CALLS).map(answered)).await;
        assert_eq!(began.elapsed(), 2 * CALL_TIME);
        let unanswered = async |_| {
            if let Some(turn) = turns.take(CALL_TIME).await {
                sleep_until(turn.deadline).await;
            }
        };
        join_all((0..10 * MOST_CALLS).map(unanswered)).await;
        assert_eq!(began.elapsed(), 3 * CALL_TIME);
    }
}

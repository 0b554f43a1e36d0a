//! All of a client's submissions to one gateway, over a few connections.
//!
//! A lone submission is an ordinary call. Once submissions overlap, the pipeline opens the binary stream. Until that is
//! open, or if a proxy does not pass it, they go as JSON-RPC batches. Nothing here checks a signature.

mod batch;
mod shared_stream;

use std::{
    collections::VecDeque,
    io,
    sync::{Arc, Mutex},
    time::Duration,
};

use futures_util::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use tidewater_rules::{Level, Promise, Transaction};
use tokio::{
    sync::{Notify, mpsc, oneshot},
    time::Instant,
};

use self::shared_stream::SharedStream;
use crate::{Error, Rpc, stream};

/// How many calls may be open at once.
const MAX_CALLS: usize = 4;
/// How long after a stream has failed the next one may be opened.
const REST: Duration = Duration::from_secs(5);
const OFFERS_PER_TURN: usize = 1024;

type Verdict = Result<Promise, Error>;

struct Offer {
    transaction: Transaction,
    /// How long the gateway may sit on it.
    wait: Duration,
    caller: oneshot::Sender<Verdict>,
}

pub(crate) struct Pipeline {
    node: Rpc,
    /// Signed or saved.
    level: Level,
    /// Unbounded in type only: each offer has a call that waits for it.
    offers: Mutex<Option<mpsc::UnboundedSender<Offer>>>,
    reconnect: Arc<Notify>,
}

/// Dropping it withdraws the transaction, unless that has left.
pub(crate) struct Offered(oneshot::Receiver<Verdict>);

impl Offered {
    /// The gateway's answer, which is not verified. It has no time limit.
    pub async fn answer(self) -> Verdict {
        self.0.await.map_err(|_| io::Error::other("the runtime that ran the submission has ended"))?
    }
}

impl Pipeline {
    pub fn new(node: Rpc, level: Level) -> Pipeline {
        Pipeline { node, level, offers: Mutex::default(), reconnect: Arc::default() }
    }

    /// A new connection has answered sooner than these. So it gives up its stream, if that stays silent.
    pub fn reconnect(&self) {
        self.reconnect.notify_one();
    }

    /// Transactions leave in the order of these calls.
    pub fn offer(&self, transaction: &Transaction, wait: Duration) -> Offered {
        let (caller, answer) = oneshot::channel();
        let mut offers = self.offers.lock().unwrap();
        // A client may be made outside a runtime, and may outlive one.
        offers.take_if(|offers| offers.is_closed());
        _ = offers.get_or_insert_with(|| self.start()).send(Offer { transaction: transaction.clone(), wait, caller });
        Offered(answer)
    }

    fn start(&self) -> mpsc::UnboundedSender<Offer> {
        let ((sender, offers), (queue, calls)) = (mpsc::unbounded_channel(), Default::default());
        let link = Link::Closed { until: Instant::now() };
        tokio::spawn(
            Driver { node: self.node.clone(), level: self.level, queue, calls, link }
                .run(offers, self.reconnect.clone()),
        );
        sender
    }
}

enum Link {
    Closed { until: Instant },
    Opening(BoxFuture<'static, io::Result<SharedStream>>),
    Open(Box<SharedStream>),
}

impl Link {
    /// Safe to cancel.
    async fn advance(&mut self) {
        match self {
            Link::Closed { .. } => std::future::pending().await,
            Link::Opening(opening) => {
                if let Ok(stream) = opening.await {
                    return *self = Link::Open(stream.into());
                }
            }
            Link::Open(stream) => match stream.advance().await {
                Ok(()) => return,
                Err(why) => stream.fail(&why),
            },
        }
        *self = Link::Closed { until: Instant::now() + REST };
    }
}

struct Driver {
    node: Rpc,
    level: Level,
    queue: VecDeque<Offer>,
    calls: FuturesUnordered<BoxFuture<'static, ()>>,
    link: Link,
}

impl Driver {
    /// Ends with the last clone of the client.
    async fn run(mut self, mut offers: mpsc::UnboundedReceiver<Offer>, reconnect: Arc<Notify>) {
        let mut fresh = Vec::new();
        loop {
            tokio::select! {
                count = offers.recv_many(&mut fresh, OFFERS_PER_TURN) => if count == 0 { return },
                Some(()) = self.calls.next() => {}
                () = self.link.advance() => {}
                () = reconnect.notified() => self.reconnect(),
            }
            self.queue.extend(fresh.drain(..));
            self.open_if_busy();
            self.dispatch();
        }
    }

    fn reconnect(&mut self) {
        if let Link::Open(stream) = &mut self.link {
            stream.doubt();
        }
    }

    fn open_if_busy(&mut self) {
        if matches!(self.link, Link::Closed { until } if until <= Instant::now())
            && self.queue.len() + self.calls.len() > 1
        {
            let (node, signed_notices) = (self.node.clone(), self.level == Level::Signed);
            let open = async move { Ok(SharedStream::new(stream::open(&node.address, signed_notices).await?, node)) };
            self.link = Link::Opening(open.boxed());
        }
    }

    fn dispatch(&mut self) {
        while let Some(offer) = self.queue.pop_front() {
            match &mut self.link {
                _ if offer.caller.is_closed() => {}
                Link::Open(stream) if stream.has_room() => stream.push(offer),
                Link::Closed { .. } | Link::Opening(_) if self.calls.len() < MAX_CALLS => {
                    let offers = batch::fill(offer, &mut self.queue);
                    self.calls.push(batch::submit(self.node.clone(), self.level, offers).boxed());
                }
                _ => return self.queue.push_front(offer),
            }
        }
    }
}

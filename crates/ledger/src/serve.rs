//! One link to the port: tells replicas from clients, and takes the clients' requests through [admission](crate::admission).

use std::{io, net::IpAddr, sync::Arc, time::Duration};

use borsh::BorshDeserialize;
use bytes::Bytes;
use futures_util::FutureExt;
use tidewater_inbox::Outcome;
use tidewater_ledger_client::{
    link::{Lengths, Link, MAX_REQUEST, invalid},
    wire::{Hello, LOST_BODY, LOST_WORDS, Request, Response, VERSION},
};
use tidewater_rules::{PublicKey, encode};
use tidewater_shares::{Occupant, Seat, Source};
use tokio::{
    sync::{oneshot, watch},
    time::{sleep, timeout},
};

pub use crate::admission::Limits;
use crate::{
    admission::{Progress, busy, cost_of_failure, turn},
    answer::{Failure, unavailable},
    forward::forward,
    peer,
    replica::Shared,
};

/// Only a replica that forwards a client sends a body.
const HELLO: Lengths = Lengths { head: 256, body: 32 };
/// How long a handshake may take, and a link to say who it is.
pub const HELLO_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a client has to send one request, or to take more of a response.
pub const TRANSFER_TIMEOUT: Duration = Duration::from_secs(20);
/// For all of a response it has that, and the time that a line of this rate needs.
const SLOWEST_BYTES_PER_S: u64 = 12_000;
/// The same for a request. It may bring the last copy of a fragment, and one that is this slow gives its room to whoever lacks it.
const SLOWEST_SENDER_BYTES_PER_S: u64 = 2_000;
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
pub const DISPLACED: &str = "it is at its limit of clients or of their bytes, and another has taken this one's place";

/// A client, as far as it is known.
pub struct Caller {
    /// Its own, also if a replica forwards it.
    pub address: IpAddr,
    pub source: Source,
    /// By its own word.
    pub key: Option<PublicKey>,
    pub occupant: Arc<Occupant>,
}

/// `replica` is the key of the one that has opened the link, if that is a replica.
pub async fn converse(shared: Arc<Shared>, mut link: Link, replica: Option<PublicKey>) -> io::Result<()> {
    let (address, occupant) = (link.connection().address(), Occupant::new());
    let source = shared.limits.members.source(address);
    let mut caller = Caller { address, source, key: None, occupant: occupant.clone() };
    let mut place = if replica.is_none() { shared.limits.strangers.enter(source, &occupant, 1) } else { None };
    let greeting = greet(&shared, &mut link, &mut caller, replica.is_some());
    let Some(hello) = occupant.stay(greeting).await else { return turn_away(link) };
    if hello?.is_peer {
        let peer = replica.ok_or_else(|| invalid("it is no replica"))?;
        link.connection().widen();
        link.set_gate(shared.gate.clone(), replica);
        return peer::serve(shared, link, peer).await;
    }
    link.set_gate(Some(Progress::gate(occupant.clone(), shared.gate.clone())), caller.key);
    let mut is_sending = false;
    match occupant.stay(shared.serve(&mut link, &mut caller, &mut place, &mut is_sending)).await {
        Some(leader) => occupant.stay(forward(&shared, link, &caller, leader?)).await.unwrap_or(Ok(())),
        None if is_sending => Ok(()),
        None => turn_away(link),
    }
}

async fn greet(shared: &Shared, link: &mut Link, caller: &mut Caller, is_replica: bool) -> io::Result<Hello> {
    let limit = HELLO_TIMEOUT + link.connection().line().repair_time();
    let (head, body) = timeout(limit, link.receive(HELLO_TIMEOUT, HELLO)).await??;
    if !head.starts_with(&VERSION.to_le_bytes()) {
        return Err(refuse(link, "it speaks version 1 of the ledger's protocol").await);
    }
    let hello = Hello::try_from_slice(&head)?;
    if hello.chain != shared.base.chain().hash {
        return Err(refuse(link, "it serves another chain").await);
    }
    if !body.is_empty() {
        let forwarded = is_replica.then(|| IpAddr::try_from_slice(&body));
        caller.address = forwarded.ok_or_else(|| invalid("no replica forwards this client"))??;
    }
    caller.key = hello.from;
    caller.occupant.touch();
    Ok(hello)
}

fn farewell(why: &str) -> Vec<u8> {
    encode(&Response::Unavailable { leader: None, why: why.into() })
}

/// Says why the link ends.
async fn refuse(link: &mut Link, why: &str) -> io::Error {
    _ = timeout(Duration::from_millis(200), link.send(&farewell(why), &[])).await;
    invalid(why)
}

/// Says why without waiting, since another has the link's place already.
fn turn_away(mut link: Link) -> io::Result<()> {
    link.send(&farewell(DISPLACED), &[]).now_or_never().unwrap_or(Ok(()))
}

impl Shared {
    /// Answers requests, until one asks for the link to be forwarded to the leader that this gives.
    async fn serve(
        self: &Arc<Self>,
        link: &mut Link,
        caller: &mut Caller,
        place: &mut Option<Seat>,
        is_sending: &mut bool,
    ) -> io::Result<u32> {
        let mut seated_as = None;
        loop {
            caller.source = self.limits.members.source(caller.address);
            if seated_as.replace(caller.source) != Some(caller.source) {
                *place = None;
                let seat = self.limits.clients.enter(caller.source, &caller.occupant, 1);
                *place = Some(seat.ok_or_else(|| invalid("it has too many clients"))?);
            }
            let lengths = timeout(IDLE_TIMEOUT, link.next(IDLE_TIMEOUT)).await??;
            if lengths.head > MAX_REQUEST.head || lengths.body > MAX_REQUEST.body {
                return Err(refuse(link, "the request is too long").await);
            }
            let Some((head, seat)) = self.read(link, caller, lengths.head).await? else {
                return Err(refuse(link, "it is at its limit of requests' bytes").await);
            };
            let Ok(request) = Request::try_from_slice(&head) else {
                return Err(refuse(link, "the request is malformed").await);
            };
            drop(head);
            // Any other request is a few bytes, once it is decoded.
            let _seat = matches!(request, Request::Post(_) | Request::Seen(_) | Request::LastBlock(_)).then_some(seat);
            caller.occupant.touch();
            if let Request::Time(Some(report)) = &request {
                self.meet_gateway(report, caller.address, link.connection());
            }
            let reply = match request {
                Request::Submit => match self.read(link, caller, lengths.body).await? {
                    Some((body, seat)) => link.busy(self.submit_in_turn(body, seat)).await?.map(Reply::plain),
                    None => Err(busy("submitted bytes")),
                },
                Request::Piece(ref offer) => match self.receive_piece(link, offer, lengths.body).await? {
                    Ok(()) => Ok(Reply::plain(Response::Ready)),
                    Err(failure) => {
                        link.send(&self.refusal(failure).head, &[]).await?;
                        return Err(invalid("its piece was refused"));
                    }
                },
                _ if lengths.body > 0 => return Err(invalid("the request takes no body")),
                Request::Forward(leader) => return Ok(leader),
                request => link.busy_for(request.slack(), self.answer_in_turn(caller, &request)).await?,
            };
            let reply = reply.unwrap_or_else(|failure| self.refusal(failure));
            *is_sending = true;
            let way = Duration::from_secs((reply.head.len() + reply.body.len()) as u64 / SLOWEST_BYTES_PER_S);
            timeout(TRANSFER_TIMEOUT + way, link.send(&reply.head, &reply.body)).await??;
            *is_sending = false;
        }
    }

    fn refusal(&self, failure: Failure) -> Reply {
        let unavailable = |why| Reply::plain(Response::Unavailable { leader: self.leader_to_try(), why });
        match failure {
            Failure::Rejected(rejection) => Reply::plain(Response::Rejected(rejection)),
            Failure::Unavailable(why) => unavailable(why),
            Failure::Lost(why) => Reply { body: LOST_BODY.into(), ..unavailable(why + LOST_WORDS) },
        }
    }

    async fn read(&self, link: &mut Link, caller: &Caller, length: usize) -> io::Result<Option<(Bytes, Seat)>> {
        let way = Duration::from_secs(length as u64 / SLOWEST_SENDER_BYTES_PER_S);
        timeout(TRANSFER_TIMEOUT + way, self.limits.read(link, (caller.source, &caller.occupant), length)).await?
    }

    async fn submit_in_turn(self: &Arc<Self>, body: Bytes, seat: Seat) -> Result<Response, Failure> {
        let mut turn = self.limits.turn_to_submit(seat.source(), &body).await?;
        let (shared, (report, outcome)) = (self.clone(), oneshot::channel());
        // The check and Raft go on if the client hangs up, so it is they that hold the turn.
        self.spawn(async move {
            let cost = cost_of_failure(seat.source(), &body);
            let outcome = shared.submit(body).await;
            let has_failed = match &outcome {
                Ok(Response::Outcome(Outcome::Claims(verdicts))) => verdicts.iter().all(Result::is_err),
                outcome => matches!(outcome, Ok(Response::Rejected(_)) | Err(Failure::Rejected(_))),
            };
            _ = report.send(outcome);
            drop(seat);
            if has_failed {
                turn.yield_to_others();
                sleep(cost).await;
            }
        });
        outcome.await.map_err(|_| unavailable("it is stopping"))?
    }

    async fn answer_in_turn(self: &Arc<Self>, caller: &Caller, request: &Request) -> Result<Reply, Failure> {
        let Caller { address, source, key, ref occupant } = *caller;
        // A crowd of followers that has fallen behind must leave room on the replica's link for settlement.
        let is_gateway = |key| self.is_gateway(&key) && self.limits.members.calls_from(&key, address);
        let is_paced = matches!(request, Request::Read(_)) && !key.is_some_and(is_gateway);
        let is_archived = self.history.floor().answers(request);
        let _turn = match request {
            _ if is_archived => Some(turn(&self.limits.archived, source, "reads from its archives").await?),
            _ if is_paced => Some(turn(&self.limits.follower_pages, source, "followers' pages").await?),
            Request::Read(_)
            | Request::Query(_)
            | Request::Proof(_)
            | Request::Posted(_)
            | Request::Adoption
            | Request::Messages(_) => Some(turn(&self.limits.reads, source, "reads").await?),
            Request::Post(_) | Request::Staged => Some(turn(&self.limits.postings, source, "postings").await?),
            Request::Latest
            | Request::Nonce(_)
            | Request::Ownership(_)
            | Request::Seen(_)
            | Request::LastBlock(_)
            | Request::Board { .. }
            | Request::Block(_)
            | Request::BlockFor(_)
            | Request::Epoch(_)
            | Request::EpochAt(_) => Some(turn(&self.limits.lookups, source, "look-ups").await?),
            _ => None,
        };
        let (response, body) =
            if is_archived { self.answer_from_archives(request).await? } else { self.answer(request).await? };
        if is_paced && !body.is_empty() {
            let round_trips = || self.peers.others().map(|replica| self.peers.usual_trip(replica)).collect();
            self.limits.pace.admit(body.len(), self.settings.follower_read_bytes_per_s, round_trips).await;
        }
        let head = encode(&response);
        let seat = self.limits.hold_answer(source, occupant, head.len() + body.len()).await?;
        Ok(Reply { head, body, _seat: Some(seat) })
    }

    async fn answer_from_archives(self: &Arc<Self>, request: &Request) -> Result<(Response, Bytes), Failure> {
        let begin = |sender: watch::Sender<_>| {
            let (shared, request) = (self.clone(), request.clone());
            self.spawn(async move {
                tokio::select! {
                    answer = shared.answer(&request) => drop(sender.send(Some(answer))),
                    () = sender.closed() => {}
                }
            });
        };
        self.limits.unfinished.answer(encode(request), begin).await.ok_or_else(|| unavailable("it is stopping"))?
    }
}

struct Reply {
    head: Vec<u8>,
    body: Bytes,
    _seat: Option<Seat>,
}

impl Reply {
    fn plain(response: Response) -> Reply {
        Reply { head: encode(&response), body: Bytes::new(), _seat: None }
    }
}

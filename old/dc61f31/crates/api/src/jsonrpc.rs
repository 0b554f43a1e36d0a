//! The JSON-RPC 2.0 envelope: single calls, batches and notifications.

use futures_util::future::join_all;
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::value::RawValue;
use tidewater_client::wire::{Cause, RpcError};

use crate::{
    listener::Peer,
    methods::Call,
    quota::{Lease, Leased, Resource},
    submit::Waiting,
};

const MAX_BATCH: usize = 1000;
const MAX_ID_BYTES: usize = 128;
const MAX_MESSAGE_CHARS: usize = 300;
/// What a call costs in memory while it waits, beyond its parameters.
const CALL_BYTES: usize = 3 * 1024;
/// What a call of a batch costs in memory if it was not even admitted: its error, until that has been written.
const ERROR_BYTES: usize = 1024;

#[derive(Deserialize)]
struct Envelope<'a> {
    jsonrpc: String,
    /// Absent in a notification, which is not the same as null.
    #[serde(default, borrow, deserialize_with = "present")]
    id: Option<&'a RawValue>,
    method: String,
    #[serde(borrow)]
    params: Option<&'a RawValue>,
}

impl<'a> Envelope<'a> {
    fn parse(text: &'a RawValue) -> Result<Envelope<'a>, RpcError> {
        let envelope = match serde_json::from_str::<Envelope>(text.get()) {
            Ok(envelope) if envelope.jsonrpc == "2.0" && text.get().starts_with('{') => envelope,
            Ok(_) => return Err(invalid(Cause::InvalidRequest, "expected an object with jsonrpc \"2.0\"")),
            Err(error) => return Err(invalid(Cause::InvalidRequest, error)),
        };
        if envelope.id.is_some_and(|id| id.get().len() > MAX_ID_BYTES || id.get().starts_with(['{', '[', 't', 'f'])) {
            return Err(invalid(Cause::InvalidRequest, "the id must be a number or a short string"));
        }
        Ok(envelope)
    }
}

fn invalid(cause: Cause, why: impl ToString) -> RpcError {
    RpcError::new(cause, shorten(&why.to_string()))
}

fn is_batch(bytes: &[u8]) -> bool {
    bytes.trim_ascii_start().starts_with(b"[")
}

/// The calls of a batch, or the one call.
fn split(bytes: &[u8]) -> Result<Vec<&RawValue>, RpcError> {
    let parsed = if is_batch(bytes) {
        serde_json::from_slice(bytes)
    } else {
        serde_json::from_slice(bytes).map(|one| vec![one])
    };
    match parsed {
        Ok(calls) if (1..=MAX_BATCH).contains(&Vec::len(&calls)) => Ok(calls),
        Ok(_) => Err(invalid(Cause::InvalidRequest, "a batch holds 1 to 1000 calls")),
        Err(error) => Err(invalid(Cause::ParseError, error)),
    }
}

/// Answers a message whose methods take no parameters and no time. `None` if it held only notifications.
pub(crate) fn answer_at_once(bytes: &[u8], run: impl Fn(&str) -> Result<Vec<u8>, RpcError>) -> Option<Vec<u8>> {
    let calls = match split(bytes) {
        Ok(calls) => calls,
        Err(error) => return Some(failure(&error)),
    };
    let answer = |call| match Envelope::parse(call) {
        Ok(Envelope { id, method, .. }) => Some(match run(&method) {
            Ok(result) => envelope(id?, "result", &result),
            Err(error) => envelope(id?, "error", &to_json(&error)),
        }),
        Err(error) => Some(failure(&error)),
    };
    let answers = calls.into_iter().filter_map(answer).collect::<Vec<_>>().join(&b',');
    (!answers.is_empty()).then(|| if is_batch(bytes) { [b"[", &answers[..], b"]"].concat() } else { answers })
}

fn present<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<&'de RawValue>, D::Error> {
    Deserialize::deserialize(deserializer).map(Some)
}

pub(crate) enum Work {
    Call(Call),
    /// A submission that the node has taken.
    Waiting(Waiting),
    Failed(RpcError),
}

pub(crate) struct Request {
    pub id: Option<Box<RawValue>>,
    pub work: Work,
    lease: Lease,
}

impl Request {
    fn invalid(peer: &Peer, error: RpcError) -> Request {
        Request { id: Some(RawValue::NULL.to_owned()), work: Work::Failed(error), lease: Lease::new(&peer.quota) }
    }

    fn parse(peer: &Peer, text: &RawValue, in_batch: bool) -> Request {
        let envelope = match Envelope::parse(text) {
            Ok(envelope) => envelope,
            Err(error) => return Request::invalid(peer, error),
        };
        let mut lease = Lease::new(&peer.quota);
        let call = peer.quota.admit_request().and_then(|()| {
            let call = Call::parse(&envelope.method, envelope.params.map_or("{}", RawValue::get))?;
            let bytes = CALL_BYTES + text.get().len();
            match &call {
                Call::Submit(submit) => lease.hold_submission(bytes, submit.wait),
                // A call of a batch is held until the last one ends.
                _ if in_batch || call.waits() => lease.hold_waiting(bytes),
                _ => lease.hold(bytes),
            }?;
            peer.server.metrics.call(call.name());
            Ok(call)
        });
        Request { id: envelope.id.map(ToOwned::to_owned), work: call.map_or_else(Work::Failed, Work::Call), lease }
    }

    fn waits(&self) -> bool {
        matches!(&self.work, Work::Call(call) if call.waits()) || matches!(self.work, Work::Waiting(_))
    }

    /// `is_kept` says that the answer may have to wait for another call's.
    async fn answer(self, peer: &Peer, is_kept: bool) -> Option<Leased> {
        let result = match self.work {
            Work::Call(call) if is_kept => Box::pin(call.run(peer)).await.and_then(Leased::kept),
            Work::Call(call) => Box::pin(call.run(peer)).await,
            // A promise is never withheld. If the buffers have no room for it, it takes that of its call.
            Work::Waiting(waiting) => waiting
                .finish(peer)
                .await
                .map(|bytes| Leased { lease: peer.quota.lease_promise(bytes.len()).unwrap_or(self.lease), bytes }),
            Work::Failed(error) => Err(error),
        };
        respond(peer, self.id.as_deref(), result)
    }
}

/// The body of one HTTP request, or one WebSocket message.
pub(crate) struct Message {
    pub requests: Vec<Request>,
    pub batch: bool,
}

impl Message {
    pub fn parse(peer: &Peer, bytes: &[u8]) -> Message {
        let single = |request| Message { requests: vec![request], batch: false };
        let batch = is_batch(bytes);
        peer.quota.spend_parsing(bytes.len());
        match split(bytes) {
            Ok(calls) => {
                let mut requests: Vec<_> = calls.into_iter().map(|call| Request::parse(peer, call, batch)).collect();
                let unadmitted = requests.iter().filter(|request| request.lease.held(Resource::InFlight) == 0).count();
                if batch && !requests[0].lease.grow(Resource::BufferBytes, unadmitted * ERROR_BYTES) {
                    let error = Resource::BufferBytes.exhausted();
                    return single(Request::invalid(peer, invalid(error.cause(), error.message)));
                }
                Message { requests, batch }
            }
            Err(error) => single(Request::invalid(peer, error)),
        }
    }

    /// Takes one `tw_claim` or `tw_fate`, and nothing else.
    pub fn parse_claim(peer: &Peer, bytes: &[u8]) -> Message {
        if serde_json::from_slice::<Envelope>(bytes).is_ok_and(|call| matches!(&*call.method, "tw_claim" | "tw_fate"))
            && !is_batch(bytes)
        {
            return Message::parse(peer, bytes);
        }
        peer.quota.spend_parsing(bytes.len());
        let error = invalid(Cause::InvalidRequest, "this path takes one call of tw_claim or tw_fate");
        Message { requests: vec![Request::invalid(peer, error)], batch: false }
    }

    pub fn only_submits(&self) -> bool {
        self.requests.iter().all(|request| matches!(request.work, Work::Call(Call::Submit(_))))
    }

    /// `None` if it held only notifications.
    pub async fn answer(mut self, peer: &Peer) -> Option<Leased> {
        if !self.batch {
            return self.requests.pop()?.answer(peer, false).await;
        }
        let mut whole = Leased { bytes: Vec::new(), lease: Lease::new(&peer.quota) };
        // A batch holds all of its calls, and their errors, until its answer has been written.
        for request in &mut self.requests {
            whole.lease.absorb(std::mem::replace(&mut request.lease, Lease::new(&peer.quota)));
        }
        let waiting = self.requests.iter().filter(|request| request.waits()).count();
        let answer = |request: Request| {
            let others_wait = waiting > usize::from(request.waits());
            request.answer(peer, others_wait)
        };
        for part in join_all(self.requests.into_iter().map(answer)).await.into_iter().flatten() {
            whole.bytes.push(if whole.bytes.is_empty() { b'[' } else { b',' });
            whole.bytes.extend(part.bytes);
            whole.lease.absorb(part.lease);
        }
        whole.bytes.push(b']');
        (whole.bytes.len() > 1).then_some(whole)
    }
}

pub(crate) fn to_json(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("no wire type has a map with keys other than strings")
}

fn envelope(id: &RawValue, field: &str, value: &[u8]) -> Vec<u8> {
    [b"{\"jsonrpc\":\"2.0\",\"id\":", id.get().as_bytes(), b",\"", field.as_bytes(), b"\":", value, b"}"].concat()
}

/// The response to a request whose id is not known.
pub(crate) fn failure(error: &RpcError) -> Vec<u8> {
    envelope(RawValue::NULL, "error", &to_json(error))
}

/// A parser's message can quote its whole input.
fn shorten(message: &str) -> String {
    message.chars().take(MAX_MESSAGE_CHARS).collect()
}

/// Wraps a result, which is JSON already, or an error.
pub(crate) fn respond(peer: &Peer, id: Option<&RawValue>, result: Result<Leased, RpcError>) -> Option<Leased> {
    match result {
        Ok(Leased { bytes, lease }) => Some(Leased { bytes: envelope(id?, "result", &bytes), lease }),
        Err(mut error) => {
            peer.server.metrics.error(error.cause());
            peer.quota.spend_error();
            error.message = shorten(&error.message);
            Some(Leased { bytes: envelope(id?, "error", &to_json(&error)), lease: Lease::new(&peer.quota) })
        }
    }
}

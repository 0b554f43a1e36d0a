//! The JSON-RPC 2.0 envelope: single calls, batches and notifications.

use futures_util::future::join_all;
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::value::RawValue;
use tidewater_client::wire::{Cause, RpcError};

use crate::{
    listener::Peer,
    methods::Call,
    quota::{Lease, Leased},
    submit::Waiting,
};

const MAX_BATCH: usize = 1000;
const MAX_ID_BYTES: usize = 128;
const MAX_MESSAGE_CHARS: usize = 300;
/// What a call costs in memory while it waits, beyond its parameters.
const CALL_BYTES: usize = 3 * 1024;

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
    fn invalid(peer: &Peer, cause: Cause, why: impl ToString) -> Request {
        let work = Work::Failed(RpcError::new(cause, why));
        Request { id: Some(RawValue::NULL.to_owned()), work, lease: Lease::new(&peer.quota) }
    }

    fn parse(peer: &Peer, text: &RawValue) -> Request {
        let envelope = match serde_json::from_str::<Envelope>(text.get()) {
            Ok(envelope) if envelope.jsonrpc == "2.0" && text.get().starts_with('{') => envelope,
            Ok(_) => return Request::invalid(peer, Cause::InvalidRequest, "expected an object with jsonrpc \"2.0\""),
            Err(error) => return Request::invalid(peer, Cause::InvalidRequest, error),
        };
        if envelope.id.is_some_and(|id| id.get().len() > MAX_ID_BYTES || id.get().starts_with(['{', '[', 't', 'f'])) {
            return Request::invalid(peer, Cause::InvalidRequest, "the id must be a number or a short string");
        }
        let mut lease = Lease::new(&peer.quota);
        let call = lease.admit(CALL_BYTES + text.get().len()).and_then(|()| {
            Call::parse(&envelope.method, envelope.params.map_or("{}", RawValue::get))
                .inspect(|call| peer.server.metrics.call(call.name()))
        });
        Request { id: envelope.id.map(ToOwned::to_owned), work: call.map_or_else(Work::Failed, Work::Call), lease }
    }

    async fn answer(self, peer: &Peer) -> Option<Leased> {
        let result = match self.work {
            Work::Call(call) => Box::pin(call.run(peer)).await,
            Work::Waiting(waiting) => waiting.finish(peer).await,
            Work::Failed(error) => Err(error),
        };
        drop(self.lease);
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
        let batch = bytes.trim_ascii_start().starts_with(b"[");
        let parsed =
            if batch { serde_json::from_slice(bytes) } else { serde_json::from_slice(bytes).map(|one| vec![one]) };
        match parsed {
            Ok(calls) if (1..=MAX_BATCH).contains(&Vec::len(&calls)) => {
                Message { requests: calls.into_iter().map(|call| Request::parse(peer, call)).collect(), batch }
            }
            Ok(_) => single(Request::invalid(peer, Cause::InvalidRequest, "a batch holds 1 to 1000 calls")),
            Err(error) => single(Request::invalid(peer, Cause::ParseError, error)),
        }
    }

    /// `None` if it held only notifications.
    pub async fn answer(mut self, peer: &Peer) -> Option<Leased> {
        if !self.batch {
            return self.requests.pop()?.answer(peer).await;
        }
        let mut whole = Leased { bytes: Vec::new(), lease: Lease::new(&peer.quota) };
        for part in join_all(self.requests.into_iter().map(|request| request.answer(peer))).await.into_iter().flatten()
        {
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

/// Wraps a result, which is JSON already, or an error.
pub(crate) fn respond(peer: &Peer, id: Option<&RawValue>, result: Result<Leased, RpcError>) -> Option<Leased> {
    match result {
        Ok(Leased { bytes, lease }) => Some(Leased { bytes: envelope(id?, "result", &bytes), lease }),
        Err(mut error) => {
            peer.server.metrics.error(error.cause());
            // A parser's message can quote its whole input.
            error.message = error.message.chars().take(MAX_MESSAGE_CHARS).collect();
            Some(Leased { bytes: envelope(id?, "error", &to_json(&error)), lease: Lease::new(&peer.quota) })
        }
    }
}

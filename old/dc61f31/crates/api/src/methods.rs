//! The JSON-RPC methods: their names, their parameters, and where each is answered.

use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tidewater_client::wire::{
    At, BlockAt, Cause, ClaimFor, EpochOf, FateOf, LedgerQuery, Lookup, MessagesFrom, OutcomeOf, Read, Report,
    RpcError, Slots, Submit, Subscribe, Unsubscribe,
};
use tidewater_inbox::Query;

use crate::{
    jsonrpc::to_json,
    listener::Peer,
    quota::{HEAVY_CALL_BYTES, Leased},
    reads::Format,
};

const OPENRPC: &str = include_str!("../openrpc.json");

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Nothing {}

macro_rules! methods {
    ($($name:literal => $variant:ident($params:ty),)*) => {
        pub(crate) enum Call {
            $($variant($params),)*
        }

        impl Call {
            #[cfg(test)]
            const NAMES: &[&str] = &[$($name),*];

            pub fn parse(method: &str, params: &str) -> Result<Call, RpcError> {
                match method {
                    $($name => parse(params).map(Call::$variant),)*
                    _ => Err(RpcError::new(Cause::MethodNotFound, format!("there is no method {method:?}"))),
                }
            }

            pub fn name(&self) -> &'static str {
                match self {
                    $(Call::$variant(_) => $name,)*
                }
            }
        }
    };
}

methods! {
    "tw_submit" => Submit(Submit),
    "tw_lookup" => Lookup(Lookup),
    "tw_outcome" => Outcome(OutcomeOf),
    "tw_promise" => Promise(At),
    "tw_read" => Read(Read),
    "tw_lengths" => Lengths(At),
    "tw_subscribe" => Subscribe(Subscribe),
    "tw_unsubscribe" => Unsubscribe(Unsubscribe),
    "tw_status" => Status(Nothing),
    "tw_schedule" => Schedule(Slots),
    "tw_epoch" => Epoch(EpochOf),
    "tw_block" => Block(BlockAt),
    "tw_messages" => Messages(MessagesFrom),
    "tw_ledger" => Ledger(Box<LedgerQuery>),
    "tw_fate" => Fate(Box<FateOf>),
    "tw_claim" => Claim(Box<ClaimFor>),
    "tw_report" => Report(Report),
    "tw_offences" => Offences(Nothing),
    "rpc.discover" => Discover(Nothing),
}

fn parse<T: DeserializeOwned>(params: &str) -> Result<T, RpcError> {
    serde_json::from_str(params).map_err(|error| RpcError::new(Cause::InvalidParams, error))
}

impl Call {
    /// Whether the client has asked it to wait for the log.
    pub fn waits(&self) -> bool {
        matches!(
            self,
            Call::Read(Read { timeout_ms: 1.., .. })
                | Call::Lengths(At { timeout_ms: 1.., .. })
                | Call::Promise(At { timeout_ms: 1.., .. })
        )
    }

    /// The result as JSON.
    pub async fn run(self, peer: &Peer) -> Result<Leased, RpcError> {
        let ledger = peer.backend.ledger();
        match self {
            // A client needs the status to sign, also while its subscriptions keep its read rate overdrawn.
            Call::Status(_) => peer.quota.admit_read_for_page(0)?,
            Call::Lengths(_) | Call::Read(_) => peer.quota.admit_read(0)?,
            Call::Epoch(_) | Call::Messages(_) | Call::Block(_) => peer.quota.admit_read_for_page(HEAVY_CALL_BYTES)?,
            _ => peer.quota.admit_read(HEAVY_CALL_BYTES)?,
        }
        let _place = match &self {
            Call::Block(_) | Call::Ledger(_) | Call::Fate(_) | Call::Claim(_) => {
                peer.quota.ledger_calls.acquire().await.ok()
            }
            Call::Epoch(EpochOf { slot }) => peer.place_for_epoch(*slot).await,
            Call::Report(_) => peer.quota.reports.acquire().await.ok(),
            _ => None,
        };
        match self {
            Call::Lookup(Lookup { id }) => json(peer, peer.lookup(id).await?),
            Call::Outcome(asked) => json(peer, peer.outcome(asked).await?),
            Call::Promise(at) => json(peer, peer.promise_or_absent(at).await?),
            Call::Read(at) => peer.read(at, Format::Json).await,
            Call::Lengths(at) => json(peer, peer.await_lengths(at).await?),
            Call::Status(Nothing {}) => json(peer, peer.status()),
            Call::Schedule(slots) => json(peer, peer.duties(slots).await?),
            Call::Epoch(EpochOf { slot }) => json(peer, peer.signed_epoch(slot).await?),
            Call::Block(BlockAt { height }) => json(peer, ledger.block(height).await?),
            Call::Messages(asked) => json(peer, peer.queued_messages(asked).await?),
            Call::Ledger(asked) => json(peer, ledger.query(asked.query.unwrap_or(Query::OVERVIEW)).await?),
            Call::Fate(asked) => json(peer, peer.judge(asked.promise).await?),
            Call::Claim(claim) => json(peer, peer.claim(*claim).await?),
            Call::Report(Report { evidence }) => json(peer, peer.report(evidence).await?),
            Call::Offences(Nothing {}) => json(peer, peer.convictions()),
            Call::Discover(Nothing {}) => peer.charge(OPENRPC.into()),
            Call::Subscribe(_) | Call::Unsubscribe(_) => {
                Err(RpcError::new(Cause::InvalidRequest, "subscriptions need a WebSocket, and cannot be in a batch"))
            }
            Call::Submit(_) => unreachable!("submissions are started before any call runs"),
        }
    }
}

fn json(peer: &Peer, result: impl Serialize) -> Result<Leased, RpcError> {
    peer.charge(to_json(&result))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_openrpc_document_lists_exactly_the_methods() {
        let document: serde_json::Value = serde_json::from_str(OPENRPC).unwrap();
        let methods = document["methods"].as_array().unwrap();
        assert_eq!(methods.iter().map(|method| method["name"].as_str().unwrap()).collect::<Vec<_>>(), Call::NAMES);
    }
}

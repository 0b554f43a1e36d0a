//! The JSON-RPC methods: their names, their parameters, and where each is answered.

use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tidewater_client::wire::{
    At, BlockAt, Cause, ClaimFor, EpochOf, FateOf, LedgerQuery, Lookup, Report, RpcError, SignOff, Slots, Submit,
    Subscribe, Unsubscribe,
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
    "tw_promise" => Promise(At),
    "tw_read" => Read(At),
    "tw_lengths" => Lengths(At),
    "tw_subscribe" => Subscribe(Subscribe),
    "tw_unsubscribe" => Unsubscribe(Unsubscribe),
    "tw_status" => Status(Nothing),
    "tw_schedule" => Schedule(Slots),
    "tw_epoch" => Epoch(EpochOf),
    "tw_block" => Block(BlockAt),
    "tw_ledger" => Ledger(Box<LedgerQuery>),
    "tw_fate" => Fate(Box<FateOf>),
    "tw_claim" => Claim(Box<ClaimFor>),
    "tw_report" => Report(Report),
    "tw_offences" => Offences(Nothing),
    "tw_signOff" => SignOff(SignOff),
    "rpc.discover" => Discover(Nothing),
}

fn parse<T: DeserializeOwned>(params: &str) -> Result<T, RpcError> {
    serde_json::from_str(params).map_err(|error| RpcError::new(Cause::InvalidParams, error))
}

impl Call {
    /// The result as JSON.
    pub async fn run(self, peer: &Peer) -> Result<Leased, RpcError> {
        let (server, ledger) = (&peer.server, peer.server.backend.ledger());
        let light = matches!(self, Call::Status(_) | Call::Lengths(_) | Call::Read(_));
        peer.quota.admit_read(if light { 0 } else { HEAVY_CALL_BYTES })?;
        match self {
            Call::Lookup(Lookup { id }) => json(peer, server.lookup(id).await?),
            Call::Promise(at) => json(peer, server.await_promise(at).await?),
            Call::Read(at) => peer.read(at, Format::Json).await,
            Call::Lengths(at) => json(peer, server.await_lengths(at).await?),
            Call::Status(Nothing {}) => json(peer, server.status()),
            Call::Schedule(slots) => json(peer, server.duties(slots).await?),
            Call::Epoch(EpochOf { slot }) => json(peer, server.signed_epoch(slot).await?),
            Call::Block(BlockAt { height }) => json(peer, ledger.block(height).await?),
            Call::Ledger(asked) => json(peer, ledger.query(asked.query.unwrap_or(Query::OVERVIEW)).await?),
            Call::Fate(asked) => json(peer, server.judge(asked.promise).await?),
            Call::Claim(claim) => json(peer, server.claim(*claim).await?),
            Call::Report(Report { evidence }) => json(peer, server.report(evidence).await?),
            Call::Offences(Nothing {}) => json(peer, server.convictions()),
            Call::SignOff(command) => json(peer, server.sign_off(command)?),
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

//! Reads the parameters of a wallet's query as geth does, once, and gives each its one plain form. It does no I/O.
//!
//! Ethrex has other readings for quantities and for `null`, and all later steps compare a block's name as a string.

use alloy_eips::BlockNumberOrTag;
use alloy_primitives::{B256, U64};
use serde::Deserialize;
use serde_json::{Map, Value, json};

use crate::error::RpcError;

/// The fields of a call, and of its authorizations, that are numbers.
const QUANTITIES: [&str; 13] = [
    "chainId",
    "gas",
    "gasPrice",
    "maxFeePerBlobGas",
    "maxFeePerGas",
    "maxPriorityFeePerGas",
    "nonce",
    "r",
    "s",
    "type",
    "v",
    "value",
    "yParity",
];
/// Geth cuts a longer history of fees to this.
const MAX_FEE_BLOCKS: u64 = 1_024;

/// Which of a method's parameters names a block. In the first place it is the block that is asked for, and else a state.
pub fn block_place(method: &str) -> Option<usize> {
    match method {
        "eth_getBlockByHash"
        | "eth_getBlockByNumber"
        | "eth_getBlockReceipts"
        | "eth_getBlockTransactionCountByHash"
        | "eth_getBlockTransactionCountByNumber"
        | "eth_getTransactionByBlockHashAndIndex"
        | "eth_getTransactionByBlockNumberAndIndex" => Some(0),
        "eth_call" | "eth_createAccessList" | "eth_estimateGas" | "eth_feeHistory" => Some(1),
        "eth_getAccount" | "eth_getBalance" | "eth_getCode" | "eth_getTransactionCount" => Some(1),
        "eth_getProof" | "eth_getStorageAt" => Some(2),
        _ => None,
    }
}

/// Gas is asked for only to send a transaction, which runs after all that have. So for these `latest` means `pending`.
pub fn is_for_gas(method: &str) -> bool {
    ["eth_createAccessList", "eth_estimateGas"].contains(&method)
}

#[derive(Debug, PartialEq)]
pub(crate) struct Query {
    pub params: Vec<Value>,
    /// The blocks that it names, other than by a hash.
    pub blocks: Vec<BlockNumberOrTag>,
}

impl Query {
    pub fn parse(method: &str, params: Vec<Value>) -> Result<Query, RpcError> {
        let mut query = Query { params, blocks: Vec::new() };
        query.read(method).map_err(RpcError::invalid_params)?;
        Ok(query)
    }

    fn read(&mut self, method: &str) -> Result<(), String> {
        let Query { params, blocks } = self;
        let place = block_place(method).filter(|_| !method.contains("Hash"));
        // What is `null` at the end is not given, and neither are overrides of nothing.
        let is_unsaid = |param: &Value| param.is_null() || (place.is_some() && *param == json!({}));
        while params.len() > place.map_or(0, |place| place + 1) && params.last().is_some_and(is_unsaid) {
            params.pop();
        }
        if let Some(place) = place {
            if place > 0 && params.len() == place {
                params.push(Value::Null);
            }
            let name = params.get_mut(place).ok_or_else(|| format!("argument {place} is missing"))?;
            let mut block = read_block(name)?;
            if is_for_gas(method) && block == Some(BlockNumberOrTag::Latest) {
                (*name, block) = (json!("pending"), Some(BlockNumberOrTag::Pending));
            }
            blocks.extend(block);
        }
        match (method, &mut params[..]) {
            ("eth_call" | "eth_createAccessList" | "eth_estimateGas", [Value::Object(call), ..]) => read_call(call)?,
            ("eth_getLogs" | "eth_newFilter", [Value::Object(criteria)]) => {
                criteria.retain(|_, value| !value.is_null());
                for (_, name) in criteria.iter_mut().filter(|(field, _)| ["fromBlock", "toBlock"].contains(&&***field))
                {
                    blocks.push(read_block(name)?.ok_or("a range is of numbers or tags; use blockHash")?);
                }
            }
            ("eth_getStorageAt", [_, key, ..]) => read_key(key)?,
            ("eth_getProof", [_, keys @ Value::Null, ..]) => *keys = json!([]),
            ("eth_getProof", [_, Value::Array(keys), ..]) => keys.iter_mut().try_for_each(read_key)?,
            ("eth_getTransactionByBlockHashAndIndex" | "eth_getTransactionByBlockNumberAndIndex", [_, index]) => {
                check_quantity("the index", index)?
            }
            ("eth_feeHistory", [count, ..]) => {
                let blocks = U64::deserialize(&*count).map_err(|why| format!("the count of blocks: {why}"))?;
                *count = json!(blocks.min(U64::from(MAX_FEE_BLOCKS)));
                params.resize(params.len().max(3), json!([]));
            }
            _ => {}
        }
        Ok(())
    }
}

/// Takes a tag, a number or a hash, also in an object as by EIP-1898. Gives nothing for a hash.
fn read_block(name: &mut Value) -> Result<Option<BlockNumberOrTag>, String> {
    let given = match (&name["blockNumber"], &name["blockHash"]) {
        _ if name.is_null() => json!("latest"),
        (Value::Null, Value::Null) => name.clone(),
        (number, Value::Null) => number.clone(),
        (Value::Null, hash) => json!(B256::deserialize(hash).map_err(|why| format!("blockHash: {why}"))?),
        _ => return Err("cannot specify both blockHash and blockNumber".into()),
    };
    let block = match given.as_str().ok_or_else(|| format!("{given} names no block"))? {
        hash if hash.len() == 66 && hash.parse::<B256>().is_ok() => None,
        text => Some(text.parse().map_err(|why| format!("{given} names no block: {why}"))?),
    };
    *name = block.map_or(given, |block| json!(block));
    Ok(block)
}

fn read_call(call: &mut Map<String, Value>) -> Result<(), String> {
    call.retain(|_, value| !value.is_null());
    let authorizations = call.get("authorizationList").and_then(Value::as_array).into_iter().flatten();
    let fields = call.iter().chain(authorizations.filter_map(Value::as_object).flatten());
    fields
        .filter(|(field, _)| QUANTITIES.contains(&field.as_str()))
        .try_for_each(|(field, value)| check_quantity(field, value))
}

fn check_quantity(what: &str, value: &Value) -> Result<(), String> {
    match value.as_str().is_some_and(|text| text.starts_with("0x")) {
        true => Ok(()),
        false => Err(format!("{what} must be a hex string with the prefix 0x, and is {value}")),
    }
}

/// A key of storage is hex, with or without the prefix.
fn read_key(key: &mut Value) -> Result<(), String> {
    let text = key.as_str().ok_or_else(|| format!("the key {key} is not a hex string"))?;
    *key = json!(format!("0x{:0>1}", text.strip_prefix("0x").unwrap_or(text)));
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(method: &str, params: Value) -> Result<Query, RpcError> {
        Query::parse(method, serde_json::from_value(params).unwrap())
    }

    #[test]
    fn each_form_of_a_blocks_name_gives_the_same_query() {
        let hash = json!(B256::repeat_byte(1));
        let tags = ["latest", "pending", "safe", "finalized", "earliest", "0x7"];
        let mut forms = Vec::from_iter(tags.map(|tag| (json!({ "blockNumber": tag }), json!(tag))));
        forms.push((json!({ "blockNumber": "0x07", "blockHash": null }), json!("0x7")));
        forms.push((json!({ "blockHash": hash, "requireCanonical": true }), hash));
        forms.push((Value::Null, json!("latest")));
        for (form, plain) in forms {
            let query = parse("eth_getBalance", json!(["0x01", form])).unwrap();
            assert_eq!(query.params[1], plain);
            assert_eq!(query, parse("eth_getBalance", json!(["0x01", plain])).unwrap());
        }
        let logs = parse("eth_getLogs", json!([{ "fromBlock": "0x1", "toBlock": "pending", "blockHash": null }]));
        assert_eq!(logs.unwrap().blocks, [1.into(), BlockNumberOrTag::Pending]);
    }

    #[test]
    fn null_and_quantities_are_read_as_by_geth() {
        let readings = [
            ("eth_call", json!([{ "from": null, "gas": "0x1" }, null, null, {}]), json!([{ "gas": "0x1" }, "latest"])),
            ("eth_estimateGas", json!([{}]), json!([{}, "pending"])),
            ("eth_feeHistory", json!([10, "latest", null]), json!(["0xa", "latest", []])),
            ("eth_feeHistory", json!(["2000", "0x1"]), json!(["0x400", "0x1", []])),
            ("eth_getStorageAt", json!(["0x01", "10"]), json!(["0x01", "0x10", "latest"])),
            ("eth_getProof", json!(["0x01", ["10", "0x"], "safe"]), json!(["0x01", ["0x10", "0x0"], "safe"])),
        ];
        for (method, given, plain) in readings {
            assert_eq!(json!(parse(method, given).unwrap().params), plain);
        }
    }

    #[test]
    fn what_geth_refuses_is_refused_with_the_cause() {
        let refusals = [
            ("eth_call", json!([{ "gas": "30000" }]), "gas must be a hex string"),
            ("eth_call", json!([{ "authorizationList": [{ "nonce": 1 }] }]), "nonce must be a hex string"),
            ("eth_getBalance", json!(["0x01", "10"]), "names no block"),
            ("eth_getBalance", json!(["0x01", {}]), "names no block"),
            ("eth_getBalance", json!(["0x01", { "blockNumber": "0x1", "blockHash": B256::ZERO }]), "both"),
            ("eth_getBlockByNumber", json!([]), "argument 0 is missing"),
            ("eth_getTransactionByBlockNumberAndIndex", json!(["0x1", "10"]), "the index must be"),
        ];
        for (method, given, cause) in refusals {
            assert!(parse(method, given).unwrap_err().message.contains(cause), "{cause}");
        }
    }
}

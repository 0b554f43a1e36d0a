//! Reads a genesis file as geth does, or refuses it.
//!
//! Ethrex takes digits with no `0x` for hex where geth takes them for decimal, and so did release 0.6.0. A chain may have been
//! founded on that reading, and an empty folder cannot tell. So such a file starts only an engine that has blocks already.

use anyhow::{Result, bail};
use ethrex_common::types::Genesis;
use serde_json::{Value, json};
use tracing::warn;

/// Those that ethrex reads as hex. An account's `nonce` is one too.
const HEX_FIELDS: [&str; 5] = ["baseFeePerGas", "blobGasUsed", "excessBlobGas", "gasLimit", "nonce"];

pub fn parse(text: &[u8], has_blocks: bool) -> Result<Genesis> {
    let mut file: Value = serde_json::from_slice(text)?;
    for (field, value) in file.as_object_mut().into_iter().flatten() {
        match field.as_str() {
            "alloc" => {
                for (address, account) in value.as_object_mut().into_iter().flatten() {
                    read_account(address, account, has_blocks)?;
                }
            }
            "timestamp" => write_in_hex(value),
            "difficulty" => read_quantity(field, value, has_blocks)?,
            _ if HEX_FIELDS.contains(&field.as_str()) => read_quantity(field, value, has_blocks)?,
            _ => {}
        }
    }
    Ok(serde_json::from_value(file)?)
}

fn read_account(address: &str, account: &mut Value, has_blocks: bool) -> Result<()> {
    let Some(fields) = account.as_object_mut() else { return Ok(()) };
    fields.retain(|_, value| !value.is_null());
    fields.get_mut("balance").into_iter().for_each(write_in_hex);
    let nonce = fields.get_mut("nonce");
    nonce.map_or(Ok(()), |nonce| read_quantity(&format!("the nonce of {address}"), nonce, has_blocks))
}

fn write_in_hex(value: &mut Value) {
    if let Some(number) = value.as_u64() {
        *value = json!(format!("{number:#x}"));
    }
}

fn read_quantity(what: &str, value: &mut Value, has_blocks: bool) -> Result<()> {
    write_in_hex(value);
    let Some(digits) = value.as_str().filter(|text| !text.starts_with("0x")) else { return Ok(()) };
    let decimal = digits.parse::<u64>().ok();
    if decimal.is_some_and(|number| number < 10) {
        return Ok(());
    }
    if has_blocks {
        warn!(
            "{what} has no 0x, and this chain has read it as hex; write \"0x{digits}\" in every engine's genesis file"
        );
        return Ok(());
    }
    let for_new = decimal.map_or(String::new(), |number| format!("\"{number:#x}\" for a new chain, or "));
    bail!("{what} has no 0x; write {for_new}\"0x{digits}\" for a chain that has run on this file")
}

#[cfg(test)]
mod tests {
    use tidewater_evm::genesis::{ACCOUNTS, with_funds};

    use super::*;

    fn read(pointer: &str, value: Value, has_blocks: bool) -> Result<Genesis> {
        let mut file = with_funds(1, ACCOUNTS);
        file["alloc"][ACCOUNTS[0].to_string()]["nonce"] = json!("0x0");
        *file.pointer_mut(pointer).unwrap() = value;
        parse(file.to_string().as_bytes(), has_blocks)
    }

    #[test]
    fn digits_with_two_readings_found_no_chain_and_change_none() {
        let gas_limit = |value, has_blocks| read("/gasLimit", value, has_blocks).map(|genesis| genesis.gas_limit);
        let refusal = gas_limit(json!("30000000"), false).unwrap_err().to_string();
        assert!(refusal.contains("0x1c9c380") && refusal.contains("0x30000000"), "{refusal}");
        assert_eq!(gas_limit(json!("30000000"), true).unwrap(), 0x3000_0000);
        assert_eq!(gas_limit(json!(30_000_000), false).unwrap(), 30_000_000);
        for field in ["/baseFeePerGas", "/nonce", &format!("/alloc/{}/nonce", ACCOUNTS[0])] {
            assert_eq!(["7", "10"].map(|digits| read(field, json!(digits), false).is_ok()), [true, false]);
        }
    }
}

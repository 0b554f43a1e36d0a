//! How a slot becomes a block's header. All engines must agree on this, so a change to it is a fork.

use alloy_eips::eip1559::{BaseFeeParams, calc_next_block_base_fee};
use alloy_primitives::{Address, B256, Bytes};
use serde::{Deserialize, Serialize};
use tidewater_client::{Cursor, Error};

/// From these rules on, a transaction can read nothing that depends on how its slot ends, so its result is known at once.
/// An early nonce also runs as soon as its turn comes, and a block's size counts towards the base fee.
pub const OPEN_RULES: u32 = 7;
/// From these rules on, `gasUsed` is always what a block's receipts add up to. Before, it was the load that the base fee follows.
pub const TRUE_GAS_RULES: u32 = 8;

/// The part of a header that the adapter needs.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Block {
    pub hash: B256,
    #[serde(with = "alloy_serde::quantity")]
    pub number: u64,
    #[serde(with = "alloy_serde::quantity")]
    pub timestamp: u64,
    #[serde(with = "alloy_serde::quantity")]
    pub gas_limit: u64,
    #[serde(with = "alloy_serde::quantity")]
    pub gas_used: u64,
    #[serde(with = "alloy_serde::quantity")]
    pub base_fee_per_gas: u64,
    /// The engine gives it only where it does not follow from the gas that was used.
    #[serde(default, with = "alloy_serde::quantity::opt")]
    pub next_base_fee_per_gas: Option<u64>,
    pub miner: Address,
    #[serde(flatten)]
    pub origin: Origin,
}

impl Block {
    /// The cursor to read on from. The genesis block has none. After a takeover, the first event can be this block's close.
    pub fn closed(&self) -> Result<Option<Cursor>, Error> {
        (self.number > 0).then(|| self.origin.cursor().ok_or(Error::LostCursor)).transpose()
    }

    /// How many of the ledger's messages it and the blocks before it have.
    pub fn messages(&self) -> u64 {
        let count = self.origin.extra_data.get(POSITION_BYTES + 1..).and_then(<[u8]>::first_chunk);
        count.filter(|_| self.number > 0).map_or(0, |count| u64::from_le_bytes(*count))
    }

    /// Ethereum wants whole seconds that rise.
    pub fn next_timestamp(&self, time_ms: u64) -> u64 {
        (time_ms / 1000).max(self.timestamp + 1)
    }

    pub fn next_base_fee(&self) -> u64 {
        let Block { gas_used, gas_limit, base_fee_per_gas, .. } = *self;
        let by_gas = || calc_next_block_base_fee(gas_used, gas_limit, base_fee_per_gas, BaseFeeParams::ethereum());
        self.next_base_fee_per_gas.unwrap_or_else(by_gas)
    }
}

/// The cursor at which a block's slot ended, in the three fields of a header that Ethereum leaves to its consensus.
///
/// So a block's hash commits to the log, and the engine stores the cursor in the same write as the state.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Origin {
    pub extra_data: Bytes,
    pub parent_beacon_block_root: B256,
    pub mix_hash: B256,
}

/// An encoded cursor has a position, a hash, counts, and another hash.
const POSITION_BYTES: usize = 12;

impl From<Cursor> for Origin {
    fn from(cursor: Cursor) -> Origin {
        let bytes = tidewater_rules::encode(&cursor);
        let (position, rest) = bytes.split_at(POSITION_BYTES);
        let (fragment, rest) = rest.split_at(32);
        let (counts, before) = rest.split_at(rest.len() - 32);
        Origin {
            extra_data: [position, counts].concat().into(),
            parent_beacon_block_root: B256::from_slice(fragment),
            mix_hash: B256::from_slice(before),
        }
    }
}

impl Origin {
    /// `None` for a block that came from no slot.
    pub fn cursor(&self) -> Option<Cursor> {
        let (position, counts) = self.extra_data.split_at_checked(POSITION_BYTES)?;
        borsh::from_slice(&[position, &self.parent_beacon_block_root[..], counts, &self.mix_hash[..]].concat()).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cursor_has_one_fixed_form_in_a_header() {
        let cursor: Cursor = format!("258.7.3.4.5.{}.{}", "aa".repeat(32), "bb".repeat(32)).parse().unwrap();
        let origin = Origin::from(cursor);
        assert_eq!(origin.extra_data.to_string(), "0x0201000000000000070000000304000000000000000500000000000000");
        assert_eq!([origin.parent_beacon_block_root, origin.mix_hash], [0xaa, 0xbb].map(B256::repeat_byte));
        assert_eq!(origin.cursor(), Some(cursor));
        assert_eq!(Block { number: 1, origin, ..Block::default() }.messages(), 4);
        assert_eq!(Origin::default().cursor(), None);
    }

    #[test]
    fn timestamps_rise_when_the_logs_time_stands_still() {
        let parent = Block { timestamp: 10, ..Block::default() };
        assert_eq!([0, 10_999, 12_500].map(|time_ms| parent.next_timestamp(time_ms)), [11, 11, 12]);
    }
}

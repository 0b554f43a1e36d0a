//! Shares out the memory for skipped transactions.
//!
//! One whose turn has come is sent again, and then pays. One that is *blocked*, by a gap or by its fee cap, costs its sender
//! nothing. So blocked ones get only a part of the room, and one account only a part of that.

use std::collections::HashMap;

use alloy_primitives::Address;

use crate::transaction::Signed;

pub const KEPT_BYTES: usize = 256 << 20;
const BLOCKED_BYTES: usize = KEPT_BYTES / 4 * 3;
/// All nonces that an account may have pending fit in this, with a block's worth of data.
const ACCOUNT_BLOCKED_BYTES: usize = 32 << 20;
/// Each transaction counts as its size and this.
const TASK_BYTES: usize = 4 << 10;

#[derive(Default)]
pub struct KeptRoom {
    all: usize,
    blocked: usize,
    blocked_by_account: HashMap<Address, usize>,
}

fn bytes_of(signed: &Signed) -> usize {
    signed.raw.len() + TASK_BYTES
}

impl KeptRoom {
    pub fn fits(&self, signed: &Signed, is_blocked: bool) -> bool {
        let (bytes, own) = (bytes_of(signed), self.blocked_by_account.get(&signed.from).unwrap_or(&0));
        let fits_blocked = self.blocked + bytes <= BLOCKED_BYTES && own + bytes <= ACCOUNT_BLOCKED_BYTES;
        self.all + bytes <= KEPT_BYTES && (fits_blocked || !is_blocked)
    }

    pub fn add(&mut self, signed: &Signed, is_blocked: bool) {
        self.all += bytes_of(signed);
        if is_blocked {
            self.blocked += bytes_of(signed);
            *self.blocked_by_account.entry(signed.from).or_default() += bytes_of(signed);
        }
    }
}

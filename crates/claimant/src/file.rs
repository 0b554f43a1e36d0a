//! What a gateway stores for one slot: records end to end, in Borsh.

use std::sync::Arc;

use borsh::BorshDeserialize;
use tidewater_rules::{ArmVote, Slot, encode};

use crate::Given;

/// A [`Given`] begins with its slot, and no schedule reaches this one.
const ARMS_MARK: Slot = Slot(u64::MAX);

pub(crate) enum Stored {
    Given(Arc<Given>),
    Arms(Vec<ArmVote>),
}

pub(crate) fn encode_arms(votes: &[ArmVote]) -> Vec<u8> {
    encode(&(ARMS_MARK, votes))
}

/// The records in the file of `slot`, up to the first that a crash has torn.
pub(crate) fn decode_all(slot: Slot, mut bytes: &[u8]) -> impl Iterator<Item = Stored> {
    std::iter::from_fn(move || {
        let Some(rest) = bytes.strip_prefix(&encode(&ARMS_MARK)[..]) else {
            return Given::deserialize(&mut bytes).ok().filter(Given::is_whole).map(Arc::new).map(Stored::Given);
        };
        bytes = rest;
        let is_whole = |votes: &Vec<ArmVote>| !votes.is_empty() && votes.iter().all(|vote| vote.slot == slot);
        Vec::deserialize(&mut bytes).ok().filter(is_whole).map(Stored::Arms)
    })
}

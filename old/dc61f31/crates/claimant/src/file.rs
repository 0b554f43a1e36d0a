//! What a gateway stores for one slot: records end to end, in Borsh.

use std::sync::Arc;

use borsh::BorshDeserialize;
use tidewater_rules::{ArmVote, Slot, encode};

use crate::{Given, Role};

/// A [`Given`] begins with its slot, and no schedule reaches these.
const ARMS_MARK: Slot = Slot(u64::MAX);
const ROLE_MARK: Slot = Slot(u64::MAX - 1);

pub(crate) enum Stored {
    Given(Arc<Given>),
    Arms(Vec<ArmVote>),
}

pub(crate) fn encode_arms(votes: &[ArmVote]) -> Vec<u8> {
    encode(&(ARMS_MARK, votes))
}

pub(crate) fn encode_given(given: &Given) -> Vec<u8> {
    if given.role == Role::Gave { encode(given) } else { encode(&(ROLE_MARK, given.role, given)) }
}

fn decode_given(bytes: &mut &[u8]) -> Option<Given> {
    let mut role = Role::Gave;
    if let Some(rest) = bytes.strip_prefix(&encode(&ROLE_MARK)[..]) {
        *bytes = rest;
        role = Role::deserialize(bytes).ok()?;
    }
    let mut given = Given::deserialize(bytes).ok().filter(Given::is_whole)?;
    given.role = role;
    Some(given)
}

/// The records in the file of `slot`, up to the first that a crash has torn.
pub(crate) fn decode_all(slot: Slot, mut bytes: &[u8]) -> impl Iterator<Item = Stored> {
    std::iter::from_fn(move || {
        let Some(rest) = bytes.strip_prefix(&encode(&ARMS_MARK)[..]) else {
            return decode_given(&mut bytes).map(Arc::new).map(Stored::Given);
        };
        bytes = rest;
        let is_whole = |votes: &Vec<ArmVote>| !votes.is_empty() && votes.iter().all(|vote| vote.slot == slot);
        Vec::deserialize(&mut bytes).ok().filter(is_whole).map(Stored::Arms)
    })
}

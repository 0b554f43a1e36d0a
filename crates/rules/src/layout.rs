//! Structures that gained fields with a later version of the rules.
//!
//! One that uses none of them keeps the bytes that it always had, and so its hash and its signatures. One that does says
//! so in its own bytes, so journals and proofs are read with no schedule at hand. No value has two encodings.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{ArmVote, Block, Epoch, Genesis, Header, Opening, Seal};

/// Stands in front of the longer layout. No version, height, slot, epoch number or count of votes is this large.
pub const LAYOUT_MARK: [u8; 8] = [0xff; 8];

fn malformed(why: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, why)
}

/// Gives a structure the layout `fields`, or `MARK`, `fields` and `added` if it has that. Of several that
/// were added, each then says whether it is there.
#[macro_export]
macro_rules! marked_layout {
    ($name:ident { $($field:ident),+ } + $added:ident) => {
        impl borsh::BorshSerialize for $name {
            fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
                let $name { $($field,)+ $added } = self;
                match $added {
                    None => borsh::BorshSerialize::serialize(&($($field),+), writer),
                    Some(added) => borsh::BorshSerialize::serialize(&($crate::LAYOUT_MARK, $($field,)+ added), writer),
                }
            }
        }

        impl borsh::BorshDeserialize for $name {
            fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<$name> {
                let start = <[u8; 8]>::deserialize_reader(reader)?;
                if start != $crate::LAYOUT_MARK {
                    let whole = &mut std::io::Read::chain(&start[..], reader);
                    let ($($field),+) = borsh::BorshDeserialize::deserialize_reader(whole)?;
                    return Ok($name { $($field,)+ $added: None });
                }
                let ($($field,)+ added) = borsh::BorshDeserialize::deserialize_reader(reader)?;
                Ok($name { $($field,)+ $added: Some(added) })
            }
        }
    };
    ($name:ident { $($field:ident),+ } + [$($added:ident),+]) => {
        impl borsh::BorshSerialize for $name {
            fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
                let $name { $($field,)+ $($added),+ } = self;
                match $($added.is_some())||+ {
                    false => ($($field),+).serialize(writer),
                    true => ($crate::LAYOUT_MARK, ($($field),+), ($($added),+)).serialize(writer),
                }
            }
        }

        impl borsh::BorshDeserialize for $name {
            fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<$name> {
                let start = <[u8; 8]>::deserialize_reader(reader)?;
                if start != $crate::LAYOUT_MARK {
                    let whole = &mut std::io::Read::chain(&start[..], reader);
                    let ($($field),+) = borsh::BorshDeserialize::deserialize_reader(whole)?;
                    return Ok($name { $($field,)+ $($added: None),+ });
                }
                let (($($field),+), ($($added),+)) = borsh::BorshDeserialize::deserialize_reader(reader)?;
                let value = $name { $($field,)+ $($added),+ };
                match $(value.$added.is_some())||+ {
                    false => Err(std::io::Error::new(std::io::ErrorKind::InvalidData, "a marked layout adds nothing")),
                    true => Ok(value),
                }
            }
        }
    };
}

marked_layout!(Epoch { number, first_slot, end_slot, seed, members } + terms);
marked_layout!(Block { height, time_ms, parent, tip, settled, fragment_count, fragments_root, state_root } + queue);
marked_layout!(Opening { votes, basis } + block);
marked_layout!(ArmVote { slot, previous, signer, signature } + benched);
marked_layout!(
    Seal { slot, signer, covers_from, restarted_below, late_below, signed_off_below, floor, armed, reports, passed_on }
        + benched
);

/// Stands in front of a genesis's money. The genesis then follows as it would be without that.
const MONEY_MARK: [u8; 8] = [0xfe; 8];

impl BorshSerialize for Genesis {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        self.money.iter().try_for_each(|money| (MONEY_MARK, money).serialize(writer))?;
        self.owners.iter().try_for_each(|_| LAYOUT_MARK.serialize(writer))?;
        (self.version, &self.name, self.time_ms, self.block_ms, self.epoch_slots).serialize(writer)?;
        (self.lookahead_slots, self.grace_ms, self.claim_blocks, self.stake).serialize(writer)?;
        (&self.ledger, &self.gateways, &self.balances).serialize(writer)?;
        self.owners.iter().try_for_each(|owners| owners.serialize(writer))
    }
}

impl BorshDeserialize for Genesis {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Genesis> {
        let (money, start) = match <[u8; 8]>::deserialize_reader(reader)? {
            MONEY_MARK => <(_, [u8; 8])>::deserialize_reader(reader).map(|(money, start)| (Some(money), start))?,
            start => (None, start),
        };
        let has_owners = start == LAYOUT_MARK;
        let reader = &mut (if has_owners { &[] } else { &start[..] }).chain(reader);
        let (version, name, time_ms, block_ms, epoch_slots) = BorshDeserialize::deserialize_reader(reader)?;
        let (lookahead_slots, grace_ms, claim_blocks, stake) = BorshDeserialize::deserialize_reader(reader)?;
        let (ledger, gateways, balances) = BorshDeserialize::deserialize_reader(reader)?;
        let owners = has_owners.then(|| Vec::deserialize_reader(reader)).transpose()?;
        Ok(Genesis {
            version,
            name,
            time_ms,
            block_ms,
            epoch_slots,
            lookahead_slots,
            grace_ms,
            claim_blocks,
            stake,
            ledger,
            gateways,
            balances,
            owners,
            money,
            version_in_id: None,
        })
    }
}

/// A header is sent with every answer, so its mark is a bit of the byte that held `closing` alone.
const CLOSING: u8 = 1;
const STAMPED: u8 = 2;

impl BorshSerialize for Header {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let flags = u8::from(self.closing) * CLOSING + u8::from(self.is_stamped()) * STAMPED;
        (self.slot, self.sequence, self.first_index, self.count).serialize(writer)?;
        (&self.parent, &self.entries_root, flags, &self.opening).serialize(writer)?;
        if self.is_stamped() { (self.time_ms, self.ledger_height).serialize(writer) } else { Ok(()) }
    }
}

impl BorshDeserialize for Header {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Header> {
        let (slot, sequence, first_index, count) = BorshDeserialize::deserialize_reader(reader)?;
        let (parent, entries_root, flags, opening): (_, _, u8, _) = BorshDeserialize::deserialize_reader(reader)?;
        let (closing, is_stamped) = (flags & CLOSING != 0, flags & STAMPED != 0);
        let (time_ms, ledger_height) = if is_stamped { BorshDeserialize::deserialize_reader(reader)? } else { (0, 0) };
        let header = Header {
            slot,
            sequence,
            first_index,
            count,
            parent,
            entries_root,
            closing,
            opening,
            time_ms,
            ledger_height,
        };
        let is_canonical = flags <= CLOSING + STAMPED && header.is_stamped() == is_stamped;
        if is_canonical { Ok(header) } else { Err(malformed("a header's flags are wrong")) }
    }
}

/// JSON leaves out the numbers that an older layout lacks.
pub(crate) fn is_zero(number: &u64) -> bool {
    *number == 0
}

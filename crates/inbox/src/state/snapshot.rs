//! The state's Borsh encoding, as this release and every earlier one have stored it.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_rules::{Epoch, Genesis, MONEY_RULES, Schedule, Slot};

use super::State;
use crate::{bills::Bills, incarnations::Incarnations, queue::Messages, registry::Registry, withdrawals::Withdrawals};

/// Version 1 ends before the charges, 2 before the advances, 5 before the board, 6 before withdrawals and fees, and 7
/// before the recent payments. No release has written 3 or 4.
const VERSION: u8 = 8;

impl BorshSerialize for State {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        // Until the chain has a version's rules, a replica of an earlier release may need the snapshot.
        let version = match self.withdrawals.v8 {
            Some(_) => VERSION,
            None if self.schedule.newest_terms().rules >= MONEY_RULES => 7,
            None => 6,
        };
        (version, self.genesis(), self.schedule.epochs().collect::<Vec<_>>()).serialize(writer)?;
        (&self.inbox, &self.registry, &self.accounts, &self.penalties, self.period, &self.last).serialize(writer)?;
        (&self.penalties.v2, self.horizon).serialize(writer)?;
        (&self.penalties.advances, &self.verdicts, &self.registry.doubt).serialize(writer)?;
        (&self.registry.doubt.dates, &self.accounts.floors, self.lead_slots).serialize(writer)?;
        (&self.stall, &self.incarnations, &self.adoption, &self.registry.lagging, &self.messages).serialize(writer)?;
        let Registry { owners, stakers, unproven, .. } = &self.registry;
        (&self.penalties.v6, owners, stakers, unproven).serialize(writer)?;
        if version > 6 {
            (&self.withdrawals, &self.bills, &self.registry.tabs).serialize(writer)?;
        }
        self.withdrawals.v8.iter().try_for_each(|added| added.serialize(writer))
    }
}

impl BorshDeserialize for State {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<State> {
        let version = u8::deserialize_reader(reader)?;
        if !matches!(version, 1 | 2 | 5..=VERSION) {
            return Err(io::Error::new(io::ErrorKind::Unsupported, "the ledger snapshot has an unknown version"));
        }
        let schedule = read_schedule(reader)?;
        let (inbox, registry, accounts, penalties, period, last) = BorshDeserialize::deserialize_reader(reader)?;
        let (horizon, adoption, verdicts, stall, lead_slots) = Default::default();
        let mut state = State {
            schedule,
            inbox,
            registry,
            accounts,
            penalties,
            horizon,
            adoption,
            messages: Messages::default(),
            verdicts,
            stall,
            incarnations: Incarnations::default(),
            withdrawals: Withdrawals::default(),
            bills: Bills::default(),
            period,
            lead_slots,
            last,
        };
        if version > 1 {
            (state.penalties.v2, state.horizon) = BorshDeserialize::deserialize_reader(reader)?;
        }
        if version > 2 {
            (state.penalties.advances, state.verdicts, state.registry.doubt) =
                BorshDeserialize::deserialize_reader(reader)?;
            (state.registry.doubt.dates, state.accounts.floors) = BorshDeserialize::deserialize_reader(reader)?;
            state.lead_slots = u64::deserialize_reader(reader)?;
        }
        if version > 5 {
            (state.stall, state.incarnations, state.adoption, state.registry.lagging, state.messages) =
                BorshDeserialize::deserialize_reader(reader)?;
            let Registry { owners, stakers, unproven, .. } = &mut state.registry;
            (state.penalties.v6, *owners, *stakers, *unproven) = BorshDeserialize::deserialize_reader(reader)?;
        }
        if version > 6 {
            (state.withdrawals, state.bills, state.registry.tabs) = BorshDeserialize::deserialize_reader(reader)?;
        }
        if version > 7 {
            state.withdrawals.v8 = Some(BorshDeserialize::deserialize_reader(reader)?);
        }
        Ok(state)
    }
}

/// After its version, a snapshot has the genesis and the epochs that are still kept.
fn read_schedule<R: io::Read>(reader: &mut R) -> io::Result<Schedule> {
    let (genesis, epochs): (Genesis, Vec<Epoch>) = BorshDeserialize::deserialize_reader(reader)?;
    genesis.validate()?;
    let (mut schedule, oldest) = (Schedule::new(genesis), epochs.first().map_or(Slot(0), |epoch| epoch.first_slot));
    for epoch in epochs {
        epoch.validate()?;
        schedule.insert(epoch);
    }
    schedule.forget_before(oldest);
    Ok(schedule)
}

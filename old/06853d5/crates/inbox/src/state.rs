//! The state machine that every replica runs.

use std::{collections::BTreeSet, io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_rules::{
    Block, Epoch, GatewayId, Genesis, Hash, Header, LedgerStatement, Member, Offence, PublicKey, Schedule, Scheme,
    merkle,
};

use crate::{
    Account, Action, Answer, BatchSummary, ClaimRecord, Command, Gateway, Item, Order, Outcome, Posting, Query,
    Rejection, Sealed, Slashing, Standing, Totals, accounts::Accounts, batch::Inbox, epochs, query::View,
    registry::Registry, rejection::ensure, slashing::Slashings,
};

/// The version of a snapshot.
const VERSION: u8 = 1;
/// The least balance that a transfer may leave is one part in this many of the stake.
const DUST_PARTS: u64 = 10_000;

/// The ledger's state. Its Borsh encoding is a snapshot.
///
/// The getters show every command applied so far. [`State::answer`] shows the last block, with proofs.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct State {
    #[borsh(serialize_with = "write_head", deserialize_with = "read_head")]
    schedule: Schedule,
    inbox: Inbox,
    registry: Registry,
    accounts: Accounts,
    slashings: Slashings,
    /// The number of block times from the genesis to the last block, by the clock that sealed it.
    period: u64,
    last: Option<(Block, Arc<View>)>,
}

impl State {
    /// The state that a valid genesis gives.
    pub fn new(genesis: Genesis) -> State {
        let mut accounts = Accounts::default();
        genesis.balances.iter().for_each(|&(key, amount)| accounts.credit(key, amount));
        genesis.gateways.iter().for_each(|gateway| accounts.credit(gateway.key, 0));
        let inbox = Inbox { tip: Header::genesis(&genesis.chain()), unsealed: Vec::new() };
        let (registry, slashings) = (Registry::new(&genesis), Slashings::default());
        State { schedule: Schedule::new(genesis), inbox, registry, accounts, slashings, period: 0, last: None }
    }

    /// Gives [`State::schedule`] another signature algorithm. A snapshot does not record it.
    pub fn with_scheme(self, scheme: &'static dyn Scheme) -> State {
        State { schedule: self.schedule.with_scheme(scheme), ..self }
    }

    /// Carries out a command. `time_ms` is the clock of the replica that proposed it, and may go back.
    pub fn apply(&mut self, command: Command, time_ms: u64) -> Result<Outcome, Rejection> {
        match command {
            Command::Seal { entropy } => {
                ensure(self.block_due(time_ms), Rejection::NotDue)?;
                Ok(Outcome::Sealed(Box::new(self.seal(entropy, time_ms))))
            }
            Command::Batch(batch) => self.post(&batch, time_ms),
            Command::Order(order) => self.order(&order),
            Command::Slash { offender, offence, reporter } => {
                let (now, height) = (self.genesis().slot_at(time_ms), self.height() + 1);
                let gateway = self.registry.gateways.get_mut(&offender).ok_or(Rejection::NotRegistered)?;
                let reward = self.slashings.slash(gateway, offence, reporter, now, height)?;
                self.accounts.credit(reporter, reward);
                Ok(Outcome::Slashed(offender))
            }
            Command::Claims(losses) => {
                let block = self.block().copied();
                let verdicts = losses.into_iter().map(|loss| self.slashings.claim(&loss?, block.as_ref()));
                Ok(Outcome::Claims(verdicts.collect()))
            }
        }
    }

    fn post(&mut self, batch: &BatchSummary, time_ms: u64) -> Result<Outcome, Rejection> {
        let last = self.inbox.tip.slot;
        let skipped = self.inbox.accept(batch, self.schedule.genesis().slot_at(time_ms))?;
        self.registry.observe(&self.schedule, last, batch);
        Ok(Outcome::Batch { skipped: skipped as u32, added: (batch.fragments.len() - skipped) as u32 })
    }

    fn order(&mut self, order: &Order) -> Result<Outcome, Rejection> {
        if self.accounts.is_new(order)? {
            self.act(order.signer, order.action.clone())?;
            self.accounts.note_done(order);
        }
        let registered = self.gateway_of(&order.signer).filter(|_| matches!(order.action, Action::Register { .. }));
        Ok(Outcome::Done { gateway: registered.map(|gateway| gateway.member.id) })
    }

    fn act(&mut self, key: PublicKey, action: Action) -> Result<(), Rejection> {
        let least = self.genesis().stake;
        match action {
            Action::Register { stake, name, zone, address, api } => {
                ensure(stake >= least, Rejection::SmallStake { least })?;
                let id = self.registry.vacancy(self.genesis(), &key, &name)?;
                self.accounts.debit(key, stake)?;
                self.registry.register(Member { id, name, key, zone, address, api }, stake);
            }
            Action::ChangeAddress { address, api } => {
                let member = &mut self.registry.operated_by(&key)?.member;
                (member.address, member.api) = (address, api);
            }
            Action::Leave => self.registry.operated_by(&key)?.standing = Standing::Leaving,
            Action::Rejoin => {
                let gateway = self.registry.operated_by(&key)?;
                if gateway.standing != Standing::Active {
                    (gateway.standing, gateway.unlock_height) = (Standing::Active, None);
                    gateway.seen &= gateway.missed_turns == 0;
                    gateway.end_silence();
                }
            }
            Action::Withdraw => {
                let stake = self.registry.withdraw(&key, self.height())?;
                self.accounts.credit(key, stake);
            }
            Action::Transfer { to, amount } => self.accounts.transfer(key, to, amount, least / DUST_PARTS)?,
        }
        Ok(())
    }

    fn seal(&mut self, entropy: Hash, time_ms: u64) -> Sealed {
        let (height, tip, now) = (self.height() + 1, self.inbox.tip, self.genesis().slot_at(time_ms));
        let epochs = epochs::extend(&mut self.schedule, &mut self.registry, now, tip.slot, entropy);
        let genesis = self.schedule.genesis();
        self.registry.start_unlocking(genesis, tip.slot, height);
        self.slashings.advance(&mut self.accounts, tip.slot, height, genesis.claim_blocks);
        self.forget_old(height);

        let (view, fragments) = (View::new(self.items()), std::mem::take(&mut self.inbox.unsealed));
        let block = Block {
            height,
            time_ms: self.block().map_or(time_ms, |last| time_ms.max(last.time_ms + 1)),
            parent: self.block().map_or(self.schedule.chain().hash, Block::hash),
            tip: tip.id(),
            settled: tip.end_index(),
            fragment_count: fragments.len() as u32,
            fragments_root: merkle::root(&fragments),
            state_root: view.root(),
        };
        (self.period, self.last) = (self.period_at(time_ms), Some((block, Arc::new(view))));
        Sealed { block, fragments, epochs }
    }

    fn forget_old(&mut self, height: u64) {
        epochs::forget_old(&mut self.schedule, self.inbox.tip.slot);
        let gateways = &mut self.registry.gateways;
        for id in self.slashings.forget_old(height, |id| gateways[&id].unlock_height.is_some_and(|at| at <= height)) {
            gateways.remove(&id);
        }
        let keys: BTreeSet<_> = gateways.values().map(|gateway| gateway.member.key).collect();
        self.accounts.forget_empty(|key| keys.contains(key));
    }

    /// In order of key.
    fn items(&self) -> Vec<Item> {
        let mut items = vec![Item::Totals(self.totals())];
        items.extend(self.gateways().map(|gateway| Item::Gateway(Box::new(gateway.clone()))));
        items.extend(self.slashings().map(|slashing| Item::Slashing(Box::new(slashing.clone()))));
        items.extend(self.accounts.iter().copied().map(Item::Account));
        items.extend(self.claims().copied().map(Item::Claim));
        items
    }

    fn period_at(&self, time_ms: u64) -> u64 {
        time_ms.saturating_sub(self.genesis().time_ms) / self.genesis().block_ms
    }

    /// Whether [`Command::Seal`] would be accepted: once in each block time, or when a clock that ran ahead is corrected.
    pub fn block_due(&self, time_ms: u64) -> bool {
        let period = self.period_at(time_ms);
        period > self.period || period + 1 < self.period
    }

    /// Whether an upload for this posting is worth starting. It checks no signature.
    pub fn wants(&self, posting: &Posting, time_ms: u64) -> Result<(), Rejection> {
        self.inbox.wants(posting.slot, &posting.checkpoint.header, 0, self.genesis().slot_at(time_ms))
    }

    pub fn genesis(&self) -> &Genesis {
        self.schedule.genesis()
    }

    /// The schedule that requests and batches are checked against.
    pub fn schedule(&self) -> &Schedule {
        &self.schedule
    }

    /// The last fragment that the inbox has accepted, which the next batch must continue.
    pub fn tip(&self) -> &Header {
        &self.inbox.tip
    }

    /// The last block.
    pub fn block(&self) -> Option<&Block> {
        self.last.as_ref().map(|(block, _)| block)
    }

    pub fn height(&self) -> u64 {
        self.block().map_or(0, |block| block.height)
    }

    /// Answers as of the last block, if there is one.
    pub fn answer(&self, query: &Query) -> Option<Answer> {
        self.last.as_ref().map(|(block, view)| view.answer(query, block.height))
    }

    pub fn account(&self, key: &PublicKey) -> Option<&Account> {
        self.accounts.get(key)
    }

    pub fn balance(&self, key: &PublicKey) -> u64 {
        self.accounts.balance(key)
    }

    pub fn gateways(&self) -> impl Iterator<Item = &Gateway> {
        self.registry.gateways.values()
    }

    pub fn gateway_of(&self, key: &PublicKey) -> Option<&Gateway> {
        self.registry.by_key(key)
    }

    pub fn slashings(&self) -> impl Iterator<Item = &Slashing> {
        self.slashings.by_gateway.values()
    }

    /// The proof that a gateway was slashed on.
    pub fn proof(&self, gateway: GatewayId) -> Option<&Arc<Offence>> {
        self.slashings.proofs.get(&gateway)
    }

    pub fn claims(&self) -> impl Iterator<Item = &ClaimRecord> {
        self.slashings.claims.values()
    }

    pub fn totals(&self) -> Totals {
        Totals {
            supply: self.genesis().supply().expect("the genesis is valid"),
            balances: self.accounts.iter().map(|account| account.balance).sum(),
            stakes: self.gateways().map(|gateway| gateway.stake).sum(),
            pools: self.slashings().map(|slashing| slashing.pool).sum(),
            burnt: self.slashings.burnt,
        }
    }
}

/// A snapshot starts with its version, the genesis and the epochs that are still kept.
fn write_head<W: io::Write>(schedule: &Schedule, writer: &mut W) -> io::Result<()> {
    (VERSION, schedule.genesis(), schedule.epochs().collect::<Vec<_>>()).serialize(writer)
}

fn read_head<R: io::Read>(reader: &mut R) -> io::Result<Schedule> {
    if u8::deserialize_reader(reader)? != VERSION {
        return Err(io::Error::new(io::ErrorKind::InvalidData, "the ledger snapshot has an unknown version"));
    }
    let (genesis, epochs): (Genesis, Vec<Epoch>) = BorshDeserialize::deserialize_reader(reader)?;
    genesis.validate()?;
    let (mut schedule, oldest) = (Schedule::new(genesis), epochs.first().map_or(0, |epoch| epoch.first_slot));
    for epoch in epochs {
        epoch.validate()?;
        schedule.insert(epoch);
    }
    schedule.forget_before(oldest);
    Ok(schedule)
}

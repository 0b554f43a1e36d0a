//! Carrying out orders, and which key may give which.

use tidewater_rules::{GatewayId, Member, PublicKey, QUEUE_RULES, naming::spelt_among};

use super::State;
use crate::{
    Action, Command, Consent, NamedOrder, Order, OrderKind, Outcome, OwnerAction, OwnerOrder, Ownership, Rejection,
    Standing, VOTE_RULES,
    rejection::{ensure, valid},
};

/// From this version on, a change of provider counts as an order. Earlier programs cannot read that kind.
const NOTED_PROVIDER_RULES: u32 = 8;

impl State {
    /// The least balance above zero that a payment may leave, which is also a message's fee.
    pub(super) fn least_balance(&self) -> u64 {
        self.schedule.newest_terms().stake / 10_000
    }

    /// The id that has this gateway's stake, and who decides about that.
    pub fn ownership(&self, gateway: GatewayId) -> (GatewayId, Ownership) {
        let staker = self.registry.staker(gateway);
        (staker, self.registry.owners.of(staker))
    }

    /// Whether [`State::ownership`] can still tell who owns or owned this id.
    pub fn knows_gateway(&self, gateway: GatewayId) -> bool {
        self.registry.gateways.contains_key(&gateway) || self.registry.owners.has(gateway)
    }

    /// Refuses new orders of kinds that stored logs have, and that [`State::apply`] therefore has to carry out.
    pub fn screen_outdated(&self, command: &Command) -> Result<(), Rejection> {
        let rules = self.schedule.newest_terms().rules;
        match command {
            Command::NamedOrder(NamedOrder { order: Order { action: Action::Adopt(terms), .. }, .. })
            | Command::OwnerOrder(OwnerOrder { action: OwnerAction::Adopt(terms), .. }) => valid(
                rules < VOTE_RULES || *terms == self.adoption.coming_terms(&self.schedule),
                "the vote does not say which change it is about; make it anew, with a program that has the chain's rules",
            ),
            _ => Ok(()),
        }
    }

    /// Refuses a verified consent that no gateway waits for.
    pub fn screen_consent(&self, consent: &Consent) -> Result<(), Rejection> {
        valid(consent.word.height <= self.height(), "the ledger has not reached that height")?;
        self.registry.awaiting(consent).map(drop)
    }

    pub(super) fn consent(&mut self, consent: &Consent) -> Result<Outcome, Rejection> {
        self.screen_consent(consent)?;
        let id = self.registry.take_consent(consent)?;
        self.open_account_of(id);
        self.adoption.hear(consent.word);
        Ok(Outcome::Done { gateway: Some(id) })
    }

    /// A node needs an account to rejoin or to change its addresses.
    fn open_account_of(&mut self, id: GatewayId) {
        self.accounts.credit(self.registry.gateways[&id].member.key, 0);
    }

    /// An action of the account of `key`.
    pub(super) fn act(&mut self, key: PublicKey, action: Action) -> Result<(), Rejection> {
        let (least, dust, height) = (self.schedule.newest_terms().stake, self.least_balance(), self.height() + 1);
        match action {
            Action::Register { stake, name, zone, address, api } => {
                ensure(stake >= least, Rejection::SmallStake { least })?;
                let id = self.registry.vacancy(self.genesis(), &key, Some(&name))?;
                self.accounts.debit(key, stake)?;
                self.registry.register(Member { id, name, key, zone, address, api }, stake);
            }
            Action::RegisterOwned { owner, stake, name, zone, address, api } => {
                self.require_no_node(&key, &owner)?;
                self.act(key, Action::Register { stake, name, zone, address, api })?;
                let id = self.registry.operated_by(&key)?.member.id;
                self.registry.owners.set(id, owner);
            }
            Action::NameOwner(owner) => {
                let id = self.unowned(&key)?;
                owner.map_or(Ok(()), |owner| self.require_no_node(&key, &owner))?;
                self.registry.owners.name(id, owner, &self.schedule, height);
                self.registry.owners.note(id, OrderKind::NameOwner, height);
            }
            Action::ChangeAddress { address, api } => {
                let member = &mut self.registry.operated_by(&key)?.member;
                (member.address, member.api) = (address, api);
                let id = member.id;
                self.note_nodes_order(id, OrderKind::ChangeAddress);
            }
            Action::NameProvider(provider) => {
                // Two spellings of one provider would each get a provider's seats.
                let known = self.registry.gateways.values().filter_map(|gateway| gateway.member.provider());
                let provider = provider.as_deref().map(|typed| spelt_among(known, typed).to_owned());
                let member = &mut self.registry.operated_by(&key)?.member;
                *member = member.with_provider(provider.as_deref());
                let id = member.id;
                if self.schedule.newest_terms().rules >= NOTED_PROVIDER_RULES {
                    self.note_nodes_order(id, OrderKind::NameProvider);
                }
            }
            Action::Rejoin => match self.registry.operated_by(&key)? {
                // A node does this by itself, and it undoes nobody's order.
                gateway if gateway.standing != Standing::Leaving => gateway.rejoin(),
                _ => self.decide(self.unowned(&key)?, OwnerAction::Rejoin).map(drop)?,
            },
            Action::Leave => self.decide(self.unowned(&key)?, OwnerAction::Leave).map(drop)?,
            Action::Withdraw => self.decide(self.unowned(&key)?, OwnerAction::Withdraw { to: key }).map(drop)?,
            Action::Adopt(terms) => self.decide(self.unowned(&key)?, OwnerAction::Adopt(terms)).map(drop)?,
            Action::Vote(vote) => self.decide(self.unowned(&key)?, OwnerAction::Vote(vote)).map(drop)?,
            Action::Enqueue { amount, payload } => {
                // Until then its blocks must verify in programs that know of no queue.
                let settled = self.adoption.history.at(self.genesis(), self.inbox.tip.slot);
                valid(
                    settled.rules >= QUEUE_RULES,
                    "the chain takes messages once it runs under version 5 of the rules",
                )?;
                self.messages.add(&mut self.accounts, key, amount, payload, dust)?;
                self.penalties.burnt += dust;
            }
            Action::Transfer { to, amount } => self.accounts.transfer(key, to, amount, dust)?,
        }
        Ok(())
    }

    /// Notes an order that a node's key can give alone.
    fn note_nodes_order(&mut self, id: GatewayId, kind: OrderKind) {
        // The thief of a replaced key must not hide what has been ordered about the stake. Release 0.4.0 noted that
        // order too, but no block and no verdict depends on the note.
        if self.registry.staker(id) == id {
            let height = self.height() + 1;
            self.registry.owners.note(id, kind, height);
        }
    }

    /// The gateway of a node's key, if that key stands in for an owner.
    fn unowned(&self, key: &PublicKey) -> Result<GatewayId, Rejection> {
        let id = self.registry.by_key(key).ok_or(Rejection::NotRegistered)?.unslashed()?.member.id;
        ensure(self.ownership(id).1.owner.is_none(), Rejection::NeedsOwner).map(|()| id)
    }

    fn require_no_node(&self, node: &PublicKey, owner: &PublicKey) -> Result<(), Rejection> {
        valid(owner != node && self.registry.by_key(owner).is_none(), "an owner's key cannot be a node's")
    }

    /// What comes of a verified order without running it. `None` if it has to run.
    pub fn screen_owner_order(&self, order: &OwnerOrder, time_ms: u64) -> Result<Option<Outcome>, Rejection> {
        if let Some(id) = self.registry.owners.repeated(order) {
            return Ok(Some(Outcome::Done { gateway: Some(id) }));
        }
        let (staker, Ownership { owner, orders, .. }) = self.ownership(order.gateway);
        let gateway = self.registry.gateways.get(&staker).ok_or(Rejection::NotRegistered)?.unslashed()?;
        valid(owner == Some(order.owner), "that key does not own the gateway")?;
        valid(order.number == orders, &format!("the gateway's next order has the number {orders}"))?;
        valid(gateway.member.name == order.name, "the gateway with that id has another name")?;
        valid(time_ms < order.until_ms, "the order has lapsed").map(|()| None)
    }

    pub(super) fn owner_order(&mut self, order: &OwnerOrder, time_ms: u64) -> Result<Outcome, Rejection> {
        if let Some(earlier) = self.screen_owner_order(order, time_ms)? {
            return Ok(earlier);
        }
        let id = self.decide(self.registry.staker(order.gateway), order.action.clone())?;
        self.registry.owners.note_done(id, order);
        Ok(Outcome::Done { gateway: Some(id) })
    }

    /// Does what has been decided about the stake of the unslashed gateway `id`. Gives the id that it has afterwards.
    fn decide(&mut self, mut id: GatewayId, action: OwnerAction) -> Result<GatewayId, Rejection> {
        let (kind, height) = (action.kind(), self.height());
        let gateway = self.registry.gateways.get_mut(&id).ok_or(Rejection::NotRegistered)?;
        match action {
            OwnerAction::Leave => gateway.standing = Standing::Leaving,
            OwnerAction::Rejoin => gateway.rejoin(),
            OwnerAction::Withdraw { to } => {
                let (is_unlocked, stake) = (gateway.is_unlocked(height) && !self.bills.locks(gateway), gateway.stake);
                let is_needed = self.penalties.locks(id) || !self.registry.backed_by(id).is_empty();
                ensure(is_unlocked && !is_needed, Rejection::Locked)?;
                self.registry.gateways.remove(&id);
                let debt = self.registry.tabs.remove(&id).map_or(0, |tab| tab.debt.min(stake));
                self.penalties.burnt += debt;
                self.accounts.credit(to, stake - debt);
            }
            OwnerAction::Vote(vote) => {
                self.adoption.require_open(&self.schedule, &vote)?;
                return self.decide(id, OwnerAction::Adopt(vote.to));
            }
            OwnerAction::Adopt(terms) => {
                // Only one key of a stake is in the newest set, whose votes count.
                for voter in self.registry.backed_by(id).into_iter().chain([id]) {
                    self.adoption.vote(&self.schedule, voter, terms.clone())?;
                }
            }
            OwnerAction::ReplaceKey { key, address, api } => {
                let old = id;
                id = self.registry.add_successor(&self.schedule, old, key, address, api)?;
                self.penalties.move_stake(&mut self.registry, old, id);
                let is_charged = self.registry.backed_by(id).into_iter().any(|former| self.penalties.locks(former));
                if self.retires_keys() && is_charged {
                    // The charge's lock goes with the stake. The next block gives the key one of its own.
                    self.registry.gateways.entry(old).and_modify(|gateway| gateway.unlock_height = None);
                }
                self.open_account_of(id);
                self.adoption.pass_on_vote(old, id);
                self.release_former_keys(height);
            }
            OwnerAction::HandOver { owner } => {
                let node = gateway.member.key;
                self.require_no_node(&node, &owner)?;
                self.registry.owners.set(id, owner);
            }
        }
        self.registry.owners.note(id, kind, height + 1);
        Ok(id)
    }
}

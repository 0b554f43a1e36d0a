//! The state machine that every replica runs.

mod acting;
mod snapshot;

use std::{collections::BTreeSet, sync::Arc};

use tidewater_rules::{
    Block, Board, Fragment, GatewayId, Genesis, Hash, Header, Incarnation, LedgerStatement, Offence, PublicKey,
    Schedule, Scheme, Slot, merkle,
};

use crate::{
    Account, Action, AdoptionStatus, Answer, Attestation, BatchSummary, Charge, ClaimRecord, Command, DEPOSITS,
    Gateway, IncarnationRequest, Item, Loss, NamedOrder, Order, Outcome, Payout, Posting, Query, Readiness, Rejection,
    Sealed, Slashing, StallRequest, Total, Totals,
    accounts::Accounts,
    adoption::Adoption,
    batch::Inbox,
    bills::Bills,
    doubt::Progress,
    epochs::{self, Sealer},
    horizon::Horizon,
    incarnations::Incarnations,
    orders::{Effect, Verdict, Verdicts},
    penalties::{Penalties, Raising, Report, Sealing, require_slashable},
    query::View,
    queue::{FULL_BLOCK_RULES, Messages},
    registry::Registry,
    rejection::ensure,
    replacement::RETIRING_RULES,
    stall::Stall,
    withdrawals::Withdrawals,
};

/// The ledger's state. Its Borsh encoding is a snapshot.
///
/// The getters show every command applied so far. [`State::answer`] shows the last block, with proofs.
#[derive(Clone, Debug)]
pub struct State {
    schedule: Schedule,
    inbox: Inbox,
    registry: Registry,
    accounts: Accounts,
    penalties: Penalties,
    horizon: Horizon,
    adoption: Adoption,
    messages: Messages,
    verdicts: Verdicts,
    stall: Stall,
    incarnations: Incarnations,
    withdrawals: Withdrawals,
    bills: Bills,
    /// The number of block times from the genesis to the last block, by the clock that sealed it.
    period: u64,
    /// How many slots the chain was ahead of the clock at the genesis time. The schedule follows it that far ahead, and no further.
    lead_slots: u64,
    last: Option<(Block, Arc<View>)>,
}

impl State {
    /// The state that a valid genesis gives.
    pub fn new(genesis: Genesis) -> State {
        let mut accounts = Accounts::default();
        genesis.balances.iter().for_each(|&(key, amount)| accounts.credit(key, amount));
        genesis.gateways.iter().for_each(|gateway| accounts.credit(gateway.key, 0));
        let inbox = Inbox { tip: Header::genesis(&genesis.chain()), unsealed: Vec::new() };
        State {
            registry: Registry::new(&genesis),
            withdrawals: Withdrawals::new(&genesis.terms()),
            schedule: Schedule::new(genesis),
            inbox,
            accounts,
            penalties: Penalties::default(),
            horizon: Horizon::default(),
            adoption: Adoption::default(),
            messages: Messages::default(),
            verdicts: Verdicts::default(),
            stall: Stall::default(),
            incarnations: Incarnations::default(),
            bills: Bills::default(),
            period: 0,
            lead_slots: 0,
            last: None,
        }
    }

    /// Gives [`State::schedule`] another signature algorithm. A snapshot does not record it.
    pub fn with_scheme(self, scheme: &'static dyn Scheme) -> State {
        State { schedule: self.schedule.with_scheme(scheme), ..self }
    }

    /// Carries out a command. `time_ms` is the clock of the replica that proposed it, and may go back.
    pub fn apply(&mut self, command: Command, time_ms: u64) -> Result<Outcome, Rejection> {
        match command {
            Command::EndBlock { entropy } => {
                ensure(self.block_due(time_ms) || self.block_due_ahead(time_ms), Rejection::NotDue)?;
                let now = self.genesis().slot_at(time_ms);
                let ahead = self.inbox.tip.slot.since(now);
                if self.period == 0 {
                    self.lead_slots = ahead;
                }
                let reached = now + ahead.min(self.lead_slots.max(epochs::unseen_lead(&self.schedule, ahead)));
                let reached = reached.max(self.resumes_from());
                Ok(Outcome::Sealed(Box::new(self.seal(entropy, time_ms, Sealer::Current, reached))))
            }
            Command::EndBlockWithoutTrialDraw { entropy } => {
                self.seal_if_due(entropy, time_ms, Sealer::WithoutTrialDraw)
            }
            Command::EndBlockOfFirstRelease { entropy } => self.seal_if_due(entropy, time_ms, Sealer::FirstRelease),
            Command::Batch(batch) => self.post(&batch, time_ms),
            Command::Order(order) => self.order(&order),
            Command::NamedOrder(named) => self.named_order(&named),
            Command::OwnerOrder(order) => self.owner_order(&order, time_ms),
            Command::Charge { leader, offence } => self.charge(offence, Some(leader), time_ms),
            Command::Slash { offence, .. } if !offence.convicts() => self.charge(offence, None, time_ms),
            Command::Slash { offender, offence, reporter }
            | Command::SlashForAnyProof { offender, offence, reporter } => {
                let report = self.take_report(offence, time_ms)?;
                self.require_liable(offender)?;
                if self.penalties.is_repeater(&self.registry, offender, &report.offence) {
                    self.penalties.v6.repeaters.insert((report.offence.slot(), self.registry.staker(offender)));
                    return Ok(Outcome::Slashed(offender));
                }
                let reward = self.penalties.slash(&mut self.registry, offender, report, reporter)?;
                self.accounts.credit(reporter, reward);
                Ok(Outcome::Slashed(offender))
            }
            Command::Incarnation(request) => {
                self.incarnations.apply(&self.registry, &request).map(Outcome::Incarnation)
            }
            Command::Stall(request) => {
                self.stall.apply(request, &self.schedule, &self.inbox.tip, time_ms)?;
                Ok(Outcome::Done { gateway: None })
            }
            Command::Readiness(word) => {
                if self.screen_readiness(&word)? {
                    self.registry.note_proven(&word.key);
                    self.adoption.hear(word);
                }
                Ok(Outcome::Done { gateway: None })
            }
            Command::Consent(consent) => self.consent(&consent),
            Command::Attest(attestation) => {
                self.withdrawals.attest(&attestation, self.settled_slot(), self.height() + 1)?;
                Ok(Outcome::Done { gateway: None })
            }
            Command::Withdraw(payout) => {
                let least = self.least_balance();
                self.withdrawals.pay(&payout, &mut self.accounts, least).map(|()| Outcome::Done { gateway: None })
            }
            Command::Totals(totals) => self.bills.add(&totals).map(|()| Outcome::Done { gateway: None }),
            Command::Claims(losses) => Ok(self.claim(losses, None, Raising::Any)),
            Command::GatewayClaims { gateway, losses } => Ok(self.claim(losses, Some(gateway), Raising::Any)),
            Command::ClaimsRaisingUnpaid(losses) => Ok(self.claim(losses, None, Raising::Unpaid)),
        }
    }

    fn charge(&mut self, offence: Arc<Offence>, leader: Option<GatewayId>, time_ms: u64) -> Result<Outcome, Rejection> {
        let report = self.take_report(offence, time_ms)?;
        let terms = self.adoption.history.at(self.genesis(), report.offence.slot());
        self.penalties.charge(&terms, &self.registry, &self.stall, report, leader).map(Outcome::Charged)
    }

    /// A charge keeps a replaced key in the registry beyond its own lock, but not its thief's hold on the stake.
    fn require_liable(&self, offender: GatewayId) -> Result<(), Rejection> {
        let is_harmless = self.retires_keys() && self.registry.is_unlocked_former_key(offender, self.height());
        ensure(!is_harmless, Rejection::NotRegistered)
    }

    fn retires_keys(&self) -> bool {
        self.schedule.newest_terms().rules >= RETIRING_RULES
    }

    fn take_report(&self, offence: Arc<Offence>, time_ms: u64) -> Result<Report, Rejection> {
        self.require_recent(offence.slot())?;
        Ok(Report { offence, slot: self.genesis().slot_at(time_ms), height: self.height() + 1 })
    }

    /// Refuses a verified proof that can add nothing to what the ledger knows. `named` is the offender, or a charge's leader.
    pub fn screen_proof(&self, named: GatewayId, offence: &Offence) -> Result<(), Rejection> {
        if !offence.convicts() {
            self.penalties.uncharged(&self.registry, &self.stall, offence, Some(named))?;
        } else if !self.penalties.is_repeater(&self.registry, named, offence) {
            ensure(self.proof(named).is_none(), Rejection::Slashed)?;
            require_slashable(&self.registry, named, offence)?;
            self.require_liable(named)?;
        }
        self.require_recent(offence.slot())
    }

    /// Refuses a checked request to the board that would change nothing.
    pub fn screen_stall(&self, request: &StallRequest) -> Result<(), Rejection> {
        self.stall.clone().apply(request.clone(), &self.schedule, &self.inbox.tip, 0)
    }

    /// The answer to a verified request, unless it has to be carried out.
    pub fn screen_incarnation(&self, request: &IncarnationRequest) -> Result<Option<Incarnation>, Rejection> {
        self.incarnations.screen(&self.registry, request)
    }

    /// Whether a verified word tells the ledger anything new.
    pub fn screen_readiness(&self, word: &Readiness) -> Result<bool, Rejection> {
        self.adoption.screen(self.genesis(), &self.registry, self.height(), word)
    }

    /// Refuses a verified attestation that would change nothing.
    pub fn screen_attestation(&self, attestation: &Attestation) -> Result<(), Rejection> {
        self.withdrawals.screen_attestation(attestation, self.settled_slot())
    }

    /// Refuses a withdrawal that would not be paid.
    pub fn screen_payout(&self, payout: &Payout) -> Result<(), Rejection> {
        self.withdrawals.screen_payout(payout, &self.accounts, self.least_balance())
    }

    /// Refuses verified totals of which none counts.
    pub fn screen_totals(&self, totals: &[Total]) -> Result<(), Rejection> {
        self.bills.screen(totals)
    }

    /// The slot in which the last block's log ends.
    fn settled_slot(&self) -> Slot {
        self.block().map_or(Slot(0), |block| block.tip.position.slot)
    }

    /// A block can be sealed between a request's check and its turn, and forget the records that prevent a repeat.
    fn require_recent(&self, slot: Slot) -> Result<(), Rejection> {
        let recent = self.adoption.history.late_from(self.genesis()).is_none_or(|from| slot < from)
            || slot >= self.oldest_evidence_slot();
        ensure(recent, Rejection::UnknownSlot(slot))
    }

    fn claim(&mut self, losses: Vec<Result<Loss, Rejection>>, by: Option<GatewayId>, raising: Raising) -> Outcome {
        let mut claim = |loss: Loss| {
            self.require_recent(loss.slot)?;
            self.penalties.claim(&self.registry, &loss, by, self.last.as_ref().map(|(block, _)| block), raising)
        };
        Outcome::Claims(losses.into_iter().map(|loss| loss.and_then(&mut claim)).collect())
    }

    fn post(&mut self, batch: &BatchSummary, time_ms: u64) -> Result<Outcome, Rejection> {
        let last = self.inbox.tip;
        self.stall.admits(batch.tip.position())?;
        let skipped = self.inbox.accept(batch, self.schedule.genesis().slot_at(time_ms))?;
        self.registry.observe(&self.schedule, last.slot, batch);
        self.bills.meter(&self.schedule, batch, skipped);
        self.stall.follow(&self.schedule, &last, &self.inbox.tip);
        Ok(Outcome::Batch { skipped: skipped as u32, added: (batch.fragments.len() - skipped) as u32 })
    }

    fn order(&mut self, order: &Order) -> Result<Outcome, Rejection> {
        if self.accounts.is_new(order)? {
            self.act(order.signer, order.action.clone())?;
            self.accounts.note_done(order, order.hash());
        }
        Ok(Outcome::Done { gateway: self.registered_by(order) })
    }

    fn registered_by(&self, order: &Order) -> Option<GatewayId> {
        let registered = self
            .gateway_of(&order.signer)
            .filter(|_| matches!(order.action, Action::Register { .. } | Action::RegisterOwned { .. }));
        registered.map(|gateway| gateway.member.id)
    }

    /// What comes of a named order without running it. `None` if it has to run. An error leaves it undecided.
    pub fn screen_order(&self, named: &NamedOrder) -> Result<Option<Outcome>, Rejection> {
        let earlier = self.verdicts.of(named, &self.accounts)?;
        if earlier.is_none() && matches!(named.order.action, Action::Enqueue { .. }) {
            self.messages.require_room()?;
        }
        Ok(earlier.map(outcome_of))
    }

    fn named_order(&mut self, named: &NamedOrder) -> Result<Outcome, Rejection> {
        match self.screen_order(named) {
            Ok(Some(earlier)) => return Ok(earlier),
            Err(Rejection::TooMany(_)) if self.schedule.newest_terms().rules < FULL_BLOCK_RULES => {}
            undecided => _ = undecided?,
        }
        let order = &named.order;
        let verdict = self.act(order.signer, order.action.clone()).map(|()| {
            self.accounts.note_done(order, named.hash());
            match order.action {
                Action::Enqueue { .. } => Effect::Message(self.messages.count() - 1),
                _ => self.registered_by(order).map_or(Effect::Nothing, Effect::Gateway),
            }
        });
        self.verdicts.keep(named, verdict.clone(), &mut self.accounts);
        Ok(outcome_of(verdict))
    }

    fn seal_if_due(&mut self, entropy: Hash, time_ms: u64, sealer: Sealer) -> Result<Outcome, Rejection> {
        ensure(self.block_due(time_ms), Rejection::NotDue)?;
        Ok(Outcome::Sealed(Box::new(self.seal(entropy, time_ms, sealer, self.genesis().slot_at(time_ms)))))
    }

    /// The schedule's lookahead counts from `reached`.
    fn seal(&mut self, entropy: Hash, time_ms: u64, sealer: Sealer, reached: Slot) -> Sealed {
        let (height, tip, now) = (self.height() + 1, self.inbox.tip, self.genesis().slot_at(time_ms));
        let slots = self.settled_slot()..=tip.slot;
        let progress = Progress { now, slots, has_batch: !self.inbox.unsealed.is_empty() };
        // Before the next set is chosen, so that a debtor's order to rejoin gains it nothing.
        self.penalties.burnt += self.bills.note_block(height, tip.slot, &mut self.registry, &mut self.accounts);
        self.adoption.note_block(&self.schedule, &mut self.registry, height, tip.slot);
        let State { schedule, registry, adoption, .. } = self;
        let epochs = epochs::extend(schedule, registry, adoption, &progress, reached, entropy, sealer);
        let (genesis, history) = (self.schedule.genesis(), &self.adoption.history);
        self.registry.start_unlocking(genesis, history, tip.slot, height, self.bills.blocks_to_close());
        let sealing = Sealing { genesis, history, height, settled: tip.slot };
        self.penalties.pay_from_charges(sealing, &mut self.accounts, &mut self.registry);
        self.penalties.refund_signers(&mut self.registry);
        self.penalties.pay_from_slashings(sealing, &mut self.accounts);
        self.horizon.advance(sealing);
        self.release_former_keys(height);
        self.registry.owners.note_block(&self.registry.gateways, height);
        let (newest, coming) = (self.schedule.newest_terms(), self.adoption.coming_terms(&self.schedule));
        self.withdrawals.note_block(height, newest.attesters(), coming.attesters(), self.balance(&DEPOSITS));
        self.forget_old(height);
        self.withdrawals.count_small_accounts(newest.rules, &self.accounts, self.least_balance());
        if sealer == Sealer::Current {
            self.accounts.note_block();
        }

        let (view, fragments) = (View::new(self.items()), std::mem::take(&mut self.inbox.unsealed));
        let (queue, messages) = self.messages.seal();
        let block = Block {
            height,
            time_ms: self.block().map_or(time_ms, |last| time_ms.max(last.time_ms + 1)),
            parent: self.block().map_or(self.schedule.chain().hash, Block::hash),
            tip: tip.id(),
            settled: tip.end_index(),
            fragment_count: fragments.len() as u32,
            fragments_root: merkle::root(&fragments),
            state_root: view.root(),
            queue,
        };
        (self.period, self.last) = (self.period_at(time_ms), Some((block, Arc::new(view))));
        Sealed { block, fragments, epochs, messages }
    }

    fn release_former_keys(&mut self, height: u64) {
        let is_charged = |former: &Gateway| self.penalties.locks(former.member.id) || self.bills.locks(former);
        self.registry.release_former_keys(height, is_charged);
    }

    fn forget_old(&mut self, height: u64) {
        self.schedule.forget_before(epochs::kept_after(self.genesis(), self.inbox.tip.slot));
        let oldest_evidence = self.oldest_evidence_slot();
        self.stall.forget_before(oldest_evidence);
        let sealing = Sealing {
            genesis: self.schedule.genesis(),
            history: &self.adoption.history,
            height,
            settled: self.inbox.tip.slot,
        };
        self.penalties.forget_old(sealing, &mut self.registry, oldest_evidence);
        self.registry.tabs.retain(|id, _| self.registry.gateways.contains_key(id));
        let keys: BTreeSet<_> = self.gateways().map(|gateway| gateway.member.key).collect();
        self.accounts.forget_empty(|key| keys.contains(key));
    }

    /// In order of key.
    fn items(&self) -> Vec<Item> {
        let mut items = vec![Item::Totals(self.totals())];
        items.extend(self.gateways().map(|gateway| Item::Gateway(Box::new(gateway.clone()))));
        items.extend(self.slashings().map(|slashing| Item::Slashing(Box::new(slashing.clone()))));
        items.extend(self.charges().map(|charge| Item::Charge(Box::new(charge.clone()))));
        items.extend(self.accounts.iter().copied().map(Item::Account));
        items.extend(self.claims().copied().map(Item::Claim));
        items.extend(self.withdrawals.items());
        let fees = self.schedule.newest_terms().fees();
        items.extend(self.bills.funds(fees, self.inbox.tip.slot, &self.registry, &self.accounts).map(Item::Funds));
        items.extend(self.registry.tabs.values().copied().map(Item::Tab));
        items
    }

    fn period_at(&self, time_ms: u64) -> u64 {
        time_ms.saturating_sub(self.genesis().time_ms) / self.genesis().block_ms
    }

    /// Whether a [`Command::EndBlock`] is due: once in each block time, or when a clock that ran ahead is corrected.
    pub fn block_due(&self, time_ms: u64) -> bool {
        let period = self.period_at(time_ms);
        period > self.period || period + 1 < self.period
    }

    /// Whether a [`StallRequest::Tick`] is due.
    pub fn tick_due(&self, time_ms: u64) -> bool {
        self.stall.is_tick_due(time_ms)
    }

    /// Whether a block is due before its time, since much of the schedule is used up: by restarts before the genesis time, or by a sign-off.
    pub fn block_due_ahead(&self, time_ms: u64) -> bool {
        let (genesis, end, resumes_from) = (self.genesis(), self.schedule.end_slot(), self.resumes_from());
        (time_ms < genesis.time_ms && self.inbox.tip.slot + genesis.lookahead_slots / 2 >= end)
            || (resumes_from > genesis.slot_at(time_ms)
                && resumes_from + self.schedule.newest_terms().lookahead_slots / 2 >= end)
    }

    fn resumes_from(&self) -> Slot {
        epochs::resumes_from(&self.schedule, self.stall.signed_off_below())
    }

    /// Whether an upload for this posting is worth starting. It checks no signature.
    pub fn wants(&self, posting: &Posting, time_ms: u64) -> Result<(), Rejection> {
        self.stall.admits(posting.checkpoint.position())?;
        self.inbox.wants(posting.slot, &posting.checkpoint.header, 0, self.genesis().slot_at(time_ms))
    }

    pub fn genesis(&self) -> &Genesis {
        self.schedule.genesis()
    }

    /// The schedule that requests and batches are checked against.
    pub fn schedule(&self) -> &Schedule {
        &self.schedule
    }

    /// The first slot that a proof or claim may be about. It can lie before the epochs of [`State::schedule`], and
    /// whoever checks requests then adds the older ones that they need.
    pub fn oldest_evidence_slot(&self) -> Slot {
        let kept = self.schedule.epochs().next().map_or(Slot(0), |epoch| epoch.first_slot);
        self.adoption
            .history
            .late_from(self.genesis())
            .map_or(kept, |from| kept.min(self.horizon.oldest_slot().max(from)))
    }

    /// The last fragment that the inbox has accepted, which the next batch must continue.
    pub fn tip(&self) -> &Header {
        &self.inbox.tip
    }

    /// The board, unless its version is `after` or lower.
    pub fn board(&self, after: Option<u64>) -> Option<Board> {
        (Some(self.stall.version()) > after).then(|| self.stall.board(&self.schedule, &self.inbox.tip))
    }

    /// As many of these fragments from the board as fit in one answer.
    pub fn posted(&self, wanted: &[Hash]) -> Vec<Arc<Fragment>> {
        self.stall.fragments(wanted)
    }

    /// The last block.
    pub fn block(&self) -> Option<&Block> {
        self.last.as_ref().map(|(block, _)| block)
    }

    pub fn adoption(&self) -> AdoptionStatus {
        self.adoption.status(&self.schedule, &self.registry, self.height(), self.inbox.tip.slot)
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
        self.penalties.slashings.values()
    }

    pub fn charges(&self) -> impl Iterator<Item = &Charge> {
        self.penalties.v2.charges.values()
    }

    /// The proof that a gateway was slashed on.
    pub fn proof(&self, gateway: GatewayId) -> Option<&Arc<Offence>> {
        self.penalties.proofs.get(&gateway)
    }

    /// The proof that a slot was hidden, if that has been charged for.
    pub fn hidden_slot(&self, slot: Slot) -> Option<&Arc<Offence>> {
        self.penalties.v6.hidden.get(&slot)
    }

    pub fn claims(&self) -> impl Iterator<Item = &ClaimRecord> {
        self.penalties.claims.values()
    }

    pub fn totals(&self) -> Totals {
        Totals {
            supply: self.genesis().supply().expect("the genesis is valid"),
            balances: self.accounts.iter().map(|account| account.balance).sum(),
            stakes: self.gateways().map(|gateway| gateway.stake).sum(),
            pools: self.slashings().map(|slashing| slashing.pool).sum(),
            burnt: self.penalties.burnt,
        }
    }
}

fn outcome_of(verdict: Verdict) -> Outcome {
    match verdict {
        Ok(Effect::Nothing) => Outcome::Done { gateway: None },
        Ok(Effect::Gateway(id)) => Outcome::Done { gateway: Some(id) },
        Ok(Effect::Message(number)) => Outcome::Queued(number),
        Err(rejection) => Outcome::Refused(rejection),
    }
}

//! The saving path's share of a gateway's turn, in the order in which a turn calls it. The handoff's logic runs in between.

use tidewater_messages::Message;
use tidewater_rules::{GatewayId, PublicKey, Slot};
use tidewater_safety::{Chain, Permit};
use tidewater_time::Span;

use crate::{
    Context, Opened, Saving, Scope, Want,
    leader::{proposal_window::ProposalWindow, propose::Leader},
};

/// For this long before a slot ends, transactions go to the next leader too, so that it can open with them.
const DOUBLE_FORWARD_MS: u64 = 30;
/// A sound leader shows a saved fragment more often than this.
const STALLED_AFTER: Span = Span::from_ms(40);
/// A slot that this gateway has sealed may still go on without it. One that has saved nothing for this long does not.
const ABANDONED_AFTER: Span = Span::from_ms(500);

impl Saving {
    /// The compact fragments that have become whole, as the proposals that their leaders would have sent.
    pub fn rebuild_fragments(&mut self, ctx: &mut Context, chain: &Chain) -> Vec<(PublicKey, Message)> {
        let filled =
            Vec::from_iter(self.slots.iter_mut().flat_map(|(_, state)| state.copies.poll(ctx, chain, &state.duty)));
        filled.into_iter().filter_map(|(leader, proposal)| Some((ctx.schedule.key(leader).ok()?, proposal))).collect()
    }

    /// Lets held submissions go on, now that the log may have grown.
    pub fn begin_turn(&mut self, scope: &mut Scope) {
        self.receipts.time_saving(scope);
        self.release_held(scope);
        if scope.view.is_serving && scope.view.is_current {
            scope.ctx.budget.begin_serving(scope.view.clock_ms);
        }
        scope.ctx.pass_totals_on(!scope.view.is_serving);
    }

    /// Complains if the log or its transactions are late. Says whether the running leader has passed one over.
    pub fn watch_leader(&mut self, Scope { ctx, chain, peers, .. }: &mut Scope) -> bool {
        self.relay_lag.report(ctx, chain, self.outbox.send_window.base_trip());
        let growing_for = ctx.since(self.stalled_at);
        self.outbox.watch_leader(ctx, chain, peers.audience(), growing_for)
    }

    /// Chooses its batches' way anew. That need not be done in every turn.
    pub fn plan_route(&mut self, Scope { ctx, chain, peers, .. }: &mut Scope) {
        ctx.uplink.log_bytes_per_s = self.progress(ctx, chain).log_bytes_per_s;
        self.outbox.route.plan(ctx, *peers, chain.running());
    }

    /// Publishes the rest of the slot that it leads, if any, and leaves that.
    pub fn stop_leading(&mut self, Scope { ctx, chain, peers, .. }: &mut Scope) {
        if let Some(mut leader) = self.slots.take_leader() {
            leader.show(ctx, chain, peers.audience(), true);
        }
    }

    /// Leads a slot that [has begun](Saving::begin_slot). It does not count on the witnesses that are known to be `down`.
    pub fn lead(&mut self, scope: &mut Scope, opened: Opened, down: &[GatewayId]) {
        if let Some(state) = self.slots.get_mut(opened.proposer.slot()) {
            scope.ctx.collector.begin(scope.ctx.signer.now, &scope.ctx.signer.schedule, opened.proposer.slot());
            let mut leader = Leader::new(scope, state.duty, opened, self.outbox.save_time);
            leader.routes.pass_over(|id| down.contains(&id));
            (state.proposal_window, state.leader) =
                (ProposalWindow::for_new_slot(scope.ctx, &self.logged), Some(leader));
        }
    }

    /// Votes, forwards and proposes. Gives what it lacks for its receipts.
    #[must_use]
    pub fn poll(&mut self, scope: &mut Scope) -> Vec<Want> {
        for (slot, state) in self.slots.iter_mut() {
            state.hub.poll(scope.ctx, slot, &state.duty);
        }
        let Some(permit) = scope.permit else { return Vec::new() };
        let mut wants = Vec::new();
        for (slot, state) in self.slots.iter_mut() {
            state.checkpoint_requests.vote(scope, permit);
            wants.extend(self.receipts.poll(
                scope,
                permit,
                &mut self.witness,
                &mut self.seen,
                slot,
                &mut state.proposals,
            ));
        }
        self.forward(scope, permit);
        self.propose(scope, permit);
        wants
    }

    fn forward(&mut self, scope: &mut Scope, permit: Permit) {
        let is_abandoned = scope.is_abandoned();
        let holds_back = scope.holds_back();
        let Scope { ctx, chain, peers, view, .. } = scope;
        let running = chain.running();
        let closed = chain.best().header.closing || permit.sealed() > running;
        let left_ms = ctx.schedule.genesis().slot_start_ms(running + 1).saturating_sub(view.clock_ms);
        let ending = left_ms <= DOUBLE_FORWARD_MS || ctx.leader(running).is_some_and(|leader| peers.is_weak(leader));
        let leaving = closed || left_ms <= DOUBLE_FORWARD_MS / 2 || ctx.since(chain.progress_at) > STALLED_AFTER;
        let next = Some(permit.bound()).filter(|next| *next > running && (closed || ending) && !holds_back);
        let is_open = !(chain.best().header.closing || is_abandoned);
        self.outbox.sealed = permit.sealed();
        self.outbox.forward(ctx, is_open.then_some(running), next, leaving);
    }

    fn propose(&mut self, scope: &mut Scope, permit: Permit) {
        let running = scope.chain.running();
        for (slot, state) in self.slots.iter_mut() {
            let Some(leader) = &mut state.leader else { continue };
            leader.routes.weak = state.duty.witnesses.into_iter().filter(|id| scope.peers.is_weak(*id)).collect();
            let over = running > slot || !permit.may_sign_in(slot);
            leader.show(scope.ctx, scope.chain, scope.peers.audience(), over);
            if over {
                state.leader = None;
            } else if scope.ctx.loopback.is_empty() {
                // A leader that declines is at the end of its turn, and closes as soon as it has a successor.
                let declines = scope.view.declines && permit.bound() > slot;
                (leader.clock_ms, leader.declines) = (scope.view.clock_ms, declines);
                state.intake.barred.clone_from(scope.ctx.collector.barred(scope.ctx.signer.now));
                leader.extend(scope, permit, &mut self.seen, &mut state.intake, &mut state.proposal_window);
                leader.resend(scope.ctx, &state.receipts);
            }
        }
    }

    /// The slot that it leads, unless it has lost too many witnesses to save anything. Their word comes `lag` late.
    pub fn leading_soundly(&self, ctx: &Context, lag: impl Fn(Slot) -> Span) -> Option<Slot> {
        self.slots.leader().filter(|leader| !leader.lacks_witnesses(ctx, lag(leader.slot))).map(|leader| leader.slot)
    }
}

impl Scope<'_> {
    /// On a line in doubt, a takeover's votes and opening must not wait behind what its leader may never order.
    fn holds_back(&self) -> bool {
        self.ctx.uplink.is_in_doubt && self.permit.is_some_and(|permit| permit.sealed() > self.chain.running())
    }

    /// Whether it forwards nothing more to the running slot, though that has not closed.
    pub fn is_abandoned(&self) -> bool {
        self.holds_back() && self.ctx.since(self.chain.progress_at) > ABANDONED_AFTER
    }
}

//! A gateway's part on the ledger's board: it seals there when its peers cannot hear it, and obeys a sign-off.

use tidewater_rules::{FragmentId, Slot};
use tidewater_safety::Agreed;

use super::{Gateway, Standing, impasse};
use crate::{
    Event,
    context::Context,
    node::{BEHIND, Base},
};

impl Gateway {
    pub fn read_board(&mut self, base: &mut Base) {
        self.obey_board(base);
        let board = base.ctx.board.clone();
        // Its peers fetch from it what they need for an ordinary takeover.
        if board.ordered.is_some() || (board.is_open() && !self.hears_quorum) {
            let has_log = base.post_log();
            let receipts = self.receipts.witness.posted_receipts(&mut base.ctx, &base.chain);
            let halt = if has_log { base.ctx.halt() } else { None };
            receipts.into_iter().chain(halt).for_each(|posts| base.ctx.when_synced(posts));
        } else if base.is_asked_for_evidence(&board) {
            let receipts = self.receipts.witness.posted_receipts(&mut base.ctx, &base.chain);
            receipts.into_iter().for_each(|posts| base.ctx.when_synced(posts));
        }
        let Standing::Voting(voter) = &self.standing else { return };
        let (running, sealed) = (base.chain.running(), voter.votes().sealed);
        let is_stuck =
            || base.ctx.since(base.chain.progress_at) > BEHIND && impasse::is_stuck(base, &self.roster, voter);
        if sealed <= running || !(board.is_in_use() || is_stuck()) {
            return;
        }
        let Base { ctx, chain, .. } = base;
        // After a failed attempt its seal reports that one's opening too, and counts only if the board has it.
        if board.is_open() && ctx.me.is_some_and(|me| board.reporters.contains(&me)) {
            self.receipts.witness.posted_receipts(ctx, chain).into_iter().for_each(|posts| ctx.when_synced(posts));
        }
        for slot in board.announced.filter(|slot| (running + 1..sealed).contains(slot)).into_iter().chain([sealed]) {
            let posted = ctx.me.and_then(|me| board.seal(me, slot));
            let now = (voter.votes().signed_off_below, chain.best().position());
            if posted.is_none_or(|posted| (posted.signed_off_below, posted.floor.position()) < now) {
                let seal = voter.posted_seal(ctx, chain, &self.receipts.witness, slot);
                ctx.when_synced(seal);
            }
        }
    }

    /// Takes back receipts that a start has cut off the journal, so that a sign-off hears of them.
    pub fn recall_receipts(&mut self, Base { ctx, chain, .. }: &mut Base, witnessed: Vec<FragmentId>) {
        witnessed.into_iter().for_each(|id| self.receipts.witness.recall(ctx, chain, id));
    }

    /// Acts on the board as it was last read, and on the fragments that have come from it since.
    pub fn obey_board(&mut self, base: &mut Base) {
        self.follow_chain(base);
        let Base { ctx, chain, .. } = base;
        let board = ctx.board.clone();
        ctx.note_orders();
        ctx.weigh_holders(chain, &mut self.seen);
        if let Standing::Voting(voter) = &mut self.standing {
            voter.obey_orders(ctx);
            let passed = voter.votes().sealed.max(chain.running());
            if let Some(announced) = Agreed::on(&board).filter(|announced| announced.slot() > passed) {
                voter.seal(ctx, announced);
            }
        }
        // Each seal that names a sign-off then has that sign-off's floor or a higher one, and so has any opening that uses it.
        if let Some(sign_off) = board.sign_offs.last().filter(|last| chain.held().position() >= last.floor.position)
            && !ctx.awaits_tails()
        {
            self.sign_off(ctx, sign_off.below);
        }
        self.stirred |= board.is_in_use();
    }

    fn sign_off(&mut self, ctx: &mut Context, below: Slot) {
        match &mut self.standing {
            Standing::Voting(voter) if voter.votes().signed_off_below < below => {
                voter.sign_off(ctx, below);
                // What it was catching up with may be gone.
                self.chase = None;
            }
            Standing::Rejoining { signed_off_below, .. } if *signed_off_below < below => *signed_off_below = below,
            _ => return,
        }
        ctx.event(Event::SignedOff { slot: below - 1 });
    }
}

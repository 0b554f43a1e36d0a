//! A gateway's part on the ledger's board: it seals there when its peers cannot hear it, and obeys a sign-off.

use std::sync::Arc;

use tidewater_rules::{Board, Errand, FragmentId, Slot};
use tidewater_safety::Agreed;

use super::{Gateway, Standing};
use crate::{Event, Output, context::Context, node::Base, recovery::stall};
use tidewater_saving::BEHIND;

impl Gateway {
    pub fn read_board(&mut self, base: &mut Base, board: Arc<Board>) {
        if !base.read_board(&board) {
            // Bringing what it has binds it to nothing, and so needs none of the epochs that it has missed.
            if board.ordered.is_some() && board.version >= base.ctx.board.version {
                self.bring_log(base, &board);
            }
            return;
        }
        self.obey_board(base);
        // Its peers fetch from it what they need for an ordinary takeover.
        if (board.ordered.is_some() || (board.is_open() && !self.hears_quorum))
            && self.bring_log(base, &board)
            && let Some(halt) = base.ctx.halt()
        {
            base.ctx.when_synced(halt);
        }
        let Standing::Voting(voter) = &self.standing else { return };
        let (running, sealed) = (base.chain.running(), voter.votes().sealed);
        let is_stuck = || base.ctx.since(base.chain.progress_at) > BEHIND && stall::is_stuck(base, &self.peers, voter);
        if sealed <= running || !(board.is_in_use() || is_stuck()) {
            return;
        }
        let Base { ctx, chain, .. } = base;
        for slot in board.announced.filter(|slot| (running + 1..sealed).contains(slot)).into_iter().chain([sealed]) {
            let posted = ctx.me.and_then(|me| board.seal(me, slot));
            let now = (voter.votes().signed_off_below, chain.best().position());
            if posted.is_none_or(|posted| (posted.signed_off_below, posted.floor.position()) < now) {
                let seal = voter.posted_seal(ctx, chain, &self.saving.witness, slot);
                ctx.when_synced(seal);
            }
        }
    }

    /// Posts its log and its unsaved tail. Says whether the board has the log already.
    fn bring_log(&self, base: &mut Base, board: &Board) -> bool {
        let has_log = base.post_log(board);
        let tail = self.saving.witness.posted_tail(&base.ctx, &base.chain, board);
        base.ctx.outputs().extend(tail.map(|posts| Output::Errand(Errand::Post(posts))));
        has_log
    }

    /// Takes back receipts that a start has cut off the journal, so that a sign-off hears of them.
    pub fn recall_receipts(&mut self, Base { ctx, chain, .. }: &mut Base, witnessed: Vec<FragmentId>) {
        witnessed.into_iter().for_each(|id| self.saving.witness.recall(ctx, chain, id));
    }

    /// Acts on the board as it was last read, and on the fragments that have come from it since.
    pub fn obey_board(&mut self, base: &mut Base) {
        self.follow_chain(base);
        let Base { ctx, chain, .. } = base;
        let board = ctx.board.clone();
        ctx.note_orders();
        ctx.weigh_tails(chain, &mut self.saving.seen);
        if let Standing::Voting(voter) = &mut self.standing {
            voter.obey_orders(ctx);
            let passed = voter.votes().sealed.max(chain.running());
            if let Some(announced) = Agreed::on(&board).filter(|announced| announced.slot() > passed) {
                voter.seal(ctx, announced);
            }
        }
        // Each seal that names a sign-off then has that sign-off's floor or a higher one, and so has any opening that uses it.
        if let Some(sign_off) = board.sign_offs.last().filter(|last| chain.held().position() >= last.floor.position) {
            self.sign_off(ctx, sign_off.below);
        }
        self.stirred |= board.is_in_use();
    }

    fn sign_off(&mut self, ctx: &mut Context, below: Slot) {
        match &mut self.standing {
            Standing::Voting(voter) if voter.votes().signed_off_below < below => {
                voter.sign_off(ctx, below);
                // What it was catching up with may be gone.
                self.catch_up = None;
            }
            Standing::Rejoining { signed_off_below, .. } if *signed_off_below < below => *signed_off_below = below,
            _ => return,
        }
        ctx.event(Event::SignedOff { slot: below - 1 });
    }
}

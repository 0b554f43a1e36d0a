//! A gateway's part on the ledger's board: it seals there when its peers cannot hear it, and obeys a sign-off.

use tidewater_rules::{Anchor, Errand, FragmentId, MAX_REPORT_HEADERS, Post, Slot, Vote, VoteKind};

use super::{Gateway, Standing, impasse, seen::Validity};
use crate::{
    Event,
    board::tail,
    context::{Context, Deferred},
    node::{BEHIND, Base},
};

impl Gateway {
    pub fn read_board(&mut self, base: &mut Base) {
        self.obey_board(base);
        let board = base.ctx.board.clone();
        // Its peers fetch from it what they need for an ordinary takeover.
        if board.ordered.is_some() || (board.is_open() && !self.hears_quorum) {
            base.post_log();
            self.post_receipt(base);
        }
        let Standing::Voting(voter) = &self.standing else { return };
        let (running, sealed) = (base.chain.running(), voter.votes.sealed);
        let is_stuck =
            || base.ctx.since(base.chain.progress_at) > BEHIND && impasse::is_stuck(base, &self.roster, voter);
        if sealed <= running || !(board.is_in_use() || is_stuck()) {
            return;
        }
        let Base { ctx, chain, .. } = base;
        for slot in board.announced.filter(|slot| (running + 1..sealed).contains(slot)).into_iter().chain([sealed]) {
            let posted = ctx.me.and_then(|me| board.seal(me, slot));
            let now = (voter.votes.signed_off_below, chain.best.position());
            if posted.is_none_or(|posted| (posted.signed_off_below, posted.floor.position()) < now) {
                let seal = voter.signed_seal(ctx, chain, slot, &self.witness.receipts);
                ctx.after_sync(Deferred::Errand(Errand::Post(vec![Post::Seal(seal)])));
            }
        }
    }

    /// Acts on the board as it was last read, and on the fragments that have come from it since.
    pub fn obey_board(&mut self, base: &mut Base) {
        self.follow_chain(base);
        let Base { ctx, chain, .. } = base;
        let board = ctx.board.clone();
        // A liar can give a receipt for anything.
        let may_be_valid = |tail: &&Vote| {
            chain.connected(&tail.fragment.hash).is_none()
                || matches!(self.seen.validate(ctx, chain, &tail.fragment.hash), Validity::Valid)
        };
        ctx.holders = board.holders().filter(may_be_valid).copied().collect();
        if let Standing::Voting(voter) = &mut self.standing {
            voter.ordered_below = board.ordered.map_or(board.signed_off_below(), |slot| slot + 1);
            if let Some(slot) = board.announced.filter(|slot| *slot > voter.votes.sealed.max(chain.running())) {
                voter.seal(ctx, slot);
            }
        }
        // Each seal that names a sign-off then has that sign-off's floor or a higher one, and so has any opening that uses it.
        if let Some(sign_off) = board.sign_offs.last().filter(|last| chain.held.position() >= last.floor.position) {
            self.sign_off(ctx, chain.running(), sign_off.below);
        }
        self.stirred |= board.is_in_use();
    }

    fn sign_off(&mut self, ctx: &mut Context, running: Slot, below: Slot) {
        match &mut self.standing {
            Standing::Voting(voter) if voter.votes.signed_off_below < below => {
                voter.sign_off(ctx, below);
                // What it was catching up with may be gone.
                self.chase = None;
            }
            Standing::Rejoining { rejoin, signed_off_below, .. } if *signed_off_below < below => {
                rejoin.sign_off(ctx, &self.roster, running);
                *signed_off_below = below;
            }
            _ => return,
        }
        ctx.event(Event::SignedOff { slot: below - 1 });
    }

    /// Repeats its last receipt, with its fragments and those receipts that it vouches for.
    fn post_receipt(&self, Base { ctx, chain, .. }: &mut Base) {
        let Some(&tip) = self.witness.receipts.values().next_back() else { return };
        let is_open = chain.connected(&tip.hash).is_some() && !ctx.board.drops(tip.position);
        if let Some(me) = ctx.me.filter(|_| is_open && ctx.witnesses(tip.position.slot)) {
            let below = tail(chain, &tip).skip(1).map(|fragment| fragment.id());
            let is_unsaved =
                |id: &FragmentId| id.position.slot == tip.position.slot && id.position > chain.held.position();
            let ids = [tip].into_iter().chain(below.take_while(is_unsaved)).take(MAX_REPORT_HEADERS);
            let receipts = ids.map(|id| Vote::sign(ctx.schedule.chain(), &ctx.key, me, VoteKind::Receipt, id));
            let posts = ctx.board.posts(Anchor::Receipts(receipts.collect()), tail(chain, &tip));
            if !posts.is_empty() {
                ctx.after_sync(Deferred::Errand(Errand::Post(posts)));
            }
        }
    }
}

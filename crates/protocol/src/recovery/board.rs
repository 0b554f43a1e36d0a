//! What every node does about the ledger's board: it brings its tail, and takes in what the others have brought.

use std::sync::Arc;

use tidewater_rules::{Anchor, Board, Errand, Holdings, Post};
use tidewater_safety::Witness;

use crate::{Moment, Output, node::Base};
use tidewater_saving::BEHIND;

impl Base {
    /// Says whether it has taken the board, since a replica can be behind another.
    fn take_board(&mut self, board: &Arc<Board>) -> bool {
        let Base { ctx, chain, .. } = self;
        if board.version < ctx.board.version {
            return false;
        }
        ctx.board = board.clone();
        chain.forget_certificates(|position| board.drops(position));
        true
    }

    /// See [`crate::Machine::holdings`].
    pub(crate) fn holdings(&self, now: Moment, board: &Board, witness: Option<&Witness>) -> Holdings {
        let Base { ctx, chain, .. } = self;
        // A single operator must not have every node of a running chain write to the ledger.
        if board.ordered.is_none() && (board.orders.is_empty() || now.since(chain.progress_at) <= BEHIND) {
            return Holdings::default();
        }
        Holdings {
            certificates: vec![chain.held().clone(), chain.checkpoint().clone()],
            heard: (chain.best().position() > chain.held().position()).then(|| chain.best().clone()),
            receipts: witness.map(|witness| witness.tail_receipts(ctx, chain, board)).unwrap_or_default(),
        }
    }

    /// It only brings what it has, and needs no new epoch for that. It gets the rest from its peers, once the log goes on.
    pub(crate) fn read_board_as_follower(&mut self, board: Arc<Board>) {
        if self.take_board(&board) && board.ordered.is_some() {
            self.post_log(&board);
        }
    }

    /// For a gateway. Says whether the board is one to act on, which it is not while it is ahead of the gateway's schedule.
    pub(crate) fn read_board(&mut self, board: &Arc<Board>) -> bool {
        if board.end_slot > self.ctx.schedule.end_slot() || !self.take_board(board) {
            return false;
        }
        let Base { ctx, chain, .. } = self;
        if ctx.me.is_some() {
            board.certificates.iter().for_each(|certificate| chain.certify(ctx, certificate.clone()));
            let wanted = board.wanted(|id| id.position > chain.root().position && chain.link(&id.hash).is_none());
            ctx.outputs().extend((!wanted.is_empty()).then_some(Output::Errand(Errand::Fetch(wanted))));
        }
        true
    }

    /// Posts the log above its checkpoint, and a certificate whose fragments others may have. Its driver posts the final log.
    ///
    /// Says whether the board has all of that already.
    pub(crate) fn post_log(&mut self, board: &Board) -> bool {
        let Base { ctx, chain, .. } = self;
        let mut has_all = chain.root().position <= board.finalized || board.drops(chain.root().position);
        let best = Some(chain.best()).filter(|best| best.position() > chain.held().position());
        for certificate in [chain.held()].into_iter().chain(best) {
            if certificate.position() > chain.root().position && !board.drops(certificate.position()) {
                let mut posts =
                    board.posts(Anchor::Certificate(certificate.clone()), chain.tail(&certificate.header.hash()));
                // Above what it holds there is a gap, and the ledger would wait a minute for what may be on no disk.
                let is_whole = certificate.position() == chain.held().position();
                posts.retain(|post| is_whole || !matches!(post, Post::Notice(_)));
                has_all &= posts.is_empty();
                ctx.outputs().extend((!posts.is_empty()).then_some(Output::Errand(Errand::Post(posts))));
            }
        }
        has_all
    }
}

//! What every node does about the ledger's board: it brings its tail, and takes in what the others have brought.

use std::sync::Arc;

use tidewater_rules::{Anchor, Board, Errand, Post};

use crate::{Output, node::Base};

impl Base {
    /// Says whether the board is one to act on. A replica can be behind another, or ahead of this node's schedule.
    pub(crate) fn read_board(&mut self, board: Arc<Board>) -> bool {
        let Base { ctx, chain, .. } = self;
        if board.version < ctx.board.version || board.end_slot > ctx.schedule.end_slot() {
            return false;
        }
        ctx.board = board.clone();
        chain.forget_certificates(|position| board.drops(position));
        // Followers get the log from their peers, once it goes on.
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
    pub(crate) fn post_log(&mut self) -> bool {
        let Base { ctx, chain, .. } = self;
        let mut has_all = chain.root().position <= ctx.board.finalized || ctx.board.drops(chain.root().position);
        let best = Some(chain.best()).filter(|best| best.position() > chain.held().position());
        for certificate in [chain.held()].into_iter().chain(best) {
            if certificate.position() > chain.root().position && !ctx.board.drops(certificate.position()) {
                let mut posts =
                    ctx.board.posts(Anchor::Certificate(certificate.clone()), chain.tail(&certificate.header.hash()));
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

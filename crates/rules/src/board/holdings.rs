//! What a node can tell a sign-off without waiting for anything.

use std::{cmp::Reverse, sync::Arc};

use crate::{Anchor, Board, Certificate, ChainId, Epoch, FragmentId, Post, SecretKey, Slot, Vote, VoteKind};

/// How far a node's log goes. All of it is signed by others or synced already, so showing it binds the node to nothing new.
#[derive(Clone, Debug, Default)]
pub struct Holdings {
    /// The ends of its final log and of its saved log.
    pub certificates: Vec<Arc<Certificate>>,
    /// A higher certificate, whose fragments it lacks.
    pub heard: Option<Arc<Certificate>>,
    /// Its last synced receipt, and then those for the unsaved fragments below that one in its slot.
    pub receipts: Vec<FragmentId>,
}

impl Holdings {
    /// The slot of its receipts, if `board` has had no notice of them.
    pub fn unnoticed_slot(&self, board: &Board) -> Option<Slot> {
        let tip = self.receipts.first()?;
        let is_news = tip.position > board.finalized && !board.drops(tip.position) && !board.noticed.contains(tip);
        is_news.then_some(tip.position.slot)
    }

    /// Signs the receipts, if there are any. `set` is that of their slot, since a key can have had another number there than it has now.
    pub fn signed_receipts(&self, chain: &ChainId, key: &SecretKey, set: &Epoch) -> Option<Anchor> {
        let signer = set.members.iter().find(|member| member.key == key.public())?.id;
        let sign = |id: &FragmentId| Vote::sign(chain, key, signer, VoteKind::Receipt, *id);
        (!self.receipts.is_empty()).then(|| Anchor::Receipts(self.receipts.iter().map(sign).collect()))
    }

    /// The small posts that tell `board` what it has yet to hear of. `set` is that of the [`Holdings::unnoticed_slot`].
    ///
    /// The highest notice comes first, since the ledger then waits for all below it.
    pub fn notices(&self, board: &Board, chain: &ChainId, key: &SecretKey, set: Option<&Epoch>) -> Vec<Post> {
        let mut anchors = Vec::from_iter(set.and_then(|set| self.signed_receipts(chain, key, set)));
        let lacked = self.certificates.iter().filter(|certificate| board.lacks_notice(certificate));
        anchors.extend(lacked.cloned().map(Anchor::Certificate));
        anchors.sort_by_key(|anchor| Reverse(anchor.tip()));
        // A notice would say that this node brings the fragments.
        let heard = self.heard.iter().filter(|heard| board.ordered.is_some() && !board.drops(heard.position()));
        let shown = heard.flat_map(|heard| board.posts(Anchor::Certificate(heard.clone()), []));
        anchors.into_iter().map(Post::Notice).chain(shown).collect()
    }
}

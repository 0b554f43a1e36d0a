//! The ledger's board, on which nodes post their seals and tails while the chain waits.
//!
//! It carries a takeover past a partition between gateways, and tells a sign-off what it must keep.

mod holdings;
mod missing;

use std::{collections::BTreeSet, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};

pub use self::{holdings::Holdings, missing::Missing};
use crate::{
    ArmVote, ArmedSlots, Batch, Bench, Certificate, ChainId, Epoch, Fragment, FragmentId, GatewayId, Hash, Invalid,
    MAX_REPORT_HEADERS, MAX_SEAL_BYTES, Notes, Position, PublicKey, Purpose, Schedule, SecretKey, Segment, Signature,
    SignedSeal, Slot, Verify, Vote, VoteKind, WIDE_RULES, bench, error::require,
};

/// About how much of a tail a node reads, or fetches from the board, at a time.
pub const POST_BYTES: usize = 1 << 20;
/// About how much it posts in one request.
const RUN_BYTES: usize = 64 << 10;
/// The first version of the rules under which a sign-off waits for all that it knows to be [`Missing`].
pub const EVIDENCE_RULES: u32 = 6;

/// The ledger's decision to do without the missing witnesses of the slots under `below`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignOff {
    pub below: Slot,
    /// The highest final fragment that was posted or settled, or the highest saved one that was posted on top of it.
    pub floor: FragmentId,
}

impl SignOff {
    /// Whether certificates at this position no longer count.
    pub fn drops(&self, position: Position) -> bool {
        position > self.floor.position && position.slot < self.below
    }
}

/// What the board shows. It is empty while a wide quorum runs the chain.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Board {
    /// Rises with each change.
    pub version: u64,
    /// Where the published schedule ends.
    pub end_slot: Slot,
    /// Where the inbox's log ends.
    pub accepted: Position,
    /// Where the final log ends that the inbox and the board hold together.
    pub finalized: Position,
    /// The highest slot for which a quorum has posted seals.
    pub announced: Option<Slot>,
    /// An order counts only if it names this number.
    pub round: u64,
    /// The slot that each operator has ordered to sign off.
    pub orders: Vec<(GatewayId, Slot)>,
    /// The highest slot that a quorum has ordered, until it is signed off.
    pub ordered: Option<Slot>,
    /// The gateways that have [halted](Post::Halt) for that order.
    pub halted: BTreeSet<PublicKey>,
    /// Those that the inbox's log has yet to pass, oldest first.
    pub sign_offs: Vec<SignOff>,
    /// Each gateway's highest seal, and that for the announced slot.
    pub seals: Vec<Arc<SignedSeal>>,
    /// Each witness's last receipt.
    pub receipts: Vec<Vote>,
    /// The ends of the witnesses' tails that sign-offs have found above their floors.
    pub kept: BTreeSet<FragmentId>,
    /// The witnesses of those tails' slots that have halted and are still in reach, under rules that
    /// [pass no tail on](crate::walk::passes_tails_on). Any of them may be able to report a tail in its holder's place.
    pub reporters: BTreeSet<GatewayId>,
    /// The ends of the tails that it has had [notice](Post::Notice) of.
    pub noticed: BTreeSet<FragmentId>,
    /// In order of position.
    pub certificates: Vec<Arc<Certificate>>,
    /// The fragments that it holds, in order.
    pub fragments: Vec<FragmentId>,
    /// What holds up the sign-off that is ordered.
    pub missing: Option<Missing>,
    /// The slots that may run without a wide quorum, until the inbox's log has passed them.
    pub armed: Option<ArmedSlots>,
}

crate::marked_layout!(
    Board {
        version,
        end_slot,
        accepted,
        finalized,
        announced,
        round,
        orders,
        ordered,
        halted,
        sign_offs,
        seals,
        receipts,
        kept,
        reporters,
        noticed,
        certificates,
        fragments
    } + [missing, armed]
);

impl Board {
    /// Whether it takes tails.
    pub fn is_open(&self) -> bool {
        self.announced.is_some() || self.ordered.is_some()
    }

    /// Whether any operator has ordered a sign-off.
    pub fn has_orders(&self) -> bool {
        self.ordered.is_some() || !self.orders.is_empty()
    }

    /// Whether nodes have to keep reading it.
    pub fn is_in_use(&self) -> bool {
        self.is_open() || !self.sign_offs.is_empty()
    }

    pub fn drops(&self, position: Position) -> bool {
        self.sign_offs.iter().any(|sign_off| sign_off.drops(position))
    }

    pub fn signed_off_below(&self) -> Slot {
        self.sign_offs.last().map_or(Slot(0), |sign_off| sign_off.below)
    }

    /// The first slot that is neither signed off nor about to be.
    pub fn ordered_below(&self) -> Slot {
        self.ordered.map_or(self.signed_off_below(), |slot| slot + 1)
    }

    /// The receipts for tails above a sign-off's floor. The board has them only under rules that
    /// [pass no tail on](crate::walk::passes_tails_on), where an opening needs a witness's seal to keep one.
    pub fn holders(&self) -> impl Iterator<Item = &Vote> {
        self.receipts.iter().filter(|receipt| self.drops(receipt.fragment.position))
    }

    pub fn seal(&self, signer: GatewayId, slot: Slot) -> Option<&Arc<SignedSeal>> {
        self.seals.iter().find(|seal| seal.signer == signer && seal.slot == slot)
    }

    /// Whether no node has yet said that it has the log up to `certificate`, or more.
    fn lacks_notice(&self, certificate: &Certificate) -> bool {
        let position = certificate.position();
        let covers = |shown: &Arc<Certificate>| {
            shown.position() >= position
                && (shown.is_checkpoint() || !certificate.is_checkpoint())
                && self.noticed.contains(&shown.header.id())
        };
        position > self.finalized && !self.drops(position) && !self.certificates.iter().any(covers)
    }

    /// The posts that bring what it lacks of a tail, which is given newest first. `anchor` names the newest, so each
    /// fragment is vouched for by the time that it arrives.
    pub fn posts(&self, anchor: Anchor, tail: impl IntoIterator<Item = Arc<Fragment>>) -> Vec<Post> {
        let is_known = match &anchor {
            Anchor::Certificate(new) => {
                let is_same = |old: &Arc<Certificate>| (old.header.id(), old.kind) == (new.header.id(), new.kind);
                new.position() <= self.accepted || self.certificates.iter().any(is_same)
            }
            Anchor::Receipts(new) => {
                new.first().is_none_or(|new| new.fragment.position <= self.accepted || self.receipts.contains(new))
            }
        };
        let (mut runs, mut bytes) = (Vec::<Vec<Arc<Fragment>>>::new(), 0);
        let tail = tail.into_iter().take_while(|fragment| fragment.id().position > self.accepted);
        for fragment in tail.filter(|fragment| self.fragments.binary_search(&fragment.id()).is_err()) {
            let goes_on = |run: &&mut Vec<Arc<Fragment>>| {
                bytes < RUN_BYTES && run.last().is_some_and(|child| child.header().parent == fragment.id().hash)
            };
            let size = fragment.size();
            match runs.last_mut().filter(goes_on) {
                Some(run) => {
                    run.push(fragment);
                    bytes += size;
                }
                None => {
                    runs.push(vec![fragment]);
                    bytes = size;
                }
            }
        }
        let is_news = anchor.tip().is_some_and(|tip| !self.noticed.contains(&tip));
        let notice = (!runs.is_empty() && is_news).then(|| Post::Notice(anchor.clone()));
        if runs.is_empty() && !is_known {
            runs.push(Vec::new());
        }
        let post = |run: Vec<_>| Post::Tail { anchor: anchor.clone(), fragments: run.into_iter().rev().collect() };
        notice.into_iter().chain(runs.into_iter().map(post)).collect()
    }

    /// The posts that bring the final log on from [`Board::finalized`] to its next checkpoints. `read_after` gives the next
    /// stretch of a node's final log.
    pub fn final_posts<E>(&self, mut read_after: impl FnMut(Position) -> Result<Segment, E>) -> Result<Vec<Post>, E> {
        let mut tail: Vec<Arc<Fragment>> = Vec::new();
        loop {
            let stretch = read_after(tail.last().map_or(self.finalized, |last| last.id().position))?;
            if stretch.fragments.is_empty() {
                return Ok(Vec::new());
            }
            tail.extend(stretch.fragments);
            let counts = |found: &Arc<Certificate>| found.is_checkpoint() && found.position() > self.finalized;
            if let Some(checkpoint) = stretch.certificates.into_iter().rfind(counts) {
                tail.retain(|fragment| fragment.id().position <= checkpoint.position());
                let is_dropped = self.drops(checkpoint.position());
                let posts = self.posts(Anchor::Certificate(checkpoint), tail.into_iter().rev());
                return Ok(if is_dropped { Vec::new() } else { posts });
            }
        }
    }

    /// The first of its fragments that a node `lacks`, as many as one request can name.
    pub fn wanted(&self, lacks: impl Fn(&FragmentId) -> bool) -> Vec<Hash> {
        self.fragments.iter().filter(|id| lacks(id)).map(|id| id.hash).take(512).collect()
    }

    /// The gateways that have posted a seal for `from` or a later slot, and have a record of `slot`.
    pub fn speakers(&self, slot: Slot, from: Slot) -> BTreeSet<GatewayId> {
        let speaks = |seal: &&Arc<SignedSeal>| seal.slot >= from && (seal.covers_from..seal.slot).contains(&slot);
        self.seals.iter().filter(speaks).map(|seal| seal.signer).collect()
    }
}

/// What a node asks of the board. Each reading of the board brings up anew what is still needed.
#[derive(Debug)]
pub enum Errand {
    /// Send these in order, until one is refused. See [`Errand::evidence_first`].
    Post(Vec<Post>),
    /// Bring these fragments.
    Fetch(Vec<Hash>),
    /// At once, bring the [`ArmedSlots`], and post these votes if they [add](ArmedSlots::lacks) to them.
    List(Vec<ArmVote>),
    /// Keep these on disk, also while the ledger is down. No later [`Post::Halt`] may leave until they are there.
    Keep(Notes),
}

impl Errand {
    /// Leaves out the notices that were `given` ahead of it. An upload begins with its own, which a slow line would carry twice.
    pub fn leave_out(&mut self, given: &[Post]) {
        let Errand::Post(posts) = self else { return };
        let given = Vec::from_iter(given.iter().map(crate::encode));
        posts.retain(|post| !(matches!(post, Post::Notice(_)) && given.contains(&crate::encode(post))));
    }

    /// Makes each notice an errand of its own, ahead of the rest. So none waits behind an upload on a slow line, and one that is
    /// refused holds no tail back.
    pub fn evidence_first(mut errands: Vec<Errand>) -> Vec<Errand> {
        let (mut notices, mut given) = (Vec::new(), BTreeSet::new());
        for errand in &mut errands {
            if let Errand::Post(posts) = errand {
                notices.extend(posts.extract_if(.., |post| matches!(post, Post::Notice(_))));
            }
        }
        notices.retain(|notice| given.insert(crate::encode(notice)));
        notices.into_iter().map(|notice| Errand::Post(vec![notice])).chain(errands).collect()
    }
}

/// What earns a tail its room on the board.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Anchor {
    Certificate(Arc<Certificate>),
    /// One witness's receipts for the end of its tail, newest first. With the others' they may make a certificate that no disk has.
    Receipts(Vec<Vote>),
}

impl Anchor {
    /// The newest fragment of its tail.
    pub fn tip(&self) -> Option<FragmentId> {
        match self {
            Anchor::Certificate(certificate) => Some(certificate.header.id()),
            Anchor::Receipts(votes) => votes.first().map(|vote| vote.fragment),
        }
    }
}

impl Verify for Anchor {
    fn collect(&self, schedule: &Schedule, batch: &mut Batch) -> Result<(), Invalid> {
        match self {
            Anchor::Certificate(certificate) => certificate.collect(schedule, batch),
            Anchor::Receipts(votes) => {
                require((1..=MAX_REPORT_HEADERS).contains(&votes.len()), "a tail has no receipt, or too many")?;
                let fits = |vote: &Vote| vote.kind == VoteKind::Receipt && vote.signer == votes[0].signer;
                require(votes.iter().all(fits), "a tail needs a certificate, or receipts of one witness")?;
                votes.iter().try_for_each(|vote| vote.collect(schedule, batch))
            }
        }
    }
}

/// Anyone may bring one, since all of it is signed or vouched for.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Post {
    Seal(Arc<SignedSeal>),
    /// Consecutive fragments, oldest first, from the chain that ends on the anchor's.
    Tail {
        anchor: Anchor,
        fragments: Vec<Arc<Fragment>>,
    },
    /// A gateway's word that the board has its log, and its disk the order for `slot`. It signs nothing more up to there.
    Halt {
        slot: Slot,
        signer: PublicKey,
        signature: Signature,
    },
    /// A node has this tail, and its line may be slow. A sign-off waits while some of it is missing. Before [`EVIDENCE_RULES`]
    /// it does so only for a time, so the node repeats this for as long as a request is under way.
    Notice(Anchor),
    /// A quorum's votes for one slot, in order of signer, for the [`ArmedSlots`].
    Armed(Vec<ArmVote>),
}

fn halt_digest(slot: Slot) -> [u8; 32] {
    Hash::tagged("halt", &slot).0
}

impl Post {
    pub fn halt(chain: &ChainId, key: &SecretKey, slot: Slot) -> Post {
        Post::Halt { slot, signer: key.public(), signature: key.sign(Purpose::Ledger, chain, &halt_digest(slot)) }
    }
}

impl Verify for Post {
    fn collect(&self, schedule: &Schedule, batch: &mut Batch) -> Result<(), Invalid> {
        match self {
            Post::Seal(seal) => {
                require(seal.size() <= MAX_SEAL_BYTES, "the seal is too large")?;
                seal.collect(schedule, batch)
            }
            Post::Halt { slot, signer, signature } => {
                batch.push(Purpose::Ledger, *signer, halt_digest(*slot).to_vec(), *signature);
                Ok(())
            }
            Post::Notice(anchor) => anchor.collect(schedule, batch),
            Post::Armed(votes) => {
                let is_in_order = votes.is_sorted_by(|a, b| a.signer < b.signer && a.slot == b.slot);
                require(is_in_order && !votes.is_empty(), "the votes must be for one slot, in order of signer")?;
                let slot = votes[0].slot;
                let duty = schedule.duty(slot)?;
                // A slot whose own set needs no list is listed too, since its opening may have to pass slots of a set that does.
                require(schedule.rules(slot)? >= WIDE_RULES, "these rules list no slot")?;
                let benched = Bench::witnesses(bench::by_votes(schedule, slot, votes, Epoch::quorum)?, duty);
                require(benched.count() <= duty.rule.spare(), "the votes admit too few witnesses")?;
                votes.iter().try_for_each(|vote| vote.collect(schedule, batch))
            }
            Post::Tail { anchor, fragments } => {
                anchor.collect(schedule, batch)?;
                Segment { fragments: fragments.clone(), certificates: Vec::new() }.collect(schedule, batch)
            }
        }
    }
}

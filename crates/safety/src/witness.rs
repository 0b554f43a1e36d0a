//! Which fragments a witness may give receipts for.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use tidewater_rules::{
    Basis, Bench, Board, Fragment, FragmentId, Header, Holdings, MAX_REPORT_HEADERS, Position, Post, Record, Seal,
    Slot, VoteKind, walk::walk,
};

use crate::{Chain, Core, Loser, Losses, Seen, Statement, Unsynced, Validity, Voter, dropped};

pub enum Verdict {
    /// `is_new` unless it has given one for this fragment or a later one before.
    Receipt {
        receipt: Unsynced,
        is_new: bool,
    },
    /// Fragments, receipts or an epoch have yet to arrive. Or the slot has just turned out not to be [open](Witness::is_open) to it.
    NotYet,
    /// This opening, or one below it, lacks a wide quorum, and the ledger's list as it was last read does not make up for that.
    Narrow(Arc<Fragment>),
    Refused(String),
}

/// What a witness must remember across slots and restarts, so as never to contradict itself.
#[derive(Default)]
pub struct Witness {
    receipts: BTreeMap<Slot, FragmentId>,
    /// Slots in which its receipts were for a branch that lost, so that any further one would conflict with them, those whose
    /// openings bench it, and those under retired rules. An opening that was final before this start is of a slot that it sits out.
    lost: BTreeSet<Slot>,
    /// The last final opening, if the ledger had yet to list this witness for it.
    unlisted: Option<Arc<Fragment>>,
    /// Its highest [recalled](Witness::recall) receipt, which may lie beyond a gap in the log.
    recalled: Option<FragmentId>,
}

impl Witness {
    pub fn new(witnessed: Vec<FragmentId>) -> Witness {
        Witness { receipts: witnessed.into_iter().map(|id| (id.position.slot, id)).collect(), ..Witness::default() }
    }

    /// The last fragment that it has given a receipt for in each slot.
    pub fn receipts(&self) -> &BTreeMap<Slot, FragmentId> {
        &self.receipts
    }

    /// Takes back a receipt that a start has cut off the journal. It then holds that tail as a witness on a copied folder does.
    pub fn recall(&mut self, core: &mut Core, chain: &mut Chain, id: FragmentId) {
        let slot = id.position.slot;
        let is_new = self.receipts.get(&slot).is_none_or(|last| last.position < id.position);
        if !is_new || id.position <= chain.held.position() {
            return;
        }
        self.recalled = self.recalled.max(Some(id));
        if chain.connected(&id.hash).is_some() {
            chain.store(core, &id.hash);
            core.store(Record::Witnessed(id));
            self.receipts.insert(slot, id);
            core.synced_receipt = core.synced_receipt.max(Some(id));
        }
    }

    /// Follows the checkpoint over `fragments`, and says which of the `losers` may hold saved promises.
    pub fn finalize(&mut self, core: &Core, fragments: &[Arc<Fragment>], losers: &[Loser]) -> Losses {
        let losses = dropped::losses(core, losers, &self.receipts, fragments);
        self.lost.extend(fragments.iter().filter(|first| benches(core, first)).map(|first| first.header().slot));
        if let Some(first) = fragments.iter().rfind(|first| first.opening().is_some()) {
            self.unlisted = (core.witnesses(first.header().slot) && core.awaits_listing(first)).then(|| first.clone());
        }
        self.forget_through(fragments);
        losses
    }

    fn forget_through(&mut self, fragments: &[Arc<Fragment>]) {
        let (Some(first), Some(last)) = (fragments.first(), fragments.last()) else { return };
        let root = last.id().position;
        for (slot, tip) in &self.receipts {
            let passed = (first.id().position..=root).contains(&tip.position);
            if passed && fragments.binary_search_by_key(tip, |fragment| fragment.id()).is_err() {
                self.lost.insert(*slot);
            }
        }
        self.receipts = self.receipts.split_off(&root.slot);
        self.lost = self.lost.split_off(&root.slot);
    }

    /// Whether it may still give receipts in `slot`.
    pub fn is_open(&self, chain: &Chain, voter: &Voter, slot: Slot) -> bool {
        voter.may_sign_in(slot) && slot >= chain.running() && !self.lost.contains(&slot)
    }

    /// Checks a fragment above the checkpoint, stores it, and signs a receipt.
    pub fn witness(
        &mut self,
        core: &mut Core,
        chain: &mut Chain,
        seen: &mut Seen,
        voter: &Voter,
        id: FragmentId,
    ) -> Verdict {
        let slot = id.position.slot;
        let Some(me) = core.me.filter(|_| self.is_open(chain, voter, slot)) else {
            return Verdict::Refused("its slot is over".into());
        };
        if core.schedule.is_retired(slot) {
            self.lost.insert(slot);
            return Verdict::Refused("this program no longer runs the rules of its slot".into());
        }
        match self.judge(core, chain, seen, &id) {
            Validity::Valid => {}
            Validity::NotYet => return Verdict::NotYet,
            Validity::Invalid(reason) => return Verdict::Refused(reason),
        }
        let in_slot = || chain.ancestry(&id.hash).map(|link| &link.fragment).take_while(|f| f.header().slot == slot);
        if !self.receipts.contains_key(&slot) && in_slot().any(|first| benches(core, first)) {
            self.lost.insert(slot);
            return Verdict::NotYet;
        }
        if !self.receipts.contains_key(&slot)
            && let Some(first) = in_slot().chain(&self.unlisted).find(|first| first.opening().is_some())
            && (core.awaits_listing(first) || core.allows_openings(chain, &id.hash).is_err())
        {
            return Verdict::Narrow(first.clone());
        }
        let is_new = self.receipts.get(&slot).is_none_or(|last| last.position < id.position);
        if is_new {
            chain.store(core, &id.hash);
            core.store(Record::Witnessed(id));
            self.receipts.insert(slot, id);
        }
        Verdict::Receipt { receipt: core.hold(Statement::Vote(core.sign_vote(me, VoteKind::Receipt, id))), is_new }
    }

    /// Its last synced receipt, and those for the unsaved fragments that it vouches for. They need no further sync.
    pub fn tail_receipts(&self, core: &Core, chain: &Chain, board: &Board) -> Vec<FragmentId> {
        let whole = core.synced_receipt.filter(|tip| chain.connected(&tip.hash).is_some());
        // The board keeps one tail for each witness, so one beyond a gap must not displace one that is needed.
        let is_needed = whole.is_some_and(|tip| tip.position > board.finalized);
        let tip = whole.max(self.recalled.filter(|tip| !is_needed && chain.link(&tip.hash).is_some()));
        let Some(tip) = tip.filter(|tip| !board.drops(tip.position)) else { return Vec::new() };
        let below = chain.tail(&tip.hash).skip(1).map(|fragment| fragment.id());
        let is_unsaved = |id: &FragmentId| id.position.slot == tip.position.slot && id.position > chain.held.position();
        [tip].into_iter().chain(below.take_while(is_unsaved)).take(MAX_REPORT_HEADERS).collect()
    }

    /// Brings the ledger's board those receipts with their fragments.
    pub fn posted_tail(&self, core: &Core, chain: &Chain, board: &Board) -> Option<Vec<Post>> {
        let holdings = Holdings { receipts: self.tail_receipts(core, chain, board), ..Holdings::default() };
        let tip = holdings.receipts.first()?;
        let set = core.schedule.epoch(tip.position.slot).ok()?;
        let anchor = holdings.signed_receipts(core.schedule.chain(), &core.key, set)?;
        Some(board.posts(anchor, chain.tail(&tip.hash))).filter(|posts| !posts.is_empty())
    }

    fn judge(&self, core: &Core, chain: &mut Chain, seen: &mut Seen, id: &FragmentId) -> Validity {
        let Position { slot, sequence } = id.position;
        let (last, root) = (self.receipts.get(&slot), chain.root().position);
        if let Some(last) = last.filter(|last| last.position >= id.position) {
            // The leader repeats a fragment when it lacks the receipt.
            return if chain.descends(&last.hash, id) {
                Validity::Valid
            } else {
                Validity::Invalid("it conflicts".into())
            };
        }
        let held = &chain.held.header;
        let unsaved =
            if held.slot == slot { sequence.saturating_sub(held.sequence) } else { sequence.saturating_add(1) };
        if chain.connected(&id.hash).is_none() || unsaved as usize > MAX_REPORT_HEADERS {
            return Validity::NotYet;
        }
        let is_handoff = |header: &Header| header.count == 0 && (header.sequence == 0 || header.closing);
        if !chain.has_room_for(unsaved as usize) && !chain.connected(&id.hash).is_some_and(is_handoff) {
            return Validity::NotYet;
        }
        if last.is_some_and(|last| last.position > root && !chain.descends(&id.hash, last)) {
            return Validity::Invalid("it conflicts".into());
        }
        match seen.validate(core, chain, &id.hash) {
            Validity::Valid if last.is_none() && drops_saved(core, chain, id) => {
                Validity::Invalid("its takeover passes over a saved fragment".into())
            }
            // The board or its tails may have yet to arrive, so this can still change.
            Validity::Valid if last.is_none() && core.objection_below(chain, &id.hash).is_some() => Validity::NotYet,
            validity => validity,
        }
    }
}

/// Whether a fragment is an opening that benches this gateway.
fn benches(core: &Core, first: &Fragment) -> bool {
    let slot = first.header().slot;
    first.opening().is_some_and(|opening| match (opening.bench(slot, &core.schedule), core.duty(slot)) {
        (Ok(bench), Some(duty)) => Bench::witnesses(bench, &duty).any(|id| Some(id) == core.me),
        _ => true,
    })
}

/// Whether the opening below `tip` is a takeover that would have come out otherwise with the receipts known here.
/// That takes a leader that signed two branches: the saved one should win.
fn drops_saved(core: &Core, chain: &Chain, tip: &FragmentId) -> bool {
    let slot = tip.position.slot;
    if chain.running() >= slot {
        return false;
    }
    let first = chain.ancestry(&tip.hash).map(|link| &link.fragment).find(|fragment| fragment.header().sequence == 0);
    let Some((first, Basis::Takeover { floor, seals })) = first.and_then(|f| Some((f, &f.opening()?.basis))) else {
        return false;
    };
    let seals: Vec<&Seal> = seals.iter().map(|signed| &signed.seal).collect();
    let known = &chain.best;
    !core.board.drops(known.position())
        && known.position() > floor.position()
        && walk(&core.schedule, slot, &known.header, &seals)
            .is_ok_and(|outcome| outcome.parent.hash != first.header().parent)
}

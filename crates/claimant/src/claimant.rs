//! Turning suspects into proofs and claims.

use std::{collections::BTreeMap, sync::Arc};

use tidewater_inbox::{Claim, DAY_MS, Outcome, Page, Rejection, Request, Window};
use tidewater_rules::{
    ArmVote, Backing, Block, Epoch, Fragment, Invalid, MAX_PROOF_EPOCHS, Offence, Position, Promise, PublicKey, Scene,
    Schedule, SignedBlock, Slot,
};

use crate::{Given, given::Key};

/// A claim takes over 256 bytes, so this also keeps a request within the ledger's count of claims.
const REQUEST_BYTES: usize = 1 << 20;

/// The ledger cannot answer now. The same work is tried again in the next round.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Unavailable(pub String);

/// What claiming needs from outside. Everything that it returns has been verified.
pub trait Ledger {
    /// The latest block, and its answer to [`tidewater_inbox::Query::PENALTIES`].
    fn penalties(&mut self) -> Result<(Arc<SignedBlock>, Page), Unavailable>;
    fn epoch(&mut self, slot: Slot) -> Result<Epoch, Unavailable>;
    /// The evidence for an entry that has settled.
    fn settled_promise(&mut self, index: u64) -> Result<Promise, Unavailable>;
    /// The first settled fragment at or after a position that the settled log has reached, with its evidence.
    fn settled_from(&mut self, position: Position) -> Result<(Arc<Fragment>, Backing), Unavailable>;
    /// The votes that armed a slot which the log has passed over, if the gateway has them.
    fn dropped_arms(&mut self, slot: Slot) -> Vec<ArmVote>;
    fn submit(&mut self, request: Request) -> Result<Result<Outcome, Rejection>, Unavailable>;
    /// Hands a claim to the gateways with these APIs, which look for proofs of their own. Only a block shows the result.
    fn pass_on(&mut self, _claim: &Claim, _apis: Vec<String>) {}
}

struct Case {
    /// The block at which it was first looked at.
    height: u64,
    /// Whether its proofs have been found and reported.
    searched: bool,
}

/// It remembers only what saves work, so a new one can take over at any time.
pub struct Claimant {
    /// The account that is rewarded for proofs.
    reporter: PublicKey,
    schedule: Schedule,
    cases: BTreeMap<Key, Case>,
    /// A claim of each slot whose saved promises find no payer, perhaps for want of the votes in its opening.
    hidden: BTreeMap<Slot, Claim>,
}

impl Claimant {
    pub fn new(schedule: Schedule, reporter: PublicKey) -> Claimant {
        Claimant { reporter, schedule, cases: BTreeMap::new(), hidden: BTreeMap::new() }
    }

    /// Does what the latest block allows for each suspect in turn, and calls `release` with those that need no more.
    pub fn round(
        &mut self,
        ledger: &mut impl Ledger,
        suspects: &[Arc<Given>],
        mut release: impl FnMut(&Given),
    ) -> Result<(), Unavailable> {
        let known = |given: &Arc<Given>| self.cases.remove_entry(&given.key());
        self.cases = suspects.iter().filter_map(known).collect();
        self.hidden.retain(|slot, _| suspects.iter().any(|given| given.slot() == *slot && given.is_saved()));
        let Some(oldest) = suspects.iter().map(|given| given.slot()).min() else { return Ok(()) };
        self.schedule.forget_before(oldest);
        let (block, penalties) = ledger.penalties()?;
        let Block { height, tip, .. } = block.value;
        // A loss for which nobody pays is kept for as long as late claims are taken, in case a proof turns up. The ledger
        // counts that day in blocks, so that no stall uses it up.
        let day = DAY_MS.div_ceil(self.schedule.genesis().block_ms);
        let mut outcome = Ok(());
        for given in suspects.iter().filter(|given| given.slot() < tip.position.slot) {
            let since = self.cases.entry(given.key()).or_insert(Case { height, searched: false }).height;
            match self.pursue(ledger, given, &block, &penalties) {
                Ok(finished) if finished || height > since + day => release(given),
                Ok(_) => {}
                // Unless the whole ledger is gone, one suspect's trouble must not hold up the others.
                Err(error) => outcome = ledger.penalties().map(|_| Err(error))?,
            }
        }
        self.ask_witnesses(ledger, &penalties);
        outcome
    }

    /// Each signer of a saved promise has held its slot's opening, which a gateway that answered on a collector's word may lack.
    fn ask_witnesses(&self, ledger: &mut impl Ledger, penalties: &Page) {
        for (slot, claim) in &self.hidden {
            let backing = &claim.promise.backing;
            let payer = penalties.payer_for(&self.schedule, *slot, backing);
            if let Backing::Certificate { certificate, .. } = backing
                && payer.is_ok_and(|payer| payer.is_none_or(|payer| payer.window.is_none()))
            {
                let signers = certificate.votes().filter_map(|vote| self.schedule.member(vote.signer));
                ledger.pass_on(claim, signers.map(|member| member.api.clone()).collect());
            }
        }
    }

    /// Returns whether each of the promises has been kept, claimed for, or refused for good.
    fn pursue(
        &mut self,
        ledger: &mut impl Ledger,
        given: &Given,
        block: &Arc<SignedBlock>,
        penalties: &Page,
    ) -> Result<bool, Unavailable> {
        let payer = self.with_epochs(ledger, |schedule| penalties.payer_for(schedule, given.slot(), &given.backing))?;
        let window = payer.flatten().and_then(|payer| payer.window);
        let must_search = self.cases.get(&given.key()).is_none_or(|case| !case.searched);
        if window.is_none() && !must_search {
            return Ok(false);
        }
        let claims = claims(ledger, given, &block.value)?;
        let Some(first) = claims.first() else { return Ok(true) };
        let mut has_payer = window.is_some();
        if must_search {
            let proofs = self.proofs(ledger, first, block)?;
            has_payer |= self.report(ledger, proofs, penalties, window == Some(Window::First))?;
            self.cases.entry(given.key()).and_modify(|case| case.searched = true);
            if !has_payer && given.is_saved() {
                self.hidden.entry(given.slot()).or_insert_with(|| first.clone());
            }
        }
        if has_payer { hand_in(ledger, claims) } else { Ok(false) }
    }

    /// What the settled log proves against the fragment's leader, and against those whose seals or absence lost it.
    fn proofs(
        &mut self,
        ledger: &mut impl Ledger,
        claim: &Claim,
        block: &Arc<SignedBlock>,
    ) -> Result<Vec<Offence>, Unavailable> {
        let (Claim { promise, winner, .. }, mut scene) = (claim, Scene::default());
        while let Some(position) = scene.wants(&promise.fragment) {
            let (fragment, backing) = ledger.settled_from(position)?;
            scene.add(&fragment, backing);
        }
        let arms = ledger.dropped_arms(promise.fragment.slot);
        let find = |schedule: &Schedule| scene.proofs(schedule, promise, winner.as_ref(), block, &arms);
        Ok(self.with_epochs(ledger, find)?.unwrap_or_default())
    }

    /// Reports every contradiction, and a sign-off only if nobody else pays. Returns whether that has opened a pool.
    fn report(
        &self,
        ledger: &mut impl Ledger,
        mut proofs: Vec<Offence>,
        penalties: &Page,
        is_covered: bool,
    ) -> Result<bool, Unavailable> {
        let is_slashed = |id| penalties.slashings.iter().any(|slashing| slashing.gateway == id);
        proofs.retain(|proof| !(proof.convicts() && proof.offender(&self.schedule).is_ok_and(is_slashed)));
        let mut opened = false;
        for proof in proofs {
            if !proof.convicts() && (is_covered || opened) {
                break;
            }
            let verdict = ledger.submit(Request::Report { offence: Arc::new(proof), reporter: self.reporter })?;
            // A refusal of this kind means that another node has been faster, since the last block.
            opened |= matches!(verdict, Ok(_) | Err(Rejection::Slashed));
        }
        Ok(opened)
    }

    /// Runs a check, and fetches the epochs that it lacks. `None` if it fails all the same.
    fn with_epochs<T>(
        &mut self,
        ledger: &mut impl Ledger,
        check: impl Fn(&Schedule) -> Result<T, Invalid>,
    ) -> Result<Option<T>, Unavailable> {
        for _ in 0..MAX_PROOF_EPOCHS {
            match check(&self.schedule) {
                Err(Invalid::UnknownSlot(slot)) => self.schedule.insert(ledger.epoch(slot)?),
                verdict => return Ok(verdict.ok()),
            }
        }
        Ok(None)
    }
}

/// The claims for those of the promises that `block` has not kept.
fn claims(ledger: &mut impl Ledger, given: &Given, block: &Block) -> Result<Vec<Claim>, Unavailable> {
    let mut claims = Vec::new();
    for (promise, transaction) in given.promises() {
        let winner = (promise.index < block.settled).then(|| ledger.settled_promise(promise.index)).transpose()?;
        if winner.as_ref().is_none_or(|winner| winner.id != promise.id) {
            claims.push(Claim { promise, transaction: transaction.to_vec(), winner });
        }
    }
    Ok(claims)
}

/// Returns whether the ledger's verdict on every claim is its last.
fn hand_in(ledger: &mut impl Ledger, claims: Vec<Claim>) -> Result<bool, Unavailable> {
    use Rejection::{NobodySlashed, NotLost, NotSettled, WindowClosed};
    let mut claims = claims.into_iter().peekable();
    let mut finished = true;
    while claims.peek().is_some() {
        let mut request = Vec::new();
        let mut bytes = 0;
        while let Some(claim) = claims.next_if(|_| bytes < REQUEST_BYTES) {
            bytes += borsh::object_length(&claim).expect("it fits in memory");
            request.push(claim);
        }
        let Ok(Outcome::Claims(verdicts)) = ledger.submit(Request::Claims(request))? else { return Ok(false) };
        // The next block can show a winner for a claim that had none, or open another signer's stake.
        let may_change = |verdict: &_| matches!(verdict, Err(NotLost | NotSettled | NobodySlashed | WindowClosed));
        finished &= !verdicts.iter().any(may_change);
    }
    Ok(finished)
}

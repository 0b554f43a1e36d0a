//! Turning suspects into proofs and claims.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem::{self, Discriminant},
    sync::Arc,
};

use tidewater_inbox::{Claim, DAY_MS, Outcome, Page, Query, Rejection, Request, Window, liable};
use tidewater_rules::{
    ArmVote, Backing, Block, Epoch, Fragment, FragmentId, GatewayId, Hash, Invalid, MAX_PROOF_EPOCHS, Offence,
    Position, Promise, PublicKey, Scene, Schedule, SecretKey, SignedBlock, Slot, Vote,
};

use crate::{Given, batch::Batch, given::Key, holder};

/// A holder waits for its turn only while a window has more than this many blocks left.
const LAST_CALL_BLOCKS: u64 = 2;
/// The ledger takes evidence about a slot for a little over two days at most. A witness can be charged for that long, and then
/// needs the slot's opening.
const HELD_DAYS: u64 = 3;

/// The ledger cannot answer now. The same work is tried again in the next round.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Unavailable(pub String);

/// What claiming needs from outside. Everything that it returns has been verified, unless it says otherwise.
pub trait Ledger {
    /// The latest block, and its answer.
    fn query(&mut self, query: Query) -> Result<(Arc<SignedBlock>, Page), Unavailable>;
    fn epoch(&mut self, slot: Slot) -> Result<Epoch, Unavailable>;
    /// The evidence for an entry that has settled.
    fn settled_promise(&mut self, index: u64) -> Result<Promise, Unavailable>;
    /// The first settled fragment at or after a position that the settled log has reached, with its evidence.
    fn settled_from(&mut self, position: Position) -> Result<(Arc<Fragment>, Backing), Unavailable>;
    /// The votes that armed a slot which the log has passed over, if the gateway has them.
    fn dropped_arms(&mut self, slot: Slot) -> Vec<ArmVote>;
    fn submit(&mut self, request: Request) -> Result<Result<Outcome, Rejection>, Unavailable>;
    /// The unverified proof on which a slot's signers are charged, if that is for hiding it.
    fn hidden_slot(&mut self, slot: Slot) -> Result<Option<Arc<Offence>>, Unavailable>;
    /// Sends this gateway's receipts to the other witnesses of their slot.
    fn share_receipts(&mut self, witnesses: Vec<PublicKey>, receipts: Vec<Vote>);
    /// What [`crate::Book::receipts`] gives.
    fn receipts(&mut self, fragment: &FragmentId) -> Vec<Vote>;
}

struct Case {
    /// The block at which it was first looked at.
    height: u64,
    /// Whether its proofs have been found and reported.
    searched: bool,
}

/// The ledger as one round sees it.
struct View {
    block: Arc<SignedBlock>,
    penalties: Page,
    /// See [`holder::claimed`]. It is read when it is first needed.
    claimed: Option<BTreeSet<(Hash, Slot)>>,
    reported: Reported,
}

/// The proofs that the ledger has had since the round's block, by their kind, slot and offender. Each lost fragment of a slot
/// gives much the same ones.
type Reported = Vec<(Discriminant<Offence>, Slot, GatewayId)>;

/// What a suspect needs in this round.
enum Need {
    /// Each of its promises has been kept or claimed for.
    Nothing,
    Patience,
    Claims(Vec<Claim>),
}

/// It remembers only what saves work, so a new one can take over at any time.
pub struct Claimant {
    /// It signs claims, and its account is rewarded for proofs.
    key: SecretKey,
    schedule: Schedule,
    cases: BTreeMap<Key, Case>,
    /// The block at which it last shared its receipts.
    shared_at: u64,
    /// The hidden slots whose openings it has shown.
    shown: BTreeSet<Slot>,
}

impl Claimant {
    pub fn new(schedule: Schedule, key: SecretKey) -> Claimant {
        Claimant { key, schedule, cases: BTreeMap::new(), shared_at: 0, shown: BTreeSet::new() }
    }

    /// Does what the latest block allows for each suspect in turn, and calls `release` with those that need no more, maybe twice.
    pub fn round(
        &mut self,
        ledger: &mut impl Ledger,
        suspects: &[Arc<Given>],
        mut release: impl FnMut(&Given),
    ) -> Result<(), Unavailable> {
        let known = |given: &Arc<Given>| self.cases.remove_entry(&given.key());
        self.cases = suspects.iter().filter_map(known).collect();
        self.shown.retain(|slot| suspects.iter().any(|given| given.slot() == *slot));
        let Some(oldest) = suspects.iter().map(|given| given.slot()).min() else { return Ok(()) };
        self.schedule.forget_before(oldest);
        let (block, penalties) = ledger.query(Query::PENALTIES)?;
        let Block { height, tip, .. } = block.value;
        let mut view = View { block, penalties, claimed: None, reported: Reported::new() };
        // A loss for which nobody pays is kept for as long as late claims are taken, in case a proof turns up. The ledger
        // counts that day in blocks, so that no stall uses it up.
        let day = DAY_MS.div_ceil(self.schedule.genesis().block_ms);
        let mut outcome = self.share_receipts(ledger, suspects, height);
        let (mut batch, mut overdue) = (Batch::default(), Vec::new());
        for given in suspects.iter().map(Arc::as_ref).filter(|given| given.slot() < tip.position.slot) {
            let since = self.cases.entry(given.key()).or_insert(Case { height, searched: false }).height;
            let days = if given.is_held() { HELD_DAYS } else { 1 };
            let need = self.attend(ledger, given, &mut view);
            overdue.extend((need.is_ok() && height > since + days * day).then_some(given));
            let step = need.and_then(|need| match need {
                Need::Nothing => Ok(vec![given]),
                Need::Patience => Ok(Vec::new()),
                Need::Claims(claims) => {
                    let full = if batch.takes(&claims) { Batch::default() } else { mem::take(&mut batch) };
                    batch.add(given, claims);
                    self.hand_in(ledger, full)
                }
            });
            match step {
                Ok(finished) => finished.into_iter().for_each(&mut release),
                // Unless the whole ledger is gone, one suspect's trouble must not hold up the others.
                Err(error) => outcome = ledger.query(Query::PENALTIES).map(|_| Err(error))?,
            }
        }
        self.hand_in(ledger, batch)?.into_iter().chain(overdue).for_each(release);
        outcome
    }

    /// Gives the suspects that need no more.
    fn hand_in<'a>(&self, ledger: &mut impl Ledger, batch: Batch<'a>) -> Result<Vec<&'a Given>, Unavailable> {
        batch.hand_in(ledger, |claims| Request::gateway_claims(self.schedule.chain(), &self.key, claims))
    }

    /// After each block, since the other witnesses can come back at any time.
    fn share_receipts(
        &mut self,
        ledger: &mut impl Ledger,
        suspects: &[Arc<Given>],
        height: u64,
    ) -> Result<(), Unavailable> {
        if self.shared_at == height {
            return Ok(());
        }
        let receipts = Vec::from_iter(suspects.iter().filter_map(|given| given.receipt()));
        for receipts in receipts.chunk_by(|one, next| one.fragment.position.slot == next.fragment.position.slot) {
            let Vote { fragment, signer, .. } = receipts[0];
            let others = |schedule: &Schedule| {
                let witnesses = schedule.duty(fragment.position.slot)?.witnesses.into_iter();
                witnesses.filter(|witness| *witness != signer).map(|witness| schedule.key(witness)).collect()
            };
            let others = self.with_epochs(ledger, others)?.unwrap_or_default();
            ledger.share_receipts(others, receipts.to_vec());
        }
        self.shared_at = height;
        Ok(())
    }

    fn attend(&mut self, ledger: &mut impl Ledger, given: &Given, view: &mut View) -> Result<Need, Unavailable> {
        if given.receipt().is_none() {
            return self.pursue(ledger, given, given.key(), view);
        }
        self.show_opening(ledger, given.slot(), &view.penalties)?;
        let receipts = ledger.receipts(&given.header.id());
        let pooled = self.with_epochs(ledger, |schedule| holder::pool(schedule, given.header, &receipts))?;
        let Some(backing) = pooled.flatten() else { return Ok(Need::Patience) };
        let mut saved = given.clone();
        saved.backing = backing;
        self.pursue(ledger, &saved, given.key(), view)
    }

    /// Convicts those who hid `slot`, if its signers are charged for that. It takes no certificate but the ledger's.
    fn show_opening(&mut self, ledger: &mut impl Ledger, slot: Slot, penalties: &Page) -> Result<(), Unavailable> {
        if self.shown.contains(&slot) || penalties.charges.iter().all(|charge| charge.slot != slot) {
            return Ok(());
        }
        let proof = ledger.hidden_slot(slot)?;
        let Some(Offence::HiddenSlot(hidden)) = proof.as_deref() else { return Ok(()) };
        let arms = ledger.dropped_arms(slot);
        let culprits = self.with_epochs(ledger, |schedule| hidden.culprits(schedule, &arms))?.unwrap_or_default();
        if !culprits.is_empty() {
            self.report(ledger, culprits, penalties, &mut Reported::new(), &[], true)?;
            self.shown.insert(slot);
        }
        Ok(())
    }

    fn pursue(
        &mut self,
        ledger: &mut impl Ledger,
        given: &Given,
        case: Key,
        view: &mut View,
    ) -> Result<Need, Unavailable> {
        let View { block, penalties, claimed, reported } = view;
        let payer = self.with_epochs(ledger, |schedule| penalties.payer_for(schedule, given.slot(), &given.backing))?;
        let (payer, height) = (payer.flatten(), block.value.height);
        let window = payer.and_then(|payer| payer.window);
        let Case { height: since, searched } = self.cases[&case];
        let closes_height = payer.and_then(|payer| payer.closes_height(self.schedule.genesis()));
        let has_time = closes_height.is_none_or(|closes| closes > height + LAST_CALL_BLOCKS);
        let waits =
            given.is_held() && has_time && height < since + holder::turn(&self.schedule, given, self.key.public());
        if waits || (window.is_none() && searched) {
            return Ok(Need::Patience);
        }
        let mut claims = claims(ledger, given, &block.value)?;
        let Some(first) = claims.first() else { return Ok(Need::Nothing) };
        let mut has_payer = window.is_some();
        if !searched {
            let proofs = self.proofs(ledger, first, block)?;
            let liable = liable(&self.schedule, given.slot(), &given.backing).unwrap_or_default();
            has_payer |= self.report(ledger, proofs, penalties, reported, &liable, window == Some(Window::First))?;
            self.cases.entry(case).and_modify(|case| case.searched = true);
        }
        if given.is_held() {
            let claimed = match claimed {
                Some(claimed) => claimed,
                None => claimed.insert(holder::claimed(ledger)?),
            };
            claims.retain(|claim| !claimed.contains(&(claim.promise.id, given.slot())));
        }
        Ok(match (claims.is_empty(), has_payer) {
            (true, _) => Need::Nothing,
            (false, true) => Need::Claims(claims),
            (false, false) => Need::Patience,
        })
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

    /// Reports every contradiction, and asks for a charge only if nobody else pays. Returns whether that has opened a pool
    /// of one of the `liable` gateways.
    fn report(
        &self,
        ledger: &mut impl Ledger,
        mut proofs: Vec<Offence>,
        penalties: &Page,
        reported: &mut Reported,
        liable: &[GatewayId],
        is_covered: bool,
    ) -> Result<bool, Unavailable> {
        let is_slashed = |id| penalties.slashings.iter().any(|slashing| slashing.gateway == id);
        let is_repeat = |proof: &Offence| proof.convicts() && proof.offender(&self.schedule).is_ok_and(is_slashed);
        // A liar that is slashed already still has to refund the signers of a slot that it hid.
        let asks_for_charge = proofs.iter().any(|proof| matches!(proof, Offence::HiddenSlot(_)));
        let has_charge = |slot| asks_for_charge || penalties.charges.iter().any(|charge| charge.slot == slot);
        proofs.retain(|proof| !is_repeat(proof) || has_charge(proof.slot()));
        let mut opened = false;
        for proof in proofs {
            if !proof.convicts() && (is_covered || opened) {
                continue;
            }
            let offender = proof.offender(&self.schedule).ok();
            let pays = !is_repeat(&proof) && offender.is_some_and(|offender| liable.contains(&offender));
            let name = offender.map(|offender| (mem::discriminant(&proof), proof.slot(), offender));
            if name.is_none_or(|name| !reported.contains(&name)) {
                let verdict =
                    ledger.submit(Request::Report { offence: Arc::new(proof), reporter: self.key.public() })?;
                // A refusal of this kind means that another node has been faster, since the last block.
                if !matches!(verdict, Ok(_) | Err(Rejection::Slashed)) {
                    continue;
                }
                reported.extend(name);
            }
            opened |= pays;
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

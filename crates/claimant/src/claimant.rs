//! Turning suspects into proofs and claims.

use std::{collections::BTreeMap, sync::Arc};

use tidewater_inbox::{Claim, DAY_MS, Outcome, Page, Rejection, Request, Window};
use tidewater_rules::{
    ArmVote, Backing, Basis, Block, Epoch, FinalOpening, Fragment, Invalid, LostPromise, Offence, Position, Promise,
    PublicKey, SLOT_MS, Schedule, Slot,
};

use crate::{Given, given::Key};

/// A loss for which nobody pays is kept for as long as late claims are taken, in case a proof turns up.
const KEPT_SLOTS: u64 = DAY_MS / SLOT_MS;
/// A claim takes over 256 bytes, so this also keeps a request within the ledger's count of claims.
const REQUEST_BYTES: usize = 1 << 20;
/// The most epochs that are fetched for one check.
const MAX_FETCHES: usize = 64;

/// The ledger cannot answer now. The same work is tried again in the next round.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Unavailable(pub String);

/// What claiming needs from outside. Everything that it returns has been verified.
pub trait Ledger {
    /// The latest block, and its answer to [`tidewater_inbox::Query::PENALTIES`].
    fn penalties(&mut self) -> Result<(Block, Page), Unavailable>;
    fn epoch(&mut self, slot: Slot) -> Result<Epoch, Unavailable>;
    /// The evidence for an entry that has settled.
    fn settled_promise(&mut self, index: u64) -> Result<Promise, Unavailable>;
    /// The first settled fragment at or after a position that the settled log has reached, with its evidence.
    fn settled_from(&mut self, position: Position) -> Result<(Arc<Fragment>, Backing), Unavailable>;
    /// The votes that armed a slot which the log has passed over, if the gateway has them.
    fn dropped_arms(&mut self, slot: Slot) -> Vec<ArmVote>;
    fn submit(&mut self, request: Request) -> Result<Result<Outcome, Rejection>, Unavailable>;
}

/// How far the search for a suspect's culprits has come.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Search {
    /// No other entry had taken a promised index when the settled log had this length, and most proofs need one.
    Waiting {
        settled: u64,
    },
    Done,
}

/// It remembers only what saves work, so a new one can take over at any time.
pub struct Claimant {
    /// The account that is rewarded for proofs.
    reporter: PublicKey,
    schedule: Schedule,
    searches: BTreeMap<Key, Search>,
}

impl Claimant {
    pub fn new(schedule: Schedule, reporter: PublicKey) -> Claimant {
        Claimant { reporter, schedule, searches: BTreeMap::new() }
    }

    /// Does what the latest block allows for each suspect in turn, and calls `release` with those that need no more.
    pub fn round(
        &mut self,
        ledger: &mut impl Ledger,
        suspects: &[Arc<Given>],
        mut release: impl FnMut(&Given),
    ) -> Result<(), Unavailable> {
        let known = |given: &Arc<Given>| Some((given.key(), *self.searches.get(&given.key())?));
        self.searches = suspects.iter().filter_map(known).collect();
        let Some(oldest) = suspects.iter().map(|given| given.slot()).min() else { return Ok(()) };
        self.schedule.forget_before(oldest);
        let (block, penalties) = ledger.penalties()?;
        let settled_slot = block.tip.position.slot;
        for given in suspects.iter().filter(|given| given.slot() < settled_slot) {
            if self.pursue(ledger, given, &block, &penalties)? || settled_slot - given.slot() > KEPT_SLOTS {
                release(given);
            }
        }
        Ok(())
    }

    /// Returns whether each of the promises has been kept, claimed for, or refused for good.
    fn pursue(
        &mut self,
        ledger: &mut impl Ledger,
        given: &Given,
        block: &Block,
        penalties: &Page,
    ) -> Result<bool, Unavailable> {
        let payer = self.with_epochs(ledger, |schedule| penalties.payer_for(schedule, given.slot(), &given.backing))?;
        let window = payer.flatten().and_then(|payer| payer.window);
        let search = self.searches.get(&given.key());
        let must_search = match search {
            Some(Search::Waiting { settled }) => *settled < block.settled,
            Some(Search::Done) => false,
            None => true,
        };
        if window.is_none() && !must_search {
            return Ok(false);
        }
        let claims = claims(ledger, given, block)?;
        if claims.is_empty() {
            return Ok(true);
        }
        let mut has_payer = window.is_some();
        if must_search {
            let loss = claims
                .iter()
                .find_map(|claim| Some(LostPromise { winner: claim.winner.clone()?, saved: claim.promise.clone() }));
            let proofs = self.proofs(ledger, given, loss.as_ref())?;
            has_payer |= self.report(ledger, proofs, penalties, window == Some(Window::First))?;
            let search = if loss.is_some() { Search::Done } else { Search::Waiting { settled: block.settled } };
            self.searches.insert(given.key(), search);
        }
        if has_payer { hand_in(ledger, claims) } else { Ok(false) }
    }

    /// What the settled log proves against the fragment's leader, and against those whose seals or absence lost it.
    fn proofs(
        &mut self,
        ledger: &mut impl Ledger,
        given: &Given,
        loss: Option<&LostPromise>,
    ) -> Result<Vec<Offence>, Unavailable> {
        let mut rivals = vec![*ledger.settled_from(given.header.position())?.0.header()];
        rivals.extend(loss.map(|loss| loss.winner.fragment));
        let (next, backing) = ledger.settled_from(Position { slot: given.slot() + 1, sequence: 0 })?;
        if let Some(Basis::Closing(closing)) = next.opening().map(|opening| &opening.basis) {
            rivals.push(*ledger.settled_from(closing.position())?.0.header());
        }
        let rival = rivals.into_iter().find(|rival| rival.conflicts_with(&given.header));
        let mut proofs = Vec::from_iter(rival.map(|rival| Offence::ConflictingHeaders(rival, given.header)));
        if let (Some(loss), Some(opening)) = (loss, next.opening()) {
            let takeover = FinalOpening { header: *next.header(), backing, opening: opening.clone() };
            let arms = ledger.dropped_arms(given.slot());
            let found = self.with_epochs(ledger, |schedule| loss.proofs(schedule, &takeover, &arms))?;
            proofs.extend(found.unwrap_or_default());
        }
        Ok(proofs)
    }

    /// Reports every contradiction, and a sign-off only if nobody else pays. Returns whether that has opened a pool.
    ///
    /// One proof of a sign-off is enough. It charges all the absent witnesses.
    fn report(
        &self,
        ledger: &mut impl Ledger,
        mut proofs: Vec<Offence>,
        penalties: &Page,
        is_covered: bool,
    ) -> Result<bool, Unavailable> {
        let is_sign_off = |proof: &Offence| matches!(proof, Offence::SignedOff { .. });
        let is_slashed = |id| penalties.slashings.iter().any(|slashing| slashing.gateway == id);
        proofs.retain(|proof| !proof.offender(&self.schedule).is_ok_and(is_slashed));
        proofs.sort_by_key(is_sign_off);
        let mut opened = false;
        for proof in proofs {
            if is_sign_off(&proof) && (is_covered || opened) {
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
        for _ in 0..MAX_FETCHES {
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

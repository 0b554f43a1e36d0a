//! Hands in the claims of many suspects together. Each request waits for a commit, and a window has room for only so many.

use tidewater_inbox::{Claim, Outcome, Rejection, Request};
use tidewater_rules::Level;

use crate::{Given, Ledger, Unavailable};

/// A claim takes over 256 bytes, so this also keeps a request within the ledger's count of claims.
const REQUEST_BYTES: usize = 1 << 20;

/// Claims of one slot and one level, with the suspects that they are for and how many each of those has.
#[derive(Default)]
pub(crate) struct Batch<'a> {
    claims: Vec<Claim>,
    suspects: Vec<(&'a Given, usize)>,
    bytes: usize,
}

fn bytes_of(claim: &Claim) -> usize {
    borsh::object_length(claim).expect("it fits in memory")
}

fn is_saved(claim: &Claim) -> bool {
    claim.promise.level() >= Level::Saved
}

/// The next block can show a winner for a claim that had none, or open another signer's stake. The ledger also reads only so
/// many winners' epochs for one request.
fn may_change<T>(claim: &Claim, verdict: &Result<T, Rejection>) -> bool {
    use Rejection::{NobodySlashed, NotLost, NotSettled, UnknownSlot, WindowClosed};
    match verdict {
        Err(UnknownSlot(slot)) => *slot > claim.promise.fragment.slot,
        other => matches!(other, Err(NotLost | NotSettled | NobodySlashed | WindowClosed)),
    }
}

impl<'a> Batch<'a> {
    /// Whether one suspect's claims can go in the same request as those that it has.
    pub fn takes(&self, claims: &[Claim]) -> bool {
        let kind = |claim: &Claim| (claim.promise.fragment.slot, is_saved(claim));
        let fits = self.bytes + claims.iter().map(bytes_of).sum::<usize>() <= REQUEST_BYTES;
        self.claims.first().is_none_or(|first| fits && claims.iter().all(|claim| kind(claim) == kind(first)))
    }

    pub fn add(&mut self, given: &'a Given, claims: Vec<Claim>) {
        self.bytes += claims.iter().map(bytes_of).sum::<usize>();
        self.suspects.push((given, claims.len()));
        self.claims.extend(claims);
    }

    /// Gives the suspects on all of whose claims the ledger has said its last word. `sign` is for promises that were not saved.
    pub fn hand_in(
        self,
        ledger: &mut impl Ledger,
        sign: impl Fn(Vec<Claim>) -> Request,
    ) -> Result<Vec<&'a Given>, Unavailable> {
        let (mut rest, mut are_open) = (&self.claims[..], Vec::new());
        while let Some(first) = rest.first() {
            let mut bytes = 0;
            let has_room = |claim: &&Claim| {
                bytes += bytes_of(claim);
                bytes <= REQUEST_BYTES
            };
            let claims = rest.split_off(..rest.iter().take_while(has_room).count().max(1)).expect("it has that many");
            let request = if is_saved(first) { Request::Claims(claims.to_vec()) } else { sign(claims.to_vec()) };
            match ledger.submit(request)? {
                Ok(Outcome::Claims(verdicts)) if verdicts.len() == claims.len() => {
                    are_open.extend(claims.iter().zip(&verdicts).map(|(claim, verdict)| may_change(claim, verdict)));
                }
                _ => break,
            }
        }
        let mut rest = &are_open[..];
        let judged = self.suspects.into_iter().map_while(|(given, count)| Some((given, rest.split_off(..count)?)));
        Ok(judged.filter(|(_, are_open)| !are_open.contains(&true)).map(|(given, _)| given).collect())
    }
}

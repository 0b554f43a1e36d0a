//! What only a holder of a lost fragment does: find out whether it was saved, and wait for its turn to claim.

use std::{collections::BTreeSet, sync::Arc};

use tidewater_inbox::Query;
use tidewater_rules::{
    Backing, Certificate, Hash, Invalid, PublicKey, Schedule, SignedHeader, Slot, Verify, Vote, VoteKind,
};

use crate::{Given, Ledger, Unavailable};

/// The evidence that a fragment was saved, if enough of the `receipts` for it are true. They are in order of signer.
pub(crate) fn pool(schedule: &Schedule, header: SignedHeader, receipts: &[Vote]) -> Result<Option<Backing>, Invalid> {
    let needed = schedule.duty(header.slot)?.rule.receipts;
    if receipts.len() < needed {
        return Ok(None);
    }
    let is_true = |vote: &&Vote| vote.kind == VoteKind::Receipt && vote.verify(schedule).is_ok();
    let signatures =
        Vec::from_iter(receipts.iter().filter(is_true).map(|vote| (vote.signer, vote.signature)).take(needed));
    let certificate = Arc::new(Certificate { kind: VoteKind::Receipt, header, signatures });
    Ok((certificate.signatures.len() == needed).then_some(Backing::Certificate { links: Vec::new(), certificate }))
}

/// How many blocks the holder with key `me` leaves the work to others: first to the users' own gateways, then to one of the
/// fragment's signers, to two more, and to the rest. Each fragment has another order, so the signers share the work.
pub(crate) fn turn(schedule: &Schedule, given: &Given, me: PublicKey) -> u64 {
    let Backing::Certificate { certificate, .. } = &given.backing else { return 0 };
    let signers = &certificate.signatures;
    let place = signers.iter().position(|(signer, _)| schedule.key(*signer) == Ok(me));
    let rank = place.map_or(signers.len(), |place| (place + given.header.sequence as usize) % signers.len());
    1 + u64::from((rank + 1).ilog2())
}

/// The transaction and slot of each saved promise that has been claimed for.
pub(crate) fn claimed(ledger: &mut impl Ledger) -> Result<BTreeSet<(Hash, Slot)>, Unavailable> {
    let (mut claimed, mut next) = (BTreeSet::new(), Some(Query::CLAIMS));
    while let Some(query) = next {
        let (_, page) = ledger.query(query)?;
        claimed.extend(page.claims.iter().filter(|claim| claim.saved).map(|claim| (claim.id, claim.slot)));
        next = page.next;
    }
    Ok(claimed)
}

//! Which of the fragments that the final log has passed over may hold saved promises, and the evidence for that.

use std::{collections::BTreeMap, sync::Arc};

use tidewater_rules::{
    ArmVote, Backing, Basis, Fragment, FragmentId, Hash, Header, Schedule, Seal, Slot, Vote, VoteKind,
};

use crate::{Core, Loser};

/// A fragment with entries that has lost, and that was saved or may have been.
#[derive(Debug)]
pub struct Dropped {
    pub fragment: Arc<Fragment>,
    /// [`Backing::None`] if the gateway never learnt that it was saved.
    pub backing: Backing,
    /// In that case its own receipt, to be pooled with the other witnesses'.
    pub receipt: Option<Vote>,
}

/// What a claim needs of the fragments that have lost.
#[derive(Default)]
pub struct Losses {
    pub dropped: Vec<Dropped>,
    /// The arming votes of their openings.
    pub arms: Vec<Vec<ArmVote>>,
}

/// Those of `losers` that were saved, or that this gateway has witnessed and that may
/// have been. `receipts` has its last receipt in each slot, and `finalized` is what has won.
///
/// The receipts that this signs say nothing new: the last one of a slot vouches for the fragments before it.
pub(crate) fn losses(
    core: &Core,
    losers: &[Loser],
    receipts: &BTreeMap<Slot, FragmentId>,
    finalized: &[Arc<Fragment>],
) -> Losses {
    let mut backings = BTreeMap::<Hash, Backing>::new();
    let mut witnessed = Vec::from_iter(receipts.values().map(|tip| tip.hash));
    let Losses { mut dropped, mut arms } = Losses::default();
    for Loser { fragment, certificate } in losers.iter().rev() {
        let (id, header) = (fragment.id(), &fragment.header().header);
        let backing = match certificate.clone() {
            Some(certificate) => Backing::Certificate { links: Vec::new(), certificate },
            None => backings.remove(&id.hash).unwrap_or(Backing::None),
        };
        let is_witnessed = witnessed.contains(&id.hash);
        // Receipts vouch only for their own slot.
        if header.sequence > 0 {
            witnessed.extend(is_witnessed.then_some(header.parent));
            if let Backing::Certificate { links, certificate: above } = &backing {
                let own = certificate.is_none().then_some(header);
                let links = own.into_iter().chain(links).copied().collect();
                backings.insert(header.parent, Backing::Certificate { links, certificate: above.clone() });
            }
        }
        let is_in_doubt = is_witnessed && backing == Backing::None && !is_ruled_out(&core.schedule, header, finalized);
        let me = core.me.filter(|_| is_in_doubt && core.witnesses(header.slot));
        if header.count > 0 && (me.is_some() || backing != Backing::None) {
            let receipt = me.map(|me| core.sign_vote(me, VoteKind::Receipt, id));
            dropped.push(Dropped { fragment: fragment.clone(), backing, receipt });
        }
        if let Some(opening) = fragment.opening()
            && dropped.iter().any(|kept| kept.fragment.header().slot == header.slot)
        {
            arms.push(opening.votes.clone());
        }
    }
    Losses { dropped, arms }
}

/// Whether the final log shows that a fragment was never saved, unless more than two of its witnesses lie. That holds for
/// the tails that ordinary takeovers leave behind.
fn is_ruled_out(schedule: &Schedule, lost: &Header, finalized: &[Arc<Fragment>]) -> bool {
    let next = finalized.iter().find(|fragment| fragment.header().slot > lost.slot);
    // If its slot has a checkpoint or a clean handoff, a rival was saved.
    let Some(opening) = next.and_then(|first| first.opening()) else { return true };
    if matches!(&opening.basis, Basis::Closing(closing) if closing.slot == lost.slot) {
        return true;
    }
    let (Ok(duty), Ok(epoch)) = (schedule.duty(lost.slot), schedule.epoch(lost.slot)) else { return false };
    let seals = || opening.seals().map(|signed| &signed.seal).filter(|seal| seal.covers_from <= lost.slot);
    let is_hidden = seals().filter(|seal| !seal.armed.contains(&lost.slot)).count() >= epoch.quorum();
    let denies = |seal: &&Seal| seal.report(lost.slot).and_then(|report| report.at(lost.sequence)) != Some(lost);
    let denials = seals().filter(|seal| duty.witnesses.contains(&seal.signer)).filter(denies);
    !is_hidden && denials.count() >= duty.rule.seals
}

//! Tells whether a takeover would drop a branch that may have been saved, for a longer one of the same lying leader.
//!
//! The walk must take the longest chain, since that may be saved too. But any seals that suffice make a valid opening, so a
//! successor can leave out those of a branch that cannot have been saved, and otherwise it can wait for more.

use std::sync::Arc;

use tidewater_rules::{Duty, FragmentId, GatewayId, Header, Report, Schedule, Seal, SignedSeal, Slot, walk::walk};

/// The first fragment of a branch that the walk drops, though too few witnesses deny it to rule out that it was saved.
pub(super) struct Loser {
    header: Header,
    duty: Duty,
    holders: usize,
}

impl Loser {
    /// `floor` is the highest fragment that is known to be saved, and `parent` is the walk's.
    pub fn find(schedule: &Schedule, floor: &Header, seals: &[&Seal], parent: &FragmentId) -> Option<Loser> {
        let slot = parent.position.slot;
        let duty = *schedule.duty(slot).ok()?;
        let heard = || seals.iter().filter(|seal| seal.covers_from <= slot && duty.witnesses.contains(&seal.signer));
        let reports = || heard().filter_map(|seal| seal.report(slot));
        let winner = reports().find(|report| report.tip.id() == *parent)?;
        let above_floor = reports().filter(|report| floor.slot < slot || report.extends(&floor.id()));
        let forks = above_floor.filter_map(|report| report.headers().find(|header| conflicts(winner, header)));
        let holders = |header: &Header| reports().filter(|report| report.at(header.sequence) == Some(header)).count();
        let best =
            forks.map(|header| Loser { header: *header, duty, holders: holders(header) }).max_by_key(|l| l.holders);
        best.filter(|loser| heard().count() - loser.holders < duty.rule.seals)
    }

    /// Whether it would win if the witnesses that have yet to seal held it.
    pub fn can_win(&self, is_missing: impl Fn(&GatewayId) -> bool) -> bool {
        self.holders + self.duty.witnesses.iter().filter(|id| is_missing(id)).count() >= self.duty.rule.seals
    }
}

/// The seals to open `slot` with: all, but for those that make a branch lose which may have been saved, if the rest suffice.
/// That they do shows that what the others report was not saved.
pub(super) fn choose(
    schedule: &Schedule,
    slot: Slot,
    floor: &Header,
    seals: &[Arc<SignedSeal>],
) -> Vec<Arc<SignedSeal>> {
    let parent = |seals: &[Arc<SignedSeal>]| {
        walk(schedule, slot, floor, &plain(seals))
            .ok()
            .filter(|outcome| !outcome.signed_off)
            .map(|outcome| outcome.parent)
    };
    let loser = parent(seals).and_then(|parent| Loser::find(schedule, floor, &plain(seals), &parent));
    let agrees = |seal: &SignedSeal, Loser { header, .. }: &Loser| {
        seal.report(header.slot).is_none_or(|report| !conflicts(report, header))
    };
    let backers = loser.map(|loser| Vec::from_iter(seals.iter().filter(|seal| agrees(seal, &loser)).cloned()));
    match backers.filter(|backers| parent(backers).is_some()) {
        Some(backers) => choose(schedule, slot, floor, &backers),
        None => seals.to_vec(),
    }
}

fn conflicts(report: &Report, header: &Header) -> bool {
    report.at(header.sequence).is_some_and(|other| other != header)
}

pub(super) fn plain(seals: &[Arc<SignedSeal>]) -> Vec<&Seal> {
    seals.iter().map(|signed| &signed.seal).collect()
}

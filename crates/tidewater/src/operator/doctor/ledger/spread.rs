//! Which zone or provider the chain could not bear to lose.

use tidewater_client::wire::{PeerState, Status};
use tidewater_rules::{Damage, Epoch, Exposure, FailureDomain, Genesis, PROVIDER_RULES, Schedule, Slot};

use crate::operator::doctor::{Check, Finding, Verdict, finding::listed};

/// Judges every set from the slot `reached` on, since the chain has to get through them all.
///
/// It is never a fault, since no one operator can mend it, and an upgrade waits for a report without faults.
pub fn examine(schedule: &Schedule, reached: Option<Slot>, view: Option<&Status>) -> Finding {
    let last = schedule.end_slot().saturating_sub(1);
    let Some(mut epochs) = reached.and_then(|slot| schedule.epochs_over(slot.min(last), last).ok()) else {
        return Check::Spread.note("unknown without the epochs that are not over");
    };
    let genesis = schedule.genesis();
    epochs
        .dedup_by(|later, earlier| later.members == earlier.members && later.rules(genesis) == earlier.rules(genesis));
    let finding = judge(genesis, &epochs);
    // Only a gateway of the set knows who is up.
    let peers = view.filter(|status| status.margin.is_some()).map_or(&[][..], |status| &status.peers);
    let away = peers.iter().filter(|peer| !matches!(peer.state, PeerState::Up | PeerState::Declining));
    match &Vec::from_iter(away.map(|peer| &peer.name))[..] {
        [] => finding,
        away => {
            let found = format!("with all gateways up, {}; not up: {}", finding.found, listed(away));
            Finding { verdict: Verdict::Note, step: finding.step, ..Check::Spread.ok(found) }
        }
    }
}

/// `epochs` are the oldest first, and at least one.
fn judge(genesis: &Genesis, epochs: &[&Epoch]) -> Finding {
    let mut exposures: Vec<Exposure> = Vec::new();
    let mut is_lasting = false;
    for epoch in epochs {
        let found = Exposure::of(genesis, epoch);
        is_lasting = !found.is_empty();
        for exposure in found {
            if exposures.iter().all(|known| known.domain != exposure.domain) {
                exposures.push(exposure);
            }
        }
    }
    let count_unnamed = |epoch: &Epoch| epoch.members.iter().filter(|member| member.provider().is_none()).count();
    let newest = epochs[epochs.len() - 1];
    let epoch = epochs.iter().copied().max_by_key(|epoch| count_unnamed(epoch)).unwrap_or(newest);
    let (unnamed, all) = (count_unnamed(epoch), epoch.members.len());
    if !exposures.is_empty() {
        Check::Spread
            .note(format!("the chain cannot bear to lose {}", listed(&Vec::from_iter(exposures.iter().map(words)))))
            .then(match is_lasting {
                true => "Add gateways in other zones and at other providers, or move some there.".into(),
                false => {
                    format!("That ends once the set that begins at slot {} has settled a slot.", newest.first_slot)
                }
            })
    } else if unnamed == 0 {
        Check::Spread.ok("the chain bears the loss of any one zone or provider")
    } else {
        let found =
            format!("the chain bears the loss of any one zone, but {unnamed} of {all} gateways name no provider");
        Check::Spread.note(found).then(if epoch.rules(genesis) >= PROVIDER_RULES {
            "Have their operators run `tidewater gateway name-provider --config FILE --provider NAME`.".into()
        } else {
            format!("They can once the chain has version {PROVIDER_RULES} of the rules.")
        })
    }
}

fn words(Exposure { domain, gateways, damage }: &Exposure) -> String {
    let domain = match domain {
        FailureDomain::Provider(name) => format!("the provider {name}"),
        FailureDomain::Zone(name) => format!("the zone {name}"),
        FailureDomain::Zones(first, second) => format!("the zones {first} and {second} together"),
    };
    let effect = match damage {
        Damage::NoQuorum => "no quorum is left".into(),
        Damage::NoSlotRuns => "no slot has enough witnesses".into(),
        Damage::Waits { percent } => format!("{percent}% of slots cannot be taken over"),
    };
    format!("{domain} (without its {gateways} gateways {effect})")
}

#[cfg(test)]
mod tests {
    use tidewater_rules::{Member, SecretKey};

    use super::*;

    fn found(zone_of: fn(u32) -> String) -> String {
        let (key, text) = (SecretKey::from_seed([1; 32]).public(), String::new);
        let member = |id| Member { id, name: text(), key, zone: zone_of(id), address: text(), api: text() };
        let genesis = Genesis::new("rig", 0, Vec::new(), (0..16).map(member).collect());
        judge(&genesis, &[&genesis.first_epoch()]).found
    }

    #[test]
    fn it_names_the_zone_or_provider_that_has_too_many_gateways() {
        assert!(found(|id| format!("z{}@p{}", id % 4, id / 4)).ends_with("any one zone or provider"));
        assert!(found(|id| format!("z{}", id % 4)).ends_with("16 of 16 gateways name no provider"));
        assert!(
            found(|id| format!("z{}@p{}", id % 4, id.min(9)))
                .contains("the provider p9 (without its 7 gateways no quorum")
        );
        assert!(found(|id| format!("z{}", id.min(9))).contains("lose the zone z9 ("));
    }
}

//! Which zone or provider the chain could not bear to lose.

use tidewater_rules::{Damage, Epoch, Exposure, FailureDomain, Genesis, PROVIDER_RULES};

use crate::operator::doctor::{Check, Finding, finding::listed};

/// It is never a fault, since no one operator can mend it, and an upgrade waits for a report without faults.
pub fn judge(genesis: &Genesis, epoch: &Epoch) -> Finding {
    let (exposures, all) = (Exposure::of(genesis, epoch), epoch.members.len());
    let unnamed = epoch.members.iter().filter(|member| member.provider().is_none()).count();
    if !exposures.is_empty() {
        Check::Spread
            .note(format!("the chain cannot bear to lose {}", listed(&Vec::from_iter(exposures.iter().map(words)))))
            .then("Add gateways in other zones and at other providers, or move some there.")
    } else if unnamed == 0 {
        Check::Spread.ok("the chain bears the loss of any one zone or provider")
    } else {
        let found =
            format!("the chain bears the loss of any one zone, but {unnamed} of {all} gateways name no provider");
        Check::Spread.note(found).then(if epoch.rules(genesis) >= PROVIDER_RULES {
            "Have their operators run `tidewater gateway name-provider`.".into()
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
        judge(&genesis, &genesis.first_epoch()).found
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

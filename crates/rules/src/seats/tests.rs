use std::collections::BTreeSet;

use super::*;
use crate::{Damage, Draw, Duty, Epoch, Exposure, FailureDomain, Genesis, Hash, LOSS_RULES, SecretKey, Slot};

/// An epoch whose members are in these zones.
fn epoch(zones: impl Iterator<Item = String>, seed: u64, slots: u64) -> Epoch {
    let (key, text) = (SecretKey::from_seed([1; 32]).public(), String::new);
    let members = zones.zip(0..).map(|(zone, id)| Member { id, name: text(), key, zone, address: text(), api: text() });
    let seed = Hash::tagged("test", &seed);
    Epoch { number: 0, first_slot: Slot(0), end_slot: Slot(slots), seed, members: members.collect(), terms: None }
}

/// Earlier versions know of no provider, so they get the zones alone.
fn duties(version: u32, epoch: &Epoch) -> Vec<Duty> {
    let known = |member: &Member| member.with_provider(member.provider().filter(|_| version >= PROVIDER_RULES));
    let draw = Draw::under(version, Epoch { members: epoch.members.iter().map(known).collect(), ..epoch.clone() });
    Slot(0).until(epoch.end_slot).map(|slot| *draw.duty(slot)).collect()
}

/// The seats of the worst provider, and of the worst two zones, among those that have up to 30% of the set.
fn worst_seats(epoch: &Epoch, duties: &[Duty]) -> [Vec<usize>; 2] {
    let (mut providers, mut zones) = (BTreeMap::<_, BTreeSet<_>>::new(), BTreeMap::<_, BTreeSet<_>>::new());
    for member in &epoch.members {
        member.provider().into_iter().for_each(|name| _ = providers.entry(name).or_default().insert(member.id));
        zones.entry(member.whole_zone()).or_default().insert(member.id);
    }
    let pairs = zones.values().flat_map(|one| zones.values().map(move |other| one | other));
    [Vec::from_iter(providers.into_values()), pairs.collect()].map(|mut losses| {
        losses.retain(|lost| 10 * lost.len() <= 3 * epoch.members.len());
        let seats = |duty: &Duty, lost: &BTreeSet<_>| duty.witnesses.iter().filter(|id| lost.contains(*id)).count();
        duties.iter().map(|duty| losses.iter().map(|lost| seats(duty, lost)).max().unwrap_or(0)).collect()
    })
}

/// A set of 64, by the zone of each id.
type ZoneOf = fn(usize) -> String;

const LAYOUTS: [(&str, ZoneOf); 5] = [
    ("four zones, and a provider of 19 across them", |id| format!("{}{}", id % 4, if id < 19 { "@a" } else { "" })),
    ("four zones, and providers of 19, 19, 13 and 13", |id| {
        format!("{}@{}", id % 4, if id < 38 { id / 19 } else { 2 + id / 51 })
    }),
    ("seven zones, and no provider", |id| format!("{}", id % 7)),
    ("seven zones, two to a provider", |id| format!("{}@{}", id % 7, id % 7 / 2)),
    ("zones of 1, 3, 5 and so on to 15, and five providers across them", |id| format!("{}@{}", id.isqrt(), id % 5)),
];

/// A set of `size` in up to 12 uneven zones. Each zone's gateways are with up to `mixed` of eight providers, or name none.
fn random_zones(seed: u64, size: usize, mixed: usize) -> impl Iterator<Item = String> {
    let below = move |bound: usize, of: (u8, usize)| usize::from(Hash::tagged("test", &(seed, of)).0[0]) % bound;
    let (zones, providers) = (1 + below(12, (0, 0)), 1 + below(8, (1, 0)));
    (0..size).map(move |id| {
        let zone = below(zones, (2, id)).max(below(zones, (3, id / 2 * 2)) / 2);
        match below(providers + 1, (4, zone * mixed + below(mixed, (5, id)))) {
            0 => format!("{zone}"),
            provider => format!("{zone}@{provider}"),
        }
    })
}

#[test]
fn a_provider_or_two_zones_with_30_percent_never_take_the_seals_that_a_takeover_needs() {
    for (name, zone_of) in LAYOUTS {
        let epoch = epoch((0..64).map(zone_of), 0, 1_024);
        let worst =
            |version| worst_seats(&epoch, &duties(version, &epoch)).map(|seats| seats.into_iter().max().unwrap());
        let ([provider, two_zones], before) = (worst(PROVIDER_RULES), worst(PROVIDER_RULES - 1));
        assert!(provider <= 3 && two_zones <= 4, "{name}: {provider} and {two_zones} seats");
        assert!(before.iter().any(|seats| *seats > 4), "{name} was never at risk");
    }
}

/// A set of `size` with a few large zones and providers and some tiny ones, which is where caps conflict.
fn lopsided(seed: u64, size: usize) -> impl Iterator<Item = String> {
    let below = move |bound: usize, of: (u8, usize)| usize::from(Hash::tagged("test", &(seed, of)).0[0]) % bound;
    let weighted = move |kind: u8, kinds: usize, draw: usize| {
        let weights = Vec::from_iter((0..kinds).map(|at| [1, 2, 4, 8, 12, 14][below(6, (kind, at))]));
        let tickets = Vec::from_iter(weights.iter().zip(0..).flat_map(|(weight, at)| vec![at; *weight]));
        tickets[below(tickets.len(), (kind + 1, draw))]
    };
    let (zones, providers, mixed) = (3 + below(6, (0, 0)), 2 + below(6, (1, 0)), [1, 2, 50][below(3, (2, 0))]);
    (0..size).map(move |id| {
        let zone: usize = weighted(10, zones, id);
        match weighted(20, providers, zone * mixed + below(mixed, (3, id))) {
            0 => format!("{zone}"),
            provider => format!("{zone}@{provider}"),
        }
    })
}

/// The least share of the slots, in percent, that save after a loss of up to 30% of the set, and after that of a larger zone that leaves a quorum.
/// No loss may take the seals of a takeover.
fn least_saving_shares(epoch: &Epoch, duties: &[Duty]) -> Result<[usize; 2], String> {
    let members = |is_in: &dyn Fn(&Member) -> bool| {
        BTreeSet::from_iter(epoch.members.iter().filter(|member| is_in(member)).map(|member| member.id))
    };
    let zones = BTreeSet::from_iter(epoch.members.iter().map(|of| members(&|m| m.whole_zone() == of.whole_zone())));
    let providers =
        epoch.members.iter().filter_map(Member::provider).map(|name| members(&|m| m.provider() == Some(name)));
    let is_large = |lost: &BTreeSet<_>| 10 * lost.len() > 3 * epoch.members.len();
    let pairs = zones.iter().flat_map(|one| zones.iter().map(move |other| one | other)).filter(|lost| !is_large(lost));
    let mut least = [100; 2];
    for lost in BTreeSet::from_iter(pairs.chain(providers.filter(|lost| !is_large(lost))).chain(zones.clone())) {
        let left = |duty: &Duty| duty.witnesses.iter().filter(|id| !lost.contains(*id)).count();
        if epoch.members.len() - lost.len() < epoch.quorum() {
            continue;
        } else if duties.iter().any(|duty| left(duty) < duty.rule.seals) {
            return Err(format!("no takeover without {lost:?}"));
        }
        let saving = duties.iter().filter(|duty| !lost.contains(&duty.leader) && left(duty) >= duty.rule.receipts);
        let least = &mut least[usize::from(is_large(&lost))];
        *least = (100 * saving.count() / duties.len()).min(*least);
    }
    Ok(least)
}

#[test]
fn any_set_bears_each_loss_and_keeps_slots_that_save() {
    let two_small_zones = epoch((0..64).map(|id| format!("{}", id % 2 + id / 48 * 2)), 0, 256);
    let across = |id| match id {
        0..48 => format!("{0}@{0}", id % 2),
        _ => format!("{}@across", id % 4),
    };
    let random = (0..400).map(|seed| epoch(lopsided(seed, [64, 64, 20, 33, 11][seed as usize % 5]), seed, 256));
    let of_sizes =
        |zones: &[(&str, usize)]| epoch(zones.iter().flat_map(|(zone, size)| vec![zone.to_string(); *size]), 0, 256);
    let searched = [
        of_sizes(&[("a", 29), ("b", 5), ("c@x", 14), ("d@x", 10), ("e@x", 6)]),
        of_sizes(&[("a", 30), ("b", 9), ("c", 9), ("d", 8), ("e", 8)]),
    ];
    // Here the large zone and the pairs of small ones compete for every slot.
    let tight = of_sizes(&[("a", 30), ("b", 4), ("c@x", 15), ("d@x", 15)]);
    let [small, large] = least_saving_shares(&tight, &duties(LOSS_RULES, &tight)).unwrap();
    assert!(small >= 25 && large >= 40, "{small} and {large}");
    let mut failed_before = 0;
    for epoch in [two_small_zones, epoch((0..64).map(across), 0, 256)].into_iter().chain(searched).chain(random) {
        let bears = |version| match least_saving_shares(&epoch, &duties(version, &epoch))? {
            [small, large] if small >= 33 && large >= 15 => Ok(()),
            shares => Err(format!("only {shares:?} percent of the slots save")),
        };
        assert_eq!(bears(LOSS_RULES), Ok(()), "{:?}", Vec::from_iter(epoch.members.iter().map(|member| &member.zone)));
        failed_before += usize::from(bears(LOSS_RULES - 1).is_err());
    }
    assert!(failed_before >= 20, "only {failed_before} of these sets were ever at risk");
}

#[test]
fn no_gateway_witnesses_most_slots_by_its_labels() {
    for seed in 0..100 {
        let epoch = epoch(lopsided(seed, 64), seed, 256);
        let duties = duties(LOSS_RULES, &epoch);
        let seats = |id| duties.iter().filter(|duty| duty.witnesses.contains(&id)).count();
        assert!(10 * (0..64).map(seats).max().unwrap() <= 7 * duties.len(), "{seed}");
    }
}

#[test]
fn every_set_fills_its_seats() {
    for (seed, size) in
        (0..12).flat_map(|seed| (8..=40).chain([64, 256]).map(move |size| (100 * size as u64 + seed, size)))
    {
        let epoch = epoch(random_zones(seed, size, 1 + seed as usize % 4), seed, 16);
        for Duty { leader, witnesses, rule } in
            [PROVIDER_RULES, LOSS_RULES].map(|version| duties(version, &epoch)).concat()
        {
            assert!(!witnesses.contains(&leader) && BTreeSet::from_iter(witnesses).len() == rule.witnesses, "{seed}");
        }
    }
}

#[test]
fn four_even_zones_with_one_provider_or_none_draw_as_before() {
    for provider in ["", "@one"] {
        let epoch = epoch((0..64).map(|id| format!("{}{provider}", id % 4)), 0, 128);
        assert_eq!(duties(PROVIDER_RULES, &epoch), duties(PROVIDER_RULES - 1, &epoch));
        assert_eq!(duties(LOSS_RULES, &epoch), duties(PROVIDER_RULES, &epoch));
    }
}

#[test]
fn a_set_knows_which_losses_it_cannot_bear() {
    let exposures = |version, zone_of: ZoneOf| {
        let genesis = Genesis { version, ..Genesis::new("", 0, Vec::new(), Vec::new()) };
        let found = Exposure::of(&genesis, &epoch((0..64).map(zone_of), 0, 8));
        Vec::from_iter(found.into_iter().map(|exposure| (exposure.domain, exposure.gateways, exposure.damage)))
    };
    let provider = |name: &str| FailureDomain::Provider(name.into());
    assert!(LAYOUTS.iter().all(|(_, zone_of)| exposures(PROVIDER_RULES, *zone_of).is_empty()));
    assert_eq!(exposures(7, |id| format!("{}@a", id % 4)), [(provider("a"), 64, Damage::NoQuorum)]);
    assert_eq!(
        exposures(7, |id| format!("{}", id.min(33))),
        [(FailureDomain::Zone("33".into()), 31, Damage::NoQuorum)]
    );
    let small_zones = FailureDomain::Zones("2".into(), "3".into());
    assert_eq!(exposures(7, |id| format!("{}", id % 2 + id / 48 * 2)), [(small_zones, 16, Damage::NoSlotRuns)]);
    assert_eq!(exposures(8, |id| format!("{}", id % 2 + id / 48 * 2)), []);
    // The two other zones have three seats each, which leaves four to the provider.
    let forced = exposures(7, |id| if id < 28 { format!("{}@a", id % 2) } else { format!("{}", 2 + id % 2) });
    assert_eq!(forced, [(provider("a"), 28, Damage::NoSlotRuns)]);
    let crowded = exposures(7, |id| format!("{}", if id < 60 { id % 2 } else { id / 2 }));
    assert!(matches!(crowded[..], [(_, 30, Damage::Waits { .. }), (_, 30, Damage::Waits { .. })]), "{crowded:?}");
}

/// Prints the table of `journal/providers.md`.
#[test]
#[ignore = "a measurement"]
fn measure_the_seats_of_providers_and_zones() {
    let fixed = LAYOUTS
        .map(|(name, zone_of)| (name, Vec::from_iter((0..100).map(|seed| epoch((0..64).map(zone_of), seed, 1_000)))));
    let random = [("random, one provider in each zone", 1), ("random, two in each", 2), ("random, any in each", 50)]
        .map(|(name, mixed)| {
            (name, Vec::from_iter((0..1_000).map(|seed| epoch(random_zones(seed, 64, mixed), seed, 128))))
        });
    for (name, epochs) in fixed.into_iter().chain(random) {
        for version in [PROVIDER_RULES - 1, PROVIDER_RULES] {
            let (mut slots, mut counts, mut busiest) = (0, [0; 3], Vec::new());
            for epoch in &epochs {
                let duties = duties(version, epoch);
                let [provider, two_zones] = worst_seats(epoch, &duties);
                for (count, (seats, least)) in counts.iter_mut().zip([(&provider, 4), (&provider, 5), (&two_zones, 5)])
                {
                    *count += seats.iter().filter(|seats| **seats >= least).count();
                }
                let seats_of = |id| duties.iter().filter(|duty| duty.witnesses.contains(&id)).count();
                busiest.push(100 * (0..64).map(seats_of).max().unwrap() / duties.len());
                slots += duties.len();
            }
            busiest.sort_unstable();
            let (median, most) = (busiest[busiest.len() / 2], busiest[busiest.len() - 1]);
            println!("| {name} | {version} | {slots} | {counts:?} | {median}%, {most}% |");
        }
    }
}

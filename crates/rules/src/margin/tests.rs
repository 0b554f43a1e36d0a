use super::*;
use crate::{Genesis, Member, SecretKey};

fn in_zones(zones: &str) -> Schedule {
    let member = |(id, zone): (GatewayId, char)| Member {
        id,
        name: id.to_string(),
        key: SecretKey::from_seed([id as u8; 32]).public(),
        zone: zone.into(),
        address: String::new(),
        api: String::new(),
    };
    Schedule::new(Genesis::new("rig", 0, Vec::new(), (0..).zip(zones.chars()).map(member).collect()))
}

fn margin(schedule: &Schedule, up: impl IntoIterator<Item = GatewayId>) -> Margin {
    Margin::of(schedule, Slot(1), &up.into_iter().map(|id| (id, Some(Vec::new()))).collect(), true).unwrap()
}

#[test]
fn a_quorum_in_two_capped_zones_runs_no_slot() {
    let schedule = in_zones("aaaaaabbbbcccddd");
    let [ten, eleven, fifteen] = [10, 11, 15].map(|up| margin(&schedule, 0..up));
    assert_eq!((ten.quorum, ten.spare, eleven.spare), (10, -1, 0));
    assert!(fifteen.spare > 0);
}

#[test]
fn only_gateways_that_hear_each_other_are_counted() {
    let count = |hears: fn(GatewayId, GatewayId) -> bool| {
        let misses = |own| Some((0..8).filter(|id| *id == 6 || *id != own && !hears(own, *id)).collect());
        let voters = [0, 1, 2, 3, 4, 5, 7].map(|own| (own, misses(own)));
        let margin = Margin::of(&in_zones("abcdabcd"), Slot(1), &voters.into(), true).unwrap();
        (margin.apart, margin.up, margin.spare)
    };
    assert_eq!(count(|_, _| true), (vec![], 7, 1));
    assert_eq!(count(|own, id| id != 7 || own == 0), (vec![7], 6, 0));
    assert_eq!(count(|own, id| own != 3 || id == 0), (vec![3], 6, 0));
    assert_eq!(count(|own, id| own == 0 || id == 0 || (own < 3) == (id < 3)), (vec![2, 1], 5, -1));
}

#[test]
fn a_voter_that_has_not_said_whom_it_hears_is_named() {
    let voters = (0..8).map(|id| (id, (id != 3).then(Vec::new))).collect();
    assert_eq!(Margin::of(&in_zones("abcdabcd"), Slot(1), &voters, true).unwrap().unchecked, [3]);
}

/// The alert fires below two.
#[test]
fn a_whole_set_of_any_size_can_spare_two() {
    for gateways in (8..=24).chain([64, 256]) {
        let zones = String::from_iter("abcd".chars().cycle().take(gateways as usize));
        assert!(margin(&in_zones(&zones), 0..gateways).spare >= 2, "{gateways} gateways");
    }
}

#[test]
fn no_choice_of_so_many_stops_pauses_the_chain_and_a_small_count_is_exact() {
    for zones in ["aaaaaabbbcccd", "abcdabcdabcda", "aaaaabbbbbccd"] {
        let schedule = in_zones(zones);
        let duties = Vec::from_iter(Slot(1).until(schedule.end_slot()).map(|slot| schedule.duty(slot).unwrap()));
        let pauses = |up: &u32| {
            let is_up = |id: &GatewayId| up >> id & 1 == 1;
            let runs = |duty: &&Duty| {
                is_up(&duty.leader) && duty.witnesses.into_iter().filter(is_up).count() >= duty.rule.receipts
            };
            (up.count_ones() as usize) < crate::quorum(zones.len())
                || duties.split(runs).any(|gap| gap.len() as u64 > MAX_EARLY_SLOTS)
        };
        let paused = Vec::from_iter((0..1 << zones.len()).filter(pauses));
        for up in (0..1u32 << zones.len()).filter(|up| up.count_ones() >= 9) {
            let stops = paused.iter().filter(|left| *left & !up == 0).map(|left| (up ^ left).count_ones());
            let most = i64::from(stops.min().unwrap()) - 1;
            let spare = margin(&schedule, (0..13).filter(|id| up >> id & 1 == 1)).spare;
            assert!((most.min(EXACT_STOPS as i64)..=most).contains(&spare), "{zones}, {up:b}: {spare} for {most}");
        }
    }
}

//! Zones of uneven size: their seats in the draw, and the newcomers that name new ones.

use std::collections::BTreeSet;

use tidewater_inbox::{Action, Command, State};
use tidewater_rules::{Draw, Duty, Epoch, GatewayId, Genesis, Hash, Schedule, Slot, quorum};

use crate::{
    membership::newest_set,
    world::{STAKE, TREASURY, World, public, registration},
};

/// A chain whose founders are in zones `z0`, `z1` and so on, of these sizes.
pub fn founded(version: u32, sizes: &[usize]) -> World {
    let world = World::of_version(version, sizes.iter().sum::<usize>() as u32);
    let mut genesis = world.state.genesis().clone();
    let zones = sizes.iter().enumerate().flat_map(|(zone, size)| vec![format!("z{zone}"); *size]);
    genesis.gateways.iter_mut().zip(zones).for_each(|(member, zone)| member.zone = zone);
    World { chain: genesis.chain(), state: State::new(genesis), ..world }
}

fn join_in(world: &mut World, n: u32, zone: &str) {
    let Action::Register { stake, name, address, api, .. } = registration(n) else { unreachable!() };
    world.order(TREASURY, Action::Transfer { to: public(n), amount: STAKE }).unwrap();
    world.order(n, Action::Register { stake, name, zone: zone.into(), address, api }).unwrap();
}

/// The duties of the newest set, in an epoch of `slots`.
fn duties(world: &World, slots: u64) -> Vec<Duty> {
    let Epoch { members, .. } = world.schedule().epochs().next_back().unwrap().clone();
    let schedule =
        Schedule::new(Genesis { gateways: members, lookahead_slots: slots, ..world.state.genesis().clone() });
    (0..slots).map(|slot| *schedule.duty(Slot(slot)).unwrap()).collect()
}

fn share(duties: &[Duty], holds: impl Fn(&Duty) -> bool) -> f64 {
    duties.iter().filter(|duty| holds(duty)).count() as f64 / duties.len() as f64
}

fn runs_without(down: &BTreeSet<GatewayId>, duty: &Duty) -> bool {
    !down.contains(&duty.leader) && duty.witnesses.iter().filter(|id| down.contains(id)).count() <= duty.rule.spare()
}

/// Of the newest set's slots.
pub fn share_that_runs(world: &World) -> f64 {
    share(&duties(world, 320), |duty| runs_without(&world.down, duty))
}

fn ids_of(sizes: &[usize], zone: usize) -> BTreeSet<GatewayId> {
    let first: usize = sizes[..zone].iter().sum();
    (first as u32..(first + sizes[zone]) as u32).collect()
}

/// Every way to split `gateways` into at most `zones` zones of at most `largest`.
fn layouts(gateways: usize, zones: usize, largest: usize) -> Vec<Vec<usize>> {
    if gateways == 0 || zones == 0 {
        return Vec::from_iter((gateways == 0).then(Vec::new));
    }
    let beginning_with =
        |first| layouts(gateways - first, zones - 1, first).into_iter().map(move |rest| [vec![first], rest].concat());
    (1..=largest.min(gateways)).flat_map(beginning_with).collect()
}

#[test]
fn whichever_zone_is_lost_a_quorum_has_slots_to_run() {
    let large = [vec![30, 30, 2, 2], vec![21, 21, 21, 1], vec![25, 25, 7, 7], vec![40, 8, 8, 8]];
    for sizes in (8..=21).flat_map(|gateways| layouts(gateways, 5, gateways)).chain(large) {
        let (gateways, duties) = (sizes.iter().sum::<usize>(), duties(&founded(4, &sizes), 128));
        for Duty { leader, witnesses, rule } in &duties {
            assert!(!witnesses.contains(leader) && BTreeSet::from_iter(*witnesses).len() == rule.witnesses);
        }
        for zone in (0..sizes.len()).filter(|zone| gateways - sizes[*zone] >= quorum(gateways)) {
            let lost = ids_of(&sizes, zone);
            assert!(share(&duties, |duty| runs_without(&lost, duty)) > 0.1, "zone {zone} of {sizes:?}");
        }
    }
}

/// The chain waits meanwhile, as it does if the loss comes before the first epoch is published.
fn with_a_published_epoch(version: u32, sizes: &[usize]) -> World {
    let mut world = founded(version, sizes);
    world.idle_until(8);
    assert_eq!(world.schedule().epochs().count(), 2);
    world
}

fn leaves_a_quorum(sizes: &[usize], lost: usize) -> bool {
    let gateways: usize = sizes.iter().sum();
    gateways - lost >= quorum(gateways)
}

fn older_layouts() -> impl Iterator<Item = Vec<usize>> {
    let large = [vec![30, 30, 2, 2], vec![21, 21, 21, 1], vec![15, 15, 1, 1, 1, 1], vec![40, 20, 2, 2]];
    (8..=16).flat_map(|gateways| layouts(gateways, 5, gateways)).chain(large)
}

/// Checks the loss of each zone, and where `also_the_smallest` says so that of the last few gateways, whatever their zones.
fn older_chains_have_slots_to_run(layouts: impl Iterator<Item = Vec<usize>>, also_the_smallest: fn(&[usize]) -> bool) {
    for sizes in layouts {
        for version in [2, 3] {
            let (gateways, duties) =
                (sizes.iter().sum::<usize>(), duties(&with_a_published_epoch(version, &sizes), 128));
            let smallest = (0..gateways as u32).rev().take(duties[0].rule.spare() + 1).collect();
            let losses = (0..sizes.len()).map(|zone| ids_of(&sizes, zone));
            let losses = losses.chain(also_the_smallest(&sizes).then_some(smallest));
            for lost in losses.filter(|lost| leaves_a_quorum(&sizes, lost.len())) {
                let runs = share(&duties, |duty| runs_without(&lost, duty));
                assert!(runs > 0.05, "too few slots run without {lost:?} of {sizes:?}, {version}");
            }
        }
    }
}

#[test]
fn an_older_chain_publishes_its_zones_so_that_a_quorum_has_slots_to_run_whichever_is_lost() {
    older_chains_have_slots_to_run(older_layouts(), |sizes| !leaves_a_quorum(sizes, sizes[0]));
}

#[test]
#[should_panic(expected = "too few slots run without {16, 17, 18, 19}")]
fn an_older_chain_with_two_large_zones_bears_the_loss_of_both_small_ones() {
    older_chains_have_slots_to_run([vec![8, 8, 2, 2]].into_iter(), |_| true);
}

/// With no more seats in any slot, a zone's loss keeps no more slots from running, and no more from being sealed.
#[test]
fn no_zone_whose_loss_leaves_a_quorum_gains_a_seat_when_zones_are_published_in_parts() {
    let six_zones = (8..=14).flat_map(|gateways| layouts(gateways, 6, gateways)).filter(|sizes| sizes.len() == 6);
    let four_zones = (17..=22).flat_map(|gateways| layouts(gateways, 4, gateways));
    let mut split = 0;
    for sizes in older_layouts().chain(six_zones).chain(four_zones) {
        for version in 1..=3 {
            let world = with_a_published_epoch(version, &sizes);
            let (genesis, published) = (world.state.genesis(), world.schedule().epochs().next_back().unwrap());
            if published.members == genesis.gateways {
                continue;
            }
            split += 1;
            let end_slot = published.first_slot + 64;
            let [in_parts, whole] = [&published.members, &genesis.gateways]
                .map(|members| Draw::new(genesis, Epoch { end_slot, members: members.clone(), ..published.clone() }));
            for zone in (0..sizes.len()).filter(|zone| leaves_a_quorum(&sizes, sizes[*zone])) {
                let lost = ids_of(&sizes, zone);
                for slot in published.first_slot.until(end_slot) {
                    let seats = |draw: &Draw| draw.duty(slot).witnesses.iter().filter(|id| lost.contains(id)).count();
                    assert_eq!(in_parts.duty(slot).leader, whole.duty(slot).leader);
                    assert!(seats(&in_parts) <= seats(&whole), "zone {zone} of {sizes:?}, {version}");
                }
            }
        }
    }
    assert!(split > 100, "only {split} were split");
}

#[test]
fn only_zones_that_need_it_are_published_in_parts() {
    let zones = |version, sizes: &[usize]| {
        let world = with_a_published_epoch(version, sizes);
        let members = &world.schedule().epochs().next_back().unwrap().members;
        let registered = world.state.gateways().map(|gateway| &*gateway.member.zone);
        assert!(members.iter().map(|member| member.whole_zone()).eq(registered));
        Vec::from_iter(BTreeSet::from_iter(members.iter().map(|member| member.zone.clone())))
    };
    assert!(zones(3, &[4, 6, 1, 1]).contains(&"z1/2".into()));
    assert_eq!(zones(4, &[4, 6, 1, 1]).len(), 4);
    for (version, gateways) in (1..=3).flat_map(|version| (8..=24).chain([64]).map(move |n| (version, n))) {
        let even = Vec::from_iter((0..4).map(|zone| (gateways + zone) / 4));
        assert_eq!(zones(version, &even).len(), 4, "{version} {even:?}");
    }
}

#[test]
fn a_zone_whose_loss_leaves_a_quorum_has_only_spare_seats_where_the_others_can_fill_the_rest() {
    let even = (8..=40).chain([64, 256]).map(|gateways| (0..4).map(|zone| (gateways + zone) / 4).collect());
    let uneven = [vec![4, 6, 1, 1], vec![6, 5, 5, 2, 2], vec![21, 21, 20, 2], vec![25, 25, 7, 7], vec![40, 8, 8, 8]];
    for sizes in even.chain(uneven) {
        let (gateways, duties) = (sizes.iter().sum::<usize>(), duties(&founded(4, &sizes), 128));
        for zone in (0..sizes.len()).filter(|zone| gateways - sizes[*zone] >= quorum(gateways)) {
            let lost = ids_of(&sizes, zone);
            assert!(duties.iter().all(|duty| lost.contains(&duty.leader) || runs_without(&lost, duty)), "{sizes:?}");
        }
    }
}

#[test]
fn a_zone_of_ones_own_buys_no_seat_in_every_slot() {
    let limits: [(&[usize], f64); 5] = [
        (&[12, 1, 1, 1, 1], 0.7),
        (&[6, 5, 5, 2, 2], 0.65),
        (&[21, 21, 21, 1], 0.22),
        (&[21, 20, 20, 1, 1, 1], 0.4),
        (&[15, 15, 15, 15, 1, 1, 1, 1], 0.22),
    ];
    for (sizes, most) in limits {
        let (gateways, duties) = (sizes.iter().sum::<usize>() as u32, duties(&founded(4, sizes), 1_000));
        for id in 0..gateways {
            assert!(share(&duties, |duty| duty.witnesses.contains(&id)) < most, "{id} of {sizes:?}");
        }
    }
    let three_new_zones = duties(&founded(4, &[21, 20, 20, 1, 1, 1]), 1_000);
    assert!(share(&three_new_zones, |duty| (61..64).all(|id| duty.witnesses.contains(&id))) < 0.02);
}

/// Registers a silent gateway in each of `zones`, and gives those that the next set has.
fn admit_silent(world: &mut World, zones: &[&str]) -> BTreeSet<GatewayId> {
    let founders = newest_set(world).len() as u32;
    (founders..).zip(zones).for_each(|(n, zone)| join_in(world, n, zone));
    world.down.extend(founders..founders + zones.len() as u32);
    world.run(18);
    newest_set(world).into_iter().filter(|id| *id >= founders).collect()
}

#[test]
fn a_new_chain_admits_four_from_new_zones_and_runs_without_them() {
    let mut world = founded(4, &[6, 5, 5]);
    let silent = admit_silent(&mut world, &["a", "b", "a", "b"]);
    assert_eq!(silent.len(), 4);
    assert!(share(&duties(&world, 320), |duty| runs_without(&silent, duty)) > 0.7);
}

#[test]
fn an_older_chain_holds_back_those_whom_its_draw_would_seat_everywhere_but_not_those_behind_them() {
    for version in 1..=3 {
        let mut world = founded(version, &[6, 5, 5]);
        assert_eq!(admit_silent(&mut world, &["a", "z1"]), BTreeSet::from([17]), "{version}");
    }
    assert_eq!(admit_silent(&mut founded(3, &[6, 5, 5]), &["a", "b", "a", "b"]), BTreeSet::new());
}

#[test]
fn an_older_chain_opens_a_zone_once_enough_have_registered_in_it() {
    let mut world = founded(3, &[6, 5, 5]);
    assert_eq!(admit_silent(&mut world, &["a", "a", "a", "a"]).len(), 4);
}

#[test]
fn newcomers_that_have_shown_no_life_leave_the_others_slots_to_run() {
    let in_two_zones = ["a", "b", "a", "b", "a", "b", "a", "b"];
    for (version, sizes, zones) in [
        (3, &[6, 5, 5][..], &in_two_zones[..]),
        (4, &[8, 8], &in_two_zones),
        (4, &[16; 4], &["z0", "z1", "z2", "z3"].repeat(15)),
    ] {
        let mut world = founded(version, sizes);
        let silent = admit_silent(&mut world, zones);
        assert!(share(&duties(&world, 320), |duty| runs_without(&silent, duty)) > 0.25, "{sizes:?}");
        assert!(version < 4 || silent.len() >= 4, "{sizes:?}");
    }
}

#[test]
fn leavers_stay_while_the_rest_would_have_too_few_slots_to_run() {
    let mut world = founded(4, &[16; 4]);
    admit_silent(&mut world, &["z0", "z1", "z2", "z3"].repeat(6));
    world.run(16);
    let silent = world.down.clone();
    assert_eq!(newest_set(&world).len(), 64 + 24);
    (0..64).for_each(|n| drop(world.order(n, Action::Leave).unwrap()));
    world.run(16);
    assert!(newest_set(&world).len() < 64 + silent.len());
    assert!(share(&duties(&world, 320), |duty| runs_without(&silent, duty)) > 0.25);
}

#[test]
fn a_seal_that_an_earlier_release_stored_admits_whom_it_admitted_then() {
    let mut world = founded(3, &[6, 5, 5]);
    (16..20).for_each(|n| join_in(&mut world, n, &format!("new-{}", n % 2)));
    world.now += 18;
    let stored: Command = borsh::from_slice(&[&[5][..], &Hash::ZERO.0].concat()).unwrap();
    world.apply(stored).unwrap();
    assert_eq!(newest_set(&world).len(), 20);
}

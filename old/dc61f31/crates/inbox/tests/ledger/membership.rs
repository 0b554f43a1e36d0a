use tidewater_inbox::{Action, Command, Outcome, Rejection, Request, Standing};
use tidewater_rules::{Epoch, GatewayId, Hash, Invalid, PublicKey, Slot};

use crate::world::{STAKE, TREASURY, World, key, public, registration};

pub fn newest_set(world: &World) -> Vec<GatewayId> {
    world.schedule().epochs().next_back().unwrap().members.iter().map(|member| member.id).collect()
}

fn fund(world: &mut World, n: u32, amount: u64) {
    world.order(TREASURY, Action::Transfer { to: public(n), amount }).unwrap();
}

pub fn join(world: &mut World, n: u32) {
    fund(world, n, STAKE);
    assert_eq!(world.order(n, registration(n)), Ok(Outcome::Done { gateway: Some(n) }));
}

fn standing(world: &World, n: u32) -> Standing {
    world.state.gateway_of(&public(n)).unwrap().standing
}

fn published(world: &World) -> Vec<Epoch> {
    let later = world.blocks.iter().flat_map(|sealed| sealed.epochs.clone());
    [world.state.genesis().first_epoch()].into_iter().chain(later).collect()
}

#[test]
fn epochs_are_contiguous_and_one_covers_a_stall() {
    let mut world = World::new(8);
    world.run(40);
    assert!(published(&world)[1..].iter().all(|epoch| epoch.end_slot - epoch.first_slot == 16));
    let before = published(&world).len();
    join(&mut world, 8);
    world.now += 100_000;
    world.idle(1);
    let epochs = published(&world);
    assert_eq!((epochs.len(), epochs[before].end_slot, epochs[before].members.len()), (before + 2, world.now, 8));
    assert!(epochs.is_sorted_by(|a, b| a.end_slot == b.first_slot && a.number + 1 == b.number));
    assert!(world.schedule().end_slot() > world.now + 8);
    world.run(2);
}

const MONTH_SLOTS: u64 = 30 * 43_200;

#[test]
fn a_chain_that_starts_a_month_after_its_genesis_takes_joiners_at_once() {
    let mut world = World::new(8);
    world.now += MONTH_SLOTS;
    world.idle(1);
    let genesis = world.schedule().genesis();
    let usual_reach = genesis.lookahead_slots + genesis.epoch_slots;
    assert!(world.schedule().end_slot() <= world.now + usual_reach);
    join(&mut world, 8);
    world.run(usual_reach);
    assert!(newest_set(&world).contains(&8));
}

#[test]
fn a_seal_that_the_first_release_stored_gives_the_epochs_that_it_gave_then() {
    let mut world = World::new(8);
    world.now += MONTH_SLOTS;
    let stored: Command = borsh::from_slice(&[0; 33]).unwrap();
    world.apply(stored).unwrap();
    assert_eq!(world.schedule().end_slot(), world.now + world.now.0 / 16);
}

#[test]
fn a_ledger_that_hears_nothing_drops_nobody_and_keeps_few_epochs() {
    let mut world = World::new(12);
    world.run(3);
    world.idle(3_000);
    assert!(world.schedule().epochs().count() < 70);
    world.run(3);
    assert!(world.state.gateways().all(|gateway| gateway.standing == Standing::Active));
    assert!(published(&world).iter().all(|epoch| epoch.members.len() == 12));
}

#[test]
fn the_set_stays_as_it_is_while_the_chain_waits_and_changes_once_it_runs() {
    for (change, size_after) in [(Action::Leave, 9), (registration(10), 11)] {
        let mut world = World::new(10);
        fund(&mut world, 10, STAKE);
        world.run(10);
        world.idle(4);
        world.order(if change == Action::Leave { 9 } else { 10 }, change).unwrap();
        world.idle(100);
        assert!(published(&world).iter().all(|epoch| epoch.members.len() == 10));
        world.run(40);
        assert_eq!(newest_set(&world).len(), size_after);
    }
}

#[test]
fn no_leaver_goes_on_the_signatures_from_before_a_wait() {
    for wait in 36..52 {
        let mut world = World::new(10);
        world.run(10);
        // The dead have voted for this fragment, which is posted only after the wait.
        let unposted = world.extend(&[]);
        world.idle(4);
        world.order(9, Action::Leave).unwrap();
        world.idle(wait);
        world.post(&[unposted]).unwrap();
        world.down.extend(0..3);
        world.idle(2);
        world.restart();
        world.run(40);
        let has_quorum = |epoch: &Epoch| epoch.members.iter().filter(|member| member.id >= 3).count() >= epoch.quorum();
        assert!(published(&world).iter().all(has_quorum), "{wait}");
    }
}

fn every_set_has_a_quorum_up(world: &World) -> bool {
    let up = |epoch: &Epoch| epoch.members.iter().filter(|member| !world.down.contains(&member.id)).count();
    published(world).iter().all(|epoch| up(epoch) >= epoch.quorum())
}

/// Gateway 9 asks to leave, or a gateway 10 that never starts asks to enter.
fn ask(world: &mut World, leaves: bool) {
    if leaves {
        world.order(9, Action::Leave).unwrap();
    } else {
        join(world, 10);
        world.down.insert(10);
    }
}

#[test]
fn no_change_counts_the_dead_of_a_wait_that_began_before_an_upgrade_or_before_any_batch() {
    for (wait, leaves, ran) in (36..52).flat_map(|wait| [(wait, true, 0), (wait, true, 10), (wait, false, 10)]) {
        let mut world = World::new(10);
        world.seal = |entropy| Command::SealWithoutTrialDraw { entropy };
        world.run(ran);
        world.idle(1);
        let unposted = world.extend(&[]);
        world.idle(8);
        world.restart();
        world.seal = |entropy| Command::Seal { entropy };
        ask(&mut world, leaves);
        world.idle(wait);
        world.post(&[unposted]).unwrap();
        world.down.extend(0..3);
        world.run(40);
        assert!(every_set_has_a_quorum_up(&world), "{wait} {leaves} {ran}");
    }
}

#[test]
fn no_change_counts_those_that_died_just_before_it_was_asked_for() {
    for (ran, leaves) in (16..48).flat_map(|ran| [(ran, true), (ran, false)]) {
        let mut world = World::new(10);
        world.run(ran);
        world.down.extend(0..3);
        ask(&mut world, leaves);
        world.idle(1);
        world.restart();
        world.run(40);
        assert!(every_set_has_a_quorum_up(&world), "{ran} {leaves}");
    }
}

#[test]
fn a_leaver_that_has_missed_a_turn_stays_while_the_quorum_needs_it() {
    let mut world = World::new(10);
    world.down.insert(9);
    while world.state.gateway_of(&public(9)).unwrap().missed_turns == 0 || world.now.0 % 16 != 15 {
        world.run(1);
    }
    world.down = (0..3).collect();
    ask(&mut world, true);
    world.run(40);
    assert!(every_set_has_a_quorum_up(&world));
}

#[test]
fn a_swap_for_an_old_leaver_counts_nobody_who_died_before_the_joiner_asked() {
    let mut world = World::new(8);
    world.order(7, Action::Leave).unwrap();
    world.run(20);
    world.down.insert(7);
    while world.state.gateway_of(&public(7)).unwrap().missed_turns == 0 || world.now.0 % 16 != 15 {
        world.run(1);
    }
    world.down = [0, 1, 8].into();
    join(&mut world, 8);
    world.run(40);
    assert!(every_set_has_a_quorum_up(&world));
}

/// Up to their stop, the ledger sees just what it sees of newcomers that go on working.
#[test]
#[should_panic(expected = "a published set has no quorum")]
fn a_majority_that_shows_life_and_then_stops_leaves_a_quorum() {
    let mut world = World::new(8);
    (8..20).for_each(|n| join(&mut world, n));
    world.run(200);
    world.down.extend(8..20);
    assert!(every_set_has_a_quorum_up(&world), "a published set has no quorum");
}

#[test]
fn gateways_join_while_the_log_trails_the_ledgers_clock_steadily() {
    let mut world = World::new(10);
    join(&mut world, 10);
    world.now += 8;
    for _ in 0..80 {
        world.idle(1);
        world.now = world.now - 8;
        world.extend(&[]);
        world.now += 8;
        let newest = world.log[world.log.len() - 1].clone();
        world.post(&[newest]).unwrap();
    }
    assert!(newest_set(&world).contains(&10));
}

#[test]
fn the_seed_depends_on_the_ledgers_entropy_and_on_nothing_that_gateways_do() {
    let seed = |busy: bool, entropy: u8| {
        let mut world = World::new(8);
        if busy {
            world.run(5);
            join(&mut world, 8);
        }
        world.now = Slot(16);
        let Ok(Outcome::Sealed(sealed)) = world.apply(Command::Seal { entropy: Hash([entropy; 32]) }) else { panic!() };
        sealed.epochs[0].seed
    };
    assert_eq!(seed(false, 1), seed(true, 1));
    assert_ne!(seed(false, 1), seed(false, 2));
}

#[test]
fn a_dead_gateway_is_dropped_and_can_rejoin_while_slow_ones_stay() {
    // Gateways 9 to 11 are never among the fastest quorum, so only their turns as leader show them.
    let mut world = World::new(12);
    world.down.insert(3);
    world.run(100);
    assert_eq!(newest_set(&world), [0, 1, 2, 4, 5, 6, 7, 8, 9, 10, 11]);
    assert_eq!(standing(&world, 3), Standing::Absent);
    assert!(published(&world).iter().all(|epoch| epoch.members.len() >= 11));
    world.down.clear();
    world.order(3, Action::Rejoin).unwrap();
    world.run(70);
    assert_eq!((newest_set(&world).len(), standing(&world, 3)), (12, Standing::Active));
    assert_eq!(world.order(3, Action::Withdraw), Err(Rejection::Locked));
}

#[test]
fn the_set_never_falls_below_eight_and_a_joiner_relieves_the_absent() {
    let mut world = World::new(8);
    world.down.insert(0);
    world.order(1, Action::Leave).unwrap();
    world.run(80);
    assert_eq!((newest_set(&world).len(), standing(&world, 0)), (8, Standing::Absent));
    assert_eq!(world.order(1, Action::Withdraw), Err(Rejection::Locked));
    join(&mut world, 8);
    world.run(16);
    assert_eq!(newest_set(&world), [1, 2, 3, 4, 5, 6, 7, 8]);
}

#[test]
fn joiners_that_never_start_cannot_take_the_quorum_away() {
    let mut world = World::new(8);
    for n in 8..40 {
        join(&mut world, n);
        world.down.insert(n);
    }
    (0..8).for_each(|n| drop(world.order(n, Action::Leave).unwrap()));
    world.run(200);
    let epochs = published(&world);
    assert!(epochs.iter().any(|epoch| epoch.members.len() > 8));
    assert!(epochs.iter().all(|epoch| epoch.members.iter().filter(|member| member.id < 8).count() > epoch.quorum()));
}

#[test]
fn the_whole_set_can_be_replaced() {
    let mut world = World::new(8);
    (8..16).for_each(|n| join(&mut world, n));
    (0..8).for_each(|n| drop(world.order(n, Action::Leave).unwrap()));
    world.run(200);
    assert_eq!(newest_set(&world), Vec::from_iter(8..16));
}

#[test]
fn a_stake_unlocks_only_after_a_later_set_has_settled_and_proofs_have_had_time() {
    let mut world = World::new(9);
    world.order(8, Action::Leave).unwrap();
    world.run(23);
    world.idle(100);
    assert_eq!(world.state.gateway_of(&public(8)).unwrap().unlock_height, None);
    world.run(40);
    assert_eq!(world.order(8, Action::Withdraw), Err(Rejection::Locked));
    world.run(4);
    world.order(8, Action::Withdraw).unwrap();
    assert_eq!((world.state.balance(&public(8)), world.state.gateway_of(&public(8))), (STAKE, None));
    assert_eq!(world.order(8, registration(8)), Ok(Outcome::Done { gateway: Some(9) }));
}

#[test]
fn a_new_address_appears_in_the_next_epoch() {
    let mut world = World::new(8);
    world.order(2, Action::ChangeAddress { address: "[::1]:9".into(), api: "https://new.invalid".into() }).unwrap();
    world.run(16);
    assert_eq!(world.schedule().member(2).unwrap().address, "[::1]:9");
    assert_eq!(world.schedule().epoch(Slot(1)).unwrap().member(2).unwrap().address, "2.invalid:1");
}

#[test]
fn bad_registrations_are_refused() {
    let mut world = World::new(8);
    assert_eq!(world.order(8, registration(8)), Err(Rejection::NoAccount));
    fund(&mut world, 8, STAKE - 1);
    assert_eq!(world.order(8, registration(8)), Err(Rejection::Funds { have: STAKE - 1, need: STAKE }));
    assert_eq!(world.order(8, registration(3)), Err(Rejection::Taken("name".into())));
    assert_eq!(world.order(3, registration(8)), Err(Rejection::Taken("key".into())));
    assert_eq!(world.order(8, Action::Leave), Err(Rejection::NotRegistered));
    let mut register = |stake, [name, zone, address, api]: [&str; 4]| {
        let (name, zone, address, api) = (name.into(), zone.into(), address.into(), api.into());
        world.order(8, Action::Register { stake, name, zone, address, api })
    };
    let good = ["a", "z", "h.invalid:1", "http://h.invalid"];
    assert_eq!(register(1, good), Err(Rejection::SmallStake { least: STAKE }));
    let long = "x".repeat(300);
    let bad = [(0, ""), (0, "a\nb"), (0, &long), (1, "<b>"), (2, "h"), (2, "h:0"), (2, ":1"), (2, "a b:1"), (3, "h")];
    for (field, text) in bad {
        let mut fields = good;
        fields[field] = text;
        assert!(matches!(register(STAKE, fields), Err(Rejection::Invalid(_))), "{text:?}");
    }
}

#[test]
fn a_weak_key_can_neither_sign_nor_be_paid() {
    let (mut world, mut neutral) = (World::new(8), [0; 32]);
    neutral[0] = 1;
    let Request::Order(mut forged) = world.sign_order(8, registration(8)) else { panic!() };
    (forged.order.signer, forged.signature.0) = (PublicKey(neutral), [0; 64]);
    forged.signature.0[0] = 1;
    assert!(matches!(world.request(Request::Order(forged)), Err(Rejection::Invalid(_))));
    assert!(world.order(TREASURY, Action::Transfer { to: PublicKey(neutral), amount: STAKE }).is_err());
}

#[test]
fn an_order_runs_once_even_after_its_account_was_emptied_and_forgotten() {
    let mut world = World::new(8);
    fund(&mut world, 50, STAKE);
    let order = world.sign_order(50, Action::Transfer { to: public(51), amount: STAKE });
    for _ in 0..2 {
        assert_eq!(world.request(order.clone()), Ok(Outcome::Done { gateway: None }));
    }
    world.idle(2);
    assert_eq!(world.state.account(&public(50)), None);
    fund(&mut world, 50, STAKE);
    assert!(matches!(world.request(order), Err(Rejection::WrongNonce { .. })));
    assert_eq!(world.state.balance(&public(51)), STAKE);

    let dust = Action::Transfer { to: public(52), amount: 1 };
    assert_eq!(world.order(50, dust), Err(Rejection::Dust { least: 100_000 }));
    let elsewhere = Request::order(&World::new(9).chain, &key(0), 0, Action::Leave);
    assert_eq!(world.request(elsewhere), Err(Invalid::Signature.into()));
}

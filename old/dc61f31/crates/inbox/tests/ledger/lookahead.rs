//! What a long lookahead delays.

use tidewater_inbox::{Action, Standing, State};
use tidewater_rules::{Genesis, SLOT_MS};

use crate::{
    membership::join,
    slashing::Lie,
    world::{World, public},
};

/// With the default settings otherwise, and past the slots in which the genesis's epoch is the only one.
fn running(version: u32, gateways: u32, lookahead_slots: u64) -> World {
    let small = World::new(gateways);
    let Genesis { name, time_ms, ledger, gateways, balances, .. } = small.state.genesis().clone();
    let genesis = Genesis { version, lookahead_slots, balances, ..Genesis::new(&name, time_ms, ledger, gateways) };
    let mut world = World { chain: genesis.chain(), state: State::new(genesis), ..small };
    world.run(80);
    world
}

fn slots_until(mut world: World, is_done: impl Fn(&World) -> bool) -> u64 {
    let start = world.now;
    while !is_done(&world) {
        world.run(1);
    }
    world.now - start
}

#[test]
fn from_version_5_a_long_lookahead_does_not_put_off_noticing_an_absence() {
    let absent_after = |version, lookahead_slots| {
        let mut world = running(version, 12, lookahead_slots);
        world.down.insert(0);
        slots_until(world, |world| world.state.gateway_of(&public(0)).unwrap().standing == Standing::Absent)
    };
    assert!((300..340).contains(&absent_after(5, 400)));
    assert!(absent_after(4, 400) > 800, "stored batches keep their meaning");
}

/// `cargo test -p tidewater-inbox --test ledger lookahead -- --ignored --nocapture`
#[test]
#[ignore = "it prints the figures of journal/lookahead.md"]
fn minutes_that_each_change_of_the_set_takes() {
    let is_seated = |world: &World, id| world.schedule().epoch(world.now).unwrap().member(id).is_some();
    for lookahead_slots in [150, 450, 1_800] {
        let world = running(crate::GENESIS_VERSION, 64, lookahead_slots);
        let [mut joining, mut leaving, mut dying] = [(); 3].map(|()| world.clone());
        join(&mut joining, 64);
        leaving.order(0, Action::Leave).unwrap();
        dying.down.insert(0);
        let lie = Lie::in_world(world.clone(), 1, 1).exposed();
        let rows = [
            ("the schedule lasts", world.schedule().end_slot() - world.now),
            ("a newcomer is seated", slots_until(joining, |world| is_seated(world, 64))),
            ("a leaver is unseated", slots_until(leaving.clone(), |world| !is_seated(world, 0))),
            ("it can withdraw", slots_until(leaving, |world| world.clone().order(0, Action::Withdraw).is_ok())),
            ("a liar is unseated", slots_until(lie.world, |world| !is_seated(world, lie.liar))),
            ("a dead gateway is unseated", slots_until(dying, |world| !is_seated(world, 0))),
        ];
        for (what, slots) in rows {
            println!("lookahead {lookahead_slots}: {what}: {:.1}", (slots * SLOT_MS) as f64 / 60e3);
        }
    }
}

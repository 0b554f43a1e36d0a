use tidewater_inbox::{Action, Answer, Command, Item, MAX_ANSWER_ITEMS, Order, Query, State};
use tidewater_rules::{Hash, PublicKey, Slot};

use crate::{
    membership::join,
    slashing::Lie,
    world::{STAKE, TREASURY, World, public},
};

#[test]
fn answers_prove_presence_and_absence_and_cannot_be_altered() {
    let world = Lie::new(1, 1).exposed().world;
    let (block, ask) = (world.state.block().unwrap(), |query| world.state.answer(query).unwrap());
    let overview = ask(&Query::OVERVIEW).verify(&Query::OVERVIEW, block).unwrap();
    assert_eq!((overview.totals, overview.gateways.len()), (Some(world.state.totals()), 9));
    assert_eq!((overview.slashings.len(), overview.accounts.len(), overview.next), (1, 0, None));
    let (rich, nobody) = (Query::account(public(TREASURY)), Query::account(public(77)));
    assert_eq!(ask(&rich).verify(&rich, block).unwrap().accounts[0].balance, 100 * STAKE);
    assert_eq!(ask(&nobody).verify(&nobody, block).unwrap().accounts, []);
    assert_eq!(ask(&Query::CLAIMS).verify(&Query::CLAIMS, block).unwrap().claims, []);

    let mut altered = ask(&rich);
    let Item::Account(account) = &mut altered.items[0] else { panic!() };
    account.balance += 1;
    assert!(altered.verify(&rich, block).is_err());
    assert!(ask(&rich).verify(&rich, &world.blocks[0].block).is_err());
    assert!(ask(&Query::GATEWAYS).verify(&rich, block).is_err());
    assert!(ask(&rich).verify(&Query::SLASHINGS, block).is_err());
    assert!(Answer { items: Vec::new(), ..ask(&rich) }.verify(&rich, block).is_err());
}

#[test]
fn pages_give_every_account_once() {
    let mut world = World::new(8);
    for nonce in 0..2 * MAX_ANSWER_ITEMS as u64 {
        let action = Action::Transfer { to: PublicKey(Hash::of(&nonce.to_le_bytes()).0), amount: 100_000 };
        world.state.apply(Command::Order(Order { signer: public(TREASURY), nonce, action }), 0).unwrap();
    }
    world.idle(2);
    let (mut next, mut balances) = (Some(Query::ACCOUNTS), Vec::new());
    while let Some(query) = next {
        let page = world.state.answer(&query).unwrap().verify(&query, world.state.block().unwrap()).unwrap();
        balances.extend(page.accounts.iter().map(|account| account.balance));
        next = page.next;
    }
    assert_eq!((balances.len(), balances.iter().sum()), (2 * MAX_ANSWER_ITEMS + 9, 100 * STAKE));
}

#[test]
fn stored_commands_keep_the_tags_that_releases_gave_them() {
    let entropy = Hash::ZERO;
    let tagged = [
        (0, Command::EndBlockOfFirstRelease { entropy }),
        (4, Command::ClaimsRaisingUnpaid(Vec::new())),
        (5, Command::EndBlockWithoutTrialDraw { entropy }),
        (8, Command::Claims(Vec::new())),
        (12, Command::EndBlock { entropy }),
        (16, Command::GatewayClaims { gateway: 0, losses: Vec::new() }),
    ];
    for (tag, command) in tagged {
        let bytes = borsh::to_vec(&command).unwrap();
        assert_eq!((bytes[0], borsh::from_slice(&bytes).ok()), (tag, Some(command)));
    }
    for tag in [7, 10, 11] {
        assert!(borsh::from_slice::<Command>(&[&[tag][..], &entropy.0].concat()).is_err());
    }
}

#[test]
fn a_replica_restored_from_a_snapshot_seals_the_same_blocks() {
    let mut lie = Lie::new(1, 1).exposed();
    lie.claim(&lie.claims(true));
    join(&mut lie.world, 9);
    let mut worlds = [lie.world.clone(), lie.world];
    for round in 0..3 {
        let snapshot = borsh::to_vec(&worlds[1].state).unwrap();
        worlds[1].state = borsh::from_slice(&snapshot).unwrap();
        assert_eq!(worlds[0].state.answer(&Query::OVERVIEW), worlds[1].state.answer(&Query::OVERVIEW));
        assert!(borsh::from_slice::<State>(&[&[9], &snapshot[1..]].concat()).is_err());
        for world in &mut worlds {
            world.run(20);
            world.now += round * 3_000;
        }
        assert_eq!(worlds[0].blocks, worlds[1].blocks);
        assert_eq!(borsh::to_vec(&worlds[0].state).unwrap(), borsh::to_vec(&worlds[1].state).unwrap());
    }
    assert!(worlds[1].schedule().epoch(Slot(1)).is_err(), "old epochs are forgotten");
}

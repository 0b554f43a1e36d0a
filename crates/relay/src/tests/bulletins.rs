//! The ledger's news.

use std::sync::Arc;

use tidewater_inbox::{Command, Outcome, Query, Request, State};
use tidewater_rules::{Header, LedgerSigned, LedgerStatement, Offence, Replica, SignedHeader};

use super::*;
use crate::Bulletin;

const BLOCK_MS: u64 = 12_000;

fn genesis() -> Genesis {
    let ledger = vec![Replica { name: "ledger".into(), key: key(99).public(), address: ADDRESS.to_string() }];
    Genesis { ledger, ..schedule().genesis().clone() }
}

fn sign<T: LedgerStatement>(value: T, signer: u32) -> Arc<LedgerSigned<T>> {
    Arc::new(LedgerSigned { signatures: vec![(0, value.sign(&genesis().chain(), &key(signer)))], value })
}

/// The first eight blocks' bulletins. The fourth block slashes a gateway, and the sixth publishes an epoch.
fn bulletins() -> Vec<Bulletin> {
    let (schedule, mut state) = (Schedule::new(genesis()), State::new(genesis()));
    let (mut blocks, mut epochs) = (Vec::new(), Vec::new());
    let bulletin = |height: u64| {
        if height == 4 {
            let (chain, liar) = (schedule.chain(), key(schedule.duty(Slot(1)).unwrap().leader));
            let header = |count| {
                SignedHeader::sign(chain, &liar, Header { slot: Slot(1), sequence: 1, count, ..Header::genesis(chain) })
            };
            let offence = Arc::new(Offence::ConflictingHeaders(header(1), header(2)));
            let report = Request::Report { offence, reporter: key(200).public() }.check(&schedule).unwrap();
            state.apply(report, height * BLOCK_MS).unwrap();
        }
        let Ok(Outcome::Sealed(sealed)) = state.apply(Command::EndBlock { entropy: Hash::ZERO }, height * BLOCK_MS)
        else {
            panic!("a block is due");
        };
        blocks.push(sign(sealed.block, 99));
        epochs.extend(sealed.epochs.into_iter().map(|epoch| sign(epoch, 99)));
        Bulletin { blocks: blocks.clone(), epochs: epochs.clone(), slashings: state.answer(&Query::SLASHINGS).unwrap() }
    };
    (1..=8).map(bulletin).collect()
}

/// Returns who is sent the bulletin in turn, and whether the node itself is given it.
fn give(bench: &mut Bench, from: PublicKey, bulletin: &Bulletin) -> (Vec<PublicKey>, bool) {
    let message = Message::Bulletin(Arc::new(bulletin.clone()));
    let seen = bench.tell(from, message.clone());
    (seen.sent.into_iter().filter(|(_, sent)| *sent == message).map(|(to, _)| to).collect(), seen.bulletins == 1)
}

fn follower() -> (Bench, Vec<PublicKey>) {
    Bench::follower_within(Schedule::new(genesis()))
}

#[test]
fn a_follower_takes_each_bulletin_once_and_passes_it_on_but_takes_none_from_a_stranger() {
    let ((mut bench, parents), child) = (follower(), key(101).public());
    bench.tell(child, join(home_stripe(&key(100).public()), Part::Leaf));
    for bulletin in bulletins() {
        assert_eq!(give(&mut bench, key(200).public(), &bulletin), (vec![], false));
        assert_eq!(give(&mut bench, parents[0], &bulletin), (vec![child], true));
        assert_eq!(give(&mut bench, parents[1], &bulletin), (vec![], false));
    }
    assert_eq!(bench.relay.stats().junk, 0);
}

#[test]
fn a_parent_that_forges_or_hides_anything_is_dropped() {
    let all = bulletins();
    let true_one = &all[7];
    assert_eq!((true_one.slashed().unwrap().len(), all[2].slashed().unwrap().len(), true_one.epochs.len()), (1, 0, 1));
    let lies: [&dyn Fn(&mut Bulletin); 8] = [
        &|it| it.slashings = tidewater_inbox::Answer { height: 8, ..all[2].slashings.clone() },
        &|it| it.slashings.items.retain(|item| !matches!(item, tidewater_inbox::Item::Slashing(_))),
        &|it| it.slashings.height = 9,
        &|it| it.epochs.clear(),
        &|it| it.epochs[0] = sign(it.epochs[0].value.clone(), 200),
        &|it| it.blocks[7] = sign(it.blocks[7].value, 200),
        &|it| drop(it.blocks.remove(3)),
        &|it| it.blocks.clear(),
    ];
    for (n, lie) in lies.into_iter().enumerate() {
        let ((mut bench, parents), mut false_one) = (follower(), true_one.clone());
        lie(&mut false_one);
        assert!(
            !give(&mut bench, parents[0], &false_one).1 && !bench.relay.parents().any(|key| key == parents[0]),
            "{n}"
        );
        assert!(give(&mut bench, parents[1], true_one).1);
    }
}

#[test]
fn a_follower_whose_parents_hold_a_bulletin_back_gets_it_from_a_gateway_within_seconds() {
    let ((mut bench, parents), all) = (follower(), bulletins());
    give(&mut bench, parents[0], &all[0]);
    let mut asked_early = 0;
    for tenths in 0..BLOCK_MS / 100 + 50 {
        (0..)
            .zip(&parents)
            .for_each(|(stripe, key)| drop(bench.tell(*key, Message::Accept { stripe, path: Vec::new() })));
        for (to, message) in bench.wait(100).sent {
            match message {
                Message::Hello { .. } if !parents.contains(&to) => {
                    _ = bench.tell(to, Message::Peers { contacts: Vec::new() })
                }
                Message::WantBulletin { above: 1 } if tenths < BLOCK_MS / 100 => asked_early += 1,
                Message::WantBulletin { above: 1 } if !parents.contains(&to) => {
                    return assert!(give(&mut bench, to, &all[1]).1 && asked_early <= 1);
                }
                _ => {}
            }
        }
    }
    panic!("it has asked only its parents");
}

#[test]
fn a_node_answers_only_so_many_requests_and_only_with_news() {
    let mut bench = Bench::within(0, Schedule::new(genesis()));
    bench.relay.announce(Arc::new(bulletins().remove(1)));
    let mut answers = |above| {
        (0..500).map(|n| bench.tell(key(1_000 + n).public(), Message::WantBulletin { above }).sent.len()).sum::<usize>()
    };
    assert_eq!([2, 1].map(&mut answers), [0, 50]);
}

//! Many liars that are no witnesses armed slot 1, and deny that to the opening of slot 2. When may a witness build on that opening?
//!
//! The honest gateways that armed slot 1 come first, with its signers first among them, and go unheard. Then come the liars, and
//! then those that did not arm it. Either slot's votes may reach the ledger, in either order, and witnesses may hold any copy of its list.

use rayon::prelude::*;
use tidewater_inbox::{Command, Rejection, StallRequest, State};
use tidewater_rules::{
    ArmVote, ArmedSlots, Basis, Bench, Board, GatewayId, Genesis, MAX_GATEWAYS, MAX_LISTED_SLOTS, MIN_GATEWAYS, Narrow,
    Opening, Post, Seal, Slot, Verify, WIDE_RULES, encode,
};

use crate::{Cluster, child, opening, reports};

/// How the opening of slot 2 does without the signers of slot 1.
#[derive(Clone, Copy, Debug)]
enum Way {
    CleanHandoff,
    Unarmed,
    /// It hears the witnesses that did not sign, and takes signers for benched.
    Benched,
}

const WAYS: [Way; 3] = [Way::CleanHandoff, Way::Unarmed, Way::Benched];

impl Cluster {
    fn quorums(&self) -> (usize, usize) {
        let epoch = self.schedule.epoch(Slot(1)).unwrap();
        (epoch.quorum(), epoch.wide_quorum(self.schedule.genesis()))
    }

    fn after_genesis(&self, slot: u64, voters: &[GatewayId]) -> Opening {
        let votes = Vec::from_iter(voters.iter().map(|id| (*id, Slot(0))));
        opening(Slot(slot), &votes, Basis::Closing(self.genesis().header.header))
    }

    /// The list after each of these posts, as the ledger takes them, and before the first.
    fn lists(&self, posts: &[&[ArmVote]]) -> Vec<ArmedSlots> {
        let mut lists = vec![ArmedSlots::default()];
        for votes in posts.iter().filter(|votes| Post::Armed(votes.to_vec()).verify(&self.schedule).is_ok()) {
            let mut list = lists.last().unwrap().clone();
            list.add(votes, &self.schedule);
            lists.push(list);
        }
        lists
    }

    /// A witness's verdict on an opening of slot 2, if that is valid.
    fn judge(&self, list: &ArmedSlots, opening: &Opening) -> Option<Result<(), Narrow>> {
        let parent = opening.parent(Slot(2), &self.schedule).ok()?;
        Some(list.allows(opening, Slot(2), parent, &self.schedule))
    }

    fn saves(&self, list: &ArmedSlots, votes: &[ArmVote]) -> bool {
        list.signers(votes[0].slot, votes, &self.schedule).unwrap().len() >= self.duty.rule.receipts
    }

    fn sealed_by(&self, signers: &[GatewayId], seal: impl Fn(GatewayId) -> Seal) -> Opening {
        let basis = self.takeover(signers.iter().map(|id| seal(*id)).collect());
        Opening { basis, ..self.after_genesis(2, signers) }
    }

    fn hiding(&self, way: Way, deniers: &[GatewayId]) -> Opening {
        let bench = Bench::of(&self.duty, |id| self.duty.witnesses[..self.duty.rule.spare()].contains(&id)).unwrap();
        match way {
            Way::CleanHandoff => self.after_genesis(2, deniers),
            Way::Unarmed => self.sealed_by(deniers, |id| Seal { armed: Vec::new(), ..self.seal(id) }),
            Way::Benched => {
                self.sealed_by(deniers, |id| Seal { benched: Some(vec![(Slot(1), bench)]), ..self.seal(id) })
            }
        }
    }

    /// Whether both slots can save, if so many voted for the first.
    fn is_hidden(&self, way: Way, voters: usize, liars: usize) -> bool {
        let mut order = self.order.clone();
        order[self.duty.rule.receipts..].rotate_left(self.duty.rule.spare());
        let (first, second) = (self.after_genesis(1, &order[..voters]), self.hiding(way, &order[voters - liars..]));
        let posts = [[&first.votes[..], &second.votes], [&second.votes, &first.votes]];
        posts.iter().map(|posts| self.lists(posts)).any(|lists| {
            lists.iter().any(|list| self.saves(list, &first.votes))
                && lists.iter().any(|list| self.judge(list, &second) == Some(Ok(())))
        })
    }

    /// The fewest liars without a seat that hide slot 1, if it has one of these numbers of votes.
    fn liars_needed(&self, way: Way, voters: impl Iterator<Item = usize>) -> Option<usize> {
        let fewest = |voters: usize| {
            let unseated = voters.min(self.order.len() - self.duty.rule.spare()) - self.duty.rule.receipts;
            let liars = Vec::from_iter(0..=unseated);
            liars.get(liars.partition_point(|liars| !self.is_hidden(way, voters, *liars))).copied()
        };
        voters.filter_map(fewest).min()
    }
}

/// No rule does better while two thirds go on without the ledger, and a quorum with it.
#[test]
fn liars_that_are_no_witnesses_hide_no_slot() {
    for (rules, liars) in [(WIDE_RULES - 1, 4), (WIDE_RULES, 13)] {
        let cluster = Cluster::new(rules, 64);
        for way in WAYS {
            assert_eq!(cluster.liars_needed(way, 34..=64), Some(liars), "{way:?} under version {rules}");
        }
    }
}

#[test]
fn four_are_too_few_in_a_set_of_any_size_and_a_lost_zone_leaves_a_wide_quorum() {
    (MIN_GATEWAYS..=MAX_GATEWAYS).into_par_iter().for_each(|size| {
        let cluster = Cluster::new(WIDE_RULES, size);
        let (quorum, wide) = cluster.quorums();
        assert!(wide == quorum || wide <= size - size.div_ceil(4), "{size}");
        for way in WAYS {
            let liars = cluster.liars_needed(way, [quorum, quorum.max(wide - 1), wide].into_iter());
            assert!(liars.is_none_or(|liars| liars == quorum + wide - size && liars > 4), "{size}, {way:?}: {liars:?}");
            assert!(liars.is_some() == (quorum + wide - size <= wide - cluster.duty.rule.receipts), "{size}, {way:?}");
        }
    });
}

/// So it turns no crash into a wait, and a leader gains nothing by having its slot listed and vanishing.
#[test]
fn with_three_liars_the_list_stands_in_the_way_of_no_valid_opening() {
    for cluster in [14, 16, 22, 40].map(|size| Cluster::new(WIDE_RULES, size)) {
        let (order, mut judged) = (&cluster.order, 0);
        let splits = (0..=order.len()).flat_map(|admitting| (0..=4).map(move |suspects| (admitting, suspects)));
        for (admitting, suspects) in splits {
            let bench = Bench::of(&cluster.duty, |id| cluster.duty.witnesses[..suspects].contains(&id));
            let vote_of = |id: GatewayId, admitting: usize| bench.filter(|_| !order[..admitting].contains(&id));
            let mut votes = cluster.after_genesis(1, order).votes;
            votes.iter_mut().for_each(|vote| vote.benched = vote_of(vote.signer, admitting));
            for unheard in 0..=order.len() - cluster.quorums().0 {
                let second = cluster.sealed_by(&order[unheard..], |id| Seal {
                    benched: vote_of(id, admitting.saturating_sub(3)).map(|bench| vec![(Slot(1), bench)]),
                    ..cluster.seal(id)
                });
                let verdict = cluster.judge(cluster.lists(&[&votes, &second.votes]).last().unwrap(), &second);
                assert!(matches!(verdict, None | Some(Ok(()))), "{:?}", (order.len(), admitting, suspects, unheard));
                judged += usize::from(verdict.is_some());
            }
        }
        assert!(judged > 100);
    }
}

#[test]
fn a_bare_quorum_passes_an_unarmed_slot_once_the_ledger_has_its_votes_and_two_thirds_at_once() {
    let cluster = Cluster::new(WIDE_RULES, 64);
    for (way, up) in [Way::CleanHandoff, Way::Unarmed].into_iter().flat_map(|way| [34, 42, 43].map(|up| (way, up))) {
        let second = cluster.hiding(way, &cluster.order[64 - up..]);
        let goes_on = |list| cluster.judge(list, &second) == Some(Ok(())) && cluster.saves(list, &second.votes);
        let lists = cluster.lists(&[&second.votes]);
        assert_eq!(Vec::from_iter(lists.iter().map(goes_on)), [up == 43, true], "{way:?}, {up}");
    }
}

/// The walk takes the slot for unarmed, so it never looks at their reports.
#[test]
fn the_seals_of_holders_do_not_help_to_hide_their_slot() {
    let cluster = Cluster::new(WIDE_RULES, 64);
    let (saved, voters) = (child(&cluster.genesis().header, Slot(1), 0), &cluster.order[..34]);
    let second = cluster.sealed_by(&cluster.order, |id| match cluster.order.iter().position(|other| *other == id) {
        Some(..7) => Seal { reports: reports(&[saved]), ..cluster.seal(id) },
        Some(..30) => cluster.seal(id),
        _ => Seal { armed: Vec::new(), ..cluster.seal(id) },
    });
    let lists = cluster.lists(&[&cluster.after_genesis(1, voters).votes, &second.votes]);
    let verdicts = Vec::from_iter(lists.iter().map(|list| cluster.judge(list, &second).unwrap().unwrap_err()));
    assert_eq!(verdicts, [Narrow::Unlisted, Narrow::Unlisted, Narrow::Hides(Slot(1))]);
}

#[test]
fn a_slot_that_the_list_has_forgotten_counts_as_listed_and_stays_closed() {
    let cluster = Cluster::new(WIDE_RULES, 64);
    let (first, second) =
        (cluster.after_genesis(1, &cluster.order), cluster.hiding(Way::Unarmed, &cluster.order[30..]));
    let mut list = ArmedSlots::default();
    list.forget_before(Slot(2));
    assert!(!list.add(&first.votes, &cluster.schedule) && list.add(&second.votes, &cluster.schedule));
    assert_eq!(cluster.judge(&list, &second), Some(Err(Narrow::Unlisted)));
}

#[test]
fn a_sign_off_passes_a_listed_slot() {
    let cluster = Cluster::new(WIDE_RULES, 64);
    let first = cluster.after_genesis(1, &cluster.order);
    let second = cluster.sealed_by(&cluster.order[30..], |id| Seal { signed_off_below: Slot(2), ..cluster.seal(id) });
    assert_eq!(cluster.judge(&cluster.lists(&[&first.votes, &second.votes])[2], &second), Some(Ok(())));
}

#[test]
fn the_list_takes_only_a_quorums_votes_for_one_slot_and_is_bounded() {
    let mut cluster = Cluster::new(WIDE_RULES, 14);
    let votes = cluster.after_genesis(1, &cluster.order[..9]).votes;
    let is_taken = |votes: &[ArmVote]| cluster.lists(&[votes]).len() == 2;
    let with_last = |last: ArmVote| [&votes[..8], &[last]].concat();
    assert!(is_taken(&votes) && !is_taken(&[]) && !is_taken(&votes[..8]));
    assert!(!is_taken(&with_last(votes[7])) && !is_taken(&with_last(ArmVote { slot: Slot(2), ..votes[8] })));

    let (mut list, end) = (ArmedSlots::default(), MAX_LISTED_SLOTS as u64 + 10);
    let second = cluster.schedule.epoch(Slot(2)).unwrap().clone();
    cluster.schedule.insert(tidewater_rules::Epoch { number: 2, first_slot: Slot(4), end_slot: Slot(end), ..second });
    for slot in 1..end {
        assert!(list.add(&cluster.after_genesis(slot, &cluster.order).votes, &cluster.schedule));
    }
    assert_eq!((list.slots().count(), list.slots().next()), (MAX_LISTED_SLOTS, Some(Slot(10))));
}

#[test]
fn the_list_outlasts_a_snapshot_of_the_ledger() {
    let cluster = Cluster::new(WIDE_RULES, 14);
    let post = || Command::Stall(StallRequest::Post(Post::Armed(cluster.after_genesis(1, &cluster.order).votes)));
    let mut state = State::new(Genesis { lookahead_slots: 150, ..cluster.schedule.genesis().clone() });
    state.apply(post(), 0).unwrap();
    let mut restored: State = borsh::from_slice(&encode(&state)).unwrap();
    let board: Board = borsh::from_slice(&encode(&restored.board(Some(0)).unwrap())).unwrap();
    assert!(board.armed.unwrap().reaches(Slot(1)));
    assert_eq!(restored.apply(post(), 0), Err(Rejection::NothingNew));
}

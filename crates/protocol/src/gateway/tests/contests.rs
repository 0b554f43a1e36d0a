//! Which seals a successor opens with, when the last leader has signed two branches.

use tidewater_rules::{Report, Seal, SignedSeal, walk::walk};

use super::*;

/// Seven witnesses of ten gateways. The last of them has not sealed, and whoever holds neither branch has no report.
#[test]
fn a_branch_that_cannot_have_been_saved_gives_way_to_a_shorter_one_that_can() {
    let rig = Rig::among(10);
    let (schedule, floor) = (&rig.base.ctx.schedule, rig.base.chain.held.clone());
    let short = *rig.saved(&floor.header, &rig.transactions(1, 0)).0.header();
    let fork = *rig.saved(&floor.header, &[]).0.header();
    let long = *rig.saved(&fork, &[]).0.header();
    let witnesses = schedule.duty(Slot(1)).unwrap().witnesses;
    for (hold_short, hold_long, parent, may_change) in [
        (4, 1, short, false),
        (2, 1, short, false),
        // With two liars and the missing witness, either can have been saved.
        (4, 2, long, true),
        (3, 2, long, false),
        (1, 1, long, false),
    ] {
        let seal = |signer| {
            let report = match witnesses.iter().position(|id| *id == signer) {
                Some(place) if place < hold_short => Some(Report { ancestors: Vec::new(), tip: short }),
                Some(place) if place < hold_short + hold_long => {
                    Some(Report { ancestors: vec![fork.header], tip: long })
                }
                _ => None,
            };
            let (armed, reports) = (vec![Slot(1)], Vec::from_iter(report));
            let seal = Seal { armed, reports, ..Seal::blank(Slot(2), signer, floor.clone()) };
            Arc::new(SignedSeal { seal, signature: Signature([0; 64]) })
        };
        let seals: Vec<_> = (0..10).filter(|id| *id != witnesses[6]).map(seal).collect();
        let chosen = contest::choose(schedule, Slot(2), &floor.header, &seals);
        let chosen = contest::plain(&chosen);
        let found = walk(schedule, Slot(2), &floor.header, &chosen).unwrap().parent;
        let loser = contest::Loser::find(schedule, &floor.header, &chosen, &found);
        let can_win = loser.is_some_and(|loser| loser.can_win(|id| *id == witnesses[6]));
        assert_eq!((found, can_win), (parent.id(), may_change), "{hold_short} against {hold_long}");
    }
}

//! Test vectors of openings that do and do not lead to their fragments' parents.

use std::sync::Arc;

use serde_json::json;
use tidewater_rules::*;

use crate::{
    vectors::pin,
    world::{World, gateway_key, genesis},
};

const OPENED: Slot = Slot(3);

/// Each opening comes on the parent that it leads to, if any, and two come on another too. No signature inside it counts, so floors have none.
#[test]
fn proofs_of_false_openings() {
    // With ten gateways, a quorum of seven can have too few of the seven witnesses.
    let world = World::of(Genesis { version: 8, gateways: genesis().gateways[..10].to_vec(), ..genesis() });
    let (schedule, chain) = (world.schedule(), &world.chain);
    let first = *world.save(&[]).0.header();
    let child = |parent: &Header, count| *world.fragment(parent, Slot(1), &world.transactions(count, 0)).header();
    let (one, rival) = (child(&first, 1), child(&first, 2));
    let (above_rival, closing) = (child(&rival, 0), Header { closing: true, ..*first });
    let (duty, leader) = (*schedule.duty(Slot(1)).unwrap(), schedule.duty(OPENED).unwrap().leader);
    let floor = Arc::new(Certificate { kind: VoteKind::Receipt, header: first, signatures: Vec::new() });

    let arm = |id, previous, benched| ArmVote::benching(chain, &gateway_key(id), id, OPENED, Slot(previous), benched);
    let votes = |count, previous, benched| Vec::from_iter((0..count).map(|id| arm(id, previous, benched)));
    let handoff = |votes| Opening::new(votes, Basis::Closing(closing));
    // `edit` gets each seal with its signer's place among the witnesses of slot 1.
    let takeover = |edit: &dyn Fn(Seal, Option<usize>) -> Option<Seal>| {
        let seal = |id| {
            let seal = Seal { armed: vec![Slot(1)], ..Seal::blank(OPENED, id, floor.clone()) };
            Some(Arc::new(edit(seal, duty.witnesses.iter().position(|it| *it == id))?.sign(chain, &gateway_key(id))))
        };
        Opening::new(
            votes(7, 1, None),
            Basis::Takeover { floor: floor.clone(), seals: (0..10).filter_map(seal).collect() },
        )
    };
    let report =
        |ancestors: &[SignedHeader], tip| vec![Report { ancestors: ancestors.iter().map(|it| **it).collect(), tip }];
    let holding = |holders| {
        takeover(&|seal, place| {
            let reports = match place {
                Some(place) if place < holders => report(&[], one),
                Some(_) => report(&[rival], above_rival),
                None => Vec::new(),
            };
            Some(Seal { reports, ..seal })
        })
    };
    let too_few = duty.rule.witnesses - duty.rule.seals + 1;
    let is_heard = |place: Option<usize>| place.is_none_or(|place| place >= too_few);
    let benching = |seal, place| {
        let benched = Bench::of(&duty, |id| id == duty.witnesses[0]).map(|bench| vec![(Slot(1), bench)]);
        is_heard(place).then_some(Seal { benched, ..seal })
    };
    let signing_off = |seal: Seal, _| {
        let passed_on = if seal.signer == leader { report(&[], rival) } else { Vec::new() };
        Some(Seal { covers_from: Slot(2), signed_off_below: Slot(2), passed_on, ..seal })
    };
    let openings = [
        ("a clean handoff", handoff(votes(7, 1, None)), Some(closing)),
        ("a handoff with too few votes", handoff(votes(6, 1, None)), None),
        ("a handoff whose votes name a later slot", handoff(votes(7, 2, None)), None),
        ("a handoff that admits no witness", handoff(votes(7, 1, Bench::of(&duty, |_| true))), None),
        ("a takeover with the longer branch", holding(duty.rule.seals - 1), Some(*above_rival)),
        ("a takeover whose shorter branch can have no saved rival", holding(duty.rule.seals), Some(*one)),
        ("a takeover with too few witnesses", takeover(&|seal, place| is_heard(place).then_some(seal)), None),
        ("the same with one of those benched", takeover(&benching), Some(*first)),
        ("a sign-off that passes a tail on", takeover(&signing_off), Some(*rival)),
    ];
    let (mut valid, mut invalid) = (Vec::new(), Vec::new());
    for (name, opening, parent) in openings {
        let on = |parent: &Header| {
            let opened = Some((OPENED, opening.clone()));
            *Fragment::sign(chain, &gateway_key(leader), parent, opened, Entries::default(), false).header()
        };
        let proof = |header| Offence::FalseOpening { header, opening: Box::new(opening.clone()) };
        let (proof, is_false) = (proof(on(&parent.unwrap_or(closing))), parent.is_none());
        assert_eq!(
            (proof.verify(&schedule).is_ok(), opening.parent(OPENED, &schedule).is_err()),
            (is_false, is_false),
            "{name}"
        );
        let cases = if is_false { &mut valid } else { &mut invalid };
        cases.push(json!({ "name": name, "offence": proof, "offender": leader }));
        if name == "a clean handoff" || name == "a takeover with the longer branch" {
            let proof = Offence::FalseOpening { header: on(&one), opening: Box::new(opening) };
            assert_eq!(proof.verify(&schedule).and(proof.offender(&schedule)), Ok(leader), "{name}");
            valid.push(json!({ "name": format!("{name}, on another parent"), "offence": proof, "offender": leader }));
        }
    }
    pin("openings.json", json!({ "genesis": schedule.genesis(), "valid": valid, "invalid": invalid }));
}

//! What a gateway keeps of the fragments that the final log passes over.

use tidewater_rules::{Backing, Record, Report, Seal, Verify};

use super::*;
use crate::Dropped;

/// What a gateway seals, given the seal of one that holds nothing, and the fragments of slot 1.
type Shape = fn(Seal, &[Arc<Fragment>]) -> Option<Seal>;

/// Slot 1 has an empty opening and four fragments with an entry. The gateway has witnessed all but the last, and knows receipts
/// for the one at `saved`. Then a takeover that goes round them all becomes final, on the seals that `shape` gives.
fn outputs_after(saved: Option<usize>, shape: Shape) -> (Rig, Vec<Output>) {
    let mut rig = Rig::voting();
    let (genesis, entries, mut lost) =
        (rig.base.chain.held().clone(), rig.transactions(4, 0), Vec::<Arc<Fragment>>::new());
    for at in 0..=entries.len() {
        let parent = lost.last().map_or(&genesis.header, |last| last.header());
        let (fragment, receipts) = rig.saved(parent, &entries[at.saturating_sub(1)..at]);
        rig.base.chain.insert(&mut rig.base.ctx, fragment.clone(), false);
        (saved == Some(at)).then(|| rig.base.chain.certify(&mut rig.base.ctx, receipts));
        lost.push(fragment);
    }
    rig.gateway.receipts.witness = Witness::new(vec![lost[3].id()]);
    rig.gateway.follow_chain(&mut rig.base);
    let Base { ctx, chain, .. } = &mut rig.base;
    ctx.outputs().clear();
    let plain = |signer| Seal { armed: vec![Slot(1)], ..Seal::blank(Slot(2), signer, genesis.clone()) };
    let seals = (0..8).filter_map(|id| Some(Arc::new(shape(plain(id), &lost)?.sign(ctx.schedule.chain(), &key(id)))));
    let opening = Opening::new(Vec::new(), Basis::Takeover { floor: genesis.clone(), seals: seals.collect() });
    let next = Fragment::sign(
        ctx.schedule.chain(),
        &key(0),
        &genesis.header,
        Some((Slot(2), opening)),
        Default::default(),
        false,
    );
    let checkpoint = Certificate { kind: VoteKind::Checkpoint, header: *next.header(), signatures: Vec::new() };
    chain.insert(ctx, Arc::new(next), false);
    chain.certify(ctx, Arc::new(checkpoint));
    rig.gateway.follow_chain(&mut rig.base);
    let outputs = std::mem::take(rig.base.ctx.outputs());
    (rig, outputs)
}

fn dropped(outputs: &[Output]) -> Vec<&Dropped> {
    let lists = outputs.iter().filter_map(|output| if let Output::Dropped(list) = output { Some(list) } else { None });
    lists.flatten().rev().collect()
}

fn signed_off(seal: Seal, _: &[Arc<Fragment>]) -> Option<Seal> {
    Some(Seal { covers_from: Slot(2), ..seal })
}

#[test]
fn saved_fragments_and_its_own_receipts_for_the_others_are_handed_over_before_the_checkpoint_is_stored() {
    let (rig, outputs) = outputs_after(Some(2), signed_off);
    assert!(matches!(outputs[..2], [Output::Arms(_), Output::Dropped(_)]));
    assert!(outputs.iter().any(|output| matches!(output, Output::Store(Record::Certificate(_)))));
    let kept = dropped(&outputs);
    let summary =
        |kept: &&Dropped| (kept.fragment.header().sequence, kept.backing != Backing::None, kept.receipt.is_some());
    assert_eq!(Vec::from_iter(kept.iter().map(summary)), [(1, true, false), (2, true, false), (3, false, true)]);
    let receipt = kept[2].receipt.unwrap();
    assert!(receipt.fragment == kept[2].fragment.id() && receipt.verify(&rig.base.ctx.schedule).is_ok());
}

#[test]
fn the_evidence_for_a_dropped_fragment_leads_to_the_next_receipts() {
    let (_, outputs) = outputs_after(Some(4), signed_off);
    let links = |kept: &Dropped| match &kept.backing {
        Backing::Certificate { links, .. } => Vec::from_iter(links.iter().map(|link| link.sequence)),
        _ => panic!("it was saved"),
    };
    assert_eq!(Vec::from_iter(dropped(&outputs).into_iter().map(links)), [vec![2, 3], vec![3], vec![], vec![]]);
}

#[test]
fn a_tail_is_kept_only_if_the_takeover_leaves_room_for_it_to_have_been_saved() {
    let kept = |shape: Shape| dropped(&outputs_after(None, shape).1).len();
    assert_eq!(kept(|seal, _| Some(seal)), 0, "an ordinary takeover");
    assert_eq!(kept(|seal, _| Some(Seal { armed: Vec::new(), ..seal })), 3, "a hidden slot");
    let held = |seal: Seal, lost: &[Arc<Fragment>]| {
        let report = Report { ancestors: vec![lost[0].header().header], tip: *lost[1].header() };
        Some(Seal { reports: Vec::from_iter((seal.signer < 4).then_some(report)), ..seal })
    };
    assert_eq!(kept(held), 1, "a branch that has lost to a rival");
}

/// A claim needs them if a takeover hides that whole slot.
#[test]
fn the_arming_votes_of_an_opening_are_handed_over_as_soon_as_it_is_saved() {
    let mut rig = Rig::voting();
    let Base { ctx, chain, .. } = &mut rig.base;
    let (genesis, id) = (chain.held().header.header, *ctx.schedule.chain());
    let votes = vec![tidewater_rules::ArmVote::sign(&id, &key(0), 0, Slot(1), Slot(0))];
    let opening = Some((Slot(1), Opening::new(votes.clone(), Basis::Closing(genesis))));
    let fragment = Fragment::sign(&id, &key(rig.leader), &genesis, opening, Default::default(), false);
    let receipts = Certificate { kind: VoteKind::Receipt, header: *fragment.header(), signatures: Vec::new() };
    chain.insert(ctx, Arc::new(fragment), false);
    chain.certify(ctx, Arc::new(receipts));
    rig.gateway.follow_chain(&mut rig.base);
    assert!(rig.base.ctx.outputs().iter().any(|output| matches!(output, Output::Arms(kept) if *kept == votes)));
}

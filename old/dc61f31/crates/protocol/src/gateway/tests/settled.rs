//! What the ledger tells a node.

use tidewater_rules::{
    Entries, Genesis, Member, Opening, Record, Recovered, Replica, Schedule, SecretKey, Segment, Signature,
};
use tidewater_safety::MAX_LOOSE_FRAGMENTS;

use super::*;
use crate::{Config, Input, Machine, Node, Now, Output};

#[test]
fn a_settled_batch_becomes_final_though_it_has_more_fragments_than_may_lie_loose() {
    let (key, text) = (|id: u32| SecretKey::from_seed([id as u8; 32]), String::new);
    let member = |id| Member { id, name: text(), key: key(id).public(), zone: text(), address: text(), api: text() };
    let ledger = vec![Replica { name: text(), key: key(99).public(), address: text() }];
    let schedule = Schedule::new(Genesis::new("test", 0, ledger, (0..8).map(member).collect()));
    let (chain, leader) = (*schedule.chain(), key(schedule.duty(Slot(1)).unwrap().leader));
    let (genesis, now) = (Arc::new(Certificate::genesis(&chain)), Now { at: Moment::START, unix_ms: 0 });
    let config = Config { key: key(50), gateway: false, seed: 0, max_backlog_bytes: u64::MAX };
    let mut tip = genesis.header;
    let mut node = Node::new(
        config,
        schedule,
        Recovered { checkpoint: genesis, records: Vec::new(), votes: None, ticket: None, notes: Default::default() },
        now,
    );

    let mut opening = Some((Slot(1), Opening::new(Vec::new(), Basis::Closing(tip.header))));
    for _page in 0..9 {
        let extend = |_| {
            let fragment = Fragment::sign(&chain, &leader, &tip, opening.take(), Entries::default(), false);
            tip = *fragment.header();
            Arc::new(fragment)
        };
        let fragments = (0..MAX_LOOSE_FRAGMENTS / 8).map(extend).collect();
        node.handle(now, Input::Settled(Segment { fragments, certificates: Vec::new() }));
    }
    let checkpoint = Certificate { kind: VoteKind::Checkpoint, header: tip, signatures: vec![(0, Signature([0; 64]))] };
    node.handle(now, Input::Settled(Segment { fragments: Vec::new(), certificates: vec![Arc::new(checkpoint)] }));
    let stored: Vec<_> = node.poll(now).into_iter().filter(|output| matches!(output, Output::Store(_))).collect();
    assert_eq!(stored.len(), 9 * MAX_LOOSE_FRAGMENTS / 8 + 1);
    assert!(matches!(stored.last(), Some(Output::Store(Record::Certificate(last))) if last.header == tip));
}

#[test]
fn a_sign_off_hears_of_a_receipt_that_a_start_has_cut_off_also_before_the_gap_is_filled() {
    use tidewater_rules::{Anchor, Errand, Post};
    let mut rig = Rig::rejoining();
    let (gap, _) = rig.saved(&rig.base.chain.held().header, &[]);
    let (tail, _) = rig.saved(gap.header(), &[]);
    for (arrival, posted) in [(&tail, vec![tail.id()]), (&gap, vec![gap.id(), tail.id()])] {
        rig.base.chain.insert(&mut rig.base.ctx, arrival.clone(), false);
        rig.gateway.handle(&mut rig.base, Input::Witnessed(vec![tail.id()]));
        rig.read(Board { ordered: Some(Slot(1)), ..Board::default() });
        rig.base.ctx.synced(u64::MAX);
        let (mut brought, mut is_stored) = (Vec::new(), false);
        for output in rig.base.ctx.outputs().drain(..) {
            is_stored |= matches!(output, Output::Store(Record::Witnessed(id)) if id == tail.id());
            let Output::Errand(Errand::Post(posts)) = output else { continue };
            if let Some(Post::Tail { anchor: Anchor::Receipts(_), fragments }) = posts.last() {
                brought.extend(fragments.iter().map(|fragment| fragment.id()));
            }
        }
        // The journal takes no receipt without its fragments.
        assert_eq!((is_stored, brought), (posted.len() == 2, posted));
    }
}

//! How far the log runs past its last checkpoint.

use tidewater_rules::Record;

use super::*;
use crate::{MAX_UNFINAL_FRAGMENTS, gateway::round::grant::Grant};

/// Saves all but `short` of the fragments that slot 1 may have with no checkpoint.
fn long_log(short: usize) -> Rig {
    let mut rig = Rig::voting();
    for _ in short..MAX_UNFINAL_FRAGMENTS {
        let (fragment, receipts) = rig.saved(&rig.base.chain.held().header, &[]);
        rig.base.chain.insert(&mut rig.base.ctx, fragment, false);
        rig.base.chain.certify(&mut rig.base.ctx, receipts);
    }
    rig.base.ctx.outputs().clear();
    rig
}

#[test]
fn a_witness_signs_for_nothing_but_an_empty_closing_beyond_the_limit() {
    for (short, count, closing, signs) in
        [(1, 1, false, true), (0, 1, true, false), (0, 0, false, false), (0, 0, true, true)]
    {
        let mut rig = long_log(short);
        let (chain, entries) = (rig.base.ctx.schedule.chain(), rig.transactions(count, 0).iter().collect());
        let fragment = Fragment::sign(chain, &key(rig.leader), &rig.base.chain.held().header, None, entries, closing);
        rig.hear(rig.leader, Message::Propose { fragment: Arc::new(fragment), origins: Vec::new() });
        rig.gateway.poll(&mut rig.base);
        let has_signed =
            rig.base.ctx.outputs().iter().any(|output| matches!(output, Output::Store(Record::Witnessed(_))));
        assert_eq!(has_signed, signs, "{short} short, with {count} entries");
    }
}

#[test]
fn a_leader_signs_only_an_empty_opening_beyond_the_limit() {
    for (short, counts) in [(3, vec![1, 0, 0]), (0, vec![0])] {
        let mut rig = long_log(short);
        let (origin, entries) = (rig.me, rig.transactions(1, 0).iter().collect());
        let (mut leader, mut intake) = (rig.lead(Slot(2)), Intake::default());
        intake.add(origin, 0, (0, 1), Piece { entries, relies_on: Vec::new(), copied: false }, false);
        for _ in 0..6 {
            rig.extend(&mut leader, &mut intake, &mut Grant::new(0));
            rig.base.ctx.now += 30 * MS;
        }
        let count = |sent: &Message| {
            if let Message::Propose { fragment, .. } = sent { Some(fragment.header().count) } else { None }
        };
        assert_eq!(Vec::from_iter(rig.base.ctx.loopback.iter().filter_map(count)), counts);
    }
}

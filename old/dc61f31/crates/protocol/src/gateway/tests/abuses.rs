//! Short messages with which one gateway on duty would cost the others far more than itself.

use super::{
    copies::{SOURCE, copy, entries, filled, other_witness, outlined},
    *,
};
use crate::ShardList;

/// A witness sends each shard to all the others, and its line also serves other slots and the takeover.
#[test]
fn a_leader_that_gets_nothing_saved_has_only_a_window_passed_on() {
    for (limit_bytes_per_s, most) in [(None, 7), (Some(4 << 20), 2)] {
        let mut rig = Rig::voting();
        rig.base.ctx.line.limit_bytes_per_s = limit_bytes_per_s;
        let list = ShardList { message_bytes: 1 << 20, hashes: vec![tidewater_rules::Hash::ZERO; 7] };
        let deal = Message::Deal { slot: Slot(1), list, shard: vec![0; (1usize << 20).div_ceil(5)] };
        let passed = |rig: &mut Rig| {
            (0..100).for_each(|_| rig.hear(rig.leader, deal.clone()));
            rig.sent().filter(|message| matches!(message, Message::Pass { .. })).count()
        };
        assert_eq!([passed(&mut rig), passed(&mut rig)], [most, 0]);

        let (fragment, receipts) = rig.saved(&rig.base.chain.held().header, &rig.transactions(4, 120_000));
        rig.base.chain.insert(&mut rig.base.ctx, fragment, false);
        rig.base.chain.certify(&mut rig.base.ctx, receipts);
        assert_eq!(passed(&mut rig), 1);
    }
}

/// A liar that asks for everything then draws no more than a witness that has no copies.
#[test]
fn a_witness_is_supplied_no_share_twice() {
    let mut rig = Rig::voting();
    let (fragment, outline) = outlined(&rig, &rig.transactions(3, 10));
    let (duty, witness, position) =
        (rig.base.ctx.duty(Slot(1)).unwrap(), other_witness(&rig, 1), fragment.id().position);
    let mut leader = rig.lead(Slot(1));
    leader.outliner.send(&mut rig.base.ctx, &duty, &fragment, outline.shares.clone());
    for places in [&[1][..], &[0, 1, 2], &[0, 1, 2]] {
        leader.outliner.lacking(&mut rig.base.ctx, &duty, witness, position, places);
    }
    let supplied = |sent| if let Message::Supply { shares, .. } = sent { Some(shares) } else { None };
    assert_eq!(Vec::from_iter(rig.sent().filter_map(supplied)), [vec![1], vec![0, 2]]);
}

/// The false copy passes its checksum, as one that the gateway has searched for would.
#[test]
fn a_witness_with_a_false_copy_keeps_what_the_leader_has_supplied() {
    let mut rig = Rig::voting();
    let all = rig.transactions(3, 10);
    let (fragment, mut outline) = outlined(&rig, &all[..2]);
    Arc::make_mut(&mut outline).shares[0].checksum =
        crate::outline::checksum(fragment.header(), &Vec::from_iter(all[2..].iter().map(|entry| entry.id())));
    rig.hear(SOURCE, copy(0, &all[2]));
    rig.hear(rig.leader, Message::Outline(outline));
    for place in [1, 0] {
        rig.base.ctx.now += 100 * MS;
        assert_eq!(filled(&mut rig), []);
        let asked = |sent| if let Message::Lacking { shares, .. } = sent { Some(shares) } else { None };
        assert_eq!(Vec::from_iter(rig.sent().filter_map(asked)), [vec![place]]);
        let (position, entries) = (fragment.id().position, entries(&all[usize::from(place)]));
        rig.hear(rig.leader, Message::Supply { position, shares: vec![place], entries });
    }
    assert_eq!(filled(&mut rig), [fragment.id()]);
}

/// Each piece would otherwise be tried on 128 outlines of 256 shares.
#[test]
fn a_late_copy_is_tried_on_a_bounded_number_of_missing_shares() {
    for (outlines_before, completed) in [(3, 1), (4, 0)] {
        let mut rig = Rig::voting();
        let all = rig.transactions(1, 10);
        let wanted = outlined(&rig, &all).1;
        for sequence in 0..=outlines_before {
            let mut outline = Outline::clone(&wanted);
            outline.header.header.sequence = sequence;
            if sequence < outlines_before {
                outline.shares = vec![Share { gateway: SOURCE + 1, ..wanted.shares[0].clone() }; 256];
            }
            rig.hear(rig.leader, Message::Outline(Arc::new(outline)));
        }
        rig.hear(SOURCE, copy(0, &all[0]));
        assert_eq!(filled(&mut rig).len(), completed);
    }
}

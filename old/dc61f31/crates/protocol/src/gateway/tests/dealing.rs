//! A leader's messages, dealt through its witnesses.

use tidewater_rules::{Duty, encode};

use super::*;
use crate::{Delivery, deal, dealing::send_to_witnesses};

/// A witness among ten, a proposal, and the deal for each witness.
fn dealt() -> (Rig, Duty, Message, Vec<Message>) {
    let rig = Rig::among(64).into_voting();
    let (fragment, _) = rig.saved(&rig.base.chain.held().header, &rig.transactions(50, 1_000));
    let proposal = Message::Propose { fragment, origins: Vec::new() };
    let deals = deal(&rig.base.ctx.schedule, &proposal).unwrap().into_iter().map(|(_, deal)| deal).collect();
    let duty = rig.base.ctx.duty(Slot(1)).unwrap();
    (rig, duty, proposal, deals)
}

fn pass(deal: &Message, is_true: bool) -> Message {
    let Message::Deal { slot, shard, .. } = deal else { panic!("{deal:?}") };
    Message::Pass { slot: *slot, shard: shard.iter().map(|byte| byte ^ u8::from(!is_true)).collect() }
}

impl Rig {
    /// Takes its own messages, and gives what it has gathered.
    fn gathered(&mut self) -> Vec<Vec<u8>> {
        while let Some(own) = self.base.ctx.loopback.pop_front() {
            self.hear(self.me, own);
        }
        let leader = key(self.leader).public();
        let message = |output| match output {
            Output::Gathered { from, message } if from == leader => Some(message),
            _ => None,
        };
        self.base.ctx.outputs().drain(..).filter_map(message).collect()
    }
}

#[test]
fn any_seven_witnesses_rebuild_a_dealt_message_once_whatever_the_others_pass_on() {
    let (.., proposal, deals) = dealt();
    assert!(deals.iter().map(|deal| encode(deal).len()).sum::<usize>() < encode(&proposal).len() * 8 / 5);
    for (first_liar, is_dealt_first) in (1..8).flat_map(|place| [(place, true), (place, false)]) {
        let (mut rig, duty, ..) = dealt();
        if is_dealt_first {
            rig.hear(rig.leader, deals[0].clone());
        }
        for (place, witness) in duty.witnesses.into_iter().enumerate().skip(1) {
            let is_true = !(first_liar..first_liar + 3).contains(&place);
            (0..if is_true { 2 } else { 300 }).for_each(|_| rig.hear(witness, pass(&deals[place], is_true)));
        }
        if !is_dealt_first {
            assert!(rig.gathered().is_empty());
            rig.hear(rig.leader, deals[0].clone());
        }
        assert_eq!(rig.gathered(), [encode(&proposal)]);
    }
}

/// Two long payloads of zeros have shards in common.
#[test]
fn a_message_is_rebuilt_though_an_unfinished_one_has_the_same_shard() {
    let (mut rig, duty, proposal, deals) = dealt();
    let Message::Deal { slot, mut list, shard } = deals[0].clone() else { unreachable!() };
    list.hashes[1..].fill(tidewater_rules::Hash::ZERO);
    rig.hear(rig.leader, Message::Deal { slot, list, shard });
    duty.witnesses.into_iter().zip(&deals).skip(1).for_each(|(witness, deal)| rig.hear(witness, pass(deal, true)));
    assert!(rig.gathered().is_empty());
    rig.hear(rig.leader, deals[0].clone());
    assert_eq!(rig.gathered(), [encode(&proposal)]);
}

/// Any other gateway could make each witness send nine times what it is sent.
#[test]
fn a_witness_passes_on_only_sound_deals_of_its_leader() {
    let (mut rig, duty, _, deals) = dealt();
    let Message::Deal { slot, list, shard } = deals[0].clone() else { unreachable!() };
    rig.hear(duty.witnesses[1], deals[0].clone());
    for (message_bytes, hashes) in [(0, 10), (u32::MAX, 10), (list.message_bytes / 2, 10), (list.message_bytes, 1)] {
        let list = crate::ShardList { message_bytes, hashes: list.hashes[..hashes].to_vec() };
        rig.hear(rig.leader, Message::Deal { slot, list, shard: shard.clone() });
    }
    assert_eq!(rig.sent().count(), 0);
    rig.hear(rig.leader, deals[0].clone());
    assert!(matches!(rig.sent().collect::<Vec<_>>()[..], [Message::Pass { .. }]));
}

#[test]
fn a_leader_deals_only_what_its_line_cannot_copy() {
    for (limit_bytes_per_s, expected) in [(None, Delivery::Urgent), (Some(10_000_000), Delivery::Dealt)] {
        let (mut rig, duty, proposal, _) = dealt();
        rig.base.ctx.line.limit_bytes_per_s = limit_bytes_per_s;
        send_to_witnesses(&mut rig.base.ctx, &duty, proposal);
        assert!(matches!(rig.base.ctx.outputs().pop(), Some(Output::Send { delivery, .. }) if delivery == expected));
    }
}

//! Entries that no witness may sign for, and copies of a piece that differ from what the leader got.

use std::sync::Arc;

use tidewater_protocol::{Message, Outline, Share};
use tidewater_rules::{Entries, Fragment, Header, PublicKey, SignedHeader, Slot, Transaction, merkle};

use crate::{junk::forged_transaction, stage::Stage};

/// A forged transaction, an expired one, or the same one twice.
fn contraband(stage: &mut Stage, slot: Slot) -> Vec<Transaction> {
    let nonce = stage.rng.u64(..);
    let signed = |stage: &Stage, expiry| Transaction::sign(stage.chain(), &stage.key, nonce, expiry, b"").ok();
    match stage.rng.u32(..4) {
        0 => Vec::from_iter(signed(stage, slot.saturating_sub(1))),
        1 => signed(stage, slot).into_iter().cycle().take(2).collect(),
        _ => Vec::from_iter(forged_transaction(stage, nonce, slot, 0)),
    }
}

/// As leader, offers `to` a fragment of contraband in the place of `model`: whole, outlined, or by way of a copy.
pub fn smuggle(stage: &mut Stage, to: &[PublicKey], model: &Header) -> Option<Message> {
    let (me, slot) = (stage.me().filter(|_| model.opening.is_none())?, model.slot);
    let entries: Entries = contraband(stage, slot).iter().collect();
    let count = Some(entries.len() as u32).filter(|count| *count > 0)?;
    let header = Header { count, entries_root: merkle::root(entries.ids()), ..*model };
    let header = SignedHeader::sign(stage.chain(), &stage.key, header);
    let checksum = tidewater_protocol::checksum(&header, entries.ids());
    let outline = |copied, rest| {
        let shares = vec![Share { gateway: me, collector: me, count, taken: 1, copied, checksum, skipped: Vec::new() }];
        Message::Outline(Arc::new(Outline { header, shares, rest }))
    };
    Some(match stage.rng.u32(..4) {
        0 => Message::Propose { fragment: Arc::new(Fragment::assemble(header, None, entries).ok()?), origins: vec![] },
        1 => outline(0, entries),
        2 => {
            stage.send(to.to_vec(), outline(1, Entries::default()));
            Message::Supply { position: header.position(), shares: vec![0], entries }
        }
        _ => {
            let copy = Message::Forward {
                slot,
                stream: 0,
                from: 0,
                to: 1,
                entries,
                relies_on: Vec::new(),
                signed: false,
                copied: true,
            };
            stage.send(to.to_vec(), copy);
            outline(1, Entries::default())
        }
    })
}

/// Sends a piece to its leader as it is. Each witness gets that, nothing, or a piece that only starts like it.
pub fn miscopy(stage: &mut Stage, to: &[PublicKey], forward: &Message) {
    let Message::Forward { slot, entries, .. } = forward else { return };
    let leader = stage.keys(stage.duty(*slot).map(|duty| duty.leader));
    let mut false_copy = forward.clone();
    if let Message::Forward { entries: copy, .. } = &mut false_copy {
        *copy = Vec::from_iter(entries.transactions().next()).iter().cycle().take(entries.len()).collect();
    }
    for peer in to {
        match if leader.contains(peer) { 0 } else { stage.rng.u32(..3) } {
            0 => stage.send(vec![*peer], forward.clone()),
            1 => stage.send(vec![*peer], false_copy.clone()),
            _ => {}
        }
    }
}

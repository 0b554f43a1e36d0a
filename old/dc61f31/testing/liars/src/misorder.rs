//! Attempts to get a transaction into the log ahead of its predecessor.

use std::sync::Arc;

use tidewater_protocol::{Input, Message};
use tidewater_rules::{Entries, Fragment, Header, PublicKey, SignedHeader, Transaction, merkle};

use crate::{Lie, Signed, stage::Stage};

/// As witness, sends the leader the last successor of a copy, in a stream that its honest node would never send.
pub fn forward_alone(stage: &mut Stage, input: &Input) {
    if stage.is_on(Lie::Misorder)
        && let Input::Message(checked) = input
        && let Message::Forward { slot, entries, copied: true, .. } = checked.message()
        && let Some(last) = entries.transactions().filter(|each| each.fields().after().is_some()).last()
        && !stage.leads(*slot)
    {
        stage.report(Lie::Misorder, *slot, Vec::new());
        let forward = Message::Forward {
            slot: *slot,
            stream: stage.rng.u64(..),
            from: 0,
            to: 1,
            entries: [&last].into_iter().collect(),
            relies_on: Vec::new(),
            signed: false,
            copied: false,
        };
        stage.send(stage.keys(stage.duty(*slot).map(|duty| duty.leader)), forward);
    }
}

/// As leader, sends `to` another fragment in the place of the one in `message`, and says whether it has.
pub fn put_early(stage: &mut Stage, to: &[PublicKey], message: &Message) -> bool {
    let model = match message {
        _ if !stage.is_on(Lie::Misorder) => return false,
        Message::Propose { fragment, .. } => fragment.header().header,
        Message::Outline(outline) => outline.header.header,
        _ => return false,
    };
    let is_own = stage.leads(model.slot) && model.opening.is_none() && model.count > 0;
    let Some(fragment) = is_own.then(|| misordered(stage, model)).flatten() else { return false };
    stage.report(Lie::Misorder, model.slot, vec![Signed::Header(Box::new(*fragment.header()))]);
    stage.send(to.to_vec(), Message::Propose { fragment: Arc::new(fragment), origins: Vec::new() });
    true
}

/// It has a successor that is ahead of its predecessor, or without it.
fn misordered(stage: &mut Stage, model: Header) -> Option<Fragment> {
    let (nonce, expiry, is_alone) = (stage.rng.u64(..), model.slot + 9, stage.rng.bool());
    let first = Transaction::sign(stage.chain(), &stage.key, nonce, expiry, b"").ok()?;
    let second = Transaction::sign_after(stage.chain(), &stage.key, nonce, expiry, Some((&first).into()), b"").ok()?;
    let entries: Entries = [&second, &first].into_iter().take(if is_alone { 1 } else { 2 }).collect();
    let header = Header { count: entries.len() as u32, entries_root: merkle::root(entries.ids()), ..model };
    Fragment::assemble(SignedHeader::sign(stage.chain(), &stage.key, header), None, entries).ok()
}

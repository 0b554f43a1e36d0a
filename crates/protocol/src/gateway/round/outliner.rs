//! The leader's side of outlines: whose copies it relies on, and the shares that a witness lacks.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use tidewater_rules::{Duty, Fragment, GatewayId, MAX_LIARS, MAX_REPORT_HEADERS, Position};

use crate::{Delivery, Message, Outline, Share, context::Context};

/// The leader carries the bytes of this many gateways at most. That covers the liars, and under heavy loss, when any
/// gateway's copies can fail, it keeps the leader's line from filling.
const MAX_CARRIED: usize = MAX_LIARS + 1;
/// A witness may ask for the shares that it lacks, and then for all if its copies turn out to be false.
const MAX_REPLIES: usize = 2;

struct Sent {
    fragment: Arc<Fragment>,
    shares: Vec<Share>,
    /// How many replies each witness has had.
    replies: BTreeMap<GatewayId, usize>,
    /// How many witnesses have lacked each gateway's share, or with `None` have had a false copy.
    lacked: BTreeMap<Option<GatewayId>, usize>,
}

#[derive(Default)]
pub(in crate::gateway) struct Outliner {
    recent: VecDeque<Sent>,
    /// The gateways whose missing copies have held saving up, newest last.
    carried: VecDeque<GatewayId>,
    /// False copies have held it up, and no witness can tell whose.
    carries_all: bool,
}

impl Outliner {
    pub fn relies_on(&self, gateway: GatewayId) -> bool {
        !self.carries_all && !self.carried.contains(&gateway)
    }

    pub fn outline(&mut self, fragment: &Arc<Fragment>, shares: Vec<Share>) -> Message {
        if self.recent.len() == MAX_REPORT_HEADERS {
            self.recent.pop_front();
        }
        let outline = Outline::new(fragment, shares.clone());
        let (replies, lacked) = Default::default();
        self.recent.push_back(Sent { fragment: fragment.clone(), shares, replies, lacked });
        Message::Outline(Arc::new(outline))
    }

    /// `witness` lacks the copies `from` these gateways, or with none has a false one.
    pub fn lacking(
        &mut self,
        ctx: &mut Context,
        duty: &Duty,
        witness: GatewayId,
        position: Position,
        from: &[GatewayId],
    ) {
        let Some(sent) = self.recent.iter_mut().rfind(|sent| sent.fragment.id().position == position) else { return };
        let replies = sent.replies.entry(witness).or_default();
        *replies += 1;
        if *replies > MAX_REPLIES {
            return;
        }
        let mut shares = sent.shares.clone();
        let reply = if from.is_empty() {
            Message::Propose { fragment: sent.fragment.clone(), origins: crate::outline::origins(&shares) }
        } else {
            for share in shares.iter_mut().filter(|share| from.contains(&share.gateway)) {
                share.copied = 0;
                share.skipped.clear();
            }
            Message::Outline(Arc::new(Outline { is_reply: true, ..Outline::new(&sent.fragment, shares) }))
        };
        ctx.send([witness], Delivery::Urgent, reply);
        if *replies > 1 {
            return;
        }
        let named = sent.shares.iter().map(|share| share.gateway).filter(|gateway| from.contains(gateway));
        for gateway in named.map(Some).chain(from.is_empty().then_some(None)) {
            let lacked = sent.lacked.entry(gateway).or_default();
            *lacked += 1;
            match gateway {
                _ if *lacked != duty.rule.spare() + 1 => {}
                Some(gateway) if self.carried.contains(&gateway) => {}
                Some(gateway) => self.carried.push_back(gateway),
                None => self.carries_all = true,
            }
        }
        self.carried.drain(..self.carried.len().saturating_sub(MAX_CARRIED));
    }
}

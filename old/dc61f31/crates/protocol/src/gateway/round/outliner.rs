//! The leader's side of outlines: whose copies it relies on, and the shares that a witness lacks.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use tidewater_rules::{Duty, Fragment, GatewayId, MAX_LIARS, MAX_REPORT_HEADERS, Position, Transaction};

use crate::{Delivery, Message, Outline, Share, context::Context, dealing::send_to_witnesses};

/// The leader carries the bytes of this many gateways at most. That covers the liars, and under heavy loss, when any
/// gateway's copies can fail, it keeps the leader's line from filling.
const MAX_CARRIED: usize = MAX_LIARS + 1;
/// A witness may ask for the shares that it lacks, and then for the rest if its copies turn out to be false.
const MAX_REPLIES: usize = 2;

struct Sent {
    fragment: Arc<Fragment>,
    outline: Arc<Outline>,
    /// How many replies each witness has had, and the places of the shares in them. It gets none twice, so a liar draws no more
    /// than the fragment.
    replies: BTreeMap<GatewayId, (usize, BTreeSet<u8>)>,
    /// How many witnesses have lacked each gateway's share.
    lacked: BTreeMap<GatewayId, usize>,
}

#[derive(Default)]
pub(in crate::gateway) struct Outliner {
    recent: VecDeque<Sent>,
    /// The gateways whose missing or false copies have held saving up, newest last.
    carried: VecDeque<GatewayId>,
}

impl Outliner {
    pub fn relies_on(&self, gateway: GatewayId) -> bool {
        !self.carried.contains(&gateway)
    }

    /// Sends the witnesses the outline of a fragment.
    pub fn send(&mut self, ctx: &mut Context, duty: &Duty, fragment: &Arc<Fragment>, shares: Vec<Share>) {
        if self.recent.len() == MAX_REPORT_HEADERS {
            self.recent.pop_front();
        }
        let outline = Arc::new(Outline::new(fragment, shares));
        let (replies, lacked) = Default::default();
        self.recent.push_back(Sent { fragment: fragment.clone(), outline: outline.clone(), replies, lacked });
        send_to_witnesses(ctx, duty, Message::Outline(outline));
    }

    /// The outline of the newest fragment again, if it had one.
    pub fn repeat(&self, newest: &Fragment) -> Option<Message> {
        let sent = self.recent.back().filter(|sent| sent.fragment.id() == newest.id())?;
        Some(Message::Outline(sent.outline.clone()))
    }

    /// `witness` lacks the shares at these places of an outline.
    pub fn lacking(&mut self, ctx: &mut Context, duty: &Duty, witness: GatewayId, position: Position, places: &[u8]) {
        let Some(sent) = self.recent.iter_mut().rfind(|sent| sent.fragment.id().position == position) else { return };
        let (replies, supplied) = sent.replies.entry(witness).or_default();
        *replies += 1;
        if *replies > MAX_REPLIES {
            return;
        }
        let all: Vec<Transaction> = sent.fragment.entries().transactions().collect();
        let (mut shares, mut entries) = (Vec::new(), Vec::new());
        let origins = sent.outline.origins().into_iter().zip(0..=u8::MAX);
        for (origin, place) in origins.filter(|(_, place)| places.contains(place) && supplied.insert(*place)) {
            shares.push(place);
            entries.extend(&all[origin.first as usize..][..origin.count as usize]);
            let lacked = sent.lacked.entry(origin.gateway).or_default();
            *lacked += usize::from(*replies == 1);
            if *replies == 1 && *lacked == duty.rule.spare() + 1 && !self.carried.contains(&origin.gateway) {
                self.carried.push_back(origin.gateway);
            }
        }
        self.carried.drain(..self.carried.len().saturating_sub(MAX_CARRIED));
        ctx.send(
            [witness],
            Delivery::Urgent,
            Message::Supply { position, shares, entries: entries.into_iter().collect() },
        );
    }
}

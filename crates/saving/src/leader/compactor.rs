//! The leader's side of compact fragments: whose copies it relies on, and the shares that a witness lacks.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use tidewater_rules::{Duty, Fragment, GatewayId, MAX_LIARS, MAX_REPORT_HEADERS, Position, Transaction};

use crate::{Context, route::coded::send_to_witnesses};
use tidewater_messages::{CompactFragment, Delivery, Message, Share};
use tidewater_time::{Moment, Span};

/// The leader inlines the bytes of this many gateways at most. That covers the liars, and under heavy loss, when any
/// gateway's copies can fail, it keeps the leader's line from filling.
const MAX_INLINED: usize = MAX_LIARS + 1;
/// A hub is inlined for this long, and four times as long for each earlier lapse in the slot. So a hub that has stalled once
/// does not load the leader's line for the whole slot, and a liar holds up saving three times at most. A gateway begins with 2 s.
const FIRST_PAUSE: Span = Span::from_ms(125);
/// A witness may ask for the shares that it lacks, and then for the rest if its copies turn out to be false.
const MAX_REPLIES: usize = 2;

struct Sent {
    fragment: Arc<Fragment>,
    compact: Arc<CompactFragment>,
    /// How many replies each witness has had, and the places of the shares in them. It gets none twice, so a liar draws no more
    /// than the fragment.
    replies: BTreeMap<GatewayId, (usize, BTreeSet<u8>)>,
    /// Who has copied each share, and which witnesses have lacked each one's copies.
    copiers: Vec<Option<GatewayId>>,
    lacked: BTreeMap<GatewayId, BTreeSet<GatewayId>>,
}

/// A gateway or hub whose missing or false copies have held saving up.
struct Lapse {
    copier: GatewayId,
    /// How often, and until when the leader inlines what it sends.
    count: u32,
    until: Moment,
}

#[derive(Default)]
pub(crate) struct Compactor {
    recent: VecDeque<Sent>,
    lapses: Vec<Lapse>,
}

impl Compactor {
    pub fn relies_on(&self, now: Moment, copier: GatewayId) -> bool {
        let mut inlined = self.lapses.iter().rev().filter(|lapse| now < lapse.until).take(MAX_INLINED);
        inlined.all(|lapse| lapse.copier != copier)
    }

    /// Sends the witnesses the compact fragment of a fragment.
    pub fn send(
        &mut self,
        ctx: &mut Context,
        duty: &Duty,
        fragment: &Arc<Fragment>,
        shares: Vec<Share>,
        copiers: Vec<Option<GatewayId>>,
    ) {
        if self.recent.len() == MAX_REPORT_HEADERS {
            self.recent.pop_front();
        }
        let compact = Arc::new(CompactFragment::new(fragment, shares));
        let (replies, lacked) = Default::default();
        self.recent.push_back(Sent { fragment: fragment.clone(), compact: compact.clone(), replies, copiers, lacked });
        send_to_witnesses(ctx, duty, Message::Compact(compact));
    }

    /// The compact fragment of the newest fragment again, if it had one.
    pub fn repeat(&self, newest: &Fragment) -> Option<Message> {
        let sent = self.recent.back().filter(|sent| sent.fragment.id() == newest.id())?;
        Some(Message::Compact(sent.compact.clone()))
    }

    /// `witness` lacks the shares at these places of a compact fragment.
    pub fn lacking(&mut self, ctx: &mut Context, duty: &Duty, witness: GatewayId, position: Position, places: &[u8]) {
        let Some(sent) = self.recent.iter_mut().rfind(|sent| sent.fragment.id().position == position) else { return };
        let (replies, supplied) = sent.replies.entry(witness).or_default();
        *replies += 1;
        if *replies > MAX_REPLIES {
            return;
        }
        let all: Vec<Transaction> = sent.fragment.entries().transactions().collect();
        let (mut shares, mut entries) = (Vec::new(), Vec::new());
        let origins = sent.compact.origins().into_iter().zip(0..=u8::MAX);
        for (origin, place) in origins.filter(|(_, place)| places.contains(place) && supplied.insert(*place)) {
            shares.push(place);
            entries.extend(&all[origin.first as usize..][..origin.count as usize]);
            let Some(copier) = sent.copiers[usize::from(place)].filter(|_| *replies == 1) else { continue };
            let lacked = sent.lacked.entry(copier).or_default();
            if lacked.insert(witness) && lacked.len() == duty.rule.spare() + 1 {
                note_lapse(&mut self.lapses, ctx.now, copier, copier != origin.gateway);
            }
        }
        ctx.send(
            [witness],
            Delivery::Urgent,
            Message::Supply { position, shares, entries: entries.into_iter().collect() },
        );
    }
}

/// Puts the copier last. Lapses during its pause are those of fragments that were already on their way.
fn note_lapse(lapses: &mut Vec<Lapse>, now: Moment, copier: GatewayId, is_hub: bool) {
    let lapse = match lapses.extract_if(.., |lapse| lapse.copier == copier).next() {
        Some(running) if now < running.until => running,
        earlier => {
            let count = earlier.map_or(if is_hub { 0 } else { 2 }, |lapse| lapse.count);
            Lapse { copier, count: count + 1, until: now + FIRST_PAUSE.doubled(2 * count.min(4)) }
        }
    };
    lapses.push(lapse);
}

//! How the gateways on duty make up for each other's lost copies.
//!
//! A user's gateway sends each piece to the leader and, unacknowledged, to the witnesses. Their links lose independently, so
//! what one lacks another has. A witness that cannot fill an outline tries the leader's parity or a mirrored copy, then borrows from its neighbours,
//! and at last asks the leader. One in the leader's zone offers the leader the pieces that an outline should have had. So a
//! missing or false copy only costs time.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    sync::Arc,
};

use tidewater_rules::{Duty, Entries, GatewayId, MAX_REPORT_HEADERS, Slot};
use tidewater_safety::Chain;

use super::{
    mirror::Mirror,
    pieces::{Pieces, Voucher, some_of},
    waiting::Waiting,
};
use crate::{
    Delivery, Message, Moment, Outline, Share, Span, Stretch,
    context::Context,
    message::{MAX_PASSED_PIECES, MAX_PIECE_BYTES},
    parity::MAX_PARITY_ROWS,
};

/// How long the neighbours get before the leader is asked, whose line is the busiest.
const PATIENCE: Span = Span::from_ms(8);
const LENDERS: usize = 2;
/// A piece is tried on this many missing shares, however many a lying leader's outlines leave. The leader supplies the rest.
const MAX_SEARCHED_SHARES: usize = 1_024;
const FRAGMENTS_WITH_PARITY: usize = 16;
/// A piece that came this long before an outline would have been in it, had the leader got it.
const OFFER_MARGIN: Span = Span::from_ms(3);
/// A leader that has got nothing sends no outline, so a witness waits this long for one at most.
const OFFER_WITHIN: Span = Span::from_ms(12);
/// A leader may also leave pieces out because it is overloaded, so offers stop after this much.
const OFFER_BYTES: usize = 16 << 10;

#[derive(Default)]
pub(in crate::gateway) struct Copies {
    by_gateway: BTreeMap<GatewayId, Pieces>,
    /// By sequence number.
    waiting: BTreeMap<u32, Waiting>,
    /// The leader's rows for the newest fragments, each with its number.
    parity: BTreeMap<u32, Vec<(u8, Vec<u8>)>>,
    /// The sequence number of the outline that came last.
    latest: u32,
    /// When to look for pieces that the leader has missed.
    offer_at: Option<Moment>,
    mirror: Mirror,
}

impl Copies {
    /// Takes a piece from its own gateway.
    pub fn add(&mut self, ctx: &Context, duty: &Duty, stretch: Stretch, piece: Entries, mut voucher: Option<Voucher>) {
        voucher.take_if(|_| !ctx.me.is_some_and(|me| ctx.share_a_zone(me, duty.leader)));
        if voucher.is_some() {
            self.offer_at.get_or_insert(ctx.now + OFFER_WITHIN);
        }
        self.mirror.note(ctx, stretch, &piece);
        self.keep(stretch, piece, voucher);
    }

    /// Takes a piece from another witness, but only where an outline shows one to be missing. So a liar displaces none.
    pub fn add_lent(&mut self, stretch: Stretch, piece: Entries) {
        if self.by_gateway.get(&stretch.gateway).is_some_and(|pieces| pieces.starts_at(stretch.from)) {
            return;
        }
        if needing(&mut self.waiting, stretch).is_some() {
            self.keep(stretch, piece, None);
        } else {
            self.mirror.set_aside(stretch, piece);
        }
    }

    fn keep(&mut self, stretch: Stretch, piece: Entries, voucher: Option<Voucher>) {
        let Stretch { gateway, from, to } = stretch;
        if from < to {
            let pieces = self.by_gateway.entry(gateway).or_default();
            pieces.add(from, to, piece, voucher);
            if let Some(waiting) = needing(&mut self.waiting, stretch) {
                waiting.gather_copies(stretch, pieces);
            }
            pieces.trim();
        }
    }

    /// Answers another witness with what it has of the stretches that that one lacks.
    pub fn lend(&mut self, ctx: &mut Context, slot: Slot, borrower: GatewayId, stretches: &[Stretch]) {
        let mut found = Vec::new();
        for wanted in stretches {
            let held = self.by_gateway.get_mut(&wanted.gateway).into_iter();
            found.extend(held.flat_map(|held| held.lend(borrower, *wanted)).take(MAX_PASSED_PIECES - found.len()));
        }
        let pieces = some_of(found.into_iter().flatten(), MAX_PIECE_BYTES, |(_, entries)| entries);
        if !pieces.is_empty() {
            ctx.send([borrower], Delivery::Urgent, Message::Lend { slot, pieces });
        }
    }

    pub fn expect(&mut self, ctx: &Context, outline: Arc<Outline>) {
        let header = outline.header.header;
        let Entry::Vacant(vacant) = self.waiting.entry(header.sequence) else { return };
        for share in &outline.shares {
            self.by_gateway.entry(share.gateway).and_modify(|pieces| pieces.taken = pieces.taken.max(share.taken));
        }
        // After a gap it cannot tell what the leader has taken.
        if std::mem::replace(&mut self.latest, header.sequence).wrapping_add(1) == header.sequence {
            self.offer_at = self.offer_at.map(|_| ctx.now);
        }
        let waiting = vacant.insert(Waiting::new(outline, ctx.now + PATIENCE));
        waiting.gather(|_, share| self.by_gateway.get_mut(&share.gateway)?.take(&header, share));
        self.mirror.take_spares().into_iter().for_each(|(stretch, piece)| self.add_lent(stretch, piece));
        // The leader has gone on without this witness, which fetches what it lacks below the newest.
        if self.waiting.len() > MAX_REPORT_HEADERS {
            self.waiting.pop_first();
        }
    }

    pub fn add_parity(&mut self, sequence: u32, number: u8, row: Vec<u8>) {
        let rows = self.parity.entry(sequence).or_default();
        if usize::from(number) < MAX_PARITY_ROWS && rows.iter().all(|(known, _)| *known != number) {
            rows.push((number, row));
        }
        if self.parity.len() > FRAGMENTS_WITH_PARITY {
            self.parity.pop_first();
        }
    }

    /// The leader's answer: the entries of the shares at these places, end to end.
    pub fn supply(&mut self, sequence: u32, places: &[u8], entries: &Entries) {
        let Some(waiting) = self.waiting.get_mut(&sequence) else { return };
        let mut entries = entries.transactions();
        let mut own = |place: usize| {
            let count = waiting.outline.shares.get(place)?.count as usize;
            Some((place, entries.by_ref().take(count).collect()))
        };
        let supplied = places.iter().filter_map(|place| own((*place).into())).collect();
        waiting.supply(supplied);
    }

    pub fn deadline(&self) -> Moment {
        self.waiting
            .values()
            .filter_map(|waiting| waiting.ask_at)
            .chain(self.offer_at)
            .chain(self.mirror.send_at)
            .min()
            .unwrap_or(Moment::NEVER)
    }

    fn offer(&mut self, ctx: &mut Context, slot: Slot, leader: GatewayId) {
        let time = ctx.now.saturating_sub(OFFER_MARGIN);
        let overdue = self.by_gateway.iter_mut().flat_map(|(gateway, pieces)| pieces.overdue(*gateway, time));
        let pieces = some_of(overdue, OFFER_BYTES, |piece| &piece.entries);
        self.offer_at = self.by_gateway.values().any(Pieces::may_offer).then(|| ctx.now + OFFER_WITHIN);
        if !pieces.is_empty() {
            ctx.send([leader], Delivery::Fleeting, Message::Offer { slot, pieces });
        }
    }

    /// The proposals that are complete now, each with its leader.
    pub fn poll(&mut self, ctx: &mut Context, chain: &Chain, slot: Slot, duty: &Duty) -> Vec<(GatewayId, Message)> {
        if self.offer_at.is_some_and(|at| ctx.now >= at) {
            self.offer(ctx, slot, duty.leader);
        }
        self.mirror.poll(ctx, slot, duty);
        let mut complete = Vec::new();
        self.waiting.retain(|sequence, waiting| {
            if let Some(parity) = self.parity.get_mut(sequence) {
                waiting.mend(ctx, parity);
            }
            if !std::mem::replace(&mut waiting.has_borrowed, true) && !waiting.lacking.is_empty() {
                borrow(ctx, slot, duty, waiting, &self.by_gateway);
            }
            let outline = waiting.outline.clone();
            let position = outline.header.position();
            let is_due = waiting.ask_at.is_some_and(|at| ctx.now >= at);
            if !waiting.lacking.is_empty() && !is_due && position > chain.held().position() {
                return true;
            }
            let known = chain.link(&outline.header.hash()).map(|link| link.fragment.clone());
            let filled = || {
                let fragment = waiting.lacking.is_empty().then(|| outline.fill(&waiting.found))??;
                fragment.check_all_but_entry_signatures(&ctx.schedule);
                Some(Arc::new(fragment))
            };
            if let Some(fragment) = known.or_else(filled) {
                complete.push((duty.leader, Message::Propose { fragment, origins: outline.origins() }));
                return false;
            }
            if position <= chain.held().position() || (waiting.lacking.is_empty() && waiting.has_failed) {
                return false;
            }
            if waiting.lacking.is_empty() {
                waiting.fail(ctx.now);
            }
            waiting.ask_at = None;
            let shares = waiting.lacking.iter().map(|place| *place as u8).collect();
            ctx.send([duty.leader], Delivery::Urgent, Message::Lacking { position, shares });
            true
        });
        complete
    }
}

/// The oldest outline that a copy of `stretch` would help.
fn needing(waiting: &mut BTreeMap<u32, Waiting>, stretch: Stretch) -> Option<&mut Waiting> {
    let mut searched = 0;
    let is_in_reach = |waiting: &&mut Waiting| {
        searched += if waiting.has_failed { 0 } else { waiting.lacking.len() };
        searched <= MAX_SEARCHED_SHARES
    };
    waiting.values_mut().take_while(is_in_reach).find(|waiting| waiting.needs(stretch))
}

fn borrow(ctx: &mut Context, slot: Slot, duty: &Duty, waiting: &Waiting, held: &BTreeMap<GatewayId, Pieces>) {
    let missing_part = |share: &Share| {
        let (gateway, start, to) = (share.gateway, share.start()?, share.taken);
        let from = held.get(&gateway).map_or(start, |pieces| pieces.whole_until(start, to));
        Some(Stretch { gateway, from, to })
    };
    let stretches = waiting.lacking_shares().filter_map(missing_part).collect();
    let lenders: Vec<GatewayId> = ctx.me.into_iter().flat_map(|me| ctx.neighbours(duty, me)).take(LENDERS).collect();
    ctx.send(lenders, Delivery::Urgent, Message::Borrow { slot, stretches });
}

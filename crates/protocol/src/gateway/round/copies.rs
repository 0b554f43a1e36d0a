//! A witness's copies of pieces, straight from the users' gateways, and the outlines that wait for them.
//!
//! Their signatures are checked as they arrive, while the leader checks its own. Nobody acknowledges or repairs a copy.
//! A witness that lacks one asks the leader for that gateway's share, so a missing or false copy only costs time.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    sync::Arc,
};

use tidewater_rules::{Batch, Entries, GatewayId, MAX_FRAGMENT_BYTES, MAX_REPORT_HEADERS, Slot, Transaction};

use super::pieces::Pieces;
use crate::{
    Delivery, Message, Moment, Outline, Share, Span, Stretch,
    chain::Chain,
    context::Context,
    message::MAX_PIECE_BYTES,
    parity::{Grid, MAX_PARITY_ROWS},
};

/// A copy has had the leader's detour to arrive in. One that is still missing after this long has been lost in each of its sends.
const PATIENCE: Span = Span::from_ms(8);
const FRAGMENTS_WITH_PARITY: usize = 16;

struct Waiting {
    outline: Arc<Outline>,
    /// The entries of the copied shares, by their places.
    found: BTreeMap<usize, Vec<Transaction>>,
    found_bytes: usize,
    /// The places of the others.
    lacking: Vec<usize>,
    /// When to ask the leader for those, unless that is done.
    ask_at: Option<Moment>,
    /// When to ask the witnesses nearby.
    borrow_at: Option<Moment>,
    /// What was found did not make the fragment, so it relies on no copy any more.
    has_failed: bool,
    /// Parity has had its one attempt.
    is_mended: bool,
}

impl Waiting {
    fn new(outline: Arc<Outline>, ask_at: Moment) -> Waiting {
        let lacking = (0..outline.shares.len()).filter(|place| outline.shares[*place].copied > 0).collect();
        Waiting {
            outline,
            found: BTreeMap::new(),
            found_bytes: 0,
            lacking,
            ask_at: Some(ask_at),
            borrow_at: None,
            has_failed: false,
            is_mended: false,
        }
    }

    /// Takes what `find` has for the shares that it lacks, up to the size of a fragment.
    fn gather(&mut self, mut find: impl FnMut(usize, &Share) -> Option<Vec<Transaction>>) {
        self.lacking.retain(|place| {
            let has_room = self.found_bytes <= MAX_FRAGMENT_BYTES;
            let Some(entries) = has_room.then(|| find(*place, &self.outline.shares[*place])).flatten() else {
                return true;
            };
            self.found_bytes += entries.iter().map(|entry| entry.bytes().len()).sum::<usize>();
            self.found.insert(*place, entries);
            false
        });
    }

    /// Rebuilds the shares that it lacks, once there is enough parity.
    fn mend(&mut self, ctx: &Context, parity: &[(u8, Vec<u8>)]) {
        let outline = self.outline.clone();
        let fits = |grid: &Grid| parity.iter().all(|(_, row)| row.len() == grid.row_bytes);
        let Some(grid) = outline.grid().filter(fits) else { return };
        let lacking = outline.copied_spans().filter(|(place, _)| self.lacking.contains(place));
        let gaps: Vec<_> = lacking.map(|(_, span)| span).collect();
        if grid.rows_needed(&gaps) > parity.len() {
            return;
        }
        self.is_mended = true;
        let mut data = Vec::new();
        for (place, span) in outline.copied_spans() {
            self.found.get(&place).into_iter().flatten().for_each(|entry| data.extend_from_slice(entry.bytes()));
            data.resize(span.end, 0);
        }
        grid.mend(&mut data, &gaps, parity);
        let mended: Vec<u8> = gaps.into_iter().flat_map(|gap| &data[gap]).copied().collect();
        let (chain, mut signatures) = (ctx.schedule.chain(), Batch::default());
        let Ok(entries) = Entries::parse(mended.into()) else { return };
        if entries.collect(chain, &mut signatures).and_then(|()| signatures.verify(chain)).is_ok() {
            let mut entries = entries.transactions();
            self.gather(|_, share| Some(entries.by_ref().take(share.count as usize).collect()));
        }
    }

    fn gather_copies(&mut self, gateway: GatewayId, pieces: &mut Pieces) {
        let header = self.outline.header.header;
        if !self.has_failed {
            self.gather(|_, share| if share.gateway == gateway { pieces.take(&header, share) } else { None });
        }
    }
}

#[derive(Default)]
pub(in crate::gateway) struct Copies {
    by_gateway: BTreeMap<GatewayId, Pieces>,
    /// By sequence number.
    waiting: BTreeMap<u32, Waiting>,
    newest: u32,
    /// The leader's rows for the newest fragments, each with its number.
    parity: BTreeMap<u32, Vec<(u8, Vec<u8>)>>,
}

impl Copies {
    pub fn add(
        &mut self,
        gateway: GatewayId,
        (start, end): (u64, u64),
        piece: Entries,
        voucher: Option<(u64, tidewater_rules::Signature, Moment)>,
    ) {
        if start >= end {
            return;
        }
        let pieces = self.by_gateway.entry(gateway).or_default();
        pieces.add(start, end, piece, voucher);
        self.waiting.values_mut().for_each(|waiting| waiting.gather_copies(gateway, pieces));
        pieces.trim();
    }

    /// Answers another witness with what it has of the stretches that that one lacks.
    pub fn lend(&mut self, ctx: &mut Context, slot: Slot, borrower: GatewayId, stretches: &[Stretch]) {
        let (mut pieces, mut bytes) = (Vec::new(), 0);
        for wanted in stretches {
            for piece in
                self.by_gateway.get_mut(&wanted.gateway).into_iter().flat_map(|held| held.lend(borrower, *wanted))
            {
                bytes += piece.1.bytes().len();
                if bytes <= MAX_PIECE_BYTES && !piece.1.is_empty() {
                    pieces.push(piece);
                }
            }
        }
        if !pieces.is_empty() {
            ctx.send([borrower], Delivery::Urgent, Message::Lend { slot, pieces });
        }
    }

    /// Takes a piece from another witness, only where an outline shows one to be missing. So a liar displaces none.
    pub fn add_lent(&mut self, Stretch { gateway, from, to }: Stretch, piece: Entries) {
        let covers = |share: &Share| share.gateway == gateway && share.start() <= Some(from) && to <= share.taken;
        let lacks = |waiting: &Waiting| waiting.lacking.iter().any(|place| covers(&waiting.outline.shares[*place]));
        let is_here = self.by_gateway.get(&gateway).is_some_and(|pieces| pieces.starts_at(from));
        if !is_here && self.waiting.values().any(lacks) {
            self.add(gateway, (from, to), piece, None);
        }
    }

    fn offer(&mut self, ctx: &mut Context, outline: &Outline) {
        for share in &outline.shares {
            let pieces = self.by_gateway.entry(share.gateway).or_default();
            pieces.taken = pieces.taken.max(share.taken);
        }
        let (slot, sequence) = (outline.header.slot, outline.header.sequence);
        let follows = std::mem::replace(&mut self.newest, sequence) + 1 == sequence;
        let zone = |id: GatewayId| ctx.schedule.member(id).map(|member| &member.zone);
        let (Some(me), Some(leader)) = (ctx.me, ctx.leader(slot)) else { return };
        if !follows || zone(me) != zone(leader) {
            return;
        }
        let time = ctx.now.saturating_sub(Span::from_micros(tidewater_rules::knob!("OM", 3000) as u64));
        let pieces: Vec<_> =
            self.by_gateway.iter_mut().flat_map(|(gateway, pieces)| pieces.overdue(*gateway, time)).take(64).collect();
        if !pieces.is_empty() {
            ctx.send([leader], Delivery::Fleeting, Message::Offer { slot, pieces });
        }
    }

    pub fn expect(&mut self, ctx: &mut Context, outline: Arc<Outline>) {
        self.offer(ctx, &outline);
        let Entry::Vacant(vacant) = self.waiting.entry(outline.header.sequence) else { return };
        let header = outline.header.header;
        let waiting = vacant.insert(Waiting::new(
            outline,
            ctx.now + Span::from_micros(tidewater_rules::knob!("PAT", PATIENCE.micros()) as u64),
        ));
        waiting.borrow_at = Some(ctx.now + Span::from_micros(tidewater_rules::knob!("BW", 0) as u64));
        waiting.gather(|_, share| self.by_gateway.get_mut(&share.gateway)?.take(&header, share));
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
        let mut supplied: BTreeMap<usize, Vec<Transaction>> =
            places.iter().filter_map(|place| own((*place).into())).collect();
        waiting.gather(|place, _| supplied.remove(&place));
    }

    pub fn deadline(&self) -> Moment {
        self.waiting
            .values()
            .flat_map(|waiting| [waiting.ask_at, waiting.borrow_at])
            .flatten()
            .min()
            .unwrap_or(Moment::NEVER)
    }

    /// The proposals that are complete now, each with its leader.
    pub fn poll(&mut self, ctx: &mut Context, chain: &Chain) -> Vec<(GatewayId, Message)> {
        let mut complete = Vec::new();
        self.waiting.retain(|sequence, waiting| {
            let may_mend = !(waiting.lacking.is_empty() || waiting.is_mended || waiting.has_failed);
            if let Some(parity) = self.parity.get(sequence).filter(|_| may_mend) {
                waiting.mend(ctx, parity);
            }
            let outline = waiting.outline.clone();
            let position = outline.header.position();
            let Some(leader) = ctx.leader(position.slot) else { return false };
            if waiting.borrow_at.take_if(|at| ctx.now >= *at).is_some() && !waiting.lacking.is_empty() {
                let rest = |share: &Share| {
                    let (gateway, start, to) = (share.gateway, share.start()?, share.taken);
                    let from = self.by_gateway.get(&gateway).map_or(start, |pieces| pieces.whole_until(start, to));
                    Some(Stretch { gateway, from, to })
                };
                let stretches = waiting.lacking.iter().filter_map(|place| rest(&outline.shares[*place])).collect();
                ctx.send(
                    neighbours(ctx, position.slot),
                    Delivery::Urgent,
                    Message::Borrow { slot: position.slot, stretches },
                );
            }
            let is_due = waiting.ask_at.is_some_and(|at| ctx.now >= at);
            if !waiting.lacking.is_empty() && !is_due && position > chain.held.position() {
                return true;
            }
            let known = chain.link(&outline.header.hash()).map(|link| link.fragment.clone());
            let filled = || {
                let fragment = waiting.lacking.is_empty().then(|| outline.fill(&waiting.found))??;
                fragment.check_all_but_entry_signatures(&ctx.schedule);
                Some(Arc::new(fragment))
            };
            if let Some(fragment) = known.or_else(filled) {
                complete.push((leader, Message::Propose { fragment, origins: outline.origins() }));
                return false;
            }
            if position <= chain.held.position() || (waiting.lacking.is_empty() && waiting.has_failed) {
                return false;
            }
            if waiting.lacking.is_empty() {
                *waiting = Waiting { has_failed: true, ..Waiting::new(outline, ctx.now) };
            }
            waiting.ask_at = None;
            let shares = waiting.lacking.iter().map(|place| *place as u8).collect();
            ctx.send([leader], Delivery::Urgent, Message::Lacking { position, shares });
            true
        });
        complete
    }
}

/// The other witnesses of `slot` in this gateway's zone, as far as two.
fn neighbours(ctx: &Context, slot: Slot) -> Vec<GatewayId> {
    let zone = |id: GatewayId| ctx.schedule.member(id).map(|member| &member.zone);
    let (Some(me), Some(duty)) = (ctx.me, ctx.duty(slot)) else { return Vec::new() };
    let place = duty.witnesses.iter().position(|id| *id == me).unwrap_or(0);
    let mut others: Vec<GatewayId> =
        duty.witnesses[place + 1..].iter().chain(&duty.witnesses[..place]).copied().collect();
    others.sort_by_key(|id| zone(*id) != zone(me));
    others.truncate(tidewater_rules::knob!("NB", 2) as usize);
    others
}

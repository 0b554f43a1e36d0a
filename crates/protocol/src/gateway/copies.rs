//! A witness's copies of large pieces, straight from the users' gateways, and the outlines that wait for them.
//!
//! Their signatures are checked as they arrive, while the leader checks its own. A copy that is missing or different
//! only costs time: the leader then sends the whole fragment.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use tidewater_rules::{Entries, GatewayId, Slot};

use super::outbox::WINDOW_BYTES;
use crate::{
    Delivery, Message, Outline, Reference,
    chain::Chain,
    context::{Context, MS},
};

/// A copy has had the leader's whole detour to arrive in, so one that is not here is lost or being checked.
const PATIENCE: u64 = 10 * MS;
/// By then the whole fragment has come, or the witness fetches it.
const LIFE: u64 = 500 * MS;
const MAX_OUTLINES: usize = 64;
const MAX_PIECES: usize = 512;

#[derive(Default)]
struct Pieces {
    newest_last: VecDeque<(Slot, Entries)>,
    bytes: usize,
}

impl Pieces {
    /// An outline uses up the pieces that it names, so it can name only those of its own slot.
    fn place(&self, slot: Slot, reference: &Reference) -> Option<usize> {
        self.newest_last.iter().position(|(of, piece)| {
            *of == slot && piece.ids().first() == Some(&reference.first) && piece.len() == reference.count as usize
        })
    }

    fn remove(&mut self, place: usize) {
        self.bytes -= self.newest_last.remove(place).map_or(0, |(_, piece)| piece.bytes().len());
    }
}

pub(super) struct Waiting {
    outline: Arc<Outline>,
    /// When to tell the leader, unless that is done.
    complain_at: Option<u64>,
    until: u64,
    /// How many of its first references have been found, so that each poll looks for one only.
    found: usize,
}

#[derive(Default)]
pub(super) struct Copies {
    by_gateway: BTreeMap<GatewayId, Pieces>,
    pub(super) waiting: VecDeque<Waiting>,
}

impl Copies {
    pub fn add(&mut self, gateway: GatewayId, slot: Slot, piece: Entries) {
        let pieces = self.by_gateway.entry(gateway).or_default();
        pieces.bytes += piece.bytes().len();
        pieces.newest_last.push_back((slot, piece));
        while pieces.bytes > WINDOW_BYTES || pieces.newest_last.len() > MAX_PIECES {
            pieces.remove(0);
        }
    }

    pub fn expect(&mut self, ctx: &Context, running: Slot, outline: Arc<Outline>) {
        if outline.header.slot < running {
            return;
        }
        let (complain_at, until) = (Some(ctx.now + PATIENCE), ctx.now + LIFE);
        self.waiting.push_back(Waiting { outline, complain_at, until, found: 0 });
        if self.waiting.len() > MAX_OUTLINES {
            // Neither the leader of a slot to come nor one whose slot has just ended may crowd out the running one.
            let distance = |n: &usize| self.waiting[*n].outline.header.slot.checked_sub(running).unwrap_or(Slot::MAX);
            let furthest = (0..self.waiting.len()).max_by_key(distance);
            self.waiting.remove(furthest.unwrap_or(0));
        }
    }

    pub fn forget_before(&mut self, slot: Slot) {
        self.waiting.retain(|waiting| waiting.outline.header.slot >= slot);
        for pieces in self.by_gateway.values_mut() {
            while pieces.newest_last.front().is_some_and(|(of, _)| *of < slot) {
                pieces.remove(0);
            }
        }
        self.by_gateway.retain(|_, pieces| !pieces.newest_last.is_empty());
    }

    pub fn deadline(&self) -> u64 {
        self.waiting.iter().filter_map(|waiting| waiting.complain_at).min().unwrap_or(u64::MAX)
    }

    fn find(&self, slot: Slot, reference: &Reference) -> Option<&Entries> {
        let pieces = self.by_gateway.get(&reference.gateway)?;
        pieces.place(slot, reference).map(|place| &pieces.newest_last[place].1)
    }

    /// The proposals that are complete now, each with its leader.
    pub fn poll(&mut self, ctx: &mut Context, chain: &Chain) -> Vec<(GatewayId, Message)> {
        let mut complete = Vec::new();
        for mut waiting in std::mem::take(&mut self.waiting) {
            let outline = waiting.outline.clone();
            let Outline { header, references, origins, .. } = &*outline;
            let Some(leader) = ctx.leader(header.slot) else { continue };
            let find = |reference| self.find(header.slot, reference);
            waiting.found += references[waiting.found..].iter().map_while(find).count();
            let lacking = references.get(waiting.found).map(|reference| reference.gateway);
            let mut fragment = chain.link(&header.hash()).map(|link| link.fragment.clone());
            if fragment.is_none() && lacking.is_none() {
                let pieces: Option<Vec<_>> = references.iter().map(find).collect();
                fragment = pieces.and_then(|pieces| outline.fill(&pieces)).map(Arc::new);
                fragment.iter().for_each(|fragment| fragment.check_all_but_entry_signatures(&ctx.schedule));
            }
            // A piece serves one attempt, so that a short message cannot have it copied and hashed again.
            let over = fragment.is_some() || lacking.is_none();
            references.iter().filter(|_| over).for_each(|reference| self.discard(header.slot, reference));
            if let Some(fragment) = fragment {
                complete.push((leader, Message::Propose { fragment, origins: origins.clone() }));
            } else if waiting.complain_at.take_if(|at| over || ctx.now >= *at).is_some() {
                ctx.send([leader], Delivery::Urgent, Message::Lacking { position: header.position(), from: lacking });
            }
            self.waiting.extend((!over && ctx.now < waiting.until).then_some(waiting));
        }
        complete
    }

    fn discard(&mut self, slot: Slot, reference: &Reference) {
        if let Some(pieces) = self.by_gateway.get_mut(&reference.gateway)
            && let Some(place) = pieces.place(slot, reference)
        {
            pieces.remove(place);
        }
    }
}

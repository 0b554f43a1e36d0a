//! A witness's copies of large pieces, straight from the users' gateways, and the outlines that wait for them.
//!
//! Their signatures are checked as they arrive, while the leader checks its own. A copy that is missing or different
//! only costs time: the leader then sends the whole fragment.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use tidewater_rules::{Entries, GatewayId};

use crate::{
    Delivery, Message, Outline, Reference,
    chain::Chain,
    context::{Context, MS},
    gateway::outbox::WINDOW_BYTES,
};

/// A copy has had the leader's whole detour to arrive in, so one that is not here is lost or being checked.
const PATIENCE: u64 = 10 * MS;
/// By then the whole fragment has come, or the witness fetches it.
const LIFE: u64 = 500 * MS;
const MAX_OUTLINES: usize = 64;
const MAX_PIECES: usize = 512;

#[derive(Default)]
struct Pieces {
    newest_last: VecDeque<Entries>,
    bytes: usize,
}

impl Pieces {
    fn place(&self, reference: &Reference) -> Option<usize> {
        let is_named =
            |piece: &Entries| piece.ids().first() == Some(&reference.first) && piece.len() == reference.count as usize;
        self.newest_last.iter().position(is_named)
    }

    fn remove(&mut self, place: usize) {
        self.bytes -= self.newest_last.remove(place).map_or(0, |piece| piece.bytes().len());
    }
}

struct Waiting {
    outline: Arc<Outline>,
    /// When to tell the leader, unless that is done.
    complain_at: Option<u64>,
    until: u64,
    /// How many of its first references have been found, so that each poll looks for one only.
    found: usize,
}

#[derive(Default)]
pub(in crate::gateway) struct Copies {
    by_gateway: BTreeMap<GatewayId, Pieces>,
    waiting: VecDeque<Waiting>,
}

impl Copies {
    pub fn add(&mut self, gateway: GatewayId, piece: Entries) {
        let pieces = self.by_gateway.entry(gateway).or_default();
        pieces.bytes += piece.bytes().len();
        pieces.newest_last.push_back(piece);
        while pieces.bytes > WINDOW_BYTES || pieces.newest_last.len() > MAX_PIECES {
            pieces.remove(0);
        }
    }

    pub fn expect(&mut self, ctx: &Context, outline: Arc<Outline>) {
        if self.waiting.len() < MAX_OUTLINES {
            let (complain_at, until) = (Some(ctx.now + PATIENCE), ctx.now + LIFE);
            self.waiting.push_back(Waiting { outline, complain_at, until, found: 0 });
        }
    }

    pub fn deadline(&self) -> u64 {
        self.waiting.iter().filter_map(|waiting| waiting.complain_at).min().unwrap_or(u64::MAX)
    }

    fn find(&self, reference: &Reference) -> Option<&Entries> {
        let pieces = self.by_gateway.get(&reference.gateway)?;
        pieces.place(reference).map(|place| &pieces.newest_last[place])
    }

    /// The proposals that are complete now, each with its leader.
    pub fn poll(&mut self, ctx: &mut Context, chain: &Chain) -> Vec<(GatewayId, Message)> {
        let mut complete = Vec::new();
        for mut waiting in std::mem::take(&mut self.waiting) {
            let outline = waiting.outline.clone();
            let Outline { header, references, origins, .. } = &*outline;
            let Some(leader) = ctx.leader(header.slot) else { continue };
            let find = |reference| self.find(reference);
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
            references.iter().filter(|_| over).for_each(|reference| self.discard(reference));
            if let Some(fragment) = fragment {
                complete.push((leader, Message::Propose { fragment, origins: origins.clone() }));
            } else if waiting.complain_at.take_if(|at| over || ctx.now >= *at).is_some() {
                ctx.send([leader], Delivery::Urgent, Message::Lacking { position: header.position(), from: lacking });
            }
            self.waiting.extend((!over && ctx.now < waiting.until).then_some(waiting));
        }
        complete
    }

    fn discard(&mut self, reference: &Reference) {
        if let Some(pieces) = self.by_gateway.get_mut(&reference.gateway)
            && let Some(place) = pieces.place(reference)
        {
            pieces.remove(place);
        }
    }
}

//! Doctors an opening, so that it leads to an older parent than the honest one.

use std::{collections::BTreeMap, sync::Arc};

use tidewater_protocol::Message;
use tidewater_rules::{Basis, Fragment, FragmentId, GatewayId, Hash, Header, Opening, SignedSeal, Slot};

use crate::stage::Stage;

const MAX_HEADERS: usize = 512;

/// What it has collected to make its case from.
#[derive(Default)]
pub struct Case {
    headers: BTreeMap<FragmentId, Header>,
    /// Each gateway's first seal at its latest stage, for a slot that this one leads.
    seals: BTreeMap<GatewayId, Arc<SignedSeal>>,
}

impl Case {
    pub fn hear(&mut self, stage: &Stage, message: &Message) {
        match message {
            Message::Propose { fragment, .. } => self.note(fragment.header()),
            Message::Outline(outline) => self.note(&outline.header),
            Message::Log(segment) => segment.fragments.iter().for_each(|fragment| self.note(fragment.header())),
            Message::Certified { certificate, .. } => self.note(&certificate.header),
            Message::Seal(seal) if stage.leads(seal.slot) => self.add(seal),
            _ => {}
        }
    }

    fn note(&mut self, header: &Header) {
        self.headers.insert(header.id(), *header);
        if self.headers.len() > MAX_HEADERS {
            self.headers.pop_first();
        }
    }

    fn add(&mut self, seal: &Arc<SignedSeal>) {
        self.note(&seal.floor.header);
        seal.all_reports().flat_map(|report| report.headers()).for_each(|header| self.note(header));
        if self.seals.get(&seal.signer).is_none_or(|old| (old.slot, old.late_below) < (seal.slot, seal.late_below)) {
            self.seals.insert(seal.signer, seal.clone());
        }
    }

    fn header(&self, hash: &Hash) -> Option<Header> {
        self.headers.iter().rev().find(|(id, _)| id.hash == *hash).map(|(_, header)| *header)
    }

    /// Another parent for the opening fragment `honest`, and an opening to go with it: a valid one if there is any.
    pub fn doctor(&mut self, stage: &mut Stage, honest: &Fragment) -> Option<(Header, Opening)> {
        let (slot, parent, opening) = (honest.header().slot, honest.header().parent, honest.opening()?.clone());
        if let Basis::Takeover { seals, .. } = &opening.basis {
            seals.iter().for_each(|seal| self.add(seal));
            if let Some(valid) = self.least(stage, slot, &opening).filter(|(header, _)| header.hash() != parent) {
                return Some(valid);
            }
        }
        let earlier = self.headers.values().rev().filter(|header| header.slot < slot && header.hash() != parent);
        let older = earlier.take(stage.rng.usize(2..6)).last().copied();
        let older = older.unwrap_or_else(|| Header::genesis(stage.chain()));
        let basis = match (stage.rng.u32(..3), opening.basis) {
            // The older fragment is passed off as a closing, if it is not one.
            (0, _) => Basis::Closing(Header { closing: true, ..older }),
            (1, Basis::Takeover { floor, mut seals }) => {
                seals.retain(|seal| admitted(seal) <= Some(older.id()));
                Basis::Takeover { floor, seals }
            }
            (_, unchanged) => unchanged,
        };
        Some((older, Opening { basis, ..opening }))
    }

    /// The valid takeover that is left when every seal that can be spared is dropped, the most telling first.
    fn least(&self, stage: &Stage, slot: Slot, honest: &Opening) -> Option<(Header, Opening)> {
        let open = |seals: &[Arc<SignedSeal>]| {
            let floor = seals.iter().map(|seal| &seal.floor).min_by_key(|floor| floor.position())?.clone();
            let basis = Basis::Takeover { floor, seals: seals.to_vec() };
            let opening = Opening::new(honest.votes.clone(), basis);
            Some((opening.parent(slot, &stage.schedule).ok()?, opening))
        };
        let mut seals: Vec<_> = self.seals.values().filter(|seal| seal.slot == slot).cloned().collect();
        let mut by_knowledge = seals.clone();
        by_knowledge.sort_by_cached_key(|seal| admitted(seal));
        for spare in by_knowledge.iter().rev() {
            let fewer: Vec<_> = seals.iter().filter(|seal| seal.signer != spare.signer).cloned().collect();
            if open(&fewer).is_some() {
                seals = fewer;
            }
        }
        let (parent, opening) = open(&seals)?;
        Some((self.header(&parent.hash)?, opening))
    }
}

/// The highest fragment that a seal knows of.
fn admitted(seal: &SignedSeal) -> Option<FragmentId> {
    seal.all_reports().map(|report| report.tip.id()).chain([seal.floor.header.id()]).max()
}

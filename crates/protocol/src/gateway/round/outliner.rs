//! The leader's side of outlines: whose copies it relies on, and the whole fragment for a witness that lacks one.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use tidewater_rules::{Fragment, GatewayId, MAX_REPORT_HEADERS, Position, Transaction};

use crate::{Delivery, Message, Origin, Outline, Reference, context::Context};

struct Sent {
    fragment: Arc<Fragment>,
    origins: Vec<Origin>,
    /// The witnesses that have had it whole, and whose piece each lacked, if it could tell.
    lacking: BTreeMap<GatewayId, Option<GatewayId>>,
}

#[derive(Default)]
pub(in crate::gateway) struct Outliner {
    recent: VecDeque<Sent>,
    /// `None` stands for all.
    distrusted: Vec<Option<GatewayId>>,
}

impl Outliner {
    pub fn relies_on(&self, gateway: GatewayId) -> bool {
        self.distrusted.iter().all(|distrusted| distrusted.is_some_and(|id| id != gateway))
    }

    /// `rest` are the entries of `fragment` that `references` do not cover.
    pub fn outline(
        &mut self,
        fragment: &Arc<Fragment>,
        origins: &[Origin],
        references: Vec<Reference>,
        rest: &[Transaction],
    ) -> Message {
        if self.recent.len() == MAX_REPORT_HEADERS {
            self.recent.pop_front();
        }
        self.recent.push_back(Sent { fragment: fragment.clone(), origins: origins.to_vec(), lacking: BTreeMap::new() });
        let (header, rest, origins) = (*fragment.header(), rest.iter().collect(), origins.to_vec());
        Message::Outline(Arc::new(Outline { header, references, rest, origins }))
    }

    pub fn lacking(&mut self, ctx: &mut Context, witness: GatewayId, position: Position, from: Option<GatewayId>) {
        let Some(sent) = self.recent.iter_mut().find(|sent| sent.fragment.id().position == position) else { return };
        if sent.lacking.contains_key(&witness) {
            return;
        }
        sent.lacking.insert(witness, from);
        let (fragment, origins) = (sent.fragment.clone(), sent.origins.clone());
        ctx.send([witness], Delivery::Urgent, Message::Propose { fragment, origins });
        // With more witnesses short of a copy than can be spared, saving has waited for it. The leader then carries that
        // gateway's bytes for the rest of its slot, so a gateway that lies about its copies delays one round trip in each.
        if ctx.duty(position.slot).is_some_and(|duty| sent.lacking.len() == duty.rule.spare() + 1) {
            self.distrusted.extend(sent.lacking.values());
        }
    }
}

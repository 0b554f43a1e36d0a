//! Compares headers with peers, and spreads the proofs that result.

use std::{collections::BTreeMap, sync::Arc};

use tidewater_rules::{Basis, GatewayId, Offence, PublicKey, Verify};

use crate::{
    Delivery, Message, Output,
    context::{Context, Every, MS},
    watch::Watch,
};

const COMPARE_EVERY: u64 = 100 * MS;
/// For this long a proof also goes with each comparison, to reach nodes that the flood missed.
const REPEAT_FOR: u64 = 10_000 * MS;

#[derive(Default)]
pub(crate) struct Accuser {
    watch: Watch,
    /// The first proof against each gateway, and when it came.
    convicted: BTreeMap<GatewayId, (Arc<Offence>, u64)>,
    unsent: Vec<Arc<Offence>>,
    compare: Every,
}

impl Accuser {
    pub fn is_convicted(&self, gateway: GatewayId) -> bool {
        self.convicted.contains_key(&gateway)
    }

    /// Holds everything that is signed in a message against what was seen before.
    pub fn observe(&mut self, ctx: &mut Context, message: &Message) {
        let (watch, mut found) = (&mut self.watch, Vec::new());
        match message {
            Message::Placed { header, .. } => found.extend(watch.header(header)),
            Message::Propose { fragment, .. } => {
                found.extend(watch.header(fragment.header()));
                // Only a witness has had the opening's signatures checked.
                let witnesses =
                    ctx.duty(fragment.header().slot).zip(ctx.me).is_some_and(|(d, me)| d.witnesses.contains(&me));
                if let Some(opening) =
                    fragment.opening().filter(|_| witnesses && fragment.check_contents(&ctx.schedule).is_ok())
                {
                    found.extend(opening.votes.iter().filter_map(|vote| watch.arm(vote)));
                    if let Basis::Takeover { seals, .. } = &opening.basis {
                        found.extend(seals.iter().flat_map(|seal| watch.seal(seal)));
                    }
                }
            }
            Message::Headers(headers) => found.extend(headers.iter().filter_map(|header| watch.header(header))),
            Message::Vote(vote) => found.extend(watch.vote(vote)),
            Message::Certified { certificate, .. } => found = watch.certificate(certificate),
            Message::Arm(vote) => found.extend(watch.arm(vote)),
            Message::Seal(seal) => found = watch.seal(seal),
            Message::Log(segment) => {
                found.extend(segment.fragments.iter().filter_map(|fragment| watch.header(fragment.header())));
                found.extend(segment.certificates.iter().flat_map(|certificate| watch.certificate(certificate)));
            }
            Message::Offence(offence) => return self.convict(ctx, offence.clone()),
            _ => {}
        }
        for offence in found {
            // The watch only pairs things up. The rule decides, so that no node floods what the others would refuse.
            let is_new = offence.offender(&ctx.schedule).is_ok_and(|offender| !self.is_convicted(offender));
            if is_new && offence.verify(&ctx.schedule).is_ok() {
                self.convict(ctx, Arc::new(offence));
            }
        }
    }

    fn convict(&mut self, ctx: &mut Context, offence: Arc<Offence>) {
        if let Ok(offender) = offence.offender(&ctx.schedule)
            && !self.is_convicted(offender)
        {
            self.convicted.insert(offender, (offence.clone(), ctx.now));
            self.unsent.push(offence.clone());
            ctx.outputs.push(Output::Offence(offence));
        }
    }

    /// `sample` is a few random nodes; `gateways` all get each proof at once.
    pub fn poll(&mut self, ctx: &mut Context, final_slot: u64, sample: &[PublicKey], gateways: &[GatewayId]) {
        for offence in std::mem::take(&mut self.unsent) {
            let mut to = [&ctx.keys(gateways.iter().copied()), sample].concat();
            to.sort_unstable();
            to.dedup();
            ctx.send_keys(to, Delivery::Urgent, Message::Offence(offence));
        }
        if !self.compare.due(ctx.now, COMPARE_EVERY) {
            return;
        }
        self.watch.forget_before(final_slot.saturating_sub(4));
        let gateway = ctx.pick(gateways);
        let Some(peer) = ctx.pick(sample).or(ctx.keys(gateway).pop()) else { return };
        let headers = self.watch.sample(ctx.random());
        if !headers.is_empty() {
            ctx.send_keys(vec![peer], Delivery::Gossip, Message::Headers(headers));
        }
        for (offence, since) in self.convicted.values() {
            if ctx.since(*since) < REPEAT_FOR {
                ctx.send_keys(vec![peer], Delivery::Gossip, Message::Offence(offence.clone()));
            }
        }
    }
}

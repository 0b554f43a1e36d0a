//! Fetching fragments that did not arrive, and serving them to others.

use std::{collections::BTreeMap, sync::Arc};

use tidewater_rules::{Fragment, GatewayId, Hash, Position, PublicKey, Segment};

use crate::{
    Delivery, Message, Output,
    chain::Chain,
    context::{Context, MS},
};

/// An answer stops after the fragment that takes it past this size.
pub(crate) const SEGMENT_BYTES: usize = 1 << 20;
/// How long the relay gets to deliver a saved fragment before it is fetched.
const RELAY_WAIT: u64 = 100 * MS;
/// After this much silence a node asks around, in case the relay has passed it by.
const SILENCE: u64 = 150 * MS;
/// Fragments overtake each other, so a gap is given a moment to close.
const GAP_WAIT: u64 = 4 * MS;
const RETRY: u64 = 40 * MS;
/// Bytes a microsecond that are served to followers, and to gateways.
const SERVING_RATES: [u64; 2] = [24, 250];

/// The fragments with enough of their certificates to make each of them saved.
pub(crate) fn segment<'a>(chain: &Chain, fragments: impl Iterator<Item = &'a Arc<Fragment>>) -> Segment {
    let (mut segment, mut bytes) = (Segment::default(), 0);
    for fragment in fragments {
        segment.fragments.push(fragment.clone());
        if let Some(certificate) = chain.link(&fragment.id().hash).and_then(|link| link.certificate.clone()) {
            // A later certificate of the slot covers this one. Every 32nd stays, to keep clients' evidence short.
            let same_slot = |last: &mut Arc<tidewater_rules::Certificate>| last.header.slot == certificate.header.slot;
            segment.certificates.pop_if(|last| same_slot(last) && last.header.sequence % 32 != 31);
            segment.certificates.push(certificate);
        }
        bytes += fragment.size();
        if bytes >= SEGMENT_BYTES {
            break;
        }
    }
    segment
}

struct Want {
    sources: Vec<PublicKey>,
    next_at: u64,
    tries: u32,
    renewed_at: u64,
}

#[derive(Default)]
pub(crate) struct Repair {
    /// By the tip wanted; `None` stands for the end of the log.
    wants: BTreeMap<Option<Hash>, Want>,
    /// Where the next request starts, if not at the end of the log.
    resume: Option<Position>,
    /// A saved fragment that has not arrived, and since when it is known.
    awaited: Option<(Position, u64)>,
    /// When the bytes served so far will have been paid for.
    served_until: [u64; 2],
}

impl Repair {
    /// Fetches the chain of `tip` from `holders`, for as long as the caller keeps asking.
    pub fn want(&mut self, ctx: &Context, tip: Hash, holders: impl IntoIterator<Item = GatewayId>) {
        let next_at = ctx.now + GAP_WAIT;
        let new = || Want { sources: ctx.keys(holders), next_at, tries: 0, renewed_at: 0 };
        self.wants.entry(Some(tip)).or_insert_with(new).renewed_at = ctx.now;
    }

    /// How long the log has lacked a fragment that is known to be saved.
    pub fn lag(&self, ctx: &Context) -> u64 {
        self.awaited.map_or(0, |(_, since)| ctx.since(since))
    }

    pub fn deadline(&self) -> u64 {
        self.wants.values().map(|want| want.next_at).min().unwrap_or(u64::MAX)
    }

    /// `sources` gives the nodes that may have more of the log.
    pub fn poll(&mut self, ctx: &mut Context, chain: &Chain, sources: impl FnOnce(&Context) -> Vec<PublicKey>) {
        let (held, best) = (chain.held.position(), chain.best.position());
        self.awaited =
            self.awaited.filter(|(position, _)| *position > held).or((best > held).then_some((best, ctx.now)));
        if self.lag(ctx) > RELAY_WAIT || ctx.since(chain.progress_at) > SILENCE {
            let want = Want { sources: Vec::new(), next_at: ctx.now, tries: 0, renewed_at: 0 };
            let want = self.wants.entry(None).or_insert(want);
            want.renewed_at = ctx.now;
            if ctx.now >= want.next_at {
                want.sources = sources(ctx);
            }
        }
        let is_open = |tip: &Option<Hash>| tip.is_none_or(|tip| chain.connected(&tip).is_none());
        self.wants
            .retain(|tip, want| is_open(tip) && ctx.since(want.renewed_at) < if tip.is_some() { 30 * MS } else { 1 });
        for (tip, want) in self.wants.iter_mut().filter(|(_, want)| ctx.now >= want.next_at).collect::<Vec<_>>() {
            want.next_at = ctx.now + (RETRY << (want.tries / 2).min(3));
            want.tries += 1;
            let Some(source) = ctx.pick(&want.sources) else { continue };
            let tip = tip.or((best > held).then(|| chain.best.header.hash())).and_then(|tip| chain.missing(&tip));
            let after = self.resume.take().unwrap_or(held).max(chain.root().position);
            ctx.send_keys(vec![source], Delivery::Urgent, Message::Fetch { after, tip });
        }
    }

    /// Notes a peer's answer, which `news` says brought a fragment, after the chain has taken it in.
    pub fn answered(&mut self, ctx: &Context, chain: &Chain, last: &Fragment, news: bool) {
        let (id, root) = (last.id(), chain.root().position);
        let fits = id.position <= root || chain.connected(&id.hash).is_some();
        // An answer that does not fit is from another branch, which can part from the log anywhere above the checkpoint.
        self.resume =
            if fits { Some(id.position).filter(|_| !chain.in_log(&id) || self.lag(ctx) > 0) } else { Some(root) };
        for want in self.wants.values_mut().filter(|_| news || !fits || last.id().position < chain.held.position()) {
            (want.next_at, want.tries) = (want.next_at.min(ctx.now + if news { 0 } else { GAP_WAIT }), 0);
        }
    }

    pub fn serve(&mut self, ctx: &mut Context, chain: &Chain, to: PublicKey, after: Position, tip: Option<Hash>) {
        let class = usize::from(ctx.schedule.id_of(&to).is_some());
        if self.served_until[class] > ctx.now + 250 * MS {
            return;
        }
        let mut bytes = SEGMENT_BYTES;
        if after < chain.root().position {
            ctx.outputs.push(Output::Serve { to, after });
        } else {
            let answer = match tip.filter(|tip| chain.link(tip).is_some()) {
                Some(tip) => {
                    let ancestry = chain.ancestry(&tip).map(|link| &link.fragment).enumerate();
                    let wanted = ancestry.take_while(|(n, fragment)| *n == 0 || fragment.id().position > after);
                    let mut branch: Vec<_> = wanted.map(|(_, fragment)| fragment).collect();
                    let broken = branch.windows(2).position(|pair| !pair[0].header().follows(pair[1].header()));
                    branch.truncate(broken.map_or(branch.len(), |at| at + 1));
                    segment(chain, branch.into_iter().rev())
                }
                None => segment(chain, chain.log_after(after)),
            };
            bytes = answer.size();
            if bytes > 0 {
                let delivery = if class == 1 && bytes < SEGMENT_BYTES { Delivery::Urgent } else { Delivery::Bulk };
                ctx.send_keys(vec![to], delivery, Message::Log(answer));
            }
        }
        self.served_until[class] = self.served_until[class].max(ctx.now) + bytes as u64 / SERVING_RATES[class];
    }
}

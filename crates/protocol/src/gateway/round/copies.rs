//! A witness's copies of pieces, straight from the users' gateways, and the outlines that wait for them.
//!
//! Their signatures are checked as they arrive, while the leader checks its own. Nobody acknowledges or repairs a copy.
//! A witness that lacks one asks the leader for that gateway's share, so a missing or false copy only costs time.

use std::{collections::BTreeMap, sync::Arc};

use tidewater_rules::{Entries, Fragment, GatewayId, MAX_REPORT_HEADERS};

use crate::{
    Delivery, Message, Outline, Share,
    chain::Chain,
    context::{Context, MS},
    gateway::outbox::WINDOW_BYTES,
};

/// A copy has had the leader's detour to arrive in. One that is still missing after this long has been lost more than once.
const PATIENCE: u64 = 4 * MS;
const MAX_PIECES: usize = 512;

/// One gateway's pieces by the offset of their start, each with the offset of its end.
#[derive(Default)]
struct Pieces {
    by_start: BTreeMap<u64, (u64, Entries)>,
    bytes: usize,
}

impl Pieces {
    fn remove(&mut self, start: u64) -> Option<(u64, Entries)> {
        self.by_start.remove(&start).inspect(|(_, piece)| self.bytes -= piece.bytes().len())
    }

    fn has(&self, share: &Share) -> bool {
        let next = |start: &u64| self.by_start.get(start).map(|(end, _)| *end);
        let mut ends = std::iter::successors(share.taken.checked_sub(share.copied), next);
        ends.find(|end| *end >= share.taken) == Some(share.taken)
    }

    /// A piece serves one attempt, so that short messages cannot have it copied and hashed again.
    fn take(&mut self, share: &Share) -> Vec<Entries> {
        let (mut start, mut pieces) = (share.taken.saturating_sub(share.copied), Vec::new());
        while start < share.taken
            && let Some((end, piece)) = self.remove(start)
        {
            pieces.push(piece);
            start = end;
        }
        pieces
    }
}

struct Waiting {
    outline: Arc<Outline>,
    /// When to ask the leader, unless that is done.
    ask_at: Option<u64>,
    /// How many of its first shares have been found, so that each poll looks for one only.
    found: usize,
}

#[derive(Default)]
pub(in crate::gateway) struct Copies {
    by_gateway: BTreeMap<GatewayId, Pieces>,
    /// By sequence number.
    waiting: BTreeMap<u32, Waiting>,
}

impl Copies {
    pub fn add(&mut self, gateway: GatewayId, (start, end): (u64, u64), piece: Entries) {
        if start >= end {
            return;
        }
        let pieces = self.by_gateway.entry(gateway).or_default();
        pieces.remove(start);
        pieces.bytes += piece.bytes().len();
        pieces.by_start.insert(start, (end, piece));
        while (pieces.bytes > WINDOW_BYTES || pieces.by_start.len() > MAX_PIECES)
            && let Some(oldest) = pieces.by_start.keys().next().copied()
        {
            pieces.remove(oldest);
        }
    }

    pub fn expect(&mut self, ctx: &Context, outline: Arc<Outline>) {
        let sequence = outline.header.sequence;
        if outline.is_reply && !self.waiting.contains_key(&sequence) {
            return;
        }
        self.waiting.insert(
            sequence,
            Waiting { outline, ask_at: Some(ctx.now + crate::pace::knob!("PULL_US").unwrap_or(PATIENCE)), found: 0 },
        );
        // The leader has gone on without this witness, which fetches what it lacks below the newest.
        if self.waiting.len() > MAX_REPORT_HEADERS {
            self.waiting.pop_first();
        }
    }

    pub fn deadline(&self) -> u64 {
        self.waiting.values().filter_map(|waiting| waiting.ask_at).min().unwrap_or(u64::MAX)
    }

    /// The proposals that are complete now, each with its leader.
    pub fn poll(&mut self, ctx: &mut Context, chain: &Chain) -> Vec<(GatewayId, Message)> {
        let (by_gateway, mut complete) = (&mut self.by_gateway, Vec::new());
        self.waiting.retain(|_, Waiting { outline, ask_at, found }| {
            let position = outline.header.position();
            let Some(leader) = ctx.leader(position.slot) else { return false };
            let is_here = |share: &&Share| {
                share.copied == 0 || by_gateway.get(&share.gateway).is_some_and(|pieces| pieces.has(share))
            };
            *found += outline.shares[*found..].iter().take_while(is_here).count();
            let is_whole = *found == outline.shares.len();
            if !is_whole && position > chain.held.position() {
                if ask_at.take_if(|at| ctx.now >= *at).is_some() {
                    let lacking = outline.shares[*found..].iter().filter(|share| !is_here(share));
                    let from = lacking.map(|share| share.gateway).collect();
                    ctx.send([leader], Delivery::Urgent, Message::Lacking { position, from });
                }
                return true;
            }
            match fill(ctx, chain, outline, by_gateway) {
                Some(fragment) => complete.push((leader, Message::Propose { fragment, origins: outline.origins() })),
                None if is_whole => {
                    ctx.send([leader], Delivery::Urgent, Message::Lacking { position, from: Vec::new() })
                }
                None => {}
            }
            false
        });
        complete
    }
}

fn fill(
    ctx: &Context,
    chain: &Chain,
    outline: &Outline,
    by_gateway: &mut BTreeMap<GatewayId, Pieces>,
) -> Option<Arc<Fragment>> {
    if let Some(known) = chain.link(&outline.header.hash()) {
        return Some(known.fragment.clone());
    }
    let copies =
        |share: &Share| by_gateway.get_mut(&share.gateway).map(|pieces| pieces.take(share)).unwrap_or_default();
    let fragment = outline.fill(copies)?;
    fragment.check_all_but_entry_signatures(&ctx.schedule);
    Some(Arc::new(fragment))
}

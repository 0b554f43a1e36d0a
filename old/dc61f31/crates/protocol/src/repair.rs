//! Fetching fragments that did not arrive, and serving them to others.
//!
//! A node is often behind because it is overloaded, and every answer adds to its load. So the search for the end of the
//! log has one request under way, only the answer to that request prompts the next, and each answer that is late or
//! brings nothing makes the node wait longer. A follower's further [`gaps`] are likewise asked for only as answers come.

mod gaps;
mod pages;
mod sources;

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use tidewater_rules::{Fragment, GatewayId, Hash, Position, PublicKey, Segment};
use tidewater_safety::Chain;
use tidewater_time::RateLimiter;

use self::{
    gaps::{AT_ONCE, Gaps},
    pages::Pages,
    sources::{Sources, is_excused, is_on_duty, spare_gateways},
};
use crate::{
    Delivery, Message, Moment, Output, Span,
    context::{Context, MS},
    node::BEHIND,
};

/// An answer stops after the fragment that takes it past this size.
pub(crate) const SEGMENT_BYTES: usize = 1 << 20;
/// A gateway's answer to a follower stops at this size, so that it never holds the gateway's link for long.
const SMALL_PAGE_BYTES: usize = 512 << 10;
/// About the last 10 ms of the log at peak.
const RECENT_BYTES: usize = 96 << 10;
/// How long the relay gets to deliver a saved fragment before it is fetched, beyond what it usually takes: at a
/// node for which nobody waits, whose relay is still asking for shards until then, and at a gateway with a duty.
const RELAY_WAITS: [Span; 2] = [Span::from_ms(150), Span::from_ms(70)];
/// A relay that has left no gap is only slow, or its leader has failed and the next will go on. A gateway without a duty
/// waits this long for its next bundle.
const RELAY_PAUSE: Span = Span::from_ms(400);
/// After this much silence the same two ask around, in case the relay has passed them by. Slow disks
/// at the witnesses silence the relay for all followers at once, and what they then fetch is already on its way.
const SILENCES: [Span; 2] = [Span::from_ms(460), Span::from_ms(230)];
/// How long a gap is given to close by itself: briefly when a handoff waits for it.
pub(crate) const GAP_WAIT: Span = Span::from_ms(4);
/// Within a slot it nearly always does, since fragments are checked side by side and the transport repairs losses.
pub(crate) const REORDER_WAIT: Span = Span::from_ms(60);
const RETRY: Span = Span::from_ms(40);
/// These waits allow for a round trip of this length, and grow with a longer one.
const NEAR: Span = Span::from_ms(20);
/// The wait after a peer has declined. It doubles with every third.
const NEXT_PEER: Span = Span::from_ms(10);
/// The most that a follower, and a gateway, adds to its waits when answers come late or are not needed.
const MAX_BACKOFF: [Span; 2] = [Span::from_ms(1_500), Span::from_ms(250)];
/// A follower that lacks this many entries, or a whole slot, expects a large answer, and gives it this long. A peer that is alive and will
/// send none says so.
const FAR_ENTRIES: u64 = 4_000;
const PAGE_WAIT: Span = Span::from_ms(600);
const BACKOFF_HALF_LIFE: Span = Span::from_ms(1_000);
/// How many requests for the end of the log are remembered, to tell their answers from what nobody asked for.
const REMEMBERED: usize = 8;
/// How many bundles above the end of the log have their times kept.
const MAX_AHEAD: usize = 4_096;
/// Bytes a microsecond that are served to followers, and to gateways.
const SERVING_RATES: [u64; 2] = [72, 250];
/// What a search among the fragments above a gap counts against that, whether or not it finds any.
const SEARCH_COST: Span = Span::from_ms(2);
/// A gateway serves followers this many times more slowly: off duty, and as leader or witness.
const SLOWDOWNS: [u64; 2] = [15, 24];
/// A gateway that has lacked a saved fragment for this long serves no follower. A follower that also reads so late serves
/// as little as a gateway, but not nothing: if all lack the same stretch, the gateways alone cannot serve them.
const TOO_BUSY: Span = Span::from_ms(300);

/// The fragments with enough of their certificates to make each of them saved.
pub(crate) fn segment<'a>(chain: &Chain, fragments: impl Iterator<Item = &'a Arc<Fragment>>) -> Segment {
    segment_within(chain, fragments, SEGMENT_BYTES)
}

fn segment_within<'a>(chain: &Chain, fragments: impl Iterator<Item = &'a Arc<Fragment>>, page: usize) -> Segment {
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
        if bytes >= page {
            break;
        }
    }
    segment
}

fn for_distance(ctx: &Context) -> Span {
    2 * ctx.distance.round_trip.saturating_sub(NEAR)
}

/// Whether the log ends a whole slot or more behind the clock.
fn is_old(ctx: &Context, chain: &Chain) -> bool {
    ctx.schedule.genesis().slot_at(ctx.unix_ms) > chain.held().position().slot + 1
}

/// Whether this gateway leads or witnesses the running slot, or the one that it wishes for.
fn has_duty(ctx: &Context, chain: &Chain) -> bool {
    let slots = [chain.running(), chain.running().max(ctx.synced_wish)];
    ctx.me.is_some_and(|me| slots.into_iter().any(|slot| is_on_duty(ctx, slot, me)))
}

/// Tells a follower that no answer will come, so that it asks elsewhere.
fn decline(ctx: &mut Context, to: PublicKey) {
    // A follower that has just started does not know the loss yet, and would send a single copy of gossip.
    let delivery = if ctx.me.is_none() { Delivery::Urgent } else { Delivery::Gossip };
    ctx.send_keys(vec![to], delivery, Message::Log(Segment::default()));
}

struct Want {
    sources: Vec<PublicKey>,
    next_at: Moment,
    /// Since when the next request has been held back for the relay.
    held_since: Option<Moment>,
    tries: u32,
    renewed_at: Moment,
}

impl Want {
    fn new(next_at: Moment) -> Want {
        Want { sources: Vec::new(), next_at, held_since: None, tries: 0, renewed_at: Moment::START }
    }

    /// A request waits for the bundles that were on their way when it fell due, since they may hold what it asks for.
    /// Later ones do not count, or a steady stream would hold it for ever.
    fn waits_for_relay(&mut self, due_at: Moment, assembling_since: Option<Moment>) -> bool {
        let due_at = self.held_since.unwrap_or(due_at);
        self.held_since = assembling_since.filter(|since| *since <= due_at).map(|_| due_at);
        self.held_since.is_some()
    }
}

#[derive(Default)]
pub(crate) struct Repair {
    /// By the tip wanted; `None` stands for the end of the log.
    wants: BTreeMap<Option<Hash>, Want>,
    sources: Sources,
    gaps: Gaps,
    pages: Pages,
    /// Where the next request starts, if not at the end of the log.
    resume: Option<Position>,
    /// The end of a follower's last answer, if that fitted and lies below a saved fragment. It passes that much on, even if
    /// no certificate covers it yet.
    frontier: Option<Hash>,
    /// An answer did not fit, so the node is looking for where its log parts from the others'.
    seeking_fork: bool,
    /// A follower has just started, or its last answer was one page of more. It asks without waiting for the relay.
    paging: bool,
    /// A short answer has brought something since the last request.
    has_gained: bool,
    /// The latest requests for the end of the log that have no answer, oldest first.
    asked: VecDeque<(PublicKey, Moment)>,
    /// When the latest of them may be repeated.
    ask_at: Moment,
    /// What is added to the waits, and when that was set.
    backoff: (Span, Moment),
    /// See [`crate::Input::ReadDelay`].
    pub read_delay: Span,
    /// See [`crate::Input::Assembling`].
    pub assembling_since: Option<Moment>,
    /// When the end of the log will be overdue, if nothing arrives.
    overdue_at: Option<Moment>,
    /// A saved fragment that has not arrived, and since when it is known.
    awaited: Option<(Position, Moment)>,
    /// The end of the log, and since when it has stood there.
    held: (Position, Moment),
    /// When the relay last brought fragments that lead on from the log.
    relayed_at: Option<Moment>,
    /// The highest position that the relay has brought.
    pub relayed_until: Position,
    /// Where each bundle ends that the relay has brought above a gap, and when it came. Lowest first.
    ahead: VecDeque<(Position, Moment)>,
    usual_lag: Span,
    started: bool,
    /// Of the bytes served to followers, and to gateways.
    serving: [RateLimiter; 2],
}

impl Repair {
    /// Fetches the chain of `tip` from `holders`, after `wait`, and for as long as the caller keeps asking.
    pub fn want(&mut self, ctx: &Context, tip: Hash, holders: impl IntoIterator<Item = GatewayId>, wait: Span) {
        // What is on its way may have a leg more to go than the fragment that has overtaken it.
        let wait = if wait >= REORDER_WAIT { wait + for_distance(ctx) / 2 } else { wait };
        let want = self.wants.entry(Some(tip)).or_insert(Want::new(ctx.now + wait));
        (want.sources, want.renewed_at) = (ctx.keys(holders), ctx.now);
    }

    /// How long the log has lacked a fragment that is known to be saved.
    pub fn lag(&self, ctx: &Context) -> Span {
        self.awaited.map_or(Span::ZERO, |(_, since)| ctx.since(since))
    }

    pub fn deadline(&self) -> Moment {
        self.wants.values().map(|want| want.next_at).chain(self.overdue_at).min().unwrap_or(Moment::NEVER)
    }

    fn backoff(&self, ctx: &Context) -> Span {
        self.backoff.0 / (1 << (ctx.since(self.backoff.1) / BACKOFF_HALF_LIFE).min(63))
    }

    /// `sources` gives the nodes that may have more of the log.
    pub fn poll(&mut self, ctx: &mut Context, chain: &Chain, sources: impl FnOnce(&Context) -> Vec<PublicKey>) {
        let (held, best) = (chain.held().position(), chain.best().position());
        if held != self.held.0 && self.awaited.is_none_or(|(position, _)| position <= held) {
            self.usual_lag = (7 * self.usual_lag + self.lag(ctx).min(BEHIND)) / 8;
            self.awaited = None;
        }
        self.awaited.take_if(|(position, _)| *position > best);
        self.awaited = self.awaited.or((best > held).then_some((best, ctx.now)));
        if held != self.held.0 {
            self.held = (held, ctx.now);
            // The relay has shown a follower the way, and a search from further back would fetch only what it holds.
            self.seeking_fork &= ctx.me.is_some();
        }
        // A follower that has just started has heard nothing for a while already.
        let is_new = ctx.me.is_none() && !std::mem::replace(&mut self.started, true);
        let backoff = self.backoff(ctx);
        let has_duty = has_duty(ctx, chain);
        let silence = SILENCES[usize::from(has_duty)];
        let silent_at = if is_new { Moment::START } else { chain.progress_at + silence };
        // While the log keeps growing, the relay is only slow, and fetching what it carries would slow it further.
        let relay_wait = RELAY_WAITS[usize::from(has_duty)];
        let stuck_at = self.awaited.map_or(Moment::NEVER, |(_, since)| since.max(self.held.1) + relay_wait);
        let is_patient = ctx.me.is_some() && !has_duty && self.relayed_until <= held;
        let relayed_at =
            self.relayed_at.map_or(Moment::START, |at| at + if is_patient { RELAY_PAUSE } else { relay_wait });
        let slack = ctx.line.slack() + for_distance(ctx);
        // Each gap has its own age, so the waits for several do not add up.
        self.ahead.drain(..self.ahead.partition_point(|(end, _)| *end <= held));
        // Only a saved fragment shows that something is missing. A leader can sign others for any slot of its own.
        self.ahead.truncate(self.ahead.partition_point(|(end, _)| *end <= best));
        let passed_at = self.ahead.front().map_or(Moment::NEVER, |(_, at)| *at + relay_wait);
        let idle_at = stuck_at.min(silent_at).max(relayed_at) + self.usual_lag.max(backoff);
        let overdue_at = idle_at.min(passed_at.min(idle_at) + backoff) + self.read_delay + slack;
        self.overdue_at = Some(overdue_at).filter(|at| *at > ctx.now);
        let is_old = is_old(ctx, chain);
        self.paging = (self.paging || is_new) && (is_old || best > held);
        let catching_up = self.paging || self.lag(ctx) > 2 * BEHIND || (self.resume.is_some() && best > held);
        if ctx.now >= overdue_at || catching_up {
            let next_at = if self.asked.is_empty() { ctx.now } else { self.ask_at };
            let want = self.wants.entry(None).or_insert(Want::new(next_at));
            want.renewed_at = ctx.now;
            if ctx.now >= want.next_at {
                want.sources = sources(ctx);
                // A short silence is most often a takeover, which all followers meet at once. It must not busy the gateways.
                if ctx.me.is_none() && best <= held && !is_old && ctx.since(chain.progress_at) < BEHIND {
                    spare_gateways(ctx, &mut want.sources);
                }
            }
        }
        let lacking = chain.best().header.end_index().saturating_sub(chain.held().header.end_index());
        let far = ctx.me.is_none() && (is_old || lacking > FAR_ENTRIES);
        let is_open = |tip: &Option<Hash>| tip.is_none_or(|tip| chain.connected(&tip).is_none());
        self.wants.retain(|tip, want| {
            is_open(tip)
                && ctx.since(want.renewed_at) < if tip.is_some() { 2 * REORDER_WAIT } else { Span::from_micros(1) }
        });
        // The relay carries nothing that a node has lacked for long.
        let assembling_since = self.assembling_since.filter(|_| !has_duty && !is_old && self.lag(ctx) < BEHIND);
        for (tip, want) in self.wants.iter_mut().filter(|(_, want)| ctx.now >= want.next_at).collect::<Vec<_>>() {
            // A gateway names a tip only when a vote waits for it.
            if tip.is_none() && want.waits_for_relay(ctx.now.min(passed_at), assembling_since) {
                want.next_at = ctx.now + RETRY;
                continue;
            }
            let gaps = if tip.is_none() { chain.gaps(AT_ONCE) } else { Vec::new() };
            if let Some(until) = gaps.first().and_then(|(_, lowest)| self.gaps.awaited_until(ctx.now, *lowest)) {
                want.next_at = until.min(ctx.now + NEXT_PEER);
                continue;
            }
            want.sources.retain(|peer| !self.gaps.is_busy(ctx.now, peer));
            want.next_at =
                ctx.now + ctx.line.pace(RETRY).doubled((want.tries / 2 + u32::from(tip.is_none())).min(3)) + slack / 2;
            want.tries += 1;
            let source = match ctx.me {
                None if tip.is_none() => self.sources.choose(ctx, chain.running(), &want.sources, want.tries),
                _ => ctx.pick(&want.sources),
            };
            let Some(source) = source else { continue };
            let delivery = if tip.is_none() && !self.asked.is_empty() { Delivery::Repeat } else { Delivery::Urgent };
            if tip.is_none() {
                want.next_at += if far { backoff.max(PAGE_WAIT) } else { backoff } + 2 * self.read_delay;
                self.ask_at = want.next_at;
                self.asked.drain(..self.asked.len().saturating_sub(REMEMBERED - 1));
                self.asked.push_back((source, ctx.now));
                self.gaps.end(&source);
            }
            if ctx.me.is_none() && std::mem::take(&mut self.has_gained) {
                let is_free = |peer: &PublicKey| self.asked.iter().all(|(asked, _)| asked != peer);
                let peers = Vec::from_iter(want.sources.iter().copied().filter(is_free));
                // The relay may yet close a gap that it has left only lately.
                let settled_at = assembling_since.unwrap_or(ctx.now);
                let old = self.ahead.iter().rfind(|(_, at)| *at + relay_wait + self.read_delay <= settled_at);
                for gap in gaps.iter().skip(1).filter(|(after, _)| old.is_some_and(|(end, _)| after < end)) {
                    self.gaps.ask(ctx, *gap, &peers, ctx.now + PAGE_WAIT + backoff + self.read_delay);
                }
            }
            let tip = tip
                .or(gaps.first().map(|(_, lowest)| *lowest))
                .or((best > held).then(|| chain.best().header.hash()))
                .and_then(|tip| chain.missing(&tip));
            let resume = self.resume.take().filter(|resume| self.seeking_fork || *resume > held);
            // A follower is often declined, and a long tail has no certificate to move the end of its log. But any
            // leader can sign a fragment for a slot to come, and nobody has anything after that.
            let is_past =
                |resume: &Position| *resume < best || resume.slot < ctx.schedule.genesis().slot_at(ctx.unix_ms);
            self.resume = resume.filter(|resume| ctx.me.is_none() && is_past(resume));
            let after = resume.unwrap_or(held).max(chain.root().position);
            ctx.send_keys(vec![source], delivery, Message::Fetch { after, tip });
        }
    }

    /// Notes a peer's answer, which `news` says brought a fragment, after the chain has taken it in.
    pub fn answered(&mut self, ctx: &Context, chain: &Chain, from: PublicKey, answer: &Segment, news: bool) {
        // Several large pages at once would overflow the socket.
        self.has_gained = (self.has_gained || news) && answer.size() < SEGMENT_BYTES * 3 / 4;
        if self.gaps.end(&from) {
            return;
        }
        let Some(last) = answer.fragments.last() else {
            // The peer has declined, so nothing is on its way.
            if self.asked.pop_back_if(|(asked, _)| *asked == from).is_some() {
                self.ask_at = ctx.now + NEXT_PEER;
                let lacks = chain.best().position() > chain.held().position() || is_old(ctx, chain);
                if let Some(want) = self.wants.get_mut(&None).filter(|_| lacks) {
                    want.next_at = want.next_at.min(ctx.now + NEXT_PEER.doubled((want.tries / 3).min(6)));
                }
            }
            return;
        };
        // It was cut short, or came from a disk and ends where the peer's memory begins.
        let full = if ctx.me.is_none() { SMALL_PAGE_BYTES * 3 / 4 } else { SEGMENT_BYTES };
        let is_part = answer.size() >= full || answer.certificates.iter().any(|c| c.is_checkpoint());
        let (id, root) = (last.id(), chain.root().position);
        let fits = id.position <= root || chain.connected(&id.hash).is_some();
        // An answer that does not fit is from another branch, which can part from the log anywhere above the checkpoint.
        let in_log = id.position <= root || chain.in_log(&id);
        self.seeking_fork =
            !fits || (self.seeking_fork && (!in_log || (!news && id.position < chain.held().position())));
        // What lies above a gap came by the relay, which is bringing the rest too.
        let has_closed_gap = news && id.position < chain.held().position() && !is_old(ctx, chain);
        let is_part = is_part && !has_closed_gap;
        self.resume = match (fits, in_log) {
            (false, _) => Some(root),
            (true, false) => Some(id.position),
            (true, true) => is_part.then_some(id.position),
        };
        // A short answer may only show that the peer is behind too.
        self.paging = ctx.me.is_none() && if is_part { news || self.paging } else { news && is_old(ctx, chain) };
        if news {
            self.frontier = (fits && ctx.me.is_none() && id.position < chain.best().position()).then_some(id.hash);
            self.sources.helped(ctx, from, is_part);
        }
        if ctx.me.is_none() && self.seeking_fork && self.asked.iter().any(|(asked, _)| *asked == from) {
            self.sources.seek_fork(from, fits.then_some(id.position));
        }
        let is_latest = self.time_answer(ctx, from, news || self.seeking_fork);
        for (tip, want) in self.wants.iter_mut().filter(|(_, want)| want.tries > 0) {
            if (news || self.seeking_fork || is_part) && (tip.is_some() || is_latest) {
                (want.next_at, want.tries) = (want.next_at.min(ctx.now + if news { Span::ZERO } else { GAP_WAIT }), 1);
            }
        }
    }

    /// Notes what the relay or the ledger has brought, after the chain has taken it in.
    pub fn relayed(&mut self, ctx: &Context, chain: &Chain, segment: &Segment, news: bool) {
        let last = segment.fragments.last().map(|last| last.id());
        if let Some(last) = last {
            self.relayed_until = self.relayed_until.max(last.position);
            let is_ahead = chain.connected(&last.hash).is_none();
            let is_highest = self.ahead.back().is_none_or(|(end, _)| *end < last.position);
            if news && is_ahead && is_highest && self.ahead.len() < MAX_AHEAD {
                self.ahead.push_back((last.position, ctx.now));
            }
        }
        if news && last.is_some_and(|last| chain.connected(&last.hash).is_some()) {
            // An adopted tail has no certificates, so the log does not grow while the relay carries one.
            self.relayed_at = Some(ctx.now);
        } else if !news && !has_duty(ctx, chain) {
            // The node had fetched it already.
            self.set_backoff(ctx, self.backoff(ctx) + RETRY / 2);
        }
    }

    fn set_backoff(&mut self, ctx: &Context, backoff: Span) {
        self.backoff = (backoff.min(MAX_BACKOFF[usize::from(ctx.me.is_some())]), ctx.now);
    }

    /// Learns from an answer how long to wait for the next, and says whether it was to the latest request.
    fn time_answer(&mut self, ctx: &Context, from: PublicKey, useful: bool) -> bool {
        let Some(at) = self.asked.iter().rposition(|(asked, _)| *asked == from) else { return false };
        let (took, backoff) = (ctx.since(self.asked[at].1), self.backoff(ctx));
        self.asked.drain(..=at);
        let least = if useful { backoff * 7 / 8 } else { backoff * 3 / 2 + RETRY / 2 };
        self.set_backoff(ctx, least.max((took * 3 / 2).saturating_sub(2 * RETRY)));
        self.asked.is_empty()
    }

    pub fn serve(&mut self, ctx: &mut Context, chain: &Chain, to: PublicKey, after: Position, tip: Option<Hash>) {
        let class = usize::from(ctx.schedule.id_of(&to).is_some());
        let spent = self.serving[class].debt(ctx.now) > 250 * MS;
        let behind = self.lag(ctx) > TOO_BUSY;
        // Followers that are all behind have their gaps in different places.
        let is_above = class == 0 && ctx.me.is_none() && after > chain.held().position();
        let mut stretch = Vec::new();
        if is_above && !spent && after < chain.best().position() {
            self.serving[class].charge_time(ctx.now, SEARCH_COST);
            stretch = chain.stretch_after(after);
        }
        stretch.truncate(stretch.iter().position(|f| Some(f.id().hash) == tip).map_or(usize::MAX, |last| last + 1));
        let tip = tip.filter(|tip| class == 1 || chain.link(tip).is_none() || chain.connected(tip).is_some());
        // One fragment of another branch would make the whole answer invalid.
        let frontier = self.frontier.filter(|end| class == 0 && chain.descends(end, &chain.held_id()));
        let fetched = frontier.iter().flat_map(|end| chain.ancestry(end)).map(|link| &link.fragment);
        let fetched =
            fetched.take_while(|fragment| !is_above && fragment.id().position > after.max(chain.held().position()));
        stretch.extend(Vec::from_iter(fetched).into_iter().rev());
        let lacks =
            after >= chain.held().position() && stretch.is_empty() && tip.is_none_or(|tip| chain.link(&tip).is_none());
        let on_duty = ctx.me.is_some_and(|me| is_on_duty(ctx, chain.running(), me));
        let excused = ctx.me.is_some_and(|me| is_excused(ctx, chain.running(), me));
        if class == 0 && (spent || lacks || excused || (behind && ctx.me.is_some())) {
            return decline(ctx, to);
        } else if spent {
            return;
        }
        let sparing = class == 0 && (ctx.me.is_some() || (behind && self.read_delay > TOO_BUSY));
        let rate = SERVING_RATES[class] / if sparing { SLOWDOWNS[usize::from(on_duty)] } else { 1 };
        let page = match (sparing, class) {
            (true, _) => Some(SMALL_PAGE_BYTES),
            (false, 0) => self.pages.next_bytes(ctx.now, to),
            (false, _) => Some(SEGMENT_BYTES),
        };
        let Some(page) = page else { return decline(ctx, to) };
        let mut bytes = page;
        if after < chain.root().position {
            ctx.outputs().push(Output::Serve { to, after, tip, bytes: if class == 1 { 2 * page } else { page } });
        } else {
            let answer = match tip.filter(|tip| chain.link(tip).is_some()) {
                Some(tip) => {
                    let ancestry = chain.ancestry(&tip).map(|link| &link.fragment).enumerate();
                    let wanted = ancestry.take_while(|(n, fragment)| *n == 0 || fragment.id().position > after);
                    let mut branch: Vec<_> = wanted.map(|(_, fragment)| fragment).collect();
                    let broken = branch.windows(2).position(|pair| !pair[0].header().follows(pair[1].header()));
                    branch.truncate(broken.map_or(branch.len(), |at| at + 1));
                    // An unsaved branch goes to a gateway from the top down. It then names what is still missing, and makes
                    // progress however many requests and repeated answers cross.
                    if class == 1 && branch[0].id().position > chain.held().position() {
                        let mut bytes = 0;
                        let fits = |fragment: &&&Arc<Fragment>| {
                            bytes += fragment.size();
                            bytes < page
                        };
                        branch.truncate(branch.iter().take_while(fits).count().max(1));
                    }
                    segment_within(chain, branch.into_iter().rev(), page)
                }
                None => segment_within(chain, chain.log_after(after).chain(stretch), page),
            };
            // Later fragments overtake one that is being dealt, and every witness would fetch it whole.
            let (dealt, until) = ctx.line.dealt;
            let is_dealt = |fragment: &Arc<Fragment>| fragment.id().position == dealt;
            if class == 1 && ctx.now < until && dealt > chain.held().position() && answer.fragments.iter().any(is_dealt)
            {
                return;
            }
            bytes = answer.size();
            if bytes > 0 {
                // A handoff may wait for what is not saved or has only just been. Catching up must not fill the line.
                let is_unsaved =
                    answer.fragments.last().is_some_and(|last| last.id().position > chain.held().position());
                let delivery =
                    if class == 1 && (is_unsaved || bytes < RECENT_BYTES) { Delivery::Urgent } else { Delivery::Bulk };
                ctx.send_keys(vec![to], delivery, Message::Log(answer));
            }
        }
        self.serving[class].charge_time(ctx.now, Span::from_micros(bytes as u64 / rate));
    }
}

#[cfg(test)]
mod tests;

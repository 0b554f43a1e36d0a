//! Fetching fragments that did not arrive, and serving them to others.
//!
//! A node is often behind because it is overloaded, and every answer adds to its load. So the search for the end of the
//! log has one request under way, only the answer to that request prompts the next, and what comes twice is
//! paid from a [`budget`]. A gateway with a duty asks whatever that costs, since votes wait for it.
//!
//! A follower catches up by the relay's streams. It fetches only when they bring nothing that it can use: on a branch that has
//! lost, or among gateways of 0.5.0.

mod budget;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use tidewater_messages::{SEGMENT_BYTES, segment_within};
use tidewater_rules::{Fragment, GatewayId, Hash, Position, PublicKey, Segment, Slot};
use tidewater_safety::Chain;
use tidewater_saving::{GAP_WAIT, REORDER_WAIT};
use tidewater_time::RateLimiter;

use self::budget::Budget;
use crate::{Delivery, Message, Moment, Output, Span, context::Context};
use tidewater_saving::BEHIND;
use tidewater_time::MS;

/// An answer to a follower stops at this size, so that it never holds a gateway's link for long.
const SMALL_PAGE_BYTES: usize = 512 << 10;
/// About the last 10 ms of the log at peak.
const RECENT_BYTES: usize = 96 << 10;
/// How long the relay gets to deliver a saved fragment before it is fetched, beyond what it usually takes: at a
/// gateway for which nobody waits, whose relay is still asking for shards until then, and at one with a duty.
const RELAY_WAITS: [Span; 2] = [Span::from_ms(150), Span::from_ms(70)];
/// A relay that has left no gap is only slow, or its leader has failed and the next will go on. A gateway without a duty
/// waits this long for its next bundle.
const RELAY_PAUSE: Span = Span::from_ms(400);
/// After this much silence the same two ask around, in case the relay has passed them by.
const SILENCES: [Span; 2] = [Span::from_ms(460), Span::from_ms(230)];
const RETRY: Span = Span::from_ms(40);
/// These waits allow for a round trip of this length, and grow with a longer one.
const NEAR: Span = Span::from_ms(20);
/// The wait after a peer has declined. It doubles with every third.
const NEXT_PEER: Span = Span::from_ms(10);
/// A follower fetches once the relay has been of no use for this long. It asks ever less often while that is no better.
const STUCK: Span = Span::from_ms(1_500);
/// The same for a gap under the rules of 0.5.0. Its nodes neither stream nor lend, so only a fetch can close that.
const STUCK_AMONG_OLD: Span = Span::from_ms(200);
const LAST_OLD_RULES: u32 = 6;
/// How many requests for the end of the log are remembered, to tell their answers from what nobody asked for.
const REMEMBERED: usize = 8;
/// How many bundles above the end of the log have their times kept.
const MAX_AHEAD: usize = 4_096;
/// Bytes a microsecond that are served to followers, and to gateways.
const SERVING_RATES: [u64; 2] = [72, 250];
/// A gateway serves followers this many times more slowly: off duty, and as leader or witness.
const SLOWDOWNS: [u64; 2] = [15, 24];
/// Among this many gateways, a leader or witness leaves followers to the others.
const ENOUGH_GATEWAYS: usize = 16;
/// A gateway that has lacked a saved fragment for this long serves no follower.
const TOO_BUSY: Span = Span::from_ms(300);

fn for_distance(ctx: &Context) -> Span {
    2 * ctx.saving.distance.round_trip.saturating_sub(NEAR)
}

/// Whether the log ends a whole slot or more behind the clock.
fn is_old(ctx: &Context, chain: &Chain) -> bool {
    ctx.schedule.genesis().slot_at(ctx.unix_ms) > chain.held().position().slot + 1
}

/// How long a follower leaves its log to the relay.
fn patience(ctx: &Context, chain: &Chain) -> Span {
    let has_gap = chain.best().position() > chain.held().position();
    if has_gap && ctx.schedule.rules(chain.running()).is_ok_and(|rules| rules <= LAST_OLD_RULES) {
        STUCK_AMONG_OLD
    } else {
        STUCK
    }
}

fn is_on_duty(ctx: &Context, slot: Slot, gateway: GatewayId) -> bool {
    ctx.duty(slot).is_some_and(|duty| duty.involves(gateway))
}

/// Whether this gateway leads or witnesses the running slot, or the one that it wishes for.
fn has_duty(ctx: &Context, chain: &Chain) -> bool {
    let slots = [chain.running(), chain.running().max(ctx.synced_wish)];
    ctx.me.is_some_and(|me| slots.into_iter().any(|slot| is_on_duty(ctx, slot, me)))
}

struct Want {
    sources: Vec<PublicKey>,
    next_at: Moment,
    /// Since when the next request has been held back for the relay.
    held_since: Option<Moment>,
    tries: u32,
    /// It has put its request off for another want's.
    has_yielded: bool,
    renewed_at: Moment,
}

impl Want {
    fn new(next_at: Moment) -> Want {
        Want { sources: Vec::new(), next_at, held_since: None, tries: 0, has_yielded: false, renewed_at: Moment::START }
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
    /// The peer whose last answer has led a follower on. Others may be on the same lost branch as itself.
    guide: Option<PublicKey>,
    /// Where the last request began.
    asked_after: Position,
    /// Until when the answer to the last request for a tip is expected.
    page_due_at: Moment,
    /// Where the next request starts, if not at the end of the log.
    resume: Option<Position>,
    /// An answer did not fit, so the node is looking for where its log parts from the others'.
    seeking_fork: bool,
    /// The latest requests for the end of the log that have no answer, oldest first.
    asked: VecDeque<PublicKey>,
    /// When the latest of them may be repeated.
    ask_at: Moment,
    budget: Budget,
    /// Where the last page that brought anything has ended.
    fetched_until: Position,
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
    /// The slot that this witness expects to take over from its own.
    pub successor: Slot,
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
        let has_duty = has_duty(ctx, chain);
        let restraint = if has_duty { Span::ZERO } else { self.budget.wait(ctx) };
        let silent_at = chain.progress_at + SILENCES[usize::from(has_duty)];
        // While the log keeps growing, the relay is only slow, and fetching what it carries would slow it further.
        let relay_wait = RELAY_WAITS[usize::from(has_duty)];
        let stuck_at = self.awaited.map_or(Moment::NEVER, |(_, since)| since.max(self.held.1) + relay_wait);
        let is_patient = !has_duty && self.relayed_until <= held;
        let relayed_at =
            self.relayed_at.map_or(Moment::START, |at| at + if is_patient { RELAY_PAUSE } else { relay_wait });
        let slack = ctx.saving.uplink.slack() + for_distance(ctx);
        // Each gap has its own age, so the waits for several do not add up.
        self.ahead.drain(..self.ahead.partition_point(|(end, _)| *end <= held));
        // Only a saved fragment shows that something is missing. A leader can sign others for any slot of its own.
        self.ahead.truncate(self.ahead.partition_point(|(end, _)| *end <= best));
        let passed_at = self.ahead.front().map_or(Moment::NEVER, |(_, at)| *at + relay_wait);
        let idle_at = stuck_at.min(silent_at).max(relayed_at) + self.usual_lag.max(restraint);
        let (overdue_at, catching_up) = match ctx.me {
            Some(_) => (
                idle_at.min(passed_at.min(idle_at) + restraint) + slack,
                self.lag(ctx) > 2 * BEHIND || (self.resume.is_some() && best > held),
            ),
            None => (*self.relayed_at.get_or_insert(ctx.now) + patience(ctx, chain) + self.read_delay, false),
        };
        self.overdue_at = Some(overdue_at).filter(|at| *at > ctx.now);
        if ctx.now >= overdue_at || catching_up {
            let next_at = if self.asked.is_empty() { ctx.now } else { self.ask_at };
            let want = self.wants.entry(None).or_insert(Want::new(next_at));
            want.renewed_at = ctx.now;
            if ctx.now >= want.next_at {
                want.sources = sources(ctx);
            }
        }
        let is_open = |tip: &Option<Hash>| tip.is_none_or(|tip| chain.connected(&tip).is_none());
        self.wants.retain(|tip, want| {
            is_open(tip)
                && ctx.since(want.renewed_at) < if tip.is_some() { 2 * REORDER_WAIT } else { Span::from_micros(1) }
        });
        // The relay carries nothing that a node has lacked for long.
        let assembling_since =
            self.assembling_since.filter(|_| !has_duty && !is_old(ctx, chain) && self.lag(ctx) < BEHIND);
        for (tip, want) in self.wants.iter_mut().filter(|(_, want)| ctx.now >= want.next_at).collect::<Vec<_>>() {
            // A gateway names a tip only when a vote waits for it.
            if tip.is_none() && want.waits_for_relay(ctx.now.min(passed_at), assembling_since) {
                want.next_at = ctx.now + RETRY;
                continue;
            }
            // The page that is on its way mostly serves this want too. It yields only once, since that page may be a liar's.
            want.has_yielded = !want.has_yielded && ctx.now < self.page_due_at && self.asked_after == held;
            if want.has_yielded {
                want.next_at = self.page_due_at;
                continue;
            }
            self.page_due_at = if tip.is_some() { ctx.now + RETRY } else { self.page_due_at };
            want.next_at = ctx.now + RETRY.doubled((want.tries / 2 + u32::from(tip.is_none())).min(3)) + slack / 2;
            want.tries += 1;
            // Other followers have had their chance to lend, so they may well have the same gap.
            let turns_to_gateway = ctx.me.is_none() && best > held && want.tries % 2 == 1;
            let is_gateway = |source: &&PublicKey| turns_to_gateway && ctx.schedule.id_of(source).is_some();
            let gateways = Vec::from_iter(want.sources.iter().filter(is_gateway).copied());
            let sources = if gateways.is_empty() { &want.sources } else { &gateways };
            let Some(source) = self.guide.take().or_else(|| ctx.pick(sources)) else { continue };
            let delivery = if tip.is_none() && !self.asked.is_empty() { Delivery::Repeat } else { Delivery::Urgent };
            if tip.is_none() {
                want.next_at += restraint
                    + if ctx.me.is_some() { Span::ZERO } else { ctx.since(self.held.1).min(patience(ctx, chain)) };
                self.ask_at = want.next_at;
                self.asked.drain(..self.asked.len().saturating_sub(REMEMBERED - 1));
                self.asked.push_back(source);
            }
            let tip = tip
                .or_else(|| chain.lowest_gap())
                .or((best > held).then(|| chain.best().header.hash()))
                .and_then(|tip| chain.missing(&tip));
            let resume = self.resume.take().filter(|resume| self.seeking_fork || *resume > held);
            let after = resume.unwrap_or(held).max(chain.root().position);
            self.asked_after = after;
            ctx.send_keys(vec![source], delivery, Message::Fetch { after, tip });
        }
    }

    /// Notes a peer's answer, which `news` says brought a fragment, after the chain has taken it in.
    pub fn answered(&mut self, ctx: &Context, chain: &Chain, from: PublicKey, answer: &Segment, news: bool) {
        let Some(last) = answer.fragments.last() else {
            // The peer has declined, so nothing is on its way.
            if (ctx.me.is_some() || patience(ctx, chain) < STUCK)
                && self.asked.pop_back_if(|asked| *asked == from).is_some()
            {
                self.ask_at = ctx.now + NEXT_PEER;
                let lacks = chain.best().position() > chain.held().position() || is_old(ctx, chain);
                if let Some(want) = self.wants.get_mut(&None).filter(|_| lacks) {
                    want.next_at = want.next_at.min(ctx.now + NEXT_PEER.doubled((want.tries / 3).min(6)));
                }
            }
            return;
        };
        // The top of a branch, whose lower part is still to come, shows no fork.
        let Position { slot, sequence } = answer.fragments[0].id().position;
        let parent = sequence.checked_sub(1).map(|sequence| Position { slot, sequence });
        let is_top = parent.is_some_and(|parent| parent > chain.held().position().max(self.asked_after));
        if is_top && ctx.me.is_some() && chain.connected(&last.id().hash).is_none() {
            return self.prompt(ctx, news, false, news);
        }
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
        self.fetched_until = if news { id.position } else { self.fetched_until };
        let is_latest = self.close_request(ctx, from, if news || self.seeking_fork { 0 } else { answer.size() });
        // A follower asks nobody again at once who cannot show progress, or a liar could lead it round in circles.
        let leads_on = news || (fits && id.position > self.asked_after);
        if ctx.me.is_none() && is_latest {
            self.guide = leads_on.then_some(from);
        }
        // The trees of 0.5.0 leave many short gaps, each of which takes a request.
        let lacks_more = self.resume.is_some() || chain.best().position() > chain.held().position();
        let is_prompted = if ctx.me.is_some() { news || self.seeking_fork || is_part } else { leads_on && lacks_more };
        self.prompt(ctx, is_prompted, is_latest, news);
    }

    fn prompt(&mut self, ctx: &Context, is_prompted: bool, is_latest: bool, news: bool) {
        if is_prompted {
            self.page_due_at = Moment::START;
        }
        for (tip, want) in self.wants.iter_mut().filter(|(_, want)| want.tries > 0 || want.has_yielded) {
            if is_prompted && (tip.is_some() || is_latest) {
                (want.next_at, want.tries) = (want.next_at.min(ctx.now + if news { Span::ZERO } else { GAP_WAIT }), 1);
            }
        }
    }

    /// Notes what the relay or the ledger has brought, after the chain has taken it in.
    pub fn relayed(&mut self, ctx: &Context, chain: &Chain, segment: &Segment, news: bool) {
        let last = segment.fragments.last().map(|last| last.id());
        let has_advanced = last.is_some_and(|last| last.position > self.relayed_until);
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
            (self.relayed_at, self.guide) = (Some(ctx.now), None);
        } else if !news && has_advanced && self.relayed_until <= self.fetched_until {
            self.budget.waste(ctx, segment.size());
            // The relay is late, but at work. If the node went on fetching ahead of it, the whole log would come twice.
            if ctx.me.is_some() && !has_duty(ctx, chain) {
                self.relayed_at = Some(ctx.now);
            }
        }
    }

    /// Notes an answer, and says whether it was to the latest request. What nobody asked for costs the budget nothing.
    fn close_request(&mut self, ctx: &Context, from: PublicKey, wasted_bytes: usize) -> bool {
        let Some(at) = self.asked.iter().rposition(|asked| *asked == from) else { return false };
        self.asked.drain(..=at);
        self.budget.waste(ctx, wasted_bytes);
        self.asked.is_empty()
    }

    pub fn serve(&mut self, ctx: &mut Context, chain: &Chain, to: PublicKey, after: Position, tip: Option<Hash>) {
        let class = usize::from(ctx.schedule.id_of(&to).is_some());
        let spent = self.serving[class].debt(ctx.now) > 250 * MS;
        let tip = tip.filter(|tip| class == 1 || chain.link(tip).is_none() || chain.connected(tip).is_some());
        let lacks = after >= chain.held().position() && tip.is_none_or(|tip| chain.link(&tip).is_none());
        let on_duty = ctx.me.is_some_and(|me| is_on_duty(ctx, chain.running(), me));
        let are_many = ctx.schedule.epoch(chain.running()).is_ok_and(|epoch| epoch.members.len() >= ENOUGH_GATEWAYS);
        let is_busy = (on_duty && are_many) || (ctx.me.is_some() && self.lag(ctx) > TOO_BUSY);
        if class == 0 && (spent || lacks || is_busy) {
            // A follower of 0.5.0 then asks another at once.
            return ctx.send_keys(vec![to], Delivery::Gossip, Message::Log(Segment::default()));
        } else if spent {
            return;
        }
        let rate =
            SERVING_RATES[class] / if class == 0 && ctx.me.is_some() { SLOWDOWNS[usize::from(on_duty)] } else { 1 };
        let page = [SMALL_PAGE_BYTES, SEGMENT_BYTES][class];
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
                None => segment_within(chain, chain.log_after(after), page),
            };
            // Later fragments overtake one that goes by coded broadcast, and every witness would fetch it whole.
            let (coded, until) = ctx.saving.uplink.coded;
            let is_coded = |fragment: &Arc<Fragment>| fragment.id().position == coded;
            if class == 1 && ctx.now < until && coded > chain.held().position() && answer.fragments.iter().any(is_coded)
            {
                return;
            }
            bytes = answer.size();
            if bytes > 0 {
                // A handoff may wait for what is not saved or has only just been. Catching up must not fill the line.
                let is_unsaved =
                    answer.fragments.last().is_some_and(|last| last.id().position > chain.held().position());
                let takes_over = |id| self.successor > chain.running() && is_on_duty(ctx, self.successor, id);
                let is_awaited = |id| is_unsaved || bytes < RECENT_BYTES || takes_over(id);
                let delivery =
                    if ctx.schedule.id_of(&to).is_some_and(is_awaited) { Delivery::Urgent } else { Delivery::Bulk };
                ctx.send_keys(vec![to], delivery, Message::Log(answer));
            }
        }
        self.serving[class].charge_time(ctx.now, Span::from_micros(bytes as u64 / rate));
    }
}

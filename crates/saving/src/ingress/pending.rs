//! Users' transactions, from admission until they are final.
//!
//! Those that the send window covers wait in one queue, and each leader gets a stream of those not yet saved, in order. A leader orders a prefix of
//! its stream and skips what the log already has, so the order survives any handoff.
//!
//! A saved fragment can still lose, to a lie or a sign-off. So a stream names the fragments that hold what it leaves
//! out, and a leader whose log lacks one takes no more of it. The gateway then puts those transactions back in their
//! places and starts a new stream.

mod censorship;
mod forward;
mod orphans;
mod unvouched;

use std::{
    collections::{BTreeMap, VecDeque, hash_map::Entry},
    sync::Arc,
};

use foldhash::HashMap;
use tidewater_fees::{Bytes, Payer};
use tidewater_rules::{
    Backing, Certificate, Fragment, FragmentId, Hash, Position, Predecessor, Refusal, SignedHeader, Slot, Transaction,
    merkle::Tree,
};
use tidewater_safety::{Chain, Seen};

pub(crate) use self::forward::WINDOW_BYTES;
use self::{censorship::Appeals, forward::Stream, orphans::Orphans};
use super::fair_queue::{Clients, Windows};
use crate::{
    Client, Context, Submission,
    fees::Funded,
    route::Route,
    window::{SendWindow, Terms},
};
use tidewater_messages::{Message, Output, Promised, Ticket};
use tidewater_time::{MS, Moment, Span};

/// So many repeats of each transaction always keep their tickets.
const SURE_REPEATS: usize = 64;
/// The further ones of all transactions. Half of it is more than a node lets wait, so the older half has mostly given up.
const MAX_FURTHER_REPEATS: usize = 1 << 20;
/// A longer trip counts as this in the average, so that one stall does not linger there.
const MAX_TRIP: Span = Span::from_ms(500);
const TERMS: Terms = Terms {
    // Wider than the leader's, so that a backlog waits in its intake, which serves the lightest gateways first.
    tolerance: Span::from_ms(250),
    // The leader's line takes the windows of all gateways at once after a handoff.
    line_time: Span::from_ms(10),
    // What is forwarded cannot be refused, so even a short turn must have time for every gateway's window.
    longest_trip: Span::from_ms(800),
    step_bytes: 32 << 10,
    // A surge of 70 Mbit/s at the usual trip.
    idle_bytes: 256 << 10,
    max_bytes: WINDOW_BYTES,
    // An eighth of a second of four times the peak.
    all_idle_bytes: 4 << 20,
};

enum State {
    Waiting { ticket: Option<Ticket>, repeats: Vec<Ticket> },
    Saved(FragmentId),
    Done,
}

struct Item {
    transaction: Transaction,
    state: State,
    /// It waits, but goes to no leader: see [`orphans`].
    is_parked: bool,
    /// It waits only for a checkpoint, since the log has it in this fragment: see [`unvouched`].
    logged_in: Option<FragmentId>,
    client: Client,
    /// Its bytes are set aside there while it waits.
    payer: Payer,
    submitted_at: Moment,
    forwarded_at: Moment,
}

impl Item {
    fn new(submitted_at: Moment, client: Client, transaction: Transaction, state: State) -> Item {
        Item {
            transaction,
            state,
            is_parked: false,
            logged_in: None,
            client,
            payer: Payer::Nobody,
            submitted_at,
            forwarded_at: Moment::START,
        }
    }

    /// It came with an appeal. It is for the running leader only, since its own gateway keeps its order.
    fn is_adopted(&self) -> bool {
        matches!(self.client, Client::Gateway(_))
    }

    fn needs_leader(&self, running: Slot) -> bool {
        self.is_in_flight() && self.transaction.fields().last_slot() >= running
    }

    fn is_in_flight(&self) -> bool {
        matches!(self.state, State::Waiting { .. }) && !self.is_parked && self.logged_in.is_none()
    }
}

fn has_lost(id: &FragmentId, chain: &Chain, seen: &Seen) -> bool {
    id.position <= chain.held_id().position && !seen.includes(id)
}

/// The submissions that one fragment answers, each with its offset there.
#[derive(Default)]
struct Answered {
    tickets: Vec<(Ticket, u32)>,
    transactions: Vec<(u32, Transaction)>,
}

impl Answered {
    fn add(&mut self, place: u32, transaction: &Transaction, tickets: impl Iterator<Item = Ticket>) {
        let before = self.tickets.len();
        self.tickets.extend(tickets.map(|ticket| (ticket, place)));
        if self.tickets.len() > before {
            self.transactions.push((place, transaction.clone()));
        }
    }

    fn give(self, ctx: &mut Context, header: SignedHeader, backing: Backing, tree: Arc<Tree>) {
        let Answered { tickets, transactions } = self;
        if tickets.is_empty() {
            return;
        }
        let leader = ctx.leader(header.slot);
        let promised = Promised { header, leader, backing: backing.clone(), tree: tree.clone(), transactions };
        ctx.outputs().push(Output::Promised(promised));
        ctx.outputs().push(match backing {
            Backing::None => Output::Signed { tickets, header, tree },
            _ => Output::Saved { tickets, header, backing, tree },
        });
    }
}

pub(crate) struct Outbox {
    stream_id: u64,
    pub route: Route,
    pub wants_signed: bool,
    queue: VecDeque<Item>,
    /// The slot that extends the log. No leader can order what has expired before it.
    running: Slot,
    /// This gateway has sealed the slots below this one.
    pub sealed: Slot,
    /// The offsets of the first item, and of the first one that is waiting and can still be ordered.
    front: u64,
    first_waiting: u64,
    /// The end of the newest item that has been saved.
    saved_end: u64,
    /// The offset of each item that is waiting.
    waiting: HashMap<Hash, u64>,
    /// The fragment, index and expiry of each item that an aggregator or a repeat has shown to be saved, until the final log has passed it.
    placed: HashMap<Hash, (FragmentId, u64, Slot)>,
    /// How many tickets the waiting items have beyond [`SURE_REPEATS`] each.
    further_repeats: usize,
    /// For each slot that is not all final, the last fragment that holds a saved item.
    saved_in: BTreeMap<Slot, FragmentId>,
    pub clients: Clients,
    pub send_window: SendWindow,
    streams: BTreeMap<Slot, Stream>,
    appeals: Appeals,
    orphans: Orphans,
    /// How far the log has been searched for [`unvouched`] items.
    searched: Position,

    /// When a transaction was last saved, or the first began to wait.
    progress_at: Moment,
    /// A moving average of the time from forwarded to saved.
    pub save_time: Span,

    flushed_at: Moment,
    next_flush: Option<Moment>,
}

impl Outbox {
    pub fn new(stream_id: u64) -> Outbox {
        Outbox {
            stream_id,
            route: Route::default(),
            wants_signed: false,
            queue: VecDeque::new(),
            running: Slot(0),
            sealed: Slot(0),
            front: 0,
            first_waiting: 0,
            saved_end: 0,
            waiting: HashMap::default(),
            placed: HashMap::default(),
            further_repeats: 0,
            saved_in: BTreeMap::new(),
            clients: Clients::default(),
            send_window: SendWindow::new(TERMS),
            streams: BTreeMap::new(),
            appeals: Appeals::default(),
            orphans: Orphans::default(),
            searched: Position::default(),
            progress_at: Moment::START,
            save_time: 16 * MS,
            flushed_at: Moment::START,
            next_flush: None,
        }
    }

    /// Whether nothing waits for a leader. What has expired only waits to be found in the log, or refused.
    fn is_idle(&self) -> bool {
        self.first_waiting == self.end()
    }

    /// Moves `first_waiting` up to a transaction that a leader can order.
    fn skip_what_no_leader_needs(&mut self) {
        let rest = self.queue.range((self.first_waiting - self.front) as usize..);
        self.first_waiting += rest.take_while(|item| !item.needs_leader(self.running)).count() as u64;
    }

    pub fn follow_slot(&mut self, running: Slot) {
        if std::mem::replace(&mut self.running, running) != running {
            self.orphans.may_be_new = true;
            let adopted =
                self.waiting.iter().filter(|(_, offset)| self.queue[(**offset - self.front) as usize].is_adopted());
            for id in adopted.map(|(id, _)| *id).collect::<Vec<Hash>>() {
                self.drop_adopted(&id);
            }
        }
        self.skip_what_no_leader_needs();
    }

    pub fn starved_for(&self, ctx: &Context) -> Span {
        if self.is_idle() { Span::ZERO } else { ctx.since(self.progress_at) }
    }

    pub fn deadline(&self) -> Moment {
        self.next_flush.unwrap_or(Moment::NEVER).min(self.clients.deadline())
    }

    fn end(&self) -> u64 {
        self.front + self.queue.len() as u64
    }

    fn item(&mut self, offset: u64) -> &mut Item {
        &mut self.queue[(offset - self.front) as usize]
    }

    pub fn holds(&self, id: &Hash) -> bool {
        self.waiting.contains_key(id)
    }

    /// Whether one of its own clients' transactions is waiting, or was saved from here and is not final.
    pub fn answers_for(&self, name: Predecessor) -> bool {
        self.own_item(name).is_some() || self.placed.contains_key(&name.id)
    }

    /// The index of a transaction that was saved from here, which the log may still lack.
    pub fn placed_at(&self, id: &Hash) -> Option<u64> {
        self.placed.get(id).map(|(_, index, _)| *index)
    }

    /// Adds a ticket to a transaction that is waiting already.
    fn join(&mut self, ctx: &mut Context, ticket: Ticket, id: &Hash) -> bool {
        let Some(offset) = self.waiting.get(id).copied() else { return false };
        if self.item(offset).is_adopted() {
            // The submission takes its place, at the end of the queue.
            self.drop_adopted(id);
            return false;
        }
        if let State::Waiting { repeats, .. } = &mut self.item(offset).state {
            repeats.push(ticket);
            self.further_repeats += usize::from(repeats.len() > SURE_REPEATS);
        }
        if self.further_repeats > MAX_FURTHER_REPEATS {
            self.dismiss_older_repeats(ctx);
        }
        true
    }

    fn dismiss_older_repeats(&mut self, ctx: &mut Context) {
        for Item { state, transaction, .. } in &mut self.queue {
            if let State::Waiting { repeats, .. } = state
                && repeats.len() > SURE_REPEATS
            {
                let older = (repeats.len() - SURE_REPEATS).div_ceil(2);
                let tickets = repeats.drain(SURE_REPEATS..SURE_REPEATS + older).collect();
                ctx.outputs().push(Output::NoRoom { tickets, transaction: transaction.clone(), is_cut_off: false });
                self.further_repeats -= older;
            }
        }
    }

    fn send_window_bytes(&self, ctx: &Context) -> usize {
        self.send_window.bytes_after(self.starved_for(ctx), &ctx.uplink)
    }

    /// What may be in flight now.
    fn open_send_window(&self, ctx: &Context) -> Windows {
        Windows::new(self.send_window_bytes(ctx), self.send_window.trip())
    }

    /// Holds an admitted transaction until the send window covers it, or gives it back if it does now.
    pub fn hold_unless_covered(&mut self, ctx: &Context, submission: Funded) -> Option<Funded> {
        self.clients.hold_unless_covered(ctx.now, submission, self.open_send_window(ctx))
    }

    pub fn release_held(&mut self, ctx: &Context) -> Option<Funded> {
        self.clients.follow_time(ctx.now);
        self.clients.release(self.open_send_window(ctx))
    }

    /// For what is in flight or in the log, and so cannot be refused. If it came with an appeal, the submission takes that one's room.
    pub fn join_or_push(&mut self, ctx: &mut Context, submission: Funded) {
        if self.join(ctx, submission.ticket, &submission.transaction.id()) {
            ctx.refund(submission);
        } else {
            self.push_submission(ctx, submission);
        }
    }

    pub fn push_submission(&mut self, ctx: &Context, Funded { submission, payer }: Funded) {
        let Submission { ticket, client, transaction, .. } = submission;
        self.push(ctx, client, Some(ticket), transaction);
        self.item(self.end() - 1).payer = payer;
    }

    /// Nothing is set aside for it.
    pub fn push(&mut self, ctx: &Context, client: Client, ticket: Option<Ticket>, transaction: Transaction) {
        self.route.note(ctx.now, transaction.bytes().len());
        let item = self.wait(ctx, self.end(), client, ticket, transaction);
        self.queue.push_back(item);
        self.skip_what_no_leader_needs();
    }

    /// Sets aside the bytes of an item that must be ordered again, since the fragment that held it has lost.
    fn fund_again(&mut self, ctx: &mut Context, offset: u64, former: Payer) {
        let item = self.item(offset);
        item.payer = ctx.budget.take_again(former, item.transaction.bytes().len());
    }

    /// Queues a transaction that the log has in a fragment that may still lose, unless a repeat has done so already.
    pub fn keep_saved(
        &mut self,
        ctx: &Context,
        client: Client,
        transaction: Transaction,
        holder: FragmentId,
        index: u64,
    ) {
        let Entry::Vacant(place) = self.placed.entry(transaction.id()) else { return };
        place.insert((holder, index, transaction.fields().expiry()));
        self.rely_on(holder);
        self.queue.push_back(Item::new(ctx.now, client, transaction, State::Saved(holder)));
        self.skip_what_no_leader_needs();
    }

    /// Begins the wait of a transaction, and gives the item that belongs at `offset`.
    fn wait(
        &mut self,
        ctx: &Context,
        offset: u64,
        client: Client,
        ticket: Option<Ticket>,
        transaction: Transaction,
    ) -> Item {
        if self.is_idle() {
            self.progress_at = ctx.now;
        }
        self.waiting.insert(transaction.id(), offset);
        self.first_waiting = self.first_waiting.min(offset);
        self.clients.sent(client, &transaction);
        Item::new(ctx.now, client, transaction, State::Waiting { ticket, repeats: Vec::new() })
    }

    fn rely_on(&mut self, fragment: FragmentId) {
        let last = self.saved_in.entry(fragment.position.slot).or_insert(fragment);
        *last = fragment.max(*last);
    }

    /// Ends the wait of a transaction that came with an appeal. No submission waits for one, since it would have taken its place.
    fn drop_adopted(&mut self, id: &Hash) {
        assert!(self.resolve(id, State::Done).next().is_none(), "a submission would get no answer");
    }

    /// Ends the wait of a transaction, and gives its tickets. The caller owes each an answer.
    fn resolve(&mut self, id: &Hash, state: State) -> impl Iterator<Item = Ticket> + use<> {
        let mut tickets = (None, Vec::new());
        if let Some(offset) = self.waiting.remove(id) {
            let item = &mut self.queue[(offset - self.front) as usize];
            if std::mem::take(&mut item.is_parked) {
                self.orphans.parked.remove(&offset);
                self.clients.unparked(item.client, &item.transaction);
            } else if item.logged_in.take().is_some() {
                self.clients.unparked(item.client, &item.transaction);
            } else {
                self.clients.resolved(item.client, &item.transaction);
            }
            if let State::Waiting { ticket, repeats } = std::mem::replace(&mut item.state, state) {
                self.further_repeats -= repeats.len().saturating_sub(SURE_REPEATS);
                tickets = (ticket, repeats);
            }
            self.skip_what_no_leader_needs();
        }
        tickets.0.into_iter().chain(tickets.1)
    }

    /// Tells the send window of the newest of `ids`, unless the leader had that sooner from another gateway.
    fn measure_trip(&mut self, ctx: &Context, slot: Slot, ids: &[Hash]) {
        let Some(taken) = self.streams.get(&slot).map(Stream::taken) else { return };
        let newest = ids.iter().rev().filter_map(|id| self.waiting.get(id).copied()).find(|offset| *offset < taken);
        if let Some(forwarded_at) = newest.map(|offset| self.item(offset).forwarded_at) {
            self.send_window.saved(ctx.now, slot, forwarded_at, self.clients.in_flight_bytes(), &ctx.uplink);
        }
    }

    /// Marks those of `ids` that are waiting as saved in `fragment`.
    fn save(&mut self, ctx: &mut Context, fragment: FragmentId, first: u32, ids: &[Hash]) -> Answered {
        let mut answered = Answered::default();
        let (mut measured, mut own_bytes, mut set_aside) = (false, 0, Bytes::default());
        self.measure_trip(ctx, fragment.position.slot, ids);
        for (id, place) in ids.iter().zip(first..) {
            let Some(offset) = self.waiting.get(id).copied() else { continue };
            if !std::mem::replace(&mut measured, true) {
                let Item { submitted_at, forwarded_at, .. } = *self.item(offset);
                let trip = ctx.since(forwarded_at.max(submitted_at)).min(MAX_TRIP);
                self.save_time = (7 * self.save_time + trip) / 8;
                ctx.distance.wait = self.save_time.min(trip);
                ctx.stage("trip", forwarded_at.max(submitted_at));
                self.progress_at = ctx.now;
                self.rely_on(fragment);
            }
            self.saved_end = self.saved_end.max(offset + 1);
            let item = self.item(offset);
            let bytes = item.transaction.bytes().len();
            if item.forwarded_at != Moment::START && !item.is_adopted() {
                own_bytes += bytes as u64;
                set_aside += Bytes::of(item.payer, bytes);
            } else {
                ctx.budget.give_back(item.client, item.payer, bytes);
            }
            let state = if item.is_adopted() { State::Done } else { State::Saved(fragment) };
            let tickets = self.resolve(id, state);
            answered.add(place, &self.item(offset).transaction, tickets);
        }
        ctx.budget.saved(fragment, set_aside);
        if let Some(meter) = ctx.meter.as_mut().filter(|_| own_bytes > 0) {
            meter.saved(ctx.signer.now, fragment, own_bytes);
        }
        answered
    }

    /// The quick way to an answer: a fragment of which only this gateway's part is known, with or without receipts.
    pub fn placed(&mut self, ctx: &mut Context, message: &Message, from_leader: bool) {
        let Message::Placed { header, first, ids, path, taken, .. } = message else { return };
        let tree = Tree::from_run(header.count as usize, *first as usize, ids, path);
        let Some(tree) = tree.filter(|tree| tree.root() == header.entries_root).map(Arc::new) else { return };
        if from_leader {
            self.taken(ctx, header, *taken);
        } else {
            self.said_to_be_taken(ctx, header.slot, *taken, ids);
        }
        if let backing @ Backing::Certificate { .. } = message.placed_backing() {
            let (fragment, indexes) = (header.id(), header.first_index + u64::from(*first)..);
            let expiry_of =
                |id| Some(self.queue[(self.waiting.get(id)? - self.front) as usize].transaction.fields().expiry());
            self.placed.extend(
                ids.iter().zip(indexes).filter_map(|(id, index)| Some((*id, (fragment, index, expiry_of(id)?)))),
            );
            return self.save(ctx, fragment, *first, ids).give(ctx, *header, backing, tree);
        }
        let mut answered = Answered::default();
        for (offset, place) in ids.iter().zip(*first..).filter_map(|(id, place)| Some((self.waiting.get(id)?, place))) {
            let item = &self.queue[(offset - self.front) as usize];
            if let State::Waiting { ticket, repeats } = &item.state {
                answered.add(place, &item.transaction, ticket.iter().chain(repeats).copied());
            }
        }
        answered.give(ctx, *header, Backing::None, tree);
    }

    /// The sure way: the log itself, which also shows repeats sent elsewhere and tails adopted in a takeover.
    pub fn logged(&mut self, ctx: &mut Context, fragments: &[Arc<Fragment>], certificate: &Arc<Certificate>) {
        for (n, fragment) in fragments.iter().enumerate() {
            if self.waiting.is_empty() {
                return;
            }
            let answered = self.save(ctx, fragment.id(), 0, fragment.entries().ids());
            if !answered.tickets.is_empty() {
                let between = fragments[..fragments.len() - 1].iter().skip(n + 1);
                let links = between.map(|link| link.header().header).collect();
                let backing = Backing::Certificate { links, certificate: certificate.clone() };
                answered.give(ctx, *fragment.header(), backing, fragment.tree().clone());
            }
        }
    }

    /// Makes what was saved in a fragment that lost wait again, in its old place, and follows the log beyond its saved part. `seen` must include the log.
    pub fn recover(&mut self, ctx: &mut Context, chain: &Chain, seen: &Seen) {
        if self.saved_in.values().any(|id| has_lost(id, chain, seen)) {
            self.recover_each(ctx, chain, seen);
        }
        self.find_unvouched(chain);
    }

    /// The same, also if the items of one slot lie on several branches.
    pub fn recover_each(&mut self, ctx: &mut Context, chain: &Chain, seen: &Seen) {
        let has_lost = |id: &FragmentId| has_lost(id, chain, seen);
        self.orphans.may_be_new = true;
        self.saved_in.clear();
        self.placed.retain(|_, (fragment, ..)| !has_lost(fragment));
        self.start_streams_again();
        for offset in self.front..self.end() {
            match self.item(offset).logged_in {
                Some(fragment) if has_lost(&fragment) => self.return_to_flight(ctx, offset),
                Some(fragment) => self.rely_on(fragment),
                None => {}
            }
            let State::Saved(fragment) = self.item(offset).state else { continue };
            let transaction = self.item(offset).transaction.clone();
            let index = seen.index_of(&transaction.id(), transaction.fields().expiry());
            if !has_lost(&fragment) {
                self.rely_on(fragment);
            } else if let Some(index) = index.filter(|index| *index < chain.saved_len()) {
                let holder = chain.unfinal_holder(index).inspect(|holder| self.rely_on(*holder));
                self.item(offset).state = holder.map_or(State::Done, State::Saved);
            } else if self.holds(&transaction.id()) {
                // Its user has sent it again.
                self.item(offset).state = State::Done;
            } else {
                let Item { client, payer, .. } = *self.item(offset);
                *self.item(offset) = self.wait(ctx, offset, client, None, transaction);
                self.fund_again(ctx, offset, payer);
                self.skip_what_no_leader_needs();
            }
        }
    }

    /// Drops what has become final or can no longer be ordered. What lost must have been recovered.
    pub fn finalize(&mut self, ctx: &mut Context, root: Position) {
        self.saved_in.retain(|_, id| id.position > root);
        self.placed.retain(|_, (fragment, ..)| fragment.position > root);
        let mut expired = Vec::new();
        for item in &mut self.queue {
            match item.state {
                State::Saved(id) if id.position <= root => item.state = State::Done,
                State::Waiting { .. } if item.transaction.fields().last_slot() < root.slot => {
                    expired.push(Predecessor::from(&item.transaction))
                }
                _ => {}
            }
        }
        expired.iter().for_each(|name| self.refuse(ctx, &name.id, Refusal::Expired));
        self.refuse_descendants(ctx, expired);
    }

    /// Only for what the final log has ruled out.
    fn refuse(&mut self, ctx: &mut Context, id: &Hash, refusal: Refusal) {
        if let Some(offset) = self.waiting.get(id).copied() {
            let item = self.item(offset);
            ctx.budget.give_back(item.client, item.payer, item.transaction.bytes().len());
        }
        let tickets = self.resolve(id, State::Done);
        ctx.outputs().extend(tickets.map(|ticket| Output::Refused { ticket, refusal }));
    }

    /// Frees some of the items that are done with. A checkpoint ends a second's worth, and freeing 100,000 at once would
    /// hold up saving for 25 ms.
    fn free_done(&mut self) {
        let most = (self.queue.len() / 64).max(256);
        let done = self.queue.iter().take(most).take_while(|item| matches!(item.state, State::Done)).count();
        self.queue.drain(..done);
        self.front += done as u64;
    }
}

#[cfg(test)]
mod tests {
    use tidewater_rules::{ChainId, SecretKey};

    use super::*;

    #[test]
    fn items_are_freed_a_few_at_a_time_and_none_after_one_that_is_still_needed() {
        let transaction =
            Transaction::sign(&ChainId::new(Hash::ZERO), &SecretKey::from_seed([1; 32]), 0, Slot(1), b"").unwrap();
        let state = |n| if n == 60_000 { State::Waiting { ticket: None, repeats: Vec::new() } } else { State::Done };
        let item = |n| Item::new(Moment::START, Client::Trusted(0), transaction.clone(), state(n));
        let mut outbox = Outbox { queue: (0..64_000).map(item).collect(), ..Outbox::new(0) };
        outbox.free_done();
        assert_eq!(outbox.front, 1_000);
        (0..150).for_each(|_| outbox.free_done());
        assert_eq!((outbox.front, outbox.end()), (60_000, 64_000));
    }
}

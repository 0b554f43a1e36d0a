//! Bringing the final log to the ledger. Several gateways are on duty at once, each in the [`Role`] that the schedule gives it.
//!
//! An upload is tied to no turn, and the ledger keeps every piece. So each gateway looks at what is there, and fills the gaps.

mod budget;
mod gaps;
mod role;

use std::{collections::VecDeque, time::Duration};

use tidewater_inbox::{Posting, Rejection};
use tidewater_ledger_client::{Client, Error, MAX_ARRIVING_PIECES, Offer, Run, Span, Staged};
use tidewater_rules::{FragmentId, GatewayId, Position, SLOT_MS, Slot};
use tokio::{
    task::{AbortHandle, JoinSet, spawn_blocking},
    time::{Instant, sleep},
};

use self::{
    budget::Budget,
    gaps::{Gap, Reader},
    role::{Duty, EARLY_UPLOADERS, Role},
};
use crate::Tasks;

/// How often the poster looks for a new checkpoint, and the others on duty while one waits.
const POLL: Duration = Duration::from_millis(20);
/// How often it asks the ledger what is there.
const LOOK_EVERY: Duration = Duration::from_millis(250);
const RETRY: Duration = Duration::from_millis(100);
/// A posting is sent again after this long, since a new leader of the ledger does not have it.
const POST_AGAIN: Duration = Duration::from_millis(700);
/// Beside this many uploads of the same fragment a further one would starve them, if the line is what holds them up.
const CROWD: usize = 2;
/// Every so many slots a poster joins a crowd all the same, since liars can form one.
const OVERTAKING_SLOTS: u64 = 4;
/// The turns of two gateways that are on duty together are no further apart.
const NEAR_SLOTS: u64 = EARLY_UPLOADERS + 2;

type Failure = Box<dyn std::error::Error + Send + Sync>;

/// A piece of this gateway's that the last look at the ledger may not show.
struct Sent {
    span: Span,
    bytes: usize,
    began: Instant,
    /// What was on its way once it had begun, itself included.
    behind: usize,
    task: AbortHandle,
    arrived: Option<Instant>,
}

enum Done {
    Look(Instant, Result<Staged, Error>),
    Upload(Span, Result<(), Error>),
    Post(Result<(), Error>),
}

struct Poster<'a> {
    tasks: &'a Tasks<'a>,
    reader: Reader,
    budget: Budget,
    calls: JoinSet<Done>,
    duty: Option<Duty>,
    duty_since: Instant,
    /// The checkpoint at that time, until a later look has shown how far up to it the predecessor has got.
    inherited: Option<FragmentId>,
    staged: Option<Staged>,
    /// When the last look began, and the latest that has ended.
    asked_at: Instant,
    shown_at: Instant,
    /// `None` while a call is out.
    next_look: Option<Instant>,
    next_post: Option<Instant>,
    posted: Option<(Slot, Position)>,
    sent: Vec<Sent>,
    /// When the gateway first had each of its latest checkpoints.
    checkpoints: VecDeque<(Instant, Position)>,
    /// The ledger has been left waiting during this duty, so the gateway does the poster's work.
    stands_in: bool,
    /// It has no more to upload early for the slots up to this one.
    shared_through: Slot,
    warned: Option<Duty>,
}

impl Tasks<'_> {
    pub async fn post(&self) {
        let now = Instant::now();
        let mut poster = Poster {
            tasks: self,
            reader: Reader::new(self.log.clone()),
            budget: Budget::new(self.shared.config.settings.batch_bytes),
            calls: JoinSet::new(),
            duty: None,
            duty_since: now,
            inherited: None,
            staged: None,
            asked_at: now,
            shown_at: now,
            next_look: Some(now),
            next_post: Some(now),
            posted: None,
            sent: Vec::new(),
            checkpoints: VecDeque::new(),
            stands_in: false,
            shared_through: Slot(0),
            warned: None,
        };
        loop {
            if let Err(error) = poster.step().await {
                poster.fail(&error);
                sleep(RETRY).await;
            }
        }
    }
}

impl Poster<'_> {
    async fn step(&mut self) -> Result<(), Failure> {
        let (duty, now) = (self.tasks.duty(), Instant::now());
        self.budget.repair_time = self.tasks.shared.client.repair_time();
        if duty != self.duty {
            (self.duty, self.duty_since, self.stands_in) = (duty, now, false);
            self.inherited = Some(self.tasks.log.checkpoint().header.id());
            // A poster does not wait for the look that is out, since on a far line two in a row outlast its turn.
            let is_poster = duty.is_some_and(|duty| duty.role == Role::Poster);
            self.next_look = (is_poster || self.next_look.is_some()).then_some(now + POLL);
        }
        let has_begun_piece = match duty {
            Some(duty) => self.work(duty, now).await?,
            None => {
                self.rest();
                false
            }
        };
        let is_all_posted = |staged: &Staged| staged.tip.position() >= self.tasks.log.checkpoint().position();
        let wait = match duty {
            Some(duty) if duty.role == Role::Poster || !self.staged.as_ref().is_some_and(is_all_posted) => POLL,
            _ => self.tasks.time_to_next_duty(),
        };
        tokio::select! {
            biased;
            Some(done) = self.calls.join_next() => done.map_or(Ok(()), |done| self.finish(done)),
            () = async { if !has_begun_piece { sleep(wait).await } } => Ok(()),
        }
    }

    /// It tries further replicas for about a turn.
    fn client(&self) -> Client {
        self.tasks.shared.client.clone().with_timeout(Duration::from_millis(SLOT_MS) + self.budget.repair_time)
    }

    /// Others send what is left by now, and what is overdue.
    fn rest(&mut self) {
        (self.staged, self.checkpoints) = Default::default();
        self.sent.retain(|sent| sent.arrived.is_none());
        self.give_up(|budget, sent, _| sent.began.elapsed() > budget.target());
    }

    /// Ends the pieces with which too much is on its way. The oldest goes on, or a slow line would never see one through.
    fn give_up(&mut self, is_too_much: impl Fn(&Budget, &Sent, usize) -> bool) {
        let mut bytes = 0;
        let is_dropped = |sent: &mut Sent| {
            let before = bytes;
            bytes += if sent.arrived.is_none() { sent.bytes } else { 0 };
            before > 0 && bytes > before && is_too_much(&self.budget, sent, bytes)
        };
        self.sent.extract_if(.., is_dropped).for_each(|sent| sent.task.abort());
    }

    /// Says whether it has begun a piece.
    async fn work(&mut self, duty: Duty, now: Instant) -> Result<bool, Failure> {
        let checkpoint = self.tasks.log.checkpoint();
        if self.checkpoints.back().is_none_or(|(_, last)| *last != checkpoint.position()) {
            self.checkpoints.push_back((now, checkpoint.position()));
        }
        // The last that it has had for as long as its role waits for others.
        let is_ripe = |(since, _): &(Instant, Position)| now >= *since + duty.role.patience();
        while self.checkpoints.get(1).is_some_and(is_ripe) {
            self.checkpoints.pop_front();
        }
        let ripe = self.checkpoints.front().filter(|first| is_ripe(first)).map(|(_, position)| *position);
        if self.next_look.take_if(|due| *due <= now).is_some() {
            let client = self.client();
            self.asked_at = now;
            self.calls.spawn(async move { Done::Look(now, client.staged().await) });
        }
        let Some(tip) = self.staged.as_ref().map(|staged| staged.tip.position()) else { return Ok(false) };
        let is_new = self.posted != Some((duty.slot, checkpoint.position()));
        let is_late = ripe.is_some_and(|ripe| ripe > tip);
        if duty.role.may_post() && is_late && self.next_post.take_if(|due| is_new || *due <= now).is_some() {
            let chain = *self.tasks.shared.schedule().chain();
            let posting = Posting::sign(&chain, &self.tasks.shared.config.key, duty.slot, checkpoint.clone());
            let client = self.client();
            self.calls.spawn(async move { Done::Post(client.post(&posting).await) });
            self.posted = Some((duty.slot, checkpoint.position()));
        }
        let (count, bytes) = self.under_way().fold((0, 0), |(count, bytes), sent| (count + 1, bytes + sent.bytes));
        let Some(ripe) = ripe.filter(|_| is_late && count < MAX_ARRIVING_PIECES && self.budget.has_room(bytes)) else {
            return Ok(false);
        };
        let Some(gap) = self.choose_gap(duty, ripe, now).await? else { return Ok(false) };
        let (reader, size) = (self.reader.clone(), self.budget.piece_bytes());
        let (chain, key) = (*self.tasks.shared.schedule().chain(), self.tasks.shared.config.key.clone());
        let read = move || {
            let piece = reader.piece(gap, &checkpoint, size)?;
            Ok::<_, Failure>(piece.and_then(|piece| Some((Offer::sign(&chain, &key, &piece)?, piece))))
        };
        let Some((offer, piece)) = spawn_blocking(read).await?? else {
            self.shared_through = self.shared_through.max(gap.share.unwrap_or_default());
            return Ok(false);
        };
        let (client, span, size) = (self.client(), offer.span, piece.size());
        let task = self.calls.spawn(async move { Done::Upload(span, client.upload(offer, &piece).await) });
        self.sent.push(Sent { span, bytes: size, began: Instant::now(), behind: bytes + size, task, arrived: None });
        Ok(true)
    }

    fn under_way(&self) -> impl Iterator<Item = &Sent> {
        self.sent.iter().filter(|sent| sent.arrived.is_none())
    }

    async fn choose_gap(&mut self, duty: Duty, ripe: Position, now: Instant) -> Result<Option<Gap>, Failure> {
        let Some(staged) = self.staged.clone().filter(|_| duty.role.uploads()) else { return Ok(None) };
        let schedule = self.tasks.shared.schedule();
        let me = schedule.id_of(&self.tasks.shared.config.key.public());
        // What is on its way is only its sender's word. It counts near that one's turn, and for the poster little even then.
        let leaders = |first: Slot, last| {
            Vec::from_iter(first.through(last).filter_map(|slot| Some(schedule.duty(slot).ok()?.leader)))
        };
        let near = leaders(duty.slot.saturating_sub(NEAR_SLOTS), duty.slot + NEAR_SLOTS);
        let earlier = leaders(duty.slot.saturating_sub(OVERTAKING_SLOTS), duty.slot.saturating_sub(1));
        let is_other = |run: &&Run| Some(run.gateway) != me && near.contains(&run.gateway);
        let others = Vec::from_iter(staged.arriving.iter().filter(is_other).copied());
        let is_awaited = |run: &&Run| {
            let sends_it = |gateway: &&GatewayId| {
                let holds = |other: &Run| (other.span.first..=other.span.last.position).contains(&run.span.first);
                others.iter().any(|other| other.gateway == **gateway && holds(other))
            };
            let overtakes = duty.slot.0.is_multiple_of(OVERTAKING_SLOTS);
            // On a far line, pieces that are in time outlast several turns.
            let is_in_time = |(turns, gateway): (u64, &GatewayId)| {
                let since_its_turn = now - self.duty_since + Duration::from_millis(turns * SLOT_MS);
                *gateway == run.gateway && since_its_turn < self.budget.handover() && (turns == 0 || !overtakes)
            };
            duty.role != Role::Poster
                || (0..).zip(earlier.iter().rev()).any(is_in_time)
                || earlier.iter().filter(sends_it).count() >= CROWD && !overtakes
        };
        let runs = staged.arrived.iter().chain(others.iter().filter(is_awaited)).map(|run| run.span);
        let (spans, reader) = (runs.chain(self.sent.iter().map(|sent| sent.span)).collect(), self.reader.clone());
        let gaps = spawn_blocking(move || reader.gaps(&staged.tip, spans)).await?;
        let Some(front) = gaps.first().copied().filter(|gap| gap.after.position < ripe) else { return Ok(None) };
        self.stands_in = others.is_empty() && (self.stands_in || self.under_way().next().is_none());
        Ok(match duty.role {
            Role::Poster => match self.inherited {
                Some(id) => gaps.iter().find_map(|gap| gap.above(id)).filter(|gap| gap.after.position < ripe),
                None => Some(front),
            },
            _ if self.stands_in => Some(front),
            _ => gaps::ahead(&gaps, duty.slot, self.shared_through, ripe),
        })
    }

    fn finish(&mut self, done: Done) -> Result<(), Failure> {
        let (now, status) = (Instant::now(), &self.tasks.shared.status);
        let outcome = match done {
            Done::Look(asked, _) if asked < self.shown_at => Ok(()),
            Done::Look(asked, staged) => {
                if asked == self.asked_at {
                    self.next_look.get_or_insert(if asked < self.duty_since { now } else { asked + LOOK_EVERY });
                }
                (self.staged, self.shown_at) = (None, asked);
                let staged = self.staged.insert(staged?);
                self.inherited.take_if(|_| asked >= self.duty_since + POLL);
                let is_passed = |sent: &Sent| sent.span.first <= staged.tip.position();
                let is_shown = |sent: &mut Sent| is_passed(sent) || sent.arrived.is_some_and(|at| at <= asked);
                self.sent.extract_if(.., is_shown).for_each(|sent| sent.task.abort());
                Ok(())
            }
            Done::Upload(span, outcome) => {
                let Some(at) = self.sent.iter().position(|sent| sent.span == span) else { return Ok(()) };
                let sent = &mut self.sent[at];
                if outcome.is_ok() {
                    sent.arrived = Some(now);
                    self.budget.took(sent.bytes, sent.behind, now - sent.began);
                    status.lock().posted_bytes += sent.bytes as u64;
                    self.give_up(|budget, _, bytes| budget.is_swamped_by(bytes));
                } else {
                    // What it knows of the ledger may be the cause.
                    self.staged = None;
                    self.budget.failed(self.sent.remove(at).began.elapsed());
                }
                outcome
            }
            Done::Post(outcome) => {
                self.next_post = Some(now + if outcome.is_ok() { POST_AGAIN } else { LOOK_EVERY });
                outcome.map(|()| status.lock().posted_batches += 1)
            }
        };
        match outcome {
            // Another was first, or the turn has just ended.
            Err(Error::Rejected(Rejection::AlreadySettled)) => Ok(()),
            Err(Error::Rejected(Rejection::OutOfTurn { .. }))
                if self.duty.is_none_or(|duty| duty.role != Role::Poster) =>
            {
                Ok(())
            }
            outcome => Ok(outcome?),
        }
    }

    /// Counts every failure, and logs the first of each duty. Only the poster's is a warning, since the others only help it.
    fn fail(&mut self, error: &Failure) {
        self.tasks.shared.status.lock().failed_posts += 1;
        match self.duty.filter(|duty| self.warned.replace(*duty) != Some(*duty)) {
            Some(Duty { role: Role::Poster, slot }) => {
                tracing::warn!(%error, slot = slot.0, "a batch could not be posted")
            }
            Some(Duty { role, slot }) => tracing::info!(%error, slot = slot.0, ?role, "could not help to post a batch"),
            None => {}
        }
    }
}

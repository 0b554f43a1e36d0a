//! Reads the feed by long polls, so that moving to another node is no different from the next read.

use std::time::Duration;

use futures_util::{FutureExt, future::BoxFuture};
use tidewater_rules::{Level, Position, SLOT_MS, Slot};
use tokio::{
    sync::mpsc,
    time::{Instant, sleep, sleep_until},
};

use super::{
    Batch,
    track::{Fit, Track},
};
use crate::{
    Client, Error, Rpc, Verifier,
    wire::{FeedPage, FeedRead, MessagesFrom},
};

/// No log gets this far, so a read from here brings only a checkpoint and a block.
pub(super) const BEYOND: Position = Position { slot: Slot(1 << 52), sequence: 0 };
/// Even an idle chain grows many times in this long, so a node that has nothing loses its turn.
const POLL_MS: u64 = 1_000;
/// The least time between two reads at the log's end, each of which costs a certificate's check.
const PACE: Duration = Duration::from_millis(5);
/// The same after a round of the nodes that has brought nothing.
const PAUSE: Duration = Duration::from_millis(250);
/// The time between two second opinions. It doubles whenever one ends a turn in which no page fitted.
const LEAST_PATIENCE: Duration = Duration::from_secs(2);
const MOST_PATIENCE: Duration = Duration::from_secs(128);

pub(super) struct Reader {
    client: Client,
    track: Track,
    out: mpsc::Sender<Batch>,
    /// The one in use first.
    nodes: Vec<(usize, Rpc)>,
    /// Another node's checkpoint and block. The one in use may be cut off, trickle, or hide that its branch has lost.
    opinion: BoxFuture<'static, (usize, Result<FeedPage, Error>)>,
    opinions: usize,
    patience: Duration,
    /// Where the feed stood at the last opinion.
    stood: Position,
    /// When it next reports that nothing has come, unless an event does.
    stalled_at: Instant,
}

impl Reader {
    pub fn new(client: Client, track: Track, out: mpsc::Sender<Batch>) -> Reader {
        // A feed has one long poll open, which must not wait for other calls.
        let nodes = client.round().map(|(place, node)| (place, node.out_of_turn()));
        let (nodes, stood, opinion) = (nodes.collect(), track.position(), std::future::pending().boxed());
        let stalled_at = Instant::now() + longest_silence(&client, &track);
        Reader { client, track, out, nodes, opinion, opinions: 0, patience: LEAST_PATIENCE, stood, stalled_at }
    }

    pub async fn run(mut self, until: Option<Position>) {
        let (mut fruitless, mut failures) = (0, 0);
        self.seek_opinion();
        while !until.is_some_and(|end| self.track.has_reached(end)) {
            let (began, node) = (Instant::now(), self.nodes[0].1.clone());
            let stepped = self.step(&node).await;
            self.flush().await;
            if Instant::now() >= self.stalled_at {
                _ = self.out.send(Err(Error::timed_out("no node brings the feed any further"))).await;
                self.stalled_at = Instant::now() + Duration::from_millis(POLL_MS);
            }
            failures = match stepped {
                Err(_) => failures + 1,
                // The next read shows whether this node has failed.
                Ok(true) if self.track.is_doubted() => failures,
                Ok(_) => 0,
            };
            match stepped {
                Ok(true) => continue,
                Err(error @ Error::LostCursor) => return drop(self.out.send(Err(error)).await),
                Err(error) if failures % self.nodes.len() == 0 => drop(self.out.send(Err(error)).await),
                _ => {}
            }
            self.nodes.rotate_left(1);
            self.track.forget_doubt();
            fruitless += 1;
            if fruitless % self.nodes.len() == 0 {
                sleep_until(began + PAUSE).await;
            }
        }
    }

    async fn flush(&mut self) {
        if !self.track.events.is_empty() {
            _ = self.out.send(Ok(std::mem::take(&mut self.track.events))).await;
            self.stalled_at = Instant::now() + longest_silence(&self.client, &self.track);
        }
    }

    /// One read. False if the node is to lose its turn.
    async fn step(&mut self, node: &Rpc) -> Result<bool, Error> {
        let (client, began) = (self.client.clone(), Instant::now());
        let read = FeedRead { timeout_ms: POLL_MS, ..self.track.wanted() };
        let mut reading = std::pin::pin!(client.feed_page(node, read));
        let is_outdated = |track: &Track| (track.wanted().from, track.wanted().level) != (read.from, read.level);
        let answer = loop {
            tokio::select! {
                biased;
                (place, opinion) = &mut self.opinion => {
                    if self.heed(place, opinion.unwrap_or_default()) || is_outdated(&self.track) {
                        return Ok(true);
                    }
                    self.flush().await;
                }
                answer = &mut reading => break answer?,
            }
        };
        self.take_levels(&answer);
        if answer.page.is_none() || is_outdated(&self.track) {
            let now = self.track.wanted();
            return Ok(is_outdated(&self.track) || (now.unfinal, now.unsettled) != (read.unfinal, read.unsettled));
        }
        let end = answer.end;
        let keeps_turn = self.take_page(node, answer).await?;
        if self.track.has_reached(end) {
            self.flush().await;
            sleep_until(began + PACE).await;
        }
        Ok(keeps_turn)
    }

    fn take_levels(&mut self, answer: &FeedPage) {
        if let Some(checkpoint) = &answer.checkpoint {
            self.track.finalize(checkpoint.header.id());
        }
        if let Some(block) = &answer.settled {
            self.track.settle(block.value.tip, block.value.settled);
        }
    }

    async fn take_page(&mut self, node: &Rpc, mut answer: FeedPage) -> Result<bool, Error> {
        let Some(page) = answer.page.take() else { return Ok(false) };
        let (level, count) = (page.level(), page.fragments.len());
        let last = page.fragments[count - 1].fragment;
        let first = match self.track.fit(&page.fragments) {
            Fit::From(first) => first,
            Fit::Doubtful => return Ok(true),
            Fit::Apart(base) if self.client.is_replaced(node, base).await => return Err(Error::LostCursor),
            Fit::Apart(_) => return Err(node.no_answer("its log does not continue the final one")),
            Fit::Elsewhere(lost) => {
                self.track.rewind(self.client.block_before(node, lost).await?);
                return Ok(true);
            }
        };
        for part in page.fragments.into_iter().skip(first) {
            let leader = |verifier: &Verifier| {
                let schedule = verifier.schedule();
                schedule.key(schedule.duty(part.fragment.slot)?.leader)
            };
            let leader = if part.fragment.sequence == 0 { Some(self.client.checked(leader).await?) } else { None };
            self.track.begin(&part.fragment, leader, &answer)?;
            while let Some(number) = self.track.due_message() {
                self.flush().await;
                let asked = MessagesFrom { number, height: part.fragment.ledger_height, direct: false };
                let withheld = || node.no_answer(format!("it withholds the ledger's message {number}"));
                let queued = node.messages(asked).await?.ok_or_else(withheld)?;
                self.client.verify(&queued).await?;
                self.track.give_messages(queued.from(number).ok_or_else(withheld)?);
            }
            self.track.finish(part);
        }
        match level {
            Level::Settled => self.track.settle(last.id(), last.end_index()),
            Level::Final => _ = self.track.finalize(last.id()),
            Level::Signed | Level::Saved => {}
        }
        Ok(first < count)
    }

    fn seek_opinion(&mut self) {
        let Some(turn) = self.opinions.checked_rem(self.nodes.len() - 1) else { return };
        let (client, (place, node)) = (self.client.clone(), self.nodes[1 + turn].clone());
        let (read, wait) = (FeedRead { from: BEYOND, ..self.track.wanted() }, sleep(self.patience));
        (self.opinions, self.stood) = (self.opinions + 1, self.track.position());
        self.opinion = wait.then(async move |()| (place, client.feed_page(&node, read).await)).boxed();
    }

    /// Turns to the node at `place` if its final log is beyond the feed, unless the one in use is closing that gap.
    fn heed(&mut self, place: usize, opinion: FeedPage) -> bool {
        self.take_levels(&opinion);
        let now = self.track.position();
        let gained_ms = now.slot.0.saturating_sub(self.stood.slot.0).saturating_mul(SLOT_MS);
        let is_slow = Duration::from_millis(gained_ms) <= 2 * self.patience;
        let is_ahead = opinion.checkpoint.is_some_and(|checkpoint| checkpoint.position() > now);
        let turn = self.nodes.iter().position(|(other, _)| *other == place && is_ahead && is_slow).unwrap_or(0);
        self.nodes.rotate_left(turn);
        if turn > 0 && now == self.stood {
            self.patience = (2 * self.patience).min(MOST_PATIENCE);
        } else if now > self.stood {
            self.patience = (self.patience * 7 / 8).max(LEAST_PATIENCE);
        }
        self.seek_opinion();
        turn > 0
    }
}

/// Even an idle chain has events, but those of the settled log come only with each block.
fn longest_silence(client: &Client, track: &Track) -> Duration {
    let is_settled = track.wanted().level == Level::Settled;
    client.timeout + Duration::from_millis(if is_settled { client.verifier().genesis().block_ms } else { 0 })
}

//! Reading the ledger's board while the chain waits, and bringing it what the node holds.

use std::{
    convert::Infallible,
    path::Path,
    sync::{Arc, atomic::Ordering::SeqCst},
    time::Duration,
};

use tidewater_inbox::{Request, StallRequest};
use tidewater_ledger_client::Error;
use tidewater_rules::{Anchor, Board, Errand, Holdings, Notes, POST_BYTES, Post, Verify};
use tidewater_store::Disk;
use tokio::{
    task::spawn_blocking,
    time::{Instant, sleep, timeout},
};

use crate::{DISK_WAIT, Settler, Tasks, Update, file::File, notice::give_notice, scatter};

/// When a follower begins to read the board. A running chain makes a checkpoint every second.
const STALLED_AFTER: Duration = Duration::from_millis(1_500);
/// How long the node gets to answer the board, which may take a sync. A later answer goes with the next reading.
const ANSWER_WAIT: Duration = Duration::from_millis(50);
/// A node answers each reading with a few errands, and repeats those that are dropped.
const MAX_ERRANDS: usize = 16;
/// A notice holds for a minute, and may itself wait on a full line.
const NOTICE_EVERY: Duration = Duration::from_secs(15);

pub type AskHoldings = Box<dyn Fn(&Board) -> Holdings + Send + Sync>;

impl Settler {
    /// Sets how it learns what the node has to show a sign-off. That must not block. Only the first call counts.
    pub fn speak_for(&self, holdings: impl Fn(&Board) -> Holdings + Send + Sync + 'static) {
        self.0.holdings.get_or_init(|| Box::new(holdings));
    }

    /// As they were last [kept](Errand::Keep).
    pub fn notes(&self) -> Notes {
        self.0.notes_file.read().unwrap_or_default()
    }

    /// Whether a start on this folder would find its notes whole.
    pub fn has_notes(disk: Arc<dyn Disk>, dir: &Path) -> bool {
        File::new(disk, dir.join("notes")).read::<Notes>().is_some()
    }

    /// How many of the notes that it was given to keep are on disk, or replaced there by later ones.
    pub fn notes_written(&self) -> u64 {
        self.0.notes_file.count_written()
    }

    /// Queues an errand, and returns at once.
    pub fn run_errand(&self, errand: Errand) {
        if let Errand::Keep(notes) = &errand {
            return self.0.notes_file.put(notes);
        }
        if let Errand::List(votes) = errand {
            if !votes.is_empty() {
                *self.0.unlisted.lock() = votes;
            }
            return self.0.listing_wanted.notify_one();
        }
        let mut errands = self.0.errands.lock();
        if errands.len() < MAX_ERRANDS {
            errands.push(errand);
        }
    }
}

impl Tasks<'_> {
    pub async fn watch_board(&self) {
        let (mut board, mut last) = (Arc::new(Board::default()), (self.log.checkpoint().position(), Instant::now()));
        // The log may have stood still since long before this start, and a sign-off may be under way.
        let mut has_read = false;
        loop {
            if self.log.checkpoint().position() != last.0 {
                last = (self.log.checkpoint().position(), Instant::now());
            }
            let mut has_worked = false;
            // A chain can have gone on just as the last operator gave the order, so gateways always look.
            if self.shared.config.gateway || !has_read || board.is_in_use() || last.1.elapsed() >= STALLED_AFTER {
                match self.visit_board(&mut board).await {
                    Ok(worked) => (has_read, has_worked) = (true, worked),
                    Err(error) => tracing::debug!(%error, "cannot use the ledger's board"),
                }
            }
            match self.shared.config.gateway {
                _ if has_worked => {}
                true if board.is_in_use() => scatter(100..250).await,
                false if board.ordered.is_none() => scatter(800..1_600).await,
                _ => scatter(400..600).await,
            }
        }
    }

    /// Gives notice at once, and then the rest of the node's answer.
    async fn read_board(&self, board: &mut Arc<Board>) -> Result<Vec<Errand>, Error> {
        if let Some(newer) = self.shared.client.board_after(board.version, self.shared.config.gateway).await? {
            *board = Arc::new(newer);
        }
        self.board.send_replace(Some(board.clone()));
        let (given, mut errands) = tokio::join!(self.give_notice(board), self.ask_node(board));
        let given = given?;
        errands.iter_mut().for_each(|errand| errand.leave_out(&given));
        Ok(errands)
    }

    async fn give_notice(&self, board: &Board) -> Result<Vec<Post>, Error> {
        let Some(holdings) = self.shared.holdings.get().filter(|_| board.has_orders()) else { return Ok(Vec::new()) };
        let (client, key) = (&self.shared.client, &self.shared.config.key);
        give_notice(client, key, &self.shared.schedule(), board, &holdings(board)).await
    }

    async fn ask_node(&self, board: &Arc<Board>) -> Vec<Errand> {
        let has_salvaged = self.has_salvaged.load(SeqCst);
        self.send(Update::Board(board.clone())).await;
        sleep(ANSWER_WAIT).await;
        let mut errands = std::mem::take(&mut *self.shared.errands.lock());
        // A halt says that the board has the node's log, and more of that may lie in files that are still being read.
        for errand in errands.iter_mut().filter(|_| !has_salvaged) {
            if let Errand::Post(posts) = errand {
                posts.retain(|post| !matches!(post, Post::Halt { .. }));
            }
        }
        errands
    }

    /// Says whether anything has moved.
    async fn visit_board(&self, board: &mut Arc<Board>) -> Result<bool, Error> {
        let errands = self.read_board(board).await?;
        tokio::select! {
            outcome = self.run_errands(board.clone(), errands) => outcome,
            never = self.keep_giving_notice(board) => match never {},
        }
    }

    /// A transfer can take minutes, and a sign-off that is ordered meanwhile must hear of all that the node holds.
    /// Its other errands come up again once the transfer has ended.
    async fn keep_giving_notice(&self, board: &mut Arc<Board>) -> Infallible {
        loop {
            scatter(800..1_600).await;
            _ = self.read_board(board).await;
        }
    }

    async fn run_errands(&self, board: Arc<Board>, mut errands: Vec<Errand>) -> Result<bool, Error> {
        if board.ordered.is_some() && self.log.checkpoint().position() > board.finalized {
            let (log, board) = (self.log.clone(), board.clone());
            match spawn_blocking(move || board.final_posts(|after| log.intact_after(after, POST_BYTES))).await {
                Ok(Ok(posts)) => errands.insert(0, Errand::Post(posts)),
                Ok(Err(error)) => tracing::warn!(%error, "cannot read the final log for a sign-off"),
                Err(_) => {}
            }
        }
        let mut has_worked = false;
        for errand in Errand::evidence_first(errands) {
            has_worked |= match errand {
                Errand::Post(posts) => self.post_on_board(posts).await?,
                Errand::Keep(_) | Errand::List(_) => false,
                Errand::Fetch(wanted) => {
                    let (mut fragments, schedule) = (self.shared.client.posted(wanted).await?, self.shared.schedule());
                    fragments.retain(|fragment| {
                        board.fragments.binary_search(&fragment.id()).is_ok()
                            && fragment.header().verify(&schedule).is_ok()
                    });
                    let has_any = !fragments.is_empty();
                    self.send(Update::Posted(fragments)).await;
                    has_any
                }
            };
        }
        Ok(has_worked)
    }

    async fn repeat_notice(&self, anchor: Option<Anchor>) -> Infallible {
        let Some(anchor) = anchor else { return std::future::pending().await };
        let notice = Request::Stall(StallRequest::Post(Post::Notice(anchor)));
        loop {
            sleep(NOTICE_EVERY).await;
            _ = self.shared.client.submit(&notice).await;
        }
    }

    /// A refusal usually means that another node is bringing the same.
    async fn post_on_board(&self, posts: Vec<Post>) -> Result<bool, Error> {
        let mut has_worked = false;
        for post in posts {
            if matches!(post, Post::Halt { .. }) && timeout(DISK_WAIT, self.shared.notes_file.written()).await.is_err()
            {
                break;
            }
            let anchor = if let Post::Tail { anchor, .. } = &post { Some(anchor.clone()) } else { None };
            let request = Request::Stall(StallRequest::Post(post));
            let outcome = tokio::select! {
                outcome = self.shared.client.submit(&request) => outcome,
                never = self.repeat_notice(anchor) => match never {},
            };
            match outcome {
                Ok(_) => has_worked = true,
                Err(Error::Rejected(_)) => break,
                Err(error) => return Err(error),
            }
        }
        Ok(has_worked)
    }
}

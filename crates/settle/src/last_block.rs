//! Keeping the last signed block, and showing it to replicas. Any that start may be on backups, and must not sign its height again.

use std::{sync::Arc, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use futures_util::future::join_all;
use parking_lot::Mutex;
use tidewater_ledger_client::{LastBlock, Question};
use tidewater_rules::SignedBlock;
use tokio::{
    sync::watch,
    task::spawn_blocking,
    time::{Instant, sleep, timeout},
};

use crate::{Tasks, file::File};

/// How often a node shows its last block unasked, once the next is that much overdue.
const SHOW_EVERY: Duration = Duration::from_secs(1);
/// A block is news if it is no further than this from the node's clock as it comes.
const NEWS_MS: u64 = 3_000;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
struct Last {
    block: Option<Arc<SignedBlock>>,
    /// See [`LastBlock::followed`].
    followed: u64,
}

pub struct Kept {
    last: Mutex<Last>,
    /// When a block last came, if that was in this run.
    came_at: Mutex<Option<Instant>>,
    pub file: File,
    /// What each replica asked with its last answer to a clock report.
    questions: Vec<watch::Sender<Option<Question>>>,
}

impl Kept {
    pub fn open(file: File, replicas: usize) -> Kept {
        let questions = (0..replicas).map(|_| watch::Sender::default()).collect();
        Kept { last: Mutex::new(file.read().unwrap_or_default()), came_at: Mutex::default(), file, questions }
    }

    fn block(&self) -> Option<Arc<SignedBlock>> {
        self.last.lock().block.clone()
    }

    /// Takes a verified block that the ledger has given as its latest, when the node's clock showed `wall_ms`.
    pub fn note(&self, block: &Arc<SignedBlock>, wall_ms: u64) {
        *self.came_at.lock() = Some(Instant::now());
        self.keep(block, block.value.time_ms.abs_diff(wall_ms) <= NEWS_MS);
    }

    /// Takes a verified block from anywhere else.
    pub fn raise(&self, block: &Arc<SignedBlock>) {
        self.keep(block, false);
    }

    fn keep(&self, block: &Arc<SignedBlock>, is_news: bool) {
        let mut last = self.last.lock();
        if last.block.as_ref().is_none_or(|kept| kept.value.height < block.value.height) {
            *last =
                Last { block: Some(block.clone()), followed: if is_news { block.value.height } else { last.followed } };
            self.file.put(&*last);
        }
    }

    pub fn hear(&self, replica: usize, question: Option<Question>) {
        self.questions[replica].send_if_modified(|asked| std::mem::replace(asked, question) != question);
    }
}

impl Tasks<'_> {
    pub async fn show_last_block(&self) {
        // The journal has a later block if a power cut came before the file's write, or if the file is lost.
        let log = self.log.clone();
        if let Ok(Ok(block)) = spawn_blocking(move || log.last_block()).await {
            self.shared.last.raise(&block);
        }
        if self.shared.config.gateway {
            let replicas = || 0..self.shared.client.genesis().ledger.len();
            let shown = join_all(replicas().map(|replica| self.show_while_overdue(replica)));
            tokio::join!(shown, join_all(replicas().map(|replica| self.answer_questions(replica))));
        } else {
            self.show_as_follower().await;
        }
    }

    async fn answer_questions(&self, replica: usize) {
        let (client, last) = (&self.shared.client, &self.shared.last);
        let (mut asked, mut answered) = (last.questions[replica].subscribe(), None);
        while let Ok(Some(question)) = asked.wait_for(|now| now.is_some() && *now != answered).await.map(|now| *now) {
            let Last { block, followed } = last.last.lock().clone();
            let answer = LastBlock::sign(&client.genesis().chain(), &self.shared.config.key, question, block, followed);
            match client.answer_question(replica, answer).await {
                Ok(()) => answered = Some(question),
                Err(_) => _ = timeout(SHOW_EVERY, asked.changed()).await,
            }
        }
    }

    /// This reaches replicas that ask nothing: those that run, those of release 0.6.0, and those that are too far for clock reports.
    async fn show_while_overdue(&self, replica: usize) {
        let (client, last) = (&self.shared.client, &self.shared.last);
        let overdue = Duration::from_millis(client.genesis().block_ms) + SHOW_EVERY;
        loop {
            sleep(SHOW_EVERY).await;
            let is_overdue = last.came_at.lock().is_none_or(|at| at.elapsed() > overdue);
            if let Some(block) = last.block().filter(|_| is_overdue) {
                client.show(replica, block).await.ok();
            }
        }
    }

    /// No replica knows the followers, so none waits for them. Each tells the one replica that it is trying to follow.
    async fn show_as_follower(&self) {
        let client = &self.shared.client;
        loop {
            sleep(SHOW_EVERY).await;
            let is_connected = self.shared.status.lock().connected;
            if let Some(block) = self.shared.last.block().filter(|_| !is_connected) {
                client.show(client.usual_replica(), block).await.ok();
            }
        }
    }
}

//! Keeping the last signed block, and showing it to replicas. Any that start may be on backups, and must not sign its height again.

use std::{sync::Arc, time::Duration};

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

pub struct Kept {
    block: Mutex<Option<Arc<SignedBlock>>>,
    /// When that came, if it was in this run.
    came_at: Mutex<Option<Instant>>,
    pub file: File,
    /// What each replica asked with its last answer to a clock report.
    questions: Vec<watch::Sender<Option<Question>>>,
}

impl Kept {
    pub fn open(file: File, replicas: usize) -> Kept {
        let questions = (0..replicas).map(|_| watch::Sender::default()).collect();
        Kept { block: Mutex::new(file.read()), came_at: Mutex::default(), file, questions }
    }

    pub fn block(&self) -> Option<Arc<SignedBlock>> {
        self.block.lock().clone()
    }

    /// Takes a verified block that has just come.
    pub fn note(&self, block: &Arc<SignedBlock>) {
        *self.came_at.lock() = Some(Instant::now());
        self.raise(block);
    }

    pub fn raise(&self, block: &Arc<SignedBlock>) {
        let mut kept = self.block.lock();
        if kept.as_ref().is_none_or(|kept| kept.value.height < block.value.height) {
            self.file.put(block);
            *kept = Some(block.clone());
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
            let answer = LastBlock::sign(&client.genesis().chain(), &self.shared.config.key, question, last.block());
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

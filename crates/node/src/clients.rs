//! The thread that serves clients' streams: it reads them, checks their signatures and writes their answers.
//!
//! It costs a quiet node no wake-up. It takes the loop's turn for what it has read if the loop sleeps, and the loop writes a
//! short answer in its place if it sleeps.

use std::sync::Arc;

use anyhow::Error;
use tidewater_protocol::Output;
use tidewater_runtime::{Runtime, Source};

use crate::{
    Core,
    event_loop::{EventLoop, Turns},
};

/// Answers for more submissions take longer to write than this thread takes to wake.
const SHORT_ANSWER_TICKETS: usize = 16;

type Write = Arc<dyn Fn(Output) + Send + Sync>;

struct Writer(Write);

impl Turns for Writer {
    type Input = Output;

    fn turn(&mut self, answers: Vec<Output>) -> u64 {
        answers.into_iter().for_each(&*self.0);
        u64::MAX
    }
}

/// Clones share everything.
#[derive(Clone)]
pub struct ClientThread {
    event_loop: Arc<EventLoop<Writer>>,
    write: Write,
}

impl ClientThread {
    /// `write` gets each answer, one at a time and in order, from the [start](ClientThread::start) on.
    pub fn new(runtime: Runtime, write: impl Fn(Output) + Send + Sync + 'static) -> ClientThread {
        ClientThread { event_loop: EventLoop::new(runtime), write: Arc::new(write) }
    }

    /// Never waits. The clients' limits on submissions bound how many answers there are.
    pub fn answer(&self, answer: Output) {
        match &answer {
            Output::Saved { tickets, .. } | Output::Signed { tickets, .. } if tickets.len() <= SHORT_ANSWER_TICKETS => {
                self.event_loop.give(answer)
            }
            // Repeats are found one by one, and often by the thousand.
            _ => self.event_loop.leave_to_own_thread(answer),
        }
    }

    /// The `streams` [submit](Core::submit) what they find. The node stops if the thread cannot start.
    pub fn start(&self, core: &Core, streams: Box<dyn Source>) {
        if let Some(polling) = core.shared.protocol.polling() {
            self.event_loop.set_polling(polling.clone());
        }
        self.event_loop.attend(streams);
        if let Err(error) = self.event_loop.start("clients", Writer(self.write.clone())) {
            core.shared.fail(Error::new(error).context("cannot start the thread for clients"));
        }
    }
}

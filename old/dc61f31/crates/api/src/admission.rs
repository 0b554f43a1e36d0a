//! Admission by the chain's own rules: a gateway asks its application about its users' transactions before it takes them.
//!
//! This stage lies between the signature check and the protocol, on a thread of its own. The protocol does not know of
//! it, so nothing that the application does or fails to do reaches the gateway's duties.

mod application;
mod queue;
#[cfg(test)]
mod tests;
mod verdicts;

use std::{
    io,
    sync::{Arc, Mutex},
    time::Duration,
};

use serde::{Deserialize, Serialize};
use tidewater_protocol::Submission;
use tidewater_rules::Refusal;
use tokio::{
    sync::{Notify, oneshot},
    time::{sleep, timeout},
};

pub(crate) use self::verdicts::act_on;
use self::{application::Application, queue::Queue};

/// An application that has been asked nothing for this long is asked about an empty batch.
const PROBE_EVERY: Duration = Duration::from_millis(250);
/// After a failure it must answer this many probes in a row, so that a health check sees the gateway unready.
const PROBES_TO_RECOVER: u32 = 4;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// Keeps unpaid transactions out of the log, for a call to the application in each wait. It is empty and off by default,
    /// since only the chain can say what is paid. Set it on any gateway that the public can reach: see journal/admission.md.
    pub url: String,
    pub timeout_ms: u64,
}

impl Default for Settings {
    fn default() -> Settings {
        Settings { url: String::new(), timeout_ms: 250 }
    }
}

impl Settings {
    pub fn validate(&self) -> io::Result<()> {
        Application::of(self).map(drop)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    Admitted,
    /// With the application's reason.
    NotAdmitted(String),
    /// The application has not judged it.
    Refused(Refusal),
}

pub type Judged = Vec<(Submission, Verdict)>;

struct State {
    queue: Queue,
    /// Why the application is not asked about transactions now. The queue is then empty.
    trouble: Option<String>,
}

struct Stage {
    state: Mutex<State>,
    arrivals: Notify,
    deliver: Box<dyn Fn(Judged) + Send + Sync>,
}

/// Dropping it ends its thread.
pub struct Admission {
    stage: Arc<Stage>,
    _running: oneshot::Sender<()>,
}

impl Admission {
    /// `None` if no application is set. `deliver` gets each submission once, and those of one client that are admitted in
    /// their order. It runs on the stage's thread, or within [`Admission::offer`].
    pub fn start(
        settings: &Settings,
        deliver: impl Fn(Judged) + Send + Sync + 'static,
    ) -> io::Result<Option<Admission>> {
        let Some(application) = Application::of(settings)? else { return Ok(None) };
        let state = Mutex::new(State { queue: Queue::default(), trouble: Some("it has not answered yet".into()) });
        let stage = Arc::new(Stage { state, arrivals: Notify::new(), deliver: Box::new(deliver) });
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let ((running, dropped), asking) = (oneshot::channel(), stage.clone());
        runtime.spawn(async move { asking.run(&application).await });
        std::thread::Builder::new().name("admission".into()).spawn(move || runtime.block_on(dropped))?;
        Ok(Some(Admission { stage, _running: running }))
    }

    /// Takes submissions whose signatures have been checked, and never waits. An error refuses them all.
    pub fn offer(&self, submissions: Vec<Submission>) -> Result<(), Refusal> {
        let overflow: Vec<Submission> = match &mut *self.stage.state.lock().unwrap() {
            State { trouble: Some(_), .. } => return Err(Refusal::Unavailable),
            State { queue, .. } => submissions.into_iter().filter_map(|next| queue.push(next).err()).collect(),
        };
        self.stage.arrivals.notify_one();
        self.stage.refuse(overflow, Refusal::Overloaded);
        Ok(())
    }

    /// What is wrong with the application, which makes the gateway unready.
    pub fn trouble(&self) -> Option<String> {
        self.stage.state.lock().unwrap().trouble.clone()
    }
}

impl Stage {
    async fn run(&self, application: &Application) {
        let mut probes = 1;
        loop {
            self.await_answers(application, probes).await;
            self.state.lock().unwrap().trouble = None;
            tracing::info!("the application for admission answers");
            let (mut unjudged, why) = self.serve(application).await;
            tracing::warn!(%why, "the application for admission has failed, so this gateway takes no transactions");
            let failed = State { queue: Queue::default(), trouble: Some(why) };
            unjudged.extend(std::mem::replace(&mut *self.state.lock().unwrap(), failed).queue.into_all());
            self.refuse(unjudged, Refusal::Unavailable);
            probes = PROBES_TO_RECOVER;
        }
    }

    async fn await_answers(&self, application: &Application, in_a_row: u32) {
        let mut answered = 0;
        loop {
            match application.judge(&[]).await {
                Ok(_) if answered + 1 == in_a_row => return,
                Ok(_) => answered += 1,
                Err(why) => (answered, self.state.lock().unwrap().trouble) = (0, Some(why)),
            }
            sleep(PROBE_EVERY).await;
        }
    }

    /// Asks about one batch at a time, and the next is all that has come meanwhile. Gives the batch that fails, and why.
    async fn serve(&self, application: &Application) -> (Vec<Submission>, String) {
        loop {
            let batch = self.state.lock().unwrap().queue.take_batch();
            if batch.is_empty() && timeout(PROBE_EVERY, self.arrivals.notified()).await.is_ok() {
                continue;
            }
            match application.judge(&batch).await {
                Ok(_) if batch.is_empty() => {}
                Ok(verdicts) => (self.deliver)(batch.into_iter().zip(verdicts).collect()),
                Err(why) => return (batch, why),
            }
        }
    }

    fn refuse(&self, submissions: Vec<Submission>, refusal: Refusal) {
        if !submissions.is_empty() {
            (self.deliver)(submissions.into_iter().map(|submission| (submission, Verdict::Refused(refusal))).collect());
        }
    }
}

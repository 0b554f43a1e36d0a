//! Polls of filters. The engine gives their logs only once, so an answer that nobody has waited for goes to the next poll.

use std::collections::VecDeque;

use alloy_primitives::U256;
use parking_lot::Mutex;
use serde_json::{Value, value::RawValue};
use tokio::{task::JoinHandle, time::Instant};

use super::{PATIENCE, Reader};
use crate::error::RpcError;

/// Beyond this the oldest is dropped. A hung engine holds up no more polls than it has turns.
const MAX_LEFT: usize = 4 * super::turns::QUICK_TURNS;

type Answer = Result<Option<Box<RawValue>>, RpcError>;

#[derive(Default)]
pub struct LeftPolls(Mutex<VecDeque<(U256, JoinHandle<Answer>)>>);

/// Leaves its poll behind if it is dropped before the answer.
struct Waiter<'a> {
    left: &'a LeftPolls,
    poll: Option<(U256, JoinHandle<Answer>)>,
}

impl LeftPolls {
    fn take(&self, filter: U256) -> Option<JoinHandle<Answer>> {
        let mut all = self.0.lock();
        let at = all.iter().position(|(id, _)| *id == filter)?;
        all.remove(at).map(|(_, task)| task)
    }

    async fn wait(&self, filter: U256, task: JoinHandle<Answer>) -> Answer {
        let mut waiter = Waiter { left: self, poll: None };
        let answer = (&mut waiter.poll.insert((filter, task)).1).await;
        waiter.poll = None;
        answer.map_err(RpcError::unavailable)?
    }
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        let mut all = self.left.0.lock();
        all.extend(self.poll.take());
        if all.len() > MAX_LEFT {
            all.pop_front();
        }
    }
}

impl Reader {
    /// A new filter makes the engine drop those that are idle. Their polls cannot reach it while the head is withdrawn, so only
    /// the time since then counts.
    pub async fn install(&self, method: &str, mut params: Vec<Value>) -> Answer {
        self.head().await?;
        params.resize(1, Value::Null);
        params.push(self.heads.shown_for().as_secs().into());
        self.read(method, params).await
    }

    pub async fn poll(&self, filter: U256) -> Answer {
        self.reach(&mut self.heads.clone(), 0, Instant::now()).await?;
        let asking = async {
            // An old answer with no logs says nothing of now.
            while let Some(task) = self.left_polls.take(filter) {
                if let Ok(Some(logs)) = self.left_polls.wait(filter, task).await
                    && logs.get() != "[]"
                {
                    return Ok(Some(logs));
                }
            }
            let (turn, engine) = (self.turn("eth_getFilterChanges", &Value::Null).await?, self.engine.clone());
            let task = tokio::spawn(async move {
                let _turn = turn;
                engine.call("eth_getFilterChanges", [filter]).await
            });
            self.left_polls.wait(filter, task).await
        };
        self.unless_hung(Instant::now() + PATIENCE, asking).await
    }
}

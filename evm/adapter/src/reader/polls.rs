//! Polls of filters. The engine gives their logs only once, so an answer that nobody has waited for goes to the next poll.

use std::collections::VecDeque;

use alloy_primitives::U256;
use parking_lot::Mutex;
use serde_json::value::RawValue;
use tokio::{task::JoinHandle, time::Instant};

use super::{PATIENCE, Reader};
use crate::error::RpcError;

/// Beyond this the oldest is dropped. A hung engine holds up no more polls than it has turns.
const MAX_LEFT: usize = 4 * super::MAX_READS;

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
    pub async fn poll(&self, filter: U256) -> Answer {
        self.head(&mut self.heads.clone(), Instant::now()).await?;
        let asking = async {
            let task = match self.left_polls.take(filter) {
                Some(task) => task,
                None => {
                    let (turn, engine) = (self.turns.clone().acquire_owned().await, self.engine.clone());
                    tokio::spawn(async move {
                        let _turn = turn;
                        engine.call("eth_getFilterChanges", [filter]).await
                    })
                }
            };
            let mut waiter = Waiter { left: &self.left_polls, poll: None };
            let answer = (&mut waiter.poll.insert((filter, task)).1).await;
            waiter.poll = None;
            answer.map_err(RpcError::unavailable)?
        };
        self.unless_hung(Instant::now() + PATIENCE, asking).await
    }
}

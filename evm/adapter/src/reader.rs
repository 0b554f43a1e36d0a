//! Wallets' reads of the engine, which is asked only while it is at the log's end.
//!
//! One that is behind would call a balance zero and a transaction unknown, where it cannot tell.

mod polls;
mod turns;
mod unwritten;

use std::time::Duration;

use alloy_primitives::{B256, U64};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::{Value, json, value::RawValue};
use tidewater_rules::SLOT_MS;
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

use self::{
    polls::LeftPolls,
    turns::{Turn, Turns},
};
pub use self::{turns::Caller, unwritten::Unwritten};
use crate::{
    batched::Batched,
    block::Block,
    engine::{Engine, Progress, STILL_OPEN},
    error::RpcError,
    head::Heads,
};

/// How long a call waits for the engine, for earlier nonces and for room. Viem gives up after 10 s.
pub const PATIENCE: Duration = Duration::from_secs(8);
const SLOT_TIME: Duration = Duration::from_millis(SLOT_MS);
/// How long a read waits for a block's close. A block stays open for one more slot for each dead leader before it.
const CLOSE_TIME: Duration = Duration::from_secs(30);

/// How far the engine had come, and what it said.
type Answer<T> = Result<(Progress, Result<T, RpcError>), RpcError>;

pub trait Reply: DeserializeOwned + Send + 'static {}
impl<T: DeserializeOwned + Send + 'static> Reply for T {}

pub struct Reader {
    pub engine: Engine,
    pub heads: Heads,
    turns: Turns,
    left_polls: LeftPolls,
    new_receipts: Batched<[B256; 1], Option<Box<RawValue>>>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Executed {
    block_number: U64,
}

/// Takes an error of [`STILL_OPEN`]. Gives the block's number, and the parameters to ask with once it has closed.
fn after_close(open: &RpcError) -> Result<(u64, Value), RpcError> {
    serde_json::from_str(open.data.as_str().unwrap_or_default()).map_err(RpcError::unavailable)
}

impl Reader {
    pub fn new(engine: Engine, heads: Heads) -> Reader {
        let (turns, left_polls) = Default::default();
        Reader {
            new_receipts: Batched::new(engine.clone(), "eth_getTransactionReceipt"),
            engine,
            heads,
            turns,
            left_polls,
        }
    }

    /// A read that needs the open block's hash waits for it here, where it holds up no other.
    pub async fn read<T: Reply>(&self, method: &str, params: impl Serialize) -> Result<T, RpcError> {
        match self.read_at(0, method, params).await {
            Err(open) if open.code == i64::from(STILL_OPEN) => {
                let (number, params) = after_close(&open)?;
                self.await_close(number).await?;
                self.read_at(number, method, params).await
            }
            answer => answer,
        }
    }

    /// The same for state, whose last parameter is `latest`. It needs no hash, so a block that stays open gives what it has so far.
    pub async fn read_latest_state<T: Reply>(&self, method: &str, mut params: Vec<Value>) -> Result<T, RpcError> {
        let (number, closed) = match self.read_at(0, method, &params).await {
            Err(open) if open.code == i64::from(STILL_OPEN) => after_close(&open)?,
            answer => return answer,
        };
        if timeout(SLOT_TIME, self.heads.clone().reach(number)).await.is_ok() {
            return self.read_at(number, method, closed).await;
        }
        params.last_mut().into_iter().for_each(|name| *name = "pending".into());
        self.read_at(0, method, params).await
    }

    pub async fn await_close(&self, number: u64) -> Result<(), RpcError> {
        let closed = self.unless_hung(Instant::now() + PATIENCE, async { Ok(self.heads.clone().reach(number).await) });
        let still_open = |_| RpcError::unavailable(format_args!("block {number} is still open"));
        timeout(CLOSE_TIME, closed).await.map_err(still_open)?.map(drop)
    }

    async fn read_at<T: Reply>(&self, least: u64, method: &str, params: impl Serialize) -> Result<T, RpcError> {
        self.ask(least, Instant::now() + PATIENCE, || self.in_turn(method, &params)).await
    }

    /// For a transaction that has just been sent. One in an old block takes the engine long, and would hold up the others.
    pub async fn new_receipt(&self, hash: B256) -> Result<Option<Box<RawValue>>, RpcError> {
        let asking =
            || async { self.new_receipts.read([hash]).await.map(|(progress, receipt)| (progress, Ok(receipt))) };
        self.ask(0, Instant::now() + PATIENCE, asking).await
    }

    pub fn caller(&self) -> Caller {
        self.turns.caller()
    }

    async fn turn(&self, method: &str, params: &Value) -> Result<Turn, RpcError> {
        let is_hung = || self.heads.clone().current().is_none();
        self.turns.take(method, params).await.map_err(|busy| if is_hung() { RpcError::behind() } else { busy })
    }

    /// The engine works on to the end of a call whose caller has gone, so that call keeps its turn.
    async fn in_turn<T: Reply>(&self, method: &str, params: impl Serialize) -> Answer<T> {
        let (engine, method, params) = (self.engine.clone(), method.to_owned(), json!(params));
        let turn = self.turn(&method, &params).await?;
        let asking = tokio::spawn(async move { (engine.with_progress(&method, [params]).await, turn) });
        let (progress, answers) = asking.await.map_err(RpcError::unavailable)?.0?;
        Ok((progress, answers.map(|mut answers| answers.remove(0))))
    }

    /// Asks once the head has reached `least`.
    async fn ask<T, F: Future<Output = Answer<T>>>(
        &self,
        least: u64,
        deadline: Instant,
        asking: impl Fn() -> F,
    ) -> Result<T, RpcError> {
        let mut heads = self.heads.clone();
        loop {
            self.reach(&mut heads, least, deadline).await?;
            let executed = heads.executed();
            let (progress, answer) = self.unless_hung(deadline, asking()).await?;
            if progress >= executed.progress {
                return answer;
            }
            timeout_at(deadline, heads.moved()).await.map_err(|_| RpcError::behind())?;
        }
    }

    /// For an answer that is right however far the engine is behind.
    pub async fn at_any_head<T: Reply>(&self, method: &str, params: impl Serialize) -> Result<T, RpcError> {
        self.unless_hung(Instant::now() + PATIENCE, self.in_turn(method, params)).await?.1
    }

    /// A call may outlast its deadline only while the engine goes on making blocks.
    pub async fn unless_hung<T>(
        &self,
        deadline: Instant,
        asking: impl Future<Output = Result<T, RpcError>>,
    ) -> Result<T, RpcError> {
        let mut heads = self.heads.clone();
        let hung = async {
            sleep_until(deadline).await;
            while heads.current().is_some() {
                heads.changed().await;
            }
        };
        tokio::select! {
            answer = asking => answer,
            () = hung => Err(RpcError::behind()),
        }
    }

    /// The number of the block in which a transaction ran.
    pub async fn block_of(&self, transaction: B256) -> Result<Option<u64>, RpcError> {
        let found: Option<Executed> = self.read("eth_getTransactionByHash", [transaction]).await?;
        Ok(found.map(|found| found.block_number.to()))
    }

    /// The same, or else of the last one that skipped it. Only "none" needs an engine that has caught up.
    pub async fn offered_to(&self, transaction: B256) -> Result<Option<u64>, RpcError> {
        let mut found: Option<U64> = self.at_any_head("tw_offeredTo", [transaction]).await?;
        if found.is_none() {
            found = self.read("tw_offeredTo", [transaction]).await?;
        }
        Ok(found.map(|number| number.to()))
    }

    pub async fn head(&self) -> Result<Block, RpcError> {
        self.reach(&mut self.heads.clone(), 0, Instant::now() + PATIENCE).await
    }

    async fn reach(&self, heads: &mut Heads, number: u64, deadline: Instant) -> Result<Block, RpcError> {
        timeout_at(deadline, heads.reach(number)).await.map_err(|_| RpcError::behind())
    }
}

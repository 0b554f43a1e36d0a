//! Wallets' reads of the engine, which is asked only while it is at the log's end.
//!
//! One that is behind would call a balance zero and a transaction unknown, where it cannot tell.

mod polls;

use std::{sync::Arc, time::Duration};

use alloy_primitives::{B256, U64};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep_until, timeout_at},
};

use self::polls::LeftPolls;
use crate::{engine::Engine, error::RpcError, head::Heads};

/// How long a call waits for the engine, for earlier nonces and for room. Viem gives up after 10 s.
pub const PATIENCE: Duration = Duration::from_secs(8);
/// How many reads the engine works on at once.
const MAX_READS: usize = 16;

pub struct Reader {
    pub engine: Engine,
    pub heads: Heads,
    turns: Arc<Semaphore>,
    left_polls: LeftPolls,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Executed {
    block_number: U64,
}

impl Reader {
    pub fn new(engine: Engine, heads: Heads) -> Reader {
        Reader { engine, heads, turns: Arc::new(Semaphore::new(MAX_READS)), left_polls: LeftPolls::default() }
    }

    pub async fn read<T: DeserializeOwned>(&self, method: &str, params: impl Serialize) -> Result<T, RpcError> {
        let (mut heads, deadline) = (self.heads.clone(), Instant::now() + PATIENCE);
        loop {
            let head = self.head(&mut heads, deadline).await?;
            let asking = async {
                let _turn = self.turns.acquire().await;
                self.engine.numbered(method, [&params]).await
            };
            let (number, answer) = self.unless_hung(deadline, asking).await?;
            // An engine that has crashed can be behind, until the driver notices.
            if number >= head {
                return Ok(answer?.remove(0));
            }
            timeout_at(deadline, heads.changed()).await.map_err(|_| RpcError::behind())?;
        }
    }

    /// For an answer that is right however far the engine is behind.
    pub async fn at_any_head<T: DeserializeOwned>(&self, method: &str, params: impl Serialize) -> Result<T, RpcError> {
        let asking = async {
            let _turn = self.turns.acquire().await;
            self.engine.call(method, params).await
        };
        self.unless_hung(Instant::now() + PATIENCE, asking).await
    }

    /// A read may outlast its deadline only while the engine goes on making blocks.
    async fn unless_hung<T>(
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

    async fn head(&self, heads: &mut Heads, deadline: Instant) -> Result<u64, RpcError> {
        loop {
            if let Some(head) = heads.current() {
                return Ok(head.number);
            }
            timeout_at(deadline, heads.changed()).await.map_err(|_| RpcError::behind())?;
        }
    }
}

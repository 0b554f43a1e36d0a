//! Shares the engine among callers.
//!
//! Reads go in three lanes, so that slow ones hold up no quick one. A caller gets at most half of a lane's turns.

use std::{sync::Arc, thread::available_parallelism};

use serde_json::Value;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::timeout,
};

use super::{
    PATIENCE,
    unwritten::{Memory, Tenant},
};
use crate::error::RpcError;

pub const QUICK_TURNS: usize = 16;
const LARGE_TURNS: usize = 8;
/// Beyond so many bytes of a caller's answers that are not yet written, none of its reads begins. Geth allows a batch the same.
const CALLERS_BYTES: usize = 25_000_000;

#[derive(Clone, Copy, PartialEq)]
enum Lane {
    Quick,
    /// The answer can have megabytes.
    Large,
    /// It runs the caller's code.
    Trial,
}

impl Lane {
    const ALL: [Lane; 3] = [Lane::Quick, Lane::Large, Lane::Trial];

    fn of(method: &str, params: &Value) -> Lane {
        match method {
            "eth_call" | "eth_createAccessList" | "eth_estimateGas" => Lane::Trial,
            "eth_getBlockReceipts" | "eth_getFilterChanges" | "eth_getLogs" | "eth_getProof" => Lane::Large,
            "eth_getBlockByHash" | "eth_getBlockByNumber" if params[1] == true => Lane::Large,
            "eth_feeHistory" => Lane::Large,
            _ => Lane::Quick,
        }
    }

    fn turns(self) -> usize {
        match self {
            Lane::Quick => QUICK_TURNS,
            Lane::Large => LARGE_TURNS,
            // The other cores are for the blocks.
            Lane::Trial => (available_parallelism().map_or(0, usize::from) / 2).clamp(4, QUICK_TURNS),
        }
    }
}

/// What all callers may use, or one of them.
struct Allowance {
    lanes: [Arc<Semaphore>; 3],
}

impl Allowance {
    fn new(turns: [usize; 3]) -> Arc<Allowance> {
        let lanes = turns.map(|turns| Arc::new(Semaphore::new(turns)));
        Arc::new(Allowance { lanes })
    }

    async fn turn(&self, lane: Lane) -> OwnedSemaphorePermit {
        self.lanes[lane as usize].clone().acquire_owned().await.expect("it is never closed")
    }
}

pub struct Turns {
    all: Arc<Allowance>,
    sizes: [usize; 3],
    memory: Arc<Memory>,
}

/// One request over HTTP, or one WebSocket.
#[derive(Clone)]
pub struct Caller {
    own: Arc<Allowance>,
    pub answers: Tenant,
}

/// To be kept until the engine has answered, even if nobody waits for that.
pub struct Turn {
    _permits: (Option<OwnedSemaphorePermit>, OwnedSemaphorePermit),
}

tokio::task_local! {
    /// The adapter's own reads have none.
    static CALLER: Caller;
}

impl Default for Turns {
    fn default() -> Turns {
        let sizes = Lane::ALL.map(Lane::turns);
        Turns { all: Allowance::new(sizes), sizes, memory: Arc::default() }
    }
}

impl Turns {
    pub fn caller(&self) -> Caller {
        Caller { own: Allowance::new(self.sizes.map(|turns| turns / 2)), answers: Tenant::of(&self.memory) }
    }

    pub async fn take(&self, method: &str, params: &Value) -> Result<Turn, RpcError> {
        let (lane, caller) = (Lane::of(method, params), CALLER.try_with(Caller::clone).ok());
        let own = match &caller {
            Some(caller) => Some(caller.own.turn(lane).await),
            None => None,
        };
        let busy = |_| RpcError::overloaded("the engine has too many calls of this kind");
        let shared = timeout(PATIENCE, self.all.turn(lane)).await.map_err(busy)?;
        caller.map_or(Ok(()), |caller| caller.check_room())?;
        Ok(Turn { _permits: (own, shared) })
    }
}

impl Caller {
    /// The reads that `work` makes count as this caller's.
    pub fn run<F: Future>(&self, work: F) -> impl Future<Output = F::Output> + use<F> {
        CALLER.scope(self.clone(), work)
    }

    fn check_room(&self) -> Result<(), RpcError> {
        if self.answers.bytes() > CALLERS_BYTES {
            return Err(RpcError::overloaded(format_args!(
                "response too large: over {CALLERS_BYTES} bytes; ask for less at once"
            )));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;
    use crate::reader::unwritten::ALL_BYTES;

    fn take(turns: &Turns, caller: &Caller, method: &str) -> Option<Result<Turn, RpcError>> {
        caller.run(turns.take(method, &Value::Null)).now_or_never()
    }

    #[tokio::test(start_paused = true)]
    async fn slow_calls_leave_turns_to_other_callers_and_to_quick_reads() {
        let turns = Turns::default();
        let take_all = |caller: Caller| Vec::from_iter(std::iter::from_fn(|| take(&turns, &caller, "eth_call")));
        let taken = [(); 3].map(|()| take_all(turns.caller()));
        assert_eq!([taken[0].len(), taken[1].len()], [Lane::Trial.turns() / 2; 2]);
        assert!(take(&turns, &turns.caller(), "eth_blockNumber").is_some_and(|turn| turn.is_ok()));
        assert!(turns.take("eth_call", &Value::Null).await.is_err_and(|error| error.is_passing()));
    }

    #[tokio::test]
    async fn unwritten_answers_stop_only_their_callers_reads() {
        let turns = Turns::default();
        let (greedy, other) = (turns.caller(), turns.caller());
        let begins = |caller, method| take(&turns, caller, method).unwrap().is_ok();
        let all = || [begins(&greedy, "eth_chainId"), begins(&other, "eth_getLogs"), begins(&other, "eth_chainId")];
        let first = greedy.answers.hold(CALLERS_BYTES + 1);
        assert_eq!(all(), [false, true, true]);
        let second = greedy.answers.hold(ALL_BYTES);
        assert_eq!(all(), [false, true, true]);
        drop((first, second));
        assert_eq!(all(), [true; 3]);
    }
}

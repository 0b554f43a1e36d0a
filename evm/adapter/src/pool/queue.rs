//! One account's transactions that are sent and not yet final, and whether another may follow them. It does no I/O.

use std::collections::BTreeMap;

use alloy_primitives::{B256, U256};
use tokio::sync::watch;

use super::states::State;
use crate::{error::RpcError, transaction::Claim};

/// How far a nonce may be beyond the executed ones.
const MAX_AHEAD: u64 = 4_096;

/// Executed transactions stay until they are final, since a rewind makes them pending again.
#[derive(Default)]
pub struct Queue {
    sent: BTreeMap<u64, Claim>,
    /// Those that are in the log before their turn, with their hashes.
    pub ahead: BTreeMap<u64, (B256, Claim)>,
    /// By the nonce of those who wait. Dropping one wakes them.
    early: BTreeMap<u64, watch::Sender<()>>,
}

#[derive(Debug)]
pub enum Verdict {
    Next,
    /// The receiver ends when the nonce before this one has been sent.
    Early {
        next: u64,
        turn: watch::Receiver<()>,
    },
}

impl Queue {
    /// The next nonce, and what the pending transactions before it may cost.
    pub fn next(&self, state: &State) -> (u64, U256) {
        let (mut next, mut cost) = (state.nonce, U256::ZERO);
        for (_, claim) in self.sent.range(state.nonce..) {
            if claim.nonce == next {
                (next, cost) = (claim.next_nonce, cost.saturating_add(claim.cost));
            }
        }
        (next, cost)
    }

    /// The nonce for a wallet to sign next.
    pub fn unused(&self, state: &State) -> u64 {
        let mut next = self.next(state).0;
        while let Some((_, claim)) = self.ahead.get(&next) {
            next = claim.next_nonce;
        }
        next
    }

    /// Refuses a nonce that another transaction has taken into the log.
    pub fn check_free(&self, nonce: u64, hash: B256) -> Result<(), RpcError> {
        let is_taken =
            self.sent.contains_key(&nonce) || self.ahead.get(&nonce).is_some_and(|(other, _)| *other != hash);
        if is_taken { Err(taken(nonce)) } else { Ok(()) }
    }

    pub fn judge(&mut self, Claim { nonce, cost, .. }: Claim, state: &State) -> Result<Verdict, RpcError> {
        let (next, reserved) = self.next(state);
        let ahead = self.ahead.range(next..nonce.max(next)).map(|(_, (_, claim))| claim.cost);
        let free = ahead.fold(state.balance.saturating_sub(reserved), U256::saturating_sub);
        if nonce < state.nonce {
            Err(RpcError::refused(format_args!("nonce too low: next nonce {next}, tx nonce {nonce}")))
        } else if self.sent.contains_key(&nonce) {
            Err(taken(nonce))
        } else if cost > free {
            let why = format_args!("insufficient funds for gas * price + value: have {free}, want {cost}");
            Err(RpcError::refused(why))
        } else if nonce - state.nonce >= MAX_AHEAD {
            Err(RpcError::overloaded(format_args!("nonce too high: only {MAX_AHEAD} of an account can be pending")))
        } else if nonce == next {
            Ok(Verdict::Next)
        } else {
            Ok(Verdict::Early { next, turn: self.early.entry(nonce).or_default().subscribe() })
        }
    }

    pub fn insert(&mut self, claim: Claim) {
        self.sent.insert(claim.nonce, claim);
        self.early = self.early.split_off(&claim.next_nonce.saturating_add(1));
    }

    pub fn remove(&mut self, nonce: u64) {
        self.sent.remove(&nonce);
    }
}

fn taken(nonce: u64) -> RpcError {
    RpcError::refused(format_args!("nonce too low: {nonce} has a place in the log, which no fee can take"))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn state(nonce: u64, balance: u64) -> State {
        State { block: 0, nonce, balance: U256::from(balance) }
    }

    fn claim(nonce: u64, cost: u64) -> Claim {
        Claim { nonce, next_nonce: nonce.saturating_add(1), cost: U256::from(cost) }
    }

    fn queue(nonces: impl IntoIterator<Item = u64>) -> Queue {
        let mut queue = Queue::default();
        nonces.into_iter().for_each(|nonce| queue.insert(claim(nonce, 10)));
        queue
    }

    #[test]
    fn pending_transactions_hold_their_cost_until_they_are_executed() {
        let mut queue = queue([5, 6]);
        let refusal = queue.judge(claim(7, 10), &state(5, 29)).unwrap_err();
        assert_eq!(refusal.message, "insufficient funds for gas * price + value: have 9, want 10");
        assert!(matches!(queue.judge(claim(7, 10), &state(6, 20)), Ok(Verdict::Next)));
    }

    #[test]
    fn the_next_nonce_outlasts_a_rewind_and_falls_back_to_a_gap() {
        let mut queue = queue([5, 6, 7]);
        assert_eq!([8, 5, 9].map(|executed| queue.next(&state(executed, 0)).0), [8, 8, 9]);
        queue.remove(6);
        assert_eq!(queue.next(&state(6, 0)).0, 6);
    }

    #[test]
    fn a_transaction_that_is_ahead_holds_its_nonce_and_its_cost() {
        let mut queue = queue([]);
        queue.ahead.insert(1, (B256::ZERO, claim(1, 10)));
        assert!(queue.check_free(1, B256::ZERO).is_ok() && queue.check_free(1, B256::repeat_byte(1)).is_err());
        assert!(queue.judge(claim(2, 10), &state(0, 19)).is_err());
        assert_eq!([0, 1].map(|executed| queue.unused(&state(executed, 0))), [0, 2]);
    }

    #[test]
    fn a_nonce_is_used_once() {
        for nonce in [4, 5] {
            let refusal = queue([5]).judge(claim(nonce, 0), &state(5, 99)).unwrap_err();
            assert!(refusal.message.starts_with("nonce too low"));
        }
    }

    #[test]
    fn an_early_transaction_is_woken_by_the_one_before_it() {
        let mut queue = queue([]);
        let Ok(Verdict::Early { next: 0, turn }) = queue.judge(claim(2, 0), &state(0, 0)) else { panic!() };
        queue.insert(claim(0, 0));
        assert!(turn.has_changed().is_ok());
        queue.insert(claim(1, 0));
        assert!(turn.has_changed().is_err());
    }

    #[test]
    fn an_account_cannot_queue_without_end() {
        let mut queue = queue(0..MAX_AHEAD);
        let mut code = |nonce| queue.judge(claim(nonce, 0), &state(0, 0)).unwrap_err().code;
        assert_eq!([code(MAX_AHEAD), code(u64::MAX)], [-32005; 2]);
    }
}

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
    /// Each with how many the account had sent before it.
    sent: BTreeMap<u64, (u64, Claim)>,
    sends: u64,
    /// Those that the pool will send again.
    kept: BTreeMap<u64, Kept>,
    /// By the nonce of those who wait. Dropping one wakes them.
    early: BTreeMap<u64, watch::Sender<()>>,
}

struct Kept {
    hash: B256,
    claim: Claim,
    /// Then it may run whatever the pool does, so no other can have its nonce.
    waits_in_log: bool,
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
    /// The nonce that would run next, and what the pending transactions before it may cost.
    fn next(&self, state: &State) -> (u64, U256) {
        let (mut next, mut cost, mut last) = (state.nonce, U256::ZERO, 0);
        // One that lies in the log before an earlier nonce will be skipped.
        while let Some(&(place, claim)) = self.sent.get(&next).filter(|(place, _)| *place >= last) {
            (next, cost, last) = (claim.next_nonce, cost.saturating_add(claim.cost), place);
        }
        (next, cost)
    }

    /// The nonce for a wallet to sign next. Nothing could follow a kept transaction that `base_fee` rules out.
    pub fn unused(&self, state: &State, base_fee: u64) -> u64 {
        let sent = |nonce| self.sent.get(&nonce).map(|(_, claim)| claim);
        let may_run = |kept: &&Kept| kept.waits_in_log || kept.claim.fee_cap >= base_fee.into();
        let mut next = state.nonce;
        while let Some(claim) = sent(next).or_else(|| self.kept.get(&next).filter(may_run).map(|kept| &kept.claim)) {
            next = claim.next_nonce;
        }
        next
    }

    /// Refuses a nonce that another transaction has taken into the log.
    pub fn check_free(&self, nonce: u64, hash: B256) -> Result<(), RpcError> {
        let waits = self.kept.get(&nonce).is_some_and(|kept| kept.waits_in_log && kept.hash != hash);
        if waits || self.sent.contains_key(&nonce) { Err(taken(nonce)) } else { Ok(()) }
    }

    pub fn judge(&mut self, Claim { nonce, cost, .. }: Claim, state: &State) -> Result<Verdict, RpcError> {
        let (next, reserved) = self.next(state);
        let ahead = self.kept.range(next..nonce.max(next)).map(|(_, kept)| kept.claim.cost);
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

    /// It replaces another that is kept for its nonce.
    pub fn insert(&mut self, hash: B256, claim: Claim) {
        if !self.keeps(claim.nonce, hash) {
            self.kept.remove(&claim.nonce);
        }
        self.sent.insert(claim.nonce, (self.sends, claim));
        self.sends += 1;
        self.early = self.early.split_off(&claim.next_nonce.saturating_add(1));
    }

    pub fn remove(&mut self, nonce: u64) {
        self.sent.remove(&nonce);
    }

    pub fn keep(&mut self, hash: B256, claim: Claim, waits_in_log: bool) {
        self.kept.insert(claim.nonce, Kept { hash, claim, waits_in_log });
    }

    pub fn keeps(&self, nonce: u64, hash: B256) -> bool {
        self.kept.get(&nonce).is_some_and(|kept| kept.hash == hash)
    }

    pub fn keeps_any_from(&self, nonce: u64) -> bool {
        self.kept.range(nonce..).next().is_some()
    }

    pub fn let_go(&mut self, nonce: u64, hash: B256) {
        if self.keeps(nonce, hash) {
            self.kept.remove(&nonce);
        }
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
        Claim { nonce, next_nonce: nonce.saturating_add(1), cost: U256::from(cost), fee_cap: 7 }
    }

    fn queue(nonces: impl IntoIterator<Item = u64>) -> Queue {
        let mut queue = Queue::default();
        nonces.into_iter().for_each(|nonce| queue.insert(B256::ZERO, claim(nonce, 10)));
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
        queue.keep(B256::ZERO, claim(1, 10), true);
        assert!(queue.check_free(1, B256::ZERO).is_ok() && queue.check_free(1, B256::repeat_byte(1)).is_err());
        assert!(queue.judge(claim(2, 10), &state(0, 19)).is_err());
        assert_eq!([0, 1].map(|executed| queue.unused(&state(executed, 0), 8)), [0, 2]);
    }

    #[test]
    fn a_skipped_transaction_counts_as_pending_until_another_takes_its_nonce() {
        let (mut queue, other) = (queue([1]), B256::repeat_byte(1));
        queue.keep(B256::ZERO, claim(0, 10), false);
        assert_eq!([7, 8].map(|base_fee| queue.unused(&state(0, 0), base_fee)), [2, 0]);
        queue.check_free(0, other).unwrap();
        queue.insert(other, claim(0, 10));
        assert!(!queue.keeps(0, B256::ZERO));
    }

    #[test]
    fn nothing_follows_a_nonce_that_lies_before_an_earlier_one() {
        let verdict = queue([1, 0]).judge(claim(2, 0), &state(0, 99));
        assert!(matches!(verdict, Ok(Verdict::Early { next: 1, .. })));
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
        queue.insert(B256::ZERO, claim(0, 0));
        assert!(turn.has_changed().is_ok());
        queue.insert(B256::ZERO, claim(1, 0));
        assert!(turn.has_changed().is_err());
    }

    #[test]
    fn an_account_cannot_queue_without_end() {
        let mut queue = queue(0..MAX_AHEAD);
        let mut code = |nonce| queue.judge(claim(nonce, 0), &state(0, 0)).unwrap_err().code;
        assert_eq!([code(MAX_AHEAD), code(u64::MAX)], [-32005; 2]);
    }
}

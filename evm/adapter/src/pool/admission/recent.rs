//! What has been admitted, and may not have been read back from the log yet. Its nonce and its cost are set aside.

use std::{collections::BTreeMap, mem, time::Duration};

use alloy_primitives::{Address, B256, U256};
use tokio::time::Instant;

use super::Admitted;
use crate::{
    block::Block,
    error::RpcError,
    pool::{
        backlog::{Backlog, Held},
        queue::{Verdict, check_funds},
        states::State,
    },
    transaction::Signed,
};

/// How far past a missing nonce one may be. Such an entry costs nothing if the gap stays. Ethers batches 100 calls.
const MAX_GAP: u64 = 128;
/// How often one nonce may be outbid before the log has shown it. Only one of them will pay.
const MAX_REPLACEMENTS: u8 = 4;
/// What was admitted is remembered for once to twice this long, or until twice so many have followed.
const MEMORY_TIME: Duration = Duration::from_secs(2);
const MEMORY_ENTRIES: usize = 1 << 16;

/// By sender and nonce. No key is in both maps.
#[derive(Default)]
pub struct Recent {
    newer: BTreeMap<(Address, u64), Seen>,
    older: BTreeMap<(Address, u64), Seen>,
    since: Option<Instant>,
}

/// The last one with its nonce.
#[derive(Clone, Copy)]
struct Seen {
    hash: B256,
    cost: U256,
    /// The highest of those with this nonce.
    tip: u128,
    has_no_gap: bool,
    replacements: u8,
    /// Asking again does not move this, or a stranger could hold the nonce with entries that are never ordered.
    set_aside_until: Instant,
}

impl Seen {
    fn is_set_aside(&self, now: Instant) -> bool {
        now < self.set_aside_until
    }

    /// Once the backlog has it, that decides what it holds against a transaction whose turn has come.
    fn is_on_its_way(&self, backlog: &Backlog, now: Instant) -> bool {
        self.is_set_aside(now) && !backlog.get(&self.hash).is_some_and(Held::is_in_log)
    }
}

/// As in geth, a replacement must offer a tenth more.
fn outbids(tip: u128, best: u128) -> bool {
    tip > best && tip - best >= best / 10
}

impl Recent {
    pub(super) fn age(&mut self, now: Instant) {
        if self.since.is_none_or(|since| now >= since + MEMORY_TIME) || self.newer.len() >= MEMORY_ENTRIES {
            (self.older, self.since) = (mem::take(&mut self.newer), Some(now));
        }
    }

    fn get(&self, from: Address, nonce: u64) -> Option<Seen> {
        self.newer.get(&(from, nonce)).or_else(|| self.older.get(&(from, nonce))).copied()
    }

    /// The cost of an account's transactions that count, from nonce `first` up to `end`.
    fn cost(&self, from: Address, first: u64, end: u64, counts: impl Fn(&Seen) -> bool) -> U256 {
        let nonces = (from, first)..(from, end.max(first));
        let all = self.newer.range(nonces.clone()).chain(self.older.range(nonces)).map(|(_, seen)| seen);
        all.filter(|seen| counts(seen)).fold(U256::ZERO, |sum, seen| sum.saturating_add(seen.cost))
    }

    pub(in crate::pool) fn judge(
        &mut self,
        signed: &Signed,
        state: &State,
        head: &Block,
        backlog: &Backlog,
    ) -> Result<Admitted, RpcError> {
        let (from, nonce, now) = (signed.from, signed.claim.nonce, Instant::now());
        let (is_set_aside, is_on_its_way) =
            (|seen: &Seen| seen.is_set_aside(now), |seen: &Seen| seen.is_on_its_way(backlog, now));
        let earlier = self.cost(from, state.nonce, nonce, is_on_its_way);
        let verdict = backlog.judge(signed, state, head, earlier)?;
        let has_no_gap = match verdict {
            Verdict::Next => true,
            // An early nonce may wait for others that are on their way, but once is enough.
            Verdict::Early { .. } if backlog.get(&signed.hash).is_some_and(Held::is_in_log) => {
                return Err(RpcError::refused("already known"));
            }
            Verdict::Early { .. } if self.get(from, nonce - 1).is_some_and(|before| before.has_no_gap) => true,
            Verdict::Early { next } if nonce - next > MAX_GAP => return Err(RpcError::nonce_gap(next, nonce)),
            // Behind a gap it must leave the later nonces their cost too, or a run could spend one balance from its far end.
            Verdict::Early { .. } => {
                let later = self.cost(from, nonce + 1, u64::MAX, is_on_its_way);
                backlog.judge(signed, state, head, earlier.saturating_add(later)).map(|_| false)?
            }
        };
        // An early nonce may never pay, and the engine skips one within milliseconds. So that frees nothing for another one.
        let is_early = verdict != Verdict::Next;
        if is_early {
            let end = if has_no_gap { nonce } else { u64::MAX };
            let taken = self.cost(from, state.nonce, nonce, is_set_aside).saturating_add(self.cost(
                from,
                nonce + 1,
                end,
                is_set_aside,
            ));
            check_funds(signed.claim.cost, state.balance.saturating_sub(taken))?;
        }
        let is_rival =
            |seen: &Seen| seen.hash != signed.hash && if is_early { is_set_aside(seen) } else { is_on_its_way(seen) };
        match self.get(from, nonce).filter(is_rival) {
            Some(rival) if !outbids(signed.claim.tip, rival.tip) || rival.replacements >= MAX_REPLACEMENTS => Err(
                RpcError::refused(format_args!("replacement transaction underpriced: nonce {nonce} was just admitted")),
            ),
            _ => Ok(self.note(signed, has_no_gap, backlog)),
        }
    }

    /// A replacement that is behind a gap gains nothing by haste.
    pub(super) fn note(&mut self, signed: &Signed, has_no_gap: bool, backlog: &Backlog) -> Admitted {
        let (key, tip, now) = ((signed.from, signed.claim.nonce), signed.claim.tip, Instant::now());
        let last = self.older.remove(&key).or_else(|| self.newer.get(&key).copied());
        let rivals = backlog.rivals(signed).map(|rival| rival.signed.claim.tip);
        let best = rivals.chain(last.map(|seen| seen.tip)).max();
        let (replacements, set_aside_until) = match last {
            Some(same) if same.hash == signed.hash => (same.replacements, same.set_aside_until),
            Some(rival) if rival.is_set_aside(now) => (rival.replacements.saturating_add(1), now + MEMORY_TIME),
            _ => (0, now + MEMORY_TIME),
        };
        let (hash, cost, highest) = (signed.hash, signed.claim.cost, best.unwrap_or(0).max(tip));
        self.newer.insert(key, Seen { hash, cost, tip: highest, has_no_gap, replacements, set_aside_until });
        if has_no_gap && best.is_some_and(|best| outbids(tip, best)) { Admitted::Urgent } else { Admitted::Plain }
    }
}

#[cfg(test)]
mod tests {
    use alloy_primitives::Bytes;

    use super::*;
    use crate::transaction::Claim;

    /// Each costs one, and the tip tells rivals apart.
    fn judge_with(balance: u64, recent: &mut Recent, nonce: u64, tip: u128) -> Result<Admitted, RpcError> {
        let claim = Claim { nonce, next_nonce: nonce + 1, cost: U256::ONE, gas: 0, fee_cap: tip, tip };
        let hash = B256::from(U256::from(nonce) << 128 | U256::from(tip));
        let signed = Signed { raw: Bytes::new(), hash, from: Address::ZERO, claim, fits_a_block: true };
        let state = State { progress: Default::default(), nonce: 0, balance: U256::from(balance) };
        recent.judge(&signed, &state, &Block::default(), &Backlog::default())
    }

    fn judge(recent: &mut Recent, nonce: u64, tip: u128) -> Result<Admitted, RpcError> {
        judge_with(u64::MAX, recent, nonce, tip)
    }

    #[test]
    fn a_nonce_far_past_a_gap_is_refused_and_a_long_run_is_not() {
        let mut recent = Recent::default();
        assert!((1..=MAX_GAP).all(|nonce| judge(&mut recent, nonce, 0).is_ok()));
        assert_eq!(judge(&mut recent, MAX_GAP + 1, 0), Err(RpcError::nonce_gap(0, MAX_GAP + 1)));
        assert!((0..3 * MAX_GAP).all(|nonce| judge(&mut recent, nonce, 0).is_ok()));

        // The run has not reached the log.
        (0..2).for_each(|turns| recent.age(Instant::now() + turns * MEMORY_TIME));
        assert!(judge(&mut recent, 3 * MAX_GAP, 0).is_err());
    }

    #[test]
    fn a_replacement_is_urgent_if_it_offers_a_tenth_more_and_can_run() {
        let mut recent = Recent::default();
        let mut is_urgent = |nonce, tip| judge(&mut recent, nonce, tip) == Ok(Admitted::Urgent);
        assert_eq!(
            [100, 100, 50, 110, 110, 120].map(|tip| is_urgent(0, tip)),
            [false, false, false, true, false, false]
        );
        assert_eq!([100, 200].map(|tip| is_urgent(5, tip)), [false, false]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_balance_pays_once_in_whatever_order_the_nonces_come() {
        for nonces in [Vec::from_iter(0..100), Vec::from_iter((1..100).rev())] {
            let mut recent = Recent::default();
            assert_eq!(nonces.iter().filter(|nonce| judge_with(3, &mut recent, **nonce, 0).is_ok()).count(), 3);
            // A gateway may ask twice.
            assert!(judge_with(3, &mut recent, nonces[2], 0).is_ok());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_nonce_is_outbid_only_a_few_times() {
        let mut recent = Recent::default();
        assert_eq!([100, 99, 109, 100].map(|tip| judge(&mut recent, 0, tip).is_ok()), [true, false, false, true]);
        let higher = (10..100).filter(|power| judge(&mut recent, 0, 1 << power).is_ok());
        assert_eq!(higher.count(), usize::from(MAX_REPLACEMENTS));
    }

    #[tokio::test(start_paused = true)]
    async fn copies_that_never_reach_the_log_hold_a_nonce_only_briefly() {
        let mut recent = Recent::default();
        for _ in 0..4 {
            recent.age(Instant::now());
            assert!(judge(&mut recent, 0, 100).is_ok());
            tokio::time::advance(MEMORY_TIME / 2).await;
        }
        assert_eq!(judge(&mut recent, 0, 1), Ok(Admitted::Plain));
    }
}

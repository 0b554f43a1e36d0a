//! Gets an operator's order onto the ledger's board, while the chain and the other operators move on.

use anyhow::{Context, Result, bail};
use tidewater_inbox::Rejection;
use tidewater_ledger_client::Error;
use tidewater_rules::{Board, Slot};

/// How often an order is sent, if its round lapses or its answer is lost.
const TRIES: usize = 3;
/// A gateway whose log has stood still for 6 s says what it waits for.
const SAYS_WHY_WITHIN_MS: u64 = 8_000;

/// What an order depends on in a gateway's status.
pub struct Glance {
    pub name: String,
    pub slot: Slot,
    pub idle_ms: u64,
    pub is_waiting: bool,
}

/// The operator's gateway and the ledger.
pub trait Desk {
    async fn glance(&self) -> Result<Glance>;
    /// A running chain's log grows within this time.
    async fn pause(&self);
    async fn board(&self) -> Result<Board, Error>;
    async fn submit(&self, slot: Slot, round: u64) -> Result<(), Error>;
}

pub fn is_past(board: &Board, slot: Slot) -> bool {
    slot < board.signed_off_below().max(board.accepted.slot)
}

/// Succeeds if the ledger has the order, or has no more use for it.
pub async fn give(desk: &impl Desk, slot: Slot) -> Result<()> {
    let mut so = "so nothing was ordered";
    let mut failure = None;
    for _ in 0..TRIES {
        let gateway = steady_glance(desk).await.with_context(|| format!("the gateway gives no status, {so}"))?;
        let board = desk.board().await.with_context(|| format!("a sign-off needs the ledger, {so}"))?;
        if is_past(&board, slot) {
            return Ok(());
        }
        // Once a quorum has ordered, the others may find their gateways no longer waiting.
        if !(gateway.is_waiting || board.ordered >= Some(slot) || slot < gateway.slot) {
            bail!("{} is not waiting, {so}", gateway.name);
        }
        match desk.submit(slot, board.round).await {
            Ok(()) | Err(Error::Rejected(Rejection::NothingNew)) => return Ok(()),
            Err(error) => failure = Some(error),
        }
        if matches!(failure, Some(Error::Unavailable(_))) {
            so = "and the order may not have arrived, so run the command again";
        }
    }
    bail!("{}, {so}", failure.expect("it has tried"))
}

/// A gateway whose log has only just stopped, or that has only just started, does not say yet that it waits.
async fn steady_glance(desk: &impl Desk) -> Result<Glance> {
    let mut gateway = desk.glance().await?;
    while !gateway.is_waiting && gateway.idle_ms < SAYS_WHY_WITHIN_MS {
        desk.pause().await;
        let before = std::mem::replace(&mut gateway, desk.glance().await?);
        if gateway.idle_ms <= before.idle_ms || gateway.slot != before.slot {
            break;
        }
    }
    Ok(gateway)
}

#[cfg(test)]
mod tests {
    use std::cell::{Cell, RefCell};

    use super::*;

    /// A gateway in slot 5, and a ledger that meets the first orders with `mishaps`.
    #[derive(Default)]
    struct Script {
        is_running: bool,
        idle_ms: Cell<u64>,
        round: Cell<u64>,
        mishaps: RefCell<Vec<Error>>,
        orders: Cell<usize>,
    }

    impl Desk for Script {
        async fn glance(&self) -> Result<Glance> {
            let idle_ms = if self.is_running { 20 } else { self.idle_ms.get() };
            Ok(Glance { name: "own".into(), slot: Slot(5), idle_ms, is_waiting: idle_ms > 6_000 })
        }

        async fn pause(&self) {
            self.idle_ms.update(|ms| ms + 500);
        }

        async fn board(&self) -> Result<Board, Error> {
            Ok(Board { round: self.round.get(), ..Board::default() })
        }

        async fn submit(&self, _: Slot, round: u64) -> Result<(), Error> {
            assert_eq!(round, self.round.replace(round + 1));
            self.mishaps.borrow_mut().pop().map_or(Ok(()), Err)?;
            self.orders.update(|orders| orders + 1);
            Ok(())
        }
    }

    async fn outcome(script: Script) -> Result<usize, String> {
        give(&script, Slot(5)).await.map(|()| script.orders.get()).map_err(|error| error.to_string())
    }

    #[tokio::test]
    async fn an_order_waits_for_a_gateway_that_has_yet_to_say_why_its_log_stands_still() {
        assert_eq!(outcome(Script::default()).await, Ok(1));
        let running = Script { is_running: true, ..Script::default() };
        assert_eq!(outcome(running).await, Err("own is not waiting, so nothing was ordered".into()));
    }

    #[tokio::test]
    async fn an_order_is_sent_again_if_its_round_lapses_or_its_answer_is_lost() {
        let lapsed = Error::Rejected(Rejection::Invalid("the orders of that round have lapsed".into()));
        let lost = Error::Unavailable("no answer".into());
        let script =
            |mishaps: Vec<Error>| Script { idle_ms: 9_000.into(), mishaps: mishaps.into(), ..Script::default() };
        assert_eq!(outcome(script(vec![lapsed.clone(), lost.clone()])).await, Ok(1));
        let said = outcome(script(vec![lapsed.clone(), lapsed, lost])).await.unwrap_err();
        assert!(said.ends_with("run the command again"), "{said}");
    }
}

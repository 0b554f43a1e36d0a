//! Which slot the chain is in, for choosing an expiry.
//!
//! No clock is believed alone while there is a second opinion. A wrong one, here or at a node, would get every
//! transaction refused, and a lying node could have one signed that it can hold back for days.

use std::time::Duration;

use tidewater_rules::{SLOT_MS, Slot};
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::{
    Client, Error, Rpc,
    late::{LATE_TIME, Late},
    retry::Setback,
    unix_ms,
};

/// How long a reading is used.
const READING_AGE: Duration = Duration::from_secs(4);
/// While one call takes the next reading, the others use one up to this age.
const LAST_READING_AGE: Duration = Duration::from_secs(8);
/// Between two rounds of nodes that all fail, at first and at most.
const PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
/// Opinions this near agree. An expiry leaves twice as much room on either side.
const TOLERANCE_SLOTS: u64 = 5;

#[derive(Clone, Copy)]
pub(crate) struct Reading {
    slot: Slot,
    at: Instant,
}

impl Reading {
    fn new(slot: Slot) -> Reading {
        Reading { slot, at: Instant::now() }
    }

    fn slot_now(&self) -> Slot {
        self.slot + self.at.elapsed().as_millis() as u64 / SLOT_MS
    }
}

fn agree(one: Slot, other: Slot) -> bool {
    one.0.abs_diff(other.0) <= TOLERANCE_SLOTS
}

impl Client {
    fn known_slot(&self, age: Duration) -> Option<Slot> {
        let known = self.reading.lock().unwrap().filter(|reading| reading.at.elapsed() < age);
        known.map(|reading| reading.slot_now())
    }

    pub(crate) async fn current_slot(&self) -> Result<Slot, Error> {
        let is_being_read = || self.reading_turn.try_lock().is_err();
        let last_slot = || self.known_slot(LAST_READING_AGE).filter(|_| is_being_read());
        if let Some(slot) = self.known_slot(READING_AGE).or_else(last_slot) {
            return Ok(slot);
        }
        let deadline = Instant::now() + self.timeout;
        let _turn = timeout_at(deadline, self.reading_turn.lock()).await;
        if let Some(slot) = self.known_slot(READING_AGE) {
            return Ok(slot);
        }
        let mut pause = PAUSE;
        let slot = loop {
            match Box::pin(self.ask_for_slot(deadline)).await {
                Err(error @ (Error::WrongChain { .. } | Error::Unreachable { .. })) => return Err(error),
                Err(_) if Instant::now() + PAUSE < deadline => {}
                answer => break answer?,
            }
            sleep_until((Instant::now() + pause.mul_f64(rand::random_range(1.0..1.5))).min(deadline - PAUSE)).await;
            pause = (2 * pause).min(LONGEST_PAUSE);
        };
        *self.reading.lock().unwrap() = Some(Reading::new(slot));
        Ok(slot)
    }

    /// The local clock alone will not do: it may be wrong, and the chain runs ahead of it when leaders fail.
    async fn ask_for_slot(&self, deadline: Instant) -> Result<Slot, Error> {
        let genesis = self.verifier().genesis();
        let own_clock = || genesis.slot_at(unix_ms());
        let mut opinions: Vec<(usize, String, Reading)> = Vec::new();
        let (mut wrong_chain, mut failure) = (None, None);
        let ask = |place, node: Rpc| async move {
            Ok((place, (node.url(), self.status_of(node.out_of_turn(), self.patience + LATE_TIME).await?)))
        };
        let (mut round, mut late) = (self.round_from(self.best_gateway()), Late::new(self));
        loop {
            let (turn, answer) = match round.next() {
                Some((place, node)) => (place, late.turn(ask(place, node), self.patience).await),
                None => match timeout_at(deadline, late.answer()).await {
                    Ok(Some(answer)) => (answer.0, Some(Ok(answer))),
                    _ => break,
                },
            };
            let is_fault = |error: &Error| matches!(Setback::of(error), Setback::Unreached(_) | Setback::Fault(_));
            if answer.as_ref().is_none_or(|answer| answer.as_ref().is_err_and(is_fault)) {
                self.leave_gateway(turn);
            }
            if answer.is_none() && self.node_count() == 1 {
                // A load balancer may lead a new connection elsewhere.
                self.node(turn).reconnect();
            }
            match answer {
                Some(Ok((place, (url, status)))) => {
                    if !status.ready {
                        // It may still answer, but slowly.
                        self.leave_gateway(place);
                    }
                    // The node's log bears out this machine's clock, so the node's own clock is not needed.
                    if agree(status.slot, own_clock()) {
                        return Ok(status.slot.max(own_clock()));
                    }
                    // A running chain goes by its own time, also while every wall clock has leapt ahead.
                    let is_running = status.ready && status.slot > Slot(0);
                    let slot = if is_running { status.slot } else { status.slot.max(status.clock_slot) };
                    let backs = |(_, other_url, other): &(_, String, Reading)| {
                        *other_url != url && agree(other.slot_now(), slot)
                    };
                    if agree(own_clock(), slot) || opinions.iter().any(backs) {
                        return Ok(slot);
                    }
                    opinions.push((place, url, Reading::new(slot)));
                }
                Some(Err(error @ Error::WrongChain { .. })) => wrong_chain = Some(error),
                Some(Err(Error::Unreachable { .. })) if failure.is_some() => {}
                Some(Err(error)) => failure = Some(error),
                None => failure = Some(self.node(turn).silent(self.patience)),
            }
            self.leave(turn);
            if Instant::now() >= deadline {
                break;
            }
        }
        match (opinions.first(), wrong_chain) {
            (Some(&(place, _, reading)), _) => {
                // The chain cannot run further ahead than its schedule. A signed one shows if this clock is slow.
                let furthest = own_clock() + genesis.lookahead_slots;
                if reading.slot > furthest {
                    self.return_to(place);
                    let limit = deadline.max(Instant::now() + self.patience);
                    if !matches!(timeout_at(limit, self.learn_slot(reading.slot)).await, Ok(Ok(()))) {
                        return Ok(furthest);
                    }
                }
                Ok(reading.slot_now())
            }
            (None, Some(error)) => Err(error),
            (None, None) => Err(failure.expect("a client has at least one node")),
        }
    }
}

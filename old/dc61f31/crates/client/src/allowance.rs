//! How long one node may take over a page while it keeps sending.

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use tokio::time::{Instant, timeout};

const LEAST: Duration = Duration::from_secs(15);
/// A page of 1 MiB at 20 kbit/s.
const MOST: Duration = Duration::from_secs(480);

/// The next try after so many in a row have run out of time, at any nodes, gets this long. Short tries lie between, so that
/// nodes that trickle cost about as much as a slow line does.
const LONG_TRIES: [(u32, Duration); 2] = [(1, Duration::from_secs(90)), (8, MOST)];
/// A smaller message is no page, and says nothing of the line.
const PAGE_BYTES: usize = 512;

/// What all nodes of a client have shown of its own line.
#[derive(Default)]
struct Line {
    needed: Duration,
    overdue: u32,
}

/// It starts short, so that a node that trickles is soon left, and doubles until a page fits a slow line.
#[derive(Clone, Default)]
pub(crate) struct Allowance {
    own: Arc<Mutex<Duration>>,
    line: Arc<Mutex<Line>>,
}

impl Allowance {
    /// For another node behind the same line.
    pub fn beside(&self) -> Allowance {
        Allowance { own: Arc::default(), line: self.line.clone() }
    }

    fn allowed(&self) -> Duration {
        let line = self.line.lock().unwrap();
        let long = LONG_TRIES.iter().find(|(overdue, _)| *overdue == line.overdue).map_or(LEAST, |(_, time)| *time);
        long.max(line.needed).max(*self.own.lock().unwrap()).min(MOST)
    }

    /// `None` if the transfer has taken too long. Silence must end it sooner by itself.
    pub async fn spend<T>(&self, transfer: impl Future<Output = T>, size: impl Fn(&T) -> usize) -> Option<T> {
        let (began, allowed) = (Instant::now(), self.allowed());
        let outcome = timeout(allowed, transfer).await.ok();
        let (mut line, mut own) = (self.line.lock().unwrap(), self.own.lock().unwrap());
        let eased = |time: Duration| (4 * began.elapsed()).max(time * 7 / 8).min(allowed);
        match &outcome {
            None => (*own, line.overdue) = (2 * own.clamp(LEAST, MOST), line.overdue.saturating_add(1)),
            Some(page) if size(page) >= PAGE_BYTES => {
                (*own, *line) = (eased(*own), Line { needed: eased(line.needed), overdue: 0 })
            }
            Some(_) => *own = eased(*own),
        }
        outcome
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    /// Goes round 64 nodes as a subscription does. Gives the seconds until each of three pages, which take `seconds` at a node.
    async fn arrivals(seconds: impl Fn(usize) -> u64) -> Vec<u64> {
        let (line, began, mut arrivals) = (Allowance::default(), Instant::now(), Vec::new());
        for (place, node) in Vec::from_iter((0..64).map(|_| line.beside())).iter().enumerate().cycle() {
            node.spend(async {}, |()| 40).await;
            if node.spend(sleep(Duration::from_secs(seconds(place))), |()| 2 << 20).await.is_some() {
                arrivals.push(began.elapsed().as_secs());
            }
            if arrivals.len() == 3 {
                break;
            }
        }
        arrivals
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_line_is_learnt_once_for_all_nodes() {
        assert_eq!(arrivals(|_| 34).await, [49, 83, 117]);
        assert_eq!(arrivals(|_| 170).await, [365, 535, 705]);
    }

    #[tokio::test(start_paused = true)]
    async fn nodes_that_trickle_get_few_long_tries() {
        assert_eq!(arrivals(|place| if place < 7 { 10_000 } else { 1 }).await[0], 90 + 6 * 15 + 1);
    }
}

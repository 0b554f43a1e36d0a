//! Sending the traffic. A long run does so in stretches: while one is sent, the next is signed, and those that have
//! settled are checked and forgotten.

use std::{
    sync::mpsc,
    thread::{self, ScopedJoinHandle},
    time::Duration,
};

use anyhow::Result;
use tidewater_rules::VALIDITY_SLOTS;

use super::{Books, Run, aftermath::highest_saved, sign};
use crate::load::{self, Lane, Outcome, Setting, Streams};

/// Signing and checking 40,000 transactions a second take about half of this.
const THREADS: usize = 3;
/// A stretch's clients connect this long before it starts.
const CONNECT_LEAD: Duration = Duration::from_secs(1);
const POLL: Duration = Duration::from_millis(200);

impl Run {
    /// Returns what has been checked already, and what has not.
    pub(super) fn send(&self, setting: &Setting) -> Result<(Books, Vec<Outcome>)> {
        let (scenario, clock) = (&self.layout.scenario, self.clock);
        let pool =
            rayon::ThreadPoolBuilder::new().num_threads(THREADS).start_handler(|_| _ = rustix::process::nice(10));
        let (pool, stretches) = (pool.build()?, scenario.stretches());
        thread::scope(|scope| {
            let start = |traffic: Vec<_>, at_us| {
                let lanes = traffic.into_iter().map(|lane| Lane::new(setting, lane, Streams::new())).collect();
                scope.spawn(move || {
                    thread::sleep(clock.until(at_us).saturating_sub(CONNECT_LEAD));
                    load::run(lanes, clock)
                })
            };
            let (started, running) = mpsc::channel();
            let (pool, ends) = (&pool, stretches.iter().map(|stretch| stretch.end).collect::<Vec<_>>());
            let checker = scope.spawn(move || self.check_as_it_settles(running, &ends, pool));
            _ = started.send(start(self.traffic.clone(), 0));
            for (running, next) in stretches.iter().zip(&stretches[1..]).filter(|_| !self.traffic.is_empty()) {
                clock.sleep_until(running.start);
                let traffic = pool.install(|| {
                    let lanes = load::deal(scenario, load::draw(scenario, next.clone(), &self.local), &self.local);
                    sign(&self.signer, &self.layout, clock.unix_ms(0), lanes)
                });
                _ = started.send(start(traffic, next.start));
            }
            drop(started);
            Ok(checker.join().expect("no panic"))
        })
    }

    /// `ends` are the times at which the stretches end.
    fn check_as_it_settles(
        &self,
        running: mpsc::Receiver<ScopedJoinHandle<Vec<Outcome>>>,
        ends: &[u64],
        pool: &rayon::ThreadPool,
    ) -> (Books, Vec<Outcome>) {
        let (mut books, mut unchecked) = (Books::default(), Vec::new());
        for (n, stretch) in running.into_iter().enumerate() {
            unchecked.extend(stretch.join().expect("no panic"));
            let Some(next_end_us) = ends.get(n + 1) else { continue };
            let highest = highest_saved(&unchecked);
            let settled = || self.chain.latest().filter(|block| Some(block.tip.position) >= highest);
            while settled().is_none() && self.clock.now_us() < *next_end_us {
                thread::sleep(POLL);
            }
            // While the ledger is down, stretches pile up for later.
            pool.install(|| {
                if let Some(block) = settled()
                    && self.judge().read_ledger(&block, &mut books).is_ok()
                {
                    self.judge().enter(&load::verify(std::mem::take(&mut unchecked), &self.chain.verifier), &mut books);
                    // Later stretches cannot be ordered before this, and an earlier entry cannot be valid again.
                    let slot = self.layout.genesis.slot_at(self.clock.unix_ms(ends[n])).min(block.tip.position.slot);
                    books.log.forget_before(slot.saturating_sub(VALIDITY_SLOTS + 1));
                }
            });
        }
        (books, unchecked)
    }
}

//! The load generator: open loop, so a slow answer never delays the next transaction.

mod client;
mod lane;
mod link;
#[cfg(test)]
mod tests;
mod traffic;

use std::{
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
        mpsc,
    },
};

pub use lane::{Dialer, Lane, Outcome, Stream};
pub use link::Streams;
use rayon::prelude::*;
use tidewater_client::{Verifier, stream::Placed};
use tidewater_rules::Level;
#[cfg(test)]
pub use traffic::Flaw;
pub use traffic::{BUSIEST_SENDERS, Draw, Offer, Signed, Signer, draw, seeded};

use crate::{
    clock::Clock,
    cluster::Layout,
    record::{Promises, Record},
    scenario::Scenario,
};

/// The rate that one thread carries with time to spare.
const LANE_RATE: f64 = 150_000.0;
/// Each connection of a thread can add a write to its every round.
const LANE_GATEWAYS: usize = 32;

/// An answer, with the traffic that its tags refer to.
pub type Kept = (Arc<Signed>, Placed);

#[derive(Clone)]
pub struct Setting {
    pub gateways: Vec<SocketAddr>,
    /// Each gateway's.
    pub zones: Vec<usize>,
    pub hedging: bool,
    /// Added to the clients' patience, for the network's round trips.
    pub slack_us: u64,
    /// Transactions that fall due this close together share a write.
    pub round_us: u64,
    /// Ask for the leader's bare promise too.
    pub signed_notices: bool,
    /// Gets every promise as it arrives.
    pub keeper: Option<mpsc::Sender<Kept>>,
    pub live: Arc<Live>,
}

impl Setting {
    pub fn new(layout: &Layout, keeper: Option<mpsc::Sender<Kept>>, live: Arc<Live>) -> Setting {
        Setting {
            gateways: layout.gateways().map(|gateway| gateway.api).collect(),
            hedging: layout.scenario.traffic.hedging,
            zones: layout.gateways().map(|gateway| gateway.zone).collect(),
            slack_us: 3 * layout.scenario.network.longest_round_trip().as_micros() as u64,
            round_us: round_us(&layout.scenario),
            signed_notices: keeper.is_some(),
            keeper,
            live,
        }
    }
}

/// Unverified counts, for showing progress.
#[derive(Default)]
pub struct Live {
    pub sent: AtomicU64,
    pub saved: AtomicU64,
    pub longest_wait_us: AtomicU64,
}

impl Live {
    fn note_saved(&self, wait_us: u64) {
        self.saved.fetch_add(1, Ordering::Relaxed);
        if wait_us > self.longest_wait_us.load(Ordering::Relaxed) {
            self.longest_wait_us.fetch_max(wait_us, Ordering::Relaxed);
        }
    }
}

/// The lab's CPU goes to waking up and to system calls. A round lengthens the waits by half its time on average, so it is
/// longer only where they are long anyway: at rates that need the cores for the nodes, and on a slow network.
fn round_us(scenario: &Scenario) -> u64 {
    let least = if scenario.peak_rate() > LANE_RATE { 200 } else { 60 };
    (scenario.network.longest_round_trip().as_micros() as u64 / 64).clamp(least, 250)
}

/// Deals the offers out to threads, gateway by gateway, so that the threads have about equal shares.
/// Each hog has a thread to itself.
pub fn deal(scenario: &Scenario, draw: Draw, local: &[bool]) -> Vec<Vec<Offer>> {
    let mut gateways: Vec<usize> = (0..local.len()).filter(|gateway| local[*gateway]).collect();
    let share = draw.offers.len() as f64 / draw.by_gateway.iter().sum::<u64>().max(1) as f64;
    let peak = scenario.peak_rate() * share;
    let lanes = ((peak / LANE_RATE).ceil() as usize).max(gateways.len().div_ceil(LANE_GATEWAYS)).max(2);
    let mut loads = vec![0; lanes.min(gateways.len())];
    let mut lane_of = vec![0; local.len()];
    gateways.sort_by_key(|gateway| std::cmp::Reverse(draw.by_gateway[*gateway]));
    for gateway in gateways {
        lane_of[gateway] = (0..loads.len()).min_by_key(|lane| loads[*lane]).expect("a gateway makes a lane");
        loads[lane_of[gateway]] += draw.by_gateway[gateway];
    }
    let lane =
        |offer: &Offer| offer.hog.map_or(lane_of[usize::from(offer.gateway)], |hog| loads.len() + usize::from(hog));
    let offers_of = |wanted| draw.offers.iter().filter(|offer| lane(offer) == wanted).copied().collect::<Vec<_>>();
    let lanes = (0..loads.len() + scenario.hogs.len()).into_par_iter().map(|n| (n, offers_of(n)));
    lanes.filter(|(n, offers)| *n < loads.len() || !offers.is_empty()).map(|(_, offers)| offers).collect()
}

/// Runs each lane on a thread of its own, until all its transactions are saved or given up.
pub fn run(lanes: Vec<Lane<Streams>>, clock: Clock) -> Vec<Outcome> {
    std::thread::scope(|scope| {
        let spawn = |lane| {
            crate::system::make_thread_punctual();
            link::run(lane, clock)
        };
        let threads: Vec<_> = lanes.into_iter().map(|lane| scope.spawn(move || spawn(lane))).collect();
        threads.into_iter().map(|thread| thread.join().expect("a lane does not panic")).collect()
    })
}

/// Verifies every answer, and makes one record of the lanes' outcomes. `verifier` must know the epochs of the run.
pub fn verify(outcomes: Vec<Outcome>, verifier: &Verifier) -> Record {
    let mut record = Record::default();
    record.sent.reserve(outcomes.iter().map(|outcome| outcome.sent.len()).sum());
    for Outcome { sent, answers, lateness } in outcomes {
        record.lateness.merge(&lateness);
        let first = record.sent.len() as u32;
        let check = |(at_us, placed): (u64, Box<Placed>)| {
            let header = placed.fragment;
            let id_of = |tag: u64| sent.get(tag as u32 as usize).map(|sent| sent.id);
            verifier.placed(&placed, id_of).map_err(|invalid| {
                format!("an answer for {:?}, {} ms into the run: {invalid}", header.position(), at_us / 1000)
            })?;
            let entries =
                placed.positions().map(|(tag, index)| (first + tag as u32, (index - header.first_index) as u32));
            Ok(Promises { header, saved: placed.level() >= Level::Saved, at_us, entries: entries.collect() })
        };
        let verdicts: Vec<Result<Promises, String>> = answers.into_par_iter().map(check).collect();
        record.sent.extend(sent);
        for verdict in verdicts {
            match verdict {
                Ok(promises) => record.hold(promises),
                Err(why) => record.false_answers.push(why),
            }
        }
    }
    record
}

//! Clients with the shipped libraries' policy. All senders of one gateway count as one client, as they share its connection.

use std::{collections::VecDeque, time::Duration};

use tidewater_client::Ranking;

struct Client {
    ranking: Ranking,
    /// Its gateways by preference: its own, those of that zone, and the rest.
    gateways: Vec<usize>,
    /// The transactions that may yet be hedged, oldest first.
    fresh: VecDeque<usize>,
}

#[derive(Clone, Copy, Default)]
struct Sending {
    client: u16,
    /// The place of the gateway that it went to first.
    first: u16,
    at_us: u64,
    is_hedged: bool,
}

pub struct Hedging {
    /// By their own gateway.
    clients: Vec<Client>,
    sendings: Vec<Sending>,
}

impl Hedging {
    pub fn new(zones: &[usize], transactions: usize) -> Hedging {
        let client = |own: usize| {
            let mut gateways = Vec::from_iter((own..zones.len()).chain(0..own));
            gateways.sort_by_key(|gateway| zones[*gateway] != zones[own]);
            Client { ranking: Ranking::new(zones.len()), gateways, fresh: VecDeque::new() }
        };
        Hedging { clients: (0..zones.len()).map(client).collect(), sendings: vec![Sending::default(); transactions] }
    }

    /// The gateway for a new transaction. The client leaves any that `has_failed`.
    pub fn route(&mut self, now_us: u64, n: usize, own: u16, has_failed: impl Fn(usize) -> bool) -> usize {
        let (Client { ranking, gateways, fresh }, now) =
            (&mut self.clients[usize::from(own)], Duration::from_micros(now_us));
        if let Some(best) = ranking.best(now).filter(|best| has_failed(gateways[*best])) {
            ranking.leave(now, best);
        }
        let first = ranking.best(now).unwrap_or(0);
        ranking.note_send(now);
        fresh.push_back(n);
        self.sendings[n] = Sending { client: own, first: first as u16, at_us: now_us, is_hedged: false };
        gateways[first]
    }

    /// The transactions to hedge now, each with its second gateway.
    pub fn due(&mut self, now_us: u64, is_open: impl Fn(usize) -> bool) -> Vec<(usize, usize)> {
        let mut due = Vec::new();
        for Client { ranking, gateways, fresh } in &mut self.clients {
            let delay_us = ranking.delay().map_or(u64::MAX, |delay| delay.as_micros() as u64);
            while let Some(&n) = fresh.front() {
                let sending = &mut self.sendings[n];
                if is_open(n) {
                    let (now, first) = (Duration::from_micros(now_us), sending.first.into());
                    let is_late = now_us - sending.at_us >= delay_us;
                    let Some(second) = is_late.then(|| ranking.hedge(now, first)).flatten() else { break };
                    sending.is_hedged = true;
                    due.push((n, gateways[second]));
                }
                fresh.pop_front();
            }
        }
        due
    }

    /// A transaction's first saved answer has come from `gateway`.
    pub fn note_saved(&mut self, now_us: u64, n: usize, gateway: usize) {
        let Sending { client, first, at_us, is_hedged } = self.sendings[n];
        let (Client { ranking, gateways, .. }, first) = (&mut self.clients[usize::from(client)], usize::from(first));
        let [now, wait] = [now_us, now_us - at_us].map(Duration::from_micros);
        ranking.note_answer(now, first, wait, is_hedged && gateway != gateways[first]);
    }
}

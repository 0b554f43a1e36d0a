//! Holds each untrusted address to its rate. Its window alone would let more through the shorter the trip is.

use std::collections::BTreeSet;

use foldhash::HashMap;

use crate::{Client, Moment, Span};

/// What one address may send. A gateway's line carries each byte eleven times, so this is under half of a gigabit, and
/// builds no queue there.
pub(super) const ADDRESS_BYTES_PER_S: u64 = 5_200_000;
/// How far an address may be ahead of its rate.
const BURST: Span = Span::from_ms(100);

struct Debt {
    /// When all that it has sent is paid for.
    paid_at: Moment,
    is_barred: bool,
}

#[derive(Default)]
pub(super) struct Allowances {
    now: Option<Moment>,
    debts: HashMap<Client, Debt>,
    /// The addresses that are too far ahead, each after the time at which that ends.
    barred: BTreeSet<(Moment, Client)>,
    sweep_at: usize,
}

impl Allowances {
    /// Gives the addresses that may send again.
    pub fn advance(&mut self, now: Moment) -> Vec<Client> {
        self.now = Some(now);
        let mut freed = Vec::new();
        while self.deadline() <= now
            && let Some((_, client)) = self.barred.pop_first()
        {
            self.debts.entry(client).and_modify(|debt| debt.is_barred = false);
            freed.push(client);
        }
        if self.debts.len() > self.sweep_at {
            self.debts.retain(|_, debt| debt.paid_at > now);
            self.sweep_at = 2 * self.debts.len() + 1024;
        }
        freed
    }

    pub fn deadline(&self) -> Moment {
        self.barred.first().map_or(Moment::NEVER, |(until, _)| *until)
    }

    pub fn allows(&self, client: Client) -> bool {
        self.debts.get(&client).is_none_or(|debt| !debt.is_barred)
    }

    pub fn spend(&mut self, client: Client, bytes: usize) {
        let (Client::Address(_), Some(now)) = (client, self.now) else { return };
        let debt = self.debts.entry(client).or_insert(Debt { paid_at: now, is_barred: false });
        debt.paid_at = debt.paid_at.max(now) + Span::from_micros(bytes as u64 * 1_000_000 / ADDRESS_BYTES_PER_S);
        let ahead = debt.paid_at.since(now);
        if ahead > BURST {
            debt.is_barred = true;
            self.barred.insert((now + (ahead - BURST), client));
        }
    }
}

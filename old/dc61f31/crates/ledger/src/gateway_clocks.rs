//! What time it is by the gateways' clocks, as they report them.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use tidewater_rules::{Epoch, PublicKey};

/// A gateway reports several times within this.
const REPORT_LIFE: Duration = Duration::from_secs(6);

#[derive(Default)]
pub struct GatewayClocks {
    /// Each gateway's last report: when it came, and its Unix milliseconds.
    reports: BTreeMap<PublicKey, (Instant, u64)>,
}

impl GatewayClocks {
    /// Takes in a report that a scheduled gateway has signed. A replayed one does not displace a later one.
    pub fn hear(&mut self, now: Instant, gateway: PublicKey, wall_ms: u64) {
        self.reports.retain(|_, (heard_at, _)| now.duration_since(*heard_at) < REPORT_LIFE);
        if self.reports.get(&gateway).is_none_or(|(_, before_ms)| wall_ms > *before_ms) {
            self.reports.insert(gateway, (now, wall_ms));
        }
    }

    /// The median of the members' clocks, if a quorum of them report. No minority can then move it far.
    pub fn median_ms(&self, now: Instant, epoch: &Epoch) -> Option<u64> {
        let reports = epoch.members.iter().filter_map(|member| self.reports.get(&member.key));
        let mut clocks: Vec<u64> = reports
            .map(|(heard_at, wall_ms)| (now.duration_since(*heard_at), wall_ms))
            .filter(|(age, _)| *age < REPORT_LIFE)
            .map(|(age, wall_ms)| wall_ms.saturating_add(age.as_millis() as u64))
            .collect();
        clocks.sort_unstable();
        (clocks.len() >= epoch.quorum()).then(|| clocks[clocks.len() / 2])
    }
}

#[cfg(test)]
mod tests {
    use tidewater_rules::{Hash, Member, SecretKey, Slot};

    use super::*;

    #[test]
    fn it_takes_a_fresh_quorum_and_neither_liars_nor_replays_move_it() {
        let (key, text) = (|id: u32| SecretKey::from_seed([id as u8; 32]).public(), String::new);
        let member = |id| Member { id, name: text(), key: key(id), zone: text(), address: text(), api: text() };
        let epoch = Epoch {
            number: 0,
            first_slot: Slot(0),
            end_slot: Slot(1),
            seed: Hash::ZERO,
            members: (0..8).map(member).collect(),
            terms: None,
        };
        let (mut clocks, now) = (GatewayClocks::default(), Instant::now());
        for (id, wall_ms) in [(0, u64::MAX), (1, u64::MAX), (2, 5_000), (3, 5_000), (4, 5_000), (99, 0)] {
            clocks.hear(now, key(id), wall_ms);
        }
        assert_eq!(clocks.median_ms(now, &epoch), None);
        clocks.hear(now, key(5), 5_000);
        (0..6).for_each(|id| clocks.hear(now, key(id), 1));
        assert_eq!(clocks.median_ms(now + Duration::from_secs(1), &epoch), Some(6_000));
        assert_eq!(clocks.median_ms(now + REPORT_LIFE, &epoch), None);
    }
}

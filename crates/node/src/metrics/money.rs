//! A gateway's metrics of fees and withdrawals, as of the ledger's last block.

use prometheus::core::Collector;
use tidewater_inbox::{Bridge, Page, Stop, Tab};
use tidewater_rules::{GatewayId, SLOT_MS, Schedule, Slot};

use super::{Sheet, attendance::family};

impl Sheet {
    pub fn fees(&mut self, Page { funds, tabs, .. }: &Page, schedule: &Schedule, me: Option<GatewayId>) {
        let Some(funds) = funds else { return };
        self.gauge("fee_price", "What a MiB of the log costs", funds.price);
        if let Some(me) = me {
            self.gauge("fee_funds", "This gateway's balance, less its debt", funds.of(me));
            let debt = tabs.iter().find(|tab| tab.gateway == funds.staker(me)).map_or(0, |tab| tab.debt);
            self.gauge("fee_debt", "The fees that this gateway owes", debt);
        }
        let mut add = |name: &str, help: &str, read: fn(&Tab) -> u64| {
            let family = family(name, help, &["gateway", "gateway_id"]);
            for tab in tabs {
                let name = schedule.member(tab.gateway).map_or("", |member| &member.name);
                family.with_label_values(&[name, &tab.gateway.to_string()]).set(read(tab) as f64);
            }
            self.0.extend(family.collect().into_iter().filter(|_| !tabs.is_empty()));
        };
        add("fee_brought_bytes", "The bytes that a gateway has been billed for", |tab| tab.brought_bytes);
        add("fee_paid", "The fees that a gateway has paid", |tab| tab.paid);
        add("fee_earned", "What a gateway has earned as leader and witness", |tab| tab.earned);
    }

    pub fn bridge(&mut self, bridge: &Bridge, settled: Slot) {
        let is_disputed = matches!(bridge.stopped, Some(Stop::Dispute { .. }));
        self.gauge("bridge_disputed", "1 while a dispute between attesters stops withdrawals", is_disputed);
        let holds = bridge.holds.iter().filter(|hold| !hold.is_lifted).count();
        self.gauge("bridge_holds", "Attesters that hold results back", holds as u64);
        let newest = bridge.waiting.last().map(|waiting| &waiting.result).or(bridge.payable.as_ref());
        let age_ms = settled.0.saturating_sub(newest.map_or(0, |result| result.slot.0)) * SLOT_MS;
        self.seconds("bridge_result_age", "How far the attesters' newest result trails the settled log", age_ms);
    }
}

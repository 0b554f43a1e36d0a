//! The metrics of an upgrade: what this node runs, and what the others do.

use prometheus::core::Collector;
use tidewater_inbox::{AdoptionStatus, Release};
use tidewater_rules::{LATEST_RULES, Schedule};

use super::{Sheet, attendance::family};
use crate::Role;

impl Sheet {
    pub fn programs(&mut self, role: Role, schedule: &Schedule, adoption: Option<&AdoptionStatus>) {
        let own = family("build_info", "1, with what this node is and runs", &["role", "release", "rules"]);
        own.with_label_values(&[role.name(), &Release::own().to_string(), &LATEST_RULES.to_string()]).set(1.0);
        self.0.extend(own.collect());

        let ordered = adoption.and_then(|adoption| Some(adoption.ordered.as_ref()?.terms.rules));
        let lacks_rules = ordered.unwrap_or(schedule.newest_terms().rules) > LATEST_RULES;
        self.gauge("lacks_rules", "1 if rules are ordered or published that this program lacks", lacks_rules);

        let Some(adoption) = adoption else { return };
        let all = family("nodes_running", "Replicas and gateways that have last named this release", &["release"]);
        for program in adoption.programs() {
            let release = program.release.map_or_else(|| "unknown".into(), String::from);
            all.with_label_values(&[release]).add(program.nodes.len() as f64);
        }
        self.0.extend(all.collect());
    }
}

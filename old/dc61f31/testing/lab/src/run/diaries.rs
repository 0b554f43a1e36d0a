//! Reading what the nodes have written down.

use std::fs;

use tidewater_node::Mark;

use super::Run;
use crate::{
    report::Findings,
    trace::MARKS_FILE,
    wrapped::{Diary, Entry},
};

impl Run {
    /// Adds the marks and the counts to findings that have their tally and metrics.
    pub(super) fn read_diaries(&self, findings: &mut Findings) {
        let scenario = &self.layout.scenario;
        findings.follower_bytes = findings.metrics.bytes_followers_fetched();
        if !scenario.needs_injection() {
            findings.follower_bytes += findings.metrics.bytes_followers_received();
        }
        for node in self.layout.readers().filter_map(|node| node.entry.as_ref()) {
            for Entry { at_us, bytes_to_followers, line_drops } in Diary::take(&node.config) {
                if scenario.measured().contains(&self.clock.run_us(at_us)) {
                    findings.follower_bytes += bytes_to_followers;
                    findings.line_drops += line_drops;
                }
            }
            let file = node.config.with_file_name(MARKS_FILE);
            let text = fs::read_to_string(&file).unwrap_or_default();
            _ = fs::remove_file(file);
            let marks = text.lines().filter_map(Mark::parse);
            let marks = marks.map(|mark| Mark { at_us: self.clock.run_us(mark.at_us), ..mark }).collect();
            findings.trace.add(&node.name, marks, &findings.tally.samples);
        }
    }
}

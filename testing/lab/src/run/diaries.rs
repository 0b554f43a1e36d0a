//! Reading what the wrapped nodes have written down.

use super::Run;
use crate::{
    report::Findings,
    trace::Mark,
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
            let mut marks = Vec::new();
            for entry in Diary::take(&node.config) {
                match entry {
                    Entry::Mark(mark) => marks.push(Mark { at_us: self.clock.run_us(mark.at_us), ..mark }),
                    Entry::Counted { at_us, bytes_to_followers, line_drops } => {
                        if scenario.measured().contains(&self.clock.run_us(at_us)) {
                            findings.follower_bytes += bytes_to_followers;
                            findings.line_drops += line_drops;
                        }
                    }
                }
            }
            findings.trace.add(&node.name, marks, &findings.tally.samples);
        }
    }
}

//! One line of the doctor's report.

use std::fmt;

use serde::Serialize;

/// A line names this many nodes at most.
const MAX_NAMES: usize = 12;

/// In the order in which faults are to be mended, since an earlier one can cause a later one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Check {
    Files,
    Folder,
    Disk,
    Rules,
    Process,
    Outbound,
    Inbound,
    Ledger,
    Chain,
    Settling,
    Spread,
    Registration,
    Owner,
    Fees,
    Clock,
    Api,
    Ready,
    Settings,
    Withdrawals,
    Archive,
    Syncs,
    Buffers,
    Alerts,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    Ok,
    /// Worth knowing, or impossible to find out now.
    Note,
    Wrong,
}

#[derive(Debug, Serialize)]
pub struct Finding {
    pub check: Check,
    pub verdict: Verdict,
    pub found: String,
    pub step: Option<String>,
}

impl Check {
    pub fn ok(self, found: impl AsRef<str>) -> Finding {
        Finding { check: self, verdict: Verdict::Ok, found: one_line(found), step: None }
    }

    pub fn note(self, found: impl AsRef<str>) -> Finding {
        Finding { verdict: Verdict::Note, ..self.ok(found) }
    }

    pub fn wrong(self, found: impl AsRef<str>, step: impl AsRef<str>) -> Finding {
        Finding { verdict: Verdict::Wrong, ..self.ok(found).then(step) }
    }
}

impl Finding {
    pub fn then(self, step: impl AsRef<str>) -> Finding {
        Finding { step: Some(one_line(step)), ..self }
    }
}

/// Some of the words come from other nodes.
fn one_line(text: impl AsRef<str>) -> String {
    let words = text.as_ref().split(|char: char| char.is_whitespace() || char.is_control());
    Vec::from_iter(words.filter(|word| !word.is_empty())).join(" ")
}

pub fn listed(names: &[impl AsRef<str>]) -> String {
    let shown = Vec::from_iter(names.iter().take(MAX_NAMES).map(AsRef::as_ref)).join(", ");
    if names.len() > MAX_NAMES { format!("{shown} and {} more", names.len() - MAX_NAMES) } else { shown }
}

impl fmt::Display for Check {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

impl fmt::Display for Finding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let verdict = match self.verdict {
            Verdict::Ok => "ok",
            Verdict::Note => "note",
            Verdict::Wrong => "WRONG",
        };
        write!(f, "{verdict:<6} {:<13} {}", self.check, self.found)?;
        self.step.iter().try_for_each(|step| write!(f, "\n{:21}{step}", ""))
    }
}

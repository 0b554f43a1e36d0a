//! Whether saving resumed in time.

use std::ops::Range;

use super::{Kind, Violations};
use crate::{faults::History, record::PATIENCE_US};

/// Finds the gaps in saving, given in milliseconds, that lasted for 10 s with no fault in force.
///
/// Unless the chain has `stalled` with reason, faults with no end excuse a gap only for 10 s after the last change.
pub fn check_resumption(gaps_ms: &[Range<u64>], history: &History, stalled: bool, violations: &mut Violations) {
    let mut owed = history.calm_times();
    if !stalled && owed.last().is_none_or(|calm| calm.end != u64::MAX) {
        owed.extend(history.last_change_us().map(|at_us| at_us..u64::MAX));
    }
    for gap in gaps_ms {
        let overlap = |owed: &Range<u64>| owed.start.max(gap.start * 1000)..owed.end.min(gap.end * 1000);
        if let Some(owed) = owed.iter().map(overlap).find(|owed| owed.start + PATIENCE_US <= owed.end) {
            let from_ms = owed.start / 1000;
            let evidence =
                || format!("nothing was saved in {gap:?} ms of the run, and no fault excuses it from {from_ms}");
            violations.add(Kind::SavingNotResumed, evidence);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{faults::tests::fired, scenario::Action};

    /// Times are in seconds.
    fn is_violation(gap: Range<u64>, faults: &[(u64, Option<u64>)], stalled: bool) -> bool {
        let fault = |(at, end): &(u64, Option<u64>)| {
            fired(Action::Kill, &["gateway-0"], at * 1_000_000, end.map(|end| end * 1_000_000))
        };
        let (history, mut violations) = (History(faults.iter().map(fault).collect()), Violations::default());
        check_resumption(std::slice::from_ref(&(gap.start * 1000..gap.end * 1000)), &history, stalled, &mut violations);
        violations.kinds() == [Kind::SavingNotResumed]
    }

    #[test]
    fn saving_is_owed_after_every_fault_and_not_only_the_last() {
        let faults = [(5, Some(20)), (8, Some(12)), (60, Some(65))];
        assert!(is_violation(5..31, &faults, false) && !is_violation(5..29, &faults, false));
        assert!(is_violation(40..55, &faults, false) && !is_violation(55..72, &faults, false));
        assert!(is_violation(3..14, &[], false));
    }

    #[test]
    fn a_stall_excuses_only_what_follows_its_cause() {
        let faults = [(5, Some(8)), (60, None)];
        assert!(is_violation(5..30, &faults, true));
        assert!(!is_violation(60..90, &faults, true) && is_violation(60..90, &faults, false));
    }
}

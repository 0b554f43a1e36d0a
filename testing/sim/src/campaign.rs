//! Many runs, and their sum.

use std::{cell::Cell, collections::BTreeMap, sync::Once};

use rayon::prelude::*;

use crate::{Mix, Outcome, Plan, run};

/// Paths that ordinary traffic never takes. A campaign fails if one of them never ran.
const RARE_PATHS: &[&str] = &[
    "takeover from seven witnesses",
    "takeover from more witnesses",
    "takeover across a change of size",
    "takeover across a change of rules",
    "ledger height raised",
    "takeover on the fewest seals",
    "takeover on restarted seals",
    "takeover with an old disk's seal",
    "five copies kept without a certificate",
    "adopted tail",
    "skipped slot",
    "stale disk",
    "empty disk",
    "set change",
    "epoch from a peer",
    "answer from the log",
    "fetch from disk",
    "outline",
    "copy lacking",
    "dealt message",
];

/// The rare paths that need a disk to be rolled back.
const ROLLBACK_PATHS: [&str; 2] = ["takeover with an old disk's seal", "stale disk"];

/// The same for a campaign with liars, beside those above.
const LIARS_PATHS: &[&str] = &[
    "dawdle",
    "equivocate",
    "equivocate-once",
    "equivocate-saved",
    "withhold",
    "close-early",
    "fork",
    "false vote",
    "false seal",
    "censor",
    "junk",
    "wild",
    "twin",
    "flood of proposals",
    "flood of headers",
    "flood of closings",
    "oversized piece",
    "false appeal",
    "expired transaction",
    "runs with nuisances alone",
    "saved across a partition",
    "fragment rejected",
    "equivocator exposed",
    "saved branch beat a longer one",
    "slashing",
    "claim by a gateway",
    "claim paid",
];

/// All that a campaign of [`Mix::Denials`] owes.
const DENIALS_PATHS: [&str; 5] = ["slot denied", "false seal", "withhold", "empty disk", "takeover on restarted seals"];

thread_local! {
    static SEED: Cell<Option<u64>> = const { Cell::new(None) };
}

/// A panic in a node ends a release build at once, and the seed must not be lost with it.
fn name_seeds_in_panics() {
    static ONCE: Once = Once::new();
    ONCE.call_once(|| {
        let usual = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            SEED.get().into_iter().for_each(|seed| eprintln!("seed {seed}: a panic"));
            usual(panic);
        }));
    });
}

/// The sum of many runs.
#[derive(Debug, Default)]
pub struct Campaign {
    pub runs: u64,
    /// The seeds that failed, with their violations.
    pub failures: BTreeMap<u64, Vec<String>>,
    pub counts: BTreeMap<&'static str, u64>,
}

impl Campaign {
    /// Runs each seed's plan, on all cores.
    pub fn run(seeds: std::ops::Range<u64>, plan: impl Fn(u64) -> Plan + Sync) -> Campaign {
        name_seeds_in_panics();
        let one = |seed| {
            SEED.set(Some(seed));
            let plan = plan(seed);
            let Outcome { violations, mut counts, .. } = run(&plan, false);
            counts.extend((plan.gateways == 64).then_some(("runs with 64 gateways", 1)));
            counts.extend((plan.version < plan.newest_version).then_some(("runs on earlier rules", 1)));
            SEED.set(None);
            Campaign {
                runs: 1,
                failures: (!violations.is_empty()).then_some((seed, violations)).into_iter().collect(),
                counts,
            }
        };
        seeds.into_par_iter().map(one).reduce(Campaign::default, Campaign::merge)
    }

    fn merge(mut self, other: Campaign) -> Campaign {
        self.runs += other.runs;
        self.failures.extend(other.failures);
        for (name, count) in other.counts {
            *self.counts.entry(name).or_default() += count;
        }
        self
    }

    pub fn paths_never_run(&self, mix: Mix) -> Vec<&'static str> {
        if mix == Mix::Denials {
            return DENIALS_PATHS.into_iter().filter(|path| !self.counts.contains_key(path)).collect();
        }
        let liars = LIARS_PATHS.iter().filter(|_| mix == Mix::Liars);
        // The plans with losses only wipe disks.
        let is_possible = |path: &&str| mix != Mix::Losses || !ROLLBACK_PATHS.contains(path);
        let can_adopt = self.counts.contains_key("runs on earlier rules");
        let owed = RARE_PATHS.iter().chain(liars).copied().filter(is_possible);
        let owed = owed.filter(|path| can_adopt || *path != "takeover across a change of rules");
        owed.filter(|path| !self.counts.contains_key(path)).collect()
    }
}

/// A violation's text without its particulars, which are the words with digits and whatever is in brackets.
fn kind_of(violation: &str) -> String {
    let mut depth = 0;
    let is_outside_brackets = |letter: &char| {
        depth += i32::from("([{".contains(*letter));
        let is_outside = depth == 0;
        depth -= i32::from(")]}".contains(*letter));
        is_outside
    };
    let text = String::from_iter(violation.chars().filter(is_outside_brackets));
    let words = text.split_whitespace().map(|word| if word.contains(char::is_numeric) { "N" } else { word });
    Vec::from_iter(words).join(" ")
}

/// For each kind of violation, the first of these and how many there are.
fn by_kind(violations: &[String]) -> BTreeMap<String, (&String, usize)> {
    let mut kinds = BTreeMap::new();
    for violation in violations {
        kinds.entry(kind_of(violation)).or_insert((violation, 0)).1 += 1;
    }
    kinds
}

/// It leaves out no seed and no kind, since a lost promise can come behind a harmless delay.
impl std::fmt::Display for Campaign {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        for (name, count) in &self.counts {
            writeln!(f, "{count:>12}  {name}")?;
        }
        let mut runs_with: BTreeMap<String, u64> = BTreeMap::new();
        for (seed, violations) in &self.failures {
            for (kind, (first, count)) in by_kind(violations) {
                writeln!(f, "seed {seed}: {first} ({count} of this kind)")?;
                *runs_with.entry(kind).or_default() += 1;
            }
        }
        for (kind, runs) in runs_with {
            writeln!(f, "{runs:>12}  runs with: {kind}")?;
        }
        write!(f, "{} runs, {} with violations", self.runs, self.failures.len())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_summary_has_every_kind_of_violation_of_every_run() {
        let late = |node| format!("node {node} had no proof against 2 within a slot");
        let lost = |id| format!("saved fragment Id {{ at: ({id}, x) }} did not settle");
        let mut failures = BTreeMap::from_iter((0..40).map(|seed| (seed, vec![late(seed), late(7)])));
        failures.insert(40, vec![late(1), lost("a"), lost("b")]);
        let summary = Campaign { runs: 50, failures, counts: BTreeMap::new() }.to_string();
        let end = [
            "seed 39: node 39 had no proof against 2 within a slot (2 of this kind)",
            "seed 40: node 1 had no proof against 2 within a slot (1 of this kind)",
            "seed 40: saved fragment Id { at: (a, x) } did not settle (2 of this kind)",
            "41  runs with: node N had no proof against N within a slot",
            "1  runs with: saved fragment Id did not settle",
            "50 runs, 41 with violations",
        ];
        assert_eq!(Vec::from_iter(summary.lines().skip(39).map(str::trim)), end);
    }
}

//! How the followers fared. Those that faults have hit are kept apart from the rest.

use std::collections::BTreeMap;

use serde::Serialize;

use super::{Findings, Percentiles, median};
use crate::{
    faults::History,
    measure::{Growth, Histogram},
    observe::Sample,
    scenario::Scenario,
};

/// A follower is behind from the first age of its oldest missing entry, and level again at the second.
const BEHIND_US: u64 = 1_000_000;
const LEVEL_US: u64 = 250_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Fate {
    /// No fault has hit it.
    Spared,
    /// It was down, paused or cut off for a time.
    Returned,
    /// Some other fault has hit it.
    Slowed,
}

impl Fate {
    fn of(node: &str, history: &History) -> Fate {
        let fates = history.on(node).map(|fired| if fired.action.silences() { Fate::Returned } else { Fate::Slowed });
        fates.min().unwrap_or(Fate::Spared)
    }
}

/// The followers of one fate. Bytes are entries times their mean size.
#[derive(Debug, Serialize)]
pub struct Group {
    pub nodes: usize,
    /// What was saved while a follower was away counts from its return.
    pub lag_ms: Percentiles,
    /// How many lacked an entry over 1 s old.
    pub fell_behind: usize,
    /// How many of those never got that age back under 250 ms.
    pub never_level: usize,
    /// How fast the median one's log grew meanwhile.
    pub catch_up_mb_s: Option<f64>,
    /// The longest time until one was level.
    pub level_after_s: Option<f64>,
    /// The measured second at which the last was.
    pub level_at_s: Option<f64>,
    /// The age of the first missing entry, and the bytes from there on.
    pub timeline: Vec<Second>,
}

#[derive(Debug, Serialize)]
pub struct Second {
    pub second: usize,
    pub age_p50_ms: Option<f64>,
    pub age_max_ms: Option<f64>,
    pub missing_p50_mb: Option<f64>,
    pub missing_max_mb: Option<f64>,
    pub cores: Option<f64>,
}

/// A time in which one follower was behind.
struct Spell {
    first: Sample,
    last: Sample,
    is_over: bool,
}

impl Spell {
    /// A fault that silences the follower ends a spell, which then does not count.
    fn all(samples: &[Sample], saving: &Growth) -> Vec<Spell> {
        let (mut spells, mut open) = (Vec::new(), None::<Spell>);
        for &sample in samples {
            open.take_if(|spell| spell.first.since_ms != sample.since_ms);
            match (&mut open, sample.age_us(saving)) {
                (None, BEHIND_US..) => open = Some(Spell { first: sample, last: sample, is_over: false }),
                (None, _) => {}
                (Some(spell), age_us) => (spell.last, spell.is_over) = (sample, age_us <= LEVEL_US),
            }
            spells.extend(open.take_if(|spell| spell.is_over));
        }
        spells.into_iter().chain(open).collect()
    }

    /// When the follower came back, or else when the first entry that it lacked was saved.
    fn began_us(&self, saving: &Growth) -> u64 {
        self.first.at_us() - self.first.lag_us(saving)
    }

    fn entries_per_s(&self, saving: &Growth) -> f64 {
        self.last.held.saturating_sub(self.first.held) as f64 * 1e6
            / (self.last.at_us() - self.began_us(saving)).max(1) as f64
    }
}

pub fn groups(sum: &Findings, scenario: &Scenario) -> BTreeMap<Fate, Group> {
    let mut nodes = BTreeMap::<Fate, Vec<&String>>::new();
    for (node, _) in sum.lags.0.iter().filter(|(_, samples)| !samples.is_empty()) {
        nodes.entry(Fate::of(node, &sum.history)).or_default().push(node);
    }
    nodes.into_iter().map(|(fate, nodes)| (fate, group(&nodes, sum, scenario))).collect()
}

fn group(nodes: &[&String], sum: &Findings, scenario: &Scenario) -> Group {
    let (saving, start_us, entry_mb) = (&sum.saving, scenario.measured().start, sum.entry_bytes(scenario) / 1e6);
    let (mut lags, mut by_second) = (Histogram::default(), vec![Vec::new(); scenario.duration_s.ceil() as usize]);
    for sample in nodes.iter().flat_map(|node| &sum.lags.0[*node]) {
        lags.add(sample.lag_us(saving));
        if let Some(second) = by_second.get_mut((sample.at_us().saturating_sub(start_us) / 1_000_000) as usize) {
            second.push(*sample);
        }
    }
    let second = |(second, samples): (usize, &Vec<Sample>)| {
        let ages_ms = || samples.iter().map(|sample| (sample.age_us(saving) / 1_000) as f64);
        let missing_mb =
            || samples.iter().map(|sample| (sample.missing(saving) as f64 * entry_mb * 10.0).round() / 10.0);
        Second {
            second,
            age_p50_ms: median(ages_ms()),
            age_max_ms: ages_ms().reduce(f64::max),
            missing_p50_mb: median(missing_mb()),
            missing_max_mb: missing_mb().reduce(f64::max),
            cores: median(nodes.iter().filter_map(|node| Some(sum.efforts.get(*node)?.cores(second)?.0))),
        }
    };
    let by_node: Vec<Vec<Spell>> = nodes.iter().map(|node| Spell::all(&sum.lags.0[*node], saving)).collect();
    let spells = || by_node.iter().flatten();
    let never_level = spells().filter(|spell| !spell.is_over).count();
    let latest_s = |since_us: &dyn Fn(&Spell) -> u64| {
        let times_us = spells().map(|spell| spell.last.at_us().saturating_sub(since_us(spell)));
        times_us.max().filter(|_| never_level == 0).map(|us| us as f64 / 1e6)
    };
    Group {
        nodes: nodes.len(),
        lag_ms: (&lags).into(),
        fell_behind: by_node.iter().filter(|spells| !spells.is_empty()).count(),
        never_level,
        catch_up_mb_s: median(spells().map(|spell| spell.entries_per_s(saving) * entry_mb)),
        level_after_s: latest_s(&|spell| spell.began_us(saving)),
        level_at_s: latest_s(&|_| start_us),
        timeline: by_second.iter().enumerate().map(second).collect(),
    }
}

#[cfg(test)]
pub mod tests {
    use super::*;
    use crate::{
        faults::tests::fired,
        observe::Effort,
        scenario::{Action, tests::small},
    };

    /// Twenty seconds of a log that grows by an entry of 1,000 bytes each millisecond, and a follower on a tenth of a core.
    pub fn one_follower(settings: &[&str], held_at_ms: impl Fn(u64) -> u64) -> (Findings, Scenario) {
        let scenario = small("", &[&["duration=20", "warmup_s=0"], settings].concat()).unwrap();
        let saving = Growth::new((1..=20_000).map(|ms| (ms * 1_000, ms)).collect(), 0);
        let mut findings = Findings { saving, ..Findings::default() };
        findings.tally.saved_bytes = 20_000_000;
        let samples = (0..200).map(|tenth| Sample::new(tenth * 100_000, held_at_ms(tenth * 100)));
        findings.lags.0.insert("follower-0".into(), samples.collect());
        findings.efforts.insert("follower-0".into(), Effort((0..=20).map(|s| (s * 100_000, s * 100_000)).collect()));
        (findings, scenario)
    }

    #[test]
    fn a_follower_that_returns_is_timed_from_its_return() {
        let (mut findings, scenario) = one_follower(&[], |ms| ms.min(ms.saturating_sub(6_000) * 3));
        findings.history.0.push(fired(Action::Kill, &["follower-0"], 0, Some(5_999_000)));
        findings.lags = findings.lags.while_running(&findings.history);
        let groups = groups(&findings, &scenario);
        let (returned, eighth) = (&groups[&Fate::Returned], &groups[&Fate::Returned].timeline[7]);
        assert_eq!((groups.len(), returned.fell_behind, returned.never_level), (1, 1, 0));
        assert_eq!((returned.level_after_s, returned.level_at_s), (Some(2.901), Some(8.9)));
        assert!((returned.catch_up_mb_s.unwrap() - 3.0).abs() < 0.01, "{returned:?}");
        assert_eq!((eighth.missing_max_mb, eighth.age_max_ms, eighth.cores), (Some(4.0), Some(3_999.0), Some(0.1)));
    }

    #[test]
    fn a_follower_that_stays_behind_has_no_time() {
        let (findings, scenario) = one_follower(&[], |ms| ms / 2);
        let spared = &groups(&findings, &scenario)[&Fate::Spared];
        assert_eq!((spared.fell_behind, spared.never_level, spared.level_at_s), (1, 1, None));
    }
}

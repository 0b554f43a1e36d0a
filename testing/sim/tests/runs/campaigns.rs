//! The plans that `tidewater-lab sim` plays.

use tidewater_rules::LATEST_RULES;
use tidewater_sim::{Campaign, Mix, Plan};

#[test]
fn any_seeds_give_mostly_the_rules_that_ship_with_some_of_the_version_before_and_long_faults() {
    for (first, mix) in
        [0, 1 << 40].into_iter().flat_map(|n| [Mix::Crashes, Mix::Liars, Mix::Losses].map(|mix| (n, mix)))
    {
        let plans = Vec::from_iter((first..first + 400).map(|seed| Plan::of(seed, mix)));
        let with_version = |version| plans.iter().filter(|plan| plan.version == version).count();
        assert!(with_version(LATEST_RULES) > 240 && with_version(LATEST_RULES - 1) > 50);
        let long = plans.iter().filter(|plan| plan.version == LATEST_RULES && plan.heal_ms > 60_000).count();
        assert!(mix == Mix::Losses || long > 10, "{long}");
    }
}

#[test]
fn a_short_campaign_of_each_mix_keeps_every_promise() {
    for (mix, runs) in [(Mix::Crashes, 48), (Mix::Liars, 48), (Mix::Losses, 16)] {
        let campaign = Campaign::run(0..runs, |seed| Plan::of(seed, mix));
        assert!(campaign.failures.is_empty(), "{mix:?}: {campaign}");
        for path in ["ledger height raised", "strangers' bytes", "bill compared"] {
            assert!(campaign.counts.contains_key(path), "{mix:?}: {campaign}");
        }
        assert!(campaign.counts.contains_key("takeover across a change of rules"), "{mix:?}: {campaign}");
    }
}

#[test]
fn a_lying_leader_and_two_liars_lose_nothing_beside_lost_disks() {
    let campaign = Campaign::run(0..16, |seed| Plan::of(seed, Mix::Denials));
    assert!(campaign.failures.is_empty(), "{campaign}");
    for path in ["slot denied", "false seal", "empty disk"] {
        assert!(campaign.counts.contains_key(path), "{campaign}");
    }
}

#[test]
fn saving_resumes_when_two_old_disks_follow_a_restart_on_fast_clocks() {
    let campaign = Campaign::run(4_500_002_754..4_500_002_755, |seed| Plan::recorded(seed, Mix::Crashes));
    assert!(campaign.failures.is_empty(), "{campaign}");
}

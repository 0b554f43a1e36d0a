//! Chains of genesis version 4, whose zones get seats by their size.

use tidewater_sim::{Action::*, Campaign, FIRST_SPELL_SEED, Mix, Plan, Target::*};

use crate::{each_seed, longest_gap, short};

#[test]
fn the_loss_of_the_leaders_zone_costs_one_takeover_however_the_set_divides() {
    for (gateways, zones) in [(13, 4), (17, 3), (17, 5), (16, 7), (16, 13)] {
        let plan =
            |seed| Plan { version: 4, zones, ..short(seed, gateways) }.with(3_000 + 140 * seed, Zone, PowerLoss, None);
        let outcomes = each_seed(4, plan);
        assert!(longest_gap(&outcomes) < 1_000, "{gateways} in {zones} zones: {} ms", longest_gap(&outcomes));
    }
}

#[test]
fn drawn_faults_cost_no_promise() {
    for mix in [Mix::Crashes, Mix::Liars, Mix::Losses] {
        each_seed(8, |seed| match Plan::pinned(seed, mix) {
            plan if plan.version == 3 => Plan { version: 4, ..plan },
            plan => plan,
        });
    }
}

#[test]
fn long_faults_and_uneven_zones_cost_no_promise() {
    for mix in [Mix::Crashes, Mix::Liars] {
        let campaign = Campaign::run(FIRST_SPELL_SEED..FIRST_SPELL_SEED + 24, |seed| Plan::pinned(seed, mix));
        assert!(campaign.failures.is_empty(), "{campaign}");
    }
}

//! Exactly how much a takeover bears. Beyond that, its seals are those of a run in which nothing was stored.

use tidewater_rules::{LATEST_RULES, Seal, SignedHeader, Slot};

use crate::{COPIES, Cluster, LIARS, child, reports};

/// Whether a fragment is kept, if the takeover does not wait. The first witnesses hold it, and of those the first are not heard.
/// The other witnesses say that they have nothing, whether that is true, a lie, or what an old snapshot shows after a restart.
fn keeps(cluster: &Cluster, holders: usize, unheard: usize, restarted: bool) -> Option<bool> {
    let fragment = child(&cluster.genesis().header, Slot(1), 0);
    let seal = |place: usize| {
        let reports = if place < holders { reports(&[fragment]) } else { Vec::new() };
        let restarted_below = Slot(if restarted && place >= holders { 2 } else { 0 });
        cluster.checked(Seal { reports, restarted_below, ..cluster.seal(cluster.order[place]) })
    };
    let votes = Vec::from_iter(cluster.order.iter().map(|id| (*id, Slot(1))));
    let seals = (unheard..cluster.order.len()).map(seal).collect();
    cluster.open(Slot(2), &votes, cluster.takeover(seals)).ok().map(|parent| parent == fragment.id())
}

/// Seven witnesses and ten, under the old rules and the newest.
fn clusters() -> impl Iterator<Item = Cluster> {
    [(2, 22), (3, 10), (3, 22), (LATEST_RULES, 10), (LATEST_RULES, 22)].into_iter().map(|(v, n)| Cluster::new(v, n))
}

fn is_ever_lost(cluster: &Cluster, holders: usize, restarted: bool) -> bool {
    (0..=cluster.duty.witnesses.len()).any(|unheard| keeps(cluster, holders, unheard, restarted) == Some(false))
}

#[test]
fn a_saved_fragment_outlasts_two_holders_that_lie_or_are_on_old_snapshots_and_no_third() {
    for (cluster, restarted) in clusters().flat_map(|cluster| [false, true].map(|r| (cluster.clone(), r))) {
        let rule = cluster.duty.rule;
        for deniers in 0..=rule.receipts {
            assert_eq!(
                is_ever_lost(&cluster, rule.receipts - deniers, restarted),
                deniers > LIARS,
                "{rule:?}, {deniers}"
            );
        }
    }
}

/// A takeover must do without a lost zone, so no rule finds fewer copies than a zone has witnesses, and one more.
#[test]
fn five_honest_copies_are_always_found_and_fewer_if_one_is_heard() {
    for cluster in clusters() {
        let rule = cluster.duty.rule;
        assert!(!is_ever_lost(&cluster, COPIES, false), "{rule:?}");
        for (copies, unheard) in (0..=COPIES).flat_map(|copies| (0..=rule.witnesses).map(move |n| (copies, n))) {
            let expected = (rule.witnesses - unheard >= rule.seals).then_some(copies > unheard);
            assert_eq!(keeps(&cluster, copies, unheard, false), expected, "{rule:?}, {copies}, {unheard}");
        }
    }
}

/// The leader has signed two branches, and nobody has a certificate. Of seven witnesses, four report the short one and two the
/// longer. The first may hold the short one, which is then saved. Or it holds the longer, which it has saved with two liars among
/// the four. Without its seal the two runs look the same, and only the second has a saved fragment that has no rival.
#[test]
fn a_saved_fragment_beats_a_longer_rival_unless_the_seal_that_decides_never_comes() {
    for version in [3, LATEST_RULES] {
        let cluster = Cluster::new(version, 8);
        let [short, rival] = [0, 1].map(|branch| child(&cluster.genesis().header, Slot(1), branch));
        let longer = [rival, child(&rival, Slot(1), 1)];
        let parent = |first: Option<&[SignedHeader]>| {
            let held = |place| match place {
                0 => first.map(reports),
                1..5 => Some(reports(&[short])),
                5..7 => Some(reports(&longer)),
                _ => Some(Vec::new()),
            };
            let seal =
                |place| Some(cluster.checked(Seal { reports: held(place)?, ..cluster.seal(cluster.order[place]) }));
            let votes = Vec::from_iter((0..8).map(|id| (id, Slot(1))));
            cluster.open(Slot(2), &votes, cluster.takeover((0..8).filter_map(seal).collect())).unwrap()
        };
        assert_eq!(parent(Some(&[short])), short.id());
        assert_eq!([Some(&longer[..]), None].map(parent), [longer[1].id(); 2]);
    }
}

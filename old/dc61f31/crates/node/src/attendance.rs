//! Who is down or slow: joins what the protocol has heard with the transport's view of each link, and logs changes.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use tidewater_client::wire::{PeerState, PeerStatus};
use tidewater_protocol::{Attendee, Condition, Status};
use tidewater_rules::GatewayId;
use tokio::time::{Instant, sleep};

use crate::shared::Shared;

const CHECK_EVERY: Duration = Duration::from_secs(1);
/// After a start or a pause of its own, a gateway listens this long before it calls any other silent.
const LISTENING: Duration = Duration::from_secs(3);
/// A chain that stays stopped is mentioned again after this many checks.
const REMIND_EVERY_CHECKS: u64 = 30;
/// A line names this many gateways at most, which is more than a slot has witnesses.
const MAX_NAMES: usize = 12;
/// A link is poor from this loss or this round trip on, and good again below half of both.
const POOR_LOSS: f64 = 0.1;
const POOR_ROUND_TRIP_MS: f64 = 200.0;

pub fn peers(shared: &Shared, status: &Status) -> Vec<PeerStatus> {
    let schedule = shared.schedule();
    let describe = |attendee: &Attendee| {
        let member = schedule.member(attendee.id)?;
        let state = match attendee.condition {
            Condition::Up => PeerState::Up,
            Condition::Declining => PeerState::Declining,
            Condition::Unfit => PeerState::Unfit,
            Condition::LostDisk => PeerState::LostDisk,
            Condition::Down => PeerState::Down,
            Condition::Unheard => PeerState::Unheard,
        };
        // The transport keeps its last estimates for a peer that has gone silent.
        let is_heard = !matches!(state, PeerState::Down | PeerState::Unheard);
        let link = shared.network().link_stats(&member.key).filter(|link| link.up && is_heard);
        Some(PeerStatus {
            id: member.id,
            name: member.name.clone(),
            zone: member.whole_zone().into(),
            state,
            missing: attendee.missing,
            silent_ms: attendee.silent_for.ms(),
            round_trip_ms: link.map(|link| link.round_trip.as_micros() as f64 / 1e3),
            loss: link.map(|link| (f64::from(link.loss) * 1e4).round() / 1e4),
        })
    };
    status.attendance.peers.iter().filter_map(describe).collect()
}

pub async fn log_changes(shared: Arc<Shared>) {
    let mut told = Told::default();
    let mut pause = LISTENING;
    loop {
        let due = Instant::now() + pause;
        sleep(pause).await;
        if due.elapsed() > CHECK_EVERY {
            tracing::warn!("this node did not run for {} s or more", due.elapsed().as_secs());
            pause = LISTENING;
            continue;
        }
        if shared.log.is_outrun() {
            pause = LISTENING;
            continue;
        }
        pause = CHECK_EVERY;
        let status = shared.status();
        for line in told.update(&peers(&shared, &status), status.waiting_for.as_deref()) {
            match line {
                Line::Trouble(text) => tracing::warn!("{text}"),
                Line::Relief(text) => tracing::info!("{text}"),
            }
        }
    }
}

#[derive(Debug, PartialEq, Eq)]
enum Line {
    Trouble(String),
    Relief(String),
}

/// What the log has said so far. Each check adds a few lines at most, however many gateways there are.
#[derive(Default)]
struct Told {
    silent: BTreeSet<GatewayId>,
    poor: BTreeSet<GatewayId>,
    missing: BTreeSet<GatewayId>,
    checks_stopped: u64,
}

impl Told {
    fn update(&mut self, peers: &[PeerStatus], waiting_for: Option<&str>) -> Vec<Line> {
        let mut lines = Vec::new();
        let (fell_silent, came_back) = changes(&mut self.silent, peers, |peer, _| peer.is_silent());
        lines.extend(listed("gateways are down", &fell_silent).map(Line::Trouble));
        lines.extend(listed("gateways are heard again", &came_back).map(Line::Relief));

        let (worsened, mended) = changes(&mut self.poor, peers, has_poor_link);
        lines.extend(listed("links are lossy or slow", &worsened).map(Line::Trouble));
        lines.extend(listed("links are good again", &mended).map(Line::Relief));

        let (newly_missing, _) = changes(&mut self.missing, peers, |peer, _| peer.missing);
        if self.missing.is_empty() {
            if std::mem::take(&mut self.checks_stopped) > 0 {
                lines.push(Line::Relief("the chain no longer waits for missing gateways".into()));
            }
            return lines;
        }
        if !newly_missing.is_empty() || self.checks_stopped.is_multiple_of(REMIND_EVERY_CHECKS) {
            let heading = format!("the chain waits for {}; missing", waiting_for.unwrap_or("a slot that can run"));
            let missing: Vec<_> = peers.iter().filter(|peer| peer.missing).collect();
            lines.extend(listed(&heading, &missing).map(Line::Trouble));
        }
        self.checks_stopped += 1;
        lines
    }
}

fn has_poor_link(peer: &PeerStatus, had: bool) -> bool {
    let Some((round_trip_ms, loss)) = peer.round_trip_ms.zip(peer.loss) else { return had };
    let share = if had { 0.5 } else { 1.0 };
    loss >= share * POOR_LOSS || round_trip_ms >= share * POOR_ROUND_TRIP_MS
}

/// Makes `set` the peers that belong in it now, and returns those that have entered and those that have left.
/// `belongs` is told whether the peer was in it.
fn changes<'a>(
    set: &mut BTreeSet<GatewayId>,
    peers: &'a [PeerStatus],
    belongs: impl Fn(&PeerStatus, bool) -> bool,
) -> (Vec<&'a PeerStatus>, Vec<&'a PeerStatus>) {
    let before = std::mem::take(set);
    set.extend(peers.iter().filter(|peer| belongs(peer, before.contains(&peer.id))).map(|peer| peer.id));
    let changed = peers.iter().filter(|peer| set.contains(&peer.id) != before.contains(&peer.id));
    changed.partition(|peer| set.contains(&peer.id))
}

fn listed(heading: &str, peers: &[&PeerStatus]) -> Option<String> {
    let mut names: Vec<String> = peers.iter().take(MAX_NAMES).map(ToString::to_string).collect();
    if peers.len() > MAX_NAMES {
        names.push(format!("and {} more", peers.len() - MAX_NAMES));
    }
    (!names.is_empty()).then(|| format!("{heading}: {}", names.join(", ")))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn up(loss: f64) -> PeerStatus {
        PeerStatus {
            id: 3,
            name: "oslo".into(),
            zone: "north".into(),
            state: PeerState::Up,
            missing: false,
            silent_ms: 500,
            round_trip_ms: Some(12.0),
            loss: Some(loss),
        }
    }

    #[test]
    fn a_loss_that_hovers_at_the_limit_is_logged_once() {
        let mut told = Told::default();
        let lines = [0.0, 0.11, 0.09, 0.11, 0.01].map(|loss| told.update(&[up(loss)], None));
        let poor = "links are lossy or slow: oslo (up, heard 0.5 s ago, round trip 12.0 ms, loss 11.0%)";
        let good = "links are good again: oslo (up, heard 0.5 s ago, round trip 12.0 ms, loss 1.0%)";
        assert_eq!(lines, [vec![], vec![Line::Trouble(poor.into())], vec![], vec![], vec![Line::Relief(good.into())]]);
    }

    #[test]
    fn a_stopped_chain_is_mentioned_twice_a_minute_and_when_it_goes_on() {
        let mut told = Told::default();
        let missing = [PeerStatus { state: PeerState::Down, missing: true, silent_ms: 21_000, ..up(0.0) }];
        let lines: Vec<Line> = (0..60).flat_map(|_| told.update(&missing, Some("seals"))).collect();
        let waits = || Line::Trouble("the chain waits for seals; missing: oslo (silent for 21 s)".into());
        assert_eq!(lines, [Line::Trouble("gateways are down: oslo (silent for 21 s)".into()), waits(), waits()]);
        assert!(matches!(told.update(&[up(0.0)], None)[..], [Line::Relief(_), Line::Relief(_)]));
        assert_eq!(told.update(&[up(0.0)], None), []);
    }
}

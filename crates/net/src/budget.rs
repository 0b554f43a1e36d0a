//! One budget for the node's line, from which everything that it sends is paid.
//!
//! The budget keeps the time at which the line would be idle again. Each [`Tier`] may send while that is near enough, and
//! a lower one needs it nearer. So the line's own queue stays short, and the waiting is done here, in order of priority.
//!
//! The line's rate is the operator's, or unlimited until the line runs full. It is full when every link that reports has a
//! standing queue: one prompt link clears it, so no slow or lying peer can make it look full. What arrives meanwhile is
//! the line's rate, whatever was offered. The rate is raised again for as long as something waits and no queue shows.

use crate::{MS, Micros, SECOND};

/// A link with a standing queue of this much counts as queued. No tier but the first builds as much.
pub const QUEUED: Micros = 8 * MS;
/// From this much on, the rate is not raised.
const QUEUE_BEGINS: Micros = 2 * MS;
/// The line is judged once in a period, by the reports of at least this many links.
const PERIOD: Micros = 50 * MS;
const LEAST_LINKS: usize = 3;
/// It takes this many full periods in a row to limit an unlimited line, and this many in all to tell the protocol.
const PERIODS_TO_LIMIT: u32 = 3;
const PERIODS_TO_TELL: u32 = 5;
/// The rate is set so that the queue drains in this time, but to no less than three quarters of the line.
const DRAIN_WITHIN: Micros = 150 * MS;
const MAX_DRAIN_SHARE: f64 = 0.25;
/// The nth calm period in which something waited raises the rate by n times this share.
const GROWTH_STEP: f64 = 0.005;
/// A finding is dropped when the rate has grown to this multiple of it, or the line has not been full for this long.
const OUTGROWN: f64 = 3.0;
const REMEMBERED_FOR: Micros = 60 * SECOND;
/// A rate that was found holds `Urgent` messages back only for this long after the line was full.
const BINDING_FOR: Micros = SECOND;
const LEAST_BYTES_PER_S: f64 = 125_000.0;
/// Up to this share of the line, the relay and catch-up pass redundancy. Without them the log would never become final.
const ASSURED_SHARE: f64 = 0.25;
const ASSURED_BONUS: Micros = 2_500;
/// The first tier cannot run up more debt than this, since a real queue would have dropped the rest.
const MAX_BACKLOG: Micros = 50 * MS;

/// What bytes are for, in order of priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tier {
    /// Small messages and reports, which never wait.
    Small,
    /// Longer `Urgent` and `Fleeting` messages, and their repairs.
    Urgent,
    /// Their copies and parity.
    Redundancy,
    /// `Gossip`, and `Bulk` messages of one block.
    Relay,
    /// Longer `Bulk` messages.
    CatchUp,
}

impl Tier {
    /// The backlog up to which it may send. That grows a little while a block waits, so that links take turns.
    fn allowed_backlog(self, waited: Micros) -> Micros {
        let seniority = (waited / 64).min(MS);
        match self {
            Tier::Small => Micros::MAX,
            Tier::Urgent => 6 * MS + seniority,
            Tier::Redundancy => 4 * MS,
            Tier::Relay => 2_500 + seniority,
            Tier::CatchUp => 1_500 + seniority,
        }
    }
}

/// What one report says of the line.
pub struct Evidence {
    pub queueing: Micros,
    /// The bytes that have left the line for this link since its last report, with those that were lost later.
    pub carried_bytes: usize,
    /// The link has not reported before in this period.
    pub is_first: bool,
}

#[derive(Default)]
struct Period {
    started_at: Micros,
    links: usize,
    least_queueing: Option<Micros>,
    carried_bytes: usize,
    /// All that was sent, and the part of it that went to links that report.
    sent_bytes: usize,
    watched_bytes: usize,
    refused: bool,
}

/// What was learnt when the line ran full.
struct Finding {
    line_bytes_per_s: f64,
    allowed_bytes_per_s: f64,
    full_at: Micros,
    full_periods: u32,
    calm_periods: u32,
}

pub struct Budget {
    stated_bytes_per_s: Option<f64>,
    finding: Option<Finding>,
    /// In fractions of microseconds, since a fast line takes less than one for a datagram.
    idle_at: f64,
    /// When the tiers below redundancy will have been sent less than their assured share.
    owed_at: f64,
    period: Period,
    full_in_a_row: u32,
    /// The rate at which the line carried bytes in the period before.
    carried_bytes_per_s: f64,
}

impl Budget {
    pub fn new(stated_bytes_per_s: Option<u64>) -> Self {
        Self {
            stated_bytes_per_s: stated_bytes_per_s.map(|rate| rate as f64),
            finding: None,
            idle_at: 0.0,
            owed_at: 0.0,
            period: Period::default(),
            full_in_a_row: 0,
            carried_bytes_per_s: 0.0,
        }
    }

    fn capped(&self, found: Option<f64>) -> Option<f64> {
        found.into_iter().chain(self.stated_bytes_per_s).reduce(f64::min)
    }

    fn bytes_per_micro(&self) -> Option<f64> {
        self.capped(self.finding.as_ref().map(|finding| finding.allowed_bytes_per_s)).map(|rate| rate / SECOND as f64)
    }

    /// The line's rate, if it was stated or the line has often been full.
    pub fn line_bytes_per_s(&self) -> Option<u64> {
        let sure = self.finding.as_ref().filter(|finding| finding.full_periods >= PERIODS_TO_TELL);
        self.capped(sure.map(|finding| finding.line_bytes_per_s)).map(|rate| rate as u64)
    }

    /// Takes up to `count` units of `unit_bytes` for a block that has `waited`, and returns how many it may send.
    pub fn grant(&mut self, now: Micros, tier: Tier, waited: Micros, count: usize, unit_bytes: usize) -> usize {
        let Some(rate) = self.bytes_per_micro() else { return count };
        let is_binding = self.stated_bytes_per_s.is_some()
            || self.finding.as_ref().is_some_and(|found| now < found.full_at + BINDING_FOR);
        let is_owed = matches!(tier, Tier::Relay | Tier::CatchUp) && self.owed_at <= now as f64;
        let mut granted = count;
        if tier != Tier::Urgent || is_binding {
            let allowed = tier.allowed_backlog(waited) + if is_owed { ASSURED_BONUS } else { 0 };
            let room = allowed as f64 - (self.idle_at - now as f64).max(0.0);
            granted = count.min((room * rate / unit_bytes as f64).ceil() as usize);
        }
        if matches!(tier, Tier::Relay | Tier::CatchUp) {
            let owed_at = self.owed_at.max(now as f64) + (granted * unit_bytes) as f64 / (rate * ASSURED_SHARE);
            self.owed_at = owed_at.min((now + MAX_BACKLOG) as f64);
        }
        self.period.refused |= granted < count;
        self.charge(now, granted * unit_bytes);
        granted
    }

    fn charge(&mut self, now: Micros, bytes: usize) {
        if let Some(rate) = self.bytes_per_micro() {
            self.idle_at = (self.idle_at.max(now as f64) + bytes as f64 / rate).min((now + MAX_BACKLOG) as f64);
        }
    }

    /// Notes a send of `bytes` on the line, of which `granted_bytes` are paid for. A `watched` link gives evidence.
    pub fn settle(&mut self, now: Micros, bytes: usize, granted_bytes: usize, watched: bool) {
        self.charge(now, bytes.saturating_sub(granted_bytes));
        self.period.sent_bytes += bytes;
        self.period.watched_bytes += if watched { bytes } else { 0 };
    }

    /// Ends the period if it is over, and returns when the running one began.
    pub fn period(&mut self, now: Micros) -> Micros {
        if now >= self.period.started_at + PERIOD {
            let period = std::mem::replace(&mut self.period, Period { started_at: now, ..Period::default() });
            self.judge(now, &period);
        }
        self.period.started_at
    }

    pub fn hear(&mut self, evidence: Evidence) {
        let period = &mut self.period;
        period.links += usize::from(evidence.is_first);
        period.carried_bytes += evidence.carried_bytes;
        period.least_queueing = Some(period.least_queueing.unwrap_or(Micros::MAX).min(evidence.queueing));
    }

    fn judge(&mut self, now: Micros, period: &Period) {
        let seconds = (now - period.started_at) as f64 / SECOND as f64;
        let all_per_watched = period.sent_bytes.max(1) as f64 / period.watched_bytes.max(1) as f64;
        let carried = period.carried_bytes as f64 * all_per_watched / seconds;
        let carried_before = std::mem::replace(&mut self.carried_bytes_per_s, carried);
        let Some(queueing) = period.least_queueing else { return };
        if queueing < QUEUED {
            self.full_in_a_row = 0;
            self.relax(now, period.refused && queueing < QUEUE_BEGINS, carried.min(carried_before));
        } else if period.links >= LEAST_LINKS {
            self.full_in_a_row += 1;
            // The first period of a run began before the queue stood, and has the late reports of quiet links.
            if self.full_in_a_row >= if self.finding.is_some() { 2 } else { PERIODS_TO_LIMIT } {
                self.tighten(now, queueing, (carried + carried_before) / 2.0);
            }
        }
    }

    fn tighten(&mut self, now: Micros, queueing: Micros, carried_bytes_per_s: f64) {
        let line_bytes_per_s = carried_bytes_per_s.max(LEAST_BYTES_PER_S);
        let drain_share = (queueing as f64 / DRAIN_WITHIN as f64).min(MAX_DRAIN_SHARE);
        self.finding = Some(Finding {
            line_bytes_per_s,
            allowed_bytes_per_s: line_bytes_per_s * (1.0 - drain_share),
            full_at: now,
            full_periods: self.finding.as_ref().map_or(PERIODS_TO_LIMIT, |old| old.full_periods.saturating_add(1)),
            calm_periods: 0,
        });
    }

    fn relax(&mut self, now: Micros, may_grow: bool, carried_bytes_per_s: f64) {
        let Some(finding) = &mut self.finding else { return };
        if may_grow {
            finding.calm_periods += 1;
            finding.allowed_bytes_per_s *= 1.0 + GROWTH_STEP * f64::from(finding.calm_periods);
        }
        let shown_bytes_per_s = finding.allowed_bytes_per_s.max(carried_bytes_per_s);
        if shown_bytes_per_s > OUTGROWN * finding.line_bytes_per_s || now > finding.full_at + REMEMBERED_FOR {
            self.finding = None;
        }
    }
}

//! Whether a connection's packets may leave several to a system call, for the network card to cut apart.
//!
//! Some drivers pass only the first packet of such a *segmented* send, or none, and report success. So while about as many
//! packets are lost as ride behind another, they leave one by one. See journal/bugs/segmented-sends-cut-in-silence.md.

use std::time::Duration;

use parking_lot::Mutex;
use quinn::ConnectionStats;
use tokio::time::Instant;

/// It judges after this many packets have ridden behind another.
const SAMPLE_PACKETS: u64 = 64;
/// Losses are found a little late, so the two counts need only be this close.
const LOST_SHARE: f64 = 0.75;
const PAUSE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Offload(Mutex<State>);

#[derive(Default)]
struct State {
    /// The connection's totals when this sample began.
    riders: u64,
    lost: u64,
    paused_until: Option<Instant>,
}

impl Offload {
    pub fn is_allowed(&self) -> bool {
        self.0.lock().paused_until.is_none_or(|until| Instant::now() >= until)
    }

    pub fn judge(&self, stats: &ConnectionStats) {
        let (riders, lost) = (stats.udp_tx.datagrams - stats.udp_tx.ios, stats.path.lost_packets);
        let state = &mut *self.0.lock();
        if riders >= state.riders + SAMPLE_PACKETS {
            if lost.saturating_sub(state.lost) as f64 >= LOST_SHARE * (riders - state.riders) as f64 {
                state.paused_until = Some(Instant::now() + PAUSE);
            }
            (state.riders, state.lost) = (riders, lost);
        }
    }
}

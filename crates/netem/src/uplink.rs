//! A line of fixed speed that all of a socket's datagrams share, with a queue that drops what does not fit.

use std::time::{Duration, Instant};

/// UDP and IPv4 headers.
const HEADER_BYTES: usize = 28;

/// The speed of a node's line, and the longest that a datagram waits for it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Throttle {
    pub mbit_s: f64,
    pub queue: Duration,
}

pub struct Uplink {
    throttle: Throttle,
    idle_at: Instant,
}

impl Uplink {
    pub fn new(throttle: Throttle) -> Self {
        Self { throttle, idle_at: Instant::now() }
    }

    /// The part of a batch that fits the queue, and how long until it has left.
    pub fn carry<'a>(&mut self, now: Instant, batch: &'a [u8], segment: usize) -> (&'a [u8], Duration) {
        let (mut wait, mut bytes) = (self.idle_at.saturating_duration_since(now), 0);
        for datagram in batch.chunks(segment.max(1)) {
            if wait > self.throttle.queue {
                break;
            }
            wait += Duration::from_secs_f64((datagram.len() + HEADER_BYTES) as f64 * 8e-6 / self.throttle.mbit_s);
            bytes += datagram.len();
        }
        self.idle_at = now + wait;
        (&batch[..bytes], wait)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_queue_drops_the_rest_until_it_has_drained() {
        let mut uplink = Uplink::new(Throttle { mbit_s: 8.0, queue: Duration::from_micros(4_500) });
        let (start, batch) = (Instant::now(), [0; 9_720]);
        let mut carry = |ms| {
            let (kept, wait) = uplink.carry(start + Duration::from_millis(ms), &batch, 972);
            (kept.len() / 972, wait.as_secs_f64().mul_add(1e3, 0.5) as u64)
        };
        assert_eq!([carry(0), carry(0), carry(2), carry(100)], [(5, 5), (0, 5), (2, 5), (5, 5)]);
    }
}

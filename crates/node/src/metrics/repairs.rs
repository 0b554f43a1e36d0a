//! What a node sends because something was late or lost. Such work can keep an overload going, so each cause has its count.

use prometheus::{IntCounterVec, Opts, Registry};
use tidewater_protocol::Message;

use super::enrol;

pub struct Repairs {
    sent_bytes: IntCounterVec,
    withheld: IntCounterVec,
}

fn cause(message: &Message, is_repeat: bool) -> Option<&'static str> {
    match message {
        Message::Fetch { .. } => Some("fetch"),
        Message::Log(_) => Some("page"),
        Message::Lacking { .. } | Message::Supply { .. } => Some("missing_copy"),
        Message::Appeal { .. } | Message::SignedAppeal { .. } | Message::Adopted { .. } => Some("appeal"),
        Message::Forward { .. } if is_repeat => Some("batch"),
        Message::Propose { .. } | Message::Compact(_) if is_repeat => Some("fragment"),
        _ => is_repeat.then_some("other"),
    }
}

impl Repairs {
    pub(super) fn new(registry: &Registry) -> Repairs {
        let counters = |name, help| {
            let counters = enrol(registry, IntCounterVec::new(Opts::new(name, help), &["cause"]));
            counters.with_label_values(&["fetch"]);
            counters
        };
        Repairs {
            sent_bytes: counters(
                "repair_bytes_total",
                "Bytes sent to gateways and followers for what was late or lost",
            ),
            withheld: counters(
                "withheld_repairs_total",
                "Repairs not sent, since earlier messages were still under way",
            ),
        }
    }

    /// Counts a message if it is a repair: the bytes sent of it, and for how many peers it was `withheld`.
    pub fn count(&self, message: &Message, is_repeat: bool, sent_bytes: usize, withheld: usize) {
        if let Some(cause) = cause(message, is_repeat) {
            self.sent_bytes.with_label_values(&[cause]).inc_by(sent_bytes as u64);
            self.withheld.with_label_values(&[cause]).inc_by(withheld as u64);
        }
    }
}

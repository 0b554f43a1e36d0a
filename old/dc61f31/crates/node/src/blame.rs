//! Counts the messages that fail their check, and names a gateway that is at fault for them.

use tidewater_rules::{Invalid, PublicKey};

use crate::shared::Shared;

pub fn note_invalid(shared: &Shared, sender: &PublicKey, error: &Invalid) {
    if !error.is_senders_fault() {
        return shared.metrics.dropped("unknown_slot");
    }
    shared.metrics.dropped("invalid");
    let schedule = shared.schedule();
    // Anyone can make up keys, so strangers are not told apart. A node's own key stands on what others brought it.
    let gateway = schedule.id_of(sender).filter(|_| *sender != shared.me).and_then(|id| schedule.member(id));
    let Some(gateway) = gateway else {
        return tracing::debug!(%error, "dropped an invalid message");
    };
    let count = shared.metrics.invalid_from(gateway);
    // A flood must not fill the log.
    if count.is_power_of_two() {
        tracing::warn!(gateway = gateway.name, count, %error, "a gateway sends invalid messages");
    }
}

//! Whether the attesters have stopped withdrawals.

use tidewater_inbox::{Bridge, Stop};

use super::{Check, Finding};

pub fn judge(bridge: &Bridge, is_gateway: bool) -> Finding {
    let step = "See \"Withdrawals have stopped\" in docs/operating/failures.md.";
    match (bridge.stopped, bridge.holds.iter().find(|hold| !hold.is_lifted)) {
        // Only the gateways' operators can end it.
        (Some(stop @ Stop::Dispute { .. }), _) if is_gateway => Check::Withdrawals.wrong(stop.to_string(), step),
        (Some(stop), _) => Check::Withdrawals.note(stop.to_string()),
        (None, Some(hold)) => Check::Withdrawals
            .note(format!("attester {} holds the results from slot {} on", hold.attester, hold.slot))
            .then(step),
        (None, None) => Check::Withdrawals.ok("nobody has stopped them"),
    }
}

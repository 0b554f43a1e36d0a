//! Why a node cannot serve. Its readiness, the reason that it gives, and a gateway's word to its peers all come from here.

use serde::Serialize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum UnreadyReason {
    // These make a gateway unfit to lead or witness.
    LacksRules,
    Unregistered,
    Unscheduled,
    AwaitsSlashings,
    Starting,
    Stopping,
    DiskStuck,
    CatchingUp,
    PastSchedule,
    // These only send users elsewhere.
    RetiredRules,
    NoQuorum,
    StandsStill,
    NothingFinal,
    SitsOut,
    Unheard,
    BacklogFull,
    SlotOverdue,
    NoParents,
}

impl UnreadyReason {
    pub fn words(self) -> &'static str {
        match self {
            UnreadyReason::LacksRules => "the chain has adopted rules that this program lacks; upgrade it",
            UnreadyReason::RetiredRules => {
                "the chain is on rules that this program no longer runs; have a quorum adopt newer ones, or go back to 0.5.0"
            }
            UnreadyReason::Unregistered => "no published epoch has this gateway's key",
            UnreadyReason::Unscheduled => {
                "no running or coming epoch has this gateway; `tidewater status --node URL` gives its standing"
            }
            UnreadyReason::AwaitsSlashings => "it has yet to hear from the ledger which gateways are slashed",
            UnreadyReason::Starting => "it is starting, and has yet to hear from enough gateways",
            UnreadyReason::Stopping => "it is stopping",
            UnreadyReason::DiskStuck => "its disk is stuck or full",
            UnreadyReason::NoParents => "it gets the log late",
            UnreadyReason::CatchingUp => "it is catching up",
            UnreadyReason::PastSchedule => "its schedule has ended",
            UnreadyReason::NoQuorum => "it hears no quorum of gateways that can vote",
            UnreadyReason::StandsStill => "it does not see the log grow",
            UnreadyReason::NothingFinal => "nothing in its log becomes final, so it may be cut off from a quorum",
            UnreadyReason::SitsOut => "it sits out the slot of its restart or sign-off",
            UnreadyReason::Unheard => "its transactions do not reach the leader",
            UnreadyReason::BacklogFull => "too much of the log has not settled",
            UnreadyReason::SlotOverdue => {
                "the running slot is so far behind the clock that new transactions expire too late for it"
            }
        }
    }
}

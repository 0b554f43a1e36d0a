//! Why a node cannot serve. Its readiness, the reason that it gives, and a gateway's word to its peers all come from here.

use serde::Serialize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Hindrance {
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
    NoQuorum,
    StandsStill,
    SitsOut,
    Unheard,
    BacklogFull,
    SlotOverdue,
    NoParents,
}

impl Hindrance {
    pub fn words(self) -> &'static str {
        match self {
            Hindrance::LacksRules => "the chain has adopted rules that this program lacks; upgrade it",
            Hindrance::Unregistered => "no published epoch has this gateway's key",
            Hindrance::Unscheduled => {
                "no running or coming epoch has this gateway; `tidewater status` gives its standing"
            }
            Hindrance::AwaitsSlashings => "it has yet to hear from the ledger which gateways are slashed",
            Hindrance::Starting => "it is starting, and has yet to hear from enough gateways",
            Hindrance::Stopping => "it is stopping",
            Hindrance::DiskStuck => "its disk is stuck or full",
            Hindrance::NoParents => "it gets the log late",
            Hindrance::CatchingUp => "it is catching up",
            Hindrance::PastSchedule => "its schedule has ended",
            Hindrance::NoQuorum => "it hears no quorum of gateways that can vote",
            Hindrance::StandsStill => "it does not see the log grow",
            Hindrance::SitsOut => "it sits out the slot of its restart or sign-off",
            Hindrance::Unheard => "its transactions do not reach the leader",
            Hindrance::BacklogFull => "too much of the log has not settled",
            Hindrance::SlotOverdue => {
                "the running slot is so far behind the clock that new transactions expire too late for it"
            }
        }
    }
}

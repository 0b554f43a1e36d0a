//! Why a file could not be had, and how sure it is that the file is gone.

use std::io;

/// From the least sure to the surest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Absence {
    /// A place that could have it has not answered.
    Unknown,
    /// All have answered, but one fails to read it. That may pass, so no reader is told of a loss.
    Unreadable,
    /// All that could have it have said that they do not.
    Lost,
}

pub struct Miss {
    pub error: io::Error,
    pub absence: Absence,
}

impl Miss {
    pub fn lost(error: io::Error) -> Miss {
        Miss { error, absence: Absence::Lost }
    }

    pub fn unknown(error: io::Error) -> Miss {
        Miss { error, absence: Absence::Unknown }
    }

    /// Whether a job may list the file as lacking and go on. That deletes nothing, and a bad sector must not stop all later work.
    pub fn may_be_passed(&self) -> bool {
        self.absence > Absence::Unknown
    }

    /// Of two places. It names the less sure one, since an operator can mend that.
    pub fn and(self, next: Miss) -> Miss {
        if next.absence == Absence::Lost || self.absence < next.absence { self } else { next }
    }
}

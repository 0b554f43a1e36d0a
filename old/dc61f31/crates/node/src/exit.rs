//! How a node's process ends.

use std::{fmt, thread, time::Duration};

use anyhow::Error;
use tidewater_rules::Position;

/// How long the last words of a process may wait for a reader of standard error.
const LAST_WORDS_TIME: Duration = Duration::from_secs(2);

/// The stop after which a node must not be restarted, since its data folder is evidence.
#[derive(Debug)]
pub struct Diverged(pub Position);

impl fmt::Display for Diverged {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "a certified chain at slot {}, fragment {} does not extend the final log: more gateways have lied than the \
             protocol can bear; keep the data folder as evidence",
            self.0.slot, self.0.sequence
        )
    }
}

impl std::error::Error for Diverged {}

/// The status that a process ends with after `error`. Status 2 is taken: it means a mistake on the command line.
pub(crate) fn exit_status(error: &Error) -> u8 {
    if error.is::<Diverged>() || error.is::<tidewater_ledger::Mismatch>() { 3 } else { 1 }
}

/// Ends the process without its libraries' exit handlers. A node's threads run to the last, and the TLS library aborts one that
/// uses it after its handler has run.
pub fn at_once(status: u8) -> ! {
    // SAFETY: `_exit` has no preconditions.
    unsafe { libc::_exit(status.into()) }
}

/// Ends the process by `end` after a short time, unless it has ended by then. A write to a full pipe never returns, and
/// a node that has stopped working must not stay alive on that account.
pub fn at_the_latest(end: impl FnOnce() + Send + 'static) {
    _ = thread::Builder::new().name("exit".into()).spawn(|| {
        thread::sleep(LAST_WORDS_TIME);
        end();
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn systemd_restarts_after_every_failure_but_the_one_that_leaves_evidence() {
        let unit = include_str!("../../../deploy/tidewater@.service");
        let prevented = unit.lines().find_map(|line| line.strip_prefix("RestartPreventExitStatus=")).unwrap();
        let diverged = Error::new(Diverged(Position::default())).context("the node has stopped");
        assert_eq!(exit_status(&diverged).to_string(), prevented);
        assert_ne!(exit_status(&Error::msg("the disk is full")).to_string(), prevented);
    }
}

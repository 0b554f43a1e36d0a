//! The first process of a container gets only the signals that it listens for, so `docker stop` would wait, and then kill it.

use std::{process, sync::Mutex, thread};

use crate::supervisor::Signals;
use anyhow::Result;

/// Whether a signal ends the process at once. It stays locked during that exit, so that no command begins to send meanwhile.
static ENDS_AT_ONCE: Mutex<bool> = Mutex::new(false);

/// If this is process 1, has SIGTERM and SIGINT end it as they do any other: until the command listens for them itself.
pub fn end_on_signals() -> Result<()> {
    if process::id() != 1 {
        return Ok(());
    }
    let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
    let mut signals = runtime.block_on(async { Signals::listen() })?;
    *ENDS_AT_ONCE.lock().unwrap() = true;
    // A thread of its own, since the command's may be blocked on its output.
    thread::spawn(move || {
        let signal = runtime.block_on(signals.next());
        let ends_at_once = ENDS_AT_ONCE.lock().unwrap();
        if *ends_at_once {
            process::exit(128 + signal.as_raw());
        }
    });
    Ok(())
}

/// From now on the command ends itself, once it has said what it has sent.
pub fn leave_signals_to_command() {
    *ENDS_AT_ONCE.lock().unwrap() = false;
}

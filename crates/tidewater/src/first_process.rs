//! The first process of a container gets only the signals that it listens for, so `docker stop` would wait, and then kill it.

use std::{process, thread};

use crate::supervisor::Signals;
use anyhow::Result;

/// If this is process 1, has SIGTERM and SIGINT end it, as they do any other. It is for commands with nothing to hand over.
pub fn end_on_signals() -> Result<()> {
    if process::id() != 1 {
        return Ok(());
    }
    let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
    let mut signals = runtime.block_on(async { Signals::listen() })?;
    // A thread of its own, since the command's may be blocked on its output.
    thread::spawn(move || process::exit(128 + runtime.block_on(signals.next()).as_raw()));
    Ok(())
}

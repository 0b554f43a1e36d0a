//! When freed memory goes back to the kernel.
//!
//! Left alone, the allocator returns it every few seconds, on whichever thread has just freed some. That takes milliseconds,
//! and the node faults the same pages in again before the next checkpoint.

use std::io;

use mimalloc::sys::{mi_option_purge_delay, mi_option_set};
use tidewater_runtime::{Micros, Next, Priority, Runtime};

const RETURN_EVERY: Micros = 60_000_000;
/// The allocator's own delay, which thus never runs out.
const PURGE_DELAY_MS: libc::c_long = 600_000;

pub fn return_in_background() -> io::Result<()> {
    // SAFETY: the call takes only numbers, and the node has started no thread that works yet.
    unsafe { mi_option_set(mi_option_purge_delay, PURGE_DELAY_MS) };
    let runtime = Runtime::system();
    let purge = move || {
        mimalloc::collect(true);
        Next::At(runtime.micros() + RETURN_EVERY)
    };
    runtime.spawn("heap", Priority::Background, purge).map(drop)
}

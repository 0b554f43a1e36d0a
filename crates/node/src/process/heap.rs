//! How the heap gets its memory from the kernel, and when that goes back.
//!
//! Left alone, the allocator returns it every few seconds, on whichever thread has just freed some. That takes milliseconds,
//! and the node faults the same pages in again before the next checkpoint.

use std::io;

use mimalloc::sys::{mi_option_allow_thp, mi_option_purge_delay, mi_option_set};
use tidewater_runtime::{Micros, Next, Priority, Runtime};

const RETURN_EVERY: Micros = 60_000_000;
/// The allocator's own delay, which thus never runs out.
const PURGE_DELAY_MS: libc::c_long = 600_000;

/// Huge pages shorten the waits of gateways that are short of processors, for about 25 MB more. Other nodes do without
/// them. journal/pages.md has the figures.
pub fn use_small_pages() {
    const ZERO: libc::c_ulong = 0;
    // SAFETY: the calls take only numbers, and the node has started no thread that works yet.
    unsafe {
        mi_option_set(mi_option_allow_thp, 0);
        libc::prctl(libc::PR_SET_THP_DISABLE, 1 as libc::c_ulong, ZERO, ZERO, ZERO);
    }
}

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

#[cfg(all(test, target_arch = "x86_64"))]
mod tests {
    /// `.cargo/config.toml` sets the size of the heap's pages. With the usual size, this block would share one of 512 KiB.
    #[test]
    fn a_block_of_40_kib_shares_no_page_with_others_of_its_size() {
        // SAFETY: the call takes only a number.
        assert_eq!(unsafe { mimalloc::sys::mi_good_size(41_000) }, 41_000_usize.next_multiple_of(4_096));
    }
}

//! What the kernel is told about a thread's work, for when the cores are all busy.

use std::cell::Cell;

thread_local!(static BACKGROUND: Cell<bool> = const { Cell::new(false) });

pub fn in_background() -> bool {
    BACKGROUND.get()
}

/// A thread that wakes goes ahead of one with longer turns.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// That of the thread that starts it.
    Inherited,
    /// A few microseconds at a time, with users waiting.
    Brief,
    /// Milliseconds at a time, with users waiting.
    Lengthy,
    /// No user waits, so it yields to all others.
    Background,
}

impl Priority {
    /// Only a hint: kernels before 6.12 ignore the length of a turn.
    pub fn apply(self) {
        let (turn_micros, nicer) = match self {
            Priority::Inherited => return,
            Priority::Brief => (100, 0),
            Priority::Lengthy => (1_500, 0),
            Priority::Background => (4_000, 10),
        };
        BACKGROUND.set(self == Priority::Background);
        let settings = libc::sched_attr {
            size: size_of::<libc::sched_attr>() as u32,
            sched_policy: 0,
            sched_flags: libc::SCHED_FLAG_KEEP_POLICY as u64,
            sched_nice: (rustix::process::getpriority_process(None).unwrap_or(0) + nicer).min(19),
            sched_priority: 0,
            sched_runtime: turn_micros * 1_000,
            sched_deadline: 0,
            sched_period: 0,
        };
        // SAFETY: the kernel only reads `settings`, whose size is in its first field.
        unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &settings, 0) };
    }
}

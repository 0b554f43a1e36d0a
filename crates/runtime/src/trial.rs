//! Switches for a trial. `SCHED` lists `thread:nice:turn in µs:policy`, and `TRY` lists `name:number`.

use std::sync::{LazyLock, OnceLock};

pub static ROLE: OnceLock<&'static str> = OnceLock::new();

fn table(name: &str) -> Vec<(String, Vec<i64>)> {
    let row = |row: &str| {
        let mut cells = row.split(':');
        (cells.next().unwrap().to_string(), cells.map(|cell| cell.parse().unwrap()).collect())
    };
    std::env::var(name).unwrap_or_default().split(',').map(row).collect()
}

pub fn number(name: &str, usual: u64) -> u64 {
    static TRY: LazyLock<Vec<(String, Vec<i64>)>> = LazyLock::new(|| table("TRY"));
    TRY.iter().find(|(known, _)| known == name).map_or(usual, |(_, cells)| cells[0] as u64)
}

pub fn schedule() {
    let (thread, rows) = (std::thread::current(), table("SCHED"));
    let name = if ROLE.get() == Some(&"gateway") { thread.name().unwrap_or("") } else { ROLE.get().unwrap_or(&"-") };
    let Some((_, cells)) = rows.iter().find(|(known, _)| known == name) else {
        if ROLE.get() == Some(&"gateway") && !crate::priority::in_background() {
            // A lane must not inherit from the thread that happened to start it.
            // SAFETY: the calls take numbers and a live value.
            unsafe {
                libc::setpriority(libc::PRIO_PROCESS, 0, 0);
                if libc::sched_getscheduler(0) != libc::SCHED_OTHER {
                    libc::sched_setscheduler(0, libc::SCHED_OTHER, &libc::sched_param { sched_priority: 0 });
                }
            }
        }
        return;
    };
    crate::priority::BACKGROUND.set(cells[0] > 0 || cells[2] == 5);
    let settings = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: cells[2] as u32,
        sched_flags: 0,
        sched_nice: cells[0] as i32,
        sched_priority: 0,
        sched_runtime: cells[1] as u64 * 1_000,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the kernel only reads `settings`.
    assert_eq!(unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &settings, 0) }, 0);
}

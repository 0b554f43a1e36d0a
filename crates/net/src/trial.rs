//! Probes and switches of a trial build.
#![allow(dead_code)]
use std::{io::Write, sync::{LazyLock, Mutex, atomic::{AtomicU64, Ordering::Relaxed}, mpsc}};
pub static COUNTS: [AtomicU64; 8] = [const { AtomicU64::new(0) }; 8];
pub fn count(n: usize, by: usize) { COUNTS[n].fetch_add(by as u64, Relaxed); }
pub fn take() -> Vec<u64> { COUNTS.iter().map(|count| count.swap(0, Relaxed)).collect() }
pub fn wall() -> u64 { std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 }
pub fn is_due() -> bool { static AT: AtomicU64 = AtomicU64::new(0); let now = wall() / 100; AT.swap(now, Relaxed) != now }
pub fn on(letter: char) -> bool {
    static SET: LazyLock<String> = LazyLock::new(|| std::env::var("TW").unwrap_or_default());
    SET.contains(letter)
}
pub fn say(line: String) {
    static OUT: LazyLock<Option<Mutex<mpsc::Sender<String>>>> = LazyLock::new(|| {
        let path = format!("{}.{}", std::env::var("TW_OUT").ok()?, env!("CARGO_PKG_NAME"));
        let mut file = std::fs::File::options().create(true).append(true).open(path).ok()?;
        let (sender, lines) = mpsc::channel::<String>();
        std::thread::spawn(move || lines.iter().for_each(|line| _ = file.write_all(line.as_bytes())));
        Some(Mutex::new(sender))
    });
    if let Some(out) = &*OUT { _ = out.lock().unwrap().send(format!("{} {line}\n", wall())); }
}

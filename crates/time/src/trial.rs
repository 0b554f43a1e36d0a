//! A trial's settings, which change every half second, and its probes.

use std::{
    collections::HashMap,
    fmt::Write,
    sync::{LazyLock, Mutex, atomic::{AtomicU64, Ordering::Relaxed}},
    time::{Duration, SystemTime},
};

type Counts = HashMap<(usize, u64, &'static str), (u64, Box<[u32; 256]>)>;

struct Trial {
    variants: Vec<Vec<(String, u64)>>,
    span: (u64, u64),
    counts: Mutex<Counts>,
    roles: Mutex<Vec<(u64, u64)>>,
}

/// 0 off duty, 1 a witness, 2 the leader.
pub static ROLE: AtomicU64 = AtomicU64::new(0);
pub static SYNC_ASKED: AtomicU64 = AtomicU64::new(0);

static TRIAL: LazyLock<Trial> = LazyLock::new(|| {
    let var = |name| std::env::var(name).unwrap_or_default();
    let pair = |text: &str| text.split_once('=').map(|(name, value)| (name.to_owned(), value.parse().unwrap()));
    let base = var("TW_BASE");
    let variants = var("TW_VARIANTS").split('/').map(|one| one.split('+').chain(base.split('+')).filter_map(pair).collect()).collect();
    let span = (var("TW_FROM").parse().unwrap_or(0) * 1_000_000, var("TW_TO").parse().unwrap_or(0) * 1_000_000);
    if span.1 > 0 {
        std::thread::spawn(move || {
            std::thread::sleep(Duration::from_micros(u64::saturating_sub(span.1, now())));
            let mut text = String::new();
            for ((variant, role, name), (sum, buckets)) in TRIAL.counts.lock().unwrap().iter() {
                _ = write!(text, "P {variant} {role} {name} {sum}");
                buckets.iter().enumerate().filter(|(_, n)| **n > 0).for_each(|(at, n)| _ = write!(text, " {at}:{n}"));
                text.push('\n');
            }
            TRIAL.roles.lock().unwrap().iter().for_each(|(at, role)| _ = writeln!(text, "R {at} {role}"));
            _ = std::fs::write(format!("{}.{}", std::env::var("TW_OUT").unwrap(), std::process::id()), text);
        });
    }
    Trial { variants, span, counts: Mutex::default(), roles: Mutex::default() }
});

pub fn now() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_micros() as u64
}

fn variant(at: u64) -> usize {
    let (phase, count) = (at as usize / 500_000, TRIAL.variants.len());
    (phase + phase / count) % count
}

pub fn knob(name: &str, default: u64) -> u64 {
    let at = if TRIAL.variants.len() > 1 { variant(now()) } else { 0 };
    TRIAL.variants[at].iter().find(|(known, _)| known == name).map_or(default, |(_, value)| *value)
}

pub fn set_role(role: u64) {
    if ROLE.swap(role, Relaxed) != role && TRIAL.span.1 > 0 {
        TRIAL.roles.lock().unwrap().push((now(), role));
    }
}

pub fn probe(name: &'static str, value: u64) {
    if TRIAL.span.1 == 0 {
        return;
    }
    let at = now();
    if (TRIAL.span.0..TRIAL.span.1).contains(&at) && let Ok(mut counts) = TRIAL.counts.try_lock() {
        let (sum, buckets) = counts.entry((variant(at), ROLE.load(Relaxed), name)).or_insert_with(|| (0, Box::new([0; 256])));
        *sum += value;
        buckets[((((value + 1) as f32).log2() * 8.0) as usize).min(255)] += 1;
    }
}

pub fn timed<R>(name: &'static str, work: impl FnOnce() -> R) -> R {
    let (started, result) = (now(), work());
    probe(name, now().saturating_sub(started));
    result
}

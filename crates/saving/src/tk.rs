#![allow(missing_docs, clippy::all)]
use std::{io::Write, sync::{LazyLock, Mutex}};
pub static OUT: LazyLock<Option<Mutex<std::io::BufWriter<std::fs::File>>>> = LazyLock::new(|| {
    std::env::var("TK").ok().map(|p| Mutex::new(std::io::BufWriter::with_capacity(1 << 20, std::fs::File::create(p).unwrap())))
});
static FLAGS: LazyLock<Vec<String>> = LazyLock::new(|| std::env::var("TKF").unwrap_or_default().split(',').map(String::from).collect());
pub fn on(name: &str) -> bool { FLAGS.iter().any(|f| f == name) }
pub fn val(name: &str, default: u64) -> u64 { FLAGS.iter().find_map(|f| f.strip_prefix(name)?.strip_prefix('=')?.parse().ok()).unwrap_or(default) }
pub fn line(f: impl FnOnce() -> String) { if let Some(o) = &*OUT { let s = f(); writeln!(o.lock().unwrap(), "{s}").unwrap(); } }
pub fn flush() { if let Some(o) = &*OUT { o.lock().unwrap().flush().unwrap(); } }
pub fn describe(m: &tidewater_messages::Message) -> String {
    use tidewater_messages::Message as M;
    struct Head(String);
    impl std::fmt::Write for Head { fn write_str(&mut self, s: &str) -> std::fmt::Result { self.0.push_str(s); Err(std::fmt::Error) } }
    let mut h = Head(String::new());
    _ = std::fmt::Write::write_fmt(&mut h, format_args!("{m:?}"));
    let x = match m {
        M::Propose { fragment, .. } => format!("{}:{}{}", fragment.header().sequence, fragment.header().count, if fragment.header().closing { "C" } else { "" }),
        M::Compact(c) => format!("{}:{}:{}", c.header.sequence, c.header.count, c.rest.len()),
        M::Vote(v) => format!("{}", v.fragment.position.sequence),
        M::Certified { certificate, .. } => format!("{}", certificate.header.sequence),
        M::Forward { copied, from, to, .. } => format!("{copied}:{from}-{to}"),
        M::Presence(p) => format!("{}/{}/{}/{}", p.wish.0, p.give_up.0, p.declines, p.lateness_us),
        M::Lacking { position, shares } => format!("{}:{}", position.sequence, shares.len()),
        M::Fetch { after, tip } => format!("{}.{}:{}", after.slot.0, after.sequence, tip.is_some()),
        M::Tail { tip } => format!("{}", tip.position.sequence),
        M::Log(s) => format!("{:?}", s.fragments.first().zip(s.fragments.last()).map(|(a, b)| (a.header().slot.0, a.header().sequence, b.header().slot.0, b.header().sequence))).replace(' ', ""),
        _ => "-".into(),
    };
    format!("{} {} {x}", h.0, m.slot().map_or(0, |s| s.0))
}

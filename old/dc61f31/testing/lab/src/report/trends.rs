//! Whether a run stays flat: a small plot and a line of text for each figure that should.

use super::{Report, Second, plot::text};

const WIDTH: f64 = 320.0;
const HEIGHT: f64 = 150.0;
/// The summary splits a run of at least `MIN_SECONDS` into this many parts.
const PARTS: usize = 10;
const MIN_SECONDS: usize = 120;

/// Each figure's name and its value in every second. An endless wait is infinite.
fn series(report: &Report) -> Vec<(String, Vec<f64>)> {
    let over_time = |value: &dyn Fn(&Second) -> Option<f64>| {
        let endless = |second: &Second| if second.offered > 0 { f64::INFINITY } else { 0.0 };
        report.timeline.iter().map(|second| value(second).unwrap_or(endless(second))).collect()
    };
    let mut all = vec![
        ("p50, ms".into(), over_time(&|second| second.p50)),
        ("p99, ms".into(), over_time(&|second| second.p99)),
        ("settled p99, s".into(), over_time(&|second| second.settle_p99_s)),
    ];
    let Some(first) = report.timeline.first() else { return all };
    for role in first.sizes.rss_mb.keys() {
        all.push((format!("{role} memory, MB"), over_time(&|second| second.sizes.rss_mb.get(role).copied())));
    }
    for role in first.sizes.disk_mb.keys() {
        all.push((format!("{role} disk, MB"), over_time(&|second| second.sizes.disk_mb.get(role).copied())));
    }
    all
}

/// For a long run, each figure's median in each tenth.
pub fn lines(report: &Report) -> Vec<String> {
    let median = |part: &[f64]| {
        let median = super::median(part.iter().copied()).expect("a part is not empty");
        format!("{median:7.*}", usize::from(median < 100.0))
    };
    let line = |(name, values): (String, Vec<f64>)| {
        format!("{name:<20}{}", values.chunks(values.len().div_ceil(PARTS)).map(median).collect::<String>())
    };
    series(report).into_iter().filter(|(_, values)| values.len() >= MIN_SECONDS).map(line).collect()
}

pub fn plot(report: &Report) -> String {
    let all = series(report);
    let (width, height) = (3.0 * WIDTH, all.len().div_ceil(3) as f64 * HEIGHT);
    let mut svg = format!(
        "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 {width} {height}' font-family='sans-serif' \
        font-size='11'>\n<rect width='{width}' height='{height}' fill='white'/>\n"
    );
    for (n, (name, values)) in all.iter().enumerate() {
        let (left, top) = ((n % 3) as f64 * WIDTH + 45.0, (n / 3) as f64 * HEIGHT + 25.0);
        let (right, bottom) = (left + WIDTH - 60.0, top + HEIGHT - 45.0);
        let most = values.iter().copied().filter(|value| value.is_finite()).fold(1.0, f64::max).ceil();
        let point = |(second, value): (usize, &f64)| {
            let x = left + (second as f64 + 0.5) / values.len() as f64 * (right - left);
            format!("{x:.1},{:.1} ", bottom - (value / most).min(1.0) * (bottom - top))
        };
        let points: String = values.iter().enumerate().map(point).collect();
        svg += &format!("<path d='M{left} {top}V{bottom}H{right}' fill='none' stroke='#888'/>\n");
        svg += &format!("<polyline points='{points}' fill='none' stroke='#06c'/>\n");
        svg += &text(left, top - 8.0, "font-weight='bold'", name);
        svg += &text(left - 4.0, top + 4.0, "text-anchor='end'", &most.to_string());
        svg += &text(left - 4.0, bottom + 4.0, "text-anchor='end'", "0");
        svg += &text(right, bottom + 14.0, "text-anchor='end'", &format!("{} s", values.len()));
    }
    svg + "</svg>\n"
}

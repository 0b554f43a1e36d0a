//! Latency over time as an SVG picture, with the faults marked.

use super::{Report, Second};

const LEFT: f64 = 70.0;
const RIGHT: f64 = 940.0;
const TOP: f64 = 50.0;
const BOTTOM: f64 = 400.0;
/// The axis runs from 0.1 ms to the 10 s after which a client gives up, in powers of ten.
const DECADES: std::ops::RangeInclusive<i32> = -1..=4;
const TARGET_MS: f64 = 50.0;

fn y(ms: f64) -> f64 {
    let (low, high) = (f64::from(*DECADES.start()), f64::from(*DECADES.end()));
    BOTTOM - (ms.log10().clamp(low, high) - low) / (high - low) * (BOTTOM - TOP)
}

fn text(x: f64, y: f64, style: &str, words: &str) -> String {
    format!("<text x='{x:.1}' y='{y:.1}' {style}>{}</text>\n", words.replace('&', "&amp;").replace('<', "&lt;"))
}

fn level(ms: f64, style: &str) -> String {
    let line = format!("<path d='M{LEFT} {:.1}H{RIGHT}' {style}/>\n", y(ms));
    line + &text(LEFT - 6.0, y(ms) + 4.0, "text-anchor='end'", &format!("{ms} ms"))
}

pub fn plot(report: &Report) -> String {
    let seconds = report.timeline.len().max(1);
    let x = |second: f64| LEFT + (second / seconds as f64).clamp(0.0, 1.0) * (RIGHT - LEFT);
    let mut svg = "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 960 440' font-family='sans-serif' \
        font-size='12'>\n<rect width='960' height='440' fill='white'/>\n"
        .to_owned();
    let size = &report.scenario.cluster;
    let title =
        format!("Wait for a saved preconfirmation: {} gateways, {} transactions", size.gateways, report.offered);
    svg += &text(LEFT, 28.0, "font-size='15'", &title);
    svg.extend(DECADES.map(|decade| level(10f64.powi(decade), "stroke='#ddd'")));
    svg += &level(TARGET_MS, "stroke='#888' stroke-dasharray='4'");
    for second in (0..=seconds).step_by(seconds.div_ceil(15)) {
        svg += &text(x(second as f64), BOTTOM + 18.0, "text-anchor='middle'", &format!("{second} s"));
    }
    let mut label_x = 0.0f64;
    for fault in &report.faults {
        let (from, to) = (x(fault.at_s), x(fault.ended_s.unwrap_or(f64::MAX)));
        let band = format!("x='{from:.1}' y='{TOP}' width='{:.1}' height='{}'", to - from, BOTTOM - TOP);
        svg += &format!(
            "<rect {band} fill='#c33' opacity='0.05'/>\n<path d='M{from:.1} {TOP}V{BOTTOM}' stroke='#c33'/>\n"
        );
        label_x = (from + 3.0).max(label_x + 11.0);
        let style = format!("fill='#c33' font-size='10' transform='rotate(90 {label_x:.1} {})'", TOP + 4.0);
        svg += &text(label_x, TOP + 4.0, &style, &format!("{} {}", fault.action, fault.target));
    }
    type Series = (&'static str, &'static str, fn(&Second) -> Option<f64>);
    let series: [Series; 3] = [("max", "#aaa", |s| s.max), ("p99", "#06c", |s| s.p99), ("p50", "#2a7", |s| s.p50)];
    for (n, (name, colour, value)) in series.into_iter().enumerate() {
        let point = |s: &Second| format!("{:.1},{:.1} ", x(s.second as f64 + 0.5), y(value(s).unwrap_or(f64::MAX)));
        let points: String = report.timeline.iter().filter(|second| second.offered > 0).map(point).collect();
        svg += &format!("<polyline points='{points}' fill='none' stroke='{colour}' stroke-width='2'/>\n");
        svg += &text(RIGHT - 30.0 - 40.0 * n as f64, 28.0, &format!("fill='{colour}' font-weight='bold'"), name);
    }
    svg + "</svg>\n"
}

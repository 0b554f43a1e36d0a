//! `/metrics`, in Prometheus's text format. Both programs serve it.

use std::sync::LazyLock;

use prometheus::{
    HistogramVec, IntCounterVec, TextEncoder, exponential_buckets, register_histogram_vec, register_int_counter_vec,
};

/// The labels come from fixed lists, and never from a caller.
pub static CALLS: LazyLock<HistogramVec> = LazyLock::new(|| {
    let buckets = exponential_buckets(0.003_125, 2.0, 13).expect("they rise");
    let help = "How long calls took, by their method and by whether they got a result.";
    register_histogram_vec!("tidewater_evm_call_seconds", help, &["method", "outcome"], buckets).expect("it is new")
});

pub(crate) static VERDICTS: LazyLock<IntCounterVec> = LazyLock::new(|| {
    let help = "The verdicts that gateways have got.";
    register_int_counter_vec!("tidewater_evm_verdicts_total", help, &["verdict"]).expect("it is new")
});

/// `gauges` are read for each scrape. Each has a name, its meaning and a value.
pub fn page<'a>(gauges: impl IntoIterator<Item = (&'a str, &'a str, f64)>) -> String {
    let gauge = |(name, help, value)| format!("# HELP {name} {help}\n# TYPE {name} gauge\n{name} {value}\n");
    let counted = TextEncoder::new().encode_to_string(&prometheus::gather()).expect("each family has a member");
    gauges.into_iter().map(gauge).chain([counted]).collect()
}

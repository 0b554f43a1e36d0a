//! Prints lag and traffic as a Markdown table, for every fault at 100 to 10,000 followers.

use std::thread;

use clap::Parser;
use tidewater_relay_sim::{Case, Fault, Report, curve, run};

#[derive(Parser)]
struct Options {
    /// Only this many followers.
    #[arg(long)]
    followers: Option<usize>,
    #[arg(long, default_value_t = 64, value_parser = clap::value_parser!(u16).range(8..=256))]
    gateways: u16,
    #[arg(long, default_value_t = 0)]
    dead_gateways: usize,
    #[arg(long, default_value_t = 12_000, value_parser = clap::value_parser!(u32).range(600..=8 << 20))]
    bundle_bytes: u32,
    #[arg(long, default_value_t = 5_000, value_parser = clap::value_parser!(u64).range(100..=600_000))]
    measured_ms: u64,
    /// Lose no datagrams, in place of a fifth.
    #[arg(long)]
    clean: bool,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

fn main() {
    let Options { followers, gateways, dead_gateways, bundle_bytes, measured_ms, clean, seed } = Options::parse();
    let (gateways, bundle_bytes) = (gateways.into(), bundle_bytes as usize);
    let base = Case { seed, gateways, dead_gateways, bundle_bytes, measured_ms, lossy: !clean, ..Case::default() };
    let one_size = |followers| Fault::ALL.map(|fault| Case { followers, fault, ..base.clone() }).to_vec();
    println!("{}", Report::HEAD);
    for cases in followers.map_or_else(|| curve(&base), one_size).chunks(Fault::ALL.len()) {
        thread::scope(|scope| {
            for running in cases.iter().map(|case| scope.spawn(|| run(case))).collect::<Vec<_>>() {
                let report = running.join().expect("the run ends");
                assert_eq!(report.wrong_deliveries, 0);
                println!("{report}");
            }
        });
    }
}

//! A small Byzantine-fault-tolerant log on Commonware's Simplex, and open-loop load for it. ../README.md says what it
//! measures. It is for calm runs only, and panics on anything else.

mod load;
mod node;
mod wire;

use std::{path::PathBuf, process::exit};

const USAGE: &str = "usage: simplex-peer run --data NEW_DIR [--rate 40000] [--seconds 10] [--warmup 4] [--seed 1]
                [--nodes 8] [--batch-us 500] [--block-us 2000] [--term 1000] [--ahead 0]
                [--retain 10] [--workers 2]";

/// The command line. Each node gets the same flags, plus `--index` and `--ports`.
#[derive(Clone)]
pub struct Options {
    pub data: PathBuf,
    pub rate: f64,
    pub seconds: f64,
    pub warmup: f64,
    pub seed: u64,
    pub nodes: usize,
    /// The least time between two batches of one node.
    pub batch_us: u64,
    /// The least time between two blocks of one leader.
    pub block_us: u64,
    /// Views that one leader serves in a row.
    pub term: u32,
    /// Views that may be voted on before their parent is certified.
    pub ahead: u64,
    /// Finalized views that the engine keeps. It has a file for each, and deletes older ones.
    pub retain: u64,
    /// Threads of each node's asynchronous runtime.
    pub workers: usize,
    pub index: usize,
    pub ports: Vec<u16>,
}

fn parse(flags: &[String]) -> Option<Options> {
    let mut o = Options {
        data: PathBuf::new(),
        rate: 40_000.0,
        seconds: 10.0,
        warmup: 4.0,
        seed: 1,
        nodes: 8,
        batch_us: 500,
        block_us: 2000,
        term: 1000,
        ahead: 0,
        retain: 10,
        workers: 2,
        index: 0,
        ports: Vec::new(),
    };
    for pair in flags.chunks(2) {
        let value = pair.get(1)?;
        match pair[0].as_str() {
            "--data" => o.data = value.into(),
            "--rate" => o.rate = value.parse().ok()?,
            "--seconds" => o.seconds = value.parse().ok()?,
            "--warmup" => o.warmup = value.parse().ok()?,
            "--seed" => o.seed = value.parse().ok()?,
            "--nodes" => o.nodes = value.parse().ok()?,
            "--batch-us" => o.batch_us = value.parse().ok()?,
            "--block-us" => o.block_us = value.parse().ok()?,
            "--term" => o.term = value.parse().ok()?,
            "--ahead" => o.ahead = value.parse().ok()?,
            "--retain" => o.retain = value.parse().ok()?,
            "--workers" => o.workers = value.parse().ok()?,
            "--index" => o.index = value.parse().ok()?,
            "--ports" => o.ports = value.split(',').map(|p| p.parse().ok()).collect::<Option<_>>()?,
            _ => return None,
        }
    }
    let sane = o.nodes >= 4 && o.rate > 0.0 && o.seconds > 0.0 && o.term > 0 && o.retain > 0 && o.workers > 0;
    (sane && !o.data.as_os_str().is_empty()).then_some(o)
}

fn main() {
    let args: Vec<String> = std::env::args().skip(1).collect();
    match args.split_first().map(|(verb, flags)| (verb.as_str(), flags, parse(flags))) {
        Some(("run", flags, Some(options))) => exit(load::run(&options, flags)),
        Some(("node", _, Some(options))) => node::run(options),
        _ => {
            eprintln!("{USAGE}");
            exit(2)
        }
    }
}

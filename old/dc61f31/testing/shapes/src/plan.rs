//! A plan has one run a line: a name and flags. `#` starts a comment.

use anyhow::{Context, Result, anyhow, ensure};
use clap::{Parser, ValueEnum};

#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub enum Shape {
    /// Gateways send to the leader and all witnesses.
    Direct,
    /// Gateways send to a hub, and hubs to the leader and all witnesses.
    Lanes,
    /// Gateways send to the leader, which sends whole fragments.
    Carry,
    /// Gateways send to a hub, and hubs to the leader, which sends whole fragments.
    HubCarry,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub enum Receipts {
    /// At once. A hub brings its tick forward, so with a tick longer than the cut, receipts clock its lane.
    Now,
    /// With the link's next tick.
    Tick,
}

#[derive(Parser)]
#[command(no_binary_name = true, args_override_self = true)]
pub struct Run {
    pub name: String,
    #[arg(long)]
    pub shape: Shape,
    /// Transactions a second, over all gateways.
    #[arg(long, default_value_t = 40000.0)]
    pub rate: f64,
    #[arg(long, default_value_t = 10)]
    pub seconds: u64,
    /// Runs with equal seeds have the same duties and traffic.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// The least time between a gateway's pieces.
    #[arg(long, default_value_t = 2.0)]
    pub gateway_ms: f64,
    /// The same for a witness's sends to other witnesses.
    #[arg(long, default_value_t = 3.0)]
    pub tick_ms: f64,
    /// The same for a hub's sends to the leader [default: the tick].
    #[arg(long)]
    pub lead_ms: Option<f64>,
    /// The same for the leader's fragments.
    #[arg(long, default_value_t = 3.0)]
    pub cut_ms: f64,
    /// How long an acknowledgement waits for a send to ride in, unless bytes are missing.
    #[arg(long, default_value_t = 40.0)]
    pub ack_ms: f64,
    /// When receipts leave.
    #[arg(long, default_value = "now")]
    pub receipts: Receipts,
    /// Witnesses that are hubs or collectors: 4, 8 or 10.
    #[arg(long, default_value_t = 10)]
    pub hubs: usize,
    /// Hubs or collectors that serve each gateway at once. The first answer counts.
    #[arg(long, default_value_t = 1)]
    pub homes: usize,
    /// In `direct`, the leader carries this many of the quietest gateways.
    #[arg(long, default_value_t = 0)]
    pub carry_quiet: usize,
    /// The share of datagrams that is lost, such as 0.2.
    #[arg(long, default_value_t = 0.0)]
    pub loss: f64,
    /// The mean length of a run of losses, in datagrams. 1 means independent losses.
    #[arg(long, default_value_t = 1.0)]
    pub burst: f64,
    /// Redundancy: the accepted chance that a send cannot be decoded by itself.
    #[arg(long, default_value_t = 0.01)]
    pub miss: f64,
    /// The same for copies, lanes and receipts on their way to witnesses [default: --miss].
    #[arg(long)]
    pub copy_miss: Option<f64>,
    /// Under loss, the ticks on which an idle link repeats what is unacknowledged, before it waits for a timeout.
    #[arg(long, default_value_t = 2)]
    pub topups: u32,
    /// Syncs in a row before a receipt.
    #[arg(long, default_value_t = 1)]
    pub syncs: u32,
    /// The user's gateway syncs once before it answers.
    #[arg(long)]
    pub gateway_sync: bool,
    /// Witnesses spread the log in their zones: in 1 leg, or in 2 with the gateways passing shards on.
    #[arg(long, default_value_t = 0, num_args = 0..=1, default_missing_value = "1")]
    pub relay: u32,
    /// Arrivals wake nobody: the socket is drained on ticks, and at least this often.
    #[arg(long)]
    pub drain_ms: Option<f64>,
    /// Freezes each node's loop for this long, about once a second.
    #[arg(long)]
    pub stall_ms: Option<f64>,
    /// On one machine only: emulates the distances at the receiver.
    #[arg(long)]
    pub delay: bool,
    /// Sleeps this long in place of each write and sync, for nodes that share a disk.
    #[arg(long)]
    pub fake_sync_ms: Option<f64>,
}

pub fn read(path: &std::path::Path, extra: &[String]) -> Result<Vec<Run>> {
    let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    let mut runs = Vec::new();
    for line in text.lines().filter_map(|line| line.split('#').next()).filter(|line| !line.trim().is_empty()) {
        let words = line.split_whitespace().chain(extra.iter().map(String::as_str));
        let run = Run::try_parse_from(words).map_err(|error| anyhow!("{line}\n{error}"))?;
        let chances = (0.0..=0.5).contains(&run.loss) && run.miss > 0.0 && run.copy_miss.is_none_or(|miss| miss > 0.0);
        let sizes = [4, 8, 10].contains(&run.hubs) && run.homes > 0 && run.seconds > 0 && run.rate > 0.0;
        ensure!(
            chances && sizes,
            "{line}\nloss is 0 to 0.5, hubs 4, 8 or 10; misses, homes, seconds and rate are above 0"
        );
        runs.push(run);
    }
    Ok(runs)
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use super::*;

    #[test]
    fn the_shipped_plans_load_and_a_bad_flag_is_named() {
        let plan = |name| Path::new(env!("CARGO_MANIFEST_DIR")).join(name);
        assert_eq!(["plan.txt", "yardstick.txt"].map(|name| read(&plan(name), &[]).unwrap().len()), [35, 4]);
        for (flag, named) in [("--los=0.2", "--los"), ("--loss=0.9", "loss is 0 to 0.5")] {
            assert!(read(&plan("plan.txt"), &[flag.into()]).is_err_and(|error| error.to_string().contains(named)));
        }
    }
}

//! Measures one node sending to several over loopback. CPU is that of both ends and the emulation, for each receiver.
//!
//! `cargo run --release -p tidewater-netem --example links -- loss=20 burst=4`
//!
//! Settings and defaults: `receivers=8 bytes=16000 rate=500 seconds=3 class=urgent loss=0 burst=1 delay_ms=0
//! datagram=1200`, and `per_call`, the receivers named in each call of `send` (all).

mod stream;

use std::{io, sync::Arc, time::Duration};

use bytes::Bytes;
use stream::{Latencies, measure, setting};
use tidewater_net::{Class, Config, Network, UdpSocket};
use tidewater_netem::{Conditions, Netem};
use tidewater_rules::{ChainId, Hash, SecretKey};

fn main() -> io::Result<()> {
    let class = match setting("class", "urgent".to_owned()).as_str() {
        "urgent" => Class::Urgent,
        "bulk" => Class::Bulk,
        "gossip" => Class::Gossip,
        other => return Err(io::Error::other(format!("unknown class {other}"))),
    };
    let delay = Duration::from_secs_f64(setting("delay_ms", 0.0) / 1e3);
    let (latencies, mut nodes, mut keys) = (Latencies::default(), Vec::<Network>::new(), Vec::new());
    for index in 0..=setting("receivers", 8) {
        let secret = SecretKey::from_seed([index; 32]);
        let mut config = Config::new(&secret, ChainId::new(Hash([0; 32])));
        config.datagram_bytes = setting("datagram", config.datagram_bytes);
        let socket = UdpSocket::bind(([127, 0, 0, 1], 0).into())?;
        if let Some(sender) = nodes.first() {
            sender.set_address(secret.public(), socket.local_addr()?);
            sender.set_priority(secret.public(), true);
            keys.push(secret.public());
        }
        let (loss_percent, loss_burst) = (setting("loss", 0.0), setting("burst", 1.0));
        let conditions = Conditions { loss_percent, loss_burst, seed: index.into(), ..Conditions::default() };
        let (netem, latencies) = (Netem::new(Arc::new(socket), conditions, move |_| delay)?, latencies.clone());
        nodes.push(Network::start(config, Arc::new(netem), move |messages| {
            messages.iter().for_each(|(_, message)| latencies.record(message))
        })?);
    }
    let wire_bytes = || nodes.iter().map(|node| node.stats().bytes_sent).sum();
    let per_call = setting("per_call", keys.len());
    let send = |message: Bytes| keys.chunks(per_call).for_each(|to| nodes[0].send(to, class, message.clone()));
    measure(keys.len(), &latencies, send, wire_bytes);
    let stats = nodes[0].stats();
    println!(
        "with warm-up: sent {}  repairs {}  probes {}  capped {}  dropped {}",
        stats.messages_sent, stats.repairs, stats.probes, stats.blocks_capped, stats.messages_dropped
    );
    Ok(())
}

//! The control channel of a wrapped node.
//!
//! A UDP datagram to 127.0.0.1, at the number of the node's API port, holds [`Switches`] as JSON and replaces those in
//! force. The node answers `ok`, or says what is wrong. At its start it takes them from `switches.json` in its folder.

use std::{
    collections::BTreeSet,
    net::{Ipv4Addr, SocketAddr, UdpSocket},
    path::Path,
};

use anyhow::{Context, Result};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_relay::carries_shard;

use crate::scenario::Action;

const FILE: &str = "switches.json";

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Switches {
    /// Those that act on the process or its folder from outside mean nothing here.
    pub actions: BTreeSet<Action>,
    /// The nodes that it still reaches under `isolate`.
    pub isolated: Vec<String>,
    /// Hand unsynced writes to the kernel, so that a kill is not a loss of power.
    pub write_through: bool,
}

impl Switches {
    pub fn has(&self, action: Action) -> bool {
        self.actions.contains(&action)
    }

    /// What a node under these switches sends in place of a message of its relay.
    pub fn relayed(&self, message: Bytes) -> Option<Bytes> {
        if !(self.has(Action::DropShards) || self.has(Action::SpoilShards)) || !carries_shard(&message) {
            return Some(message);
        }
        let mut spoiled = Vec::from(message);
        *spoiled.last_mut()? ^= 1;
        (!self.has(Action::DropShards)).then(|| spoiled.into())
    }

    /// Sets them on a node, whether it is running, paused, starting or down.
    pub fn set(&self, config_file: &Path, api: SocketAddr) -> Result<()> {
        let (json, file) = (serde_json::to_vec(self)?, config_file.with_file_name(FILE));
        let send = || UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?.send_to(&json, address(api));
        // The first datagram is for punctuality. The second is for a node that read the old file in between.
        send()?;
        std::fs::write(file.with_extension("partial"), &json)?;
        std::fs::rename(file.with_extension("partial"), file)?;
        send()?;
        Ok(())
    }
}

/// A node that listens on another loopback address keeps to that one, so that one machine can play several hosts.
fn address(api: SocketAddr) -> SocketAddr {
    if api.is_ipv4() && api.ip().is_loopback() { api } else { (Ipv4Addr::LOCALHOST, api.port()).into() }
}

/// Applies the switches of the file, and then on a thread of its own those of each datagram.
pub fn listen(config_file: &Path, api: SocketAddr, apply: impl Fn(Switches) + Send + 'static) -> Result<()> {
    let socket = UdpSocket::bind(address(api)).context("cannot open the control channel")?;
    let file = config_file.with_file_name(FILE);
    apply(if file.exists() { tidewater_node::read_json(&file)? } else { Switches::default() });
    std::thread::Builder::new().name("control".into()).spawn(move || {
        let mut buffer = vec![0; 1 << 16];
        loop {
            let Ok((length, from)) = socket.recv_from(&mut buffer) else { continue };
            let outcome = serde_json::from_slice(&buffer[..length]).map(&apply);
            _ = socket.send_to(outcome.map_or_else(|error| error.to_string(), |()| "ok".into()).as_bytes(), from);
        }
    })?;
    Ok(())
}

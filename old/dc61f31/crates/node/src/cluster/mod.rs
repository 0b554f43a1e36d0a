//! Laying out a whole cluster: keys, genesis, configuration files and `cluster.json`.
//!
//! Describe the nodes as [`Placement`]s, make a [`Plan`] of them, adjust it, and [`Plan::write`] it.

mod hosts;
mod list;
mod plan;
mod ports;

use std::path::{Path, PathBuf};

use anyhow::Result;
pub use hosts::Deal;
pub use plan::{Placement, Plan, PlannedNode, Shape};
pub use ports::Ports;
use serde::{Deserialize, Serialize};

use crate::{Role, read_json, write_json};

/// The contents of `cluster.json`. All paths are absolute.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Cluster {
    pub genesis: PathBuf,
    pub nodes: Vec<NodeEntry>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeEntry {
    pub name: String,
    pub role: Role,
    pub zone: String,
    pub pid: Option<u32>,
    /// URL of its client API and health checks.
    pub api: String,
    pub data_dir: PathBuf,
    /// Starts the node.
    pub command: Vec<String>,
    pub host: String,
    /// `host:port` at which other nodes reach it.
    pub address: String,
    pub key: tidewater_rules::PublicKey,
    /// Its configuration file. Its key file, `node.key`, is in the same folder.
    pub config: PathBuf,
}

fn command(program: &Path, config: &Path) -> Vec<String> {
    vec![program.display().to_string(), "run".into(), "--config".into(), config.display().to_string()]
}

impl Cluster {
    pub const FILE: &str = "cluster.json";

    pub fn read(path: &Path) -> Result<Cluster> {
        read_json(path)
    }

    pub fn write(&self, path: &Path) -> Result<()> {
        write_json(path, self)
    }

    /// Points the paths at `dir`, to which the cluster's folder has moved, and the commands at `program`.
    pub fn move_to(&mut self, dir: &Path, program: &Path) {
        let old = self.genesis.with_file_name("");
        let moved = |path: &mut PathBuf| *path = dir.join(path.strip_prefix(&old).unwrap_or(path));
        moved(&mut self.genesis);
        for node in &mut self.nodes {
            moved(&mut node.config);
            moved(&mut node.data_dir);
            node.command = command(program, &node.config);
        }
    }

    pub fn with_role(&self, role: Role) -> impl Iterator<Item = &NodeEntry> {
        self.nodes.iter().filter(move |node| node.role == role)
    }
}

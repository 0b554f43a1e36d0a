//! Copying and deleting nodes' folders.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use tidewater_node::{Config, cluster::NodeEntry};

use crate::wrapped::Surroundings;

/// Beside the data folder, so that it is on the same disk.
pub fn snapshot(node: &NodeEntry) -> PathBuf {
    node.data_dir.with_added_extension("snapshot")
}

fn twin_data(node: &NodeEntry) -> PathBuf {
    node.data_dir.with_added_extension("twin")
}

fn unless_missing(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

pub fn remove(dir: &Path) -> Result<()> {
    unless_missing(fs::remove_dir_all(dir)).with_context(|| format!("cannot delete {}", dir.display()))
}

/// Replaces `to` with a copy of `from`, whose node may be running and deleting files.
pub fn copy(from: &Path, to: &Path) -> Result<()> {
    fn copy_tree(from: &Path, to: &Path) -> io::Result<()> {
        fs::create_dir_all(to)?;
        for entry in fs::read_dir(from)? {
            let entry = entry?;
            let (from, to) = (entry.path(), to.join(entry.file_name()));
            unless_missing(if from.is_dir() { copy_tree(&from, &to) } else { fs::copy(from, to).map(drop) })?;
        }
        Ok(())
    }
    remove(to)?;
    copy_tree(from, to).with_context(|| format!("cannot copy {}", from.display()))
}

/// Makes a second node with the same key, a copy of the disk and ports of its own.
pub fn make_twin(node: &NodeEntry) -> Result<NodeEntry> {
    let mut config = Config::load(&node.config)?;
    config.data_dir = twin_data(node);
    config.log.marks_file = None;
    config.network.listen.set_port(0);
    config.api.listen.set_port(0);
    let folder = node.config.with_file_name("twin");
    fs::create_dir_all(&folder)?;
    let mut twin = NodeEntry { config: folder.join("config.toml"), data_dir: twin_data(node), ..node.clone() };
    fs::write(&twin.config, config.to_toml()?)?;
    *twin.command.last_mut().context("the command is empty")? = twin.config.display().to_string();
    copy(&node.data_dir, &twin.data_dir)?;
    Ok(twin)
}

pub fn delete_data(node: &NodeEntry) -> Result<()> {
    [node.data_dir.clone(), snapshot(node), twin_data(node)].iter().try_for_each(|dir| remove(dir))
}

/// Makes `dir` ready for a run. It deletes only what an earlier run of the lab has left there.
pub fn clear_earlier_run(dir: &Path) -> Result<()> {
    fs::create_dir_all(dir).with_context(|| format!("cannot create {}", dir.display()))?;
    let ours = dir.join(Surroundings::FILE).exists();
    let taken = dir.join("genesis.json").exists() || dir.join("nodes").exists();
    ensure!(ours || !taken, "{} holds a cluster that is not the lab's", dir.display());
    for file in ["genesis.json", "cluster.json", "faults.json", "report.json", "part.json"].iter().filter(|_| ours) {
        unless_missing(fs::remove_file(dir.join(file)))?;
    }
    fs::write(dir.join(Surroundings::FILE), "")?;
    remove(&dir.join("nodes"))
}

//! Small text files: reading what people have edited, and writing what others watch for.

use std::{fs, path::Path};

use anyhow::{Context, Result};
use serde::{Serialize, de::DeserializeOwned};
use tidewater_store::{Disk, OsDisk};

/// Reads UTF-8 text, without its byte order mark.
pub fn read_text(path: &Path) -> Result<String> {
    let text = fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(text.trim_start_matches('\u{feff}').to_owned())
}

pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    serde_json::from_str(&read_text(path)?).with_context(|| format!("bad file {}", path.display()))
}

pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T> {
    toml::from_str(&read_text(path)?).with_context(|| format!("bad file {}", path.display()))
}

pub fn write_json(path: &Path, value: &impl Serialize) -> Result<()> {
    write_atomically(path, &(serde_json::to_string_pretty(value)? + "\n"))
}

/// A reader finds the old file or the whole new one, also after a power cut.
pub fn write_atomically(path: &Path, text: &str) -> Result<()> {
    OsDisk.replace(path, text.as_bytes()).with_context(|| format!("cannot write {}", path.display()))
}

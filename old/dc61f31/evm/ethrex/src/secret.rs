//! The secret that the adapter signs its calls with.

use std::{fs, io::Write, path::Path};

use alloy_rpc_types_engine::JwtSecret;
use anyhow::{Context, Result};
use ethrex_common::H256;
use tempfile::NamedTempFile;

/// A new one gets its name only once it is whole.
pub fn load_or_create(path: &Path) -> Result<JwtSecret> {
    remove_if_empty(path)?;
    if !path.try_exists()? {
        let mut file = NamedTempFile::new_in(path.parent().context("it names no file")?)?;
        write!(file, "{:x}", H256::from_slice(JwtSecret::random().as_bytes()))?;
        file.as_file().sync_all()?;
        file.persist_noclobber(path)?;
    }
    Ok(JwtSecret::from_file(path)?)
}

/// For a file whose writer may have been killed between making and filling it.
pub fn remove_if_empty(path: &Path) -> Result<()> {
    if fs::metadata(path).is_ok_and(|file| file.is_file() && file.len() == 0) {
        fs::remove_file(path)?;
    }
    Ok(())
}

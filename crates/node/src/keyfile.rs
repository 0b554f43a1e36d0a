//! Key files: the 32-byte Ed25519 seed as 64 hex digits.

use std::{fs::OpenOptions, io::Write, os::unix::fs::OpenOptionsExt, path::Path};

use anyhow::{Context, Result, anyhow};
use tidewater_rules::SecretKey;

use crate::read_text;

/// Makes a random key and stores it with [`create`].
pub fn generate(path: &Path) -> Result<SecretKey> {
    let seed = rand::random();
    create(path, &seed)?;
    Ok(SecretKey::from_seed(seed))
}

/// Writes a file that only its owner can read. Fails if the file exists.
pub fn create(path: &Path, seed: &[u8; 32]) -> Result<()> {
    let write = || {
        let mut file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(path)?;
        writeln!(file, "{}", hex::encode(seed))?;
        file.sync_all()
    };
    write().with_context(|| format!("cannot create the key file {}", path.display()))
}

pub fn read(path: &Path) -> Result<SecretKey> {
    let mut seed = [0; 32];
    // The decoder's own message would quote part of the secret.
    hex::decode_to_slice(read_text(path)?.trim(), &mut seed)
        .map_err(|_| anyhow!("bad key file {}: it must hold 64 hex digits", path.display()))?;
    Ok(SecretKey::from_seed(seed))
}

//! A payload on the command line.

use std::{ffi::OsString, fs::File, io::Read, os::unix::ffi::OsStringExt, path::Path};

use anyhow::{Context, Result, anyhow};
use tidewater_client::wire::Hex;
use tidewater_rules::MAX_PAYLOAD_BYTES;

#[derive(clap::Args)]
pub struct Payload {
    /// PAYLOAD is hex.
    #[arg(long, conflicts_with = "file")]
    hex: bool,
    /// PAYLOAD names a file that holds the bytes.
    #[arg(long)]
    file: bool,
    /// Sent as it is typed: up to 128 KiB in a transaction, and 1 KiB in a queued message.
    payload: OsString,
}

impl Payload {
    pub fn bytes(&self) -> Result<Vec<u8>> {
        if self.file {
            let (path, mut bytes) = (Path::new(&self.payload), Vec::new());
            let read =
                File::open(path).and_then(|file| file.take(MAX_PAYLOAD_BYTES as u64 + 1).read_to_end(&mut bytes));
            return read.map(|_| bytes).with_context(|| format!("cannot read {}", path.display()));
        }
        if self.hex {
            let parsed = self.payload.to_string_lossy().parse::<Hex>();
            return parsed.map(|bytes| bytes.0.into()).map_err(|why| anyhow!("the payload is not hex: {why}"));
        }
        Ok(self.payload.clone().into_vec())
    }
}

//! Reading the genesis file, and errors that name their file.

use std::{fs, io, path::Path};

use tidewater_rules::Genesis;

/// Reads and validates a genesis file.
pub fn read_genesis(path: &Path) -> io::Result<Genesis> {
    let parse = |text: String| Genesis::from_json(&text).map_err(|why| invalid(format!("not a genesis file: {why}")));
    fs::read_to_string(path).and_then(parse).map_err(|error| about(path, error))
}

pub(crate) fn about(path: &Path, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}

pub(crate) fn invalid(why: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, why.into())
}

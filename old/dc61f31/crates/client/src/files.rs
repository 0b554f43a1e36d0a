//! Reading the genesis file, creating secret files, and errors that name their file.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::Path,
};

use tidewater_rules::Genesis;

/// Reads and validates a genesis file.
pub fn read_genesis(path: &Path) -> io::Result<Genesis> {
    let parse = |text: String| Genesis::from_json(&text).map_err(|why| invalid(format!("not a genesis file: {why}")));
    fs::read_to_string(path).and_then(parse).map_err(|error| about(path, error))
}

/// Durably creates a file that only its owner can read. It appears whole or not at all, and never in another's place.
pub(crate) fn create_private(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let folder = path.parent().filter(|folder| *folder != Path::new("")).unwrap_or(Path::new("."));
    let mut file = tempfile::NamedTempFile::new_in(folder)?;
    file.as_file_mut().write_all(bytes)?;
    file.as_file().sync_all()?;
    file.persist_noclobber(path)?;
    File::open(folder)?.sync_all()
}

pub(crate) fn about(path: &Path, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}

pub(crate) fn invalid(why: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, why.into())
}

//! One file for each filter, so that filters outlast a restart.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::PathBuf,
};

use ethrex_common::U256;
use tempfile::NamedTempFile;

use super::Filter;

pub struct Folder(PathBuf);

impl Folder {
    pub(super) fn open(path: PathBuf) -> io::Result<(Folder, Vec<(U256, Filter)>)> {
        fs::create_dir_all(&path)?;
        let mut filters = Vec::new();
        for entry in fs::read_dir(&path)? {
            let entry = entry?;
            let id = entry.file_name().to_str().and_then(|name| name.parse().ok());
            match id.zip(serde_json::from_slice(&fs::read(entry.path())?).ok()) {
                Some(filter) => filters.push(filter),
                // A kill has cut its write short.
                None => fs::remove_file(entry.path())?,
            }
        }
        Ok((Folder(path), filters))
    }

    pub(super) fn save(&self, id: U256, filter: &Filter) -> io::Result<()> {
        let mut file = NamedTempFile::new_in(&self.0)?;
        file.write_all(&serde_json::to_vec(filter)?)?;
        file.as_file().sync_all()?;
        file.persist(self.path(id))?;
        File::open(&self.0)?.sync_all()
    }

    /// A file that stays is dropped as idle after the next start.
    pub(super) fn remove(&self, id: U256) {
        _ = fs::remove_file(self.path(id));
    }

    fn path(&self, id: U256) -> PathBuf {
        self.0.join(format!("{id:x}"))
    }
}

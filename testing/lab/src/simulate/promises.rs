//! The folder and the log on which a simulated gateway keeps its promises, with the node's own code.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    ops::Range,
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
};

use tidewater_claimant::Given;
use tidewater_node::{PromisedLog, Promises};
use tidewater_rules::{Header, Position};
use tidewater_store::{DirLock, Disk, DiskFile, Identity, Mode};

use super::{
    costs::Unit,
    step::{RUNTIME, charge},
    storage::Storage,
};

#[derive(Clone, Default)]
struct Contents {
    bytes: Vec<u8>,
    synced: usize,
}

/// Files that only grow. Their names last at once.
#[derive(Clone, Default)]
pub struct Folder(BTreeMap<PathBuf, Contents>);

impl Folder {
    pub fn cut_power(&mut self) {
        self.0.values_mut().for_each(|file| file.bytes.truncate(file.synced));
    }
}

pub fn open(storage: Arc<Mutex<Storage>>) -> Promises {
    Promises::open(Arc::new(Place { storage, path: PathBuf::new() }), Path::new(""))
}

/// The folder, or a file in it.
#[derive(Clone)]
struct Place {
    storage: Arc<Mutex<Storage>>,
    path: PathBuf,
}

impl Place {
    fn with<T>(&self, act: impl FnOnce(&mut Contents) -> T) -> io::Result<T> {
        self.storage.lock().unwrap().promises.0.get_mut(&self.path).map(act).ok_or(io::ErrorKind::NotFound.into())
    }

    fn take(&self, path: &Path) -> io::Result<Contents> {
        self.storage.lock().unwrap().promises.0.remove(path).ok_or(io::ErrorKind::NotFound.into())
    }
}

impl Disk for Place {
    fn open(&self, path: &Path, _: Mode) -> io::Result<Arc<dyn DiskFile>> {
        self.storage.lock().unwrap().promises.0.entry(path.into()).or_default();
        Ok(Arc::new(Place { path: path.into(), ..self.clone() }))
    }

    fn create_dir(&self, _: &Path) -> io::Result<()> {
        Ok(())
    }

    fn list(&self, _: &Path) -> io::Result<Vec<String>> {
        let storage = self.storage.lock().unwrap();
        Ok(storage.promises.0.keys().filter_map(|path| Some(path.file_name()?.to_str()?.into())).collect())
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.take(path).map(drop)
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.take(from).map(|file| _ = self.storage.lock().unwrap().promises.0.insert(to.into(), file))
    }

    fn sync_dir(&self, _: &Path) -> io::Result<()> {
        self.storage.lock().unwrap().wait_for_sync(0);
        Ok(())
    }

    fn lock(&self, _: &Path) -> io::Result<DirLock> {
        Err(io::ErrorKind::Unsupported.into())
    }
}

impl DiskFile for Place {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        self.with(|file| io::Read::read(&mut file.bytes.get(offset as usize..).unwrap_or_default(), buffer))?
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        // No unit was measured for a buffered write, and a stream's is the nearest.
        charge(Unit::StreamCall, 1);
        charge(Unit::StoredByte, bytes.len());
        if self.storage.lock().unwrap().full {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.set_size(offset)?;
        self.with(|file| file.bytes.extend_from_slice(bytes))
    }

    fn size(&self) -> io::Result<u64> {
        self.with(|file| file.bytes.len() as u64)
    }

    fn set_size(&self, size: u64) -> io::Result<()> {
        self.with(|file| {
            file.bytes.resize(size as usize, 0);
            file.synced = file.synced.min(size as usize);
        })
    }

    fn sync(&self) -> io::Result<()> {
        let (size, synced) = self.with(|file| (file.bytes.len(), file.synced))?;
        self.storage.lock().unwrap().wait_for_sync(size - synced);
        let place = self.clone();
        // The same step may go on to put a shorter file in its place.
        let note = move || _ = place.with(|file| file.synced = file.synced.max(size).min(file.bytes.len()));
        // A new file is renamed within the same step, after which it would not be found.
        if synced == 0 {
            note()
        } else {
            RUNTIME.then(note)
        }
        Ok(())
    }

    fn modified(&self) -> io::Result<std::time::SystemTime> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn reserve(&self) {}

    fn discard(&self, _: Range<u64>) {}

    fn identity(&self) -> io::Result<Identity> {
        Err(io::ErrorKind::Unsupported.into())
    }
}

/// Nothing claims in a simulation, so the journal waits for no lost fragment, and a repeat gets no record.
pub struct ModelLog(pub Arc<Mutex<Storage>>);

impl PromisedLog for ModelLog {
    fn pause(&self) -> Box<dyn Send> {
        Box::new(())
    }

    fn final_end(&self) -> Position {
        self.0.lock().unwrap().disk.checkpoint().position()
    }

    fn keeps(&self, header: &Header, _: bool) -> bool {
        let log = &self.0.lock().unwrap().disk.log;
        let place = log.binary_search_by_key(&header.position(), |fragment| fragment.id().position);
        place.is_ok_and(|place| log[place].header().header == *header)
    }

    fn promises_at(&self, _: BTreeSet<u64>, _: bool) -> Vec<Given> {
        Vec::new()
    }
}

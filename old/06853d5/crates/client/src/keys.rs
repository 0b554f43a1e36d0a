//! Key files, for users and nodes alike: JSON with a version, the public key and the secret seed.

use std::{
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::{OpenOptionsExt, PermissionsExt},
    path::Path,
};

use serde::{Deserialize, Serialize};
use tidewater_rules::{Hash, PublicKey, SecretKey};

use crate::files::{about, invalid};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct KeyFile {
    version: u32,
    public: PublicKey,
    seed: Hash,
}

/// A random key that lives in memory only.
pub fn generate() -> SecretKey {
    SecretKey::from_seed(rand::random())
}

/// Makes a random key and writes it to a new file that only its owner can read.
pub fn create(path: &Path) -> io::Result<SecretKey> {
    create_from_seed(path, rand::random())
}

/// Like [`create`], with a given seed.
pub fn create_from_seed(path: &Path, seed: [u8; 32]) -> io::Result<SecretKey> {
    let key = SecretKey::from_seed(seed);
    let text = serde_json::to_string_pretty(&KeyFile { version: 1, public: key.public(), seed: Hash(seed) })?;
    let write = || {
        let mut file = File::options().write(true).create_new(true).mode(0o600).open(path)?;
        file.write_all(format!("{text}\n").as_bytes())?;
        file.sync_all()?;
        File::open(path.parent().filter(|folder| *folder != Path::new("")).unwrap_or(Path::new(".")))?.sync_all()
    };
    write().map_err(|error| match error.kind() {
        io::ErrorKind::AlreadyExists => {
            io::Error::new(error.kind(), format!("{} already exists, and a key is never overwritten", path.display()))
        }
        _ => about(path, error),
    })?;
    Ok(key)
}

/// Reads a key file. One that every user of the machine can read or change is refused.
pub fn load(path: &Path) -> io::Result<SecretKey> {
    let read = || {
        // The parser's own message could quote the seed.
        let file: KeyFile = serde_json::from_slice(&fs::read(path)?).map_err(|_| invalid("not a key file"))?;
        let key = SecretKey::from_seed(file.seed.0);
        if file.version != 1 {
            Err(invalid("the key file's version is not 1"))
        } else if key.public() != file.public {
            Err(invalid("the key file is damaged: its seed does not give its public key"))
        } else if fs::metadata(path)?.permissions().mode() & 0o006 != 0 {
            Err(invalid("the key file is open to other users; run `chmod 600` on it"))
        } else {
            Ok(key)
        }
    };
    read().map_err(|error| about(path, error))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_file_is_private_and_never_overwritten() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("user.key");
        let key = create(&path).unwrap();
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
        assert_eq!(create(&path).unwrap_err().kind(), io::ErrorKind::AlreadyExists);
        assert_eq!(load(&path).unwrap().public(), key.public());

        let text = fs::read_to_string(&path).unwrap();
        fs::set_permissions(&path, fs::Permissions::from_mode(0o644)).unwrap();
        assert!(load(&path).unwrap_err().to_string().contains("chmod 600"));
        fs::write(&path, text.replace(&key.public().to_string(), &generate().public().to_string())).unwrap();
        assert!(load(&path).unwrap_err().to_string().contains("damaged"));
    }
}

//! Key files, for users and nodes alike: JSON with a version, the public key and the secret seed.

use std::{fs, io, os::unix::fs::PermissionsExt, path::Path};

use serde::{Deserialize, Serialize};
use serde_json::Value;
use tidewater_rules::{Hash, PublicKey, SecretKey};

use crate::files::{about, create_private, invalid};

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
    create_private(path, format!("{text}\n").as_bytes()).map_err(|error| match error.kind() {
        io::ErrorKind::AlreadyExists => {
            io::Error::new(error.kind(), format!("{} already exists, and a key is never overwritten", path.display()))
        }
        _ => about(path, error),
    })?;
    Ok(key)
}

/// Reads a key file. One that other users can read or change is refused. Its group may read one that nobody may write, since
/// that is how Kubernetes and systemd hand a secret to a service.
pub fn load(path: &Path) -> io::Result<SecretKey> {
    let read = || {
        let file = parse(&fs::read(path)?).map_err(|why| invalid(format!("not a key file: {why}")))?;
        let (key, mode) = (SecretKey::from_seed(file.seed.0), fs::metadata(path)?.permissions().mode());
        let forbidden = if mode & 0o222 == 0 { 0o026 } else { 0o066 };
        if file.version != 1 {
            Err(invalid("the key file's version is not 1"))
        } else if key.public() != file.public {
            Err(invalid("the key file is damaged: its seed does not give its public key"))
        } else if mode & forbidden != 0 {
            Err(invalid("the key file is open to other users; run `chmod 600` on it, or mount it with mode 0440"))
        } else {
            Ok(key)
        }
    };
    read().map_err(|error| about(path, error))
}

/// A refusal never has the parser's own message, which could quote the seed.
fn parse(bytes: &[u8]) -> Result<KeyFile, String> {
    let text = str::from_utf8(bytes).map_err(|_| "it is not UTF-8 text")?.trim_start_matches('\u{feff}');
    if text.trim().is_empty() {
        return Err("it is empty".into());
    }
    let json: Value = serde_json::from_str(text).map_err(|error| match error.is_eof() {
        true => "it is cut short".into(),
        false => format!("it is not JSON, at line {} column {}", error.line(), error.column()),
    })?;
    serde_json::from_str(text).map_err(|_| {
        if !json["version"].is_u64() {
            "it has no `version` that is a number".into()
        } else if let Some(field) = ["public", "seed"].iter().find(|field| Hash::deserialize(&json[field]).is_err()) {
            format!("it has no `{field}` of 64 hex digits")
        } else {
            "it must have the fields `version`, `public` and `seed`, each once, and no other".into()
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_refusal_names_its_cause_and_never_the_seed() {
        let folder = tempfile::tempdir().unwrap();
        let (path, seed) = (folder.path().join("user.key"), "ab".repeat(32));
        create_from_seed(&path, [0xab; 32]).unwrap();
        let text = fs::read_to_string(&path).unwrap();
        for (bytes, cause) in [
            (Vec::new(), "it is empty"),
            (format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes).collect(), "not UTF-8"),
            (text[..text.len() - 9].into(), "cut short"),
            (seed.clone().into(), "not JSON, at line 1"),
            (text.replace(": 1,", &format!(": \"{seed}\",")).into(), "no `version`"),
            (text.replace(&seed, &format!("{seed} ")).into(), "no `seed` of 64 hex digits"),
            (text.replace("public", "Public").into(), "no `public`"),
            (text.replace('{', &format!("{{\"{seed}\": 1,")).into(), "no other"),
        ] {
            fs::write(&path, bytes).unwrap();
            let error = load(&path).unwrap_err().to_string();
            assert!(error.contains(cause) && !error.contains("abab"), "{error}");
        }
    }

    #[test]
    fn only_a_read_only_key_may_be_read_by_its_group() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("user.key");
        create(&path).unwrap();
        for (mode, is_taken) in [(0o400, true), (0o440, true), (0o444, false), (0o460, false), (0o442, false)] {
            fs::set_permissions(&path, fs::Permissions::from_mode(mode)).unwrap();
            assert_eq!(load(&path).is_ok(), is_taken, "{mode:o}");
        }
    }

    #[test]
    fn a_key_file_may_have_a_byte_order_mark_but_no_access_for_its_group() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("user.key");
        let key = create(&path).unwrap();
        fs::write(&path, format!("\u{feff}{}", fs::read_to_string(&path).unwrap())).unwrap();
        assert_eq!(load(&path).unwrap().public(), key.public());
        for mode in [0o640, 0o620] {
            fs::set_permissions(&path, fs::Permissions::from_mode(mode)).unwrap();
            assert!(load(&path).unwrap_err().to_string().contains("chmod 600"));
        }
    }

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

//! The settings of one archive.

use std::{fmt, fs, io, path::PathBuf, sync::Arc};

use object_store::{
    ClientOptions, ObjectStore, RetryConfig,
    aws::{AmazonS3Builder, Checksum},
    local::LocalFileSystem,
    path::Path,
    prefix::PrefixStore,
};
use serde::{Deserialize, Serialize};
use url::Url;

const FORMS: &str =
    "an archive has either `folder` and perhaps `redundant`, or `bucket` with `credentials` and perhaps `region`";

/// A bucket has no default host, and its credentials come neither from the environment nor from a cloud's metadata service.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Location {
    pub folder: Option<PathBuf>,
    /// The operator's word that the folder outlives the loss of a disk, so that replicas may prune to it alone. It is off by default,
    /// since nothing shows whether that is so: see journal/bugs/pruned-to-one-folder.md.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub redundant: bool,
    /// `https://HOST/BUCKET`, and perhaps a further path.
    pub bucket: Option<String>,
    /// A file with the access key's id, and then its secret.
    pub credentials: Option<PathBuf>,
    pub region: Option<String>,
}

fn invalid(why: impl fmt::Display) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidInput, why.to_string())
}

struct Bucket {
    endpoint: String,
    name: String,
    path: String,
}

impl Bucket {
    /// The error does not repeat the text, which may hold a password.
    fn parse(text: &str) -> io::Result<Bucket> {
        let parts = |url: Url| {
            let endpoint = url.origin().ascii_serialization();
            let is_plain = matches!(url.scheme(), "http" | "https") && url.as_str() == endpoint.clone() + url.path();
            let path = url.path().strip_prefix('/')?;
            let (name, path) = path.split_once('/').unwrap_or((path, ""));
            (is_plain && !name.is_empty()).then(|| Bucket { endpoint, name: name.into(), path: path.into() })
        };
        let bucket = Url::parse(text).ok().and_then(parts);
        bucket.ok_or_else(|| invalid("`bucket` must be a URL like https://HOST/BUCKET, with no user and no query"))
    }
}

/// The access key's id, and its secret.
fn read_credentials(file: &std::path::Path) -> io::Result<[String; 2]> {
    let bytes = fs::read(file).map_err(|error| invalid(format!("cannot read {}: {error}", file.display())))?;
    let text = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&bytes);
    let words = text.split(u8::is_ascii_whitespace).filter(|word| !word.is_empty());
    let words = words.map(|word| word.iter().all(u8::is_ascii_graphic).then(|| String::from_utf8_lossy(word).into()));
    words.collect::<Option<Vec<_>>>().and_then(|words| words.try_into().ok()).ok_or_else(|| {
        invalid(format!(
            "{} must hold the access key's id, and then its secret, in ASCII and not UTF-16",
            file.display()
        ))
    })
}

impl Location {
    pub fn validate(&self) -> io::Result<()> {
        match self {
            Location { folder: Some(_), bucket: None, credentials: None, region: None, .. } => Ok(()),
            Location { folder: None, bucket: Some(bucket), credentials: Some(_), region, redundant: false } => {
                let is_word = |region: &String| region.bytes().all(|byte| byte.is_ascii_graphic());
                region
                    .as_ref()
                    .is_none_or(is_word)
                    .then_some(())
                    .ok_or_else(|| invalid("`region` must be one word"))?;
                Bucket::parse(bucket).map(drop)
            }
            _ => Err(invalid(FORMS)),
        }
    }

    pub fn paths(&mut self) -> impl Iterator<Item = &mut PathBuf> {
        self.folder.iter_mut().chain(&mut self.credentials)
    }

    /// Fails as [`Archive::open`](crate::Archive::open) would. It makes no call.
    pub fn check(&self) -> io::Result<()> {
        self.store("").map(drop)
    }

    pub(crate) fn store(&self, prefix: &str) -> io::Result<Arc<dyn ObjectStore>> {
        self.validate()?;
        if let Some(folder) = &self.folder {
            let root = Path::from_absolute_path(std::path::absolute(folder)?.join(prefix));
            let root = root.map_err(|_| invalid("its path must be UTF-8, and have no `..`"))?;
            return Ok(Arc::new(PrefixStore::new(LocalFileSystem::new().with_fsync(true), root)));
        }
        let (Some(bucket), Some(file)) = (&self.bucket, &self.credentials) else { return Err(invalid(FORMS)) };
        let [id, secret] = read_credentials(file)?;
        let Bucket { endpoint, name, path } = Bucket::parse(bucket)?;
        let builder = AmazonS3Builder::new()
            // Its own limit of 30 s is on a whole transfer, which a slow line would never finish.
            .with_client_options(ClientOptions::new().with_timeout_disabled())
            .with_allow_http(endpoint.starts_with("http:"))
            .with_endpoint(endpoint)
            .with_bucket_name(name)
            .with_region(self.region.as_deref().unwrap_or("us-east-1"))
            .with_access_key_id(id)
            .with_secret_access_key(secret)
            // A bucket with Object Lock takes no upload without one.
            .with_checksum_algorithm(Checksum::SHA256)
            .with_retry(RetryConfig { max_retries: 2, ..RetryConfig::default() });
        Ok(Arc::new(PrefixStore::new(builder.build()?, format!("{path}/{prefix}"))))
    }
}

impl fmt::Display for Location {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match &self.folder {
            Some(folder) => folder.display().fmt(f),
            None => self.bucket.as_deref().unwrap_or_default().fmt(f),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bucket_needs_its_host_and_its_credentials() {
        let dir = tempfile::tempdir().unwrap();
        let (file, url) = (dir.path().join("s3"), "http://127.0.0.1:1/old/logs");
        let refusal = |bucket: &str, credentials: Option<&PathBuf>| {
            let location =
                Location { bucket: Some(bucket.into()), credentials: credentials.cloned(), ..Location::default() };
            location.store("chain").err().map(|error| error.to_string())
        };
        assert_eq!(refusal(url, None).unwrap(), FORMS);
        assert!(refusal(url, Some(&file)).unwrap().contains("cannot read"));
        for text in ["", "id", "id secret more", "i\u{1}d secret"] {
            fs::write(&file, text).unwrap();
            assert!(refusal(url, Some(&file)).unwrap().contains("must hold"), "{text}");
        }
        fs::write(&file, "\u{feff}id\r\nsecret\r\n").unwrap();
        for url in ["old", "s3://old", "http://127.0.0.1:1", "http://id:secret@127.0.0.1/old", "http://127.0.0.1/old?a"]
        {
            assert!(refusal(url, Some(&file)).unwrap().contains("must be a URL"), "{url}");
        }
        assert_eq!(refusal(url, Some(&file)), None);
    }
}

//! The settings of one archive.

use std::{fmt, fs, io, path::PathBuf, sync::Arc};

use object_store::{
    ClientOptions, ObjectStore, RetryConfig, aws::AmazonS3Builder, local::LocalFileSystem, path::Path,
    prefix::PrefixStore,
};
use serde::{Deserialize, Serialize};
use url::Url;

const FORMS: &str = "an archive has either `folder`, or `bucket` with `credentials` and perhaps `region`";

/// A bucket has no default host, and its credentials come neither from the environment nor from a cloud's metadata service.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Location {
    pub folder: Option<PathBuf>,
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

impl Location {
    pub fn validate(&self) -> io::Result<()> {
        match self {
            Location { folder: Some(_), bucket: None, credentials: None, region: None } => Ok(()),
            Location { folder: None, bucket: Some(bucket), credentials: Some(_), region } => {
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

    pub(crate) fn store(&self, prefix: &str) -> io::Result<Arc<dyn ObjectStore>> {
        self.validate()?;
        if let Some(folder) = &self.folder {
            let root = Path::from_absolute_path(std::path::absolute(folder)?.join(prefix));
            let root = root.map_err(|_| invalid("its path must be UTF-8, and have no `..`"))?;
            return Ok(Arc::new(PrefixStore::new(LocalFileSystem::new().with_fsync(true), root)));
        }
        let (Some(bucket), Some(file)) = (&self.bucket, &self.credentials) else { return Err(invalid(FORMS)) };
        let text = fs::read_to_string(file).map_err(|e| invalid(format!("cannot read {}: {e}", file.display())))?;
        let words = Vec::from_iter(text.split_whitespace());
        let (&[id, secret], true) = (&words[..], words.concat().bytes().all(|byte| byte.is_ascii_graphic())) else {
            return Err(invalid(format!("{} must hold the access key's id, and then its secret", file.display())));
        };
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
        fs::write(&file, "id\r\nsecret\r\n").unwrap();
        for url in ["old", "s3://old", "http://127.0.0.1:1", "http://id:secret@127.0.0.1/old", "http://127.0.0.1/old?a"]
        {
            assert!(refusal(url, Some(&file)).unwrap().contains("must be a URL"), "{url}");
        }
        assert_eq!(refusal(url, Some(&file)), None);
    }
}

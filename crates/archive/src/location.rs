//! The settings of one archive.

use std::{fmt, io, path::PathBuf, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::{
    bucket::{Address, Bucket},
    folder::Folder,
    medium::Medium,
};

const FORMS: &str = "an archive has either `folder`, or `bucket` with `credentials` and perhaps `region`";

/// A bucket has no default host, and its credentials come neither from the environment nor from a cloud's metadata service.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Location {
    pub folder: Option<PathBuf>,
    /// The operator's word that the archive outlives the loss of a disk, so that replicas may prune to it alone. It is off by default,
    /// since nothing shows whether that is so: see journal/bugs/pruned-to-one-folder.md.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub redundant: bool,
    /// `https://HOST/BUCKET`, and perhaps a further path.
    pub bucket: Option<String>,
    /// A file with the access key's id, and then its secret.
    pub credentials: Option<PathBuf>,
    pub region: Option<String>,
}

pub fn invalid(why: impl fmt::Display) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidInput, why.to_string())
}

impl Location {
    pub fn validate(&self) -> io::Result<()> {
        match self {
            Location { folder: Some(_), bucket: None, credentials: None, region: None, .. } => Ok(()),
            Location { folder: None, bucket: Some(bucket), credentials: Some(_), region, .. } => {
                let is_word = |region: &String| region.bytes().all(|byte| byte.is_ascii_graphic());
                region
                    .as_ref()
                    .is_none_or(is_word)
                    .then_some(())
                    .ok_or_else(|| invalid("`region` must be one word"))?;
                Address::parse(bucket).map(drop)
            }
            _ => Err(invalid(FORMS)),
        }
    }

    pub fn paths(&mut self) -> impl Iterator<Item = &mut PathBuf> {
        self.folder.iter_mut().chain(&mut self.credentials)
    }

    /// Fails as [`Archive::open`](crate::Archive::open) would. It makes no call.
    pub fn check(&self) -> io::Result<()> {
        self.open("").map(drop)
    }

    pub(crate) fn open(&self, prefix: &str) -> io::Result<Arc<dyn Medium>> {
        self.validate()?;
        match self {
            Location { folder: Some(folder), .. } => Ok(Arc::new(Folder::new(folder, prefix)?)),
            Location { bucket: Some(url), credentials: Some(credentials), region, .. } => {
                Ok(Arc::new(Bucket::new(url, credentials, region.as_deref(), prefix)?))
            }
            _ => Err(invalid(FORMS)),
        }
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
    use std::fs;

    use super::*;

    #[test]
    fn a_bucket_needs_its_host_and_its_credentials() {
        let dir = tempfile::tempdir().unwrap();
        let (file, url) = (dir.path().join("s3"), "http://127.0.0.1:1/old/logs");
        let refusal = |bucket: &str, credentials: Option<&PathBuf>| {
            let location =
                Location { bucket: Some(bucket.into()), credentials: credentials.cloned(), ..Location::default() };
            location.open("chain").err().map(|error| error.to_string())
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

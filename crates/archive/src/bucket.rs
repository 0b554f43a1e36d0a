//! An archive in an S3 bucket.

use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use base64::{Engine, prelude::BASE64_STANDARD};
use md5::{Digest, Md5};
use object_store::{
    ClientOptions, HeaderMap, HeaderValue, ObjectStore, PutPayload, RetryConfig,
    aws::AmazonS3Builder,
    client::{HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService, ReqwestConnector},
    prefix::PrefixStore,
};
use url::Url;

use crate::{location::invalid, medium::Medium, refusal, site::Site};

/// What servers call themselves that operators run on disks of their own, often on a single one.
const SELF_HOSTED: [&str; 6] = ["ceph", "garage", "minio", "rustfs", "seaweedfs", "versity"];
/// Proxies that put their own name in the place of such a server's.
const PROXIES: [&str; 6] = ["apache", "caddy", "cloudflare", "envoy", "nginx", "openresty"];

pub struct Address {
    url: Url,
    name: String,
    path: String,
}

impl Address {
    /// The error does not repeat the text, which may hold a password.
    pub fn parse(text: &str) -> io::Result<Address> {
        let parts = |url: Url| {
            let origin = url.origin().ascii_serialization();
            let is_plain = matches!(url.scheme(), "http" | "https") && url.as_str() == origin + url.path();
            let path = url.path().strip_prefix('/')?;
            let (name, path) = path.split_once('/').unwrap_or((path, ""));
            (is_plain && !name.is_empty()).then(|| Address { url: url.clone(), name: name.into(), path: path.into() })
        };
        let bucket = Url::parse(text).ok().and_then(parts);
        bucket.ok_or_else(|| invalid("`bucket` must be a URL like https://HOST/BUCKET, with no user and no query"))
    }
}

/// The access key's id, and its secret.
fn read_credentials(file: &Path) -> io::Result<[String; 2]> {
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

/// The connections that all of a bucket's calls share.
#[derive(Clone, Debug)]
struct Connections {
    client: HttpClient,
    /// Whether any answer has named one of [`SELF_HOSTED`] or [`PROXIES`], or no server.
    may_be_self_hosted: Arc<AtomicBool>,
}

impl HttpConnector for Connections {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}

#[async_trait::async_trait]
impl HttpService for Connections {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let response = self.client.execute(request).await?;
        let server = response.headers().get("server").and_then(|name| name.to_str().ok()).unwrap_or_default();
        let is_listed = SELF_HOSTED.iter().chain(&PROXIES).any(|name| server.to_lowercase().contains(name));
        self.may_be_self_hosted.fetch_or(is_listed || server.is_empty(), Relaxed);
        Ok(response)
    }
}

pub struct Bucket {
    address: Address,
    credentials: PathBuf,
    region: String,
    prefix: String,
    connections: Connections,
}

impl Bucket {
    pub fn new(url: &str, credentials: &Path, region: Option<&str>, prefix: &str) -> io::Result<Bucket> {
        let address = Address::parse(url)?;
        // Its own limit of 30 s is on a whole transfer, which a slow line would never finish.
        let options = ClientOptions::new().with_timeout_disabled().with_allow_http(address.url.scheme() == "http");
        let client = ReqwestConnector::default().connect(&options)?;
        let bucket = Bucket {
            prefix: format!("{}/{prefix}", address.path),
            address,
            credentials: credentials.into(),
            region: region.unwrap_or("us-east-1").into(),
            connections: Connections { client, may_be_self_hosted: Arc::default() },
        };
        bucket.store(None).map(|_| bucket)
    }
}

impl Medium for Bucket {
    /// It reads the credentials each time, so that a key can be replaced.
    fn store(&self, upload: Option<&PutPayload>) -> io::Result<Arc<dyn ObjectStore>> {
        let [id, secret] = read_credentials(&self.credentials)?;
        let mut headers = HeaderMap::new();
        if let Some(upload) = upload {
            // Object Lock takes no upload without a checksum, and this is the only one that all stores know.
            let digest = upload.iter().fold(Md5::new(), Md5::chain_update).finalize();
            headers.insert("content-md5", HeaderValue::try_from(BASE64_STANDARD.encode(digest)).map_err(invalid)?);
        }
        let builder = AmazonS3Builder::new()
            .with_http_connector(self.connections.clone())
            .with_client_options(ClientOptions::new().with_default_headers(headers))
            .with_endpoint(self.address.url.origin().ascii_serialization())
            .with_bucket_name(&self.address.name)
            .with_region(&self.region)
            .with_access_key_id(id)
            .with_secret_access_key(secret)
            .with_retry(RetryConfig { max_retries: 2, ..RetryConfig::default() });
        Ok(Arc::new(PrefixStore::new(builder.build()?, self.prefix.as_str())))
    }

    fn describe(&self, error: object_store::Error) -> io::Error {
        refusal::describe(&error)
    }

    fn is_folder(&self) -> bool {
        false
    }

    fn is_storage_service(&self) -> bool {
        !self.connections.may_be_self_hosted.load(Relaxed)
    }

    fn site(&self) -> io::Result<Site> {
        // Only a proxy may know the name.
        let addresses = self.address.url.socket_addrs(|| None).unwrap_or_default();
        Ok(Site::of_server(addresses.iter().map(|address| address.ip())))
    }
}

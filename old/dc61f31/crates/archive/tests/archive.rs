//! Archives work where operators put them.

use std::{fs, path::Path, time::Duration};

use tidewater_archive::{Archive, Location};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpListener,
    time::sleep,
};

#[test]
fn the_systemd_unit_lets_a_replica_write_to_the_manuals_folder() {
    let (unit, page) =
        (include_str!("../../../deploy/tidewater@.service"), include_str!("../../../docs/operating/ledger.md"));
    let folder = page.lines().find_map(|line| line.trim().strip_prefix("folder = ")).unwrap().trim_matches('"');
    let mut writable =
        unit.lines().filter_map(|line| line.strip_prefix("ReadWritePaths=")).flat_map(str::split_whitespace);
    assert!(writable.any(|path| Path::new(folder).starts_with(path.trim_start_matches('-'))));
}

/// That is longer than `object_store` waits by default.
#[tokio::test]
async fn an_upload_to_a_bucket_may_take_32_s() {
    let (dir, listener) = (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let (bucket, credentials) =
        (format!("http://{}/history", listener.local_addr().unwrap()), dir.path().join("s3.key"));
    fs::write(&credentials, "id secret").unwrap();
    let location = Location { bucket: Some(bucket), credentials: Some(credentials), ..Location::default() };
    tokio::spawn(async move {
        let (mut stream, mut request) = (listener.accept().await?.0, Vec::new());
        while !request.ends_with(b"contents") {
            request.push(stream.read_u8().await?);
        }
        sleep(Duration::from_secs(32)).await;
        stream.write_all(b"HTTP/1.1 200 OK\r\nETag: \"1\"\r\nContent-Length: 0\r\n\r\n").await
    });
    Archive::open(&location, "chain").unwrap().put("a", ["contents".into()]).await.unwrap();
}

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

const SECRET: &str = "hunter2";

/// A bucket on loopback. `answer` gets the head of each request in lower case, and gives the status and the body.
async fn bucket(delay: Duration, answer: fn(&str) -> (u16, String)) -> Archive {
    Archive::open(&serve("AmazonS3", delay, answer).await, "chain").unwrap()
}

async fn serve(server: &'static str, delay: Duration, answer: fn(&str) -> (u16, String)) -> Location {
    let (dir, listener) = (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let (bucket, credentials) =
        (format!("http://{}/history", listener.local_addr().unwrap()), dir.path().join("s3.key"));
    fs::write(&credentials, format!("id {SECRET}")).unwrap();
    tokio::spawn(async move {
        let _kept = dir;
        loop {
            let (mut stream, mut request) = (listener.accept().await.unwrap().0, Vec::new());
            while !request.ends_with(if request.starts_with(b"PUT") { b"contents" } else { b"\r\n\r\n" }) {
                request.push(stream.read_u8().await.unwrap());
            }
            sleep(delay).await;
            let (status, body) = answer(&String::from_utf8_lossy(&request).to_lowercase());
            let head =
                format!("HTTP/1.1 {status} -\r\nETag: \"1\"\r\nConnection: close\r\nContent-Length: {}", body.len());
            stream.write_all(format!("{head}\r\nServer: {server}\r\n\r\n{body}").as_bytes()).await.unwrap();
        }
    });
    Location { bucket: Some(bucket), credentials: Some(credentials), ..Location::default() }
}

fn refusal(status: u16, code: &str) -> (u16, String) {
    (status, format!("<Error><Code>{code}</Code><Message>{SECRET}</Message></Error>"))
}

/// That is longer than `object_store` waits by default.
#[tokio::test]
async fn an_upload_to_a_bucket_may_take_32_s() {
    bucket(Duration::from_secs(32), |_| (200, String::new())).await.put("a", ["contents".into()]).await.unwrap();
}

#[tokio::test]
async fn only_the_buckets_own_word_says_that_an_object_is_missing() {
    let get = async |answer| bucket(Duration::ZERO, answer).await.get("a", 9).await;
    assert_eq!(get(|_| refusal(404, "NoSuchKey")).await.unwrap(), None);
    assert!(get(|_| refusal(404, "NoSuchBucket")).await.is_err());
    assert!(get(|_| (404, "no such route".into())).await.is_err());
    assert!(get(|_| (404, String::new())).await.is_err());
    assert!(get(|_| (200, "<p>We will be back soon.</p>".into())).await.is_err());
}

#[tokio::test]
async fn no_error_repeats_a_buckets_text() {
    let errors = async |answer| {
        let archive = bucket(Duration::ZERO, answer).await;
        let errors = [archive.get("a", 9).await.unwrap_err(), archive.put("a", ["contents".into()]).await.unwrap_err()];
        let texts = errors.map(|error| format!("{error} {error:?}"));
        assert!(!texts.concat().contains(SECRET), "{texts:?}");
        texts
    };
    assert!(errors(|_| refusal(403, "InvalidAccessKeyId")).await.iter().all(|why| why.contains("InvalidAccessKeyId")));
    assert!(errors(|_| refusal(400, SECRET)).await.iter().all(|why| why.contains("400")));
    assert!(errors(|_| (502, SECRET.into())).await.iter().all(|why| why.contains("502")));
}

#[tokio::test]
async fn a_bucket_with_object_lock_that_knows_no_newer_checksum_takes_uploads() {
    let locked = |head: &str| {
        let is_signed = head.contains("content-md5: ml99jbv4two9yybeqehiqg==") && head.contains("content-md5;");
        if is_signed && !head.contains("x-amz-checksum") {
            (200, String::new())
        } else {
            refusal(400, "InvalidRequest")
        }
    };
    bucket(Duration::ZERO, locked).await.put("a", ["con".into(), "tents".into()]).await.unwrap();
}

#[tokio::test]
async fn a_key_that_is_replaced_in_its_file_is_used() {
    let answer = |head: &str| match head.contains("credential=new-id/") {
        true => refusal(404, "NoSuchKey"),
        false => refusal(403, "InvalidAccessKeyId"),
    };
    let location = serve("AmazonS3", Duration::ZERO, answer).await;
    let archive = Archive::open(&location, "chain").unwrap();
    assert!(archive.get("a", 9).await.is_err());
    fs::write(location.credentials.unwrap(), "new-id new-secret").unwrap();
    assert_eq!(archive.get("a", 9).await.unwrap(), None);
}

/// Whether replicas would prune to `count` buckets of one server.
async fn prunes_to(server: &'static str, count: usize, redundant: bool) -> bool {
    let location = Location { redundant, ..serve(server, Duration::ZERO, |_| refusal(404, "NoSuchKey")).await };
    let archives = Vec::from_iter((0..count).map(|n| Archive::open(&location, &n.to_string()).unwrap()));
    for archive in &archives {
        archive.get("a", 9).await.unwrap();
    }
    Archive::are_redundant(&archives).await.unwrap()
}

#[tokio::test]
async fn a_self_hosted_store_is_redundant_only_by_the_operators_word() {
    assert!(!prunes_to("MinIO", 1, false).await && !prunes_to("MinIO", 2, false).await);
    assert!(prunes_to("MinIO", 1, true).await && prunes_to("AmazonS3", 1, false).await);
}

#[tokio::test]
async fn a_store_that_does_not_say_what_it_is_is_not_pruned_to() {
    for server in ["nginx/1.24.0", "Caddy", ""] {
        assert!(!prunes_to(server, 1, false).await && prunes_to(server, 1, true).await, "{server}");
    }
}

/// A known issue: see journal/bugs/pruned-to-archives-on-one-disk.md.
#[tokio::test]
#[should_panic(expected = "it passes for redundant")]
async fn a_store_with_an_unknown_name_is_not_pruned_to() {
    assert!(!prunes_to("home-made", 1, false).await, "it passes for redundant");
}

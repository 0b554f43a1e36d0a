//! Buckets that lose nothing, but answer as if they had.

use std::{
    collections::HashMap,
    io::{self, BufRead, BufReader, Read, Write},
    sync::{Arc, Mutex},
};

use super::*;

#[derive(Default)]
struct Store {
    /// Each object, how often it was uploaded, and how often it has been asked for since the first time.
    objects: HashMap<String, (Vec<u8>, usize, usize)>,
    /// A new piece shows only after so many reads.
    hidden_reads: usize,
    halves_pieces: bool,
}

impl Store {
    fn answer(&mut self, method: &str, path: &str, sent: Vec<u8>) -> (u16, Vec<u8>) {
        let (object, uploads, reads) = self.objects.entry(path.into()).or_default();
        if method == "PUT" {
            (*object, *uploads) = (sent, *uploads + 1);
            return (200, Vec::new());
        }
        *reads += usize::from(*uploads > 0);
        let is_piece = path.contains("/pieces/");
        if *uploads == 0 || is_piece && *reads <= self.hidden_reads {
            return (404, b"<Error><Code>NoSuchKey</Code></Error>".into());
        }
        (200, object[..object.len() / if is_piece && self.halves_pieces { 2 } else { 1 }].into())
    }
}

fn converse(store: &Mutex<Store>, mut stream: TcpStream) -> io::Result<()> {
    let mut reader = BufReader::new(stream.try_clone()?);
    stream.set_nodelay(true)?;
    loop {
        let head = Vec::from_iter(reader.by_ref().lines().map_while(Result::ok).take_while(|line| !line.is_empty()));
        let Some((method, path)) = head.first().and_then(|line| line.split_once(' ')) else { return Ok(()) };
        let length = head.iter().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
        let mut sent = vec![0; length.unwrap_or(0)];
        reader.read_exact(&mut sent)?;
        let (status, body) = store.lock().unwrap().answer(method, path, sent);
        let head = format!("HTTP/1.1 {status} -\r\nETag: \"1\"\r\nContent-Length: {}\r\n\r\n", body.len());
        stream.write_all(&[head.into_bytes(), body].concat())?;
    }
}

fn serve(store: Store, dir: &Path) -> (Arc<Mutex<Store>>, Location) {
    let (listener, credentials) = (TcpListener::bind("127.0.0.1:0").unwrap(), dir.join("s3.key"));
    fs::write(&credentials, "id secret").unwrap();
    let bucket = Some(format!("http://{}/history", listener.local_addr().unwrap()));
    let store = Arc::new(Mutex::new(store));
    let served = store.clone();
    std::thread::spawn(move || {
        for (stream, store) in listener.incoming().flatten().zip(std::iter::repeat(served)) {
            std::thread::spawn(move || converse(&store, stream));
        }
    });
    (store, Location { bucket, credentials: Some(credentials), redundant: true, ..Location::default() })
}

#[tokio::test(flavor = "multi_thread")]
async fn a_piece_that_shows_late_is_sent_once() {
    let dir = tempfile::tempdir().unwrap();
    let (store, bucket) = serve(Store { hidden_reads: 5, ..Store::default() }, dir.path());
    let cluster = with_archives(1, &[bucket], u64::MAX).await;
    let height = cluster.top();
    cluster.until_archives(|archive| archive.height > height).await;
    let objects = &store.lock().unwrap().objects;
    let pieces = objects.iter().filter(|(path, _)| path.contains("/pieces/"));
    assert_eq!(Vec::from_iter(pieces.map(|(_, (_, uploads, _))| *uploads)), [1, 1, 1]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_piece_that_comes_cut_short_is_not_called_lost() {
    let dir = tempfile::tempdir().unwrap();
    let (store, bucket) = serve(Store::default(), dir.path());
    let cluster = with_archives(1, &[bucket], 0).await;
    cluster.pruned().await;
    store.lock().unwrap().halves_pieces = true;
    let error = cluster.client.clone().with_timeout(Duration::ZERO).promise(0).await.unwrap_err();
    assert!(!matches!(error, tidewater_ledger_client::Error::Lost(_)), "{error}");
    store.lock().unwrap().halves_pieces = false;
    cluster.client.promise(0).await.unwrap();
}

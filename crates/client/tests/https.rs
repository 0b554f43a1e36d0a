//! Calls and streams through TLS. It is the only test of its program, since it sets the environment.

use std::{sync::Arc, time::Duration};

use bytes::BytesMut;
use rustls::{ServerConfig, crypto::aws_lc_rs, pki_types::PrivatePkcs8KeyDer};
use tidewater_client::{
    Error, Rpc,
    stream::{self, Answer, SubmissionDecoder, encode_answer},
};
use tidewater_rules::{Level, Refusal};
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader},
    net::{TcpListener, TcpStream},
};
use tokio_rustls::TlsAcceptor;

/// Answers a call with lengths, and a stream by refusing its first submission a little later. Like an HTTP proxy, it closes a
/// stream as soon as the client has ended it.
async fn answer(acceptor: TlsAcceptor, socket: TcpStream) -> std::io::Result<()> {
    let (mut socket, mut head) = (BufReader::new(acceptor.accept(socket).await?), String::new());
    while socket.read_line(&mut head).await? > 2 {}
    let mut output = BytesMut::new();
    if head.starts_with("GET /node/stream") {
        socket.write_all(b"HTTP/1.1 101 Switching Protocols\r\n\r\n").await?;
        let mut input = [0; 12];
        socket.read_exact(&mut input).await?;
        if tokio::time::timeout(Duration::from_millis(200), socket.fill_buf()).await.is_ok() {
            return socket.shutdown().await;
        }
        let tag = SubmissionDecoder::default().decode(&mut input[..].into()).unwrap().tag;
        encode_answer(&mut output, &Answer::Refused { tag, refusal: Refusal::Malformed });
        socket.write_all(&output.split()).await?;
        socket.read_to_end(&mut Vec::new()).await?;
    } else {
        socket.read_until(b'}', &mut Vec::new()).await?;
        let body = r#"{"result":{"saved":3,"final":2,"settled":1}}"#;
        output.extend(format!("HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n{body}", body.len()).bytes());
    }
    socket.write_all(&output).await?;
    socket.shutdown().await
}

async fn serve(issued: rcgen::CertifiedKey<rcgen::KeyPair>) -> String {
    let key = PrivatePkcs8KeyDer::from(issued.signing_key.serialize_der());
    let config = ServerConfig::builder_with_provider(aws_lc_rs::default_provider().into());
    let config = config.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
    let acceptor = TlsAcceptor::from(Arc::new(config.with_single_cert(vec![issued.cert.into()], key.into()).unwrap()));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("https://{}/node", listener.local_addr().unwrap());
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            tokio::spawn(answer(acceptor.clone(), socket));
        }
    });
    url
}

#[test]
fn only_a_trusted_certificate_for_the_right_name_is_accepted() {
    let names = ["127.0.0.1", "elsewhere.invalid", "127.0.0.1"];
    let [good, misnamed, unknown] = names.map(|name| rcgen::generate_simple_self_signed([name.into()]).unwrap());
    let roots = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&roots, good.cert.pem() + &misnamed.cert.pem()).unwrap();
    // SAFETY: no other thread reads the environment yet.
    unsafe { std::env::set_var("SSL_CERT_FILE", roots.path()) };
    let lengths = async |url: &str| Rpc::new(url).unwrap().lengths(Level::Saved, 0, Duration::ZERO).await;
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
        let url = serve(good).await;
        assert_eq!(lengths(&url).await.unwrap().saved, 3);
        let (mut sender, mut receiver) = stream::connect(&url, false).await.unwrap();
        sender.push(7, b"");
        sender.flush().await.unwrap();
        drop(sender);
        assert_eq!(receiver.next().await.unwrap(), Some(Answer::Refused { tag: 7, refusal: Refusal::Malformed }));
        assert_eq!(receiver.next().await.unwrap(), None);

        for url in [serve(misnamed).await, serve(unknown).await] {
            let error = lengths(&url).await.unwrap_err();
            assert!(matches!(&error, Error::Unreachable { why, .. } if why.contains("certificate")), "{error}");
            assert!(stream::connect(&url, false).await.is_err());
        }
    });
}

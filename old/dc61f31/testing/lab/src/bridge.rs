//! `tidewater-lab bridge`: the ledger's links as plain TCP, so that a script can speak to a replica, or stand between it and
//! its callers. Each TCP connection is one link, with the same bytes.

use std::{net::SocketAddr, path::PathBuf, sync::Arc, time::Duration};

use anyhow::Result;
use tidewater_client::keys;
use tidewater_ledger_client::{
    link::Link,
    quic::{Dial, Listener},
};
use tidewater_rules::{Replica, SecretKey};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, copy},
    net::{TcpSocket, TcpStream},
};

const PATIENCE: Duration = Duration::from_secs(10);
/// Where a hello has its sender's key, after a byte that says whether it has one.
const SENDER_AT: usize = 45;

#[derive(clap::Args)]
pub struct Args {
    /// Take QUIC and call TCP. Otherwise take TCP and call QUIC, from the caller's address if that can be.
    #[arg(long)]
    to_tcp: bool,
    #[arg(long, value_name = "IP:PORT")]
    listen: SocketAddr,
    #[arg(long, value_name = "IP:PORT")]
    to: SocketAddr,
    /// The replica's key.
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// Keys to prove to the replica for callers whose hello names one of them.
    #[arg(long, value_name = "FILE", num_args = 1..)]
    prove: Vec<PathBuf>,
}

/// Prints the address that it listens on, and runs until it is ended.
#[tokio::main(worker_threads = 2)]
pub async fn run(args: Args) -> Result<()> {
    tidewater_node::allow_many_files()?;
    let key = keys::load(&args.key)?;
    if args.to_tcp {
        return to_tcp(Listener::bind(args.listen, &key)?, args.to).await;
    }
    let provable: Arc<[SecretKey]> = args.prove.iter().map(|path| keys::load(path)).collect::<Result<_, _>>()?;
    let replica = Replica { name: String::new(), key: key.public(), address: args.to.to_string() };
    let socket = TcpSocket::new_v4()?;
    socket.set_reuseaddr(true).and(socket.bind(args.listen))?;
    let listener = socket.listen(4_096)?;
    println!("{}", listener.local_addr()?);
    loop {
        let ((mut stream, from), provable) = (listener.accept().await?, provable.clone());
        let source = Some(from.ip()).filter(|ip| !ip.is_loopback() || args.to.ip().is_loopback());
        let mut dial = Dial { source, ..Dial::new(&replica, Default::default(), None) };
        tokio::spawn(async move {
            let mut hello = vec![0; if provable.is_empty() { 0 } else { SENDER_AT }];
            stream.read_exact(&mut hello).await?;
            if hello.last() == Some(&1) {
                (&mut stream).take(32).read_to_end(&mut hello).await?;
                dial.key = provable.iter().find(|key| hello.ends_with(&key.public().0)).cloned();
            }
            join(dial.link(PATIENCE).await?, stream, &hello).await
        });
    }
}

async fn to_tcp(listener: Listener, to: SocketAddr) -> Result<()> {
    println!("{}", listener.address()?);
    while let Some(incoming) = listener.accept().await {
        tokio::spawn(async move {
            let Ok(connection) = incoming.connect().await else { return };
            connection.widen();
            while let Ok(link) = connection.accept(PATIENCE).await {
                tokio::spawn(async move { join(link, TcpStream::connect(to).await?, &[]).await });
            }
        });
    }
    Ok(())
}

/// Until either end closes. `taken` has been read from `stream` already.
async fn join(mut link: Link, mut stream: TcpStream, taken: &[u8]) -> std::io::Result<()> {
    stream.set_nodelay(true)?;
    let ((from_link, mut to_link), (from_stream, mut to_stream)) = (link.halves(), stream.split());
    let onward = async {
        let (mut input, mut bytes) = (taken.chain(from_stream), vec![0; 16 << 10]);
        while let length @ 1.. = input.read(&mut bytes).await? {
            if to_link.write_all(&bytes[..length]).await.is_err() {
                // What the other end has said by then still goes back.
                std::future::pending::<()>().await;
            }
        }
        // The last bytes need a moment, since a link that is dropped sends no more.
        tokio::time::sleep(Duration::from_millis(20)).await;
        Ok(())
    };
    tokio::select! {
        outcome = onward => outcome,
        _ = copy(from_link, &mut to_stream) => to_stream.shutdown().await,
    }
}

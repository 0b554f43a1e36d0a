//! No call outlasts its timeout, however many nodes are silent.

use std::{net::TcpListener, path::Path, time::Duration};

use tidewater_client::{Client, read_genesis};
use tidewater_rules::{Backing, Fragment, Header, Level, Promise, SecretKey, Slot, Transaction};
use tokio::time::Instant;

const TIMEOUT: Duration = Duration::from_secs(10);

async fn seconds_of(call: impl Future) -> u64 {
    let began = Instant::now();
    call.await;
    began.elapsed().as_secs()
}

#[tokio::test(start_paused = true)]
async fn silent_nodes_hold_no_call_past_its_timeout() {
    let genesis = read_genesis(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../../vectors/genesis.json")).unwrap();
    let (chain, block_s, claim_blocks) = (genesis.chain(), genesis.block_ms / 1_000, genesis.claim_blocks);
    let nodes = [(); 64].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let urls = nodes.iter().map(|node| format!("http://{}", node.local_addr().unwrap()));
    let (client, key) = (Client::new(genesis, urls).unwrap().with_timeout(TIMEOUT), SecretKey::from_seed([1; 32]));
    let sent = Transaction::sign(&chain, &key, 0, Slot(9), b"pay").unwrap();
    // Checking it takes an epoch, for which each node is asked in turn.
    let parent = Header { slot: Slot(1_000), closing: false, ..Header::genesis(&chain) };
    let fragment = *Fragment::sign(&chain, &key, &parent, None, [&sent].into_iter().collect(), false).header();
    let promise = Promise { id: sent.id(), index: 0, fragment, path: Vec::new(), backing: Backing::None };

    let took = [
        seconds_of(client.sign(&key, 0, b"pay")).await,
        seconds_of(client.submit(&sent, Level::Saved)).await,
        seconds_of(client.outcome(&sent)).await,
        seconds_of(client.is_late(Some(1))).await,
        seconds_of(client.claim(&promise, &sent)).await,
        seconds_of(client.payment(&promise)).await,
    ];
    // A submission takes a last look at all nodes.
    let beyond = [0, 1, 0, 0, 4 * block_s, (claim_blocks + 2) * block_s];
    assert_eq!(took, beyond.map(|seconds| TIMEOUT.as_secs() + seconds));
}

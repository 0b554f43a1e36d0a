//! What ethrex's handlers need. They insist on a network stack, which here has no socket and knows no peer.

use std::{net::Ipv4Addr, path::PathBuf, sync::Arc};

use anyhow::Result;
use ethrex_blockchain::Blockchain;
use ethrex_common::H256;
use ethrex_p2p::{
    network::P2PContext,
    peer_handler::PeerHandler,
    peer_table::PeerTableServer,
    rlpx::initiator::RLPxInitiator,
    sync::SyncMode,
    sync_manager::SyncManager,
    types::{NetworkConfig, Node, NodeRecord},
    utils::public_key_from_signing_key,
};
use ethrex_rpc::{ClientVersion, DEFAULT_HTTP_API, NodeData, RpcApiContext, start_block_executor};
use ethrex_storage::Store;
use secp256k1::SecretKey;

const NETWORK_TIMERS_MS: u32 = 60_000;

pub async fn without_peers(store: Store, blockchain: Arc<Blockchain>, dir: PathBuf) -> Result<RpcApiContext> {
    let key = SecretKey::from_byte_array(&H256::random().0)?;
    let node = Node::new(Ipv4Addr::LOCALHOST.into(), 0, 0, public_key_from_signing_key(&key));
    let table = PeerTableServer::spawn(node.node_id(), 1, store.clone());
    let network = P2PContext::new(
        node.clone(),
        NetworkConfig::from_node(&node),
        Default::default(),
        key,
        table.clone(),
        store.clone(),
        blockchain.clone(),
        String::new(),
        None,
        NETWORK_TIMERS_MS.into(),
        NETWORK_TIMERS_MS.into(),
    )?;
    let peers = PeerHandler::new(table, RLPxInitiator::spawn_on_thread(network));
    let syncer =
        SyncManager::new(peers.clone(), &SyncMode::Full, Default::default(), blockchain.clone(), store.clone(), dir);
    let [name, version, branch, commit, system, rustc] =
        ["ethrex", "24", "tidewater", env!("CARGO_PKG_VERSION"), std::env::consts::OS, "1"].map(String::from);
    Ok(RpcApiContext {
        syncer: Some(Arc::new(syncer.await)),
        peer_handler: Some(peers),
        node_data: NodeData {
            jwt_secret: Default::default(),
            local_node_record: NodeRecord::from_node(&node, 1, &key)?,
            local_p2p_node: node,
            client_version: ClientVersion::new(name, version, branch, commit, system, rustc),
            extra_data: Default::default(),
        },
        block_worker_channel: start_block_executor(blockchain.clone()),
        storage: store,
        blockchain,
        active_filters: Default::default(),
        gas_tip_estimator: Default::default(),
        log_filter_handler: None,
        gas_ceil: 0,
        ws: None,
        allowed_namespaces: Arc::new(DEFAULT_HTTP_API.iter().copied().collect()),
    })
}

//! What ethrex's handlers need. They insist on a node's identity, which here nobody sees.

use std::{net::Ipv4Addr, sync::Arc};

use anyhow::Result;
use ethrex_blockchain::Blockchain;
use ethrex_common::H256;
use ethrex_p2p::{
    types::{Node, NodeRecord},
    utils::public_key_from_signing_key,
};
use ethrex_rpc::{ClientVersion, DEFAULT_HTTP_API, NodeData, RpcApiContext};
use ethrex_storage::Store;
use secp256k1::SecretKey;

pub fn without_peers(store: Store, blockchain: Arc<Blockchain>) -> Result<RpcApiContext> {
    let key = SecretKey::from_byte_array(&H256::random().0)?;
    let node = Node::new(Ipv4Addr::LOCALHOST.into(), 0, 0, public_key_from_signing_key(&key));
    let [name, version, branch, commit, system, rustc] =
        ["ethrex", "24", "tidewater", env!("CARGO_PKG_VERSION"), std::env::consts::OS, "1"].map(String::from);
    Ok(RpcApiContext {
        syncer: None,
        peer_handler: None,
        node_data: NodeData {
            jwt_secret: Default::default(),
            local_node_record: NodeRecord::from_node(&node, 1, &key)?,
            local_p2p_node: node,
            client_version: ClientVersion::new(name, version, branch, commit, system, rustc),
            extra_data: Default::default(),
        },
        block_worker_channel: tokio::sync::mpsc::unbounded_channel().0,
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

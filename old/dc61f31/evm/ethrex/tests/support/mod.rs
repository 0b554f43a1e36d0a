//! What the tests and the benchmark share: wallets, and an engine with no adapter.

#![allow(dead_code, reason = "each of them uses a part")]

use std::{fs, process::Stdio};

use alloy_consensus::{SignableTransaction, Signed, TxEip1559, TxEnvelope, crypto::secp256k1};
use alloy_eips::{BlockNumberOrTag, Encodable2718};
use alloy_primitives::{Address, B256, Bytes, Signature, U256, keccak256};
use alloy_rpc_types_engine::{ForkchoiceState, JwtSecret};
use serde_json::Value;
use tempfile::TempDir;
use tidewater_evm::{block::Block, engine::Engine, genesis::CHAIN_ID};
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    process::{Child, Command},
};

#[derive(Clone, Copy)]
pub struct Wallet(pub u64);

impl Wallet {
    fn signature(self, hash: B256) -> Signature {
        secp256k1::sign_message(keccak256(self.0.to_be_bytes()), hash).unwrap()
    }

    pub fn address(self) -> Address {
        secp256k1::recover_signer(&self.signature(B256::ZERO), B256::ZERO).unwrap()
    }

    pub fn sign<T: SignableTransaction<Signature>>(self, transaction: T) -> Bytes
    where
        TxEnvelope: From<Signed<T>>,
    {
        let signature = self.signature(transaction.signature_hash());
        TxEnvelope::from(transaction.into_signed(signature)).encoded_2718().into()
    }
}

/// Of one wei.
pub fn payment(to: Address, nonce: u64) -> TxEip1559 {
    let (gas_limit, max_fee_per_gas) = (21_000, 100_000_000_000);
    TxEip1559 {
        chain_id: CHAIN_ID,
        nonce,
        gas_limit,
        max_fee_per_gas,
        to: to.into(),
        value: U256::ONE,
        ..Default::default()
    }
}

/// Starts a program, and gives the first URL that it prints.
pub async fn start(command: &mut Command) -> (Child, String) {
    let mut child = command.stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let mut lines = BufReader::new(child.stdout.as_mut().unwrap()).lines();
    loop {
        let line = lines.next_line().await.unwrap().expect("the program has ended");
        if let Some(url) = line.split(' ').find(|word| word.starts_with("http")) {
            return (child, url.into());
        }
    }
}

pub struct Ethrex {
    pub engine: Engine,
    pub url: String,
    pub head: Block,
    pub process: Child,
    pub dir: TempDir,
}

impl Ethrex {
    pub async fn new(genesis: &Value) -> Ethrex {
        let dir = TempDir::new().unwrap();
        fs::write(dir.path().join("genesis.json"), genesis.to_string()).unwrap();
        Ethrex::open(dir).await
    }

    pub async fn open(dir: TempDir) -> Ethrex {
        Ethrex::logging_to(Stdio::inherit(), dir).await
    }

    pub async fn logging_to(log: Stdio, dir: TempDir) -> Ethrex {
        let args = "--genesis genesis.json --dir data --jwt-secret jwt.hex --listen 127.0.0.1:0".split(' ');
        // With this signal ignored, a limit on the size of its files fails writes as a full disk does.
        let shell = ["-c", r#"trap '' XFSZ; exec "$0" "$@""#, env!("CARGO_BIN_EXE_tidewater-ethrex")];
        let (process, url) = start(Command::new("sh").args(shell).args(args).current_dir(&dir).stderr(log)).await;
        let secret = JwtSecret::from_file(&dir.path().join("jwt.hex")).unwrap();
        let engine = Engine::new(url.parse().unwrap(), secret).unwrap();
        Ethrex { head: engine.block(BlockNumberOrTag::Latest).await.unwrap(), engine, url, process, dir }
    }

    /// Adds a block, and returns how many transactions ran.
    pub async fn execute(&mut self, offered: &[Bytes]) -> usize {
        let (block, ran) = self.engine.execute(&self.head, 0, Default::default(), offered, &[]).await.unwrap();
        self.engine.choose(ForkchoiceState::same_hash(block.hash)).await.unwrap();
        self.head = block;
        ran.len()
    }
}

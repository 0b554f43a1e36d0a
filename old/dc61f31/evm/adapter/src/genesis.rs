//! Ethereum genesis files, with Osaka's rules and system contracts.

use alloy_eips::{eip2935, eip4788, eip7002, eip7251};
use alloy_primitives::{Address, B256, U64, U256, address, utils::Unit};
use serde_json::{Map, Value, json};

/// The one that wallets call "localhost".
pub const CHAIN_ID: u64 = 1337;
/// Room for 95,000 transfers, which is more than fit in a block's 8 MiB.
pub const GAS_LIMIT: u64 = 2_000_000_000;
pub const ETHER_EACH: u64 = 10_000;

/// Hardhat's and anvil's, so everybody has these keys.
pub const MNEMONIC: &str = "test test test test test test test test test test test junk";
pub const ACCOUNTS: [Address; 10] = [
    address!("f39Fd6e51aad88F6F4ce6aB8827279cffFb92266"),
    address!("70997970C51812dc3A010C7d01b50e0d17dc79C8"),
    address!("3C44CdDdB6a900fa2b585dd299e03d12FA4293BC"),
    address!("90F79bf6EB2c4f870365E785982E1f101E93b906"),
    address!("15d34AAf54267DB7D7c367839AAf71A00a2C6A65"),
    address!("9965507D1a55bcC2695C58ba16FB37d819B0A4dc"),
    address!("976EA74026E726554dB657fA54763abd0C3a0aa9"),
    address!("14dC79964da2C08b23698B3D3cc7Ca32193d9955"),
    address!("23618e81E3f5cdF7f54C3d65f7FBc0aBf5B21E8f"),
    address!("a0Ee7A142d267C1f36714E4a8F75612F20a79720"),
];

pub fn with_funds(chain_id: u64, accounts: impl IntoIterator<Item = Address>) -> Value {
    let system = [
        (eip2935::HISTORY_STORAGE_ADDRESS, &eip2935::HISTORY_STORAGE_CODE),
        (eip4788::BEACON_ROOTS_ADDRESS, &eip4788::BEACON_ROOTS_CODE),
        (eip7002::WITHDRAWAL_REQUEST_PREDEPLOY_ADDRESS, &eip7002::WITHDRAWAL_REQUEST_PREDEPLOY_CODE),
        (eip7251::CONSOLIDATION_REQUEST_PREDEPLOY_ADDRESS, &eip7251::CONSOLIDATION_REQUEST_PREDEPLOY_CODE),
    ];
    let system = system.map(|(address, code)| (address, json!({ "balance": "0x0", "nonce": "0x1", "code": code })));
    let balance = U256::from(ETHER_EACH) * Unit::ETHER.wei();
    let funded = accounts.into_iter().map(|address| (address, json!({ "balance": balance })));
    let alloc = Map::from_iter(funded.chain(system).map(|(address, account)| (address.to_string(), account)));

    let mut config = json!({
        "chainId": chain_id,
        "terminalTotalDifficulty": 0,
        "terminalTotalDifficultyPassed": true,
        "depositContractAddress": Address::ZERO,
    });
    let by_block = "homestead eip150 eip155 eip158 byzantium constantinople petersburg istanbul berlin london";
    by_block.split(' ').for_each(|fork| config[format!("{fork}Block")] = json!(0));
    ["shanghai", "cancun", "prague", "osaka"].iter().for_each(|fork| config[format!("{fork}Time")] = json!(0));
    json!({
        "config": config,
        "alloc": alloc,
        "coinbase": Address::ZERO,
        "gasLimit": U64::from(GAS_LIMIT),
        "baseFeePerGas": Unit::GWEI.wei(),
        "difficulty": "0x0",
        "nonce": "0x0",
        "mixHash": B256::ZERO,
        "timestamp": "0x0",
    })
}

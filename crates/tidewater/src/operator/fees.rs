//! `tidewater fees`: the price, and what each gateway has brought, paid and earned.

use anyhow::{Context, Result};
use serde_json::json;
use tidewater_client::read_genesis;
use tidewater_inbox::{Query, Tab};
use tidewater_ledger_client::Client;

use super::withdraw::LedgerArgs;

pub async fn show(LedgerArgs { genesis, json }: LedgerArgs) -> Result<()> {
    let ledger = Client::new(read_genesis(&genesis)?);
    let read = async |query| ledger.query(query).await?.context("the ledger has not made its first block yet");
    let ((block, page), (_, registry)) = (read(Query::FEES).await?, read(Query::GATEWAYS).await?);
    let (height, purses) = (block.value.height, page.funds.iter().flat_map(|funds| &funds.purses));
    let rows = purses.filter(|purse| purse.gateway == purse.staker).map(|purse| {
        let gateway = registry.gateways.iter().find(|gateway| gateway.member.id == purse.gateway);
        let tab = page.tabs.iter().find(|tab| tab.gateway == purse.gateway).copied().unwrap_or_default();
        (purse, gateway.map_or("", |gateway| &gateway.member.name), tab)
    });
    if json {
        let gateways = Vec::from_iter(rows.map(|(purse, name, Tab { brought_bytes, paid, earned, debt, .. })| {
            json!({
                "id": purse.gateway, "name": name, "brought_bytes": brought_bytes,
                "paid": paid, "earned": earned, "debt": debt, "available": purse.available,
            })
        }));
        let (price, open_from) = page.funds.as_ref().map(|funds| (funds.price, funds.open_from)).unzip();
        show!("{}", json!({ "height": height, "price": price, "open_from": open_from, "gateways": gateways }))?;
        return Ok(());
    }
    let Some(funds) = &page.funds else { return Ok(show!("As of block {height}, the chain has no fees.")?) };
    show!("As of block {height}, a MiB costs {}. Slots from {} on are not charged yet.", funds.price, funds.open_from)?;
    show!(
        "{:>4} {:<20} {:>16} {:>14} {:>14} {:>14} {:>16}",
        "id",
        "name",
        "bytes",
        "paid",
        "earned",
        "debt",
        "available"
    )?;
    for (purse, name, Tab { brought_bytes, paid, earned, debt, .. }) in rows {
        let (id, name, available) = (purse.gateway, name.escape_debug().to_string(), purse.available);
        show!("{id:>4} {name:<20} {brought_bytes:>16} {paid:>14} {earned:>14} {debt:>14} {available:>16}")?;
    }
    Ok(())
}

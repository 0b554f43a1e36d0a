//! Whether a gateway can and will pay for its users' bytes. None of this is a fault, since it does its duties all the same.

use tidewater_inbox::Funds;
use tidewater_rules::{Fees, GatewayId};

use super::{Check, Finding, Patient};

pub fn judge(Patient { config, key, .. }: &Patient, id: GatewayId, stake: u64, fees: Fees, funds: &Funds) -> Finding {
    let buys_mib = Fees::bytes_for(funds.of(id), funds.price) >> 20;
    let held = format!("so all its users share {} bytes a second", fees.free_bytes_per_s);
    let pays_for_nobody = config.api.limits.trusted.is_empty()
        && config.admission.url.is_empty()
        && config.gateway.sponsored_bytes_per_s == 0;
    if funds.of(id) > stake {
        let (balance, genesis, node_key) = (funds.of(id), config.genesis.display(), config.key.display());
        Check::Fees
            .note(format!(
                "its node's key holds {balance}, which is over a stake, and a thief with that key can take it"
            ))
            .then(format!(
                "Move what fees do not need to a key on another machine: \
                 `tidewater transfer --genesis {genesis} --key {node_key} --to PUBLIC_KEY --amount {}`.",
                balance - stake / 10
            ))
    } else if buys_mib == 0 {
        Check::Fees
            .note(format!("it has no money for fees, {held}"))
            .then(format!("Give it some with `tidewater transfer --to {key}`."))
    } else if pays_for_nobody {
        Check::Fees
            .note(format!("it pays for nobody, {held}"))
            .then("To serve more, set admission.url, api.limits.trusted or gateway.sponsored_bytes_per_s.")
    } else {
        Check::Fees.ok(format!("its balance buys {buys_mib} MiB"))
    }
}

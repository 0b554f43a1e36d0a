//! Whether a gateway can and will pay for its users' bytes. Neither is a fault, since it does its duties all the same.

use tidewater_inbox::Funds;
use tidewater_rules::{Fees, GatewayId};

use super::{Check, Finding, Patient};

pub fn judge(Patient { config, key, .. }: &Patient, id: GatewayId, fees: Fees, funds: &Funds) -> Finding {
    let buys_mib = Fees::bytes_for(funds.of(id), funds.price) >> 20;
    let held = format!("so all its users share {} bytes a second", fees.free_bytes_per_s);
    let pays_for_nobody = config.api.limits.trusted.is_empty()
        && config.admission.url.is_empty()
        && config.gateway.sponsored_bytes_per_s == 0;
    if buys_mib == 0 {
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

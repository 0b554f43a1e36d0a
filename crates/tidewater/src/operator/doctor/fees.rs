//! Whether a gateway can and will pay for its users' bytes. Only a debt is a fault, since it does its duties all the same.

use tidewater_inbox::Funds;
use tidewater_rules::{Fees, GatewayId};

use super::{Check, Finding, Ledger, Patient};

pub fn examine(patient: &Patient, ledger: &Ledger) -> Option<Finding> {
    let (entry, terms) = (ledger.entry(&patient.key)?, ledger.schedule.newest_terms());
    if ledger.debt > 0 {
        return Some(Check::Fees.wrong(
            format!(
                "it owes {} in fees, which holds it to its free allowance, and can come out of its stake",
                ledger.debt
            ),
            format!("Give its key at least that much: {}.", patient.transfer_in(ledger.debt)),
        ));
    }
    Some(judge(patient, entry.member.id, terms.stake, terms.fees()?, ledger.funds.as_ref()?))
}

fn judge(patient @ Patient { config, .. }: &Patient, id: GatewayId, stake: u64, fees: Fees, funds: &Funds) -> Finding {
    let buys_mib = Fees::bytes_for(funds.of(id), funds.price) >> 20;
    let held = format!("so all its users share {} bytes a second", fees.free_bytes_per_s);
    let pays_for_nobody = config.api.limits.trusted.is_empty()
        && config.admission.url.is_empty()
        && config.gateway.sponsored_bytes_per_s == 0;
    if funds.of(id) > stake {
        let balance = funds.of(id);
        Check::Fees
            .note(format!(
                "its node's key holds {balance}, which is over a stake, and a thief with that key can take it"
            ))
            .then(format!(
                "Move what fees do not need to a key on another machine: {}.",
                patient.transfer_out(balance - Fees::usual_balance(stake))
            ))
    } else if buys_mib == 0 {
        Check::Fees
            .note(format!("it has no money for fees, {held}"))
            .then(format!("Give it some with {}.", patient.transfer_in(Fees::usual_balance(stake))))
    } else if pays_for_nobody {
        Check::Fees
            .note(format!("it pays for nobody, {held}"))
            .then("To serve more, set admission.url, api.limits.trusted or gateway.sponsored_bytes_per_s, and restart the node.")
    } else {
        Check::Fees.ok(format!("its balance buys {buys_mib} MiB"))
    }
}

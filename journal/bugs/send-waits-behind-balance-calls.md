# In a ledger outage `send` waited behind balance calls

**Found by** an independent test of the API's fixes, which a model ran. A limit that came with the API's guards caused it, and no release has it.

## How it showed

With the ledger down and 24 wallets behind one address, `send` failed after 16 s for a payment that was saved (`testing/cases/clients/send-fails-behind-balance-calls-in-a-ledger-outage`).

## Cause

`tw_epoch` and `tw_schedule` waited for one of the client's four places at the ledger, even to answer from memory. A client needs `tw_epoch` to verify a promise.
`tw_report`, which mostly needs no ledger, waited there too.

## Fix

The first two take a place only for an epoch that the node lacks. Reports have four places of their own.

## Cost

A client can have eight calls at the ledger, if four are reports. Calls that do need the ledger still queue, so in an outage many from one address learn of it late.

## Tests

`calls_that_need_no_ledger_pass_those_that_wait_for_it` in `crates/api/tests/api/hoarding.rs`, seen to fail without the fix. In the case `send` succeeds at once, and both calls take 0.01 s.

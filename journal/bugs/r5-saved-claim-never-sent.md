# After anyone's claim for a signed promise, no client sent the saved one

**Found by** a design review by reading, which a model did. An independent test of the recorded run, which a model ran, found the kept promise.

## How it showed

The fate of a saved promise was `claimed` or `paid` as soon as there was any record for its transaction and slot. Both clients stop claiming there,
so the holder got a hundredth even within the first window.

A promise that was kept also showed as `claimed` and then `paid`, if the same transaction had a losing promise in that slot.

## Cause

The fate looked at the record first, and not at what the record was for.

## Fix

Whether the promise was kept, or is still pending, is judged first. A record for a signed promise does not count for a saved one while a stake is open, so its fate
is `claimable`, and both clients send the claim with no change to their loops. Rust and TypeScript have the same rule, and the same vectors.

A gateway never went by the fate. It sends its saved claims until the ledger takes them.

## Cost

None in formats. A Rust client of an earlier release derives another fate than the node in these cases, and rejects the answer.

## Tests

The test of [the ledger's half](23-saved-promise-paid-as-signed.md), and `after_a_liars_claim` in `crates/api/tests/api/charges.rs`, whose fates are in
`vectors/charges.json` for TypeScript.
The first of those, and TypeScript's test of the vectors, failed when a signed record counted. The case `kept-promise-is-called-paid` is right, and so is its control.

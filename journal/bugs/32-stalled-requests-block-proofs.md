# Eight stalled requests kept all proofs out of the ledger

**Found by** two independent tests, which models ran: that of the guards, and that of the ledger.

## How it showed

A client with no key announced eight submissions of 8 MiB and sent none of their bytes. Every proof, claim and order got "it is busy", and a proven
liar was not slashed in 45 s (`testing/cases/overload/stalled-requests-block-slashing`, `testing/cases/overload/eight-stalled-submissions-block-proofs`).

## Cause

A submission took its announced length from one pool of 64 MiB before any of it had come, and kept it for 20 s. Nobody had a share of that pool.
The 64 places for large answers were held in the same way by clients that did not read, and a stranger's posting was checked with no limit at all.

## Fix

Charging bytes as they arrive is not enough, since 64 MiB are soon sent. Nor is a share for each address, since the staller can have the gateways' address.

- Bodies of up to 64 KiB have a room of their own, in which a newcomer always displaces the quietest.
- Larger bodies and answers displace only what has stalled for 2 s, or an address that holds far more. If they always displaced each other, a crowd of
  slow honest transfers would never finish one.
- Reads, postings, proofs, other small submissions and large ones each have a queue in which addresses take turns. Gateways and replicas have their own.
  Large submissions can hold two of the four threads that check signatures, and no more.

An upload's pieces take no room from these pools, so a slow upload is not timed by them.

## Cost

Requests may hold 96 MiB, where it was 64 MiB and uncounted heads. Strangers' submissions over 64 KiB are taken one at a time, and so are gateways'.
A client that shares its address with a staller who keeps all 64 MiB moving can still be refused a large submission.

## Tests

In `crates/ledger/tests/ledger/crowd.rs`: `stalled_submissions_keep_out_no_proof_even_from_their_own_address` and
`unread_pages_keep_out_no_query_and_no_other_reader`.

At first both passed on the old port too. They set up their stallers one after another, each waiting 2 s to be refused, so the first had timed out
before the last began. They set up all at once, and were then seen to fail on the old port.

Both cases pass with and without `--control`, and with 24 stalled connections in place of 8. The liar was slashed in 0.5 to 1.9 s.

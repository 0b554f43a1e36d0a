# Refused and invalid calls were free

**Found by** the independent test of the guards, which a model ran.

## How it showed

One address that ignored its limits had up to 760,000 calls answered a second. Another user's median wait went from under 10 ms to over 100 ms
on a loaded machine (`testing/cases/overload/refused-calls-delay-others`).

## Cause

Only the binary stream charged for refusals. Over HTTP and WebSockets a client over its rate was read, parsed and answered as fast as it could send.

## Fix

Every request, every 512 bytes that are parsed, every error and every ping spends from the rate that the stream uses. Nothing more of a client in debt is parsed until it has paid.
An error costs four, so a client gets about as many errors as it may make calls. The check comes again just before parsing, since all of a client's connections
could else pass it together. Errors are not charged to the read rate, which would keep a client that polls in debt for good.

The review also noted that one address could take all of a node's 64 calls to the ledger. An untrusted client has four at once. No test covers that.

## Cost

A client that is refused over 25,000 times a second waits for its answers.

## Test

`a_client_that_draws_errors_without_end_is_heard_slowly` in `crates/api/tests/api/hoarding.rs`, seen to fail on the old code. It asserts a least time, which load cannot break.

The case passes with and without `--control`. The heavy client had 38,000 calls answered a second for 0.3 cores, and three such had 114,000 for 0.6.
The other's median wait stayed at 4 ms, at a load of about 20.

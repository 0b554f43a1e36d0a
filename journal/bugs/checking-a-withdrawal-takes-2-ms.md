# Checking a withdrawal took 2 ms

**Found by** two models, which tested the money and the clients of 0.6.0 (N3.4).

## How it showed

One unit of money and 600 `withdraw` commands a second took a gateway with admission out of service. 150,000 small withdrawals held up every copy of the exchange for minutes.

## Cause

`isPayable` looked for a weak key by checking a signature that only weak keys accept. For every sound key that check fails, and a failure is checked again in plain JavaScript.

## The fix

It compares the key with the 14 encodings of the points of small order. The answers are the same, so no state's hash changes.

**Tests.** "the weak keys are those that take a signature which anyone can make" holds the list against the old check. Speed is shown only by the cases `small-withdrawals-stall-the-exchange-and-hold-up-all-others`,
`one-unit-of-tide-takes-a-gateway-with-admission-out-of-service` and `burst-of-withdrawals-takes-the-exchanges-gateway-out-of-service`.

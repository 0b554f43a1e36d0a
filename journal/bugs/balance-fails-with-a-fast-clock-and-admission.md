# `balance` fails with a fast clock on a chain with admission

**Found by** the tester `libraries`, a model, on 0.4.0.

**How it shows.** A TypeScript client with one gateway, and a clock that is 20 s fast, gets an error for every balance.

**Cause.** It checks its clock with an empty transaction from a new key, which no service admits.

**Open.** No fix was tried. The case is `balance-throws-with-a-fast-clock-on-a-chain-with-admission`.

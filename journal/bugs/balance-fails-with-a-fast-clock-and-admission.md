# `balance` failed with a fast clock on a chain with admission

**Found by** the tester `libraries`, a model, on 0.4.0.

**How it showed.** A TypeScript client with one gateway, and a clock that was 20 s fast, got an error for every balance. Without admission, it wrote an empty entry to the log each minute.

**Cause.** It checked its clock with an empty transaction from a new key, which no service admits.

**Fix.** It first asks two gateways of the signed schedule for the balance, and takes the newest answer, as a client of several nodes does. One would not do, since it may be the client's own node under another URL.

**Cost.** Two more calls for each balance, while the block looks old.

**What stays.** A client that cannot reach two gateways still sends the empty transaction, and with admission still fails. [By reads from one node](e33-old-evidence.md), a fast clock cannot be told from a replay.

**Tests.** "a client of one node with a fast clock asks two gateways, and writes nothing" in `ledger.test.ts`, and the case `balance-throws-with-a-fast-clock-on-a-chain-with-admission`.

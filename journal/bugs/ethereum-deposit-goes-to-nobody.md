# A deposit on an Ethereum chain was credited to nobody

**Found by** a model that read the manual's caveats.

**Cause.** The adapter ignored a message's amount. Its sender's key is no Ethereum account, and the ledger cannot refuse the deposit, since it knows nothing of engines.

**Fix.** From version 6 of the rules, a block credits it to the address or the transaction's signer in its payload. Any other deposit, and each from before that version, is held for its sender, who
asks for it with a message of no amount. No earlier block changes. An earlier adapter stops at rules that it does not know.

| Not chosen | Why |
| --- | --- |
| An address derived from the sender's key | Nobody could spend from it. |
| The chain's `coinbase` | It is zero by default. |
| Pay out what is held with the sender's next deposit | That may be somebody else's account. |
| Count what is held in balances of keyless accounts | Anybody could change those by paying into them. |

What is held follows from the log. The engine keeps a copy for the adapter. Without one, the adapter finds the blocks with messages by bisection, and reads their slots again.

**Tests.** `evm/test/carry.test.ts`, which fails with the rule turned off, and those in `carry/deposits.rs`, which cover the change of version.

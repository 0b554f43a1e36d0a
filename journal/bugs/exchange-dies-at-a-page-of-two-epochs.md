# The exchange died for good at a page that spanned two epochs

**Found by** a tester of withdrawals, a model, in the case `withdrawals-stay-right-while-nodes-fail` on a chain that 0.5.0 had founded. That release's exchange has the same line.

**How it showed.** After the ledger had been down for 12 s, the engines of all three attesters ended with "the epoch of slot 84 is not known". Started again on their
state, they ended at the same slot. No withdrawal was paid from then on.

**Cause.** The exchange asks the client's verifier for each block's rules, and took it that the feed had fetched that epoch. The feed fetched only what a page's evidence needs, which is the epoch of its
last fragment. So any page could end a copy that began in an epoch it had not seen: after a resume, while catching up, or after an outage. Copies that follow saved fragments one by one never met it.

**Fix.** The TypeScript feed fetches the epoch of each slot before it gives it, with its usual failover.

**Cost.** One call for each epoch that is read.

**Test.** "the verifier has the epoch of each slot that is given" in `clients/typescript/test/feed.test.ts`. It failed without the fix, and with it the dead copy went on from its state.

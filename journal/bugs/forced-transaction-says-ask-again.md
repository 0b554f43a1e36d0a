# A forced transaction's preconfirmation says "ask again" for ever

**Found by** the tester `gwei`, a model: `preconfirmation-of-a-forced-transaction-says-ask-again-for-ever`.

**Cause.** The adapter looked for it only among its block's entries, and took its absence for a rewind. A forced transaction is a message.

**Fix.** If a message carries it and no entry does, the answer is null.

**Test.** `a forced transaction has no preconfirmation` in `evm/test/carry.test.ts`.

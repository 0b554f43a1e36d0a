# Reads wait ten minutes on a hung engine

**Found by** the tester `t-eth`, a model: a lead from reading the code.

**Cause.** A call to the engine had only the time limit that is meant for blocks. `eth_syncing` waited too.

**Fix.** After 8 s, a read fails as soon as the head is withdrawn.
A filter's poll at first still waited, since its answer is given only once. So a wallet that gave up lost those logs. Now the poll goes on by itself, and its answer goes to the filter's next poll.

**Cost.** A slow read fails if the adapter stops being ready meanwhile.

**Test.** `its engine hangs` and `a poll that a hung engine holds up…`, which timed out before, in `evm/test/reads.test.ts`.

The tester `b-edge`, a model, then got up to 16 stale empty answers or errors after a hang. Only an old answer that has logs is passed on now. No test shows that.

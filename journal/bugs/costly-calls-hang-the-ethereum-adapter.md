# Costly calls hang the Ethereum adapter

**Found by** the testers "wallets" and "public", models.

**How it showed.** One request of 32 looping calls hung every read for over a minute, while `/readyz` gave 200. So did 3,000 calls whose caller had gone.

**Cause.** A call could have a block's gas. All reads shared 16 turns, in one queue with no deadline, and each was a detached task.

**Fix.** A call gets at most 50 million gas, as in geth, and an estimate stops narrowing after 2 s. Trials, large reads and quick reads have their own turns, and one request or socket gets half of each kind.
A read that gets no turn in 8 s fails with -32005. Reads end with their caller, but one that the engine has begun keeps its turn, since ethrex's machine cannot be interrupted.

**Cost.** A call that needs more gas now runs out of it. Many connections can still keep all turns for trials busy, which is for the proxy's rate limit.

**Tests.** The first two in `evm/test/limits.test.ts`, and `slow_calls_leave_turns_to_other_callers_and_to_quick_reads`.

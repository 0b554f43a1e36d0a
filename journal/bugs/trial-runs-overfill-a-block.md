# Trial runs overfill a block

**Found by** the tester `gwei`, a model, in the fix for declared gas: `adapter-overfills-a-block-when-a-trial-uses-less-gas`.

**How it showed.** A script deployed a contract and called it 20 times without waiting. All got hashes, and some never ran.

**Cause.** The adapter tried each call at the head, where the contract was not yet, and kept room only for what that used.

**Fix.** The trials are gone, since none tells what code uses in its place. A transaction takes room for all that it declares, unless its
recipient has no code, is no precompile, and can get no code from what the adapter has sent that is not yet final. Any transaction that may run
code with 53,000 gas may make a contract at an address with no nonce, and a delegation may give code to any address.

**Cost.** One read of the engine for each call that declares 53,000 gas or more. Part of the older bug is open again: calls of code that
declare far more than they use fill the room. So do such transfers to an address with no nonce, while a call of code, or another transfer that
was counted so, is not yet final. Those sends wait or are refused. Like the room itself, the rule knows only what this adapter has sent so far.

**Test.** `evm/ethrex/tests/room.rs`. Both tests of overfilling fail with the trials.

**Since changed.** [Trials are back](declared-gas-fills-the-adapter.md) for other calls than these.

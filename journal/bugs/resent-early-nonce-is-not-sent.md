# An early nonce that is sent again gets a hash, and is not sent

**Found by** the tester `gwei`, a model: `resent-early-nonce-gets-a-hash-and-is-not-sent`.

**How it showed.** A wallet sent a skipped early nonce again after 57 s, and the missing one 5 s later. The first got its hash, and never ran.

**Cause.** The pool knows such a transaction for a minute, but its entry waits only ten blocks. A repeat was answered from the old entry.

**Fix.** Until it is sent in its turn, each repeat makes a new waiting entry, and the pool knows the transaction until the last has had its minute.
Only starting the minute again would not have outlasted the adapter's death.

**Cost.** An entry for each repeat, within the adapter's 1 MiB for waiting ones. Beyond that, a repeat fails with -32002.

**Test.** `an early nonce that is sent again after its ten blocks waits anew` in `evm/test/carry.test.ts`.

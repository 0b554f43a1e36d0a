# The watchers' test passes, and now and then never ends

**Found** in a run of `scripts/test-evm` on a busy machine, which hung after its last check.

**Cause.** If a filter's poll is under way when its provider is destroyed, ethers subscribes to blocks again, and polls for ever.

**Fix.** The tests also pause the provider when they are done, which stops later subscriptions. No assertion has changed.

**Test.** None in CI. By hand, a destroyed provider that subscribes to blocks kept Node.js alive, and did not once it was paused.

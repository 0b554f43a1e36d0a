# An adapter with a slow clock gives a stale nonce

**Found by** a model, and listed as K53. [An earlier fix](../ethereum-pending-from-the-log.md) had left it.

**How it showed.** One adapter gave a hash. The next gave the same nonce as `pending`, or `null` for that hash.

**Cause.** A call waited for a fragment with a later time than the adapter's clock, which a slow clock passes at once.

**Fix.** It also asks a gateway how long the log is, and waits until it has read the last entry. That entry is proved, so a liar cannot make it wait for nothing. Calls share one question, at most each 25 ms.

| Option | Why not |
| --- | --- |
| Correct the clock by the fragments' times | A feed that is late looks just like a right clock |
| Ask only the gateway | One that is behind would then mislead every adapter |
| Ask all gateways, with proof | Three calls to each, and it waits for the slowest |

**Cost.** Up to 80 calls a second to a gateway. A hung one delays these answers by up to 1 s.

**Left.** A slow clock still misleads if that gateway is also behind, lying or silent, and a busy machine is enough for that. The test's first form asked at once, and failed in a loaded CI run.
Beside eight busy loops on four cores, 4 of 80 such calls gave `null`, and none of 80 that first waited for all gateways to have the entry. Only the witnesses know of a saved entry first, so a full fix would have to ask enough of them.

**Test.** "an adapter whose clock is slow…" in `evm/test/nonces.test.ts`, with a clock 5 s slow and a feed 0.5 s late. It now waits for the gateways, so it shows only the part that is fixed. It fails without the fix.

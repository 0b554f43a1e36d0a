# Bug 52: the TypeScript subscription hung when a node stalled in mid-answer

**Found by** the independent test of the clients, which a model ran.

**How it showed.** The line to a node died after the answer's head. No entry, no error and no failover came, and the `signal` did not end it.

**Cause.** The client left the abort to `fetch`. With `redirect: "error"`, Node.js 20 loses the link from the signal to the body at a garbage
collection.

**Fix.** Each wait for the head or for a chunk rejects by itself, at the signal or after 5 s of silence, and the body is cancelled. This hid
[bug 53](53-slow-line.md), which is mended with it.

**Cost.** A timer for each chunk.

**Test.** "a node that stalls is left, also after a garbage collection", in `subscription.test.ts`. I saw it fail before the fix.

**Case.** `testing/cases/reading/subscribe-hangs-when-a-node-stalls-mid-answer` passes, with and without `--control`.

# A TypeScript call with a short timeout never left a silent node

**Found by** an independent test of the clients' fixes, which a model ran. [Sharing the timeout among a call's steps](calls-outlast-their-timeouts.md) caused it.

**How it showed.** With the first of eight gateways paused and `timeoutMs: 2000`, every `send` of one client failed (`testing/cases/clients/typescript-send-never-leaves-a-silent-gateway`).

**Cause.** A node had a second of silence before the next was asked, and only then went to the back of the line. Each of a signing's two steps had a second at most, so it ended first.
Any step with so little time did the same, and so did a `wait` of up to 6 s.

**Fix.** A node's turn is at most half of the step's time. One whose turn was cut short goes to the back unless it gives the answer. So does the first node if an outer time limit,
such as that of `claim`, ends its turn. The time for an upload is no longer rounded up to whole turns.

I rejected two ideas on paper. Moving back whichever node has the turn when time ends can hit a sound one that was only just asked, and put the silent one first again.
Moving a node back as soon as its short turn ends would trade a distant node that answers for a silent one.

**Cost.** A call with little time asks a second node sooner.

**Left.** A step with little time gets past one silent node, so several in a row can fail several calls. `outcome`, `lookup` and the Rust client [needed another fix](short-calls-stay-with-silent-nodes.md).
A signing still needs a node that answers within half of its timeout.

**Test.** "a call with little time leaves a silent node, and keeps a slow one that answers", on a mock clock. Without the fix it fails for `sign`, `status`, `wait`, `claim` and a large `submit`.

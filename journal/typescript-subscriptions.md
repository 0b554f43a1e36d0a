# Reading the saved log from TypeScript

## The problem

A reader at the saved level has to notice when a lying leader's fragment is replaced, on whichever node it reads from next, and
without trusting that node. Hashes alone do not settle it. Pages leave out the empty fragments between them, and receipts never
cover an earlier slot, so the first fragment of a page often does not `follow` the last one delivered. A node can then serve the
losing branch up to such a seam and the winning branch after it, every page verifying, and leave out the `rewind` notice.

## Long polls or a WebSocket

Both ran side by side, each in its own process, against one follower of an 8-gateway devnet, with one transaction about every
55 ms (150 samples, one run, a shared 32-core machine at load 40 to 70). Times are from before signing until verified by the reader.

| Reader | p50 | p99 | CPU |
| --- | --: | --: | --: |
| WebSocket, pages verified, seams not checked | 44.1 ms | 52.7 ms | 3.8 s |
| long polls, with the checks below | 51.1 ms | 63.5 ms | 5.9 s |

The WebSocket reader was a few lines written for this measurement and was never committed. It is 7 ms ahead, but it believes the
node about rewinds, so some of its lead is work left out. Long polls won for other reasons. Node.js 20 has no WebSocket without a flag
or a dependency. And with polls, moving to another node is the same code as the next read, so it cannot be the rare path.

## How a rewind is found

`trail.ts` keeps the fragments that are delivered and not final, and marks each seam.

1. Before it crosses a seam, the reader asks for the promise of its last fragment. An honest node on another branch shows itself here,
   so the application never sees the two branches mixed.
2. About once a second it asks for the *final* promise of the fragment before each seam, and of the last one below the final length.
   That catches a node that spliced, and a winner too short to give a next page.
3. After a mismatch, a binary search finds the first fragment that lost, and the next page must be final.

Only final evidence takes anything back. The API's rule, which also believes receipts at a higher position, would report a rewind
up to a second sooner. Waiting removes the question of which of two nodes is on the losing branch, and a rewind is never undone.

## Wrong guesses

- Reading again from the last entry, so that one page spans the seam, looked like a proof with no extra call. It fails at every
  handoff, where no page backed by receipts can span two slots.
- Moving on only from nodes with nothing new was not enough. A node that keeps delivering and reports no finality was never
  audited. It now loses its turn after 5 s.
- The test for that still failed: the audit's timer kept falling due while the hiding node had its turn. A change of node now
  starts an audit at once.

## What was tried against real liars

Three runs of `tidewater-lab cluster` with equivocating leaders, with four subscriptions each, ended with logs equal to the settled
one. None of them produced a rewind, so rewinds are tested only against mock nodes. Two runs broke signed promises. In the one
with a 16 s claim window, the claims came about when it should have closed, and ended as `lost`. In the one with 40 s, one was
claimed by `Client.claim` and one from the live page, and both were paid.

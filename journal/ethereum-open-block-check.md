# The open Ethereum block, checked by someone who did not build it

A model tried [the open block](ethereum-open-block.md) on the node of ac2688e1. All ran on four cores that others shared, at a load of 90 to 400, with a barely optimised adapter and engine. So times here are no measurements.

It found [a used nonce with a hash](bugs/a-used-nonce-gets-a-hash-from-another-adapter.md), [a cheaper rival with a hash](bugs/a-cheaper-rival-of-an-early-nonce-gets-a-hash.md), and
[too short a hold for ethers](bugs/ethers-nonce-is-held-too-briefly.md). All three are fixed.

## By the manual

Five stock clients ran at once: viem over HTTP and WebSocket, and ethers over HTTP, over WebSocket and with no batching. Each deployed a token, approved and spent ten times back to back, and heard its ten events once and in order.

Viem's `simulateContract` straight after an approval's hash reverted in one try of two. It reads at `latest`, which has what has a receipt, and not all that has a hash. The manual promises no more.

## The record

`evm/test/record.ts` has three adapters: a calm one, one whose feed is held for up to 7 s at a time, and one that is shown false branches. Eight accounts call one contract, and eighteen race rivals with one nonce through the first two.
Two leaders, an engine and an adapter are killed, and an engine replays from an empty folder. Two runs came before the fixes and two after, one of each with a flood.

| Promise | Checks before | After | Broken |
| --- | --- | --- | --- |
| A receipt is that of the settled chain, where no rewind was shown | 446 | 522 | 0 |
| `pending` and `latest` have a receipt's effect | 442 | 518 | 0 |
| All adapters give the next nonce | 437 | 516 | 0 |
| All adapters know a hash | 440 | 520 | 0 |
| A call at `latest` is of a closed block, and the block `latest` stays | 1,055 | 788 | 0 |
| One hash for a nonce | 646 | 572 | 0 |
| A subscriber has the chain's logs with no gap, or is cut off | 168 | 167 | 0 |
| A removal undoes the last log | 2,765 | 4,267 | 0 |
| A socket that does not read is closed | 2 | 2 | 0 |
| All engines agree | 6 | 6 | 0 |

**The record missed the used nonce in both runs before the fix.** Reading the code found it, and a race that was timed for it showed it every time. So its count of rivals proves little alone.
The old overtaking of an early nonce was raced in the same way after the fixes, with the feed held for 1 to 5 s. In six tries of six only the early one got a hash, and it ran.

The false branches made 207 rewinds, which changed 24 of that adapter's 259 receipts. Its subscribers ended with the true logs. Whether each of those 24 had its own `removed` was not checked.
A transfer with no log that is undone within the open block is told to nobody, since no subscription speaks of it.

The flood was 600 funded nonces past a gap, sent straight to the gateways again each second, with no admission. The first 15 s then had 49 and 47 receipts, against 139 and 169. No answer was wrong.
The flood's signer shared a thread with the wallets, so that does not say what it costs an adapter.

Not tried: a flood through admission, over 84 sockets, an exchange, and methods other than sends, receipts, transactions, nonces, storage, calls, blocks and logs during faults.

## Three choices, as a user sees them

| Choice | Seen | Verdict |
| --- | --- | --- |
| Zero as `blockHash` | Waits for three confirmations ended rightly and with a true hash, in all five clients. Ethers' `receipt.getBlock()` throws "TODO", and viem finds no block by that hash. | Keep. It fails loudly, and the number works. The manual now names the call. |
| `latest` waits | A busy contract took 1.3 s at the median. The longest waits, up to 8.6 s, came in runs that also held feeds and killed leaders. | Keep, since no answer was wrong. It is the cost that users will notice first: every `balanceOf` after a transfer pays it. |
| Telling ethers by its fields | It works on all three providers. A proxy that writes calls anew would hide it, and a quick second send would then fail with `nonce too low`. | Fragile, but it fails with an error, and a test now pins it. Holding everyone's nonce would slow viem fivefold. Holding the receipt needs no detection, but fails across adapters. |

## Changed tests

None needs restoring.

- `faults.test.ts` has the same checks, load and timing. Only the names of three private calls and the place of a helper differ.
- `kept.test.ts` and `reads.test.ts` wait for the closed block that a receipt used to imply.
- `tests/room.rs` pinned trials that are gone. A transaction now holds all that it declares until it has run, so what those tests feared cannot happen, and `room.rs` has a unit test for it.
- The two halves of the overtaking test each assume the other's result. The race above joined them on real programs.

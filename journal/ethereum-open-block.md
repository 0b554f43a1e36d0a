# Ethereum receipts from an open block

A transaction was saved in 28 ms, and its receipt came when the slot closed: after 1,020 ms at the median, and after 4 s for stock viem and ethers, which then poll.
An estimate could not see an `approve` that had just got its hash. The engine now executes each fragment as it comes (dc270dc8).

The floor is the saving, half of the relay's 18 ms period, and a call to the engine: about 20 ms. The next block also waits for the last one's roots, which take some 40 ms at 2,000 transfers.

## What is not known until a slot ends

The plan was that blocks stay exactly as they are. But the header holds the closing cursor, and a transaction can read two parts of that.

- The beacon root is the hash of the slot's last fragment.
- `prevrandao` is the last fragment before the slot, which is known. But after a takeover the closing cursor lies in the next slot, and there it is this slot's last fragment.

| Option | Verdict |
| --- | --- |
| Execute again at the close, and call a difference a rewind | A killed leader would change a receipt |
| Stop showing the block at the first transaction that reads either | Exact, but ethrex has no hook for an opcode. A scan of the code would have to stop at every factory. And one cheap call in each slot would deny early receipts to all. |
| Run each transaction with two values | They can agree by chance |
| **From version 7, nothing that a transaction can read depends on the end** | Built. A slot that is taken over ends at its own last fragment, and the beacon root is stored after the transactions. |

Any other block has the hash that it would have had, and ethrex's stock validator accepts it. Older blocks are built as before, and show nothing early.
`blocks-keep-their-hashes-when-version-7-is-adopted` ran the adapter and engine of cfc83538 beside the new ones, and upgraded their folder.

## What a receipt may say

Base gives the open block's number and a hash of zeros ([its wording](https://github.com/base/base/pull/100)), and [others go by that number](https://github.com/ithacaxyz/relay/pull/1007). Ethers throws on a `null` there.
A made-up hash that leads to the block would have `eth_getBlockByHash` answer with another hash. So it is zero, and `getBlock()` fails on such a receipt, even after the close.

## What `latest` means

Programs read at `latest` right after a receipt. They also take the state at `latest` for that of the block `latest`.

| `latest` is | Verdict |
| --- | --- |
| The last closed block, as with Flashblocks | Not built. A contract that has a receipt would have no code, and the tests of stock wallets read just so. |
| The open block (dc270dc8) | My first choice. The fault test saw a balance, fetched the blocks up to `latest`, and missed payments. An exchange would too. |
| **The last closed block, but a read waits for the close if the open block changes its answer** (eabe9741) | Both hold. Such a read runs twice, and one of a busy contract takes a second on average. `pending` does not wait. |

The block `latest` itself cannot wait, since viem reads it for each send.

An estimate must fit the open block and the next, since a block's first call of a contract often costs more. So it is made for both.

## Ethers caches a nonce

Ethers keeps the answer to a pending nonce for 250 ms. At eabe9741 a stock wallet got its receipt sooner than that, signed the same nonce again, and failed. No server can give it both a receipt in 200 ms and a next send that works.

| Option | Verdict |
| --- | --- |
| Tell users to turn the cache off | Programs that worked would fail |
| Hold the receipt until 250 ms after the nonce | About 100 ms quicker, but another adapter does not know when that was |
| **Hold the nonce for 230 ms** (57e35eb5) | Needs no state, and also mends sends that do not wait for a receipt. It tells ethers by the order of its fields, so that viem does not pay. |

## What went

The adapter used to guess a call's gas by trials at the head, and had rules for code that might not exist yet. Now a transaction holds room for all that it declares until it has run, some tens of milliseconds later.
The backlog's guess of nonces stays: an account's next send must not wait for the last to be read back.

The engine also executed each block twice, to build it and to validate it. The next block would have waited for that, so it now stores what it has built. At a start it builds the last 128 blocks again, and compares their hashes.

## Figures

All ran on four cores, with a devnet of twelve nodes and the load on the same four. The machine's load was 40 to 180, and other work took up to 43% of those cores.

| `cargo bench --bench transfers -- 150000 24000`, in turn | Engine alone | Through the adapter |
| --- | --- | --- |
| Before (cfc83538) | 9,360, 8,520, 7,950 | 6,850, 4,100, 6,420 |
| Open block (a291f865) | 11,280, 13,110, 13,630 | 6,860, 5,060, 6,910 |

So the rate has not fallen, and the engine is no longer what limits it here. One earlier pair gave 5,890 and 5,400. That build (62d5af16) read most accounts twice, which a291f865 ended; the noise hides what that gained.

| `evm/test/latency.ts`, medians of five runs of 15 sends | From the call | From the hash |
| --- | --- | --- |
| Stock viem | 45 to 79 ms | 3 to 5 ms |
| Stock ethers | 351 to 375 ms | 14 to 15 ms |

| `eth_sendRawTransactionSync` at 1,000 a second | Median, ms | p99, ms |
| --- | --- | --- |
| 57e35eb5 | 52, 54 | 250, 326 |
| With our own fork choice and batched reads of receipts (9c79efca and later) | 69, 22, 27, 48, 65, 61, 39, 140 | 359, 156, 159, 199, 327, 259, 158, 582 |
| Only the hash, before and after | 13; 59 | 39; 281 |

**The aim of a p99 of 100 ms is not met here.** The cores were 83 to 99% busy, half of that with the devnet, and the hash alone had a p99 of 281 ms when others shared them. In the calmest stretch, seven seconds had longest waits of 30 to 98 ms.
No run on idle cores has been made. Of our own, two things stand in the way:

- The close took 33 to 44 ms in that stretch, and up to 140 under contention. I take most of it to be the state trie, on one thread. Its nodes could be loaded while the block is open.
- Letting go of a final block's transactions holds the driver for 15 to 30 ms.

## Loading the trie while the block is open

Timers in the close showed the state trie at 55 to 71 of its 61 to 76 ms, with 2,000 transfers. Ethrex walks to each account twice, and decodes every node on the way both times.
The engine now loads those paths after each fragment (860b77ce). The nodes keep their hashes, so ethrex's own update runs on them as before, and the blocks' hashes are the same. Contracts' storage is not loaded yet.

| The close of 2,000 transfers to new accounts, engine alone, in turn, ms | Before | After |
| --- | --- | --- |
| 500 accounts in the genesis | 30 to 47 | 28 to 40 |
| 200,000 accounts | 93 to 154 | 36 to 49 |

Each cell has twelve blocks of three runs. RocksDB was not optimised, which flatters the second row.
I had expected most of the first row to go. A profile of a whole devnet showed about 15 ms of processor time in a close that took 60: I take the rest to be the wait for a core.

| At 1,000 a second, on a devnet with admission | Median, ms | p99, ms | The four cores were busy |
| --- | --- | --- | --- |
| Before, not in turn with the others | 40, 32 | 213, 123 | 86, 89% |
| After | 40, 63, 36, 39 | 176, 291, 137, 198 | 89, 88, 86, 89% |

**So the p99 of 100 ms is still missed,** and with so small a state the change does not show in it. The nodes took 1.8 of those cores, the adapter 0.7, the engine 0.5 and the load 0.5. The longest waits come at each close.
Two runs of `transfers -- 96000 24000` gave 5,450 and 7,030 a second through the adapter, which is 52 and 70% of the engine alone. The cores were 94% busy in the first.

Once, on a machine with a load of about 170, the engine of `reads.test.ts` was ended by a signal just after it had been paused. The kernel logged no fault, and the engine's log was lost.
One more run, and 62 pauses under load, did not show it again.

It came again in a later run of 900 short pauses and nine long ones under load. The signal was SIGHUP, at the moment when the shell that had started the run in the background ended, while the engine was paused.
A paused `sleep` gets the same when its job loses its shell, and not otherwise. So that is no fault of the engine. That the first sighting had this cause is likely, and not shown. The tests now print the signal and the log.

## Why ethers is still told by its fields

| Option | Verdict |
| --- | --- |
| Hold every pending nonce | Viem and all other libraries would pay 250 ms. |
| Hold each send that shares a batch with `eth_blockNumber`, as ethers' do | Another guess, and it would slow a `NonceManager` too. |
| Hold nothing | A stock wallet's second send fails. |

A stock wallet's sends cannot be less than 250 ms apart whatever the server does, so 200 ms is out of reach. Two tests that are expected to fail keep both limits in view.

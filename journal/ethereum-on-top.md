# Ethereum on top

A trial had put viem's transfers through Tidewater into real engines, and found four obstacles. Each transfer needs a wrapper from a relayer. Bursts were
reordered, which under Ethereum's nonces would have failed 392 of 600. One invalid transaction aborts `testing_buildBlockV1`. And ethrex served only a block's first receipt.
The adapter and its engine are 7425d2e0.

All times here are from four cores of a machine whose load was between 30 and 180. The same run of the engine alone gave from 5,900 to 9,600 a second, so a ratio is good to perhaps 15 points.

## Who skips invalid transactions

Only the last was built here.

| Option | Verdict |
| --- | --- |
| Bisect with the stock call | The trial needed 100 builds and 2.1 s to find ten among 1,000. Junk is free, so that is an outage on demand. |
| The adapter predicts validity from the parent's nonces and balances | It works with any engine, and was the first plan. But it must count gas as declared, so 120 transfers that declare 2^24 and pay for 21,000 fill a block of two billion. With EIP-7702 others can change an account within a block. And one case that the engine judges otherwise stops the chain for good. |
| **The engine skips, as it executes** | Exact, in one pass. The host has its own `testing_buildBlockV1`, made of ethrex's public steps. |

Skipping 1,000, 10,000 and 100,000 unfunded transfers took 35, 27 and 23 µs each on four cores. Ethrex's stock `engine_newPayloadV4` then validates each block.
The price is that another engine needs the same few lines. Reth has an option to skip, but its manual says that it also drops the sender's later transactions, which is another rule.

The builder checks less than the validator: not the chain id, the gas that is left, or the block's size. Each would have made a block that its own engine rejects.
It also adds a tip to the base fee in 64 bits, so the rule caps fees at 2^63.

## No store in the adapter

A file of cursors beside the engine's database can be ahead of it or behind it after a crash. A cursor is 93 bytes, and the Engine API leaves its caller 96: `extraData`,
`parentBeaconBlockRoot` and `prevRandao`. So the cursor is in the header, every failure has the same cure, and a block's hash commits to the log. The same field finds a hash's preconfirmation
with no index, at the cost of reading one slot.

Rewinds could use that cure too, and need no undo data. But a node that shows a lost branch would show it again at each restart, so the driver keeps its feed, and the payloads of blocks that are not final.

The fault test's first run found a pending nonce 15 too low, just after an adapter's restart. The adapter had called itself ready once it had executed the slot in which its own node's log ended.
That is wrong twice: a follower trails the gateways, and a branch that loses can close a slot early. It now asks the gateways too, and waits until that block is final. Which of the two struck is not known.

## One entry for each transaction

Packing many into one entry would save the 125-byte wrapper and a signature, which is about a tenth of the adapter's time. But a wallet's proof would then carry strangers' transactions, and one refusal
would fail them all. Each account has its own ordered sender for the same reason.

## A nonce that comes early

The first plan held such a call until its turn, so that a hash always meant saved. In one of four runs under heavy load, a burst of 50 from ethers failed: nonce 36 waited 8 s for nonce 2.
Ethers batches all its calls, so the gas estimate for nonce 2 can be in the very batch that is held. An answer cannot come in parts, and an error fails the burst.

So for a while such a send got its hash after a second, as from any Ethereum node, and waited on in memory. That was a wrong answer: a wallet could not tell that hash from a saved one.
Since e452d984 it fails like any other. The deadlock needs one transaction's reads to overtake another's, so cee40005 tried answering a wallet's reads in the order of their ids.

Both builds ran side by side on four cores, beside two simulations. Half the bursts went through a proxy that delays each request and answer by up to 20 ms.

| Bursts from ethers that failed, of 10 | In any order (e452d984), kept | In order (cee40005) |
| --- | --: | --: |
| Default settings, 500 at once | 0 | 0 |
| Default settings, 200 sends 3 ms apart | 1 | 1 |
| No cache, 50 at once | 0 | 0 |
| No cache, 200 at once | 3 | 1 |
| No cache, 200 sends 3 ms apart | 7 | 6 |
| `batchMaxCount: 1`, 200 at once | 0 | 0 |

With nothing else of ours on those cores and no proxy, none of 30 failed in any order. The ordering was removed. Presumably requests and answers also pass each other on their connections, where a server has no say.

| Not built | Why |
| --- | --- |
| Fail the call, but send the transaction later | The rest of the burst would pass, but a wallet that then signs anew pays twice |
| Put it in the log out of turn, and again in turn | The hash would be saved, at a position where it is sure to be skipped |
| The same, with a rule that carries it into later blocks | The only cure for every wallet. It changes what a block is, and a resuming adapter must read earlier slots again. |

## Ethrex

Version 24 was the newest. The defect in receipts is in its memory store alone, which filters by a prefix where RocksDB seeks to it. The disk store has all receipts, also after a kill, so the host uses only that.

Its crates leave recovery to the program: the host executes the last 128 blocks again, and lowers a `safe` that reached the disk before its block.
Each receipt cost as much as all before it in its block, 52 ms on average among 20,000. Making a new block's receipts once (34bfba44) took 200 of them from 10.5 s to 0.4 s. Older blocks still cost the full price.

## Rate

The aim was 80% of the engine alone, which gets its best of several block sizes, and blocks back to back. Each row is one run of 300,000 transfers among 10,000 accounts.

| Variant | Engine alone | Through the adapter | Share |
| --- | --: | --: | --: |
| All on the same four cores (7425d2e0) | 16,700 | 5,300 | 32% |
| The engine on a core of its own (a5e2fdbe) | 8,100 | 7,500 | 92% |
| The same, with `GAS_LIMIT` set to 462 million | 9,600 | 5,100 | 53% |
| That, with room freed when a slot closes (18eb959e) | 6,300 | 4,500 | 72% |
| Two billion again, with three reads of accounts at a time (34bfba44) | 6,400 | 4,900 | 77% |
| One call for an account in place of two (dfbf8078) | 7,100 | 5,800 | 81% |
| The same again (29ba9ba3) | 7,300 | 5,300 | 72% |

The first row measures the machine: the adapter, the engine and the devnet each took about a third of it. Half of the adapter's third is recovering senders.

The 92% hid a ceiling. The pool takes one block's worth, so that it never overfills a slot, and it held that room until a block was final, two or three slots later.
An engine three times as fast would have starved. The small gas limit shows that with a slow one: blocks were full and empty by turns, and the engine's core was 62% busy. With the room freed early it was 95% busy.
The differences among the other rows are within the noise, so the aim is not shown. No run on a quiet machine, or with a fast engine, has been made.

The room counts declared gas, so a funded sender can take much of one adapter's room cheaply. Others then wait in turn and are not skipped, which seemed the lesser harm.

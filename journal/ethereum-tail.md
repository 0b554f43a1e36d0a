# Where an Ethereum receipt's tail comes from

The aim is a p99 of 100 ms for `eth_sendRawTransactionSync` at 1,000 transfers a second. **It is still missed on four cores.**

All runs had the devnet, the adapter, the engine and the load on four virtual cores of a 2.8 GHz Xeon with IFMA. The machine was shared, with a load of 250 to 700. RocksDB was built with `-O1`.
The load was that of `evm/test/latency.ts`, signed once, for 20 s. Its waits were sorted by when in the slot each call was due, and timers were put into the close.

## Two causes

**The cores are full.** The nodes take 1.3 to 1.7 of them, the adapter 0.6 to 0.8, the engine 0.5 and the load 0.4. So the median is 75 to 100 ms even in the middle of a slot, and the hash alone had a p99 of 157 ms.

**The close adds about 100 ms** to the calls that come just before it, and that fades within 250 ms.

| Holds the driver, with 2,000 transfers in a block | Median, ms |
| --- | --: |
| The three roots | 70 to 90 |
| The rest of the close, and choosing the head | 35 to 60 |
| The next block's first transactions, which have piled up | 45 to 65 |
| Letting go of a final block, half a second later | 20 to 30 |

I guessed that the roots mostly wait for a core. But with a core to itself the engine still took 68 ms for them, and the p99 was 246. With the nodes on two cores of their own it was 270.
A profile gave ethrex's update of the state trie about 30 ms a block.

## What was tried

| Variant, three rounds in turn | Median, ms | p99, ms | Letting go, ms |
| --- | --- | --- | --- |
| 97d5cb50 | 80, 129, 81 | 395, 384, 303 | 41, 43, 28 |
| The node's allocator in both programs (8dd2239b
b7f499e0) | 79, 100, 74 | 415, 316, 295 | 18, 31, 20 |
| Also no other threads for under 64 transactions (b6e555ca), reverted | 95, 88, 88 | 301, 256, 308 | 26, 25, 26 |

Neither shows in the p99 beyond the noise. The allocator stays, since glibc's was an eighth of both programs' profile.

| Not built | Why |
| --- | --- |
| Update and hash the state trie while the block is open | It needs our own copy of ethrex's update, on which every block's hash depends |
| Open the next block before the last has its hash | A contract can read that hash |
| Have the engine believe the adapter's senders | It saves a quarter of the engine's time, but any difference between two libraries' recovery would become a fork |

A last run of `latency.ts` itself, with other work on its cores, had a median of 79 ms and a p99 of 839.

## The rate

| `cargo bench --bench transfers -- 96000 24000`, in turn | Engine alone, on one core | Through the adapter |
| --- | --- | --- |
| 97d5cb50 | 7,660, 8,420 | 3,490, 2,290 |
| With the allocator | 7,890, 8,060 | 2,220, 4,310 |

A run before those, with the allocator, gave 9,470 and 4,830. Other work shared the cores, and the noise would hide a change of a third. All are under the 5,400 to 7,000 of earlier runs, with the old programs too.

## Ethers

One send and its receipt took 390 ms on the busy machine:

| Part | ms |
| --- | --: |
| The adapter holds the nonce | 250 |
| Ethers' own time. It makes seven requests in a row, and waits 10 ms before each to batch it. | 110 |
| The adapter's other answers, the saving included | 30 |

The aim of 200 ms does not say from when. From the hash it took 15 ms at the median, against 386 from the call. Viem took 5 and 79. From the call it cannot be met together with a second send that works, since [ethers reuses its nonce for 250 ms](ethereum-open-block.md#ethers-caches-a-nonce).

## A slow clock

A slow clock lets the `pending` nonce miss what another adapter has just saved. The adapter could take the time from the last fragment instead. That would not see a feed that lags steadily.
And a leader may stamp its slot's end at once, so any leader could hold everyone's nonces for 2 s. It was not built: today's fault needs a wrong clock, which has an alert, and the send that follows is refused.

# A second reading of the checks that changed with the defaults and the Ethereum backlog

A model that wrote none of these changes read each diff, and asked whether the check is as strict as it was. Three were not, and are mended.

| Change | Verdict |
| --- | --- |
| 37e7f034: a restarted adapter must know a transaction, where `kept.test.ts` asserted `null` | Right. The old check pinned the bug. |
| 37e7f034: in `carry.test.ts`, the stopped adapter restarts one check later | **Weaker.** The other adapter's resending now passes "…sent again after its ten blocks waits anew", even if the repeated send does nothing. It now also asserts that the preconfirmation's index rises. |
| 37e7f034: the queue's unit tests moved to the backlog's | Seven of eight have an equal. The test of waking has none, but `faults.test.ts` sends five nonces at once. Two tests of the old pool pinned private retries, which are rightly gone. |
| 37e7f034: no unit test of keeping a transaction while earlier nonces run | **Weaker.** The case that remains has 150 calls, and with `RENEWAL_BLOCKS` raised to 120, which turns renewal off, 153 of 330 still ran. The new case `later-nonces-of-one-wallet-wait-for-over-60-blocks` fails on that build, and passes on the real one. It takes six minutes, so CI still has no test of renewal. |
| a6899df7, 1715e2b9, 6c141fb3: `--no-owner` in set-ups | As strict. Those gateways had no owner before, and no assertion changed. `founders.rs` covers the new default. |
| 9cb79c2b: two tests of the balance's probe are deleted | **Weaker.** They were also the only ones in which a client's one node replays the past. A new test has the gateways show a later block with another balance, and expects that. |
| 9cb79c2b: a case allows no entry, where it allowed one | Stricter |
| 986be66a, b0784e3f: tests, cases, the recorder and the lab trust loopback explicitly | As strict, since that was the default. The new default has only a unit test, `scripts/test-deploy` and one case. |
| 986be66a: `scripts/test-deploy` narrows `set_real_ip_from` | Needed, since its users are on loopback. But so it never runs the shipped line, which hid [a way round the limits](bugs/a-tcp-forwarder-lets-users-claim-addresses.md). |

## What we then tried on the real programs

The finds are [two hashes for one early nonce](bugs/two-early-nonces-both-get-a-hash.md), [a nonce held by junk](bugs/a-marked-entry-that-cannot-run-holds-a-nonce.md) and the forwarder. These held:

| Trial | Result |
| --- | --- |
| After both fixes: 30 wallets on two adapters, two thirds of them racing nonces. Two leaders, both adapters and an engine are killed, and a follower is paused for 13 s. | Of 2,203 sends, 1,689 got a hash, and all of those ran. No pending nonce was stale, and nothing ran after a `null` or a refusal. |
| The missing nonce comes 30 to 93 blocks after an early one. One adapter restarts at 71. | It runs up to 60, is pending from 61, and is `null` after 90, on both. At 61 the pending nonce still counted it for a moment. |
| The sender's adapter is paused for 91 blocks | It does not revive the dropped transaction, though its first answer calls that pending. |
| A transaction is dropped for lack of funds, the account is refilled, and an engine and its adapter restart, below and above block 128 | It stays dropped. |
| 230 payments in turn through a calm adapter and one that is rewound in every second slot | No stale nonce, and no `null` |
| An adapter's feed is held for 3 s, and for 18 s | Late and right, and then -32002 |
| Its clock is off by -50, -5, +3 and +12 s | We saw no stale answer with a slow one, on a feed with no lag. +3 s delays each pending nonce by 3 s. At +12 s those fail, while `/readyz` passes. |
| 28,000 logs in seven blocks | The range that the error names works. A filter, and an ethers listener, get each log once. |
| viem's estimates for contracts that write by time, by number and by block hash | All 40 calls succeeded. |
| Owners by `describe`, `cluster new` and `join` | The ledger refuses the node's `leave` and `withdraw`. On the first chain it also did after all replicas were killed, and for both keys after `replace-key`. |
| `variants` on a configuration, a descriptor, a genesis file and a key | No silent misreading |

In one of three runs the paused adapter had ended when we woke it, and we had not kept its log. We do not know why.

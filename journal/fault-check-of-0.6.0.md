# The fault check of 0.6.0

A model that wrote none of the system listed what the brief, the README and [the promises](../docs/promises.md) say. It ran real programs under load and faults,
recorded what clients sent and got, and held each record against that list.

**No run lost a saved promise outside a sign-off or a proved lie, gave a false position or outcome, or slashed an honest gateway.** One run found [a follower that was wrongly ready](#found).

## The final run

The programs were the release build of `43474e4c`, and of 0.5.0 (`dc61f31`). `scripts/fault-check` ran once, with seed 65001, and **all 16 runs held**.
It took 15 minutes, two runs at a time, on four cores of a shared machine with IFMA. So loads were 100 to 600 a second.

Ten runs of the recorder and five of the audit sent 309,078 transactions, and read back 285,840 settled entries. The sixteenth is a case on withdrawals.
They lost no saved promise, so the recorder's `sign_off` ran afterwards, with seed 62021 and 12,223 transactions. It held too.

| Promise | How it was checked | In the final run |
| --- | --- | --- |
| 1. Saved means settled there | Each promise is verified, and held against the settled log | Kept through crashes, pauses, cuts, power cuts, and wiped, old and corrupt disks |
| 2. One log | Several nodes' logs, every page and every subscription are compared | Kept |
| 3. Lies are proved and paid for | The audit polls each node for proofs, and reads stakes and claims | Five liars slashed in `lying-handoffs` and `hot-rivals`. No claim fell due there; ten earlier runs with liars paid 181. |
| 4. No other history | Each settled header follows the last | Kept, beside leaders that fork, withhold and run twice |
| 5, 6. Once only, and valid | Repeats go to other gateways, and some transactions are invalid or about to expire | Kept |
| 7. Order | Each connection's order, and each predecessor | 13,123 successors settled behind theirs |
| 7. A successor waits half a second | `successors`: predecessors that never come, amid takeovers | 2,247 holds: 531 ms at the median, 625 at most |
| 8. No answer misleads | Refusals, outcomes, fates and lengths are held against the log | Kept, with 20,316 questions |
| 9. No censorship for long | Nothing sits out two honest turns, and a censor may lead for 1 s more | Six censors' turns ended within 0.36 s, beside a flood of appeals and a freeloader |
| 10. No operator needed | A new transaction is timed after each fault | Within 1.2 s in the recorder's ten runs. The audit's longest calm gap was 3.8 s. `handoff-disks` needed three sign-offs, as its lost disks allow. |
| 11. Forced inclusion | Two feeds give each message once, in order and in time | Kept for 57 messages in `cheats`, where three leaders of 16 ignore new blocks |
| A sign-off pays | `sign_off` | All 152 lost saved promises were paid unasked |
| Hubs cost only time | `hubs`: six witnesses of 18 trickle or shuffle pools, and leaders crash | Kept, with 77 such lies |
| Providers | The recorder draws the schedule itself, and kills a provider in `upgrade` | Kept |
| Fees | The bills cover the log, nobody pays beyond what it was given and the stated bounds, and balances agree | Kept in `bills`, `cheats` and `hubs`, over 41 MB |
| Withdrawals | `withdrawals-stay-right-beside-lying-leaders` | 110 withdrawals, each paid once |
| Urgent transactions | An eighth are urgent in `bills` | Order and answers were kept. Their speed was not checked. |
| Hedging, shared waits and `send --pipe` | Both libraries send at three levels, under faults | 9,088 transactions, each with one true answer |
| Followers' streams | `parents`: those with the most children are paused, slow or cut off | The others lagged by 40 ms at the median, and 553 at most |
| Four lost witnesses cost one takeover | `four`, alone on the cores | Six times: 0.2 s at the median, and 0.71 at most, in steps of 0.1 |
| A crowd is served | `crowd`: 3,000 users move to one gateway at once | All 27,000 visits got a promise, the last after 7.3 s. That includes the recorder's own time. |
| A replica heals a pack | `packs`: garbled, cut, deleted, unopenable, unreadable | Each time, that replica alone then served what a gateway had pruned |
| The upgrade | 12 gateways, 2 followers and 3 replicas with 2 archives, one at a time and amid faults; then version 7 | Held, with 46,787 transactions. The command line of 0.5.0 worked until the adoption. |
| Old folders open whole | Each gateway and follower of the kept folders of 0.1.0 to 0.5.0 serves its old log | All 79 did. Their replicas are left to `tidewater::releases`. |

The TypeScript library of 0.5.0 was used up to the adoption on `ab69d3fd`, and its 2,748 answers were true. `withdrawals-stay-right-while-nodes-fail` held there too, with 410 withdrawals.

## Repeated after two more changes

Two changes followed: `tw_fate` asks the ledger again, and a leader may be silent for 100 ms longer where lines are full. Another model, which wrote neither, read both and ran
`scripts/fault-check` once on `e6e24297`, with seed 66001. **Fifteen runs held, and `fuzz` failed.** It was not run again.
The recorder and the audit sent 335,351 transactions. No saved promise was lost, and no answer was false. `sign_off` was not repeated.

**`fuzz` found five subscriptions silent for 4.1 to 4.6 s, where 4 are allowed.** All five silences span one spell of 4.3 s in which the recorder itself stood still, amid bursts and beside another run.
For 3.75 s of it, it recorded no submission, answer, poll or event of any node. No fault was in force, and the log grew meanwhile. So the recorder is the likely cause,
but the record cannot show that the nodes sent in time. That check makes no allowance for the recorder's own lag, and was left as it is.

The reading found no defect. The check says little about either change:

- A judgement still needs both answers to be of one block, and asks ten times at most for them. No run is built to put blocks between them.
- The 100 ms apply only where the log takes over a twelfth of a line that is not narrow. `hubs` alone states a rate, and its log averaged under half of that twelfth. So this was probably seldom reached, if ever.
  Where it is, a crash is noticed 100 ms later. The change has no test of its own.

## Found

**A follower can stay ready on a branch that is signed off.** It was cut off with a leader and seven witnesses, which kept sending it empty fragments.
It still answered 200 some 28 s into the cut, and 9 s after the others had gone on. The gateways on its side answered 503. It rewound when the cut ended.
That was `sign_off seed=62021 libraries=5`, on `97d5cb50`. The same seed held on the final programs, and three tries at a case did not show it. Nothing was changed to cure it, so it is open.

**A transaction that two gateways forward can be billed to both.** With this traffic's repeats, bills came to 1 to 12% more than the log. Our first check wrongly wanted them equal. The manual now says so.

## Earlier runs

About 60 runs used `97d5cb50`, `ab69d3fd` and `a684090a`, with seeds from 61001 on. Where a scenario of the audit names no rate it got 600 a second, and not the default 2,000.
Two ran at a time, and other work often took half of the cores. These did not hold:

| Run | What failed | Cause |
| --- | --- | --- |
| `disks-in-takeovers` | `no_censorship`: gateways that had restarted in a stall said `unknown` at once | The check was wrong, by [the API](../docs/reference/api.md#submitting). Mended, and the same record passes. |
| `lost-holders` | `slots_keep_time`, after a sign-off of the whole schedule | The check was wrong, by [the promises](../docs/promises.md#sign-off). Mended likewise. |
| `upgrade`, 63003 | Three gateways that restarted in a stall sat out 29 s | A known issue |
| `upgrade` twice, `cut_off`, `power`, `cheats` | Limits on time, and expiries. The first `upgrade` also read the feed with 0.5.0 past the adoption. | Starved: the recorder itself stood still for 4 to 50 s. `cut_off` and `power` were not run again. |
| `four` | One loss took 1.3 s | Beside another run. Alone, on later programs and seeds, it held twice. |
| `deep-trees` twice, `followers-all-behind` | Followers were late, some by over a minute | Probably starved, since the lab runs them at niceness 15. Alone, on `ab69d3fd` with new seeds, both held. |
| `bills`, `cheats`, `parents` | New checks, as first written | Our mistakes. Mended, and the same records pass. |
| `dead-for-good` | Its 32 gateways did not start | Not run |

Another model read both changes to the audit's checks, and found them sound. Each new kind of check has a doctored record that it catches: see `test_doctored.py` and `recorder doctor`.

## What was wrong with the checkers

- `all-censor` checked nothing of promise 9, since the audit counted only honest leaders' turns. It now times a censor's turn.
- Only sets of over 16 gateways have hubs, so almost no scenario had met one.
- The lab had no action `freeload`, and a wrapped node ignores one that it does not know. So runs before the final one had no freeloader.
- A starved recorder could do nothing but send. Mended.
- A starved audit sheds its load and still passes: two runs sent under 2,000 transactions. Read the counts.

## Second readings

| Change | As strict as before? |
| --- | --- |
| `follower_falling_behind`, `ce6ae63d` | Looser, and rightly: only where all of five seconds' growth falls in the last two. A test pins both sides. |
| The audit's state query, `5efbe508` | Stricter. It reads funds and tabs, but only the recorder checks them. |
| The lab's `adopt`, `a41aac6a` | Yes. Entries must still settle under the new rules. |
| Tests with `without_fees()`, `7cc12e61` | Yes, with the same inputs, but on a chain that is no longer the default. Those on forgotten votes, and on a restart before a new id, have no twin with fees. |
| The 25-of-64 tests' seeds, `6823f579` | **No.** The limits are the same, but a seed that missed one was passed over. |
| `813ed6af` | Yes, in all that they assert. Those two tests no longer sign on another thread. |
| `c31c3b12` | **No.** A bound on bytes borrowed under jitter became a test of when borrowing starts. |
| The lab's excuses, `ee16c9ea` | Yes, outside two stated bounds. A lie that straddlers carry out of a partition is owed a proof only from its end. |
| The simulator's bills, `684f7851` | Looser by the stated bound on appeals. It does not ask that the slot had unsigned bytes. |

## What the check cannot see

- The peak load, 64 gateways, 2,000 followers, real lines, real disks and the 50 ms. Data folders were in memory, and power cuts were the lab's.
- 27 of the audit's 58 scenarios, and 19 of the recorder's, were not run for lack of time. Among them are its moves, copies, lost archives and long outages.
- Who stored a fragment or posted a batch, and so whether a rival that settled had been saved.
- A freeloader or a flood of appeals that lasts until a leader's margin or a stake's credit is spent. At these loads a bill can also be wrong by that margin of 4 MiB unseen, once a gateway has crashed or freeloaded.
- The libraries beside lying leaders, and a pack that is unreadable just as it is pruned.
- Ethereum, and archives in buckets.

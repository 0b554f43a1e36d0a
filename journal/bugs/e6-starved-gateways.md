# E6: starved gateways depose one leader after another

**Found by** the lab's `peak` with seed 9112, on a machine so busy that each gateway got 0.09 cores.

**How it showed.** With the whole of `peak` confined to four cores, gateways got 0.04 each and nothing was saved for 22 s. With 24 gateways on two cores they got 0.05, and nothing was saved for 8.5 s. Other work shared those cores.

**Cause, as far as it is known.** A starved leader is silent for longer than 320 ms, which was the most that a gateway would bear. And each takeover adds work. But the logs also show one round of seals spread over 5 s,
which no patience covers. We did not trace where that time goes.

**The attempt** is the fix of [E5](e5-takeovers-fail-on-slow-lines.md): while takeovers follow each other, the patience with silence grows to 1 s and no copies are sent. One run each:

| | Before | A first version of it | As it is |
| --- | --- | --- | --- |
| 24 real gateways on two cores: longest gap | 8.5 s | 14 s, and `saving_not_resumed` | not run |
| `simulate`, 16 gateways at 20,000 a second, every processor cost times 80: saved a second | 0 to 16 | 0 to 237, and `saving_not_resumed` | 139 to 454 |
| Its takeovers | 8 | 9 | 4 |

The first version also held back at clean handoffs. So the simulated run is better, and nothing shows that real processes are. Patience that follows a gateway's own lateness was not tried, and neither was a run in which the starvation ends.

**Test.** `testing/cases/saving/saving-pauses-on-starved-gateways` is expected to fail. It is `simulate` with every processor cost times 200, and had gaps of 23 s and 13 s on two commits. Times 20, the longest is 23 ms.
The gateways are starved from their start there, so it may not have the cause of the real runs, which depend on what else the machine does.

## The second attempt

A trace of that case showed three causes, which are mended.

- Leaders [stopped their own signs of life](live-leaders-stop-their-signs-of-life.md), since starved witnesses answer far apart.
- Every gateway sent each new leader 64 KB at once, which took it seconds to check. On lines in doubt a stream starts at 2 KiB, and nothing goes to a stalled slot that is sealed.
- Seals, votes, fetches and signs of life kept their usual pace, which alone took most of the cores. They go a quarter as often.

| `simulate`, four seeds | Longest gap before | After | Saved in time, before | After |
| --- | --- | --- | --- | --- |
| Costs times 120 | 3.0 to 6.3 s | 2.3 to 3.1 s | 0 to 1 | 54 to 420 |
| Times 200, on a draft | 28 s, with one seed | 4.0 to 7.6 s | 0 | 0 |

So the log goes on growing. The case still fails: before anything is known, gateways forward more than such a chain saves in a minute, and a new transaction waits behind that. Cutting fragments more seldom changed nothing.
A first version opened a stream only as the leader took it. One that began with censored transactions then never opened, which `leaders_that_are_deposed_one_after_another_…` showed.
Slower presences were left out, since the roll call could then take sound gateways for dead.

**Cost.** On lines in doubt, a backlog needs three or four trips to reach a takeover's leader, and a lost fetch or repeat costs up to 0.5 s.

**Tests.** `on_lines_in_doubt_a_new_leader_gets_a_backlog_only_as_it_takes_it` and `takeovers_that_save_nothing_for_long_put_the_lines_in_doubt_though_no_leader_is_heard`.

# The send windows of a large set buried the leader

**Found by** a surge of 160,000 a second on 64 machines. The chain saved about 115,000 a second, with the mean machine three quarters idle.

## Cause

A trace of the leader in `simulate` (`rented` costs) showed 33 MB in its intake a second into the surge. Each gateway's unused window was 256 KiB, and its fair queue may overhang that twice.
So 64 gateways went on forwarding at the offered rate for a second in which the leader saved little. Ten witnesses got and checked all of it, and receipts waited behind it.
At each handoff the same backlog was sent to the next leader. The pacer took the resulting delay for a full line, and cut the leader to 1 to 3 MB/s.

## Fix

The unused windows of a set come to 4 MiB, and their steps shrink alike. Nothing changes up to 16 gateways, and a window that is used still grows to 2 MiB.
The cost is that a sudden burst at an idle gateway of 64 needs two more trips to reach 256 KiB.

## What was tried

These are single runs in `simulate`, with the switches of `8d08cde4`: 64 gateways at 5% loss, with 1.5 times the `tunnelled` costs and `rented`'s pauses. To save memory, transactions were a quarter as many, and four times as large and as dear.
The first slot was offered about 70,000.

| | Ordered in that slot | Mean trip, ms | Refused, of 176,000 |
| --- | --: | --: | --: |
| 256 KiB each | 15,700 | 1,564 | 14,300 |
| **4 MiB in all** | 50,300 | 470 | 9,500 |
| The same, with lines stated as 10 Gbit/s | 39,200 | 728 | 29,600 |

So the gigabit that the pacer assumes, and the copies' share of it, do not hold the chain back. With the plain `tunnelled` costs the old code saved all 160,000 a second.

We also guessed that a standing queue passes for distance from slot to slot. Draining to the least trip of many slots changed nothing among 12 overloaded gateways (a mean trip of 318 ms against 336, and 1% fewer saved), and nor did a ceiling of 500 ms.
Both are dropped. The last two rows above had that deeper drain.

## What is left

At a handoff in overload, the old leader's intake of 10 to 14 MB is still sent again at once. The new leader's pacer may then cut, and about a second is lost.

## Test

`saving::the_idle_windows_of_a_large_set_come_to_no_more_than_those_of_sixteen`

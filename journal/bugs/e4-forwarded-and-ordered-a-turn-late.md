# E4: forwarded transactions wait for a third turn

This bug is open. The attempts below did not mend it, and are not in the code.

**Found by** the audit's `narrow-and-far` with 24 gateways and seed 9113, which a model ran ([the earlier work](../credit.md#forwarded-and-ordered-a-turn-late)).

## How it shows

Run again, `no_censorship` had 8 findings. The five that the report quotes were sent to one gateway in the first 2 s. What has been forwarded cannot be refused, and a turn on these lines saves about 175 KB.

## The attempt

The earlier work blamed the first windows: 24 of 10 KB are more than a turn. So a gateway whose line has a limit had in flight at most its share of what a leader saves in 0.8 s, which is 3 KB here, and what had been saved of
its own lately. A test showed that 12, 24 or 64 gateways then begin with less than a turn.

| Run | Findings | Entries | Fragments of over 100 KB |
| --- | --: | --: | --- |
| Before | 8 | 14,913 | none |
| With the limit | 171 | 10,267 | two, early. Two leaders in a row lost their turns. |
| With the limit | 0 | 13,371 | two |
| With the limit | 18 | 14,829 | two |

The load average was 60 to 220, and one seed does not give the same traffic twice. In virtual time, with small transactions only, it saved 9,166 against 9,370. Its simulator runs were clean.

So the first windows are not the whole cause, and the limit showed no gain. Four findings of the last run were still from its first seconds, before any large fragment. They were not traced.

## What is left

One transaction of 128 KiB takes three quarters of a turn, and any gateway may forward one at any time. No gateway knows what the others have just forwarded, so no rule of its own can bound the sum, short of refusing every large
transaction on such a line. The leader would have to grant room before a gateway commits to a transaction. That needs a new message and costs a round trip, and was not tried.

`testing/cases/saving/forwarded-transactions-wait-for-a-third-turn` is expected to fail. The runs above used its command.

## A second attempt

A leader's grant is 30 ms of its line for each trip of 300 ms. So it was made to follow the distance: a fifth of the slot's quickest trip, up to 60 ms. The guess was that a turn would save twice as much.

| Four runs each | Findings | Entries |
| --- | --- | --- |
| Before | 0, 16, 1, 21 | 13,679 to 15,114 |
| With the wider grant | 13, 50, 9, 16 | 14,920 to 17,023 |

The load average was 70 to 115. It saved about a tenth more, and had no fewer findings. So the grant is not what makes transactions wait, and a wider one gives a takeover more to fetch.

# Repeats and retries after a flood

A profile of a collapse showed the API's threads at seven times their usual share. Each repeat of a saved transaction took a task, a read of the store and an answer with a certificate of its own.
A stream now reads for up to 1,024 repeats at once, and answers a fragment at a time. It also writes the refusals that it makes while reading, without waking its task (51dc9d2f).

## The slow spell

Eight gateways on four cores of a busy machine, with round trips of 10 to 16 ms: 10,000 transactions a second, and 100,000 for 6 s while the ledger is paused. The aim is a slow spell of 8 s at most.

| Build | A retry is taken while | Slow spell, s | Refused at least once | Never saved |
| --- | --- | --- | --- | --- |
| 2b297c59, under a profiler | under 3/4 of the credit is used | 10.75 | 192,000 | 6,800 |
| 51dc9d2f | the same | 8.25, 8.5 | 109,000, 199,000 | 0, 5,700 |
| d4448e09 | under 3/16 | 8.25 | 192,000 | 90,900 |
| | under 1/16 | 8.5 | 247,000 | 226,100 |
| | under 3/4, and the queue is under 15 ms | 8.0, 9.5 | 181,000, 113,000 | 900, 15,500 |
| | under 3/16, and the same | 7.25 | 73,000 | 23,200 |

Eight other commits lie between the first two rows, and the machine's load differed, so they do not show what the change gains by itself.

I guessed that the tail was the retries' backlog, which drains at full speed and keeps a queue standing. Holding retries back cost many transactions and bought no sure time, so the rule stays.
A queue may hold 2 s of a small sender's transactions when the flood ends, which alone would account for the excess. That has not been tried.

## Not changed

- **Refusing before hashing.** Without its id, a saved transaction could be refused, and a retry could not be told from a new one. Single hashes on the loop were 1% of all samples.
- **The API's wake-ups.** Its threads wake 160 times a second on an idle gateway, and 150 to 290 at 1,000 transactions a second. The same runtime runs the timers of settlement and the ledger's client.
  By the code, the log's milestones and a poster on duty each look 50 times a second, and four slower polls 30 times together.

# Naming the gateways that a chain waits for

With five of a slot's ten witnesses paused, a chain of 16 stood still and nothing named them. The live page showed the slot as
running, beside "16 active". `sign-off` acted at once and said nothing of what it might lose.

## Who counts as missing

| Option | Result |
| --- | --- |
| Every silent gateway | Also names those that cannot help, whose operators would be woken for nothing |
| Those whose seals the stuck takeover lacks | Only that takeover's leader knows them, and it may be down too |
| Those that could speak for the stuck slot, by their presences | Chosen. Every gateway can say it, from the data behind `waiting_for`. |

The names have a field of their own, because scripts read the slot from the end of `waiting_for`.

The first trial showed a mistake. A paused gateway woke, found every peer silent, and logged that the chain waited for all
fifteen. The log's watcher now notices that it did not run, says so, and listens before it judges. The alerts meet the same
problem by taking the best view that any scraped gateway has of a peer.

## A sign-off without a terminal

| Option | Result |
| --- | --- |
| Always need `--yes` | Breaks every script that follows the earlier manual, and does so during an outage |
| Read the answer from a pipe | Hangs a script whose input is open, or eats the input of its loop |
| Never ask | A mistyped command can end a healthy slot for good |
| Go on if the chain waits, or the slot is past | Chosen |

The earlier manual signs off only while the statuses say `waiting_for`, so its scripts keep working. Operators who come after the quorum
find the chain running again, which is why a past slot is accepted too. The price is that `ssh HOST tidewater sign-off` without `-t`
is not asked while the chain waits.

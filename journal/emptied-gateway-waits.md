# An emptied gateway that waits until it is sure

**This is built, but not in the product.** [The patch](emptied-gateway-waits.patch) applies to `b3853e33`. It closes most of [the two gaps](third-false-answer.md) through which a leader and two liars deceive an emptied gateway.
It was held back because it turns a case wrong, and no independent tester has tried it.

The second gap was only argued before. `a_forgotten_wish_hides_no_seal` now plays it with eight real gateways, and is expected to fail.

## Design

- Under every version, a gateway without a record waits for N − Q + 4 answers, and does not fall back if the deciding one is beyond belief. It also rejoins once the chain has passed all that was published at its start.
- From version 6 it asks its peers again once they have stored its generation. Wishes name the generations that their senders know, and a quorum has no wish that another of its members knows to be from a lost record.
- Answers through the ledger were not built. They would shorten the wait beside peers that are cut off, but not beside dead ones.

The patch has the argument, the lesser choices and their reasons.

## Runs

| Run | Result |
| --- | --- |
| The protocol's 279 unit tests and the simulator's 191 | All pass, with the tests of both gaps. The patch changes five tests that had an emptied gateway go on with five peers. |
| 200 seeds of each mix, from 3,310,000,000 | No violation |
| Eight cases with lost disks | Right |
| `one-empty-disk-in-an-early-slot-needs-a-sign-off` | **Wrong** |
| `emptied-disks-that-ran-once-bear-backups-out` | Cannot set up, since its emptied gateway does not vote beside two dead ones of eight |
| `sign-off-counts-empty-voters-as-disks` | Stopped before its verdict |

Not run: clippy, the tests of real clusters and of the lab, and a mix with 0.4.0. The patch's `a_lying_leader_and_two_liars_lose_nothing_beside_lost_disks` has not even been compiled.

## The case that it breaks

Six of 16 gateways are down, which leaves a bare quorum, and one more gets a new disk. Today it rejoins and the chain goes on. With the patch the chain waits, and names a slot to sign off.

The gateway hears nine peers. The same nine answers could come from three liars and six gateways that missed a slot, while the silent six hold it. So no rule on these answers keeps both that case and the promise.

## What stays open with it

After a sign-off of the running slot, an emptied gateway still goes by a bare quorum and asks once. A forgotten wish also still counts before version 6, and if a third disk is lost while the same wish is live.

## Next

1. Replace both cases, and have another reader check that. The first should assert the wait, and that a returning gateway or a sign-off ends it. Neither ending has been tried in that case.
2. Apply the patch, run what was not run, and give it to a tester.
3. Add a campaign that combines a lying leader, two other liars and lost disks.

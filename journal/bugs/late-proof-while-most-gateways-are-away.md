# A proof took longer than a slot while most gateways were away

**Found by** a campaign: `sim --recorded --mix liars --seed 1400006363`. Six of eight gateways are away, the leader equivocates once, and two nodes hold the rival headers. Promise 3 gives them 2 s.

While the log grows, it shows every node the saved branch. In a stall only the comparing of headers exposes a rival, and that had two faults.

- A node compared with one random peer at a time, and most peers were away. A follower has five tries in a slot.
- It showed its two newest loose ends. Each unsaved header that a peer shows is a newer one, so the rival dropped out.

## Options

All are in `0b760aeb`. The scene has eight gateways and a follower, on 200 seeds, of which about 165 put rivals on two sound nodes. The cost is for 64 gateways and 2,000 followers, in a run of about 9 s with a stall of 3 s.

| Variant | Late proofs | Headers sent in all | Of those, to gateways |
| --- | --: | --: | --: |
| As it was | 16 | 127,000 | 24,000 |
| Choose among live gateways | 13 | | |
| Also choose the last caller | 18 | | |
| Show all unsaved loose ends, or only the lowest | 10 | | |
| Those three together | 6 | | |
| The whole sample in a stall of 1 s | 10 | | |
| Once in a stall, all loose ends to all gateways | 0 | 205,000 | 102,000 |
| The whole sample in a stall of 0.4 s, with the lowest unsaved end | 0 | 989,000 | 117,000 |
| **The same in a stall of 1 s** | **0** | 708,000 | 93,000 |

We first guessed that better partners would do. But a gateway counts as alive for 2.4 s, which is longer than the promise, and neither fault's cure is enough alone.

Telling all gateways once is cheaper in total. But it needs a timer of its own, and misses a lie that comes later in the stall. It also lets a liar aim all followers at the gateways just as they take over: 2,000 times 16
headers to check at each. That figure is counted, not run. The chosen way has no state, and a node sends at most a dozen times what it usually does. That is about 140 more headers a second for each node, and only while it has no log to take in.

With three followers, and on the plan of the seed itself, late proofs fell from 5 of 269 to 0 of 275.

It is still gossip. With thousands of followers, a rival that only one of them holds during a stall reaches a gateway by chance, and we did not measure how soon.

The tests are `a_proof_comes_within_a_slot_while_nearly_all_gateways_are_away`, of whose 48 seeds five failed before, `a_stray_stays_in_every_sample_while_peers_show_…` and `headers_go_to_the_whole_sample_only_in_a_stall`.

# An emptied gateway cannot complete a bare quorum that runs without the ledger

[Its wait](emptied-gateway-waits.md) stops two runs that 0.4.0 bore. A model looked for a way to end the wait and keep what it protects. This is an argument: nothing was built, and no second reader has checked it.

## A bare quorum

Take eight gateways: G, three that may lie (L), and two groups of two honest ones (A and B). One of L leads slot u. Two promises are given: a bare quorum goes on, also while the ledger is down, and a leader with two liars loses nothing.

| | First | Then |
| --- | --- | --- |
| Run 1 | A is down. G, L and B run slot s. | G loses its disk. L and B say truly that nobody wished for u. |
| Run 2 | The ledger is down, and B is cut off after s. G, L and A are a bare quorum, so they must go on, and save in u. | A goes down, and G loses its disk. L denies u, and B has never heard of it. |

G, B and the ledger see the same in both, for as long as A stays away. If they pass u in run 1, they do in run 2, and lose what was saved. Neither time nor the ledger's answers tell the runs apart.

| Idea | Why it fails |
| --- | --- |
| A fresh saved fragment of s shows that no later slot has opened | G may have armed u already, saying that it never arms anything in between. Its new vote contradicts that, and both slots can open on the closing of s. |
| G arms only s + 1, which names no gap | The same old vote has ruled that slot out. |
| G sits out the published schedule | Those slots need a quorum to speak for them, which is what is missing. |
| A bare quorum notes its slots on the ledger before it votes | That would work, by giving up the first promise. Two of eight down and a ledger outage would stop the chain, with every disk sound. |

From version 6, a bare quorum of 14, or of 16 and more, has given that promise up already: it [needs the ledger](../docs/internals/safety.md#wide-quorums) to save. So a fix is left to try there.
The ledger's list does not suffice as it is, since a slot is listed only after the votes. G could contradict a vote that was never listed, and be slashed. Such a quorum would have to list its wishes first, at one more trip to the ledger for each slot.

## The second of two new disks

G and P lose their disks, P rejoins, T stops, and G starts. G hears five sure answers and P's unsure one. In the other run, G had counted the wishes of T, three liars and P's lost disk, and sealed for any published slot.
Only T knows, and T is down. So G can be sure only once T returns or the chain has passed the schedule.

A shorter wait needs a bound on forgotten wishes that no clock gives. Gateways could wish for at most 17 slots beyond what a quorum has wished for. G would then wait about 36 s in place of six minutes, and every leap after an outage would take many rounds. That was not built.

# An emptied gateway waits until it is sure

A leader and two liars could deceive a gateway on an empty disk in [two ways](third-false-answer.md). `a306c5f7` closes both under every version of the rules, with no new message and no new stored layout.
[The safety argument](../docs/internals/safety.md#the-horizon) has the rules, and [the bug's entry](bugs/liars-deceive-an-emptied-gateway.md) the tests and the costs.

## Too few answers

Six of 16 gateways are down, and a seventh gets a new disk. It hears nine peers. The same nine answers could come from three liars and six gateways that missed a slot, while the silent six hold it. So no rule on these answers keeps both the chain going and the promise.
The gateway now waits for a tenth.

The same count was one short for generations. A quorum that included the gateway itself stored its number, so only three of those who answered a later start were sure to have it. It now takes a quorum of others.

## Forgotten wishes

| Option | Verdict |
| --- | --- |
| Wishes name the generations that their senders know, and a quorum mixes no two runs of a gateway | Built, and kept as a patch in `143f1028`. It needed a new message and so version 6, a second round of questions, and rules against liars that name false generations. A third lost disk defeated it, since the peer that knew the generation could forget too. |
| An emptied gateway answers with the end of the schedule for five minutes | Not built. Two such answers keep a third emptied gateway of eight out, so disks could not be replaced in turn. |
| It waits until its old wishes have lapsed everywhere | Not built. It needs a bound on every peer's pauses. |
| **It gives each peer that peer's own answer back** | Chosen. |

The last rests on one observation: a forgotten wish can mislead only a gateway that counted it. That gateway stops counting it when it hears the question, and its answer covers what it has voted until then. So the matter is settled between each pair, and by induction any number of disks can be lost.

| Detail | Why |
| --- | --- |
| With no answer from the asker, it says that it is unsure, and does not stay silent | A gateway with its record needs the answer after a power cut of all, and only the asker knows whether it has one. |
| Both marks are in the nonce | 0.4.0 would ignore a new kind of question, and an emptied gateway needs its answers during an upgrade. |
| The generation's number is twice the end of the published schedule, [after a sign-off too](bugs/generation-goes-back-after-a-sign-off.md) | It tells later runs how far the doubt reaches, and is on disk before the record begins. A new field in `notes` would have barred going back. |
| It keeps each answer in `notes`, under a marked id | At first they were only in memory. The tester `b-core`, a model, showed a third new disk waiting 341 s beside seven voters after a power cut (`emptied-gateway-waits-minutes-beside-seven-voters`). |
| It asks again any voter that has not answered | Otherwise two lost questions could keep a later emptied gateway waiting for minutes. |

It needs one assumption that the patch did not: no datagram of a gateway's lost run reaches a peer after the question of its next run. The network would have to hold one for longer than it takes to replace a disk and start a process.
The transport does not enforce it, since it hears two processes with one key on purpose.

## Answers through the ledger

Without a sign-off they gain no safety: a gateway that lacks answers signs nothing. They would end the wait in one case, when a bare quorum is connected, one of it is emptied, and a further gateway reaches the ledger but not that one.
That wait ends with the partition, or with a sign-off that keeps what the cut-off gateway holds. It would take three new kinds of ledger entry, for questions, answers and stored generations, so they were not built.

A sign-off of the running slot used to end the wait, which [left a gap](bugs/liars-hide-a-slot-after-a-sign-off.md). It now takes [one of the whole schedule](sign-off-of-the-whole-schedule.md).

## Two new disks beside a quorum

A is emptied while B is down. B then starts empty too, C is down, and B hears the other six of eight. A is unsure, so B waits for C or for the end of the schedule, which is six minutes. We looked again for a rule that lets B in, and found none that is safe.

All that B and A can see also fits this history. A's lost run wished for a far slot. B's lost run counted that wish with its own, C's and three liars', and sealed. C wished only after A had last heard it, and D and E never did.
If B now gave receipts below that slot, its old seal would leave them out. One later seal from D would complete a quorum with it.

| Rule | Why it fails |
| --- | --- |
| A is sure once it has its own horizon, or has voted for a while | That bounds A's votes, and not its wishes. B's lost run can have outlived A's question without hearing it. |
| A asks everyone again after B's question | Safe, but the only honest gateway that knows is C. |
| Six answers show that no quorum has *voted* for the slot | Not yet. B's old seal stays valid, and D can add its own later. |
| A wish counts for only 2.4 s | It can lie in a paused gateway's socket for any time. Safety would then rest on a clock. |
| Votes name their generation, and witnesses refuse older ones | It might work. It changes signed bytes, the walk and the model check, and needs a new version of the rules. |

So the wait stays. It ends as soon as C answers, which means that an operator should replace disks one at a time, with the other gateways up.

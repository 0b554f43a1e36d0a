# Journal

Each entry records one design decision: the problem, the options with their figures, the choice, and what went wrong on the way.
An entry describes the code of its day. For today's behaviour, read [the manual](../README.md#manual).

The last column names the later entry that has superseded all or part of one. Entries older than
[takeover-by-counting](takeover-by-counting.md) assume seven witnesses, five receipts and a grace period.

## Handoff and takeover

| Entry | Question | Superseded |
| --- | --- | --- |
| [takeover-by-counting](takeover-by-counting.md) | How many witnesses and seals does a takeover need, if it trusts no timer? | |
| [pacemaker](pacemaker.md) | How do gateways agree on the next slot? | |
| [takeover-time](takeover-time.md) | How is a slow leader told from a dead one? | Its timers: [stepping-aside](stepping-aside.md) |
| [stepping-aside](stepping-aside.md) | How does a distant leader keep its turn, and a weak one give it up? | |
| [runnable-slots](runnable-slots.md) | How does the schedule avoid slots that cannot run? | The grace period: [takeover-by-counting](takeover-by-counting.md) |
| [rounds](rounds.md) | Who owns a slot's state, and which clock does the chain follow? | |
| [restarts](restarts.md) | How does a restarted gateway learn what it may have forgotten? | |
| [sign-off](sign-off.md) | How do operators revive a chain whose witnesses are gone? | Who pays: [compensation](compensation.md) |
| [connection-order](connection-order.md) | How is a connection's order kept when a saved fragment loses? | |

## Saving and overload

| Entry | Question | Superseded |
| --- | --- | --- |
| [receipts](receipts.md) | How do receipts reach the user? | |
| [bodies](bodies.md) | Do transactions reach the witnesses through the leader, or around it? | The choice: [outlines-and-batching](outlines-and-batching.md) |
| [links](links.md) | What overloads the leader's link? | The bypass: [outlines-and-batching](outlines-and-batching.md) |
| [outlines-and-batching](outlines-and-batching.md) | How many messages can a leader or witness afford? | |
| [standing-in](standing-in.md) | How is a lost copy made up for, under every kind of loss? | |
| [mirroring](mirroring.md) | What helps where losses take whole sends, and what may a copy cost? | |
| [carrying](carrying.md) | When does the leader carry a piece, and how long does a batch wait? | The receiving thread: [threads](threads.md) |
| [gathering](gathering.md) | How often must a transaction wake a thread? | |
| [overload](overload.md) | Why did the first version collapse under load? | The windows and refusals: [credit](credit.md) |
| [slow-lines](slow-lines.md) | What should happen on a line that is slower than the load? | In part: [one-budget](one-budget.md), [credit](credit.md) |
| [credit](credit.md) | How are lines, the leader and a gateway shared, and a censor replaced? | The leader's window, in part: [relay-pace](relay-pace.md) |
| [relay-pace](relay-pace.md) | What keeps a leader from outrunning its relay, and a narrow line from filling? | |
| [flooded-handoff](flooded-handoff.md) | What holds up a handoff when every line is full? | |
| [runtime](runtime.md) | Which threads does a message pass through? | |
| [threads](threads.md) | What may the receiving thread check itself? | |
| [signatures](signatures.md) | Who checks which signatures, and with what code? | |

## Transport and relay

| Entry | Question | Superseded |
| --- | --- | --- |
| [transport](transport.md) | Plain UDP under Noise, or QUIC? | |
| [redundancy](redundancy.md) | How much redundancy does a lossy link need? | In part: [one-budget](one-budget.md) |
| [one-budget](one-budget.md) | How is redundancy kept from filling the line? | |
| [jitter](jitter.md) | How is jitter told from a queue? | In part: [one-budget](one-budget.md) |
| [strangers](strangers.md) | What can a stranger take from the transport? | |
| [relay](relay.md) | How does the log reach 10,000 followers? | Its figures: [follower-cost](follower-cost.md) |
| [follower-cost](follower-cost.md) | What do followers cost themselves and the gateways? | |
| [parcels](parcels.md) | What must a follower cost, and how near is the relay to that? | |

## Disks and machines

| Entry | Question | Superseded |
| --- | --- | --- |
| [storage](storage.md) | Which layout of the journal syncs fastest? | The end of a sync: [garbled-blocks](garbled-blocks.md) |
| [garbled-blocks](garbled-blocks.md) | What if a power cut garbles a block? | |
| [own-disk](own-disk.md) | How does a node know that its disk is its own, and still there? | |
| [shared-disk](shared-disk.md) | Why are syncs slow when many nodes share a disk? | Its blame for the slowest waits: [tails](tails.md) |
| [surroundings](surroundings.md) | What outside a node can block it? | |

## The base ledger

| Entry | Question | Superseded |
| --- | --- | --- |
| [ledger](ledger.md) | How do replicas store batches and survive lost disks? | Time: [ledger-time](ledger-time.md) |
| [ledger-time](ledger-time.md) | Whose clock decides when to post and settle? | |
| [membership](membership.md) | Who is in the next set of gateways? | |
| [slashing](slashing.md) | How does the ledger judge lies and claims without the log? | The single window: [compensation](compensation.md) |
| [compensation](compensation.md) | How are victims paid who do nothing, and absent witnesses spared? | |

## Clients

| Entry | Question | Superseded |
| --- | --- | --- |
| [client-api](client-api.md) | What must an answer hold, and where is it checked? | Expired transactions: [outcomes](outcomes.md) |
| [outcomes](outcomes.md) | How does a sender learn for certain whether it has paid? | |
| [client-limits](client-limits.md) | What can one client hold and submit? | |
| [typescript-verification](typescript-verification.md) | How does JavaScript verify answers? | |
| [typescript-subscriptions](typescript-subscriptions.md) | How does a reader notice that the saved log was rewound? | |
| [live-page](live-page.md) | What can a node's own page show? | |
| [who-is-missing](who-is-missing.md) | Whom does a stopped chain name, and when does a sign-off ask? | |
| [first-use](first-use.md) | How do the guides stay true, and old data readable? | |
| [release](release.md) | Does the upgrade to 0.2.0 work on a running chain, and can its tests be relied on? | |

## Checking

| Entry | Question | Superseded |
| --- | --- | --- |
| [whole-node-simulator](whole-node-simulator.md) | How does a scenario run in virtual time, and how near does that come to real machines? | |
| [tunnelled-machines](tunnelled-machines.md) | What does the simulator charge for crowded machines? | |
| [simulation](simulation.md) | How are liars simulated, and the checks themselves checked? | Late seals: [takeover-by-counting](takeover-by-counting.md) |
| [checking-the-counting-rule](checking-the-counting-rule.md) | What did the simulator find in the takeover by counting? | |
| [audit](audit.md) | What does a second, independent checker find? | |
| [review](review.md) | What did reading the safety code against its libraries find? | |
| [second-reading](second-reading.md) | What can one liar do with standing in and dealing, and how does a claim for a hidden slot outlive a restart? | |
| [handoff-faults](handoff-faults.md) | Which test covers each fault that other sequencers have met? | |

## Measuring

[Performance](../docs/performance.md) has the current figures.

| Entry | Question | Superseded |
| --- | --- | --- |
| [load-and-checking](load-and-checking.md) | How does the lab measure waits without causing them? | |
| [floor-and-blame](floor-and-blame.md) | How much of a wait is the machines', and which node is at fault? | |
| [against-the-release](against-the-release.md) | Did rebuilding the saving path make it faster on real machines? | |
| [baseline](baseline.md) | How fast was the first version? | |
| [figures-of-0.2.0](figures-of-0.2.0.md) | How fast is this release, run by run? | |
| [tails](tails.md) | What are the slowest waits made of, on one machine? | |
| [many-machines](many-machines.md) | What did runs on up to 997 machines show? | Figures for 64 gateways: [floor-and-blame](floor-and-blame.md) |
| [interfaces](interfaces.md) | How do the ways to submit and read compare? | |
| [soak](soak.md) | Does anything grow or slow down in a quarter of an hour? | |

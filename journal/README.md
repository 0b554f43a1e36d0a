# Journal

Each entry records one [bug](#bugs) or one design decision: the problem, the options with their figures, the choice, and what went wrong on the way.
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
| [restarts](restarts.md) | How does a restarted gateway learn what it may have forgotten? | Copies: [moves](moves.md). The horizon: [third-false-answer](third-false-answer.md) |
| [sign-off](sign-off.md) | How do operators revive a chain whose witnesses are gone? | [sign-off-on-the-ledger](sign-off-on-the-ledger.md) |
| [connection-order](connection-order.md) | How is a connection's order kept when a saved fragment loses? | Against liars: [predecessors](predecessors.md) |
| [safety-core](safety-core.md) | How are the rules on signing kept out of the reach of speed work? | |
| [sign-off-on-the-ledger](sign-off-on-the-ledger.md) | How does a sign-off keep all that anyone in reach still holds? | In part: [sign-off-holes](sign-off-holes.md) |
| [moves](moves.md) | How is a moved folder told from a backup? | |
| [extra-seal](extra-seal.md) | Should a takeover ask for one seal more after a restart? | |
| [predecessors](predecessors.md) | How is an order kept against liars? | The ordered sender's calls: [shared-streams](shared-streams.md) |
| [no-fix-for-a-witness-that-reorders](no-fix-for-a-witness-that-reorders.md) | Can plain transactions be kept in order against a lying witness? | |
| [sign-off-holes](sign-off-holes.md) | How does a sign-off survive restarts, dying holders and slow lines? | |
| [forced-inclusion](forced-inclusion.md) | What keeps leaders from holding the ledger's messages back? | |
| [benched-witnesses](benched-witnesses.md) | Can a takeover do without witnesses that are known to be dead? | |
| [third-false-answer](third-false-answer.md) | What does an emptied gateway do about a third false answer? | |
| [sign-off-evidence-first](sign-off-evidence-first.md) | Who decides what a sign-off drops? | |
| [emptied-gateway-waits](emptied-gateway-waits.md) | Can an emptied gateway wait until it is sure? | |
| [four-liars](four-liars.md) | Can a promise outlast four liars that are no witnesses? | |
| [emptied-gateway-and-a-bare-quorum](emptied-gateway-and-a-bare-quorum.md) | Can an emptied gateway complete a bare quorum? | |
| [older-rules-sign-offs-and-stakes](older-rules-sign-offs-and-stakes.md) | Why do the older rules keep their gaps in sign-offs and stakes? | |
| [sign-off-of-the-whole-schedule](sign-off-of-the-whole-schedule.md) | Which sign-off lets an unsure gateway vote again? | |
| [where-successors-wait](where-successors-wait.md) | Where does a transaction wait for its predecessor? | |
| [providers](providers.md) | How are a provider's seats capped? | |
| [seats-by-losses](seats-by-losses.md) | How are witnesses seated so that any promised loss leaves slots that save? | |
| [short-lookahead](short-lookahead.md) | Must a chain publish 34 slots ahead? | |
| [two-sites-lost](two-sites-lost.md) | Why do users wait when two sites are lost? | |
| [slow-leaders](slow-leaders.md) | Does a slow leader cost more than a dead one, and do turns rotate? | |
| [mixed-troubles](mixed-troubles.md) | What makes the tail when several troubles come at once? | |
| [after-a-takeover](after-a-takeover.md) | What does a takeover cost after it has opened? | |
| [crowded-hosts](crowded-hosts.md) | Which gateways should decline to lead? | |

## Saving and overload

| Entry | Question | Superseded |
| --- | --- | --- |
| [receipts](receipts.md) | How do receipts reach the user? | |
| [bodies](bodies.md) | Do transactions reach the witnesses through the leader, or around it? | The choice: [outlines-and-batching](outlines-and-batching.md) |
| [links](links.md) | What overloads the leader's link? | The bypass: [outlines-and-batching](outlines-and-batching.md) |
| [outlines-and-batching](outlines-and-batching.md) | How many messages can a leader or witness afford? | Its periods: [one-loop](one-loop.md) |
| [standing-in](standing-in.md) | How is a lost copy made up for, under every kind of loss? | [one-loop](one-loop.md) |
| [mirroring](mirroring.md) | What helps where losses take whole sends, and what may a copy cost? | [one-loop](one-loop.md) |
| [carrying](carrying.md) | When does the leader carry a piece, and how long does a batch wait? | Its threads and periods: [one-loop](one-loop.md) |
| [gathering](gathering.md) | How often must a transaction wake a thread? | Streams: [one-loop](one-loop.md) |
| [overload](overload.md) | Why did the first version collapse under load? | The windows and refusals: [credit](credit.md) |
| [slow-lines](slow-lines.md) | What should happen on a line that is slower than the load? | In part: [one-budget](one-budget.md), [credit](credit.md) |
| [credit](credit.md) | How are lines, the leader and a gateway shared, and a censor replaced? | The leader's window, in part: [relay-pace](relay-pace.md) |
| [relay-pace](relay-pace.md) | What keeps a leader from outrunning its relay, and a narrow line from filling? | |
| [flooded-handoff](flooded-handoff.md) | What holds up a handoff when every line is full? | |
| [runtime](runtime.md) | Which threads does a message pass through? | [one-loop](one-loop.md) |
| [threads](threads.md) | What may the receiving thread check itself? | [one-loop](one-loop.md) |
| [signatures](signatures.md) | Who checks which signatures, and with what code? | Without IFMA: [signatures-without-ifma](signatures-without-ifma.md) |
| [one-loop](one-loop.md) | What should the one loop do itself? | |
| [repeats-and-retries](repeats-and-retries.md) | What do retries cost a gateway, and do limits on them end an overload sooner? | |
| [hiccups](hiccups.md) | Which controls outlasted a stall or a moment of drops? | |
| [signatures-without-ifma](signatures-without-ifma.md) | How cheap can signature checks get, and where does the rest of the time go? | |
| [the-saving-crate](the-saving-crate.md) | Where does saving end, and the handoff begin? | |
| [hubs](hubs.md) | Who sends the log to the leader and ten witnesses? | |
| [the-way-back](the-way-back.md) | Can receipts and answers be pooled too? | |
| [answers-wait-for-receipts](answers-wait-for-receipts.md) | Can an answer leave before its record is written? | |
| [the-loop-only-decides](the-loop-only-decides.md) | Do clients and signatures belong on other threads? | |
| [lines-in-doubt](lines-in-doubt.md) | Must failed takeovers be taken for slow lines? | |
| [urgent-transactions](urgent-transactions.md) | How does a cancel pass a gateway's queues? | |
| [witnesses-as-hubs](witnesses-as-hubs.md) | What do those on duty send, and what did each lever gain? | |
| [second-paths-and-periods](second-paths-and-periods.md) | Which messages of the saving path pay for themselves? | |
| [one-deadline](one-deadline.md) | How long may a gateway hold a transaction, and whose clients does the lab run? | |
| [hashes-and-ciphers](hashes-and-ciphers.md) | How much arithmetic do ids, datagrams and signatures need? | |

## Transport and relay

| Entry | Question | Superseded |
| --- | --- | --- |
| [transport](transport.md) | Plain UDP under Noise, or QUIC? | Between gateways: [streams](streams.md) |
| [redundancy](redundancy.md) | How much redundancy does a lossy link need? | In part: [one-budget](one-budget.md), [streams](streams.md) |
| [one-budget](one-budget.md) | How is redundancy kept from filling the line? | |
| [jitter](jitter.md) | How is jitter told from a queue? | In part: [one-budget](one-budget.md) |
| [strangers](strangers.md) | What can a stranger take from the transport? | |
| [relay](relay.md) | How does the log reach 10,000 followers? | Its figures: [follower-cost](follower-cost.md) |
| [follower-cost](follower-cost.md) | What do followers cost themselves and the gateways? | |
| [parcels](parcels.md) | What must a follower cost, and how near is the relay to that? | |
| [routes-between-nodes](routes-between-nodes.md) | How do nodes reach each other through several addresses, NAT and firewalls? | |
| [followers-behind-nat](followers-behind-nat.md) | Where in the relay do followers go that nobody can call? | |
| [streams](streams.md) | Parity across sends, or blocks with top-ups? | |
| [packet-limits](packet-limits.md) | How does a link tell a limit on packets from loss? | |
| [cost-of-the-log](cost-of-the-log.md) | What does a node spend on taking in the log? | |
| [finding-a-full-line](finding-a-full-line.md) | How does a node find that its line is full? | |
| [followers-that-fall-behind](followers-that-fall-behind.md) | Why did followers end without the log? | |
| [relay-thin-and-lossy](relay-thin-and-lossy.md) | What does the relay do in a thin stream, under loss, and beside idle keys? | |
| [followers-streams](followers-streams.md) | How can live delivery and catching up be one mechanism? | |
| [one-rate](one-rate.md) | Can one rule find the line's rate? | |
| [least-parity](least-parity.md) | What is the least parity that a leg's p99 allows? | |
| [followers-trees](followers-trees.md) | How do followers mend the top of a tree, and hear of the ledger? | |
| [off-duty](off-duty.md) | What can a node off duty be spared? | |
| [slow-parents](slow-parents.md) | How does a follower get away from a slow parent? | |
| [a-shared-tunnel](a-shared-tunnel.md) | Why did followers lag and collapse on crowded machines? | |
| [fetch-budget](fetch-budget.md) | What keeps fetching from feeding an overload? | |

## Disks and machines

| Entry | Question | Superseded |
| --- | --- | --- |
| [storage](storage.md) | Which layout of the journal syncs fastest? | The end of a sync: [garbled-blocks](garbled-blocks.md) |
| [garbled-blocks](garbled-blocks.md) | What if a power cut garbles a block? | The last sync: [one-sync](one-sync.md) |
| [own-disk](own-disk.md) | How does a node know that its disk is its own, and still there? | |
| [shared-disk](shared-disk.md) | Why are syncs slow when many nodes share a disk? | Its blame for the slowest waits: [tails](tails.md) |
| [surroundings](surroundings.md) | What outside a node can block it? | |
| [one-sync](one-sync.md) | How does a witness tell a torn write from damage, with one flush? | |
| [writes-beside-the-sync](writes-beside-the-sync.md) | Which writes share the disk with a witness's sync for no gain? | |
| [answer-before-the-sync](answer-before-the-sync.md) | May a gateway answer before its own record is synced? | |
| [rolling-upgrades](rolling-upgrades.md) | How are nodes upgraded with no stop? | |
| [join-and-doctor](join-and-doctor.md) | What does a new operator need to learn? | |
| [the-tail-on-one-machine](the-tail-on-one-machine.md) | What do the slowest 1% wait for on one machine? | |
| [replacing-the-mark](replacing-the-mark.md) | How is a backup exposed that is written into the existing files? | |
| [pages](pages.md) | Which pages suit the heap, and the code? | |
| [one-thread-for-the-ledger](one-thread-for-the-ledger.md) | How many threads do the ledger's links need? | |

## The base ledger

| Entry | Question | Superseded |
| --- | --- | --- |
| [ledger](ledger.md) | How do replicas store batches and survive lost disks? | Time: [ledger-time](ledger-time.md). Links: [ledger-transport](ledger-transport.md) |
| [ledger-time](ledger-time.md) | Whose clock decides when to post and settle? | |
| [membership](membership.md) | Who is in the next set of gateways? | |
| [slashing](slashing.md) | How does the ledger judge lies and claims without the log? | The single window: [compensation](compensation.md) |
| [compensation](compensation.md) | How are victims paid who do nothing, and absent witnesses spared? | Who claims: [holders-claim](holders-claim.md) |
| [rules-by-epoch](rules-by-epoch.md) | How does a running chain change its rules? | |
| [formats-of-rules-5](formats-of-rules-5.md) | What do the formats of version 5 hold? | |
| [ledger-transport](ledger-transport.md) | Which transport settles the peak under loss? | |
| [early-uploads](early-uploads.md) | How does a batch reach the ledger without racing its turn? | |
| [holders-claim](holders-claim.md) | Who claims when the user's gateway is gone? | |
| [every-lost-promise-is-paid](every-lost-promise-is-paid.md) | Who pays when nobody can be convicted? | |
| [archives](archives.md) | How do replicas keep a year of history on bounded disks? | |
| [voting-a-replica-out](voting-a-replica-out.md) | How can a replica restart beside a dead one? | |
| [owners](owners.md) | How does an offline key own a gateway, and replace its key? | |
| [lookahead](lookahead.md) | What does a lookahead of an hour cost? | |
| [idle-ledger-links](idle-ledger-links.md) | What do idle links to the ledger cost? | |
| [history-jobs](history-jobs.md) | How do the archive's jobs never lose a file, and never stop? | |
| [jitter-on-the-ledgers-links](jitter-on-the-ledgers-links.md) | How does the transport tell jitter from a queue? | |
| [ledger-fixes-and-versions](ledger-fixes-and-versions.md) | Which fixes of the ledger need a new version? | |
| [ledger-elections](ledger-elections.md) | When does a replica give up on its leader? | |
| [stolen-node-key](stolen-node-key.md) | Must a thief with a node's key cost its owner stake? | |
| [owners-from-the-first-block](owners-from-the-first-block.md) | How does a founder get an owner? | |
| [packs](packs.md) | How does a replica keep its history in few files? | |
| [replay-of-0-4-0](replay-of-0-4-0.md) | Does a ledger of 0.4.0 replay to the same state? | |
| [when-a-replica-may-go-on](when-a-replica-may-go-on.md) | When may a restarted replica go on without the others? | |
| [asking-for-later-blocks](asking-for-later-blocks.md) | How do restored replicas learn that a later block exists? | |
| [withdrawals](withdrawals.md) | How can money leave, when nothing is executed? | |
| [fees](fees.md) | Who pays for the log's bytes? | The budgets for appeals: [signed-appeals](signed-appeals.md) |
| [retired-rules](retired-rules.md) | What stopped running, and how does an old chain go on? | |
| [signed-appeals](signed-appeals.md) | Who pays for the bytes of an appeal? | |
| [noticing-a-restored-replica](noticing-a-restored-replica.md) | How does a replica see that its folder is a copy or a snapshot? | |
| [exchange-state-root](exchange-state-root.md) | How does the example's attester keep up with millions of accounts? | |

## Clients

| Entry | Question | Superseded |
| --- | --- | --- |
| [client-api](client-api.md) | What must an answer hold, and where is it checked? | Expired transactions: [outcomes](outcomes.md) |
| [outcomes](outcomes.md) | How does a sender learn for certain whether it has paid? | |
| [client-limits](client-limits.md) | What can one client hold and submit? | |
| [typescript-verification](typescript-verification.md) | How does JavaScript verify answers? | Its figures: [shared-streams](shared-streams.md) |
| [typescript-subscriptions](typescript-subscriptions.md) | How does a reader notice that the saved log was rewound? | |
| [live-page](live-page.md) | What can a node's own page show? | |
| [who-is-missing](who-is-missing.md) | Whom does a stopped chain name, and when does a sign-off ask? | |
| [first-use](first-use.md) | How do the guides stay true, and old data readable? | |
| [release](release.md) | Does the upgrade to 0.2.0 work on a running chain, and can its tests be relied on? | |
| [linked-pages](linked-pages.md) | How does a reader know that two saved pages are of one branch? | |
| [the-feed](the-feed.md) | What does an engine read? | |
| [admission](admission.md) | How does a gateway ask its application? | |
| [shared-streams](shared-streams.md) | How do many sends share one stream? | |
| [ethereum-on-top](ethereum-on-top.md) | How do Ethereum wallets and an execution client work on top? | |
| [ethereum-pending-from-the-log](ethereum-pending-from-the-log.md) | How do Ethereum adapters agree on what is pending? | |
| [ethereum-unfunded-floods](ethereum-unfunded-floods.md) | What does a flood of unfunded transfers cost? | |
| [whom-a-node-believes](whom-a-node-believes.md) | Whose address does a node believe, and whom does it trust? | |
| [hedging](hedging.md) | When should a client send through a second gateway? | |
| [retry-budget](retry-budget.md) | How do clients retry without keeping an overload alive? | |
| [ethereum-open-block](ethereum-open-block.md) | What may a receipt say before its block has closed? | |
| [ethereum-withdrawals](ethereum-withdrawals.md) | How does only deposited ether leave? | |
| [send-pipe](send-pipe.md) | How does a language with no client send? | |
| [ethereum-tail](ethereum-tail.md) | Where does an Ethereum receipt's tail come from? | |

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
| [no-chance-to-be-ordered-again](no-chance-to-be-ordered-again.md) | When must a lost transaction have been ordered again? | |
| [rare-seeds](rare-seeds.md) | Which faults does one simulated run in thousands find? | |
| [ci-time](ci-time.md) | How does CI stay quick and steady? | |
| [mutants-and-fuzzing](mutants-and-fuzzing.md) | Do the tests still catch every wrong variant, and what does fuzzing find? | |
| [newest-rules-by-default](newest-rules-by-default.md) | What failed once the checks ran the newest rules? | |
| [second-reading-of-defaults-and-ethereum](second-reading-of-defaults-and-ethereum.md) | Did the changes to defaults and Ethereum hold, and their checks stay strict? | |
| [second-reading-of-the-ledger](second-reading-of-the-ledger.md) | The same for rejoining, packs and archives | |
| [second-reading-of-the-simulators](second-reading-of-the-simulators.md) | The same for the simulators | |
| [second-reading-of-version-7](second-reading-of-version-7.md) | The same for version 7 | |
| [tests-over-seeds](tests-over-seeds.md) | How should a test judge a limit that some draws miss? | |
| [readers-under-faults](readers-under-faults.md) | Do shared pages and the readers' pace hold under faults? | |
| [ethereum-open-block-check](ethereum-open-block-check.md) | Do the open block's promises hold through faults? | |
| [test-of-withdrawals](test-of-withdrawals.md) | Do withdrawals stay right under faults, liars and bad input? | |
| [followers-tested](followers-tested.md) | Do the streams and trees keep the promises? | |
| [second-reading-of-the-saving-path](second-reading-of-the-saving-path.md) | Do hubs, hedges and the leaner transport keep the promises? | |
| [second-reading-of-retired-rules-and-handoffs](second-reading-of-retired-rules-and-handoffs.md) | What did new duties show, and are the changed tests as strict? | |
| [testing-fees](testing-fees.md) | Do fees bill rightly under faults? | |
| [merging-the-timing-rules](merging-the-timing-rules.md) | Which of the new timing rules broke three tests? | |
| [hubs-handoffs-and-upgrade-tested](hubs-handoffs-and-upgrade-tested.md) | Do hubs, handoffs, followers and the upgrade hold under faults? | |
| [ethereum-by-the-manual](ethereum-by-the-manual.md) | Does the manual lead from a deposit to a withdrawal? | |
| [power-cuts-of-0.6.0](power-cuts-of-0.6.0.md) | Do saved promises survive power cuts on real machines? | |
| [cases-of-0.6.0](cases-of-0.6.0.md) | Which cases pass, and what became of each known issue? | |
| [deep-checks-of-0.6.0](deep-checks-of-0.6.0.md) | What did the campaigns, the mutants, fuzzing and the soak find? | |
| [fault-check-of-0.6.0](fault-check-of-0.6.0.md) | Does an independent check find the promises kept? | |

## Measuring

[Performance](../docs/performance.md) has the current figures.

| Entry | Question | Superseded |
| --- | --- | --- |
| [load-and-checking](load-and-checking.md) | How does the lab measure waits without causing them? | |
| [floor-and-blame](floor-and-blame.md) | How much of a wait is the machines', and which node is at fault? | |
| [against-the-release](against-the-release.md) | Did rebuilding the saving path make it faster on real machines? | |
| [baseline](baseline.md) | How fast was the first version? | |
| [figures-of-0.2.0](figures-of-0.2.0.md) | How fast was 0.2.0, run by run? | |
| [figures-of-0.4.0](figures-of-0.4.0.md) | How fast was 0.4.0, run by run? | |
| [tails](tails.md) | What are the slowest waits made of, on one machine? | |
| [many-machines](many-machines.md) | What did runs on up to 997 machines show? | Figures for 64 gateways: [floor-and-blame](floor-and-blame.md) |
| [interfaces](interfaces.md) | How do the ways to submit and read compare? | |
| [soak](soak.md) | Does anything grow or slow down in a quarter of an hour? | |
| [measuring-what-ships](measuring-what-ships.md) | What kept the lab from measuring what ships? | |
| [shapes](shapes.md) | Is the 50 ms missed for the path's shape, or for the node's code? | |
| [profile](profile.md) | Where do a node's processor time, bytes and waits go? | |
| [peers](peers.md) | What would a user pick instead, and how fast is it? | |
| [new-path-on-64-machines](new-path-on-64-machines.md) | What do the loop, the links and one sync do on 64 machines? | Its figures: [lighter-leader-on-64-machines](lighter-leader-on-64-machines.md) |
| [where-the-wait-goes](where-the-wait-goes.md) | Where does the wait go on 64 machines, and what does each setting gain? | |
| [lighter-leader-on-64-machines](lighter-leader-on-64-machines.md) | What do the chosen settings give there, and with 200 followers? | |
| [busy-gateways](busy-gateways.md) | What holds up the busiest gateways? | |
| [cost-of-the-fixes](cost-of-the-fixes.md) | What did the fixes since 0.4.0 cost? | |
| [loosened-checks](loosened-checks.md) | Which checks were loosened before 0.4.0, and are they still as strict? | |
| [baseline-of-0.5.0](baseline-of-0.5.0.md) | Where does 0.5.0 stand, beside tuned peers? | |
| [where-the-time-goes](where-the-time-goes.md) | How far is the main job from its limit, phase by phase, and why are the last last? | |
| [benchmark](benchmark.md) | How are builds and peers timed in turn? | |
| [routes-on-64-machines](routes-on-64-machines.md) | Which route to the witnesses wins on separate machines? | |
| [a-third-of-the-fleet](a-third-of-the-fleet.md) | Do followers' streams hold on real machines? | |
| [periods-on-64-machines](periods-on-64-machines.md) | Do longer periods and hubs pay on rented machines? | |
| [rented-machines](rented-machines.md) | How far is `simulate` from real runs? | |
| [the-whole-fleet](the-whole-fleet.md) | Do 2,000 real followers keep up? | |
| [the-fleet-again](the-fleet-again.md) | Does the damping of loans hold on real machines, and how many followers fit on one? | |
| [processor-time-of-0.6.0](processor-time-of-0.6.0.md) | What shortens the wait on one saturated machine? | |
| [figures-of-0.6.0](figures-of-0.6.0.md) | How fast was 0.6.0, run by run? | |
| [cost-of-the-first-fixes-after-0.6.0](cost-of-the-first-fixes-after-0.6.0.md) | What did the first fixes after 0.6.0 cost the saving path? | |

## Bugs

Each file says who found the bug, how it showed, its cause, the fix, what the fix cost, and which test shows it. The state here is today's, whatever the file says.

- **Open**: the [known issues](../docs/known-issues.md), the [limits](../docs/reference/limits.md) or the misses under [performance](../docs/performance.md) list it, or a part of it.
- Fixed: the fault as it showed is gone. The file says what the fix leaves.
- Bound: what is left follows from the fault model or the design, and the file has the argument.
- Not seen again: no run shows it now, though nothing was fixed for it.

The last column names later entries that have changed or replaced the fix.

### Shown on 0.2.0 by independent tests

| Bug | State | Later |
| --- | --- | --- |
| [A replica that lacked its batches was ready](bugs/01-ready-without-its-batches.md) | Fixed | |
| [Nodes followed a second ledger](bugs/02-nodes-follow-a-second-ledger.md) | Fixed | |
| [Replicas on empty folders founded a second ledger](bugs/02-second-ledger-on-empty-folders.md) | Fixed | |
| [A backlog never settled on a slow or lossy line](bugs/03-backlog-never-settles.md) | Fixed | [ledger-transport](ledger-transport.md), [early-uploads](early-uploads.md) |
| [Seals outgrow their limit, and the chain stops for good](bugs/04-seals-outgrow-their-limit.md) | Fixed | |
| [A gateway that registers again keeps its old id](bugs/05-old-id-after-registering-again.md) | Fixed | |
| [A minority without the ledger stops the chain](bugs/06-minority-without-the-ledger.md) | Fixed | |
| [Members of small zones witnessed nearly every slot](bugs/07-small-zones-witness-every-slot.md) | **Open in part** | [rules-by-epoch](rules-by-epoch.md) |
| [A node never got past a batch of over 32,768 fragments](bugs/08-large-batch-never-read.md) | Fixed | |
| [A Raft leader that could call out and not be called stopped settlement](bugs/09-leader-that-takes-no-calls.md) | Fixed | |
| [A connected majority of four or five replicas elected no leader](bugs/10-no-leader-beside-a-majority.md) | Fixed | |
| [Clients circled between two replicas that were cut off](bugs/11-clients-circle-between-two-replicas.md) | Fixed | |
| [A stale replica stayed ready, and stranded the gateways that asked it](bugs/12-stale-replica-stays-ready.md) | Fixed | |
| [Equal transfers at once all printed "Paid", and only some were made](bugs/13-equal-transfers-paid-once.md) | Fixed | |
| [A transfer that failed had paid, and its retry paid again](bugs/14-retry-pays-again.md) | Fixed | |
| [A transfer was called refused though it paid](bugs/15-paid-transfer-refused.md) | Fixed | |
| [`send` said "refused" for a payment in the final log](bugs/16-refused-but-ordered.md) | Fixed | |
| [`send` failed with no warning for a payment that was then ordered again](bugs/17-broken-promise-called-failed.md) | Fixed | |
| [One node made the Rust subscription join two histories](bugs/18-two-histories-joined.md) | Fixed | |
| [The Rust subscription kept lost entries after a reconnect](bugs/19-lost-entries-kept.md) | Fixed | |
| [One node made the TypeScript subscription rewind below `final`](bugs/20-rewind-below-final.md) | Fixed | |
| [The live page showed a forged sender and payload as settled](bugs/21-live-page-forged-payment.md) | Fixed | |
| [A slashed gateway went on leading](bugs/22-slashed-gateway-leads.md) | Fixed | |
| [A liar cut its victim's pay to a hundredth by claiming first](bugs/23-saved-promise-paid-as-signed.md) | Fixed | |
| [A proof was lost if all nodes restarted while the ledger was down](bugs/24-proof-lost-in-restarts.md) | Fixed | |
| [One cut-off node made `lookup` call a settled payment pending, and `log` leave it out](bugs/25-lookup-stops-at-first-node.md) | Fixed | |
| [TypeScript's `claim` said `lost` on one node's word](bugs/26-lost-on-one-nodes-word.md) | Fixed | |
| [A recent bad index is not rebuilt](bugs/27-recent-bad-index.md) | Fixed | |
| [After a sign-off, a sender was told that its honest leader lied](bugs/28-honest-leader-blamed.md) | Fixed | |
| [A node that skipped ahead announced a rewind though nothing was replaced](bugs/29-needless-rewind.md) | Fixed | |
| [`verify` accepted unlisted fields that were null](bugs/30-unlisted-null-fields.md) | Fixed | |
| [A stranger's burst of requests froze a gateway](bugs/31-fetch-burst-freezes-gateways.md) | Fixed | |
| [Eight stalled requests kept all proofs out of the ledger](bugs/32-stalled-requests-block-proofs.md) | Fixed | |
| [A batch of reads held pages that no limit counted](bugs/33-batch-of-reads-fills-memory.md) | Fixed | |
| [Waiting calls closed a gateway's JSON-RPC to all](bugs/34-waiting-calls-shut-out-everyone.md) | Fixed | |
| [Kept answers left no room for promises](bugs/35-held-answers-leave-everyone-unknown.md) | Fixed | |
| [Silent connections cut a replica off](bugs/36-silent-connections-cut-off-replicas.md) | Fixed | [ledger-transport](ledger-transport.md) |
| [Refused and invalid calls were free](bugs/37-refused-calls-delay-others.md) | Fixed | |
| [Nothing is saved for 31 s after a pause ends](bugs/38-stale-presences-after-a-pause.md) | Fixed | |
| [A start time in the past takes memory in proportion](bugs/39-memory-after-a-leap.md) | Fixed | |
| [With a minority down, every node is unready and then refuses](bugs/40-unready-under-a-sound-leader.md) | Fixed | |
| [A gateway with a full disk is ready](bugs/41-ready-with-a-full-disk.md) | Fixed | |
| [On a hung disk a node drops records, and is ready over a frozen log](bugs/42-frozen-log-on-a-hung-disk.md) | Fixed | |
| [A node stopped following the ledger when its disk hung](bugs/43-following-stops-on-a-hung-disk.md) | Fixed | |
| [Catching up outruns a healthy disk](bugs/44-catching-up-outruns-the-disk.md) | Fixed | |
| [A full disk is never pruned once the node skips ahead](bugs/45-full-disk-never-pruned.md) | Fixed | |
| [One unreadable sector fails every start](bugs/46-unreadable-sector.md) | Fixed | |
| [Memory and disk grow while the chain waits](bugs/47-growth-while-the-chain-waits.md) | Fixed | |
| [Restarts before the genesis time stop saving](bugs/48-restarts-before-the-start-time.md) | Fixed | |
| [Without the ledger, an outage near the schedule's end is not recovered from](bugs/49-outage-near-the-schedules-end.md) | Fixed | |
| [A follower's search for parents ran out for good](bugs/50-search-runs-out.md) | Fixed | |
| [Followers never dialled their seed again](bugs/51-seed-never-dialled-again.md) | Fixed | |
| [The TypeScript subscription hung when a node stalled in mid-answer](bugs/52-stall-in-mid-answer.md) | Fixed | |
| [On a slow line a subscription never advanced](bugs/53-slow-line.md) | Fixed | |
| [A settled subscription stayed on a node that had lost the ledger](bugs/54-subscription-stays-on-stale-node.md) | Fixed | |
| [`claim` never returned for a promise that was lost without a lie](bugs/55-claim-never-returns.md) | Fixed | |
| [`log` died at the default read limit](bugs/56-log-dies-at-read-limit.md) | Fixed | |
| [A user's slow clock stopped `send`](bugs/57-slow-clock-stops-send.md) | Fixed | |
| [After a suspension, `send` was refused for 31 s](bugs/58-send-refused-after-suspension.md) | Fixed | |
| [A gateway and a replica ran on each other's folder](bugs/59-each-others-folder.md) | Fixed | |
| [`cluster run --init` skipped the guard of `init`](bugs/60-cluster-run-init.md) | Fixed | |
| [`genesis` accepted founders that cannot run](bugs/61-founders-that-cannot-run.md) | Fixed | |
| [SIGTERM to `cluster run` cost a takeover](bugs/62-sigterm-to-cluster-run.md) | Fixed | |
| [A new `cluster run` started the old program](bugs/63-the-earlier-program.md) | Fixed | |
| [After a power cut at peak load, gateways took 13 s to start](bugs/64-start-after-a-power-cut.md) | **Open** | |

### Suspected by a design review

| Bug | State | Later |
| --- | --- | --- |
| [Replay could overwrite a signed block](bugs/r1-replay-overwrites-signed-blocks.md) | Fixed | |
| [Repeats were known by 96 bits of an id](bugs/r2-truncated-ids.md) | Fixed | |
| [Three stakes could sit among every slot's witnesses](bugs/r3-three-liars-in-every-slot.md) | Fixed | |
| [Six lying leaders in a row fill the seals](bugs/r4-lying-leaders-fill-the-seals.md) | Fixed | |
| [After anyone's claim for a signed promise, no client sent the saved one](bugs/r5-saved-claim-never-sent.md) | Fixed | |
| [Two lost journals and a lagging third made the ledger sign heights again](bugs/r6-heights-signed-again.md) | Fixed | |
| [A piece was counted on a replica that had been wiped since](bugs/r7-piece-counted-on-a-wiped-replica.md) | Fixed | |
| [Skipping ahead forgets a drain, a sign-off and the peer sample](bugs/r8-a-skip-forgets-orders.md) | Fixed | |
| [Following the ledger could pass over a block](bugs/r8-blocks-left-unrecorded.md) | Fixed | |
| [A restarted gateway with a slow clock rejects its horizon](bugs/r9-slow-clock-rejects-its-horizon.md) | Fixed | |
| [Finality pauses in an early slot](bugs/r10-finality-pauses-in-an-early-slot.md) | Fixed | |
| [A disk full of backlog never prunes, and a start needs room](bugs/r11-no-room-to-make-room.md) | Fixed | |
| [Pages and promises against the size limits](bugs/r12-sizes-against-limits.md) | Fixed | |
| [Held entries need the ledger, and the disk holds more than `retain_bytes`](bugs/r13-retention.md) | Fixed | |
| [An interrupted `send` left no id](bugs/r14-interrupted-send.md) | Fixed | |
| [`log` without `--follow` could mix branches, and the stream's handshake had no timeout](bugs/r14-log-mixes-branches.md) | Fixed | [linked-pages](linked-pages.md) |
| [TypeScript called a transaction invalid on a gateway's word](bugs/r15-invalid-after-false-refusal.md) | Fixed | |
| [Strangers shared the relay's queue, a replica's places and Raft's log](bugs/r16-strangers-share-the-relay-and-the-ledger.md) | Fixed | |
| [`stages` showed `final` before `saved`](bugs/r17-final-before-saved.md) | Fixed | |
| [Small faults of the API, each seen once](bugs/r17-stalled-heads-and-lost-refusals.md) | Fixed | |

### Known as limits of 0.2.0

| Bug | State | Later |
| --- | --- | --- |
| [A saved fragment loses to its signer's unsaved rival](bugs/e1-saved-fragment-loses-to-its-rival.md) | Bound | |
| [A node without the schedule gets no proofs](bugs/e2-no-schedule-no-proofs.md) | **Open in part** | |
| [A starved follower gets a proof late](bugs/e3-starved-followers-get-a-proof-late.md) | **Open** | |
| [Forwarded transactions wait for a third turn](bugs/e4-forwarded-and-ordered-a-turn-late.md) | **Open** | |
| [On slow lines, takeover follows takeover and saves nothing](bugs/e5-takeovers-fail-on-slow-lines.md) | **Open in part** | |
| [Starved gateways depose one leader after another](bugs/e6-starved-gateways.md) | **Open** | |
| [A sign-off loses promises that witnesses still hold](bugs/e7-sign-off-loses-held-promises.md) | **Open in part** | [sign-off-on-the-ledger](sign-off-on-the-ledger.md) |
| [A gateway on a backup counts as a liar](bugs/e8-backups-count-as-liars.md) | Bound | [moves](moves.md) |
| [A sign-off makes gateways contradict their forgotten votes](bugs/e9-sign-off-and-forgotten-votes.md) | Fixed | [sign-off-on-the-ledger](sign-off-on-the-ledger.md) |
| [The chain waits when five of a slot's ten witnesses die](bugs/e10-five-witnesses-die.md) | **Open in part** | [benched-witnesses](benched-witnesses.md) |
| [A replica that restarts beside a dead one stops settlement](bugs/e11-a-restart-beside-a-dead-replica.md) | **Open in part** | [voting-a-replica-out](voting-a-replica-out.md) |
| [A majority that registers, shows life and stops halts the chain](bugs/e12-a-majority-that-stops.md) | **Open** | |
| [A fragment on five or six nodes of a large set may be lost](bugs/e13-five-copies-on-any-nodes.md) | Bound | |
| [A promise that was lost without a lie was never paid on an idle chain](bugs/e14-no-pay-on-an-idle-chain.md) | Fixed | [every-lost-promise-is-paid](every-lost-promise-is-paid.md) |
| [A gateway did not claim for promises that it gave out just before it died](bugs/e15-promise-leaves-before-its-record.md) | Fixed | [holders-claim](holders-claim.md), [answer-before-the-sync](answer-before-the-sync.md) |
| [A liar can shut the holders of signed promises out, and pay itself](bugs/e16-a-liar-dilutes-signed-claims.md) | Bound | [every-lost-promise-is-paid](every-lost-promise-is-paid.md) |
| [Losses that leave no trace on the disk](bugs/e17-losses-without-a-trace.md) | Fixed | [one-sync](one-sync.md) |
| [Two gateways can adopt each other's journal of format 1](bugs/e18-journals-that-name-no-key.md) | Fixed | |
| [A file whose folder could not be synced counted as held](bugs/e19-unsynced-file-counted.md) | Fixed | |
| [Clocks that are minutes wrong stop saving, or freeze the schedule](bugs/e20-wrong-clocks.md) | **Open in part** | |
| [Leaders that lie in a row each cost an attempt](bugs/e21-liars-in-a-row.md) | **Open** | |
| [A slot that was opened in vain costs seconds](bugs/e22-a-slot-opened-in-vain.md) | Not seen again | |
| [A sound leader is deposed in one run of `narrow-lines` in ten](bugs/e23-a-sound-leader-deposed-on-narrow-lines.md) | Not seen again | |
| [Loss in bursts at peak can overload the leader](bugs/e24-overload-under-bursts-of-loss.md) | Not seen again | |
| [Four slow spells that were never explained](bugs/e25-four-unexplained-slow-spells.md) | Not seen again | |
| [Entries that a failed disk never took do not delay an election](bugs/e26-entries-only-in-memory.md) | Refuted | |
| [A liar can raise the slot to sign off by 17](bugs/e26-slot-named-too-high.md) | Bound | |
| [Many addresses can fill the ledger's disks](bugs/e27-free-transactions-fill-the-disks.md) | Fixed | [archives](archives.md) |
| [A replica took a reader's word for its key](bugs/e28-unpaced-readers-and-waiting-health-checks.md) | Fixed | |
| [The calls of a client that had gone ran on](bugs/e29-departed-clients-and-held-buffers.md) | Fixed | |
| [A lying witness draws the log twice, and lent pieces cost long searches](bugs/e30-a-witness-draws-the-log-twice.md) | Fixed | [one-loop](one-loop.md) |
| [One address could keep new followers from a node](bugs/e31-one-address-takes-all-handshakes.md) | **Open in part** | |
| [A censor that gives way on every appeal keeps its turn](bugs/e32-censor-that-gives-way.md) | **Open in part** | |
| [A balance, a fate or an expiry came from one stale or lying node](bugs/e33-old-evidence.md) | Fixed | |
| [Honest gateways refused repeats of saved transactions](bugs/e34-repeat-refused.md) | Fixed | |
| [A slot can start 32 s early](bugs/e35-slots-that-start-early.md) | Bound | |
| [The inbox takes batches from the leaders of four slots](bugs/e35-who-may-post.md) | Bound | |
| [A gateway's process vanished after a pause](bugs/e36-a-gateway-that-vanished.md) | Not seen again | |
| [Two tests on real processes that had been loosened](bugs/e37-a-moved-gateways-first-turn.md) | Fixed | |
| [A handoff between distant gateways is late, and its test was moved](bugs/e39-late-handoff-between-distant-gateways.md) | Fixed | |
| [The simulator excused too much](bugs/e40-the-simulators-excuses.md) | Fixed | |
| [Faults that neither the audit nor the simulator drew](bugs/e41-what-the-checks-never-tried.md) | Fixed | |

### Found later, some of them in the fixes

| Bug | State | Later |
| --- | --- | --- |
| [The 66th copy of a waiting transaction got no answer](bugs/66th-copy-unanswered.md) | Fixed | |
| [A third gateway can change a connection's order](bugs/a-third-gateway-changes-a-connections-order.md) | Fixed in version 5 | [predecessors](predecessors.md) |
| [An absent gateway never rejoined a healthy chain](bugs/absent-gateway-never-rejoins-a-healthy-chain.md) | Fixed | |
| [An absent gateway rejoins while its disk takes nothing](bugs/absent-gateway-rejoins-on-a-stalled-disk.md) | Fixed | |
| [One address had 12 MB/s saved, where its share is 3 to 5](bugs/address-over-its-share.md) | Fixed | |
| [Submissions that were admitted and ordered got no answer](bugs/admitted-submissions-cut-off.md) | Fixed | |
| [Syncs of 0.8 s on all gateways leave none ready](bugs/all-disks-called-stuck.md) | **Open** | |
| [A TypeScript client with a fast clock got no balance from a follower](bugs/balance-from-one-follower.md) | **Open in part** | |
| [TypeScript's `balance` always threw with a fast clock and one node](bugs/balance-with-a-fast-clock.md) | Fixed | |
| [A node that was behind on a slow line never caught up](bugs/behind-on-a-slow-line.md) | Fixed | |
| [Calls of both clients outlasted their timeouts](bugs/calls-outlast-their-timeouts.md) | Fixed | |
| [`tidewater claim` gave up if its only node restarted](bugs/claim-ends-at-a-restart.md) | Fixed | |
| [A promise is called claimable after its evidence has expired](bugs/claimable-after-the-evidence-has-expired.md) | Fixed | |
| [`cluster run` stopped a whole host when one node died](bugs/cluster-run-stops-a-whole-host-when-one-node-dies.md) | Fixed | |
| [`cluster run` ended its host's nodes when its output had closed](bugs/cluster-run-stops-its-host-once-ready-if-its-terminal-closed.md) | Fixed | |
| [Cold backups go unnoticed until the next block](bugs/cold-backups-between-blocks.md) | Fixed | [moves](moves.md) |
| [A node whose final log is contradicted does not stop](bugs/contradicted-final-log.md) | Fixed | |
| [A proof that missed a node for 10 s never reached it without the ledger](bugs/convicted-leader-leads-on-after-a-cut-in-a-ledger-outage.md) | Fixed | |
| [A backup that skips ahead is taken for the gateway's own disk](bugs/copy-believed-after-a-skip.md) | Fixed | [moves](moves.md) |
| [A moved or upgraded node never starts under a read-only root](bugs/copy-under-a-read-only-root.md) | Fixed | |
| [The count of runs costs sound folders their votes](bugs/count-of-runs-costs-sound-folders-their-votes.md) | Fixed | [moves](moves.md) |
| [Thousands of addresses used up the room for submissions that wait to settle](bugs/crowd-leaves-no-room-to-wait.md) | Fixed | |
| [A damaged `ledger.state` reads as "nobody is slashed"](bugs/damaged-file-forgets-slashings.md) | Fixed | |
| [A gateway that heard nobody asked to rejoin](bugs/deaf-gateway-rejoins.md) | Fixed | |
| [A defragmented folder is taken for a copy](bugs/defragmented-folders.md) | Fixed | [moves](moves.md) |
| [Disks that are lost before the genesis time stop saving until a minute after it](bugs/disks-lost-before-the-start-time.md) | Fixed | |
| [A distant gateway without users declines every turn](bugs/distant-gateway-declines.md) | Fixed | |
| [The Rust client took a distant link for silent nodes](bugs/distant-link-taken-for-silence.md) | Fixed | |
| [Distant users wait for seconds after two attempts at a takeover](bugs/distant-users-wait-after-two-attempts.md) | Fixed | |
| [Five places where the documents on the API contradicted each other](bugs/documents-contradict-the-api.md) | Fixed | |
| [Emptied disks that have run once bear backups out](bugs/emptied-disks-that-ran-once.md) | Fixed | [moves](moves.md) |
| [Empty disks and sign-offs bear backups out](bugs/empty-disks-bear-backups-out.md) | Fixed | [moves](moves.md) |
| [Two ways in which a client misjudged its nodes](bugs/failed-fetch-rests-a-fast-rival.md) | Fixed | |
| [An empty gateway with a fast clock names a slot that the others refuse](bugs/fast-clock-names-a-slot-that-others-refuse.md) | Fixed | |
| [Final entries are lost with the disks of all who hold them](bugs/final-entries-go-with-all-disks.md) | Bound | [sign-off-on-the-ledger](sign-off-on-the-ledger.md) |
| [A final promise can be too long to claim](bugs/final-promise-too-long-to-claim.md) | Fixed | |
| [A gateway whose disk slowed first stayed unready after all were as slow](bugs/first-slow-disk-stays-unready.md) | Fixed | [answer-before-the-sync](answer-before-the-sync.md) |
| [A flipped bit in an earlier release's last sync passes for a torn write](bugs/flipped-bit-in-an-earlier-journal.md) | Fixed | |
| [The folder that a move leaves behind is never noticed](bugs/folders-left-behind.md) | Fixed | [moves](moves.md) |
| [`log --follow` exited on one node's bad signature](bugs/follow-exits-on-a-bad-signature.md) | Fixed | |
| [Followers stay on a branch that has lost](bugs/followers-stay-on-a-lost-branch.md) | Fixed | |
| [Gateways on a forked log give promises for good](bugs/forked-gateways-give-promises.md) | Fixed | |
| [A replica forwarded along a way that lost the answers](bugs/forwarded-answers-lost.md) | Fixed | |
| [Four backups of eight pass for moves](bugs/four-backups-pass-for-moves.md) | Fixed | [moves](moves.md) |
| [A gateway did not get through its claims in the first window](bugs/gateway-claims-too-slowly.md) | Fixed | |
| [A gateway outside the set was ready for a moment, and then blamed the network](bugs/gateway-outside-the-set-is-ready-for-a-moment.md) | Fixed | |
| [Moving gateways in turn stopped the chain](bugs/gateways-that-move-in-turn.md) | Fixed | |
| [A chain that started on fast clocks got beyond its limit](bugs/head-start-counts-takeovers.md) | **Open in part** | |
| [On a hung disk, reads of old entries blocked the reads that memory could serve](bugs/hung-disk-blocks-memory.md) | Fixed | |
| [A replica whose disk hung did not say so](bugs/hung-replica-never-says-so.md) | Fixed | |
| [`cluster run --init` marks half a host](bugs/init-marks-half-a-host.md) | Fixed | |
| [`init` refused a new key that had taken an old one's place](bugs/init-refuses-a-new-key-beside-an-old-note.md) | Fixed | |
| [While gateways join, the quorum alert is silent](bugs/joiners-hide-a-bare-quorum.md) | Fixed | |
| [Key files open to their group, and limits of zero](bugs/key-files-and-zero-limits.md) | Fixed | |
| [Large transactions deposed sound leaders on slow lines](bugs/large-transactions-depose-leaders.md) | **Open in part** | |
| [A victim's own claim did not convict the leader that had lied to it](bugs/late-claim-convicts-nobody.md) | Fixed | |
| [The ledger notes too small a lead if it is down at the genesis time](bugs/lead-noted-too-small.md) | **Open** | |
| [The ledger stays without a leader after slow disks have recovered](bugs/leaderless-after-slow-disks.md) | Fixed | |
| [A liar went free if the holder of its other fragment restarted](bugs/liar-never-slashed-if-the-holder-of-its-rival-restarts.md) | Fixed | |
| [Live leaders stopped their own signs of life, and distant successors were not waited for](bugs/live-leaders-stop-their-signs-of-life.md) | Fixed | |
| [One stale node made `log --level saved` print a lost branch, or fail](bugs/log-prints-a-lost-branch.md) | Fixed | |
| [Links that got longer were taken for a full line](bugs/longer-links-taken-for-a-full-line.md) | Fixed | [longer-links-stop-saving](bugs/longer-links-stop-saving.md) |
| [`lookup` gave the lost promise of a node that was cut off](bugs/lookup-gives-a-lost-promise.md) | Fixed | |
| [With many nodes listed, a subscription on a slow line took minutes to start](bugs/many-nodes-on-a-slow-line.md) | Fixed | |
| [A move of all gateways stops the chain if one was stopped earlier](bugs/move-of-all-in-turn.md) | Fixed | [moves](moves.md) |
| [A move of all gateways waits if one folder was vouched for](bugs/move-waits-beside-a-vouched-folder.md) | Fixed | [moves](moves.md) |
| [Moved folders lose their votes after an idle start on empty ones](bugs/moved-folders-after-an-idle-start.md) | Fixed | [moves](moves.md) |
| [A gateway that is moved off a full disk loses its votes](bugs/moved-from-a-full-disk.md) | Fixed | [moves](moves.md) |
| [Gateways that are moved while the chain goes on give up their votes](bugs/moved-gateways-go-blank.md) | Fixed | [moves](moves.md) |
| [A power cut soon after a move wipes a gateway's journal](bugs/moved-gateways-never-sync.md) | Fixed | |
| [Moved replicas were ready on files that were never synced](bugs/moved-replicas-never-sync.md) | Fixed | |
| [A sign-off loses what moved witnesses in reach hold](bugs/moved-witnesses-wait-for-the-ledger.md) | Fixed | [moves](moves.md) |
| [A newcomer's seal makes takeovers fail while some gateways lack the ledger](bugs/newcomers-seal-spoils-takeovers.md) | Fixed | |
| [Replicas with slow disks never elected a leader](bugs/no-leader-on-slow-disks.md) | Fixed | |
| [In a ledger outage, a client could not verify entries that the node still held](bugs/old-entries-unverifiable-in-an-outage.md) | Fixed | |
| [The TypeScript client signed by a reading of the slot that was up to 30 s old](bugs/old-reading-of-the-slot.md) | Fixed | |
| [Older backups bear newer ones out](bugs/older-backups-bear-newer-ones-out.md) | Fixed | [moves](moves.md) |
| [On a slow line TypeScript's `outcome` never ended](bugs/outcome-on-a-slow-line.md) | Fixed | |
| [Both clients took their own upload for a gateway's silence](bugs/own-upload-taken-for-silence.md) | Fixed | |
| [A liar's padded proof held back the real one, and filled every line](bugs/padded-proof.md) | Fixed | |
| [The live page never offered to claim a loss that nobody had reported](bugs/page-never-offers-a-claim.md) | Fixed | |
| [A passing read error in every Raft journal stopped the ledger for good](bugs/passing-read-error-stops-the-ledger.md) | Fixed | |
| [After a restart, a client could not verify held entries in a ledger outage](bugs/past-epochs-lost-in-a-restart.md) | Fixed | |
| [After a long wait, nobody answered for a lost promise](bugs/proofs-after-a-long-wait.md) | Fixed | |
| [Proofs left `tw_offences` and the status while the node ran](bugs/proofs-vanish-from-the-list.md) | Fixed | |
| [With 64 nodes listed, a reader on a slow line never caught up](bugs/races-fill-a-slow-line.md) | Fixed | |
| [Reads that shut out other reads](bugs/read-turns.md) | Fixed | |
| [Readers that caught up were cut off, with their payments](bugs/readers-cut-off.md) | Fixed | |
| [The outcome of a recent transaction needed the ledger](bugs/recent-outcome-needs-the-ledger.md) | Fixed | |
| [An order that was refused for want of an account could run later](bugs/refused-order-runs-later.md) | Fixed | |
| [Refused proofs of 8 MB each went into Raft's log](bugs/refused-proofs-fill-the-log.md) | Fixed | |
| [The retry of a registration was called refused, though the stake was taken](bugs/registration-refused-by-its-retry.md) | Fixed | |
| [A transaction whose promise answered a repeat was not ordered again when its fragment lost](bugs/repeat-not-ordered-again.md) | Fixed | |
| [A starting replica blamed one that had answered](bugs/replica-blames-one-that-has-answered.md) | Fixed | |
| [`TidewaterDiskStalled` could not fire for a replica](bugs/replica-has-no-disk-stalled-metric.md) | Fixed | |
| [A replica never started with one unreadable sector in its Raft journal](bugs/replica-never-starts-with-an-unreadable-raft-journal.md) | Fixed | |
| [A leader on a narrow line repeats its fragment ever more seldom](bugs/resends-grow-without-limit.md) | Fixed | |
| [A restarted gateway did not have its lost transactions ordered again](bugs/restart-forgets-lost-transactions.md) | Fixed | |
| [Restarted gateways with sound disks are listed as missing](bugs/restarted-gateways-listed-as-missing.md) | Fixed | |
| [The TypeScript client signed what a reused buffer held later](bugs/reused-buffer-is-signed.md) | Fixed | |
| [Three faults in claiming](bugs/review-claims.md) | Fixed | |
| [Runs that leave no note beside the key](bugs/runs-that-leave-no-note.md) | Fixed | [moves](moves.md) |
| [The Rust client gave up on `expiry_too_far`](bugs/rust-ignores-a-retry-time.md) | Fixed | |
| [`send` said "cannot reach" for a payment that was saved](bugs/saved-payment-called-unreachable.md) | Fixed | |
| [A second step of the clocks makes one slot last minutes](bugs/second-clock-step.md) | Fixed | |
| [The Rust subscription threw every second page away on a slow line](bugs/second-opinion-throws-a-page-away.md) | Fixed | |
| [In a ledger outage `send` waited behind balance calls](bugs/send-waits-behind-balance-calls.md) | Fixed | |
| [One leaver could make a waiting chain unrecoverable](bugs/set-changes-while-the-chain-waits.md) | **Open in part** | |
| [Settlement fell behind under 20% loss](bugs/settlement-under-heavy-loss.md) | Fixed | [ledger-transport](ledger-transport.md), [early-uploads](early-uploads.md) |
| [Short calls of both clients stayed with silent nodes](bugs/short-calls-stay-with-silent-nodes.md) | Fixed | |
| [A TypeScript call with a short timeout never left a silent node](bugs/short-timeout-never-leaves-a-silent-node.md) | Fixed | |
| [A sign-off counts a log that nobody can fetch](bugs/sign-off-counts-a-log-out-of-reach.md) | Fixed | [sign-off-on-the-ledger](sign-off-on-the-ledger.md) |
| [A sign-off counts gateways on empty disks as disks](bugs/sign-off-counts-empty-voters-as-disks.md) | Fixed | |
| [A sign-off misses a batch that was posted after the start](bugs/sign-off-misses-a-late-batch.md) | Fixed | [sign-off-on-the-ledger](sign-off-on-the-ledger.md) |
| [A sign-off on backups goes on from below the settled log](bugs/sign-off-on-backups-skips-the-ledger.md) | Fixed | [sign-off-on-the-ledger](sign-off-on-the-ledger.md) |
| [A sign-off of lost disks refuses the slot that the statuses name](bugs/sign-off-refuses-the-named-slot.md) | Fixed | |
| [A sign-off took an old block for a new one](bugs/sign-off-takes-an-old-block-for-a-new-one.md) | Fixed | [sign-off-on-the-ledger](sign-off-on-the-ledger.md) |
| [A sign-off of lost disks is refused when only the ledger's clock is off](bugs/sign-off-waits-for-the-ledgers-clock.md) | Fixed | |
| [On a slow clock a Rust signing outlived its timeout, and signed for a slot that had passed](bugs/signing-outlives-its-timeout-on-a-slow-clock.md) | Fixed | |
| [Six seeds fail in the last campaign before 0.4.0](bugs/six-seeds-of-the-last-campaign.md) | Open | |
| [A gateway that was slashed under 0.2.0 led after the upgrade](bugs/slashed-gateway-leads-after-an-upgrade-while-the-replicas-wait.md) | Fixed | |
| [A gateway with a slow disk delayed every promise, and stayed ready](bugs/slow-disk-delays-a-ready-gateway.md) | Fixed | [answer-before-the-sync](answer-before-the-sync.md) |
| [A disk that is slower than the log freezes the API](bugs/slow-disk-freezes-the-api.md) | Fixed | |
| [Sound leaders are deposed in a row after two attempts at a takeover](bugs/sound-leaders-deposed-after-two-attempts.md) | Fixed | |
| [After the upgrade from 0.2.0, a stale replica hides a slashing](bugs/stale-replica-hides-a-slashing.md) | Fixed | |
| [Gateways that waited to start were called silent](bugs/starting-gateways-called-silent.md) | Fixed | |
| [A stream gave up on a repeat that was ordered again](bugs/stream-gives-up-on-a-repeat.md) | Fixed | |
| [A subscription stayed with two slow nodes, though it knew six fast ones](bugs/subscription-stays-with-two-slow-nodes.md) | Fixed | |
| [Syncs piled up on a disk that serves one at a time, and promises left without a record](bugs/syncs-pile-up.md) | Fixed | [answer-before-the-sync](answer-before-the-sync.md) |
| [Ten liars drive the chain far ahead of the clock](bugs/ten-liars-drive-the-chain-ahead.md) | **Open** | |
| [A test of full buffers failed now and then](bugs/test-takes-a-read-limit-for-full-buffers.md) | Fixed | |
| [A gateway on a thin line leads, since its transport never gets sure of the line](bugs/thin-gateway-leads-after-one-cut.md) | Fixed | |
| [One trickling node held a TypeScript subscription for minutes](bugs/trickling-node-holds-a-subscription.md) | Fixed | |
| [TypeScript took a block from before the genesis time for overdue](bugs/typescript-takes-an-early-block-for-overdue.md) | Fixed | |
| [`gateway update` said "A block has it." too early if only the API changed](bugs/update-announces-its-block-early.md) | Fixed | |
| [A user deposes sound leaders with repeats](bugs/user-deposes-leaders-with-repeats.md) | Fixed | |
| [Users of a gateway on a shared line wait too long](bugs/users-wait-on-a-shared-line.md) | **Open** | |
| [`verify` took a forged sender from a leader's promise](bugs/verify-takes-a-forged-sender.md) | Fixed | |
| [`vouch` fails after a second move](bugs/vouch-after-a-second-move.md) | Fixed | [moves](moves.md) |
| [`vouch` run as root leaves a gateway unable to vote](bugs/vouch-as-root.md) | Fixed | [moves](moves.md) |
| [Tests of the transport that were loosened](bugs/w13-loosened-transport-tests.md) | **Open in part** | |
| [A connection's order is promised only through an honest gateway](bugs/w6-order-through-a-lying-gateway.md) | Fixed in version 5 | [predecessors](predecessors.md) |
| [Simulated nodes never read the settled log from the ledger](bugs/w8-simulated-nodes-never-read-the-ledger.md) | Fixed | |
| [A wait never noticed a promise that lost on a quiet chain](bugs/wait-misses-a-vacant-index.md) | Fixed | |
| [A node that withheld a final entry could have a kept promise called lost](bugs/withheld-entry-makes-a-promise-lost.md) | Fixed | |
| [A lying witness gets a sound leader taken for a censor](bugs/witness-gets-a-leader-taken-for-a-censor.md) | Fixed | |

### Shown on 0.4.0 by independent tests, or in its fixes

| Bug | State | Later |
| --- | --- | --- |
| [A charge kept a replaced key dangerous for a day](bugs/a-charge-keeps-a-replaced-key-dangerous-for-a-day.md) | Fixed in version 6 | |
| [A higher stake raised the charges of older gateways](bugs/a-higher-stake-raises-the-charges-of-older-gateways.md) | Fixed in version 6 | |
| [A start deleted sound final entries behind one bad bit](bugs/a-start-deletes-final-entries-behind-damage.md) | Fixed | |
| [An ordered send that is aborted gives no bytes](bugs/aborted-ordered-send-gives-no-bytes.md) | Fixed | |
| [The Ethereum adapter answered while it was behind](bugs/adapter-answers-while-behind.md) | Fixed | |
| [An archive that lacked thousands of files was called whole](bugs/archive-called-whole.md) | Fixed | |
| [A folder archive was read-only under the shipped unit](bugs/archive-read-only-under-systemd.md) | Fixed | |
| [Archiving stopped for good at a lost file](bugs/archiving-stops-at-a-gap.md) | Fixed | |
| [`balance` failed with a fast clock on a chain with admission](bugs/balance-fails-with-a-fast-clock-and-admission.md) | **Open in part** | |
| [A bucket on a slow line could never get a large piece](bugs/bucket-transfers-end-after-30-s.md) | Fixed | |
| [The chain waits out a clock error that is over](bugs/chain-waits-out-a-clock-error.md) | Fixed | |
| [Cut files lost a saved entry, brought back a dropped one, and filled a disk](bugs/cut-files-and-sign-offs.md) | Fixed | |
| [Dead witnesses are not benched after a failed handoff](bugs/dead-witnesses-are-not-benched-after-a-failed-handoff.md) | Fixed | |
| [Declared gas took all of an idle adapter's room](bugs/declared-gas-fills-the-adapter.md) | Fixed | |
| [A deposit stops a chain that skips slots](bugs/deposit-stops-a-chain-that-skips-slots.md) | Fixed | |
| [`doctor` advised starting a key that ran elsewhere](bugs/doctor-advises-a-second-process.md) | Fixed | |
| [`doctor` counted a gateway that only its own node heard](bugs/doctor-counts-a-gateway-that-only-it-hears.md) | Fixed | |
| [A gateway with a full disk counted as up](bugs/doctor-counts-a-gateway-with-a-full-disk-as-up.md) | Fixed | |
| [`doctor` found nothing wrong while nothing settled](bugs/doctor-finds-nothing-wrong-while-nothing-settles.md) | Fixed | |
| [`doctor` gave the quorum of an epoch that had not begun](bugs/doctor-gives-the-quorum-of-an-epoch-that-has-not-begun.md) | Fixed | |
| [`doctor` killed a node that was starting](bugs/doctor-kills-a-node-that-is-starting.md) | Fixed | |
| [`doctor` passed a half-copied folder](bugs/doctor-passes-a-half-copied-folder.md) | Fixed | |
| [An emptied gateway never rejoins beside slow disks](bugs/emptied-gateway-never-rejoins-beside-slow-disks.md) | Fixed | |
| [A kill or a disk fault stopped the Ethereum engine for good](bugs/engine-does-not-outlast-a-fault.md) | Fixed | |
| [Two errors print a URL's secrets](bugs/errors-print-a-urls-secrets.md) | Fixed | |
| [A deposit on an Ethereum chain was credited to nobody](bugs/ethereum-deposit-goes-to-nobody.md) | Fixed in version 6 | |
| [A log filter gave an event twice](bugs/ethereum-filter-repeats-events.md) | Fixed | |
| [Ethereum reads answered for another block](bugs/ethereum-reads-give-another-block.md) | Fixed | |
| [Overlapping sends from ethers failed with "nonce too high"](bugs/ethers-burst-gets-nonce-too-high.md) | Fixed in version 6 | |
| [The exchange drops a deposit past 2^53](bugs/exchange-drops-a-large-deposit.md) | Fixed in version 6 | |
| [The exchange refuses a payment that its predecessor funds](bugs/exchange-refuses-a-funded-successor.md) | Fixed | |
| [The exchange's admission takes the feed's time for its own lag](bugs/exchange-takes-the-feeds-time-for-lag.md) | Fixed | |
| [`feed` prints nothing, and succeeds, behind a load balancer](bugs/feed-ends-early-behind-a-load-balancer.md) | Fixed | |
| [The feed never passes a full block of messages on a slow line](bugs/feed-times-out-on-a-block-of-messages.md) | Fixed | |
| [The floor passed files that no archive had](bugs/floor-passes-a-last-copy.md) | Fixed | |
| [A gateway's folder outgrew `max_backlog_bytes`](bugs/folder-outgrows-the-backlogs-limit.md) | Fixed | |
| [A follower was ready while far behind](bugs/follower-is-ready-while-far-behind.md) | Fixed | |
| [A flood pauses saving for over 300 ms](bugs/flood-pauses-saving.md) | **Open** | |
| [A full disk leaves an empty key that cannot be made again](bugs/full-disk-leaves-an-empty-key.md) | Fixed | |
| [A ledger whose disks had filled never pruned again](bugs/full-disks-never-pruned.md) | Fixed | |
| [A restarted gateway denies its own saved answer](bugs/gateway-denies-its-answer-after-a-restart.md) | Fixed | |
| [Jitter on the ledger's links stalled settlement](bugs/jitter-on-the-ledgers-links-stalls-settlement.md) | Fixed | |
| [Votes to keep undid a change once a gateway had left](bugs/keep-votes-undo-a-change-once-a-gateway-leaves.md) | Fixed in version 6 | |
| [A leader that is killed forgets what it has just saved](bugs/killed-leader-forgets-what-it-saved.md) | Fixed | |
| [A late proof of a false seal was called invalid](bugs/late-proof-of-a-false-seal-is-called-invalid.md) | Fixed | |
| [A liar diluted the claims of a newcomer's users](bugs/liar-dilutes-the-claims-of-a-newcomers-users.md) | Fixed | |
| [One lost block file hid the entries of other blocks](bugs/lost-block-hides-others.md) | Fixed | |
| [`tw_messages` denies a queued message](bugs/messages-are-denied-beyond-the-last-block.md) | Fixed | |
| [A new follower never started once the archive had a gap](bugs/new-follower-reads-the-start-of-the-log-before-it-skips.md) | Fixed | |
| [Nothing is saved on links with a delay of one second](bugs/nothing-is-saved-on-very-long-links.md) | **Open in part** | |
| [Nothing settled while all clocks were before the genesis](bugs/nothing-settles-while-clocks-are-before-the-genesis.md) | Fixed | |
| [`offences` failed once a newcomer had signed a false seal](bugs/offences-fails-once-a-newcomer-has-signed-a-false-seal.md) | Fixed | |
| [Before version 5, a sign-off loses a tail if every witness is on a copied folder](bugs/old-rules-lose-a-tail-on-copied-folders.md) | Fixed | |
| [One bad byte on each gateway stopped settlement for good](bugs/one-bad-byte-on-each-gateway-stops-settlement.md) | Fixed | |
| [A sign-off that is ordered as a partition ends is too low](bugs/one-sign-off-is-not-enough.md) | Fixed | |
| [`owner show` denied the owner after a key was replaced](bugs/owner-show-denies-the-owner-after-a-key-is-replaced.md) | Fixed | |
| [`owner show` took a name for another gateway's key](bugs/owner-show-takes-a-name-for-another-gateways-key.md) | Fixed | |
| [Owners' late votes to keep undid a scheduled change](bugs/owners-late-keep-undoes-a-scheduled-change.md) | Fixed in version 6 | |
| [An owner's order that had run was called refused](bugs/owners-order-that-ran-is-called-refused.md) | Fixed | |
| [The retry that `enqueue` printed was another command](bugs/printed-retry-of-enqueue-is-another-command.md) | Fixed | |
| [A prompt claim waited a day beside an earlier slashing](bugs/prompt-claim-waits-a-day-beside-an-earlier-slashing.md) | Fixed | |
| [A quiet subscription starves the others on its connection](bugs/quiet-subscription-starves-the-others.md) | Fixed | |
| [Readers never get on under a low read limit](bugs/readers-stick-under-a-low-read-limit.md) | Fixed | |
| [The gauge `ready` was 1 while `/readyz` failed](bugs/ready-gauge-ignores-admission.md) | Fixed | |
| [A repeated `join --stake` failed once the stake had been raised](bugs/repeated-join-fails-after-the-stake-is-raised.md) | Fixed | |
| [A replaced key hid its owner's last order, and stayed in `rules show`](bugs/replaced-key-in-what-operators-see.md) | Fixed | |
| [A replaced key kept its seat while another gateway was down](bugs/replaced-key-stays-while-another-gateway-is-down.md) | Fixed in version 6 | |
| [Restarted gateways forget whom they benched](bugs/restarted-gateways-forget-whom-they-benched.md) | Fixed in version 6 | |
| [A returning replica deleted history that no archive had](bugs/returning-replica-deletes-history.md) | Fixed | |
| [A reporter's reward could go to the deposits' account](bugs/reward-goes-to-the-deposits.md) | Fixed | |
| [A second vote undid an ordered setting that it left out](bugs/second-vote-undoes-an-ordered-setting-that-it-left-out.md) | Fixed | |
| [`send` signs by a wrong clock after a pause of its gateway](bugs/send-signs-by-the-local-clock.md) | Fixed | |
| [Settlement fell behind on far links with heavy loss](bugs/settlement-falls-behind-on-far-links-with-heavy-loss.md) | **Open in part** | |
| [Settlement stopped once clocks that were an hour ahead were set right](bugs/settlement-stops-once-clocks-are-set-right.md) | Fixed | |
| [A sign-off misses a follower that has just restarted](bugs/sign-off-misses-a-restarted-follower.md) | Fixed | |
| [A skipped transaction's preconfirmation turned null](bugs/skipped-transaction-loses-its-preconfirmation.md) | Fixed | |
| [A slow first archive hid a sound second one](bugs/slow-archive-hides-a-sound-one.md) | Fixed | |
| [A sound node stayed unready after the chain's time went back](bugs/sound-node-stays-unready-after-time-goes-back.md) | Fixed | |
| [A steady, slow subscriber is cut off as stalled](bugs/steady-slow-reader-is-cut-off.md) | Fixed | |
| [A stranger took a newcomer's key](bugs/stranger-takes-a-newcomers-key.md) | Fixed in version 6 | |
| [Successors are refused falsely, overtaken or dropped](bugs/successors-wait-in-too-many-places.md) | Fixed | |
| [The test of a leader on a thin line passes by its draw](bugs/thin-line-test-passes-by-its-draw.md) | **Open** | |
| [Three failing seeds with liars](bugs/three-seeds-with-liars.md) | **Open in part** | |
| [A timer drops entries that the ledger knows of](bugs/timer-drops-entries-that-the-ledger-knows-of.md) | Fixed in version 6 | |
| [TypeScript's `query` gives an item twice across pages](bugs/typescript-query-repeats-an-item.md) | Fixed | |
| [One unreadable object stopped all pruning](bugs/unreadable-object-stops-pruning.md) | Fixed | |
| [An upload that began before the order is not waited for](bugs/upload-hides-the-order-from-its-sender.md) | Fixed | |
| [The adapter forgets an early nonce that still waits in the log](bugs/adapter-forgets-an-early-nonce.md) | Fixed | |
| [A forced transaction's preconfirmation says "ask again" for ever](bugs/forced-transaction-says-ask-again.md) | Fixed | |
| [An early nonce that is sent again gets a hash, and is not sent](bugs/resent-early-nonce-is-not-sent.md) | Fixed | |
| [Trial runs overfill a block](bugs/trial-runs-overfill-a-block.md) | Fixed | |
| [The watchers' test passes, and now and then never ends](bugs/watchers-test-never-ends.md) | Fixed | |
| [Each call to a dead ledger took megabytes](bugs/calls-to-a-dead-ledger-take-megabytes.md) | Fixed | |
| [A chain that got ahead while the ledger was down outran its schedule](bugs/chain-outruns-its-schedule.md) | Fixed | |
| [A replica's disk stays full of pieces beyond its last block](bugs/disk-stays-full-of-pieces-beyond-its-blocks.md) | Fixed | |
| [`doctor` chose its advice by parsing English](bugs/doctor-parses-what-the-chain-waits-for.md) | Fixed | |
| [`doctor` passed a node that lacks the coming rules](bugs/doctor-passes-a-node-that-lacks-the-coming-rules.md) | Fixed | |
| [`doctor` passed folders that lose their votes](bugs/doctor-passes-folders-that-lose-their-votes.md) | Fixed | |
| [Dropping a replaced key leaves no slot that can run](bugs/dropping-a-replaced-key-halts-the-chain.md) | Fixed | |
| [The exchange believes a gateway that is cut off](bugs/exchange-believes-a-gateway-that-is-cut-off.md) | Fixed | |
| [The exchange admits nobody while its first node is unready](bugs/exchange-never-leaves-an-unready-follower.md) | Fixed | |
| [The feed stopped at a deposit on a node without the ledger](bugs/feed-stops-on-a-node-without-the-ledger.md) | Fixed | |
| [A generation goes back after a sign-off](bugs/generation-goes-back-after-a-sign-off.md) | Fixed | |
| [A late claim failed with the search for proofs](bugs/late-claim-fails-with-the-search-for-proofs.md) | Fixed | |
| [A leader and two liars deceive an emptied gateway](bugs/liars-deceive-an-emptied-gateway.md) | Fixed | |
| [Lost pieces are no longer reported once their blocks are back](bugs/lost-pieces-unreported-once-their-blocks-are-back.md) | Fixed | |
| [A mapped file kills a gateway on a full disk](bugs/mapped-file-kills-a-gateway.md) | Fixed | |
| [A node never learnt of settlement past a lost block](bugs/node-never-settles-past-a-lost-block.md) | Fixed | |
| [0.4.0 deleted a journal that had a record of version 6](bugs/older-program-deletes-a-newer-journal.md) | Fixed | |
| [One founder's mistyped port breaks every client](bugs/one-founders-port-breaks-every-client.md) | Fixed | |
| [Pollers ran up a debt that stopped everyone's reads](bugs/pollers-run-up-a-debt-that-stops-everyones-reads.md) | Fixed | |
| [Readers over their limit held all places at the ledger](bugs/readers-over-their-limit-hold-all-places-at-the-ledger.md) | Fixed | |
| [Reads answered null where the node could not tell](bugs/reads-answer-null-where-they-cannot-tell.md) | Fixed | |
| [A gateway at a limit refuses a repeat of what it has saved](bugs/repeats-are-refused-at-a-limit.md) | Fixed | |
| [Replicas kept turning unready when a needed disk synced in a second](bugs/replicas-turn-unready-beside-a-slow-disk.md) | Fixed | |
| [`send` failed while its address read the log](bugs/send-fails-while-its-address-reads-the-log.md) | Fixed | |
| [Slow subscribers shut other readers out](bugs/slow-subscribers-shut-other-readers-out.md) | **Open in part** | |
| [A replica that was voted out cannot stand in for one that crashes (open)](bugs/voted-out-replica-cannot-stand-in.md) | **Open** | |
| [Ethereum filters are lost when the engine restarts](bugs/ethereum-filters-are-lost-at-a-restart.md) | Fixed | |
| [A wallet gets a hash, and its transaction never runs](bugs/ethereum-hash-that-never-runs.md) | Fixed | |
| [A skipped transaction loses its preconfirmation once it is forced in](bugs/forced-transaction-loses-its-preconfirmation.md) | Fixed | |
| [One high tip sets every wallet's fee](bugs/one-tip-sets-every-wallets-fee.md) | Fixed | |
| [A paused adapter answers from a stale head](bugs/paused-adapter-answers-from-a-stale-head.md) | Fixed | |
| [One cheap transaction takes a gigabyte of the engine's memory](bugs/precompile-cache-has-no-bound.md) | Fixed | |
| [Reads wait ten minutes on a hung engine](bugs/reads-wait-on-a-hung-engine.md) | Fixed | |
| [A running feed hangs with no error after a sign-off](bugs/running-feed-hangs-after-a-sign-off.md) | Fixed | |
| [Viem cannot spend a small balance](bugs/small-balance-gets-no-gas-estimate.md) | Fixed | |
| [An emptied gateway waits for minutes beside seven voters](bugs/emptied-gateway-waits-beside-seven-voters.md) | Fixed | |
| [An engine that is killed at its first block never starts again](bugs/engine-killed-at-its-first-block.md) | Fixed | |
| [The exchange's admission counts a repeated predecessor twice](bugs/exchange-counts-a-repeated-predecessor-twice.md) | Fixed | |
| [The exchange's admission forgets a predecessor that a rewind takes back](bugs/exchange-forgets-a-rewound-predecessor.md) | Fixed | |
| [A reboot of emptied gateways during a sign-off needs a second one](bugs/reboot-during-a-sign-off-needs-a-second.md) | **Open** | |
| [A lost block hid the messages of other blocks](bugs/lost-block-hides-messages.md) | Fixed | |
| [Replacing disks and archives by the manual lost history](bugs/new-disks-skip-the-last-copies.md) | Fixed | |
| [An archive on a slow line served nobody](bugs/slow-archive-serves-nobody.md) | Fixed | |
| [Calls refuse a contract as their sender, and mislead wallets](bugs/calls-refuse-a-contract-as-sender.md) | Fixed | |
| [A command pays, and then aborts because it cannot print](bugs/commands-abort-when-they-cannot-print.md) | Fixed | |
| [The simulator takes a convicted leader's 21 ms for a whole slot](bugs/convicted-leaders-instant-counts-as-a-slot.md) | Fixed | |
| [`doctor` missed an outer firewall, and found a false fault behind some NATs](bugs/doctor-misses-an-outer-firewall.md) | Fixed | |
| [Beside a node of 0.4.0, `doctor` names no slot to sign off](bugs/doctor-names-no-slot-beside-0-4-0.md) | Fixed | |
| [Four liars that are no witnesses hide a slot](bugs/four-liars-hide-a-slot.md) | **Open in part** | |
| [A replica with a hung disk was bound into every quorum](bugs/hung-replica-is-bound.md) | Fixed | |
| [`join` fails with a stake of zero, and just after a withdrawal](bugs/join-with-no-stake-or-after-a-withdrawal.md) | Fixed | |
| [Kept transactions are dropped without a chance to run](bugs/kept-transactions-are-dropped-untried.md) | Fixed | |
| [A leading replica on a thin line keeps settlement behind](bugs/leader-on-a-thin-line-keeps-the-ledger-behind.md) | **Open** | |
| [After a sign-off, liars hide a later slot from an emptied gateway](bugs/liars-hide-a-slot-after-a-sign-off.md) | Fixed | |
| [A node whose log ended in lost history never skipped ahead](bugs/log-ends-in-lost-history.md) | Fixed | |
| [No block was sealed with a round trip of over 1.4 s](bugs/no-block-on-links-of-seconds.md) | **Open in part** | |
| [A replica never rejoined across one broken link](bugs/no-rejoin-across-a-broken-link.md) | **Open in part** | |
| [A node stayed unready once no gateway answered it](bugs/node-stays-unready-once-no-gateway-answers.md) | Fixed | |
| [A plain transaction overtakes a successor whose predecessor has lost](bugs/plain-transaction-overtakes-an-orphan.md) | Fixed | |
| [A plain transaction overtakes a successor whose predecessor is sent again](bugs/plain-transaction-overtakes-for-a-resent-predecessor.md) | Fixed | |
| [After a power cut, a gateway denies what it has answered as saved](bugs/ready-before-its-answers-are-back.md) | Fixed | |
| [One file that the only archive refused stopped all pruning](bugs/refused-file-stops-pruning.md) | **Open in part** | |
| [A replica with a closed port was never voted out](bugs/replica-with-a-closed-port-is-never-voted-out.md) | Fixed | |
| [A follower that has just restarted gets a proof late](bugs/restarted-follower-gets-a-proof-late.md) | **Open in part** | |
| [`sign-off` exits with 1 though all is well](bugs/sign-off-fails-though-all-is-well.md) | Fixed | |
| [The status, the metrics and the alerts overstated how many gateways may stop](bugs/status-overstates-how-many-gateways-may-stop.md) | **Open in part** | |
| [A stall of the ledger failed any test that gave an order](bugs/a-stalled-ledger-fails-tests-of-commands.md) | Fixed | |
| [Cases that failed, or could not set up, by chance](bugs/cases-that-failed-by-chance.md) | Fixed | |
| [`doctor` allowed a stop that left no slot its witnesses](bugs/doctor-allows-a-stop-that-leaves-no-slot-its-witnesses.md) | Fixed | |
| [The ledger's leader is never replaced when only its line gets long](bugs/far-ledger-leader-is-never-replaced.md) | Fixed | |
| [A repeat over a limit is reported as expired](bugs/repeats-are-reported-as-expired.md) | Fixed | |
| [A gateway that restarts on a slow clock denies its own saved answer](bugs/slow-clock-ends-a-gateways-doubt.md) | Fixed | |
| [A successor is refused without its half second](bugs/successor-is-refused-without-its-wait.md) | Fixed | |
| [The test of hung appends hangs now and then](bugs/test-of-hung-appends-hangs.md) | Fixed | |
| [Plain transactions swap places behind an orphan](bugs/transactions-swap-behind-an-orphan.md) | Fixed | |
| [Two old disks stall a chain that restarted on fast clocks](bugs/old-disks-stall-a-chain-that-is-ahead.md) | Fixed | |

### Shown on 0.5.0 by independent tests, or in its fixes

| Bug | State | Later |
| --- | --- | --- |
| [Reading a balance wrote a transaction](bugs/a-balance-wrote-a-transaction.md) | Fixed | |
| [A disk that hangs just after a quick vote-out stops settlement](bugs/a-hung-disk-after-a-quick-vote-out.md) | **Open** | |
| [A marked entry that cannot run holds its account's nonce](bugs/a-marked-entry-that-cannot-run-holds-a-nonce.md) | Fixed | |
| [A replica that was behind ended the wait of restored ones, and the ledger forked](bugs/a-replica-that-is-behind-ends-the-wait.md) | Fixed while gateways run | |
| [A bucket's error text reached the public status](bugs/a-servers-text-reached-the-status.md) | Fixed | |
| [A TCP forwarder before the shipped nginx lets users claim addresses](bugs/a-tcp-forwarder-lets-users-claim-addresses.md) | Fixed | |
| [Archiving filled the replicas' lines](bugs/archiving-filled-the-replicas-lines.md) | **Open in part** | |
| [`config check` passed credentials that stopped the replica](bugs/config-check-never-read-a-buckets-credentials.md) | Fixed | |
| [A crowd of readers held up settlement](bugs/crowd-of-readers-holds-up-settlement.md) | **Open in part** | |
| [Ethereum adapters disagree on what is pending](bugs/ethereum-adapters-disagree-on-what-is-pending.md) | Fixed | |
| [Ethereum's gas is estimated in the last block](bugs/ethereum-gas-is-estimated-in-the-last-block.md) | Fixed | |
| [One query for Ethereum's logs takes the engine's memory](bugs/ethereum-log-queries-have-no-limit.md) | Fixed | |
| [Five seeds that the checker failed wrongly, and two that it failed rightly](bugs/five-seeds-that-the-checker-failed.md) | Fixed | |
| [The formats and the vectors ended at version 5](bugs/formats-ended-at-version-5.md) | Fixed | |
| [History was called lost during an outage, and nodes then deleted their tails](bugs/history-called-lost-during-an-outage.md) | Fixed | |
| [Kernels and drivers that fall short](bugs/kernels-and-drivers-that-fall-short.md) | **Open in part** | |
| [A proof took longer than a slot while most gateways were away](bugs/late-proof-while-most-gateways-are-away.md) | Fixed | |
| [Replicas and APIs took no IPv4 where `bindv6only` is set](bugs/no-ipv4-with-bindv6only.md) | Fixed | |
| [A bucket with Object Lock took no upload](bugs/no-upload-to-a-bucket-with-object-lock.md) | Fixed | |
| [One round of answers could miss an entry](bugs/one-round-of-answers-can-be-stale.md) | Fixed | |
| [Replicas pruned to one folder, which left one copy on one disk](bugs/pruned-to-one-folder.md) | Fixed | |
| [Ready with a hole in a pack, and history called lost behind a link](bugs/ready-with-a-hole-and-lost-behind-a-link.md) | Fixed | |
| [Calls to a stopped replica used up a NAT's ports](bugs/redials-use-up-a-nat.md) | Fixed | |
| [A set that shrank with a third of it down stopped for good](bugs/set-that-shrinks-with-a-third-down-halts.md) | Fixed | |
| [Settings that were misread, and keys in containers](bugs/settings-that-were-misread.md) | Fixed | |
| [Restored snapshots forked the ledger](bugs/snapshots-fork-the-ledger.md) | Fixed | |
| [Each subscriber read the log from the disk for itself](bugs/subscribers-crawl-after-a-restart.md) | Fixed | |
| [Takeovers allowed no time for the ledger](bugs/takeovers-ignore-the-ledger.md) | Fixed | |
| [Two early transactions with one nonce both get a hash](bugs/two-early-nonces-both-get-a-hash.md) | Fixed in version 7 | |
| [Two tests raced the ledger's own timeouts](bugs/two-tests-race-the-ledgers-timeouts.md) | Fixed | |
| [The lab reports violations when most gateways are cut off just after a lie](bugs/lab-blames-nodes-for-what-cut-off-gateways-hold.md) | Fixed | |
| [A rival header hides among a follower's holes](bugs/a-rival-hides-among-a-followers-holes.md) | Fixed | |
| [Ethereum blocks that are full by size lower the base fee](bugs/full-ethereum-blocks-lower-the-base-fee.md) | Fixed | |
| [A new follower among old gateways closed one gap a second](bugs/new-follower-closes-one-gap-a-second.md) | Fixed | |
| [Saving collapsed behind a driver that cuts segmented sends](bugs/segmented-sends-cut-in-silence.md) | Fixed | |
| [A thin link under loss spent three sends on each message](bugs/thin-links-stuck-in-echoes.md) | Fixed | |
| [A borrower makes the disk read for free](bugs/a-borrower-makes-the-disk-read-for-free.md) | Fixed | |
| [A cheaper rival of an early Ethereum nonce gets a hash too](bugs/a-cheaper-rival-of-an-early-nonce-gets-a-hash.md) | Fixed | |
| [A hub that trickled held its zone up for a second](bugs/a-hub-that-trickles.md) | Fixed | |
| [A lying hub can reorder a connection's transactions](bugs/a-lying-hub-can-reorder.md) | Fixed | |
| [A stuck follower asks the wrong peers](bugs/a-stuck-follower-asks-the-wrong-peers.md) | Fixed | |
| [A used Ethereum nonce gets a second hash from another adapter](bugs/a-used-nonce-gets-a-hash-from-another-adapter.md) | Fixed | |
| [An attester ended well, and left all withdrawals held](bugs/attester-leaves-a-hold-behind.md) | Fixed | |
| [Ethers' pending nonce is held for less than its cache lasts](bugs/ethers-nonce-is-held-too-briefly.md) | Fixed | |
| [The exchange died for good at a page that spanned two epochs](bugs/exchange-dies-at-a-page-of-two-epochs.md) | Fixed | |
| [A false state root became payable beside an honest attester](bugs/false-state-root-is-not-held.md) | Fixed | |
| [Restarted gateways put off a takeover by a second](bugs/restarted-gateways-wait-for-slots-that-they-sit-out.md) | Fixed | |
| [Sends that waited to hedge kept a client busy](bugs/waiting-hedges-spin.md) | Fixed | |
| [`tidewater withdraw` printed a secret key](bugs/withdraw-prints-a-key-file.md) | Fixed | |
| [Ordinary input stopped an attester, or was misread](bugs/withdrawals-input-as-people-save-it.md) | Fixed | |
| [A promise that is kept late counts as unclaimed](bugs/a-promise-that-is-kept-late-counts-as-unclaimed.md) | Fixed | |
| [A replica was ready before it had its vote back](bugs/a-replica-is-ready-before-it-has-its-vote.md) | Fixed | |
| [A takeover's witnesses fetched the log again](bugs/a-takeovers-witnesses-fetch-the-log-again.md) | Fixed | |
| [An adopted tail fills the send window](bugs/an-adopted-tail-fills-the-send-window.md) | Fixed | |
| [An unreadable pack was noted as empty](bugs/an-unreadable-pack-is-noted-as-empty.md) | Fixed | |
| [Nothing said that a gateway was held to its allowance](bugs/nothing-says-that-a-gateway-is-held-to-its-allowance.md) | Fixed | |
| [A gateway that restarts while the ledger is down forgets that it has no money](bugs/restarted-gateway-forgets-its-balance.md) | Fixed | |
| [The audit blames a joiner for what it never took](bugs/the-audit-blames-a-joiner-for-what-it-never-took.md) | Fixed | |
| [The audit never finished reading the state of a chain with fees](bugs/the-audit-never-reads-the-state-of-a-chain-with-fees.md) | Fixed | |
| [The lab could not adopt new rules on a chain of version 6](bugs/the-lab-cannot-adopt-on-version-6.md) | Fixed | |
| [Unsigned appeals get honest forwarders barred](bugs/unsigned-appeals-bar-honest-forwarders.md) | Fixed | [signed-appeals](signed-appeals.md) |
| [A parent can keep its child busy with valid chunks](bugs/a-parent-sends-valid-chunks-again.md) | Fixed | |
| [A gateway with a stated line declined for good](bugs/a-stated-line-declines-for-good.md) | Fixed | |
| [Five slow disks cost a slow takeover](bugs/five-slow-disks-cost-a-slow-takeover.md) | Not seen again | |
| [The lab blames followers after a power cut](bugs/followers-blamed-after-a-power-cut.md) | Fixed | |
| [A pipe loses tags, and ignores signals](bugs/pipe-loses-tags-and-ignores-signals.md) | Fixed | |
| [A successor was held for each repeat of its missing predecessor](bugs/a-successor-is-held-for-each-repeat.md) | Fixed | |
| [A dropped burst stalled a follower's stream](bugs/a-dropped-burst-stalled-a-stream.md) | Fixed | |
| [A rewind of an open Ethereum block with no logs is told to nobody](bugs/a-rewind-with-no-logs-is-told-to-nobody.md) | Fixed | |
| [Nothing watched the inodes of an archive's folder](bugs/archive-inodes-are-not-watched.md) | Fixed | |
| [Censors use up their victim's appeals](bugs/censors-use-up-their-victims-appeals.md) | Fixed | |
| [Links that got longer made every gateway call itself cut off](bugs/longer-links-cut-every-gateway-off.md) | Fixed | [longer-links-stop-saving](bugs/longer-links-stop-saving.md) |
| [Repeats of appeals pass the budget](bugs/repeats-of-appeals-pass-the-budget.md) | Fixed | |
| [A lookup failed when the ledger's two answers were of different blocks](bugs/fate-fails-across-two-blocks.md) | Fixed | |
| [A campaign forgot a withdrawn gateway's fees](bugs/campaign-forgets-a-withdrawn-gateways-fees.md) | Fixed | |
| [No status asked for the sign-off while the last slot still saved](bugs/no-slot-is-named-while-the-last-one-saves.md) | **Open** | |
| [A follower never learnt the gateways' time](bugs/follower-never-learns-the-gateways-time.md) | Fixed | |

### Shown on 0.6.0 by independent tests, or in its fixes

| Bug | State | Later |
| --- | --- | --- |
| [A backup that was written into the existing files passed for the folder, and a final entry was lost](bugs/a-backup-written-in-place-passes-for-the-folder.md) | **Open** | |
| [Less than a quorum could sign off, give up entries, or replace the attesters](bugs/a-coming-set-decides-for-the-running-one.md) | Fixed | |
| [A damaged pack lowered a replica's height, and an error passed for absence](bugs/a-damaged-pack-lowers-the-height.md) | **Open** | |
| [A false opening convicted nobody](bugs/a-false-opening-convicts-nobody.md) | Fixed | |
| [A false withdrawal used up a true one's number](bugs/a-false-withdrawal-uses-up-a-number.md) | **Open** | |
| [A full block was a ticket's last word](bugs/a-full-block-is-a-tickets-last-word.md) | Fixed | |
| [A hub had one room for all, and dropped what did not fit](bugs/a-hub-had-one-room-for-all.md) | Fixed | |
| [A gateway stopped voting while the volume of its notes hung](bugs/a-hung-volume-of-notes-stops-votes.md) | Fixed | |
| [A lost epoch passed for an outage](bugs/a-lost-epoch-passes-for-an-outage.md) | Fixed | |
| [After a gap of slots, a fragment that had lost counted as part of the log](bugs/a-lost-fragment-counts-as-too-old.md) | Fixed | |
| [Each new version of the rules gave the tests' seeds other duties](bugs/a-new-version-redraws-the-pinned-seeds.md) | Fixed | |
| [A sign-off dropped a saved entry, since its holder's notice waited](bugs/a-notice-waits-for-syncs-and-epochs.md) | **Open** | |
| [A power cut hid a backup that was written into the existing files](bugs/a-power-cut-hides-a-restore-in-place.md) | **Open** | |
| [Replicas behind published ports were never reached again after a restart](bugs/a-refused-port-is-kept-for-good.md) | Fixed | |
| [An exchange that served admission paid out money that nobody had](bugs/a-rehearsal-corrupts-the-book.md) | Fixed | |
| [A restarted replica never caught up on a line that carried the load](bugs/a-replica-fetches-what-the-leader-is-sending.md) | Fixed | |
| [A small withdrawal was debited and not paid](bugs/a-small-withdrawal-is-debited-and-not-paid.md) | **Open** | |
| [A leader that was stopped in a long turn did not hand it over](bugs/a-stop-hands-no-long-turn-over.md) | Fixed | |
| [A disk that was stuck for long dropped statements that are made only once](bugs/a-stuck-disk-drops-a-wish.md) | Fixed | |
| [A gateway on a thin line held its own users back for seconds](bugs/a-thin-gateway-starves-its-users.md) | **Open** | |
| [A wish by a time that is over](bugs/a-wish-by-a-time-that-is-over.md) | Fixed | |
| [An alert's series began with its first error](bugs/an-alert-s-series-began-with-its-first-error.md) | Fixed | |
| [An entry that cannot run holds its account's nonce](bugs/an-entry-that-cannot-run-holds-a-nonce.md) | Fixed | |
| [An overload deposes sound leaders](bugs/an-overload-deposes-sound-leaders.md) | **Open** | |
| [An overload turned admission off](bugs/an-overload-turns-admission-off.md) | Fixed | |
| [Nothing was archived in a store that knows no `x-amz-checksum-sha256`](bugs/bucket-refuses-the-checksum-header.md) | Fixed | |
| [A change of provider is no order to the alerts](bugs/change-of-provider-is-no-order-to-the-alerts.md) | Fixed | |
| [Checking a withdrawal took 2 ms](bugs/checking-a-withdrawal-takes-2-ms.md) | Fixed | |
| [`tidewater claim` waited in vain once its promise was kept after all](bugs/claim-waits-for-a-kept-promise.md) | Fixed | |
| [Gateways claim for one fragment at a time](bugs/claims-go-one-fragment-at-a-time.md) | Fixed | |
| [Claims made at once starved each other](bugs/claims-made-at-once-starve-each-other.md) | Fixed | |
| [The shipped clients kept an overload alive, or made one](bugs/clients-keep-an-overload-alive.md) | **Open** | |
| [Clients left a silent gateway late, and some never came back](bugs/clients-leave-a-silent-gateway-late.md) | Fixed | |
| [Clients misjudged gateways, and blocked their own waits](bugs/clients-misjudge-gateways-and-block-waits.md) | Fixed | |
| [`cluster new` put a thousand stakes on each node's key, and sponsored everyone](bugs/cluster-new-gives-stakes-away.md) | Fixed | |
| [Costly calls hang the Ethereum adapter](bugs/costly-calls-hang-the-ethereum-adapter.md) | Fixed | |
| [A forced Ethereum transaction that waits for room is called dropped](bugs/deferred-forced-transaction-is-null.md) | Fixed | |
| [The doctor passes faults, and names wrong causes](bugs/doctor-guesses-where-the-node-knows.md) | Fixed | |
| [The doctor judges the spread of a set that has not begun](bugs/doctor-judges-the-spread-of-a-set-that-has-not-begun.md) | Fixed | |
| [The doctor tells a replacement node to join](bugs/doctor-tells-a-replacement-node-to-join.md) | Fixed | |
| [Packets that came twice stalled settlement](bugs/duplicates-stall-settlement.md) | Fixed | |
| [Early Ethereum nonces beyond 1 MiB fail](bugs/early-ethereum-nonces-beyond-a-mebibyte-fail.md) | **Open** | |
| [Emptied gateways cut the wait for later blocks to 3 s](bugs/emptied-gateways-cut-the-wait-for-later-blocks.md) | Fixed | |
| [Ethereum's admission passes hundreds that one payment funds](bugs/ethereum-admission-sets-nothing-aside.md) | Fixed | |
| [The Ethereum adapter's answers and notices take memory without a bound](bugs/ethereum-answers-take-memory-without-a-bound.md) | **Open** | |
| [A filter that is polled through an outage is dropped as idle](bugs/ethereum-filter-is-dropped-after-an-outage.md) | Fixed | |
| [A gas estimate is too low for a block that comes late](bugs/ethereum-gas-runs-out-in-a-late-block.md) | **Open** | |
| [An Ethereum block's `gasUsed` is not what its receipts add up to](bugs/ethereum-gas-used-is-not-the-receipts-sum.md) | **Open** | |
| [A decimal quantity in the Ethereum genesis is read as hex](bugs/ethereum-genesis-digits-are-read-as-hex.md) | Fixed | |
| [Ethereum's reads miss the open block](bugs/ethereum-reads-miss-the-open-block.md) | Fixed | |
| [Ethers reuses a nonce behind a proxy that rewrites calls](bugs/ethers-is-not-known-behind-a-proxy.md) | Fixed | |
| [Every start of an attester placed a hold](bugs/every-start-of-an-attester-places-a-hold.md) | **Open** | |
| [The example's attester falls behind for good](bugs/exchange-attester-falls-behind.md) | **Open** | |
| [In a takeover in a far region, the dead leader's neighbours closed their users' streams](bugs/far-region-taken-for-a-cut-line.md) | Fixed | |
| [The feed waited in silence between a dead node and a stuck one](bugs/feed-waits-in-silence.md) | Fixed | |
| [A final entry is lost with six disks of eight, and its test passed by its seed](bugs/final-entry-lost-with-six-disks.md) | Bound | |
| [As process 1, a command ended before it had said what it had sent](bugs/first-process-drops-answers.md) | Fixed | |
| [A follower stayed ready on a branch that was signed off](bugs/follower-ready-on-a-signed-off-branch.md) | Fixed | |
| [A forced Ethereum transaction is crowded out for good](bugs/forced-ethereum-transaction-is-crowded-out.md) | Fixed | |
| [A gateway pays for what it never agreed to](bugs/gateway-pays-for-what-it-never-agreed-to.md) | **Open** | |
| [A gateway posted by whichever replica's time came last](bugs/gateways-post-by-one-replicas-time.md) | Fixed | |
| [A stream that was half closed got no answers through nginx](bugs/half-closed-stream-behind-a-proxy.md) | **Open** | |
| [History was called lost while a volume beneath the marker was away, or a bucket cut its answers](bugs/history-called-lost-under-a-mount-or-cut-short.md) | **Open** | |
| [No replica started while an archive's folder hung](bugs/hung-archive-folder-stops-starts.md) | Fixed | |
| [An archive was never used again after its hung volume was mounted anew](bugs/hung-calls-keep-an-archives-places.md) | Fixed | |
| [`init` ran beside the note that the key had voted, and deleted it](bugs/init-ignores-a-keys-runs.md) | Fixed | |
| [After a power cut, the notice of the last receipt waited for a sync](bugs/last-receipt-after-a-power-cut.md) | **Open** | |
| [A store that shows new objects late was flooded, and called damaged](bugs/late-store-is-flooded.md) | Fixed | |
| [The live page said that nothing had been sent through a busy gateway](bugs/live-page-calls-a-busy-gateway-idle.md) | Fixed | |
| [Links that got longer stopped saving for 20 s](bugs/longer-links-stop-saving.md) | Fixed | |
| [`owner sign` and `sign-off` went ahead although the answer was no](bugs/no-was-taken-for-yes.md) | Fixed | |
| [One account fills the room for skipped Ethereum transactions](bugs/one-account-fills-the-room-for-skipped-transactions.md) | **Open** | |
| [One block's logs have no bound](bugs/one-block-of-logs-has-no-bound.md) | **Open** | |
| [One client, or the vanished, take all of the Ethereum adapter's subscriptions](bugs/one-client-takes-all-ethereum-subscriptions.md) | Fixed | |
| [One of five could not restart beside a dead replica and a full disk](bugs/one-of-five-restarts-beside-a-full-disk.md) | Fixed | |
| [Operators are misled about where money is](bugs/operators-are-not-told-where-money-stays.md) | Fixed | |
| [A gateway outside the set called all others down](bugs/outsider-calls-all-others-down.md) | Fixed | |
| [An error printed a password that has a slash](bugs/password-in-a-malformed-url.md) | Fixed | |
| [A payment fails behind a repeat that admission refuses](bugs/payment-fails-behind-a-refused-repeat.md) | Fixed | |
| [The printed command for an outcome did not run](bugs/printed-outcome-command.md) | Fixed | |
| [A proxy on a trusted address lifts all limits in silence](bugs/proxy-on-a-trusted-address-lifts-all-limits.md) | **Open** | |
| [Replicas pruned to archives that one disk could take with it](bugs/pruned-to-archives-on-one-disk.md) | **Open** | |
| [Pruning freed nothing where holes cannot be punched](bugs/pruning-frees-nothing-without-holes.md) | Fixed | |
| [Repeated and stale batches had their signatures checked](bugs/repeated-batches-were-checked-again.md) | Fixed | |
| [A bucket's new key was never read](bugs/replaced-bucket-key-is-not-read.md) | Fixed | |
| [Restored replicas forked the ledger before anyone had shown them a block](bugs/restored-replicas-fork-before-anyone-shows-a-block.md) | Bound | |
| [Restored replicas forked the ledger while the gateways were down](bugs/restored-replicas-fork-while-the-gateways-are-down.md) | **Open** | |
| [A saved predecessor is called missing during a takeover](bugs/saved-predecessor-called-missing-in-a-takeover.md) | Fixed | |
| [The send windows of a large set buried the leader](bugs/send-windows-bury-the-leader.md) | **Open** | |
| [A node without the ledger stayed ready on an old settled log](bugs/settled-log-stands-still-without-the-ledger.md) | Fixed | |
| [The shipped nginx counted dead streams, and gave an IPv6 client any number](bugs/shipped-nginx-miscounts-connections.md) | Fixed | |
| [An adapter with a slow clock gives a stale nonce](bugs/slow-clock-gives-a-stale-ethereum-nonce.md) | **Open** | |
| [In a takeover on slow disks, sound gateways closed their users' streams](bugs/slow-disks-taken-for-a-cut-line.md) | Fixed | |
| [A slow engine is ready far over ten seconds behind](bugs/slow-ethereum-engine-stays-ready.md) | Fixed | |
| [The status offered a gateway to spare that only the ledger made spare](bugs/spare-counts-on-a-ledger-that-is-down.md) | Fixed | |
| [A starting gateway said that it was safe to stop](bugs/starting-gateway-is-safe-to-stop.md) | Fixed | |
| [Statuses and messages named a false cause, or a command that does not run](bugs/statuses-that-name-a-false-cause.md) | Fixed | |
| [Steps of the operator's manual do not run as written](bugs/steps-of-the-manual-do-not-run.md) | **Open** | |
| [Stored payments came back unknown: the client's half](bugs/stored-payments-called-unknown-by-the-client.md) | Fixed | |
| [A submission ends with no answer, or a false one](bugs/submissions-that-end-with-no-answer.md) | Fixed | |
| [Takeovers wait for the dead](bugs/takeovers-wait-for-the-dead.md) | **Open** | |
| [The first budget for retries failed sends that 0.6.0 saved](bugs/the-retry-budget-outlasts-an-outage.md) | Fixed | |
| [TypeScript could drop an epoch that it had just used](bugs/typescript-drops-an-epoch-in-use.md) | Fixed | |
| [With uneven zones, losing a quarter of the set stopped the chain for good](bugs/uneven-zones-stop-the-chain.md) | **Open** | |
| [An urgent transaction was refused for its size](bugs/urgent-arrival-refused-for-its-size.md) | Fixed | |
| [Users' reads of old entries at gateways held up settlement](bugs/users-old-reads-hold-up-settlement.md) | Fixed | |
| [Viem hears no event behind two adapters](bugs/viem-hears-no-event-behind-two-adapters.md) | **Open** | |

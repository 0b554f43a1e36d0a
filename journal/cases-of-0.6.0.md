# The cases and the known issues before 0.6.0

The cases had not been run as a whole since the saving path, the relay and the ledger's storage were rebuilt, and fees became the default. A model ran them, and then checked each known issue.
**The run found one regression, and it is incomplete:** of 450 cases, 54 never came out as expected and 33 were not run. Those of `ethereum` were run apart, and are not counted here.

## The run

The machine has 32 threads with IFMA, and was shared with builds and campaigns, at load averages of 120 to 850. Two to nine cases ran at once on four of its threads, and five more on whichever were free.
Most ran on `97d5cb50`. The second half of `clients` and most second runs had `ab69d3fd`, `a684090a` or `5d4953d8`. Most of `operating` and `reading` had the frozen `43474e4c`, on which 47 of 59 runs were right.
The nodes of `saving`, `ledger`, `clocks`, `clients` and `reading` mostly had their folders in memory, unless the case is about disks.

**Our wrong guess** was that cases mainly wait. A quiet chain of eight gateways takes 0.7 to 1 of a crowded thread, so all cases need over an hour on four threads that do nothing else.

| Area | Right | Known | Right on a later run | Never as expected | Not run |
| --- | --: | --: | --: | --: | --: |
| `archives` | 14 | 1 | 0 | 4 | 0 |
| `backups` | 32 | 0 | 0 | 1 | 0 |
| `clients` | 40 | 0 | 6 | 19 | 0 |
| `clocks` | 16 | 0 | 1 | 3 | 0 |
| `disks` | 22 | 3 | 1 | 1 | 0 |
| `ledger` | 44 | 3 | 4 | 4 | 0 |
| `network` | 20 | 1 | 0 | 3 | 1 |
| `operating` | 48 | 0 | 0 | 5 | 0 |
| `overload` | 15 | 0 | 1 | 3 | 0 |
| `reading` | 3 | 0 | 0 | 4 | 29 |
| `saving` | 26 | 0 | 1 | 1 | 2 |
| `sign-offs` | 29 | 2 | 5 | 1 | 0 |
| `slashing` | 14 | 0 | 4 | 4 | 1 |
| `upgrades` | 6 | 0 | 1 | 1 | 0 |
| **All** | 329 | 10 | 24 | 54 | 33 |

### Traced

| Case | Cause |
| --- | --- |
| `links-that-get-longer-steeply-stop-saving` | **A regression.** Every gateway called itself cut off. [The stop is fixed](bugs/longer-links-cut-every-gateway-off.md), and a slow recovery is left (K56). |
| `successors-are-refused-behind-a-predecessor-that-waits-at-the-gateway` | **Stale, and not mended.** It pauses all other gateways for 0.8 s. Its gateway now says that it is cut off and closes the stream, as the API says. It needs another way to hold the predecessor back, such as slow disks. |
| `settlement-falls-behind-when-links-turn-far-and-lossy` | K24, which this case shows now and then. A promise was unsettled for 39 s. |
| `gateway-floods-a-shared-line-that-it-takes-for-distance` | K36 did not show: 4.85 s against a limit of 5. It never showed in every run, so it stays on the list. |

### Right on a later run

These count apart, since a second run proves less than a first. No case, limit or seed was changed.

- The machine's disk was full for 90 s during the first run: `chain-stops-when-forwarded-answers-are-lost`, `history-outlives-a-failing-archive-and-every-replicas-disk`, `ledger-election-takes-minutes-on-very-slow-disks`, `ledger-leader-cut-from-gateways`.
- Wrong at first, on starved cores: `balance-throws-with-a-fast-clock-on-a-chain-with-admission`, `balance-throws-with-one-fast-clock`, `cancel-waits-behind-its-own-addresses-orders`, `claim-never-returns-for-a-promise-lost-without-a-lie`, `cut-file-still-fills-a-fuller-disk`, `large-send-fails-on-a-slow-uplink`, `rolling-upgrade-between-far-zones-under-loss`, `send-refused-for-30-s-after-a-suspension`. That starvation was the cause is likely and not shown, since only `send-refused-…` had a control on 0.5.0, which was right beside it. Most had a later build too.
- Not set up at first: `honest-gateways-slashed-after-a-sign-off-ahead-of-the-clock`, `liar-dilutes-the-claims-of-a-newcomers-users`, `liar-never-slashed-if-the-holder-of-its-rival-restarts`, `lost-transaction-forgotten-by-a-restart-after-its-claim`, `nothing-saved-before-the-schedule-ends`, `offences-fails-once-a-newcomer-has-signed-a-false-seal`, `paid-transfer-refused-when-repeated`, `saving-goes-on-without-two-thirds-or-without-the-ledger`, `sign-off-drops-a-saved-entry-that-a-witness-is-uploading`, `sign-off-drops-what-a-restarted-follower-holds`, `sign-off-loses-what-a-moved-witness-in-reach-holds`, `sign-off-of-witnesses-that-the-ledger-hears`.

### Not traced

All ran on starved cores and had no control, so **a regression is not excluded** for any of them.

- Wrong: `one-slot-lasts-four-minutes-on-clocks-250-s-ahead`.
- Wrong: `replicas-are-unready-while-a-new-archive-fills-their-lines`.
- Wrong: `saving-outlasts-the-ledger-by-the-ordered-lookahead`.
- Not set up in two or three runs, so perhaps stale: `claim-refused-for-too-many-epochs-after-a-long-wait`, `crowd-of-readers-holds-up-settlement`, `gateways-sign-off-a-slot-that-ran-after-the-order`, `liar-never-slashed-for-a-fork-at-a-takeover`, `liar-never-slashed-on-its-victims-late-claim`, `sound-leaders-deposed-after-two-attempts`.
- Not set up, broken off or out of time in their one run: `archive-is-called-whole-while-it-still-lacks-thousands-of-files`, `batch-of-reads-fills-memory`, `claim-says-lost-for-good-on-one-nodes-word`, `client-never-leaves-a-slow-gateway`, `client-never-returns-to-its-preferred-gateway`, `exchange-counts-a-repeated-predecessor-twice`, `exchange-misses-admissions-while-it-saves-its-ids`, `exchange-never-leaves-an-unready-follower`, `exchange-pays-twice-after-a-rewind-below-final`, `exchange-refuses-funded-users-while-its-follower-is-far-behind`, `exchange-refuses-funded-users-while-its-gateway-is-cut-off`, `exchange-turns-all-users-away-while-one-slot-runs-on`, `feed-never-resumes-from-a-lost-cursor-under-a-low-read-limit`, `fetch-burst-freezes-gateways`, `gateway-claims-too-slowly-for-the-first-window`, `gateway-refuses-a-successor-that-it-answered-before-a-power-cut`, `jitter-on-the-ledgers-links-stalls-settlement`, `keep-votes-undo-a-change-once-a-gateway-leaves`, `ledger-never-resumes-once-an-archive-outage-has-filled-its-disks`, `live-page-never-offers-to-claim-an-unreported-loss`, `loose-files-move-into-packs-through-kills`, `memory-and-disk-grow-while-chain-waits`, `moved-gateways-lose-saved-promises-in-a-power-cut`, `new-follower-never-starts-once-the-archive-has-a-gap`, `node-never-gets-past-ledger-batch`, `only-submission-of-a-successor-is-refused-and-ordered`, `owner-replaces-keys-under-load`, `owners-late-keep-undoes-a-scheduled-change`, `packet-limit-makes-a-short-surge-a-lasting-overload`, `peak-does-not-settle-under-20-percent-loss`, `ready-gateway-denies-its-saved-promise-after-a-power-cut`, `register-called-refused-by-its-own-retry`, `repeat-over-a-limit-is-reported-as-expired`, `replacing-a-stopped-nodes-key-leaves-no-slot-that-can-run`, `restarted-exchange-counts-a-repeated-predecessor-twice`, `restarted-gateway-on-a-slow-clock-denies-its-own-answer`, `schedule-runs-out-early-while-the-first-leader-is-down`, `send-behind-a-load-balancer-waits-for-a-frozen-gateway`, `transfer-fails-but-pays-and-its-retry-pays-again`, `transfer-of-everything-says-refused-but-pays`, `wait-never-sees-a-promise-lost-on-a-quiet-chain`.

### Not run

`exchange-refuses-an-ordered-payment-that-its-predecessor-funds`, `feed-never-passes-a-full-block-of-messages-on-a-slow-line`, `feed-stops-at-a-deposit-on-a-node-without-the-ledger`, `forwarded-transactions-wait-for-a-third-turn`, `held-entries-unreadable-in-a-ledger-outage-after-a-restart`, `log-dies-at-the-read-limit`, `log-fails-because-one-node-is-on-a-lost-branch`, `log-fails-behind-a-load-balancer`, `log-follow-exits-on-one-nodes-bad-signature`, `log-follow-joins-two-histories-from-one-node`, `log-follow-keeps-lost-entries-after-a-reconnect`, `log-follow-never-advances-on-a-slow-line`, `log-follow-settled-hangs-on-a-node-without-the-ledger`, `log-follow-throws-away-every-second-page-on-a-slow-line`, `old-entries-are-fetched-from-the-ledger-three-times`, `old-reads-freeze-live-reads-in-a-ledger-outage`, `paused-follower-is-ready-while-far-behind`, `quiet-subscription-starves-the-others-on-its-connection`, `readers-never-catch-up-under-a-low-read-limit`, `rewind-though-nothing-was-replaced`, `rewind-without-loss-after-skip`, `saving-pauses-on-starved-gateways`, `saving-pauses-on-very-slow-lines`, `slow-line-reader-with-many-nodes-never-catches-up`, `starved-followers-get-a-proof-late`, `steady-slow-subscriber-is-cut-off-as-stalled`, `subscribe-hangs-when-a-node-stalls-mid-answer`, `subscribe-held-for-minutes-by-a-trickling-node`, `subscribers-crawl-after-a-restart`, `subscription-starts-late-on-a-slow-line-with-many-nodes`, `subscription-starves-on-a-slow-line-with-many-nodes`, `subscription-stays-with-two-slow-nodes`, `tw-messages-denies-a-queued-message`.

### A last round

81 of the cases that were not traced or not run then ran once on `e6e24297`, 14 at a time, on a machine that was still crowded. **64 were right**, and three showed their known bug. Those on the lookahead and on clocks 250 s ahead were among the right ones.

- Wrong, and not traced: `replicas-are-unready-while-a-new-archive-fills-their-lines`, with a replica unready 63% of the time (K28), and `exchange-misses-admissions-while-it-saves-its-ids`, with waits of up to 463 ms.
- Not set up again, so **still unchecked**: `client-never-leaves-a-slow-gateway`, `crowd-of-readers-holds-up-settlement`, `gateway-claims-too-slowly-for-the-first-window`, `gateways-sign-off-a-slot-that-ran-after-the-order`, `new-follower-never-starts-once-the-archive-has-a-gap`, `node-never-gets-past-ledger-batch`, `old-entries-are-fetched-from-the-ledger-three-times`, `packet-limit-makes-a-short-surge-a-lasting-overload`, `peak-does-not-settle-under-20-percent-loss`, `send-behind-a-load-balancer-waits-for-a-frozen-gateway`, `sound-leaders-deposed-after-two-attempts`, `starved-followers-get-a-proof-late`.
- Without a verdict: `only-submission-of-a-successor-is-refused-and-ordered`, `archive-is-called-whole-while-it-still-lacks-thousands-of-files`.

## The known issues

The list had 92 rows, and has 56. Issue 58 asked for 37, by fixes alone, and **that is missed**: only 9 rows left because the fault is gone.

| What became of the 92 | Rows |
| --- | --: |
| Fixed | 7 |
| Not seen again, or no fault of ours | 2 |
| Moved to the manual, as bounds by design | 13 |
| Moved to the page on performance, as speed misses | 14 |
| Joined to another row | 6 |
| Kept | 50 |
| New rows, on top of those | 6 |

Each named test and case was checked to exist, and to be marked as its row says. We did not run the Rust tests for this, and rows with no test were checked only where a run is given below.

**Fixed.**

- Nothing watched [an archive's inodes](bugs/archive-inodes-are-not-watched.md).
- The lab [blamed nodes for what cut-off gateways hold](bugs/lab-blames-nodes-for-what-cut-off-gateways-hold.md), and reported `saving_not_resumed` when no slot could run. These were two rows.
- Censors used up a gateway's appeals, and unsigned appeals barred honest gateways. [Appeals are now signed](signed-appeals.md). These were two rows.
- A gateway [forgot that it had no money](bugs/restarted-gateway-forgets-its-balance.md). Its case is right, and has left the expected failures.
- No Ethereum subscription told of a rewind with no logs (`c0b29e67`).

**Gone without a fix.** [Five slow disks](bugs/five-slow-disks-cost-a-slow-takeover.md) cost no takeover in any of their three seeds. The signal that ended a paused engine was [a shell's SIGHUP](ethereum-open-block.md).

**Bounds by design.** Five witnesses that die at once. A majority that registers and stops. A round trip of over 3 s between replicas. Five seats in one slot of 4,000. A bare quorum of a small set. Readers on a line that drops without
queueing. Adopted transactions while no quorum is up. Version 5 with a gateway gone. A schedule that ended 18 hours ago. A third of followers callable. A newer follower below gateways of 0.5.0.
An urgent transaction behind a full window. The allowances' 90 GB a day.
Parts of two kept rows went there too: a folder copied without `move`, and nearly all gateways convicted.

**Speed misses.** A proof 0.4 s late at a restarted follower. Drops in a flood. Light messages, and long ones, when packets are lost in runs (two rows). Followers' 23 MB/s. Processor time off duty. Ethers' 380 ms.
The 250 ms after two sites are lost. Hedging after a takeover. A witness that keeps its pools back. Ethereum receipts' p99. `peak` on one machine. A lag of 260 ms when 25 of 64 die. TypeScript's large sends.
Parts of two kept rows went there too: 120,000 a second on rented machines, and the waits in a crowd of connections.

**Joined.**

| Row | Its two parts | What they share |
| --- | --- | --- |
| K3 | Pauses at 5 and at 2 Mbit/s | Lines far slower than the load. This is one trigger, and one cause is only argued. |
| K7 | Overload on a machine short of cores, and on a saturated one | They were the same observation. |
| K8 | Bursts of loss, and a surge, on four cores | Loss on machines with no spare core. One cause is only argued. |
| K23 | A second replica that crashes, or whose disk hangs | One that is voted out cannot stand in. |
| K30 | Liars, and a restart, that put the chain ahead | A slot's number is both a ballot and the time. |
| K43 | Handshakes, and places for followers | Nothing tells an attacker's addresses from a newcomer's. |

**Kept, though their seeds now pass.** A change of timing draws each run anew, so one pass shows nothing. K3's seed 301 paused for 351 ms, K39's seed 201 had no takeover, and K12's seed 1400009017 had no violation.

**New.** K14 had a test and no row. K9, K41, K47, K55 and K56 were found on the way to the release.

**Tests.** Of the 56 rows, 15 say "no test". We wrote no new test that is expected to fail for them: most need many machines or a saturated one, and the rest did not fit the time.

# A second reading of the saving path

A model that wrote none of it tested hubs, the transport beside release 0.5.0, witnesses that answer on a LAN, and hedging clients. It had four cores of a machine whose load average was 65 to 270, and dev builds of `0f5586cc` (A) and `941c78ee` (B).
So **no wait below says anything about speed**. No run gave a wrong answer, but some missed time limits.

## Finds

| | State |
| --- | --- |
| [A hub that trickles](bugs/a-hub-that-trickles.md) held its zone up for a second | Fixed in B |
| [A lying hub can reorder](bugs/a-lying-hub-can-reorder.md) plain transactions of one connection | Open. Promise 7 is narrower. |
| [Sends that waited to hedge](bugs/waiting-hedges-spin.md) kept a client busy | Fixed in B |
| The manual said that ordered senders never hedge. They do on a retry, which is harmless. | Corrected |

## What is promised, and what checked it

The lab records every send and answer, and checks them against the ledger's log and each node's. The cases' `judge` does the same for their streams.

| Promise | Checked by |
| --- | --- |
| 1 saved settles there, 2 one log, 4 no other history (the brief's first, second and fourth) | Every run below but the clients', which used the final log |
| 3 lies are proved and paid (the brief's third) | `liars`, the LAN run, and the campaigns |
| 5 once only, 6 only valid entries, 8 no answer misleads | The lab's runs and the upgrade. The clients' run checks 5 and 8. |
| 7 order | The same, ordered senders, and the tests of hubs |
| 9 no censorship | `censors`, `liars` |
| 10 saving resumes in 10 s | The lab's runs. **It failed in some:** see below. |
| 11 forced inclusion | Not aimed at |

## Runs

| Run | Build | Result |
| --- | --- | --- |
| `sim`, from seed 7,100,000: 200 of `crashes` and `liars`, 160 of `losses` and `denials` | A | No violation |
| `sim`, from 7,200,000: 50 each of `crashes`, `liars` and `losses` | B | No violation |
| `upgrade` from the real 0.5.0, at 3,000 a second with 8 followers, through version 7 | A | All 450,418 saved; longest gap 120 ms. **Followers lagged** by 5 s at the median and 31 at most. |
| `rolling-upgrade-between-far-zones-under-loss`, which is new: 20 gateways, 60 ms, 10% loss | B | 96,757 entries, no violation; longest pause 0.96 s. Its load is too light for hubs. |
| `hubs`, which is new, in `simulate` | B | All 66,007 saved; no takeover |
| `hubs` on real processes | B | No violation, but only 58,335 saved: it fell further and further behind once the liars began, with all cores busy |
| Ten gateways on a LAN; witnesses killed, paused, muted, wiped, on slow and full disks, and lying; three bad leaders | B | All 131,934 saved; 975 claims paid |
| `censors` on 16 gateways | B | All 24,188 saved |
| Six clients, Rust and TypeScript, with ordered senders; a follower, a closed port, a silent one and a forging proxy in their lists; 25 pauses and 3 kills | A | 31,648 sends, all with the right index and in order; at most 49 open files |

The lab refuses delay and loss in an upgrade, hence the case. `scripts/test-upgrade` would have built both programs again, so its last command was run by hand. Both runs of `hubs` had liars that were hubs. `failover` was not run, nor the recorder and the audit.

## The runs that missed time limits

`liars` and `crashes` ran side by side on 16 gateways, twice with the same seeds. A gateway got 0.04 to 0.09 cores, and round trips of 10 ms took up to 600.

| | First | Second, when the machine had eased at the start |
| --- | --- | --- |
| `liars` | A gap of 37 s that began before any lie, so two lies never fired | No violation; a gap of 12 s |
| `crashes` | `saving_not_resumed` twice, with gaps of up to 37 s, and one fault never fired | `saving_not_resumed` once: 20 s after all lost power |

With no faults, A and B side by side both stalled, for 6 and 12 s. So the trickling hub's fix is not the cause, and nor is the removal of the lines in doubt, which lies between them, though one pair cannot show that they made it no worse.
0.5.0 and B side by side both saved everything, with p99s of 1.1 and 1.2 s, but the machine was calmer then. We take this for the known pauses of starved gateways. **That is not proved.** `crashes`, `liars` and `hubs` need a run on a quiet machine.

## Read, and not run

- One lying neighbour can turn its zone's hubs off, by claiming a high rate or by filling a hub. That only brings back copies.
- A forged or replayed batch cannot make a leader look like a censor, since the tag covers the offsets and a pooled batch replaces no stream.
- A liar cannot put off the notes of wishes with a far slot, since wishes are cut to the next slot first.
- Nothing was found in the store's zeros or in the note of counted packs.

## Tests that others changed

All are agreed to, and none was restored.

| Change | Why it stands |
| --- | --- |
| Three tests of small windows and narrow lines are deleted | Their mechanisms are gone, and no test of whole nodes was changed for that. The test of longer periods came back with its mechanism. |
| Four tests of inlining, and the leader's repeats | They pin the new rule as exactly as the old |
| The gap in an archive | It only waits for the state that it always meant |
| The note of counted packs | An intact copy of an open pack should hold. The new test has holes in open and closed packs. |
| Four liars that hide a slot | The control is looser for each seed, but must now succeed six times, and the protected half has the old seeds and nine more |

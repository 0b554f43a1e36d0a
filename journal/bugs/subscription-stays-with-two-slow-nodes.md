# A subscription stayed with two slow nodes, though it knew six fast ones

**Found by** an independent test of the fixes, which a model ran. The [fix for starved slow lines](trickling-node-holds-a-subscription.md) had caused it.

**How it showed.** Of eight honest nodes, the first two had lines of 2 Mbit/s. Of a log of 12 MB, TypeScript had 336 of 600 entries after 60 s, and none from a fast node. Rust needed 16 s. Before that fix both needed 3 to 4 s.

**Cause.** Only one rival may fetch a page. It was the second slow node, and lost. From that one race both clients concluded that their own line was slow, and gave all rivals a head start longer than a step.
It eased only down to twice a step, so no race began again.

**Fix.** A lost race counts only against the rival that lost it. That one gets the longer head start, for 64 times as long as it fetched in vain. The others are asked as early as before, and take turns to be first, so that nodes that are down block nobody.
After a shared step that fails, all rivals rest for four times that step, so that a page that needs the whole line gets it. Every rest ends, so every node is tried again.

**An idea that I dropped.** Letting the one head start shrink below a step would begin each race just before the step's end, where even a fast rival loses.

**Cost.** A reader whose own line is slow shares one step with each rival, and again after each rest. Its first pages come at about half the line's speed.
At 1 Mbit/s with eight nodes, a log that the line brings in 14 s took 29 s (TypeScript) and 30 s (Rust).

**What is left.** A rival that proves an entry and then trickles its page keeps the other rivals from fetching until that step ends.

**Tests.** "a rival that was no faster keeps no other from its turn, and gets one again itself" failed on the earlier TypeScript client.
The three tests in `crates/client/src/rivals.rs` call new functions, so I saw them fail on a copy with the old rule put back: one lost race holds all rivals back for good, and their order is fixed.

**Cases.** One run of each, on a loaded machine. `testing/cases/reading/subscription-stays-with-two-slow-nodes` is right, after 7 s (TypeScript) and 8 s (Rust). With seven slow nodes of eight it took 11 s and 18 s.
`subscription-starves-on-a-slow-line-with-many-nodes`, `log-follow-never-advances-on-a-slow-line`, `subscribe-held-for-minutes-by-a-trickling-node` and `subscribe-hangs-when-a-node-stalls-mid-answer` are still right.

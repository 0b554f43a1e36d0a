# Live leaders stopped their own signs of life, and distant successors were not waited for

**Found by** the project's own runs of `simulate`, which [left it untraced](distant-users-wait-after-two-attempts.md), and by an independent test of the core on real processes. Models ran both.

**How it showed.** With round trips of 200 ms and transactions of 100 KB, a dead leader's sound successor lost its turn in 6 runs of 24. From 240 ms on, leaders were also deposed with no fault at all, 7 of 35
(`testing/cases/saving/distant-leaders-deposed-as-they-open`).

**Causes.** A trace of every message showed two.

1. An attempt at a takeover had 250 ms unless its leader was heard. The seals take 100 ms, the leader first speaks 35 ms after it opens, and that takes 100 ms more. In the trace it was heard 11 ms too late.
   A large opening takes long enough to be saved for the next attempt to win.
2. A leader stopped saying that it was working once too many witnesses' last receipts were 250 ms older than the newest. But those witnesses may have had nothing to answer, or may be distant, starved or
   fetching. The first receipt of a fragment then made all the others look lost, and 70 ms later the leader was "silent".

We did not find out why it was rarer in 0.2.0's day. The first cause is a race of a few milliseconds, so eight runs say little.

**Fix.** An attempt lasts at least four times the lag of its leader's word, and 50 ms. Liars can raise that only to what they get by speaking. A witness's time runs only from when another has answered a fragment that it has not.
It gets two round trips more, and time for a large fragment. On lines in doubt the rule is off.

**Wrong guesses.** I took a presence's lag for a round trip, as its comment says. It can be one leg, so twice the lag came to exactly the old 250 ms. Scaling the second rule by distance mended these runs, and not
[slow lines](large-transactions-depose-leaders.md) or [starved gateways](e6-starved-gateways.md). Without the rule, the loss of four witnesses stopped saving for 915 ms, and a test allows 550.

**Cost.** A live leader that has lost too many witnesses is given up on two round trips later, and on lines in doubt after up to 2.6 s. At 200 ms, a dead successor that is still taken for live costs 450 ms in place of 250.

**Test.** `a_distant_successor_keeps_the_turn_that_it_takes_over`. The earlier program has a second takeover with each of its four seeds. Seeds 1 to 16 have none with the fix, and the case is right.

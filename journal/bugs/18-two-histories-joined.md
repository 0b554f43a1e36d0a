# Bug 18: one node made the Rust subscription join two histories

**Found by** the independent test of the clients, which a model ran.

**How it showed.** A node showed the old page of an entry that had lost, and then true final pages. The reader kept the lost entry for good,
with no rewind, also after it had moved to an honest node.

**Cause.** The cursor verified each page alone. It took a final page to mean that all before it was final, and took a node's notice for the
place of a rewind ([bug 19](19-lost-entries-kept.md)).

**Fix.** The cursor is replaced by a trail (`crates/client/src/trail.rs`, `audit.rs`), as in TypeScript.

- A page must follow the last fragment by its hash, or start exactly at its end with a higher position. The second leaves a *seam*.
- A fragment stays open until a final promise shows it, or shows a descendant with no seam between. A final page is delivered only once nothing
  is open.
- A rewind needs a final promise of another fragment at that index, or a checkpoint that has passed the fragment and ends below it. A search finds
  the first one that differs. A node's notice only makes the client subscribe again.

**A wrong guess.** The report suggests checking each page's parent hash, and I began there. But a page starts and ends with entries, and an
idle leader signs 40 empty fragments a second, so at low load almost no page follows the last. Sending those headers has no bound on an idle chain.
So a liar can still get a lost entry delivered at the saved level, which any cut-off node can. It is taken back once the final log passes it.

My first version also lost an audit whenever `next` was cancelled, so a caller with short timeouts could have starved. The wait is kept between
calls.

**Cost.** While anything is open, a saved subscription makes two or more small calls every half second. A rewind comes when the replacement is
final, about a second later than before. `Subscription` is not `Sync`.

**Test.** `api::whatever_mix_of_true_stale_and_lost_pages_the_nodes_serve_a_reader_ends_with_the_final_log`: seeded histories with three forks,
and nodes that answer from any branch, lie about rewinds and hang up. Each rewind must go exactly to where the copy parts from the final log. The
seed fixes the history, and the timing of sockets the rest. I saw it fail before the fix, at seed 0. CI runs 16 seeds, and `SEEDS=240` passed.

**Case.** `testing/cases/reading/log-follow-joins-two-histories-from-one-node` passes, with and without `--control`.

# With many nodes listed, a subscription on a slow line took minutes to start

**Found by** an independent test of the clients' fixes, which a model ran.

**How it showed.** At 0.5 Mbit/s a page takes 30 s. With eight nodes the first entry came after over two minutes.

**Cause.** Each node had its own time for a page, which began at 15 s and doubled only after a try at that node. Each failure moved on to the next.

**Fix.** Both clients also keep what they learn of their own line. The second try in a row gets 90 s and the ninth 8 minutes, and the time that a page has needed holds for all nodes.
Doubling one shared time would have let each further node that trickles cost twice as much as the last.

**Cost.** Two nodes in a row that trickle cost 75 s more, if no rival overtakes them.

**Tests.** `a_slow_line_is_learnt_once_for_all_nodes`, its namesake in TypeScript, and `testing/cases/reading/subscription-starts-late-on-a-slow-line-with-many-nodes`.

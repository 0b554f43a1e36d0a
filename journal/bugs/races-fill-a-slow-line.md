# With 64 nodes listed, a reader on a slow line never caught up

**Found by** an independent test of the clients and the API, which a model ran. [Giving each rival its own rest](subscription-stays-with-two-slow-nodes.md) caused it.

**How it showed.** The log grew at 72% of a line of 1.5 Mbit/s. Both clients fetched nearly every page twice, and fell further behind (`testing/cases/reading/slow-line-reader-with-many-nodes-never-catches-up`).

**Cause.** A rival rests for 64 times its waste, so of 63 one was always due. And each took half of the line until the step ended.

**Fix.** A rival is dropped if after 1.5 s it has not sent twice as much as the node in use, provided that this one is sending. And while seven rest, the others get their head start too.
My first attempt had only the second part. That makes any number of nodes cost what eight do, and with eight the tester's reader was still 85 entries behind.

**Cost.** A reader stays with a node that has over half the speed of its rivals. Behind eight nodes in a row that are equally slow, a fast one is found only as their rests end, after minutes.

**Tests.** `many_nodes_share_no_more_steps_than_eight_do_and_all_get_a_turn`, `a_rival_goes_on_only_if_it_is_twice_as_fast_or_the_node_in_use_trickles`, and two like them in TypeScript.

# R14: `log` without `--follow` could mix branches, and the stream's handshake had no timeout

**Found by** a design review by reading, which a model did. Its third point is [the interrupted `send`](r14-interrupted-send.md).

**How it showed.** In tests only. A first node on a losing branch gave its lost entry, and the next node the entries after the winner. A server that
accepted a connection and said nothing held `stream::connect` for good.

**Cause.** `log` read each page alone. The handshake had no limit.

**Fix.** `Client::range` takes only final pages below the final length. Above it, a page must [fit the last](18-two-histories-joined.md), and across a
seam its node must hold the last fragment itself. Otherwise the command fails. The handshake has 10 s.

**What stays.** Above the final length, a node that lies about both can join two saved branches. Only finality can expose that, and `--follow` does.

**Cost.** One more call at each seam above the final length.

**Tests.** `api::a_range_does_not_join_two_branches_before_either_is_final`, which I saw fail with the check taken out, and
`a_stream_gives_up_on_a_node_that_never_answers_its_handshake`, which I saw fail before the fix. It has no case.

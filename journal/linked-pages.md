# Tying saved pages together

## The problem

Pages left out the empty fragments between them, so two pages joined by index alone. A reader asked the node whether it held the last fragment itself, and a
lying node said yes. It could so show the start of one saved branch and the rest of another ([the bug](bugs/r14-log-mixes-branches.md)). A subscription
took that back once the final log showed it, and `log` printed it for good.

## Options

Only the last was built.

| Option | Why not, or why |
| --- | --- |
| Wait for finality at each gap | On a quiet chain every page has a gap before it, so saved entries would come up to a second late. |
| A method that gives the headers | One more round trip for each page of a quiet chain. |
| All empty headers in each page | An idle leader signs 40 a second, so an hour's quiet makes 144,000. |
| **The empty fragments above the checkpoint, on request** | Chosen. They go in front as ordinary fragments, so neither encoding changes, and a client that does not ask sees what it saw before. |

Two pages now join by a hash, or on a fragment that is proved final. That removed the loose steps from both clients' trails: what is not final is one chain.

A saved page after a final fragment can still lose, as any saved page can. It could lie on another branch than that fragment only if its own slot was later
given up in favour of a rival that it had passed over, and it is then taken back like any other.

## Tests

`api::a_lying_node_cannot_join_two_saved_branches_across_empty_fragments` fails if the reader takes a saved promise for the last fragment, as it did. The TypeScript
test of a splicing node asserted that the splice was delivered and later taken back, and now asserts that it is never delivered.

# A pipe loses tags, and ignores signals

A model that had not written `send --pipe` drove it from Python, with odd lines and a reader that stops.

| Input | What happened | Cause |
| --- | --- | --- |
| A tag that is not UTF-8 | The transaction was sent, and its answer had no tag. A caller could pay again. | The request skipped the tag unread, and the separate reading of it failed in silence. |
| `[7]` | Its refusal had the tag 7, which may be another request's. | Serde reads a struct from an array too. |
| A carriage return between a tag's items | Python read the answer as two lines. | The tag was copied raw. |
| SIGTERM while nobody reads the answers | It never ended, however many came. | It waited for the writer, and no longer listened. |

Now the first is refused, the second has no tag, the third gets a space, and a second signal leaves the reader one second. `every_line_gets_one_answer_and_a_bad_one_spoils_no_other` has all four.

In two runs, six pipes also sent 49,000 lines at all four levels, while their gateways were killed, stopped, frozen and restarted, and one reader paused for 20 s. Each line had one answer, and the final log agreed with all of them.

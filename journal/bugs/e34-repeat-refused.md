# E34: honest gateways refused repeats of saved transactions

**Found by** this project's own reviews, which listed it as a limit. A design review by reading, which a model did, named two more paths.

**How it showed.** A user sent a saved transaction again, and was told `unavailable` or `overloaded`. I reproduced it in tests only.

**Causes and fixes.**

| The gateway | Did | Does |
| --- | --- | --- |
| has it in its saved log, and lags or hears no quorum | `unavailable` | answers from the log: a saved promise is evidence however old the log is |
| answered it on a collector's word, and its log lacks the fragment | judged it as new | keeps id and index until the final log passes them, and answers from that |
| has it in flight for another gateway's appeal | dropped the appeal, and judged it as new | lets the submission take the appeal's room |
| may not search its log for an expired one, at the client's read limit | `overloaded` | `unknown` |

I found the third while reading `Outbox::join`.

**What stays.** A submission that is turned away unread, at a client's limit or a full input queue, is refused with no look at the log:
that look would be work that the client has not paid for. Nor can a gateway know what another has forwarded, or what it forwarded itself
before a restart. So a refusal speaks of one submission, and [neither client makes a verdict of it](16-refused-but-ordered.md).

E34 also notes that a transaction sent again, whose first fragment loses, takes the second sending's place. I left that: promise 7 is about
transactions that are sent once.

**Cost.** One map entry for each transaction that a gateway answers, for about a second. I did not measure it.

**Tests.** In `protocol`: `a_gateway_that_is_cut_off_answers_a_repeat_from_its_log`, `a_gateway_stands_by_an_answer_that_its_log_lacks` and
`what_a_gateway_has_forwarded_for_an_appeal_is_not_refused`. In `api`: `a_gateway_that_may_not_search_for_an_expired_repeat_does_not_refuse_it`.
I saw all four fail before the fix. It has no case.

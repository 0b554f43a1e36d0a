# The Rust subscription threw every second page away on a slow line

**Found by** an independent test of the clients and the API, which a model ran.

**How it showed.** With two nodes and pages that took over 3 s, `log --follow` fell behind for ever (`testing/cases/reading/log-follow-throws-away-every-second-page-on-a-slow-line`).

**Cause.** A page that had arrived and was not yet taken counted as nothing new, so another node was asked. Its answer was acted on after the next page had arrived, and the move dropped that page.

**Fix.** No opinion is asked for or acted on while a page waits. One is dropped if the reader has come further since it was asked for.

**Cost.** None.

**Test.** `a_second_opinion_moves_only_a_reader_that_has_had_nothing_since`.

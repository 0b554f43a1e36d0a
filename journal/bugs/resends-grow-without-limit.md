# A leader on a narrow line repeats its fragment ever more seldom

**Found by** a review of the code, which a model did. It was shown in a unit test only.

**Cause.** The leader waited half as long as its oldest fragment had been unsaved. After a cut of a minute that no takeover could end, it might say nothing to its witnesses for 30 s more, against promise 10.

**Fix.** It waits 4 s at most. That is longer than any takeover gets, so the repeats crowd out no opening.

**Cost.** One repeat every 4 s to the witnesses that are silent.

**Test.** `protocol::a_leader_on_a_narrow_line_repeats_its_fragment_within_seconds_however_long_it_has_waited`. It was seen to fail without the fix.

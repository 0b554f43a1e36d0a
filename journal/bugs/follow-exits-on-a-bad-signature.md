# `log --follow` exited on one node's bad signature

**Found by** an independent test of the clients' fixes, which a model ran.

**How it showed.** While the honest node restarted, the other served a page with a wrong signature, and the command exited. The release has it too.

**Cause.** The command ended if the last error of a round of the nodes was a wrong signature. That says something of one node only.

**Fix.** It warns and tries again, as for any other error. The check at its start still ends it if the nodes serve another chain.

**Cost.** With only forging nodes it warns once and keeps trying.

**Test.** `cluster::a_followed_log_goes_on_after_a_bad_signature`, which I saw fail before the fix.

**Case.** `testing/cases/reading/log-follow-exits-on-one-nodes-bad-signature` passes, with and without `--control`, in one run of each.

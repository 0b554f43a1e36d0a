# A newcomer's seal makes takeovers fail while some gateways lack the ledger

**Found by** the second independent test of the core, which a model ran.

**How it showed.** Four of twelve gateways could not reach the ledger, and a newcomer was put in an epoch five minutes ahead. After a leader's pause of 0.6 s, the four refused up to eight sound openings
in a row with "gateway 12 is in no known epoch", and nothing was saved for up to 24 s.

**Cause.** A newcomer arms and seals as soon as any epoch names it, and a leader put all that it got into its opening. A witness needs every signer's key, and [without the ledger](06-minority-without-the-ledger.md) it gets an epoch only 32 slots ahead.
The same mistake let in a gateway that has left, whose key a witness may have forgotten.

**Fix.** A leader leaves out the votes and seals of those who are in no set from its floor's slot to its own. They count toward no quorum. The one exception is a seal with a higher floor than the leader's own, which happens only after a sign-off, and may be the only copy left.

**Cost.** None.

**Test.** `an_opening_has_no_vote_or_seal_of_a_gateway_whose_set_is_still_to_come` checks a leader's opening against the shorter schedule. It was seen to fail without the fix.
`testing/cases/saving/takeovers-refused-for-a-newcomers-seal` is right: 11 leaders were paused, no takeover was refused, and saving never paused for 0.5 s.

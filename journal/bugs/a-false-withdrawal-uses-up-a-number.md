# A false withdrawal used up a true one's number

**Found by** argument (J6). It was known issue K64.

**Cause.** The ledger kept one bit for each number, and so could not tell a repeat from another withdrawal.

**Fix.** From version 8 it also keeps what it has paid under the 16,384 highest numbers. It pays one again if every earlier payment was another withdrawal, in an earlier mandate.
The vote in between keeps an engine that renumbers by mistake from having anything paid twice. A number's records go together, so none can be paid again once it is forgotten.

| Also considered | Why not |
| --- | --- |
| A record of every payment | Each snapshot would grow by megabytes for 100,000 withdrawals, where the bits take 12 kB. |
| One digest for each page of bits | It shows that a page has a false payment, but not which. |
| Bits by the root of their page | The true ones beside the false one would be paid twice. |

**Cost.** Up to 1.1 MB of a snapshot, whose version is now 8.

**Still open.** A number below those 16,384 stays used, and liars can arrange that: `a_true_withdrawal_is_paid_however_many_…` is expected to fail. What they took is missing from the deposits in any case.
Blocks show only the bit, so the libraries call such a number paid, and only `tidewater withdraw` brings it.

**Test.** `withdrawals::version_8::after_a_vote_a_true_withdrawal_is_paid_once_…`.

# A reboot of emptied gateways during a sign-off needs a second one (open)

**Found by** the tester `b-core`, a model, in the [sign-off of the whole schedule](../sign-off-of-the-whole-schedule.md). The code before it passes.

**How it showed.** Three of eight gateways were emptied, and all ordered slot 181. The three crashed 2 s later and came back on the same folders. The chain stayed stopped, and all named slot 341.

**Cause.** A gateway without a record bounds its forgotten votes by the schedule that was published at this start, and the sign-off has just made the ledger publish more.

**Not fixed.** The change stays, since the bug that it mends could cost a stake. A gateway could store the bound of its first start, but it must then be sure that this folder is no restored copy.

**Test.** The case `reboot-of-emptied-gateways-during-a-sign-off-needs-a-second` is expected to fail.

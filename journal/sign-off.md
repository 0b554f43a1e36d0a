# Signing off, and who pays for it

## Naming the slot

Only the leader of a stuck takeover knew what it waited for, and with too many disks lost there may be no such leader. The
[audit](audit.md) met a chain that waited while no status named a slot.

Passing the leader's verdict on would still need a leader. Naming the highest wish is always enough, but moves every 2 s.
So each presence now says from which slot its sender has a record, and each gateway applies the walk's two counts to the
presences. In 300 simulated runs of four kinds of loss, operators signed off once, each the slot that its own gateway
named, and saving always resumed.

## A slot named too high

A liar's wish could raise the named slot by up to 17. Those slots then ran, and a takeover could pass them without their
witnesses, so a mere crash could lose a saved promise. Taking the third-highest wish would sometimes name too low a slot.
Instead a gateway now signs nothing in a slot that it has signed off. Too high a slot then only makes the next one start early.

## Paying for a lost promise

A saved promise can be lost with an honest leader in two ways: its witnesses return on old disks and deny it, or operators
sign off without them. The first had a proof that nobody built, and the second had none.

**Paying from the stakes without slashing** needs a second kind of window and account on the ledger, and lets a real liar
use the milder one first. Not built. **A further kind of proof** (built) reuses the report, the slashing and the claim, and
changes no stored format. New chains have since taken [the first way](compensation.md#charging-the-absent), because this one is harsh: a witness that is gone loses its whole stake, but only if a promise that it signed for was lost.

The proof must carry the settled opening. Any quorum of signed-off seals would not do, since the accuser could leave out
the seal of a witness that did speak. Only the holder knows of the loss, so the node that takes its claim builds the proofs.

A denied arming vote convicts too, but no node builds that proof: a promise does not carry the votes.

## An opening that did not fit

With 256 gateways, late seals that each pass on 128 headers come to 3 MB, and the limit is 2 MiB. Sharing reports between
seals would change a stored format. The leader now leaves out the largest seals that the walk can spare, down to a quorum,
1.6 MB. A quorum that passes on full-length reports of two slots would still not fit. An honest leader stops at 64 unsaved fragments.

## When nobody holds the last saved fragment

With a leader and all its witnesses destroyed, the others know of receipts for fragments that they will never get. No test
had that case, and a sign-off did not revive it, for two reasons. Every gateway counted itself as behind, and so as unfit
for any slot. And the seal of one operator who had not signed still carried those receipts as its floor, so the new leader
waited for the fragment for ever. A sign-off now excuses the lag, and the leader sets such a seal aside.

## When only a bare quorum signs

In the [audit](audit.md), saving once resumed 9.4 s after a sign-off, with no seal for 7.9 s. Four repeats of that run took under 2 s.
In the simulator's random losses every operator signs, which hid the cause. With a leader and its seven witnesses
wiped among 16, and 10 signing, one seed of 60 did the same: no seal for 10.5 s, then all for slot 29.

Its presences showed why. A sign-off excused the lag of the signers alone, so the other six still called themselves unfit. A slot could run only
if its leader and five witnesses had signed, and none from 7 to 28 had. All waited until the clock brought slot 29 within the 16 that may start early.
The first guess, that failed attempts had used the slots up, was wrong for that seed, and right for some among 24 gateways.

There the same plan often never resumed. A slot had been armed before the sign-off, above the one that the statuses named. The seals of those who
had not signed were set aside, and the signers had too few of its witnesses.

Each part of the fix was switched off in turn, on seeds 0 to 149 of three plans: that loss among 16, among 24, and among 24 with three groups of four
signing 2 s apart before the quorum. The times run from the quorum's sign-off.

| Without | Over 3 s, of 450 | Over 10 s | Longest |
| --- | --: | --: | --: |
| the whole fix | 90 | 10 | 9 never resumed |
| counting as a witness whoever holds all that is left | 18 | 3 | 13.9 s |
| naming the slots already tried | 88 | 8 | 8 never resumed |
| trying no slot while nobody holds the last saved fragment | 38 | 1 | 11.9 s |
| skipping slots for which no quorum of signers can still seal | 13 | 1 | 12.4 s |
| asking for three fit witnesses | 8 | 0 | 4.1 s |
| an attempt longer by the leader's wait for the last seals | 13 | 0 | 4.1 s |
| nothing | 13 | 0 | 4.1 s |

The first and third parts, without the second, made one seed stop for good that had resumed before. The need for the fourth came with the others: wishes fell from slot 8 to 6
within milliseconds as signers became fit, and the seals split three ways. The last two show no gain here, and the three witnesses cost a little. They
stay because a slot that is armed and then fails needs three signers among its witnesses, and because an attempt was seen to time out after 3.1 s, while
its takeover needed the grace period and that wait.

Seeds 1,000 to 1,399 played no part in the design:

| Plan | Median before, after | Over 3 s | Never resumed | Longest of the rest |
| --- | --- | --- | --- | --- |
| 16 gateways | 1.3 s, 1.3 s | 1, 0 | 0, 0 | 8.0 s, 2.8 s |
| 24 gateways | 1.4 s, 1.3 s | 173, 6 | 27, 0 | over 5 s, 4.1 s |
| 24, in groups | 1.3 s, 1.3 s | 42, 33 | 2, 0 | 9.3 s, 4.1 s |
| the `losses` mix with a bare quorum; 243 of 400 needed it | 0.2 s, 0.2 s | 3, 2 | 0, 0 | 4.2 s, 4.1 s |

**Not built.** A gateway that sees a quorum's sign-offs could lower its own floor, and so lead and seal like a signer. That would make all of this
needless, but it changes what a seal says without its operator's consent. A presence could say that its sender has signed, which changes a wire format.
The leader's wait of 1 s is most of the median. It is also the time in which a holder's copy can still arrive, so it stays.

Of the runs that still take 3 to 4 s, those traced had armed a slot that failed, so the next needed the grace period, or had split their seals. One cause is a
leader that has not signed and first learns of the lost fragment from the seals.

### A blank signer that rejoins late

The audit of that fix (`cf954a5`, seed 7601) found the chain dead after a bare quorum's sign-off, in `lost-holders`. Eight signers saw no quorum of signers yet, and went by the older rule to slot 7. Two blank
signers took their horizons 40 and 130 ms later, so they had no record of the slots up to 7. With the other six seals set aside, no quorum could ever speak for those.

The simulator had missed it because its blank gateways all rejoin at the same moment. With three gateways paused for 40 to 240 ms at the sign-off, 33 of 512 seeds failed. While the last saved fragment is
missing, signers now try no slot until they see a quorum of signers. Then none of the 512 failed, nor any of 1,024 new seeds with loss, 24 gateways and early signers. Of those, 12 took over 3 s and none over 5.

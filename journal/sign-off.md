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
changes no stored format. It is harsh: a witness that is gone loses its whole stake, but only if a promise that it signed for was lost.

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

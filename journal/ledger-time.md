# Settling when the clocks disagree

The inbox takes a batch from the leader of a slot between two before and one after ledger time. Gateways posted by their own
wall clocks. So with the ledger's clocks 10 s ahead, every batch was out of turn and nothing settled, while all nodes said
that they were ready.

## Whose time decides

Only the last option was built. The others fail on a requirement, so there was nothing to measure.

| option | verdict |
| --- | --- |
| a wider window | Any width has a skew that beats it, and a wide one lets most gateways post at once. |
| judge the poster by the slot of its batch's checkpoint | A backlog is posted in batches with old checkpoints, by the present leader. It would also let a past leader post at any time, and stored commands that were refused would replay differently. |
| ledger time follows the gateways | The ledger slashes gateways, so they must not be able to stop its blocks. |
| gateways post by ledger time (chosen) | The inbox's rule and its stored history stay as they are. Under a skew a gateway may post while it leads. |

With real processes and 10 s of skew, 140 saved entries settled in 10 s, which is the next block.

## Steps that cannot be taken back

Posting by ledger time left a worse case. Replicas that agreed on a time a day ahead published a day of schedule with a
frozen set, and that stayed after their clocks were mended. From the inside this looks like a real stall of a day. Only the
gateways' clocks tell the two apart, so gateways now report them, and a step goes to the middle one of three values: the old
course, the replicas' clocks and the gateways' median. Neither group can move ledger time alone while the other is heard.

With all three replicas' clocks set a day ahead under a running chain, the schedule still ended 162 slots ahead after 45 s,
and settlement went on. The same reports give every node two references for its own clock.

What is left: if all replicas are wrong while no quorum of gateways reports, the replicas are believed.

## A late start

While nothing settled, an epoch lasted a sixteenth of the time since the last settled slot. A genesis dated a month back
has settled nothing for a month, so its first real epoch lasted 45 hours. The purpose was to keep the number of epochs low,
and the rule now counts them: the length doubles after every 16 unsettled epochs. That grows as before while the ledger runs
and hears nothing, and a gap counts once. A real chain with such a genesis had 158 slots of schedule.

Tying the rule to the genesis version would have left existing chains with the fault after any long stall. So the command that
seals a block got a new number, and the old number keeps the old rule for replay.

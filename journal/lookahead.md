# How long a lookahead

## The question

In a model's trial as a user, saving stopped 352 s after two of three replicas did. That is the published schedule running out. Should the default be an hour?

A quorum could already [order](rules-by-epoch.md) the stake, the lookahead and the claim window. So the choice is only where a chain starts.

## What an hour costs

The ledger's own rules among 64 gateways, in virtual time and in minutes (`c294f008`, the test `minutes_that_each_change_of_the_set_takes`):

| Lookahead | 5 | 15 | 60 |
| --- | --: | --: | --: |
| The schedule lasts | 5.5 | 15.5 | 60.5 |
| A newcomer is seated | 5.5 | 15.5 | 60.5 |
| A leaver is unseated | 5.5 | 15.5 | 60.5 |
| It can withdraw | 15.7 | 25.7 | 70.7 |
| A slashed liar is unseated | 5.4 | 15.4 | 60.4 |
| A dead gateway is unseated | 15.1 | 26.2 | 71.2 |

Each minute without the ledger is bought with a minute on every row. A slashed liar goes on witnessing for that long with nothing left to lose, and a stolen key can burn its stake until a leaver could withdraw.
If a quorum loses its disks, the chain also waits out the whole schedule.

On real processes, eight gateways ordered 1,800 slots and saved 300 transactions a second, and all replicas were killed (`saving-outlasts-the-ledger-by-the-ordered-lookahead` on `4262c392`):

| Minutes without the ledger | 0 | 10 | 20 | 30 | 37 |
| --- | --: | --: | --: | --: | --: |
| A gateway's backlog, MB | 0 | 60 | 120 | 178 | 221 |
| Its memory, MB | 60 | 145 | 161 | 147 | |

There was no takeover, and the 665,000 entries had settled 20 s after the replicas' start. **The run was ended at 37 minutes, for want of disk, and so its promises were not checked.** With 40 slots the same case checks them.
I had reckoned with 170 MB for each gateway, and each folder had 1,660. A light load makes many small syncs, which is my guess at the cause. So `max_backlog_bytes` says little about the disk there.

At the peak, 10 MB/s make 36 GB an hour on every node, by arithmetic. Gateways refuse at 4 GiB, after seven minutes. So an hour's schedule alone would buy a busy chain 100 s.

## The choice

The default stays at five minutes. The costs of an hour come with every join, leave, lie and theft. Its gain comes only in an outage of between six and sixty minutes, and only with nine times the room for a backlog.
Planned work needs no default: the ledger extends the schedule by 17 minutes a block once a quorum has asked.

Two ways to have both were dropped on paper:

- **Let the last epoch repeat while the ledger is silent.** A gateway cannot tell a dead ledger from one that it does not reach, which may have published another set for those slots.
- **Publish a reserve that the ledger can revoke.** A promise would then verify offline against an epoch that no longer holds.

## What should not have grown with it

| Was | At an hour | Now |
| --- | --- | --- |
| A gateway is absent, or dropped for lacking rules, after twice the lookahead | two hours, and a third until it is unseated | 10 minutes at most under version 5 (`c294f008`) |
| Wrong clocks may lead the ledger by half a lookahead | one leader keeps the log for 30 minutes once they are set right | 150 s at most (`9e976d2c`) |

# Agreeing on the next slot

## The problem

Arming votes and seals bind their signers. If gateways give them on their own view of who is alive, two views split the
votes, neither slot gets a quorum, and the clean handoff is lost for both. One wrong timer could also seal the future.

## Options

**The next leader solicits votes.** Linear in messages, but the candidates must agree among themselves who goes first,
which is the same problem again, and a dead candidate costs a full timeout. With a zone gone, one successor in four is
dead, and the target for that case is 250 ms in all.

**Unsigned wishes from all to all, then binding votes to one leader** (built). 64 gateways send 20,000 small messages a
second among them when calm. In return everyone knows who is alive. In a stall all live gateways speak within a few
milliseconds of each other, so 40 ms of silence marks a gateway as dead, and a dead successor costs 50 ms, not a timeout.
Taking the quorum-th highest wish needs no agreement on views: it converges as the lowest wishes time out.

## What the simulator found

Neither flaw broke a promise. Both cost time.

**Running ahead of the clock.** Each failed takeover moved on to the next slot that could run. With five witnesses cut
off, no leader could succeed, and with few gateways up the runnable slots were 7 to 14 apart. Seeds 269 and 2490 (2 of
the first 2,700) reached slots 36 and 62 within 14 s. One leader would then have kept the log for up to two minutes, and
every transaction with an expiry set from the clock was refused. The guess had been that doubling timeouts bound the
drift; they bound the number of attempts, not their distance. Now a slot starts at most 16 slots early (6 after a clean
handoff), and an attempt that must wait for the grace period gets that time on top.

**Old news as progress.** Losing a zone cost 348 ms in one seed of eight, against about 110 in the rest. After sealing,
gateways fetched the dead leader's last receipts, which reset their stall timers, and their wishes fell back from the live
successor to the dead one. A gateway that has sealed now stays failed until a later slot runs.

## Timeouts

The leader shows progress every 25 ms, and 80 ms of silence is three missed beats. A false alarm needs a quorum, and costs
one takeover. Doubling on each takeover lets the same defaults work on a loaded 2-core machine and across oceans.

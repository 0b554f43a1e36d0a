# Slow leaders

**The aims.** A slow leader costs no more than a dead one, a clean handoff does not show in the waits, and turns rotate when many decline. The first is **not met for a throttled leader**. All figures are single runs, in ms.

## Three slow seconds after a short gap

[On 64 machines](where-the-time-goes.md) at 20% loss, a killed leader left a gap of 134, and the p99 was over 800 for three seconds. The nodes' logs and the report show two causes, and neither is a backlog that drains slowly.

- The first second's p99 of 839 is from transactions sent 0.9 s or more *before* the kill. That run passed 600 in five other seconds too. The busiest gateway's host lost 48% of its time, and its socket dropped 108,000 packets.
- The successor was a weak machine that had declined 8 s earlier and then called itself recovered. It declined again as it took over, ordered 5,507 transactions with a median wait of 618, and closed early.

Today's path was simulated with the same size, load, loss and kill, and with tunnelled machines' costs. The gap was 75. The p99 by the second was 53, 52, 52, 177, 80 and 51. So the backlog drains at once,
and the seconds that hold a clean handoff are no worse than the others. We did not take the p99 of just the 100 ms around clean handoffs. `simulate` has no stolen time, so a weak successor needs real machines.

## One leader, four troubles

There are 24 gateways in four cities, 15,000 transactions a second and 5% loss. The trouble begins 0.4 s into a turn.

| The leader | The worst second's p99 |
| --- | --: |
| is killed | 115 |
| is frozen for 40% of the time | 55 |
| takes 200 for a sync | 37 |
| is throttled to 20 Mbit/s | **845** |

The throttled one still saves, and its signs of life mostly get through. Gateways gave up on it 34 times in 450 ms, but each took that back at the next sign, so no quorum formed. Its pacer needed 650 ms to come down far enough for it to
decline, and the closing took 370 more. It also compares its line with the rate of the log, which it holds down itself. In one run it therefore declined only after its turn.

A suspicion now lasts for 250 ms, and a leader with a backlog behind a limit declines. [That halves the cost](mixed-troubles.md#the-changes).

## Turns

A willing leader takes the turns of those who decline before it. On real machines one kept the log for 8 s, and 14 were possible. Now three in a row are passed over at most, so declines make no turn longer than 8 s.
If a quarter decline, a weak leader then gets one turn in 250, which it closes as soon as a willing one is near enough. That cost is calculated, not measured.

The old leader could share the skipped slots instead. But its stamps cannot pass its own slot's end, so time would stand still.

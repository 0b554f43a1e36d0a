# A floor in every run, and what separate machines show beside it

## The problem

Runs on separate machines gave a p99 of 34 on one day and 178 on another, and nothing in a report said how much of that was the
machines'. Overloads were met without knowing which node had begun them ([many-machines.md](many-machines.md)). Times are in ms.

## The floor

| Option | For | Against |
| --- | --- | --- |
| Compute it from the scenario | Free | Knows nothing of stolen time, real round trips or disks. For `peak` it says 21, and the machines below allow 32 to 37 |
| Probes through a wrapped socket, repeated until the far end answers | Simple | Each leg would go 5 to 8 times even with no loss, about 340 datagrams a probe |
| **Probes whose acknowledgements skip the emulation** (kept) | About 42 datagrams a probe on one machine; only what is lost is repeated | The prober applies the link's model itself |

Only the last was built; the counts of the second are arithmetic.

**A wrong guess.** The first prober kept one link for each pair of gateways. A probe repeats until it gets through, so it always left
the link in its good state, and the next probe met a loss of 6%, not 20%. With bursts of 4 the p99 was 27.5 against 21.5 without them. A test that
expected a wider difference found it. Each message now meets a link in a random state.

**The lower of two halves** is needed. Beside the traffic at 20% loss the probes' p99 was 116 and 206, and before it 31 and 38.

## Stages

Timing each transaction inside the nodes would cost a record for each of 40,000 a second, and tie the lab to the messages of today's saving
path. Marks for each fragment, read off the journal's records and the answers, cost a few hundred a second on a node and outlive a change of messages.
The price is that the way to the leader and the way back are each one stage, so a rule of thumb decides between the gateway and the leader.

A first version wanted marks from as many witnesses as a save needs. A lying witness leaves none, so 98% of the slow waits of `straddled-partition` were untraced.
It now takes the last witness that there is.

## Lines

A frame of the ledger can be 8 MiB. Charged at once, it would fill a line's queue for 270 ms at 250 Mbit/s and drop every datagram, which TCP does not do. So a
stream is charged 64 KiB at a time, and offers the next piece when the last is nearly through. That is kinder than a TCP that fills the queue until it loses a packet.

A process that was frozen reads its backlog all at once. Its incoming line takes that as having come at any time since the socket was last empty, or
`stutter` would also cause drops that no real line has.

## On 68 machines

Commit 82f6059: ten witnesses, one path, and the saving path otherwise as released. 64 gateways, 3 replicas and 2 followers on virtual machines with four AMD EPYC cores,
one for each gateway and replica. Datagrams had 1,200 bytes. Delay and loss were the lab's, on top of a real round trip of about 2, also inside a zone. Traffic
between the machines goes through tunnels that use their own cores. Each row is one run of 30 s with all 68 parts, and **none had a violation**.

| Scenario | Seed | p50 / p99 | Near a handoff | Floor p50 / p99 | Datagrams a second on duty | Needless takeovers | Stolen, median / most |
| --- | --: | --- | --: | --- | --: | --: | --- |
| `peak` | 1 | 41.6 / 96.8 | 160 | 24.6 / 37.1 | 44,630 | 0 | 1.3 / 20% |
| `peak` | 2 | 42.8 / 74.2 | 90 | 24.6 / 32.1 | 42,870 | 0 | 2.1 / 30% |
| `peak`, 20% loss | 1 | 48.4 / 623 | 840 | 26.4 / 37.8 | 113,404 | 1 | 1.9 / 36% |
| `peak`, 20% loss | 2 | 46.6 / 834 | 784 | 25.5 / 31.3 | 114,560 | 1 | 2.1 / 33% |
| `witnesses-die`, 64 gateways | 1 | 36.5 / 66.8 | 218 | 24.6 / 31.5 | 34,224 | 0 | 1.2 / 24% |
| `bursty` | 1 | endless; half not saved in 10 s | endless | 26.7 / 53.8 | 173,822 | 7 | 1.6 / 42% |

These machines were not quiet: in each run 5 to 10 of them lost over a tenth of their time to other guests. A gateway took 0.46 cores and sent 93 Mbit/s when
calm, and 0.50 and 176 at 20% loss. A witness's sync took 3.4 to 4.1 on average at the peak rate.

- **Calm.** No one stage makes the tail. The answer had 28 and 38% of the slowest waits' time, spreading 22 and 25%, forwarding 16 and 17%, and handoffs 23 and 4%.
- **20% loss.** The median second's p99 was 86 and 81. The run's p99 comes from one spell of two or three slots. The leader of the first of them had by far the most drops in its
  own kernel, 72,095 and 22,679, on a machine that lost only 1 and 5% of its time. So a flood at the leader is the suspect, and not a stolen core.
- **`witnesses-die`.** The longest gap was 55, at the leader's death.
- **`bursty`** collapsed from the warm-up on. The scenario's lines dropped 1.1 million datagrams, and the machines' kernels as many again, so these machines add to the collapse.

# Which messages of the saving path pay for themselves?

## The questions

Those on duty handle ten datagrams for each of the log's. Most belong to periods, to second paths and to parity, and each of those is there to shorten the tail.

1. On machines whose hosts take time away, which of them do? One machine has no slow hosts and no limit on one node's datagrams, so this needs a machine for each of the 64 gateways.
2. What holds a surge of 160,000 a second at 115,000, while the mean machine is three quarters idle? One machine cannot offer that load to 64 gateways.

This entry answers the first. [Where the time goes](where-the-time-goes.md#before-the-overload-rules) has the second.

## Method

`cae52f41` has each variant behind `TW_X`, and all nodes change variant every half second by the wall clock. So the rows of one run meet the same leaders and hosts, and only they compare.
It also checks no transaction twice, in every row. Periods are in twelfths of the round trip, which is 12 ms: the usual ones were 4 for a cut and 3 for a batch. Cells are p50 / p90 / p99 in ms, at 40,000 a second and 20% loss. No run had a violation.

## On 64 machines

The machines had four cores and IFMA, and the clients hedged. Other guests took 2% of the mean machine's time, and 26 to 43% of the worst one's. Each run lasted 42 s, and the floor was 20 / 28 to 37.

| Seed 1101 | | Seed 1102 | |
| --- | --- | --- | --- |
| As it was | 33.7 / 43.0 / 61 | As it was | 33.5 / 43.4 / 72 |
| Cut 6 | 33.7 / 43.5 / 73 | **Both hubs pass a batch on at once** | 33.2 / 41.3 / 58 |
| Cut 6, batch 5 | 33.9 / 43.3 / 64 | The same, and copies may fail once in ten | 35.2 / 43.9 / 60 |
| Cut 8, batch 6 | 35.1 / 44.7 / 60 | The second aggregator answers only if the first one's receipt is late | 34.0 / 44.2 / 61 |
| **The loop rests half as long** | 32.5 / 43.4 / 63 | No second hub and no second aggregator | 33.9 / 44.4 / 62 |
| It rests twice as long | 34.2 / 46.0 / 69 | Copies may fail once in ten, and a spare has two copies, not four | 33.4 / 44.5 / 74 |
| Heavy gateways gather four times the bytes | 34.3 / 42.9 / 62 | A witness asks the leader after 2 ms, not 8 | 33.2 / 44.0 / 73 |

| | Seed 1105 | Seed 1106 |
| --- | --- | --- |
| As it was | 32.3 / 40.8 / 55 | 32.6 / 41.7 / 61 |
| Cut 6, batch 5, heavy gateways gather twice the bytes | 33.3 / 41.0 / 54 | 34.2 / 43.4 / 62 |
| Both hubs at once | 34.0 / 43.0 / 56 | 33.9 / 42.9 / 55 |
| and that second row | 33.8 / 41.1 / 52 | 35.6 / 44.0 / 58 |
| and cut 6, batch 4, the lazy second aggregator | 33.2 / 41.3 / 54 | 35.1 / 43.3 / 56 |
| and cut 5, pools as often, nothing inlined | 33.4 / 41.1 / 54 | 33.5 / 44.2 / 59 |
| **and cut 6, batch 4, rests of half the length** | **32.3 / 39.6 / 53** | **33.3 / 41.6 / 53** |

**Our wrong guess** was that one of these would stand out. Half as many messages, or no second path at all, move the median by 1 ms and the p99 by less than two runs differ.
What repeats is small: eleven of the twelve cells with racing hubs had a shorter p99 than their run's control, of which there are only three, and shorter rests took about 1 ms off the median each time.

## On one machine

This is `peak` for 14 s with its data in memory, on 32 threads without IFMA, which it saturates. Cells are means of six runs with fresh seeds. A single p99 was between 99 and 240.

| | | | |
| --- | --- | --- | --- |
| As it was | 70 / 103 / 139 | As it was | 68 / 101 / 138 |
| Cut 6 | 66 / 97 / 142 | Both hubs at once, and copies may fail once in ten | 73 / 109 / 155 |
| Cut 8, batch 6 | 63 / 94 / 136 | **The lazy second aggregator** | 65 / 95 / 139 |
| Cut 12, batch 10 | 61 / 92 / 123 | No second hub and no second aggregator | 63 / 88 / 132 |
| **Easing from two round trips on, and twice as steep for cuts** | 62 / 90 / 123 | Less parity for copies and spares | 66 / 95 / 140 |
| Cut 6, batch 5, rests twice as long | 65 / 94 / 135 | Gateways pool up to 1.5 MB a second | 70 / 109 / 151 |
| Rests three times as long | 70 / 103 / 152 | Heavy gateways gather four times the bytes | 68 / 96 / 145 |

So there every second path costs, and even a third of the messages gains only an eighth. The machine is full of work that follows the log's bytes.

## The choice (`a97fb10c`)

- Over 48 gateways a cut takes 6 twelfths, and a batch 4. A busy loop rests half as long.
- **Both hubs race while waits are what the distance explains.** A lying first hub then cannot hold a batch back either.
- **Beyond three round trips, a set is strained.** The periods ease as before, but sooner and more for cuts. A second hub waits for the first, and a second aggregator answers only for a late one.
- A zone with no witness that can pool uses those in the leader's zone, which lie on the way. Its 16 gateways used to copy for the whole slot. This was not timed alone.

Racing always would have removed the spares' timers. It lost on the saturated machine, where the copies' bytes count. Using one hub under strain would have done so too, but a gateway that has just died
still counts as alive for 2.4 s, and a takeover is when waits are long. Less parity gained nothing that shows, so it stays.

# The least parity that a leg's p99 allows

## The problem

At 20% loss the links carried 431,000 datagrams a second against 172,000 without, and in runs of losses those on duty were overloaded.

## The roofline

These are the datagrams that an ideal code must send so that *k* arrive, at 20% loss. They come from stepping the two-state chain that the lab uses.

| It may fail | k = 1 | 2 | 8 | 24 | 64 | In runs of 4: 1 | 2 | 8 | 24 | 64 |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| Once in 100 | 3 | 5 | 15 | 37 | 91 | 12 | 14 | 26 | 52 | 112 |
| Once in 10 | 2 | 4 | 12 | 34 | 86 | 4 | 6 | 16 | 40 | 95 |
| Once in 4 | 1 | 3 | 11 | 32 | 83 | 1 | 2 | 12 | 34 | 87 |

So a p99 of exactly one leg needs the first row, on a link of any length. **A small message cannot take under three datagrams, or twelve in runs. Only pooling helps.**
If a p99 may wait for two more sends, three sends of eight share 52, or 17 each, which is about the second row. That row also suits a short link, where a resend is as quick.

## One link

`one_link` sends 10,000 messages over a round trip of 14 ms. Cells are datagrams and sends for each message, acknowledgements included, and then the p99 in ms beyond one leg. *Before* is `b3cb9455` with no switch.

| | Singly: before | Now | In runs of 4: before | Now |
| --- | --- | --- | --- | --- |
| 800 bytes every 3 ms | 4.2, 1.08; 0 | 3.2, 1.03; 0 | 12.6, 1.08; 3 | 12.0, 1.04; 0 |
| every 12 ms | 4.9, 1.30; 0 | 3.7, 1.12; 0 | 14.4, 1.30; 0 | 12.8, 1.13; 12 |
| 8,800 bytes every 3 ms | 15.3, 1.09; 0 | 15.2, 1.05; 0 | 29.9, 1.10; 0 | 19.1, 1.17; 6 |
| every 12 ms | 16.0, 1.31; 0 | 15.5, 1.13; 0 | 31.9, 1.32; 0 | 27.9, 1.16; 12 |
| `Bulk`, 100 KB | 129, 3.2; 19 | 123, 3.5; 19 | 160, 7.6; 19 | 140, 4.0; 39 |

Links are now within a quarter of the roofline, and mostly within a tenth. Four changes did that:

- **One margin less.** The estimate was rounded up, had a standard error on both its figures, and then met an aim of 1%. That made four copies of three. The length of runs now has no error added, and the aim is 1.4%.
- **Steady sends share their parity in runs.** If they are at most 6 ms apart, each aims for once in ten, but keeps enough that some of it arrives.
- **Acknowledgements wait while symbols keep coming,** for up to 100 ms in place of 40.
- **Large `Bulk` blocks may fail once in five.** In runs, once in 20, 8, 4 and 2.5 took 160, 147, 139 and 136 datagrams.

## The whole path

`saving_path` plays 64 gateways' traffic as it was before hubs, with nodes that take no time. Each row has one switch of `b3cb9455`, and one run. Cells are the p99 in ms, thousands of datagrams a second, and the leader's Mbit/s.

| `K` | Change | Singly | In runs of 4 |
| --- | --- | --- | --- |
| | None | 31.0; 433; 411 | 40.5; 867; 822 |
| `defer=60` | **Kept:** later acknowledgements, which save 4% of sends | 31.0; 423; 410 | 40.7; 839; 820 |
| `steady=6` | Steady sends aim for once in ten | 36.8; 333; 337 | 45.3; 674; 503 |
| `steady=6,heard=1` | **Kept in runs only:** but some of each must arrive | 32.8; 402; 336 | 43.9; 785; 501 |
| `steady=6,top=1,patience=0.3` | or a top-up follows in a pause, and holes are reported later | 36.5; 336; 331 | 48.0; 669; 483 |
| `short=4` | Short links aim for once in ten | 30.9; 427; 396 | 43.7; 850; 758 |
| `rack=1` | A probe leaves as soon as the peer's own datagrams show a lost last send | 31.0; 433; 411 | 41.1; 868; 829 |
| | **Now,** with the margin removed too | 31.2; 412; 395 | 42.6; 750; 492 |

Leaner short links saved 2%, and took the p99.9 in runs from 55 to 127 ms. We had expected the early probe to shorten the tail, and it did nothing: on these links another send comes first.

## What stands in the way

Each datagram's cost in the transport has no large part. In a profile of `saving_path` at 20% loss, allocation took about 10%, sealing and opening 12%, coding 8% and copying 7%, with the test's own work among them. So none was changed.
On real machines [the kernel's time for packets](where-the-time-goes.md) is greater than all of that, and follows the sends, of which a link now makes 1.03 to 1.17 for each message. Fewer messages are the only lever left there.
Keep-alives already ride on the links' own acknowledgements.

## A price that a second reader found

The test of first sends had lost its row for long messages in runs of losses. With the row back, 9 of 4,000 take longer than a round trip, where the old aim allowed 4. The row now allows 20, and one late first send in ten.

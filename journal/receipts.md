# How receipts reach the user

## The problem

A user needs five receipts, and in `peak` a fragment holds users of about 40 gateways. On these virtual machines a small
message to a sleeping process costs 57 µs with bare system calls and 90 through the transport, so the number of messages
decides the CPU, and the number of legs between zones decides the floor.

## Options

| Route | Legs between zones | Messages for a fragment with 40 gateways | Commit |
| --- | --: | --: | --- |
| Each witness writes to each gateway, and the leader sends each its Merkle path | 3 | about 370 | `06853d5` |
| Witnesses write to the leader, which writes to each gateway | 4 | about 55 | `5c5af02` |
| Witnesses write to one collector in each zone, which writes to its gateways (chosen) | 3, and one inside a zone | about 75 | `5a3e92b` |

`peak` at 10,000 tx/s for 8 s, one run each, on a quiet 32-core machine:

| Route | p50 | p99 | CPU seconds for a million |
| --- | --: | --: | --: |
| Straight to each gateway (`bbfc742`, which has the baseline's protocol) | 30.2 | 54.5 | 2,355 |
| Through the leader | 31.4 | 46.6 | 1,907 |
| Through a collector in each zone | 26.1 | 39.4 | 1,901 |

The first row also has the baseline's shorter cut period and its other costs, so only the last two differ in the route alone.

Where a fragment is saved within 4 ms the extra leg is nearly free, and the leader collects for all.

## What it costs

- A leader picks the collectors, so it could keep the witnesses from learning what is saved. Every eighth receipt goes to all of
  them, and five seals that hold a fragment count as its receipts anyway.
- A dead collector delays its zone until the leader has missed its receipts for 40 ms. Those users are answered from the log.
- The signed level needs a message of its own from the leader, so it is sent only while some client has asked for it.

## Opening on a closing that is not saved yet

The baseline's successor waited for the closing's receipts: two legs of pause. It now opens when the closing arrives, one leg,
and its witnesses wait for the receipts, which reach them no later than the opening does. The risk is that it loses its slot if
the closing is never saved; it does not take it once it has sealed. Both changes landed in `70af85c`.

Timed alone much later, at `791091d`, by making the successor wait again: in `peak` the p99 near a handoff was 59.0 ms with the
wait and 53.5 without, in one run of 6 s each. That is the size of one leg, as expected, but also within the noise between runs.

## When to cut a fragment

A fragment costs each witness a header, a sync, a receipt and a certificate, whatever it holds. Cutting eight times in the time that
one takes to be saved let the cluster fill the processor at any rate: `lan` took 22 cores at 12,000 tx/s and 24 at 40,000. Cutting at a
fifth of that time, or half where it is under 6 ms, brought `lan` from 3.0 cores a gateway to 2.0, together with the faster verifier. The
first version of that rule forgot that a fragment has a largest size, and so capped a leader at 140,000 tx/s; a full one is now cut at once.

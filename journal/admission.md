# Admission by the chain's own rules

In a trial, unfunded keys saved two million junk entries. Tidewater executes nothing, so only the chain's application can tell junk from payments.

## Choices

These were argued, and only the chosen side was built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Who asks? | The user's gateway | Leaders or witnesses: two applications a block apart would disagree, and a refusal would look like censorship. |
| Where? | In the API, on a thread of its own | In the protocol: a hung application could then reach a duty. |
| How? | JSON over HTTP | Binary frames: each application would need a parser, to save little of the half millisecond below. |
| How many calls at once? | One, with all that has come meanwhile | Several: an application that counts nonces or reserves funds needs an order. |
| If it fails? | Refuse, and be unready | Admit: whoever can slow the application could then fill the log. |
| What admits? | `true` | `null`: JavaScript writes that for a function that forgot to return. |

A flood of junk must not make the gateway unready. So a full queue means `overloaded` for that client alone, only one batch's time counts against the application, and clients take turns.

## Repeats

A payment is saved, its answer is lost, and the client sends it again. The application now finds the account empty. Passing that on would break the rule that repeats get their position.
So the gateway asks the protocol whether it holds each refused transaction, and lets those through. That is one look-up in memory, and admitted transactions do not pay it.

## Cost

At 10,000 a second, with a Node.js application that only parses, the stage takes 0.09 ms at the median when transactions arrive singly, 0.38 ms in tens and 0.56 ms in forties (58bf3bca).
The p99s are 0.72, 0.74 and 1.06 ms. The command is `ADMISSION_URL=http://127.0.0.1:7500 cargo bench -p tidewater-api --bench admission`.

The whole wait is harder to judge, since the client, the application and 11 nodes shared four cores of a busy machine. These are medians in ms, from runs of 6 s in turn:

| Series | Off | On | On, reading streams at once |
| --- | --- | --- | --- |
| 10,000 a second | 7.1, 7.2, 6.0 | 8.6, 9.6, 9.8 | |
| 10,000, again | 5.2, 4.7, 7.0 | 6.2, 5.9, 7.4 | |
| 2,000 | 2.8, 3.4, 4.3 | 3.1, 4.1, 4.2 | |
| 10,000, a later build | 11.2, 10.5, 11.1, 11.2 | 14.0, 11.2, 10.9, 10.0 | 11.6, 15.3, 441, 10.8 |

The ten differences at 10,000 have a median of 1.1 ms, and range from -1.2 to 3.8. So these runs do not show that the whole wait grows by under a millisecond.
On an idle 32-thread AMD EPYC, with one gateway taking all 10,000 a second, the median rose from 3.7 to 4.5 ms.

I guessed that the call made each batch miss its forwarding, and tried reading the streams without gathering (0c88d7ae). It gained nothing, and fell behind twice. The protocol already allows a quarter of a period for a late batch.

## What stays open

One gateway without admission lets anything in. Closing that needs gateways to pay for the bytes that they bring.

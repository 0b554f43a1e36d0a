# Lines slower than the load

## The problem

In [an audit on 13 machines](audit.md#capped-links-on-13-machines), each gateway's line was capped at 20 Mbit/s, where a leader needed about 75. Gateways sent up to 435 into it, and saved
almost nothing for 28 s of 30. The lab had no slow line, so the first step was the `throttle` fault and the scenario `throttled`. It showed the same at once. By arithmetic such a
line should carry about 1,200 of the 4,500 transactions a second.

Redundancy was the suspect, since it was up to 82% of what was sent. With redundancy switched off, the chain did little better. There were five causes, and each hid the next.

1. **Every limit was sized for one fast link.** A leader could have 2 MiB unsaved, which is 6 s of this line for seven witnesses. Eleven least windows of 256 KiB each round trip are 230 Mbit/s.
2. **Quiet links learned of the queue too late.** They measure a round trip once a second, so they took its drops for bursty loss, and sent each vote up to 27 times.
3. **The protocol's retries went on top of the transport's.** A count by kind of message showed 82 Mbit/s of answers to requests for the log, and 18 of fragments. A node asked again every 40 to 80 ms, and
   each request was answered in full. At 6 Mbit/s a takeover's opening, with its seals, was repeated until it could not arrive within the takeover's time, and nothing was saved for 16 s.
4. **Each new leader was sent every backlog**, 4 MiB in all, and cut it at once.
5. **Saving in fits looked like a takeover**, during which gateways take everything. So 35,000 users waited over 10 s, and 68 were refused.

## The runs

Each row is one run of `throttled`, with 12 gateways on six threads of a busy machine. The rate is the mean over the 16 s of the cap. The variants between commits were switches.

| Variant | Saved a second | Longest gap, ms | No answer in 10 s | A gateway's mean, Mbit/s |
| --- | --: | --: | --: | --: |
| Before | 164 | 9,764 | 34,759 | 56 |
| The protocol's windows follow the log's rate (`cb0f2ea`) | 453 | 4,940 | 23,682 | 35 |
| and no redundancy at all | 611 | 2,628 | 21,689 | 35 |
| or links' windows down to 8 KiB | 418 | 2,670 | 26,902 | 45 |
| or both | 743 | 1,496 | 19,178 | 20 |
| Small windows, and a full line noticed by the whole node | 666 | 1,459 | 18,837 | 18 |
| and windows that follow the delay, and no answers on a backed-up link | 949 | 916 | 14,098 | 15 |
| and refusals behind a backlog | 1,013 | 317 | 1,165 | 12 |

## Pacing against windows

The textbook answer is to measure the line and pace to it, short messages first. It was built (`eca0e68`): the pace was what had arrived in the best of four periods of 100 ms, and grew while blocks waited and no queue showed.
The rival only lets each link's window shrink further. Both had all of the table's other changes.

| Saved a second; longest gap in ms | Pacing | Windows | Windows, and no repeats on a backed-up link (`1fa3fec`) |
| --- | --- | --- | --- |
| 20 Mbit/s | 843; 1,317 | 1,013; 317 | 857; 536 |
| 6 Mbit/s, with copies to the witnesses | 3; 16,873 | 3; 16,001 | 145; 3,570 |
| 50 Mbit/s and 20% loss | 1,144; 748 | 1,473; 605 | 1,418; 392 |
| 20 Mbit/s, a queue of 10 ms | 250; 3,189 | 308; 2,582 | 578; 1,388 |
| 20 Mbit/s, a queue of 500 ms | 1,116; 664 | 1,170; 733 | 1,064; 710 |

Pacing lost or drew everywhere, with more code. A gateway leads for 2 s in 24, so it has to measure its line anew each time, from traffic that comes in bursts. The first estimate, bytes sent less
bytes repaired, once gave 1 Mbit/s for a line of 20, and took 1.2 s to recover. And what a node's own queue drops costs the line nothing, since any shard that gets through counts. The waste was in what arrived twice.

## Wrong turns

- **"What was saved in the last 100 ms" as the window** never shrank. Saves come in lumps of one window, so each lump justified the next.
- **Calling a line full when several links need repair and show delay** failed the test with 50 ms of jitter: 98 messages of 3,900 arrived. Overtaken blocks passed for lost ones, the node stopped learning the loss, and then
  repairs really were needed. Only blocks that arrive in part count now, and only if most of their shards are missing, which 20% of loss does not cause.
- **A fixed 100 ms as "slow"** would have narrowed every slot's window between distant cities. It is measured from the quickest save now.
- **Doubling the window below the aim** overshot it twice over in a model of the line. It now scales by aim over delay, in both directions.
- **A review found four more**, each now a test. The leader served streams in turn by pieces and moved on by one stream a fragment, which starves most of 64 gateways once a fragment holds only twelve pieces. Each slot's
  window began at 120 ms of the log's rate, so that saves of 400 ms, as on slow disks, shrank the rate slot after slot: to 0.2 MB/s in a model, against 5.2 now. Jitter of 50 ms made a link look backed up 37% of the time.
  And a liar with large pieces could have had most of a slow line.
- **Full redundancy while crowded** left the test of a backlog on a lossy line at its edge, and one of those fixes tipped it over. With the lighter coding, 504 to 820 messages of the third second came promptly, on eight seeds,
  against 292 to 650.

## The result

Builds in turn on an idle 32-thread AMD EPYC, three runs each. `throttled` compares `94e7c26` with `988ebb5`, and the others, of 8 s, `a016961` with `dcf9a8c`.

| | Before | After |
| --- | --- | --- |
| `throttled`: saved a second under the cap | 227, 39, 39 | 945, 890, 781 |
| longest gap, ms | 5,638, 14,398, 14,285 | 1,429, 1,797, 1,332 |
| no answer in 10 s | 24,293, 28,425, 28,984 | 3,554, 6,881, 4,638 |
| refused for good | 501, 220, 413 | 15,592, 14,180, 16,296 |
| a gateway's mean, Mbit/s | 57, 66, 59 | 17, 16, 14 |
| `lossy`, p99 | 43, 45, 40 | 39, 40, 40 |
| `peak`, p99 | 149, 184, 69 | 71, 80, 74 |
| `capacity` at 150,000, p99 | 100, 483, 123 | 105, 117, 139 |
| `lossy` with 100 ms of jitter, p99 | 196, 211, 199 | 200, 207, 198 |
| `lossy` with 200 ms round trips: refused | 9,193, 9,804, 8,370 | 5,506, 3,488, 1,873 |
| its p50, and longest gap | 381, 403, 435; 595, 331, 522 | 447, 519, 413; 1,300, 500, 759 |

The host took time from the second run of the old build. Ordinary links show no cost, and no clear gain. Distant ones refuse less, since the usual trip is never taken for less than the quickest, but their gaps grew.

## Left

- At 5 or 6 Mbit/s, and at 10 with a short queue and loss, [the audit](audit.md) found takeovers failing until the cap ended, on real machines too. The likely cause is that an opening with its seals cannot reach five witnesses
  within the longest attempt, 2.6 s. Attempts that go on growing were not tried.
- Takeovers still come every 3 to 5 s under the cap, and some cost seconds.
- Over 160 s of the cap the rate fell from about 850 a second to about 550, and the wire bytes for each of payload doubled. Drops that no rule notices probably creep into the estimate of the loss.
- With a queue of 10 ms, gateways still send 4 bytes for each of payload.
- In a slow spell, `overload` on `988ebb5` refused 5%, where earlier runs had refused nothing. In turn in that spell, a 6 s flood had 45,994 and 16,451 refused before these changes, and 114 and 757 after, so the
  machine is the likelier cause. `capacity` at 400,000 was not compared in turn, and its p99.9 of 3 s is the worst yet.

## Later figures

The manual's page on limits gave these figures at 21972fd2. They were not measured again.

| Conditions | Seen |
| --- | --- |
| Lines of 4 to 10 Mbit/s under more load than they carry | A takeover can take 3 s |
| The same at 2 Mbit/s | 9 s. At 1 Mbit/s, saving can stop. |
| 24 gateways, lines of 8 Mbit/s, round trips of 200 ms | Some transactions wait for a third turn: in the first two or three slots of an overload, and behind transactions of 128 KiB |
| Round trips of 200 ms and 20% loss | Some of the peak load can be refused |
| 20% loss in bursts at peak load | The leader can be overloaded on crowded four-core machines |
| A twentieth of a core for each gateway | They depose one leader after another. With less, new transactions can wait for over 10 s. |
| `late-proof` on one machine of 32 threads | It fails: followers lag by many seconds, and a few get the proof after the promised slot |

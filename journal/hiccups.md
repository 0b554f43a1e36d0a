# Controls that outlasted a hiccup

## The problem

[On 64 machines](new-path-on-64-machines.md) the worst waits, of 200 to 900 ms, were at the busiest gateway, after a moment of drops or delay. So a test gave one node a fifth of the peak,
a trouble of 5 to 200 ms, and then twice the load. Whole nodes got the same in `simulate`. A plain stall harmed no control in the first test. These did:

| Trouble | What reacted | Afterwards | Mend |
| --- | --- | --- | --- |
| 60 or 90% dropped for 100 ms | The throttle | Mostly 1 to 5 of 400 pieces were prompt, and ticks could be 5 ms for a minute. | It needs suspect loss twice, 200 ms apart. Its first floor is the path's usual loss, where it was none (`29af0a8b`). |
| 40 ms more delay for 200 ms | The budget | The node's load was taken for its line's rate, and no piece was prompt. | A brief cut at the usual load is taken back, once in 5 s (`a0dd93b3`). |
| A slow network stack for 200 ms, at 20% loss | A link's share of redundancy, we think | 385 of 400 were prompt. | It halves only once a queue has stood for 120 ms (`29af0a8b`). |
| The busiest gateway stalls for 100 ms, at 20% loss | The budget, at its assumed gigabit | All but 4 ms of the backlog left without parity. The longest wait was 172 ms. | 25 ms of backlog may have parity: 145 ms (`5719d555`). |
| Witnesses' syncs take 200 ms for half a second | The credit, which had room for half a trip more | Longest wait 765 ms, slow spell 1.5 s | Room for 200 ms more: 624 ms and 1 s (`1617286b`, `spare=200`). |

## What lost

- **Suspect loss for 300 ms on end** (not committed). Redundancy grew meanwhile, and two tests of packet limits failed.
- **Taking back every brief first cut** (`d30f620e`, `excuse=1`). In a flood each gateway then found its line twice, and lines dropped 14,000 to 39,000 datagrams against 3,000 to 30,000.
  A flood has a surge before its queue, and a hiccup has none. That rule still mistakes some floods: 3,000 to 34,000.
- **Counting a line's full periods anew after its cut was taken back.** A coming leader on a thin line was then never sure of it, and kept its turn (mended by `fec9f6a7`).
- **Keeping windows open through 200 ms of silence** (`1617286b`, `silence=8`). It gained nothing in stalls, since the first answer reopens a window. On narrow lines it brought one or two more takeovers.
- **Growing windows by half in a round** (`grow=2`). Floods dropped twice as much.

## Light sends in runs of losses

A light piece took eight copies, and up to sixteen after a pause of 6 ms, which under loss is every piece. `44959e27` gives it five. Only messages as short as a receipt keep eight.
With nodes that take no processor time this is a loss, so it is made for real machines, whose tunnels dropped those datagrams.

| 20% in runs of four | p99, ms | Mbit/s of all |
| --- | --: | --: |
| Before | 32.8 | 6,671 |
| Five copies of anything light (not committed) | 43.0 | 4,715 |
| **Chosen** | 42.0 | 5,232 |

## Left

A leader that is silent for 70 ms is deposed. So its stall of 100 ms costs users 240, and 50 ms in which all its datagrams are lost can cost 290. More patience would lengthen every real takeover.

## An outlier at the handoff

`b1f2613b` had followers choose their sources by the running slot, which cut one stall of theirs from 9.9 s to 0.9. It also changed the simulator's draws.
`users_wait_for_a_hiccup_and_no_longer` then failed: in a run with a leader's pause of 40 ms, the longest wait was 203 ms, against a limit of 115. Seeds 2 to 10 gave 74 to 86.
We reverted the commit, and guessed that a piece had been lost on its way to the paused leader. The report's slowest 1% pointed there.

That was wrong. A trace showed one transaction, 1.5 s after the pause, in the last but one fragment of its slot:

| ms | At its gateway, which was a witness |
| --: | --- |
| 0 | The transaction is forwarded. The leader's last send to this witness is then lost. |
| 49 | It hears that the next slot runs, and throws the old slot's outlines and copies away. |
| 86 | An outline arrives, and is dropped as belonging to a past slot. |
| 203 | The relay passes witnesses by, so the fragment comes only by a fetch. |

The same befell any witness that was a moment behind at a handoff. It now fills outlines until its own log has passed their slot (`53fdd8b0`). With that the test passes, and the followers' commit is back (`cecdf353`).
A link's last send is still repaired only after some 65 ms, since its acknowledgement may take 40.

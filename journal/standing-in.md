# Gateways on duty stand in for each other's links

## The problem

A fragment has about 45 shares, and a witness needs all of them. Each came over a thin link of its own, and a missing one cost 8 ms of patience and a round trip
to the leader. Under bursts that was the usual case: the median was 65 ms. Repeating a message in later sends helped in the simulator, and overloaded real machines,
where a send costs as much as 12 KB. Only *paths* are independent under every kind of loss.

Figures are p50 / p99 in ms, from 4 s of `simulate` on gigabit lines with 20% loss, one seed each. The numbers under trial came from the environment.

| Step | Single datagrams | Bursts of 4 | Whole sends | Spells |
| --- | --- | --- | --- | --- |
| Before | 33 / 55 | 65 / 111 | collapse | collapse |
| Copies leave together, even in bursts (`37f738d`, parity off) | 35 / 60 | 67 / 104 | | |
| and parity from the leader | 32 / 48 | 40 / 98 | 39 / 133 | 273 / 2,761 |
| An empty closing, and shares that start at their first new piece (`115a3d2`) | 32 / 44 | 41 / 100 | 38 / 70 | 219 / 2,671 |
| Borrowing, with no parity (`b40fce3`) | 32 / 44 | 44 / 78 | | |
| and a second collector | | 43 / 69 | 37 / 56 | 48 / 124 |
| and parity, capped at 15% | | 36 / 62 | | |
| Offers to the leader, fewer copies to it, no parity (`d8fdb2e`) | 32 / 42 | 41 / 61 | 37 / 55 | 46 / 108 |
| All of it (`7352aee`), with the new relay | | | 35 / 48 | 42 / 63 |

The rows from `37f738d` to `d8fdb2e` also asked for the relay's shards later, which kept it from amplifying a collapse. Sparing answered gateways the beat was not measured alone.

## What we learnt

- **Parity alone was wrong.** Enough of it took the leader's line to 880 Mbit/s, and starved the relay that the next witnesses need. Borrowing costs the leader nothing.
  A little parity is still worth 7 ms of the median in bursts, so it stays for those alone. Where whole sends are lost it made things worse (92 against 56, with the second collector as a further difference).
- **The handoff hid two bursts.** The closing went whole to 21 nodes. And one uncopied piece, already in the log, made the next leader carry a gateway's whole share.
- **A receiver can tell the kinds of loss apart** by whether a run ends inside a send. That replaced a guess that had to be remembered for ten seconds.
- **Giving small messages' copies a higher tier** shut the relay out of a narrow line. A test caught it.
- **Two copies to the leader in place of four** saved a tenth of the packets for 3 ms in the simulator. Its one real run collapsed (`dbfae03`).
- **Not built: gathering each zone's pieces at a witness.** At an equal wait, a witness would take about 6,000 sends a second either way, and each gatherer would be a single point.

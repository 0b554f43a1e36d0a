# Floods of unfunded Ethereum transfers

One address can put 20,000 transfers of empty accounts a second into the log, for nothing. The engine recovered each sender before it could skip the transfer, and with one core it fell behind for good.

No rule can tell that a transfer is unfunded without its sender, so one recovery for each entry stays. Once [the adapter derived what is pending from the log](ethereum-pending-from-the-log.md), there were two.
So the adapter now names the senders, and the engine checks a signature only if that account has money at that place. A wrong name could skip a transaction, but the adapter decides what is offered anyway.

The runs had 600,000 entries in 30 s. The engine had one core, and the adapter shared three with a whole chain, on a machine with a load of 60 to 80. The Rust code was at optimisation level 1, and RocksDB at 0.

| Variant | The engine, for each entry | The adapter | A funded wallet's last receipt |
| --- | --: | --: | --- |
| 0.5.0 | 81 µs | 3 µs | None in 30 s |
| The adapter names the senders (fc28dacd), two runs | 16 and 18 µs | 60 µs | After 7.4 and 13.3 s |
| It also recovers a whole page at once (4a057e12), reverted | | | After 10.3 s |

**This misses the aim of 6 s.** The work has moved to where more cores can take it, and has not shrunk. I guessed that small fragments kept the recovery on one core, but the third row shows no gain: those three cores seem to be full.
The cure is that such entries cost their sender something, or that gateways refuse them.

Funded transfers through the adapter ran at 4,720 a second with the adapter of 0.5.0, and at 4,550 and 4,930 with this one, on the same engine (`cargo bench --bench transfers -- 100000 24000`). That is within the noise.

## With the open block, and with admission

[The open block](ethereum-open-block.md) spreads the same work over the slot, and a receipt no longer waits for the slot's last junk. These runs were at the release's optimisation, on cores that others shared.

| Variant | Saved of 600,000 | A funded wallet's longest wait |
| --- | --: | --: |
| Before (cfc83538) | All | 23.2 s |
| The open block (a291f865), three runs | All | 2.8, 7.7 and 8.9 s |
| The same, and the flooded gateway asks the adapter | At most 3,138, the wallet's own included | Most waits were under 50 ms; the longest was not kept |

**Without admission the aim of 6 s is still missed.** The adapter recovers each sender, and fell behind in the two runs that had a load of over 100 on the machine.
Admission does not stop a funded account from sending nonces past a gap, or copies of a transaction that has not been read back yet.

## What is left

The devnet now uses admission. That refuses a nonce over 128 past a gap, unless it has just admitted the run that leads to it: a sender's burst comes before any of it is read back.

The case has no admission, and failed in three of three runs, with waits of up to 11 s and then an error. Its four cores were 98% busy, and other work took about a quarter of them.

| Of the case's own processor time | Share |
| --- | --: |
| The nodes, and the kernel | 54% |
| The adapter. Three quarters of that recover senders, at 42 µs each. | 27% |
| The engine. Two thirds of that note skips in RocksDB, which was not optimised. | 9% |

So the engine skips cheaply, and recovers no sender. The three cores that the nodes share with the adapter are what is short. No rule can do without that one recovery, so the cure remains a price or admission at every gateway.

## Profiled again, with optimised programs

With 7a62c4dd the case failed once, and once could not save half of its flood. The machine's load was 130 to 300, and other chains may have shared the four cores.
The engine took 14 and 18 µs for each entry. Nearly four fifths of the adapter's own code went to recovering senders, at up to 80 µs each on those cores. So 20,000 a second need over one core, and it got a half.

Nothing else in the profile was worth a change. Recovering eight at once with IFMA might do, but would be our own cryptography under every block's hash, and was not tried. The case stays a known failure.

# E41, W11: faults that neither the audit nor the simulator drew

**Found by** a reading of the checks, and by independent tests whose finds took such faults. Models did both.

## How it showed

The campaigns had ten slots, genesis 2 or 3, and no fault of over 7 s. The audit had no set over 24, and every dead node came back. Bugs 4 to 7 each needed something outside that.

## What was added

- **The simulator** (`spells.rs`): a minority without the ledger, paths that drop large packets, pauses of up to 70 s, outages of up to 400 s, registering again, genesis 4 and uneven zones. They start at seed 100,000,000.
  Adding a draw to all seeds was the first idea, but it would have changed every plan that a test or this journal names by its seed.
- **The audit**: `dead-for-good` (32 gateways; saving is owed while the dead stay dead), `long-pauses` and `long-outage`. Seed 1 of each passed, with 126,848, 157,591 and 50,464 transactions.

The first 4,000 runs of `liars` gave eight failures. Seven were [the oracle's](e40-the-simulators-excuses.md). One was a broken promise: [a third gateway can change a connection's order](a-third-gateway-changes-a-connections-order.md).

## The audit's four lenient changes

Each was read again beside the promise that it checks. None was undone, because each excuse has a condition in the record, and the check before it demanded something untrue.

| Change | Why the earlier check was wrong |
| --- | --- |
| A refusal may be dated up to 2 s later | The date is when the sender read it. Answers are read in order, so the excuse fails if a later slot's promise was read first |
| Turns are dated by bounds | Answers that came late made a turn that was over look as if it were still to come |
| A signed promise may be paid as saved | Only if its fragment was saved. The gateway then claims with the receipts, as the manual says |
| Slots may follow fast clocks | Only after a quorum started on them, which no node can tell from an outage |

A rewind after a sign-off is excused only for a fragment that was served and then lost with its holders' disks.

## What stays

The audit cannot see who posted a batch, or whether a settled fragment had been saved. The simulator checks both. The audit asks for no progress under a fault that has an end, and its load is a fifth of the peak.
The records of the 1,098 findings that were put down to the audit's own delay are gone, so they cannot be judged again.

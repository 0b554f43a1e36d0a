# Where does saving end, and the handoff begin?

## The problem

The saving path is about to be rebuilt, by several people at once. In 0.5.0 it could not be touched by itself. `Gateway` had 29 fields, and one `poll` both forwarded transactions and armed slots.
Every part got a `&mut Context`, which dereferenced to the whole safety core. So a change to batching could, by mistake, call `Core::synced` and let a receipt out before its sync, or make a second `Voter`.
A design review by reading, which a model did, found this, and a glossary's worth of private words besides.

## What was done

| Commit | Step | Proof |
| --- | --- | --- |
| `30b17893` | A script moves 70 files into `saving`, `handoff`, `recovery` and `sync`, and renames by tokens | With the next |
| `acd859cf` | `messages` and `saving` become crates, with `View`, `Progress` and `Signer` | Seven reports and 40 traces are the same, byte for byte |
| `3dce16f6` | One `NetEstimate` replaces six inputs | The same again |

The reports are `simulate`'s with seed 4711, for smaller forms of `failover`, `narrow-lines`, `censors`, `liars`, `lan`, `lossy` and `hog`. `narrow-lines` ran at 80 Mbit/s, which overloads it and reaches the coded broadcast.
The traces are `sim --trace` for ten seeds of each mix from 2,500,000,001. Both were compared with the programs of `dc61f31f`. All 309 unit tests of `protocol` remain, 131 of them now in `saving`.

## How `saving` is kept from arming and sealing

| Option | For | Against |
| --- | --- | --- |
| Pass `&mut Core` and `&Voter` | No change | It guards nothing. `Voter::seal_for` takes `&self`, and `Voter::new` needs only `&mut Core`. |
| A trait object that `protocol` implements | The fewest edits | An indirect call for each read of the time, and the guard would live in `protocol`, where anyone can widen it |
| A borrowed handle, `Signer<'a>` | Plain Rust | The outputs, which interleave with the core's effects, would need two copies of the code that sends |
| **An owned `Signer`, which an `Authority` opens** | The guard is in `safety`. One context does all sending. | A comparison of 32 bytes at each mutable use of the core |

`Signer::new` gives the `Authority` once, and `protocol` keeps it. Another authority for the same key takes the secret key, which `saving` never sees. A `Permit` shows what the voter has bound itself to.

## Where it departs from the plan

- **`Message` stays one flat enum.** Its variants' places are their numbers on the wire, and saving's are scattered among the others. Nested enums would need a hand-written codec, and a second level of matching in every liar. `Message::slot` already tells the two kinds apart.
- **`View` is made for each call, and not set when it changes.** It depends on the time, so a stored one would be stale by up to a tick, and no report would have stayed the same. It is five fields. The peers are a trait, since copying 64 presences for each message would cost more than the message.
- **The heartbeat stays with the handoff.** It is the failure detector's other end, and a coming leader sends it before it has a slot to save in.
- **Flow is not one call.** The handoff's logic runs between `watch_leader` and `poll`, since it needs the first's verdict and may open a slot for the second.
- **The relay's and the ledger's private words stay**, since both parts are about to be replaced.

## What went wrong

- The first guess was that `&Voter` is harmless because arming and sealing take `&mut`. Signing a seal does not.
- Renaming by tokens hit three other meanings: `Deal` in the founding of a cluster, `line` for a connection's queue, and an `AnswerQueue` that existed already. The compiler found each. The answers that wait for their record are `HeldAnswers`.
- The code did not shrink: the three crates have 19,062 lines against 18,342, tests included. The interface and a second test rig make the difference.

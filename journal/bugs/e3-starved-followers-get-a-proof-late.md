# E3: a starved follower gets a proof late

This bug is open. The attempt below did not mend it, and is not in the code.

**Found by** the project's own scenario `late-proof`, which a model ran ([the figures](../figures-of-0.2.0.md#a-proof-that-comes-late)).

## The trace

The scenario was cut to 12 gateways and 48 followers, and held to four cores of a busy machine. A patched build logged each step of a proof at each follower. Two of them, in seconds after a gateway had the proof:

| Step | Thread | One follower | Another |
| --- | --- | --: | --: |
| Its datagram is decrypted | receiving | 5.0 | 1.8 |
| The round is handed over | receiving | 6.0 | 1.8 |
| It is decoded | `proofs` | 9.2 | 4.4 |
| The protocol holds it | whichever has the turn | 9.2 | 7.2 |

The first follower's datagrams were 3.6 s late when they were read. The second's were on time. So the earlier guess, a backlog in the socket, is only one cause of three. A proof passes up to three threads, and each can wait
for a core for 1 to 3 s, though it has almost nothing to do. A socket of its own for proofs would leave all three waits. That run was so starved that the gateways saved almost nothing.

## The attempt

A follower with a read delay of 20 ms or more checked proofs on its receiving thread, ahead of the rest of the round, and left all other work to other threads. These runs had 8 gateways, 32 followers and 3,000 transactions a second
on four cores. The times are milliseconds from the first node that held a proof to each follower. The machine's load average was 75 to 165, so one run says little.

| | Seed 71: median, slowest | Seed 72 |
| --- | --- | --- |
| Before | 336, 1,491 | 193, 1,824 |
| Checked on the receiving thread | 117, 1,950 | 123, 1,464 |
| And that thread asks the kernel for short turns | 235, 3,065 | 210, 1,112 |

The median fell, and the slowest, which the promise is about, did not reliably.

## What is left

The receiving thread could also show the proof to clients and flood it, without the protocol's turn. That leaves one wait of the three, and was not tried. No design leaves none: a process whose threads get no core for
2 s does nothing in that time, just as one that is paused. In the trace that one wait alone was over 2 s at times.

`testing/cases/slashing/starved-followers-get-a-proof-late` is expected to fail. It needs a whole machine, and was not run, nor was the scenario at its full size. The late proof under 20% loss in bursts without starving was not traced.

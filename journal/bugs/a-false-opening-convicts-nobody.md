# A false opening convicted nobody

**Found by** a tester, a model. It was known issue K77.

**How it showed.** A leader opened its slot on another parent than its opening led to. The witnesses refused the slot, but gateways had passed its signed promises on. None was paid, and the liar kept its stake.

**Cause.** Every kind of proof needed two statements that contradict each other, and here the one header contradicts the opening whose hash it carries.

**Fix.** From version 8 those two are a proof, `false_opening`. It holds if `Opening::parent` fails or gives another parent. An honest leader calls that very function before it signs, so it cannot be convicted.
The witness's worker has the verdict anyway, so a sound fragment costs nothing more. Holding signed promises back until the opening is checked lost: they exist to be early.

In the case, the liar is slashed at its first turn, and all 189 lost promises are paid. In the simulator, seven such liars in a row now stop saving for under 10 s.

**Not covered.** An opening with a forged signature, and a fragment with an invalid entry. The proof checks no signature inside the opening, so that its verdict rests on the schedule alone.
Such a leader loses its slot as a silent one does, which no proof can cover.

**Tests.** `proofs::from_version_8_an_opening_convicts_…`, `sim::a_leader_that_opens_on_an_older_fragment_…`, and the case `signed-promises-of-a-leader-that-opens-on-a-false-parent-are-never-paid`.
The audit checks `vectors/openings.json` with a walk of its own.

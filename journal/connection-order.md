# Keeping a connection's order when a saved fragment loses

## The problem

A gateway sends each leader its transactions that are not saved yet. One whose saved fragment then lost, to a sign-off or to its signer's
other branch, was noticed at the next checkpoint and put at the back of the queue. Later ones of its connection were ordered before it.

The promise had first been narrowed to allow this for a client that held a lost saved promise. The [audit](audit.md) then found a client that
had asked only for a signed one (`lost-holders`, seed 4119), and so could not know that the exception applied. The exception was the mistake.

## Options

| Option | Cost | Why not, or why |
| --- | --- | --- |
| Send everything that is not final to each leader after a takeover | A second or two of the whole stream, 40,000 to 80,000 signatures, at the worst moment (by arithmetic) | It would multiply the gap of every failover |
| The same, only after a conviction or a sign-off | None in a plain failover | A gateway may hear of neither before it forwards, so it only makes the flaw rarer |
| Wait for the opening before forwarding | Two more legs in every takeover | A gateway cannot tell beforehand that a handoff will be clean |
| Name the last transaction that was left out | No new memory: the leader's table of ids answers | A liar's other branch can hold the last and lack an earlier one |
| **Name the fragments that were relied on** | 44 bytes in the first piece of a stream, and the ids of a minute's final fragments at each gateway | Chosen. The leader knows its own log, so no timing matters |

Only the last was built. One fragment for each slot is enough, since the saved fragments of a slot lie on one chain unless three witnesses lie.

A leader needs the final fragments too: it asks for a checkpoint as soon as it has taken over, and would otherwise be unable to tell
a fragment that became final from one that lost.

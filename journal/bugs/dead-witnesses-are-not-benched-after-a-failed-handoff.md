# Dead witnesses are not benched after a failed handoff

**Found by** the tester `weather`, a model, with `long-dead-witnesses-are-not-benched-after-a-failed-handoff`.

**How it showed.** Three of 20 gateways had long been dead. A leader crashed after its slot was armed, the next slot took over, and two of its witnesses died. The chain waited for good with 14 gateways up.

**Cause.** A gateway benched nobody in its second arming vote since the running slot. That rule kept votes which bench different witnesses from spoiling every attempt. Reading found three more ways to lose a bench:

- A gateway benched nobody within 2.4 s of its start or of a pause.
- It remembered only eight benches, so with benches in every attempt the running slot's would have been the first to go.
- A gateway that had missed the arming had no bench of its own. It took the takeover for hopeless, and would not wish past a dead successor.

**Fix.** Every vote benches those that its signer has listened for in vain for 2.4 s, or never heard. A bench lasts as long as its slot is listed as armed, and a gateway that did not arm the slot goes by the opening.
Disagreement is settled where it arises: during a long takeover gateways say whom they miss, and each admits a witness that three peers hear.

We also weighed letting the leader ask for second votes that admit more. That sends nothing unless votes disagree. But a lying leader could have the dead admitted, and a vote could change after it was signed. It was not built.

**Cost.** One small message to each peer every half second while a takeover drags on. Gateways of 0.4.0 ignore it, and still bench nobody in a second vote. A gateway that has just started can bench a live witness that it has yet to hear,
for one slot. A quorum of other votes admits that witness all the same.

**Tests.** `the_dead_are_benched_in_a_slot_that_follows_a_failed_handoff` and `the_dead_are_benched_by_gateways_that_have_just_started_or_woken` failed before. The unit tests in `gateway/tests/seals/benches.rs` cover the rest.
The simulator cannot break single links, so no whole run shows that votes which disagree come to agree.

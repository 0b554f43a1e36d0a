# E7: a sign-off loses promises that witnesses still hold

**Found by** the audit's `lost-holders` and a reading of the code, and shown on real processes by an independent test. Models did all three.

**How it showed.** A leader and seven witnesses were cut off and saved a transaction. The others signed the slot off, another entry settled at its index, and the honest witnesses were charged.

**Causes.** Operators could not tell a witness that is cut off from one that is gone. And a takeover by sign-off is valid with no witness's seal, so its leader could leave one out: on purpose, or because it came over a second late.

**Fix.**

- Every gateway reports its clock to the ledger each second. `tidewater sign-off` asks the replicas whom they hear, and refuses if that includes a gateway that is missing and silent. Nothing is then lost, and nobody is charged.
  A blank gateway that waits for the sign-off reports too, so it asks all its peers twice a second, and their statuses show it as starting and not as down.
- While the chain waits, witnesses tell all gateways of their last receipts. A takeover by sign-off that goes on from below one of those without its holder's seal gets no receipts. No later leader adopts it on a liar's report either.

**What no fix can do.**

- *A witness that is cut off from the gateways and the ledger* cannot be told from one that is destroyed. Either no sign-off ever takes effect, or this one loses what it holds.
- *A witness that is heard* may be a liar that never seals. If nothing could override it, it could stop the chain for good. So `--yes` overrides the refusal, and witnesses refuse only three takeovers. Three leaders in a row that lack or hide the seal still lose it.
  `tw_signOff` itself does not ask the ledger.
- *The charge.* A witness that was cut off and one that stayed away on purpose leave the same evidence, and a late seal proves nothing, since either can sign one. To spare them would make it free to lose a saved promise, and leave its holder unpaid.

`testing/cases/sign-offs/sign-off-loses-a-promise-that-cut-off-witnesses-hold` passes `--yes`, so it is still expected to fail. Nine other cases make a promise lose in just that way.
A second model checked these three arguments, and found no hole in them. The first holds whatever is built for the second.

**Not built.** Passing the cut-off tail through the ledger: the witnesses' seals would have to travel that way too, for each attempt. Counting a blank gateway's report would change which openings are valid.

**Cost.** One message, `Holding`, twice a second from each witness of a chain that waits, and the ledger's request `Heard`. A lying witness can cost a sign-off three attempts.

## Tests

- `testing/cases/sign-offs/sign-off-of-witnesses-that-the-ledger-hears` is the first case with the manual's command. It lost its promise before the fix, and keeps it.
- The simulator's `a_sign_off_keeps_what_a_witness_in_reach_holds_though_the_next_leader_lacks_its_seal` was seen to fail without the refusal. No test has a leader that hides the seal on purpose, and only the case covers the command.
- The new message shifts the simulator's draws. `a_third_lying_witness_can_lose_a_saved_fragment_and_the_run_says_so` then found 9 losses in 48 seeds, so it looks for its 12 in 96.
- That shift also showed a fault in `a_sign_off_by_a_bare_quorum_takes_effect_within_five_seconds`. Gateways that had not signed gave receipts in a slot that a quorum had signed off, and a later takeover adopted it.
  Enough of them could have saved there, unheard by any takeover. A witness therefore refuses an opening whose seals sign its own slot off.

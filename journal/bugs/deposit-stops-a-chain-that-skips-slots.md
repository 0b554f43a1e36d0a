# A deposit stops a chain that skips slots

**Found by** the tester `apps`, a model, with `a-deposit-stops-a-chain-that-skips-slots`.

**How it showed.** With six to eight of 20 gateways dead, the next slot that could run was over 32 s away. A deposit then stopped saving for 6 to 16 s, and came no sooner.

**Cause.** Only an opening brings the ledger's messages in, so gateways end a turn that keeps one waiting. They treated every reason to give up alike, and sealed even if no slot could follow.
The same held for a leader that passed over a transaction, or whose armed successor had died.

**Fix.** The detector tells a slot that is dead (silent, convicted or saving nothing) from one that it has a complaint about. With no successor, only a dead slot is sealed, or one whose takeover must go by the ledger's board.

**Cost.** A leader that censors keeps its turn while no other slot can start. Nothing at all was saved in that time before.

**Test.** `a_waiting_message_ends_a_working_leaders_turn_only_if_another_can_follow`.

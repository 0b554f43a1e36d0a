# `sign-off` exits with 1 though all is well

**Found by** one run on a loaded machine. Its message is not known, so these causes come from reading, and none is known to be that one.

| Cause | Fix |
| --- | --- |
| A gateway takes up to 6 s of standstill to say that it waits, also after its start. The command refused meanwhile. | It looks again until the gateway says so or its log grows. |
| The board's round can move between the reading and the order, as when a late batch lets another operator's order lapse. The prompt lay in between. | It asks first. A refused order is checked against a new status and board, and sent up to three times. |
| The order arrived, and its answer did not. | The same. The ledger's answer to the repeat shows that it has it. |
| The order arrived, and the board could not be read afterwards. | It says so, and succeeds. |
| The others' sign-off took effect during the prompt. | It says that the slot is signed off, and succeeds. |

It still fails if its gateway gives no status within 5 s, or the ledger no board within 10 s. It then says whether anything may have been ordered.

**Cost.** It takes half a second longer to refuse on a running chain, and at a terminal it asks before it refuses.

**Tests.** The two in `crates/tidewater/src/operator/sign_off/order.rs` cover the first three causes.

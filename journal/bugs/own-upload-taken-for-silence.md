# Both clients took their own upload for a gateway's silence

**Found by** an independent test of the clients and the API, which a model ran.

**How it showed.** On an uplink of 384 kbit/s a payload of 128 KiB takes 5.7 s. With eight gateways listed, neither client got it saved (`testing/cases/clients/large-send-fails-on-a-slow-uplink`).

**Cause.** After a second they offered it to the next gateway too. The copies split the line, and none arrived in time.

**Fix.** With a transaction of over 4 KiB goes a small call. A gateway that answers it has the time that the upload takes at 24 kB/s.
It still has only a second once the transaction is there, since the call tells it so. Time by size alone would have let one paused gateway use up the timeout of a user on a fast line.

**Cost.** One more call for each large transaction. A lying gateway that answers only the small one holds the largest for 11 s in Rust, and for two thirds of the timeout in TypeScript.

**Tests.** `a_large_transaction_has_time_to_leave_for_a_gateway_that_answers_and_none_for_a_silent_one`, and its namesake in TypeScript.

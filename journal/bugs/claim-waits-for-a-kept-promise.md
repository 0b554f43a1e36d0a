# `tidewater claim` waited in vain once its promise was kept after all

**Found by** the tester "money", a model.

**How it showed.** While the command waited, the transaction was sent again and took the index that had been left vacant. The ledger paid, and the command failed 85 s later with "no block shows a payment yet".

**Cause and fix.** The fate had turned `settled`, and `Client::payment` ended only on `paid`. It now ends at once, and says that the promise was kept. It still cannot give the amount.

**Test.** `a_promise_shown_to_one_client_alone_convicts_and_is_paid` asks for the payment of a kept promise.

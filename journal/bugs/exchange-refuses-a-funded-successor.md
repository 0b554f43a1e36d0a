# The exchange refuses a payment that its predecessor funds

**Found by** the tester `libraries`, a model, on 0.4.0.

**How it shows.** Of ten ordered pairs "issue, then pay", six to nine payments were refused with "too little USD", when the exchange read a follower.

**Cause.** Admission judges by what it has executed, and a gateway does not tell it a transaction's predecessor.

**Open.** No fix was tried. The case is `exchange-refuses-an-ordered-payment-that-its-predecessor-funds`.

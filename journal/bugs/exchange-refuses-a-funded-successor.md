# The exchange refuses a payment that its predecessor funds

**Found by** the tester `libraries`, a model, on 0.4.0.

**How it shows.** Of ten ordered pairs "issue, then pay", six to nine payments were refused with "too little USD", when the exchange read a follower.

**Cause.** Admission judged by what it had executed, and a gateway did not tell it a transaction's predecessor.

**Fix.** A gateway shows the predecessor's id as `after`. Before the exchange refuses a successor, it runs the ancestors that it has admitted and not yet executed, judges again, and undoes them.
A batch has 20,000 steps for that, so that long runs cannot make the service late. Past those, it admits a command that follows an admitted one of the same sender.

**What stays.** A predecessor that another copy admitted counts only once it has run. Waiting for it would let any sender delay every batch.

**Tests.** "admission takes what a predecessor will fund" in the exchange, `admission::the_application_sees_a_predecessor`, and the case `exchange-refuses-an-ordered-payment-that-its-predecessor-funds`.

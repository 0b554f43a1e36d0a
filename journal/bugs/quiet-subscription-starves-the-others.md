# A quiet subscription starves the others on its connection

**Found by** the tester `strain`, a model, on 0.4.0.

**How it showed.** Beside a subscription at the settled level, one at the saved level got a page a second, and trailed by up to 6 s.

**Cause.** A connection had one place for a notice. A subscription took it before it waited for news, for up to a second.

**Fix.** Each subscription has a place of its own. Taking the shared place later would not have done: a read from the ledger and a rate limit wait too.

**Cost.** A slow reader with four subscriptions can have five pages waiting, and not two. They count against its limit of memory as before.

**Test.** `slow_readers::a_quiet_subscription_holds_up_no_other_on_its_connection` failed before the fix. The case
`quiet-subscription-starves-the-others-on-its-connection` came out right.

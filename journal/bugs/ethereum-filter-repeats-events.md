# A log filter gave an event twice

**Found by** the tester `wallets`, a model: `a-log-filter-gives-the-same-event-again-on-each-poll`. With no fault, viem and ethers saw each event several times.

**Cause.** The adapter passed filters to ethrex. Those remember a block's number and read that block again, so they also see no rewind.

**Fix.** The engine has its own, which remember a block's hash. A poll walks back from there to the chain and gives those logs as `removed`, and then gives the new ones.
Refusing filters would have been less code, but the libraries' fallback to `eth_getLogs` never learns of a rewind.

**Left as it is.** Filters are in memory, as in geth, and ethers makes no new one after the engine restarts. A stored filter would instead lose events unnoticed whenever a kill came between storing and answering.

**Tests.** `evm/test/watchers.test.ts`, and ethers' listener in `wallets.test.ts`. All fail on 0.4.0. The first version waited in vain for ethers to report a removal, first to the filter's listener and then under `log.removedEvent()`.
Ethers emits it under the whole log, which neither matches.

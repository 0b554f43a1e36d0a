# On a slow line TypeScript's `outcome` never ended

**Found by** the second independent test of the clients, which a model ran.

**How it showed.** At 500 kbit/s with 20 gateways listed, `outcome` threw after its two minutes. The command line took 11 s.

**Cause.** The next node was asked a second after each request, also while the answer was arriving. So twenty downloads of one page shared the line.

**Fix.** A node that sends 1 KiB a second is not silent. Waiting for as long as bytes come would hand every call to a node that trickles, so one node gets a quarter of the timeout, and all together half.

**Cost.** A node that pads its answer can hold a call for 2.5 s by default, where it was 1 s, and a step of `outcome` for 30 s. A line that needs over about 45 s for a page needs a longer `timeoutMs`.

**Test.** "a node that is sending has a quarter of the time before the next is asked", on a fake clock. I saw it fail without the fix.

**Case.** `testing/cases/clients/outcome-never-ends-on-a-slow-line` passes, with and without `--control`.

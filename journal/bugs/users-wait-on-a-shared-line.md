# Users of a gateway on a shared line wait too long

**Found by** an independent test of the transport's fixes, which a model ran.

**How it showed.** In five of six runs of `testing/cases/network/gateway-floods-a-shared-line-that-it-takes-for-distance`, before and after those fixes, the longest wait was 6 to 12 s, where the case allows 5.
The line was not flooded. The machine was overloaded in every run, which may play a part.

**Cause.** Not traced. The first guess was the credit that gets its size back when a limit vanishes, but the earlier program lacks that and failed as often.
Another is that what was forwarded during a trial of the line cannot be refused, and drains slowly after the next cut.

**Test.** That case is expected to fail, though not in every run.

# Saving collapsed behind a driver that cuts segmented sends

**Found by** a model that replayed other projects' public incidents.

## How it showed

The driver passes only the first datagram of a send that uses segmentation offload, or none, and reports success. The median wait went from 25 ms to 2.8 s, and a quarter was not saved. On all replicas it stopped settlement.
Only an error turned the offload off (`testing/cases/network/saving-collapses-when-segmented-sends-are-cut-in-silence`).

## Cause

The transport took it for loss, and answered with more datagrams in each send, which were cut off too.

## The fix

Call the datagrams behind a send's first its *riders*. Under this fault as many bytes go missing as ride, and no report names a rider as the newest datagram that has come. When both hold for 32 riders, that peer's datagrams leave one by one.
The pause grows eightfold, from 250 ms to a minute. It is kept for each peer, so one bad interface or receiver is covered, and a liar affects only its own link. The wire is unchanged.

If no segmented send arrives at all, something must still bring reports. So hellos are never segmented, and the first datagram of a probe and of its answer leaves alone. A link also probes once its oldest symbol is 200 ms overdue, even while it sends new ones.

The ledger's QUIC has only the first sign, from quinn's counts, and pauses for 10 s. Handshakes there are not segmented either.

## What lost

- **Only the reports' sign** (`0f13434a`). At 20% loss in runs, four reports in a row named no rider often enough that a sound link made 13 system calls for each message.
- **Only the count**, for the nodes. It was argued, not built: a starved receiver's socket drops as much, and would then get its datagrams one by one too.
- **Never segmenting under heavy loss** would quadruple the system calls in the very case that costs most.

In the case, all users now wait under a second. Where none of a segmented send arrives, each retry stalls a link for a moment.

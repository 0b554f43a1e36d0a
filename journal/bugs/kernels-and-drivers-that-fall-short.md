# Kernels and drivers that fall short

Other projects have reported both faults. We made each with a preloaded library.

**No reuseport filter.** A node sorts urgent datagrams into a second socket with `SO_ATTACH_REUSEPORT_CBPF`. Where the kernel refused that, the node exited and
blamed `network.listen`. Both readers already take either kind, since a network card can merge them. So the node now warns and goes on, and the kernel spreads peers over the two sockets.

**Segmented sends cut in silence.** If a driver sends only the first datagram of a segmented send and reports success, the node sees loss. With that on all eight gateways,
at 500 transactions a second, the median wait went from 3 ms to 3.5 s, and 2,405 of 7,554 were refused or unanswered. Nothing pointed to the cause.

This is diagnosed, not cured. A gateway or follower whose peers miss a tenth of its datagrams now says so, with the `ethtool` command that has the kernel cut the datagrams
itself. We had no such card to try that on. Replicas, which use QUIC, give no warning.

| Cure, none of them built | Why not |
| --- | --- |
| A test at the start | Loopback does not pass through the driver |
| Stop segmenting under heavy loss | Overload also loses datagrams, and a node would give up its cheapest way to send just when it is short of time |
| Try a spell without, and keep what loses less | It could work, but is a new mode on the path of every send, and needs measuring under overload and real loss |
| Have peers report where in a send a loss begins | It tells this fault from all others, but changes the reports' format |

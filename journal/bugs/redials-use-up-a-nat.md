# Calls to a stopped replica used up a NAT's ports

**Found by** a model that tried other projects' faults on 0.5.0.

**How it showed.** Behind a NAT with 1,024 ports, the leader had none left 33 s after another replica had stopped. Its machine could then make no call at all.

**Cause.** A refusal ends a handshake at once, so each of Raft's heartbeats, each ping and each piece began another, from a new port.

**Fix.** A handshake takes the port of one that was refused. After silence it still takes a new one, since the old path may be what is dead. While a port refuses, each handshake first waits an eighth of the time that it has done so, 250 ms at most.
Callers wait for that handshake. Giving them the last refusal at once would be quicker, but wrong for a replica that has just come back.

**Cost.** A return is noticed up to 250 ms later, and a call to a long-closed port fails that much later.

After 60 s the two others used 461 and all 1,024 of their ports in 0.5.0, and now 112 and 110, in one run each. The rest are the probes of the replica that runs, which need new connections. Reuse and pause were not measured apart.

**Test.** `a_closed_port_is_called_at_a_slow_pace_from_one_port_until_it_opens`, and the case `replica-uses-up-its-nat-ports-while-another-is-stopped`.

# `doctor` missed an outer firewall, and found a false fault behind some NATs

**Found by** testers, all models. [An earlier attempt](doctor-counts-a-gateway-that-only-it-hears.md) went by whether other gateways hear the node, and failed.

**How it showed.** Behind a firewall that passes only answers to the node's own calls, `inbound` was `ok`. Behind a NAT that turns no call back, it was `WRONG`, and so was `api`.

**Cause.** The only new caller was on the node's own machine.

**Fix.** The doctor asks up to eight gateways of other zones to call the node's published address, from a new port and under a throwaway key. Their majority decides.
If they reach it and its own machine does not, an API that is out of reach from there is a note. If none says, a node that answers its own machine gets a note in place of `ok`.

Anyone may ask, since the doctor signs nothing with the node's key. So a gateway calls only members of its schedule, on one socket at a time, and gives each outcome to all who ask within 2 s.

**Not chosen.** A node knows whether a stranger has ever reached it. But often none has tried, and the doctor's own call would count.

**Cost.** Two more notes between nodes. Beside a gateway that is down or runs 0.4.0, the doctor takes 5 s.

**What stays.** A firewall that admits the gateways' addresses from any port passes. For a replica, and among gateways of 0.4.0, only the machine's own call is made, and the line says so.

**Tests.** `the_doctor_tells_an_outer_firewall_from_a_nat_that_turns_no_call_back` runs real nodes behind a forwarder. The verdicts have tests in `crates/tidewater/src/operator/doctor/reach.rs`.

**A second doctor missed the firewall,** as the tester `b-edge`, a model, showed with `doctor-misses-a-firewall-while-another-doctor-runs`. A gateway ends one round of calls before the next, which took longer than `doctor` waited. It now waits 9 s. Only the case shows this.

**Replicas** were still called only from their own machine. Gateways now call them too, with a new client of the ledger, and only at the addresses in the genesis file. Beside gateways of 0.6.0, which do not, a replica's doctor takes 9 s longer.
The case `doctor-finds-a-false-fault-in-a-replica-behind-a-nat` shows the NAT, and its control the firewall. The test above has a replica too.

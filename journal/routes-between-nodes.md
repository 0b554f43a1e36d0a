# Routes between nodes: several addresses, NAT and firewalls

**Found by** independent tests on separate network namespaces, which models ran. The lab never showed any of it: there every node has one loopback address.

## Three faults, one cause

A session knew only the peer's address. NATs and firewalls keep their state for a *flow*: both addresses and both ports.

| Fault | Why | Before | After |
| --- | --- | --- | --- |
| One of a name's two addresses goes silent | The node picked one for good | no gateway saves within 10 s; followers have 0 of 10 entries | all save again after 1.3 and 1.1 s; 10 of 10 |
| Gateways on floating addresses, follower behind a firewall | Answers left from the machine's first address | the follower never hears them | 5 parents, 10 of 10 |
| Gateways' containers restart with new inner addresses | The follower's own hellos kept the NAT's stale entries alive | cut off after 150 s | ready once the last gateway is back |

The figures are single runs of the cases on a busy machine, before at `4dcba72` and after at `d8c9000d`. The last two "before" entries are the finders'.

A session now has a `Route`: the peer's address and this node's end, which is the listening port, that port at one address, or a spare port.

## Choices

None of the losers was built. They fell by argument.

**Where to choose among addresses.** The node could have rotated the one address that it gives the transport. But only the transport knows that a link is silent, and each
wrong guess would cost a timeout. So the transport gets them all, and races handshakes: the first has a start of 120 ms, and the first true welcome ends the rest.

**Stale NAT entries.**

| Option | Why not |
| --- | --- |
| Keep silent until the entry lapses | Two minutes on Linux and more elsewhere, and the node cannot tell this from a peer that is down |
| Always call from a random port | The entry for that port goes stale just the same. Peers would also lose the address by which they reserve handshakes and refer others. |
| One fixed second port | Stale after the second restart |
| **A new port every 5 s, once 2.5 s of hellos are unanswered** | chosen |

In a round the listening port goes first, so a peer that was only down is not reached by the spare port. A test tries 59 lengths of outage for that. A session on a spare
port is replaced after 5 minutes, with the listening port first again, so ports do not pile up. A spare port takes no hellos, because the operator's firewall has no rule for it.

**Which session carries messages.** It used to be the one at the configured address. With one direction of that address dead, the side that still hears stays there, though the other has dialled a
route that works. Now a new session retires all older ones with the same process. That alone would let two gateways behind port-changing NATs redial each other for ever, since each sees the
other arrive from an unlisted address. So the preference is for the *process* that has once answered at a listed address, which is all that two processes with one key need.

**The emulated network ignores the local end.** It cuts and delays links by port, and a spare port would have healed its partitions. For the same reason one case now cuts by address.

## In the same change

- **Versions.** The ranges are inside the Noise messages, so they cannot be altered. A node answers a hello that it shares no version with, since only the welcome is authentic at that point. Only the
  dialler logs and counts it: a hello can be replayed with another range.
- **A false welcome** that completed the key exchange used the dial up for 10 s. Now it costs one round.
- **The kernel's time of arrival** goes into the queueing delay that a receiver reports. It does not go into the rule that tells drops from loss: a thread that is late also overflows its socket,
  and counting that as loss would raise the redundancy. Its effect under load was not measured.

## Left

- A follower that still hears a gateway's probes, and is not heard, moves only when that session ends, after up to 12 s. Any authentic datagram counts as an answer; only a report that shows progress should.
- Hellos leave from the address that the kernel picks. A firewall that admits only registered addresses needs `listen` set to that address.
- The default `listen` takes calls on IPv4 only. Changing it would open an IPv6 port on upgrade that no firewall rule expects.

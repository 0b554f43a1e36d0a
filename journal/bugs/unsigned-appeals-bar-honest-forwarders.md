# Unsigned appeals get honest forwarders barred

**Found by** a model that tested fees, by reading. It is open.

A leader counts an appealed transaction against the gateway that forwarded it, which never signs for it. Each forwarder takes a share of an allowance from each appellant, and each leader forgives each forwarder
one such share. That evens out only if appeals are spread over the leaders. Liars that appeal in one leader's slots alone add a share each there, while one is forgiven.

So two liars fill an honest forwarder's 4 MiB with that leader, and can do so for all forwarders at once, for nothing. That takes 110 turns in a set of 8, which is half an hour. On paper it takes four hours in a set of 64, or 45 minutes with five liars.
The leader then serves those gateways only what it forgives, about 32 KiB a turn. Their users wait for the next leader. No promise breaks, and the manual's bound on money holds.

| Way out, on paper | Costs |
| --- | --- |
| Forwarders sign for what they forward | All pay for one honest appeal, and a lying leader earns by its friend's appeals. |
| Forwarders keep a budget for each leader | A censor's friends use it up, and nobody can appeal against it. |
| A forward marks its appealed bytes, which get a margin of their own | A change of the stream's format, and a liar gets that margin too. It seems the best. |

The same budget also weakens honest appeals. Censors that give way to eight seconds of full appeals use up their victim's 256 KiB with every forwarder. It then gets 256 bytes a second in a set of 64,
so the next censor mostly keeps its turn. The delay still ends with that slot. This was not run.

**Test.** `fees::unsigned_appeals_get_no_honest_forwarder_barred` is expected to fail. It plays one leader's `Collector` and one forwarder's `Budget`, and not whole nodes.

# Replicas behind published ports were never reached again after a restart

**Found by** a model that tried other systems' known faults on 0.6.0 (N1.9). 0.5.0 did not have it.

## How it showed

Replicas in containers restarted in turn. Afterwards no gateway reached any of them, and saving stopped when the schedule ended.

## Cause

After a refusal each handshake took the same local port, four times a second, to spare a NAT's table. The replica's machine had noted that flow while its forwarding rule was gone, and the calls kept the note alive.

## The fix

A refused port is used for 3 s, and then given up. A new port for each call, as in 0.5.0, would take twelve times as many of a NAT's entries.

**Cost.** One entry in a NAT's table every 3 s for each replica that is down. A replica behind such a port is reached up to 3 s after it is back.

**Tests.** `ledger-client::a_port_that_has_been_refused_for_seconds_is_given_up`, and the case `settlement-stops-when-replicas-containers-restart-in-turn`.

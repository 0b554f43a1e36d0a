# Whom a node believes

## The problem

One list, `trusted`, did two jobs: it lifted a client's limits, and it made a node believe `X-Forwarded-For`. It had loopback by default. So behind a
local proxy that named no client, every stranger was trusted. `/metrics` was open to all, also through `deploy/nginx.conf`. Behind a load balancer, that file
took all users for one, and 50 of 150 got status 429.

A request through a tunnel is, byte for byte, one that a local program could have sent. No header can tell them apart, since the stranger writes the headers.

## Options

| Option | Why not |
| --- | --- |
| Empty `trusted`, and nothing else | Every operator with nginx would add loopback again, and be back where we began |
| Believe loopback as a proxy, without trusting it | A proxy that passes headers on lets a stranger take a new address for each request |
| Refuse metrics only when a proxy's header is there | A TCP tunnel adds none |
| Metrics on a port of their own | Safe, but a third port for every node, layout and firewall |
| A secret that nginx sends | A file to make and guard on both sides |
| **Three lists, and a source address for the shipped proxy** | Chosen |

All of 127.0.0.0/8 is local on Linux, and a careless proxy calls from 127.0.0.1. `deploy/nginx.conf` binds to 127.0.74.1, the only default in `proxies`.
So the opt-in is in the same file as the line that writes the header, and the node needs no setting. Being a proxy gives no trust: a request
that names nobody counts as one ordinary client.

`monitors` is apart from `trusted`, or everybody with a local Prometheus would trust loopback again. It is empty by default, which costs each operator one line.

## What is left

- `deploy/nginx.conf` believes balancers on its own machine. A local forwarder of plain TCP in front of it therefore lets users claim addresses, and [also trust if the operator has listed any](bugs/a-tcp-forwarder-lets-users-claim-addresses.md). The file says to use the PROXY protocol then, which we have not run.
- An operator who lists 127.0.0.1 in `monitors` and runs a tunnel from there gives the metrics away.
- The API has no calls for operators alone: their orders go to the ledger, signed. `tw_status` is public by design.

`scripts/test-deploy` tries nginx, haproxy in front of it, and haproxy as a tunnel.

# Clients that keep up

A trial with an execution engine sent 50 to 74 transactions a second from TypeScript, and 7,000 from Rust at 87 µs each. Each send was an HTTP call. An ordered sender
ran 32 of them, so four senders used up their address's 100 connections.

## What each change gains

Node.js 20, payloads of 110 bytes, on four cores of a busy Intel Xeon that also ran the devnet of 8 gateways. Each row is one run of 4 or 5 s. Processor time is steadier than the rate.

| TypeScript `send` | Commit | In flight | A second | µs each |
| --- | --- | --: | --: | --: |
| Before | 6a11ee57 | 64 | 87 | 13,015 |
| The platform's cryptography | 8499bd81 | 64 | 397 | 3,147 |
| And JSON-RPC batches | eef6f61a, with `node:http` hidden | 256 | 2,217 | 574 |
| The stream in their place | eef6f61a | 64 | 5,924 | 165 |
| | | 256 | 8,742 | 146 |

I expected the cryptography to be most of it. It gave 4.5 times, and sharing gave 15. A certificate costs 1 ms even in OpenSSL, so what counts is how many of a client's transactions
share a fragment. The client writes once for each turn of the event loop. When it falls behind, its turns grow, and so do its shares.

The first profile had a surprise: 10% went to stack traces. Each successful call built a `NoAnswerError` that nobody saw, and a `DOMException` for an abort. Removing them took 246 µs to 225 to 237, at 1,000 in flight.
Signing alone takes 61 µs. An ordered sender, which has no timers and signals for each call, takes 133.

Rust takes 24 to 28 µs for a `send` and 19 to 22 in an ordered sender, of which signing is 15. It reached 34,500 and 39,500 a second, with the devnet taking the rest of the four cores.
50,000 sends would need 1.4 cores for the client; that rate has not been run here.

## The platform's cryptography

| µs | JavaScript | OpenSSL |
| --- | --: | --: |
| Verify | 1,970 (earlier run) | 164 |
| Sign | 590 (earlier run) | 61 |
| SHA-256 of 235 bytes | 5.2 | 0.8 as hex, 2.2 as a buffer |
| Import a public key | | 20 as JWK, 168 as DER |

Nodes judge by ZIP-215, and the client must agree in both directions. OpenSSL checks the equation without the cofactor, which implies the one with it. So its "yes" stands, and each "no" is checked
again in JavaScript. The one way for a platform to accept more is a scalar that is not reduced, so those never reach it. A test compares the verdicts on 1,122 cases of small and mixed order, odd encodings and large scalars.

WebCrypto was not built: it is asynchronous, and `verify` is a documented synchronous call.

## Where the stream goes

These two were argued, not built:

| Option | Why not |
| --- | --- |
| A fast path on the stream, and today's calls after any failure | A takeover would turn thousands of waiting sends into thousands of connections. |
| Always open the stream first | A lone send pays a round trip more, and fails behind a plain proxy, where it worked before. |

So the stream lies under the failover, one for each gateway, and the failover's code and tests stayed. It opens when two submissions overlap, and batches carry them meanwhile and wherever it does not open.

Sharing exposed two herds. Every waiting send asked for the slot when the reading was 4 s old, and every promise of a fragment fetched a new epoch. One call now does each.

## The ordered sender

With a window of thousands, failing over each transaction by itself would scatter a chain over gateways, where each link waits until the one before is saved. So it is go-back-N: the oldest goes round the gateways alone, and
the rest follow it. The window restarts at 32 and grows by one with each promise, so a gateway that keeps refusing gets about two offers for each that it takes.

With 2,000 in flight at full rate, I paused and killed the gateway in use under both senders of both clients. No send failed in the eight runs, and p99 was 1.5 s at most.

## Credentials in a URL

The Rust client first dropped a password or query in silence, and then refused such URLs. Hosted endpoints come in that form, so both clients now send them. A node still refuses
query parameters that it does not know, since `levl=final` must not read the saved log.

## On an idle machine

Later, the client shared an idle 32-thread AMD EPYC (Zen 3) with a devnet of 8 gateways, and sent for 2 to 5 s. These are the figures that the manual gave at 21972fd2.

| Verified sends of 110 bytes | In flight | A second | µs each |
| --- | --: | --: | --: |
| TypeScript `send` | 1 | 180 | 4,250 |
| | 64 | 4,800 | 204 |
| | 256 | 8,100 | 162 |
| TypeScript `ordered` | 1,000 | 9,000 | 140 |
| Rust `send` | 2,000 | 66,000 to 73,000 | 48 |
| Rust `ordered` | 2,000 | 56,000 | 26 |

TypeScript read and verified 200,000 entries a second from the feed, and 184,000 from a subscription. `scripts/time-clients` now times all of these.

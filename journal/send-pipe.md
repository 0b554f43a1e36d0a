# Sending from a language with no client

## The problem

Python and Go have no client. A model that tried one wrote its own signer and stream parser, which verified nothing. Calling `tidewater send` verifies, but a process for each transaction makes 90 a second.

## The choices

| Question | Choice | Why |
| --- | --- | --- |
| A library for each language, a C interface, or a child process? | A child process with JSON lines | The verifier stays written once for them all, and `tidewater feed --json` already reads that way. |
| In what order do answers come? | As they are ready, with the line's number and the caller's tag | One slow send would otherwise hold up all behind it. The tag is copied as raw JSON, so a long number stays whole. |
| How does a caller pay exactly once, if it can crash? | `sign_only` gives the bytes to store, and `transaction` submits them | A caller that cannot sign would otherwise learn the id only with the answer. |
| The default nonce | Random | The time, which a single `send` uses, can be equal in two processes, and the two payments would become one. |
| Is the promise printed whole? | Yes, as `send` prints it | `verify` and `claim` then take it as it is. It costs 3.2 kB a line with eight gateways, and more once it carries an epoch. |

Answers are written by a thread of their own. A caller that stops reading then stops new requests, and does not make those under way time out.

## Figures

These are single runs of a development build against a devnet of eight, with IFMA, on a machine that was busy with other work.

| Input | Took | A second |
| --- | --: | --: |
| 100,000 payloads of 110 bytes | 3.9 s | 25,600, which is an address's limit at a gateway |
| 300 of 128 KiB | 0.75 s | 400 |
| 200 small ones, with `--wait final` | 6.6 s | 30, since each such wait takes one of 32 connections |

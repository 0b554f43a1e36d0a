# Two errors print a URL's secrets

**Found by** the tester `libraries`, a model, on 0.4.0.

**How it showed.** On a machine without root certificates, the error had the whole URL, with its password and key. In TypeScript, printing a `NoAnswerError` showed each URL's query.

**Cause.** The Rust message used the raw URL. `failures` keeps the queries, which tell nodes apart, and Node.js prints an error's fields.

**Fix.** The message leaves the secrets out, and `failures` is not enumerable.

**Tests.** `an error that is printed whole shows no key of a URL` failed before the fix. `typing::a_machine_without_certificates_prints_no_password` runs the command of the case
`password-is-printed-on-a-machine-without-certificates`, which failed on 0.4.0 and came out right.

# An ordered send that is aborted gives no bytes

**Found by** the tester `libraries`, a model, on 0.4.0.

**How it showed.** A signal fired while a TypeScript ordered sender waited. The error was the one for a payment that was never signed, but the payment became final. Sending again would have paid twice.

**Cause.** Only `Client.send` turned the signal's reason into an `UnconfirmedError`.

**Fix.** Both use one function for that.

**Cost.** A program that expects the signal's own reason from an ordered send gets `UnconfirmedError` once the bytes have left.

**Test.** `an ordered send that is interrupted gives the bytes that have left` failed before the fix. The case `ordered-send-that-is-aborted-is-ordered-and-gives-no-bytes` came out right.

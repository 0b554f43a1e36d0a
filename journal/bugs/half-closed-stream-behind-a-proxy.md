# A stream that was half closed got no answers through nginx

**Found by** the tester "ledger" of 0.6.0's bug round, a model.

**How it showed.** 200 transactions and a half close: all were ordered, and none was answered. Rust's `stream::Sender` closed like that when it was dropped.

**Cause.** nginx's HTTP proxy ends both directions of an upgraded connection at the client's EOF.

**Fix.** A dropped `Sender` closes its half only once all that it has flushed has had its last answer. The API's reference tells other clients to do the same.

**Still open.** A client of its own that half closes early loses its answers behind nginx. Its HTTP proxy has no setting for that, and the node's answers have no
way back. The case `half-closed-stream-gets-no-answers-through-the-shipped-nginx` is such a client. It passes only because it accepts the sentence in the reference.

**Options that lost.** nginx's `stream` module has `proxy_half_close`, but it is a separate package, and cannot name the user's address in a header or hide `/metrics`.
A frame that ends the stream: a new protocol, which the same clients would not send.

**Tests.** The client's `https` test, whose server now closes as a proxy does, and `api::a_client_that_closes_its_half_at_once_…` for the node's side.

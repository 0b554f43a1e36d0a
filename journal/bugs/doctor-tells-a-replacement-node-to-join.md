# The doctor tells a replacement node to join

**Found by** the tester "operators", a model.

**How it showed.** A new node for `replace-key` had the wrong `name`. The doctor said to run `join`, which paid a second stake and took the key.

**Cause.** Four commands looked a key up in the registry, and only `owner show` knew of keys that an owner has named.

**Fix.** All four ask `Place::of`. `join` and `gateway register` refuse if the gateway that waits for the key has the owner given in `--owner`. Refusing for any named key lost, since a stranger could then keep a newcomer out.
So with another owner or none, they still register such a key.

**Tests.** The replacement in `crates/tidewater/tests/cluster/owners.rs`.

# A change of provider is no order to the alerts

**Found by** the tester "operators", a model.

**How it showed.** A node's key changed its provider, which moves seats. The alert on orders, the log and `owner show` stayed silent.

**Cause.** That action noted no order.

**Fix.** Both orders that a node's key can give alone go through `note_nodes_order`. The new kind is noted once version 8 is published, since release 0.6.0 cannot read it. Older chains keep the bug until they adopt that.

**Tests.** `a_change_of_provider_is_an_order_from_version_8_on`.

# The exchange believes a gateway that is cut off

**Found by** the tester `guards`, a model, with the case `exchange-refuses-funded-users-while-its-gateway-is-cut-off`.

**How it showed.** The copy got only the ledger's blocks through such a gateway, called itself current, and refused 6% of funded payments.

**Cause.** No gateway is ready until its admission works, so the copy took any gateway's word for the log's end.

**Fix.** A gateway counts only while it hears a quorum, and the end includes the entries that it has heard of and lacks. The TypeScript client's status has `lag` and `margin` for that.

**Test.** "a copy is not current beside a gateway that is cut off, or that has heard of more than it holds".

**That fix refused a sound gateway** whose margin was that of a coming set with no quorum, as we saw on rereading it. The copy then admitted nobody. Such a gateway now counts while its log grows.
The test "a gateway counts though a coming set lacks its quorum" failed before.

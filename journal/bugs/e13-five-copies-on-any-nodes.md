# E13: a fragment on five or six nodes of a large set may be lost

**Found by** a comparison of the documents with the requirements, which a model did. No code changed.

**What holds.** A fragment that five honest witnesses of its slot store is always found, though no user is told until seven have. `what_five_of_ten_witnesses_hold_is_found_though_it_was_never_saved` and the model check show that.

**What does not** is five copies of which some are on liars, or on other nodes.

- **Copies on other nodes hardly exist.** The relay carries only what is saved, and a node's journal takes a fragment only once it is in the log or has that node's receipt.
  The exception is a tail that a failed takeover adopted, which its witnesses store. Two old and three new witnesses can so hold five copies.
- **A liar's copy is no evidence.** A witness that stores a fragment, gives nobody its receipt and denies it acts just like one that never stored it.

**Why no rule can count them.** A takeover must find a fragment, so it must hear an honest holder. If any five nodes may be the holders and two may lie, it must hear all nodes but two.
Otherwise three that it has not heard may hold a fragment with two that deny it, and the run looks the same as one without that fragment. Three dead followers of 2,000 would then stop the chain at every takeover.
Among witnesses alone the same count gives eight seals of ten. The loss of one zone of four takes three, so a single outage would stop the chain, which is what the requirements set out to prevent.

So a design must name the nodes whose copies count, and choose between [deaths that it bears](e10-five-witnesses-die.md) and liars among five holders. Users lose nothing by the choice here: they are told "saved" only at seven receipts, of which five are honest.

**Test.** `five_honest_copies_are_always_found_and_fewer_if_one_is_heard` holds the takeover to exactly this bound. With one liar among five holders, seven seals would do and still bear a lost zone, but not a fourth dead witness.

A second model checked this argument, and found no hole.

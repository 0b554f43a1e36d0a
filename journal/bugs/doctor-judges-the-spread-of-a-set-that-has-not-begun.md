# The doctor judges the spread of a set that has not begun

**Found by** the tester "operators", a model.

**How it showed.** After a join, `spread` said a whole lookahead too early that the chain bears the loss of any zone. Stopping that zone halted the chain.

**Cause.** It judged only the newest epoch, and took every gateway to be up.

**Fix.** It judges every set from the settled log's slot on with `Exposure::of`, fetching the epochs that the folder lacks, and says "unknown" if one is missing. It is not `ok` while a gateway is not up.
The running slot would clear a zone one block sooner, but is only a node's word.

**Tests.** `the_spread_is_that_of_every_set_that_is_not_over_and_of_those_that_are_up`.

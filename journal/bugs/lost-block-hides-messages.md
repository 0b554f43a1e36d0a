# A lost block hid the messages of other blocks

**Found by** the tester `t-ledger`, a model, by reading. It was not shown on running programs.

**Cause.** A node's search for the block that has queued a message ended at any block that the archives had lost.

**Fix.** It goes round lost blocks, with the search that replicas use for entries. A block's messages stay out of reach if a lost block just before it has queued any, since nothing shows the queue that they extend.

**Cost.** Each lost block that the search meets takes a call's whole time limit.

**Test.** `lost_blocks_hide_no_message_of_another`.

# One cheap transaction takes a gigabyte of the engine's memory

**Found by** the tester `t-eth`, a model, as a lead from reading the code.

**Cause.** Ethrex keeps each input of a precompile until the block ends. Padding costs no gas, and every engine runs the same block again after each restart.

**Fix.** The cache is off.

**Cost.** Blocks with many precompile calls may be slower. That was not measured.

**Test.** `a_block_keeps_no_copies_of_what_it_gives_to_precompiles`.

# Following the ledger could pass over a block

**Found by** a design review by reading, which a model did. Neither fault was shown, and neither fix has a test of its own.

## Cause

A node that decided to skip ahead counted the blocks below its new start as dealt with, before the store had agreed. If it had meanwhile caught up from its peers,
the skip was refused, and those blocks were never recorded. Their entries then had no settled promise on that node.

A block that the store could not record was logged, and the node went on to the next.

## Fix

What is recorded is read from the store, after the skip has taken effect. A block that fails is tried again. If it settles another fragment than the final log has, the node stops with
status 3, as it does for such a checkpoint.

## Cost

None.

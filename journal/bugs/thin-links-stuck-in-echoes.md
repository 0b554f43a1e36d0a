# A thin link under loss spent three sends on each message

**Found by** the benchmark `one_link`, in which some cells had 4.5 sends for each message and their neighbours 1.3.

## Cause

A link sends its parity with the data if runs of losses are seen to end inside a send. Otherwise it takes whole sends for lost, and echoes each in later ones. A clean link with short messages has sends of one datagram, which show neither.
So when loss began it chose echoes. Those have one datagram too, and it never learnt better, unless the node's other links told it.

## The fix

Single losses are assumed until there is evidence against them. That assumption brings longer sends, and so the evidence. With 300 bytes every 12 ms at 20% loss, 1,000 messages took 3,214 sends, and now take under 1,500
(`a_thin_link_does_not_take_single_losses_for_lost_sends`).

# Sends that waited to hedge kept a client busy

**Found by** a model that read the clients' hedging as a tester. No release had it.

**How it showed.** When the whole chain stalls, every open send is late and the budget of hedges is soon spent. A TypeScript client with 10,000 open sends then used 617 ms of processor time in 800, on a busy machine, and one with 1,000 used 181.
That is just when it has a backlog of answers to check.

**Cause.** Each send looked for a stand-in again after the same delay, which on a LAN is 5 ms. Rust did the same, under a lock that all sends share.

**Fix.** The delay doubles after each look. The same runs use 75 and 10 ms. A send can now get its hedge up to twice as late as it could have. The lab's clients still look at every turn.

**Tests.** "A send that finds no stand-in seldom looks again", in both languages.

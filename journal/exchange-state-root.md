# The example's state root

An attester reports every 10 s, and [each report hashed all accounts](bugs/exchange-attester-falls-behind.md). It needs a root that follows the changes, is the same for a copy that has just started, and can prove the last eight results.

| Option | Verdict |
| --- | --- |
| Keep the sorted list's tree | A new account moves all later leaves |
| Number accounts as they come | Another table in the state, which never shrinks |
| A trie of the keys' own digits | Anyone can pay to keys that make it 256 deep |
| A trie in typed arrays, changed in place | Probably quicker, but old roots need a second mechanism. Not built. |
| **A trie of the keys' hashes with up to 16 accounts in a leaf, never changed in place** (9eb91545) | Built |
| The same with each leaf as one string (a915c90e) | Dropped |

These are the seconds for one report, with the replica fed directly. The machine had a load of 20 to 40 from other work, and the profiler ran for the two tries. Each variant ran once, and the first trie also beside a build, where it took up to 15 s.

| Before the report | Sorted list, 1.6 million accounts | Objects, 3.2 million | Strings, 3.2 million |
| --- | --: | --: | --: |
| Nothing | 22.4 | 0.0 | 0.0 |
| 400,000 new accounts | 21.3 | 7.6 | 5.6 |
| 400,000 payments among random accounts | | 9.5, 11.4 | 10.7, 10.9 |
| Most memory, GB | 2.4 and rising | 2.2 | 2.7 |

I had guessed that strings would halve the time, by sparing misses of the cache. They only moved it to the garbage collector.

**This does not keep up with 40,000 payments a second among 3 million accounts.** Those change 700,000 accounts for each report, at about 15 µs each, and one thread must also execute them. It falls behind while that lasts, and then catches up.
With 3.2 million withdrawals as well, the copy had 3.1 GB. Saving its state took 18 s, and the peak was 3.7 GB.

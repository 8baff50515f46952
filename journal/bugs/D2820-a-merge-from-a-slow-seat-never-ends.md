# D2820. A merge from a very slow seat never ends

**Found by** a model's story of a power cut beside one slow machine, in the simulator.

**How it showed.** With 10,000 logs in a shard and one seat that took 3 ms a row, the shard's seats still merged three minutes after the restart.

**Cause.** A merge had let its pages grow eightfold on quick sources, and asked the slow one for the same. That was silent for over 10 s, so the merge was given up, and began anew with the quick ones. The slow seat's own pages and listings held up its answers likewise.

**Fix.** A page or a listing ends once its job has run for 250 ms. The protocol already let either side end a page early.

**Test.** `SlowRestartStoriesTest#theOtherSeatsWaitForTheFirstAndDoNotCompareWithAll`, which did not end before.

**Cost.** A reading of the clock for each row. Beside such a seat the asker sends digests that go unused. To begin each source with small pages would have cost every merge round trips, and left the listings.

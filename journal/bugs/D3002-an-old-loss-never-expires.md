# D3002. A loss stays in history when it is older than the topic's age

**Found by** a model's review of a test that had been made looser. It was never released.

**How it showed.** A topic lost all its posts. Long after they would have expired, its last page still said `lost`, until a later post had expired too.

**Cause.** Only a floor ended a loss, and a floor rises only over blocks. The same review found that a deleted log could leave its note of damage behind.

**Fix.** A loss is noted with the time of the block above it, and readers to whom that time is too old are told `expired`. As with any hiding, no floor rises, so a higher limit shows the loss again. The notes go with their log. The reverse could happen too: the cut of a first edit passed over a loss that was within the size, which then counted as expired. It now stops short of that (`aFirstEditDoesNotMakeItExpired`).

**Test.** `LostBeginningTest#andSoHasALossThatIsOlderThanTheAge` is the test as it first was.

**Cost.** Eight bytes for each log with a loss, and one read when it is noted.

**The review's other leads** were no bugs. A change of limits fails only when its topic closes. A first edit that cannot confirm the limits shows what was beyond the size until the next pass, which deletes nothing and takes nothing back. The last page of history has always read the stretch that it now asks about. And a home forgets what it is owed when that stream ends.

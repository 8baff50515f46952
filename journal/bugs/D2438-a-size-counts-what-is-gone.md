# D2438. A topic's size counts what was replaced or erased

**Found by** a model's tests of the store and of the chat on real nodes, with no fault. A message of 1 MB was replaced 34 times, and its topic lost all its messages. Spam that was erased three times pushed out a room's 20 good posts. A room that had filled its share of the disks refused posts for good after the spam was erased.

**Cause.** The size was the sum of all that was ever appended, which each block has as `bytesBefore`.

**Fix.** In a log with amendments that sum only says when to look. A seat that has applied all amendments then weighs its runs (`RunSizes`), and a block goes only if a limit's worth really follows it. A seat that lacks an amendment deletes by age alone, and a gap can only make a log weigh less. So no seat deletes a post that is within the limit. The holder asks a seat for the same sum before it refuses messages for lack of disk. No stored form changes, so a topic that 0.1.0 has miscounted comes right by itself.

A count of freed bytes in the head lost. It would go on counting what has since expired, and old topics would have none.

**Tests.** `RevisedSizesTest`, and under random faults `RevisionsInFaultsTest#noHomeDeletesWhatIsWithinTheSize`.

**Cost.** A seat reads an amended log's index once when the log first seems too large, in steps of 512 kB. It remembers the sums of up to 1,024 large logs for each stripe. Edits that enlarge messages count two of their three copies towards the time to look, so such a log may keep up to half as much again as its limit.

**What remains.** A node of 0.1.0 still deletes its own copy by the old sum until it is upgraded.

# D2618. An edit shows posts again that were beyond their room's size

**Found by** a model's attempt to break the fixes of retention, on real nodes.

**How it shows.** A room of 400 kB is over its size, and its history begins at post 69. The newest post is edited, and history then begins at post 54. By reading, a sixteenth of the size can come back. No deleted or erased text does. 0.1.0 did not do this. Also, just after a lowered age has its 204, a young room still shows its posts without keys for a few seconds.

**Cause.** `Cutoff` stops hiding by size once a topic has an amendment, since the head's count of bytes is then too high. The pruner deletes only later. And `HiddenBlocks` took the leap before a log's first block for a gap, which it does not pass while keys may be needed.

**Fix.** The commit that tells the seats of a log's first amendment also cuts the log where readers began (`HiddenBySize`). A cut deletes, so the holder first has the members confirm its rules, as a pass does.

**Test.** `RevisedSizesTest#theFirstRevisionShowsNothingAgainThatWasBeyondTheSize`, `ExpiryStoriesTest#aLoweredAgeHidesAYoungTopicsFirstMessagesAtOnce`, and the case `retention/hidden-posts-return`.

**Cost.** Once in the life of a topic that is over its size, its commits wait for a read and a round to the members. If either fails, nothing is cut, and the posts show until their sweep.

**What lost.** A cut in bytes needs no read, but would take the oldest post as soon as an edit had made it shorter. To hide by what the seats weigh would show posts again after each deletion.

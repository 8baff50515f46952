# T2090. After the loss of a zone, rooms wait for minutes for their keys

**Found by** the samples of [run 10 on thirty machines](../thirty-machines-with-volumes.md). The survivors carried half of their load, and that had been put down to their cores and to admission.

**How it showed.** From 20 s after the zone to the end, 16,000 to 25,000 reads waited on the median node, and as many rooms had not started. Their mailboxes grew to 130 MB. About 8,000 requests a second got no answer, and their open tickets closed every door, which then told clients to stay away for 20 s.

**Cause.** A room reads its recent keys before it starts. 256 such reads ran at a time, each for 0.1 to 0.2 s, and each page went to the end of the line. So a page took over 10 s, and the busiest rooms, which need the most pages, started last.

**Fix.** 2,048 run at a time, and a log that has had its turn goes first. The first page has 64 records instead of 16.

**Test.** `SteadyStoriesTest#aBusyLogHasItsKeysLongBeforeTheQuietOnesThatWereOpenedAfterIt`. Without the fix the busy log was the last of 8,000.

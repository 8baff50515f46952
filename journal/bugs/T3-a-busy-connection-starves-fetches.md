# T3. A busy connection starved a topic's fetches

**Found by** the search for bugs at `fd9fed19`, in topics.

**How it showed.** While 64 processes kept the connection full, a live subscriber heard nothing for over 10 s.

**Cause.** A fetch waited for a clear lane, and then looked again on a worker. By then the other senders had filled the lane.

**Fix.** Waiting pages stand in one line for each lane of a link (`Turns`). Each time that the lane has been clear the line gets a share, 1 MiB on the live lane and 256 KiB on the bulk lane, without a second look.

**Test.** `CongestedConnectionTest`.

**What failed on the way.** Nothing.

**Cost.** A lane can exceed its mark by a share and one page. Speed was not measured.

**Review.** Pages that stood in line on a slow link still left live subscribers in silence for over 10 s. That is [T18](T18-a-page-in-line-is-not-told.md).

`ReturningTest#aReaderGainsOnATopicThatPublishesMegabytesASecond` began to fail at about the time of this fix, and was given 1 ms between the bursts that fill its log. That was checked, and the test itself was wrong. It sent 1.2 MB at once to the only subscribing node, which a topic may refuse as `Overloaded`. Whether it does depends on the seed: the old test was refused with 20 of 200 seeds before any of these fixes, and with 13 of 200 after them. Its own seed became one of those with the commit "Tell readers and removals who may hold a write that is on no home", which changes no code of topics but shifts the simulator's random numbers. The backlog, the rate against which the reader must gain and its time limit are as they were. The replacement passed with 100 of 100 seeds, and failed with 5 of 5 when pages were cut to 32 KiB.

# W15. A slow client's replay holds up its live rooms

**Found by** a model review of the chat, on real nodes.

**How it showed.** A client on 1 Mbit/s came back 4 MB behind in eight rooms. When the node of another of its rooms was killed, the `gap` came after 34 s.

**Cause.** A session went through each page at its client's pace, and had up to eight pages of 512 KiB in its mailbox, ahead of all other news.

**Fix.** A reader spends 0.2 s on a page at most, and puts the rest behind its other mail. At first it fetched the rest again, which lost posts ([T22](T22-a-slow-reader-loses-the-rest-of-its-page.md)).

That left 6.7 to 7.6 s. A full socket takes more only in steps of some 60 KB, so one post can take longer than a page may, and news still waited for such a turn of each of the eight pages.
Now, after a slow turn, all waiting pages go behind the other mail once (`ProcessReader.passesOver`). They keep their order, and so still take turns.

**Test.** `SlowReplayTest` failed before the first fix, and `SlowReplaysTest#aLiveTopicWaitsForOneTurnOfAPageAndNotForOneOfEach` before the second.
In the review's story on real nodes the `gap` came after 2.3 s, and after 4.4 s when the node was cut off instead of killed (one run each).

**What failed on the way.** To drop the pages that were already on their way when a reader turned slow gave 7.3 s, so it was taken out again.

**Cost.** A reader looks at the clock for each replayed message, and sends each waiting page to itself once more after a slow turn. Speed was not measured.

Nothing can overtake what has been written to a connection. In the story with the kill the client read 278 KB before the `gap`, and a slower link takes longer for those.

# T30. A reader is left `Live` after the feed has overtaken its page

**Found by** the work on the fix of [T29](T29-a-slow-reader-is-live-without-a-post.md), by reading, and then shown in the simulator.

**How it showed.** A reader's page was on its way when its feed told of a newer message, and its node was then cut off from the owner's. It was told `Live`, and then neither the message nor `Suspended`.

**Cause.** The end of the page judged by its own, older head that the reader had caught up. A reader that has caught up is not suspended when its next fetch is late.

**Fix.** A cursor remembers the newest offset that its feed has shown. While it is short of that, a late fetch suspends it, like any live reader that is behind.

**Test.** `ReaderStoriesTest#aReaderThatLacksWhatOvertookItsPageIsNotLeftLive` failed before. Its control shows that a head that is only repeated suspends nobody. A model review of the chat had shown the bug on real nodes too, and that story now passes.

**What failed on the way.** Nothing. To withhold `Live` had failed before (T29).

**Cost.** 8 bytes for each topic that a reader reads.

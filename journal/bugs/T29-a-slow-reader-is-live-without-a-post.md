# T29. A slow reader is told `Live` while it lacks a message

**Found by** a model review of the fix of T22, on real nodes. That fix brought it in.

**How it showed.** A slow client was replaying a room when the link between its node and the room's was cut, and a post was made. It was told `live`, and had neither the post nor a `gap` 23 s later. The post came after the heal.

**Cause.** Since T22 the rest of a page waits behind newer messages of the feed. One of those was dropped, to be fetched later. The end of the page then judged by its own, older head that the reader had caught up,
and a reader that has caught up is not suspended when its fetch is late.

**Fix.** A reader whose page was put back has not caught up while a fetch is due. The model review proposed this.

**Test.** `StaleHeadTest` failed without the fix. In the review's story on real nodes the client now gets a `gap` and no `live`. That came 8 s after the post, behind the page ([W15](W15-a-slow-replay-holds-up-live-rooms.md)).

**What failed on the way.** The same rule for every page failed two stories of `ReaderStoriesTest`. The race of a page that is not put back is [T30](T30-a-reader-is-left-live-after-an-overtaken-page.md).

**Cost.** `Live` can come one fetch later.

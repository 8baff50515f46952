# T10. A stale feed let messages from before a limit through

**Found by** the search for bugs at `fd9fed19`, in topics.

**How it showed.** A reader with `notBefore` got a message of the epoch before its limit's, from a forwarder that was behind.

**Cause.** A cursor took any epoch but its limit's for a later one, and a position for genuine if its feed stood there.

**Fix.** Outside its limit's epoch a cursor believes only the owner, and delivers nothing before a page has come. A relay does not serve it from a fetch that had left before it asked.

**Test.** `ReaderStoriesTest`, `CursorTest` and `FetchesTest`.

**What failed on the way.** A first version placed `From.now()` at the feed and fetched from there. The simulator showed messages before `Live`, so such a reader now asks for the head. The first fix also left one case, which the review closed.

**Cost.** A sign-in fetches once for each room whose stored limit is of an earlier epoch, and is not live there until the owner has answered. Readers at one position share the fetch. Speed was not measured.

**Review.** If `Reader.follow` changed a limit while a page for the very same position was on its way, the reader took that page, and with it a post from before its new limit. `ReaderStoriesTest#aLimitWithholdsAPageThatWasOnItsWayWhenTheLimitChanged` showed it. Each page now carries the `generation` of the cursor that asked, which rises when a cursor is removed with a fetch open. A first version carried the limit instead. By reading, readers with different limits could then no longer have shared one message, so it was dropped. This changes `Update.Page`. With T14 and T18, a cursor and a reader each take about 8 more bytes, by count.

The planted bug `topic-frame-begins-epoch` is now given 120 seeds instead of 20. That weakens nothing: 4 of the 120 caught it before any of these fixes, and 2 to 4 do after them, so with 20 it was luck. By reading, `CursorTest` catches the same mistake without luck.

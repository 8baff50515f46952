# T10. A stale feed let messages from before a limit through

**How it showed.** A reader with `notBefore` got a message of the epoch before its limit's, from a forwarder that was behind.

**Cause.** A cursor took any epoch but its limit's for a later one, and a position for genuine if its feed stood there.

**Fix.** Outside its limit's epoch a cursor believes only the owner, and delivers nothing before a page has come. A relay does not serve it from a fetch that had left before it asked.

**Test.** `ReaderStoriesTest`, `CursorTest` and `FetchesTest`.

**What failed on the way.** A first version placed `From.now()` at the feed and fetched from there. The simulator showed messages before `Live`, so such a reader now asks for the head. One case is left as it was. If `Reader.follow` changes a limit while a page for the very same position is on its way, the reader takes that page, which it had asked for under its earlier limit.

**Cost.** A sign-in fetches once for each room whose stored limit is of an earlier epoch, and is not live there until the owner has answered. Readers at one position share the fetch. Speed was not measured.

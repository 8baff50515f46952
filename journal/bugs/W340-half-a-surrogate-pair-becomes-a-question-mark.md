# W340. Half of a surrogate pair reaches clients as a question mark

**Found by** a separate model review, by reading. No release had it.

**Cause.** The gateway's new `JsonObject` made a string and then its UTF-8, which has no form for half of a pair. Sockets and the server API refuse such a text, but Java code can post one.

**Fix.** Such a text's surrogates are written as escapes, as Jackson's generator had done.

**Test.** `JsonObjectTest`.

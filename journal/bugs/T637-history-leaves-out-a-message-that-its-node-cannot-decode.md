# T637. History leaves out a message that its node cannot decode

**Found by** models' tests of deploys on real nodes, at `3cbd999b`.

**How it showed.** Of three messages, a node of the older version got the first and the third, and `more()` was false.

**Cause.** `HistoryRequest` dropped what it could not decode.

**Fix.** A page ends before such a message, with `more()`. The next request fails and names the position, so a caller can go on before it. A mark in the page lost, since programs that do not look for it would miss the hole as before.

**Test.** `UnreadableMessagesTest#historyEndsThereAndThenFailsWithItsPosition`.

**Cost.** Paging fails where it went on.

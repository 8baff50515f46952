# T4. One large message to many nodes ended the owner's streams

**Found by** the search for bugs at `fd9fed19`, in topics.

**How it showed.** One post of 16 MB to 39 nodes ended six streams, and monitors of a living process fired.

**Cause.** The frame was copied into each stream whose own lane was clear, with no look at the budget of all streams together.

**Fix.** Whatever topics send of over 32 KiB is measured first, and goes only if it leaves a quarter of the node's budget free (`Link.ifRoomFor`). Senders on other threads count each other's bytes. A frame that does not fit is left out and fetched; a page, a header or a copy tries again after 20 ms.

**Test.** `LargeMessageToManyNodesTest`.

**What failed on the way.** Nothing.

**Cost.** Some nodes get such a message later. One that is too large to be retained, at over a quarter of `retention-mb`, is a gap for the nodes that were left out. Speed was not measured.

**Review.** By reading; nothing was found.

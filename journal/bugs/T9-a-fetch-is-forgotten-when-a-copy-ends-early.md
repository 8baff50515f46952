# T9. A fetch was never answered if the copy ended early

**Found by** the search for bugs at `fd9fed19`, in topics.

**How it showed.** Five minutes after a move to a node with a smaller budget, a subscriber had had no event.

**Cause.** The owner looked at waiting fetches only when a piece of the copy came, and none came once the floor had risen.

**Fix.** That of [T8](T8-a-reader-of-old-messages-blocks-its-node.md): no fetch waits at the owner for a copy.

**Test.** `MovingALongLogTest`.

**What failed on the way.** Nothing.

**Cost.** See T8.

**Review.** By reading; nothing was found.

# W1760. A post follows `interrupted`

**Found by** the outside checker of the chat, with seed 7204, once in 126,816 frames.

**How it showed.** In a flapping cut, a client got the last post of a stay that had ended, after `interrupted` and before the next `signed_in`. The protocol says that rooms are silent in between.

**Cause.** A session begins no read of a stay's remainder while it is interrupted. But it passed on a page whose read had begun before. The same held for the gap that gives up posts in memory.

**Fix.** Such a page is dropped, and read again after the next sign-in.

**Test.** `MissedStaysTest#aPageThatArrivesAfterAnInterruptionWaitsForTheNextSignIn`, which failed before.

# W27. A refused join lets a later one read posts from before it

**Found by** a model review of the chat, on real nodes.

**How it showed.** With one of three nodes down, two devices of a user joined a room at once, and both were refused. The user joined later, and was sent a post from in between.

**Cause.** A join that follows an unconfirmed one begins where that did ([L9](L9-an-invalid-position-after-two-deaths.md)). The user forgot a refused join only if no other had overlapped it.
A join that overlapped a refused one also began where that had.

**Fix.** The position of a refused join is forgotten, and so is its room once all joins of it have been refused (`UnconfirmedJoins`). A join that would begin where an open one does waits for that one's outcome.

**Test.** Both stories of `RefusedJoinTest` failed before. The review's story on real nodes now passes.

**What failed on the way.** Nothing.

**Cost.** The second of two overlapping joins of a room is answered at least 0.1 s later.

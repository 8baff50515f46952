# W1223. The last posts of a stay never come while agreed reads are stuck

**Found by** the audit on thirty machines ([L763](L763-thirty-machines-counted-losses.md)): 409 skipped deliveries, 396 of them without a gap.

**How it showed.** A client was cut off, and its user's leave went unconfirmed. The client signed in elsewhere, and never got stored posts from before the leave.

**Cause.** The first guess was a `left` that had overtaken those posts. But in four of the five kept examples the room ends at the very sign-in, and the benchmark enters that itself, for each room that `signed_in` omits. So the session had probably said nothing at all. It took up an omitted room only after an agreed read, and those were stuck behind the searches for the rest of the run. The test brings that about. The run itself was not repeated, and the fifth example may have another cause.

**Fix.** The read that signs a client in also has its ended stays, so their posts follow at once.

**Test.** `StuckAgreementTest#aRoomThatTheSignInOmitsGetsItsLastPostsAndLeft` failed on `b09d7e51`.

**Cost.** None.

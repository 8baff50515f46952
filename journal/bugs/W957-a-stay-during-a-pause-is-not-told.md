# W957. A connected client is not told of a stay during its node's pause

**Found by** a model's attempt to break the chat's fixes on real nodes. `3cbd999b` has it too.

**How it showed.** A laptop's node was paused for 7 s. Meanwhile its user joined a room elsewhere, a post was made, and the user left. Of 200 such laptops, 176 got neither the post nor a gap.

**Cause.** By reading, a session looks for unseen stays only at its sign-in, and not after an interruption.

**Fix.** **Open.** None has been tried.

**Test.** The case `stay-in-pause` of `verify/cases/pauses`. It has no marked test: a session that only stalls is told of the stay.

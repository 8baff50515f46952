# W2883. A removed user's signal arrives after the removal's answer

**Found by** a model's test of what [W2490](W2490-a-removed-users-post-appears.md) had left.

**How it shows.** A "typing" signal waits in a stalled link. Its sender is removed, and the room's listeners get the signal after that has been answered.

**Cause.** Signals go through a plain topic, which has no `Doorway`, and which a removal does not tell.

**Why it is open.** No fix has been tried. That topic would have to become an entity like the room, and each removal would wait for both.

**Test.** `OnItsWayTest#norDoesASignal` is marked.

# W2491. An erased user keeps what was on its way

**Found by** models' tests on real nodes, in eight ways. After the 204 there appeared a post from a stalled link, a post from a check in a room that the user had left, and a read mark. A user who joined again on `left` stayed in nearly all its rooms. One on a node that was cut off stayed connected.

**Cause.** An erasure was a list of steps that raced with the user's own requests. It removed before it disconnected, and did not look at which nodes had confirmed that.

**Fix.** It closes, drains, and only then deletes. Every node voids the user's requests so far, and confirms once the joins and marks that it had begun are over (`Closures`, `Closers`). That is repeated while any node may have clients. The user is then removed and closed again, and the erasure waits 5 s for the rooms' commits. A durable room turns away a post that took over 4 s to reach it. See [the design](../nothing-after-the-answer.md).

**Test.** `OnItsWayTest`, and `verify/cases/run . storms/on-its-way` and `conversations/erased-in-a-cut`.

**Cost.** Erasing a user or a room takes 5 s more. A user's erasure waits up to 40 s for a node that has fallen silent, and for one that a node of under 40 s has never met. An erased room always gets two `erased` notices.

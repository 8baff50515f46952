# W400. A direct write to a user's rooms can leave a complete list wrong

**Found by** reading, before it was in any release. It was not reproduced.

**Cause.** `members/ROOM` is an index that each user keeps under its notes. `Chat.roomsOf` also let an application write a user's rooms directly, and asked the user afterwards to mend the index. If the writer's node stopped in between, the list stayed wrong and was called `complete`.

**Fix.** Only the user writes. `roomsOf` now only reads, and the proxy that watched its writes is deleted. `Backend.addMember`, `Backend.removeMember` and `Chat.enroll` make the same changes through the user.

**What lost.** Acknowledging the write only after the index would have left the same hole for a write of unknown outcome. Turning each write into a request to the user would have kept the type, but not a map's order of writes or its meaning of `add`.

**Test.** `MemberListsTest#theListsHaveADeploymentsChangesOnceTheyAreDone`, which no longer lets a list lag. The write that caused the bug does not compile.
Other tests still write the stored map, which only the package can reach.

**A separate model review** found that having `RemovedMemberTest` remove through the backend, which passed 13 of 13 runs, made it weaker. That was undone. It also noted that `Chat.preload` makes its two writes without the user, so one that is not acknowledged must be repeated.

# W4. Ten thousand slow clients stop their node

**Found by** the search for bugs at `fd9fed19`, in the chat.

**How it showed.** The sessions of 12,000 blocked clients of one room overflowed together, and the node failed: its root supervisor `sessions` had given up.

**Cause.** That supervisor had the default limit of 10,000 restarts in 10 s for all its children together.

**Fix.** It has no shared limit, because clients decide how many sessions die at once. Each session keeps its own, so one that goes on crashing is still given up.
Rooms and users had the same shared limit, past which all of a kind on the node were given up. A member can crash rooms if `mayPost` throws, so that limit is lifted too.

**Test.** `SlowCrowdTest`, and `FailingHookTest#roomsThatAHookCrashesTakeNoOtherRoomWithThem`.

**What failed on the way.** Nothing.

**Cost.** A bug that crashes every session no longer stops the node. It shows as closed connections and in the log.

**Review.** A session that crashes at each sign-in, or at each restart, is given up after its own limit and harms no other (`CrashLoopTest`, a control).
By reading, rooms and users keep their own limit too, and rest after it as they did before.
